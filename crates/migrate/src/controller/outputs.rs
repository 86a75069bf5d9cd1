//! The state files of releases before 0.4: one for each output, with prefixes where attacks are now.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use floodwatch_model::mitigation::Action;
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use ipnet::IpNet;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Migrated, start_of, with};

#[derive(Deserialize)]
struct OutputFile {
    version: u32,
    cursors: BTreeMap<RegionName, Cursor>,
    claims: BTreeMap<IpNet, Claim>,
}

#[derive(Deserialize)]
struct Cursor {
    verdict: Verdict,
    delivered: bool,
    /// How many of the verdicts just before it had not been delivered either.
    #[serde(default)]
    owed: u64,
}

#[derive(Deserialize)]
struct Claim {
    cause: Value,
    regions: BTreeSet<RegionName>,
    diverted: bool,
}

pub fn output_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(paths)
}

/// Call it once the new state file holds what these did.
pub fn set_aside(files: &[PathBuf]) {
    files.iter().for_each(|path| _ = fs::rename(path, path.with_extension("json.v1")));
}

/// Each diversion stays in force, with its whole hold ahead. If its flood goes on, that attack then keeps it.
/// `action_of` says what an output does for a diversion. An error comes with its file.
pub fn read_outputs(
    files: &[PathBuf],
    action_of: impl Fn(&str) -> Action,
) -> Result<Migrated, (PathBuf, io::Error)> {
    let (mut migrated, mut heads, mut victims) = (Migrated::default(), BTreeSet::new(), BTreeMap::new());
    for path in files {
        let output = path.file_stem().unwrap_or_default().to_string_lossy();
        let (OutputFile { cursors, claims, .. }, action) =
            (read(path).map_err(|why| (path.clone(), why))?, action_of(&output));
        for (region, Cursor { verdict, delivered, owed }) in cursors {
            let mark = |done| json!({"done": done, "head": [verdict.seq, verdict.epoch]});
            let done = verdict.seq.saturating_sub(if delivered { 0 } else { owed.saturating_add(1) });
            migrated.facts.push(json!({"mark": [output, region, mark(done)]}));
            if heads.insert(region.clone()) {
                migrated.facts.push(json!({"mark": [null, region, mark(verdict.seq)]}));
            }
        }
        for (prefix, Claim { cause, regions, diverted }) in claims {
            for region in regions {
                migrated.unseen.extend((!diverted).then(|| victim(&region, prefix)));
                let (_, grants) = victims.entry((region, prefix)).or_insert((cause.clone(), Vec::new()));
                grants.extend(
                    diverted
                        .then(|| json!({"output": output, "target": {"prefix": prefix}, "action": action})),
                );
            }
            let route = with(json!({"prefix": prefix, "action": action, "attacks": []}), &cause);
            let sent = json!({"route": route, "since_ms": start_of(&cause), "is_refused": false, "is_only_ordered": false});
            migrated.facts.extend(diverted.then(|| json!({"route": [output, {"prefix": prefix}, sent]})));
        }
    }
    for ((region, prefix), (cause, grants)) in victims {
        migrated.facts.push(json!({"victim": [victim(&region, prefix), held(&cause, &grants)]}));
    }
    Ok(migrated)
}

fn read(path: &Path) -> io::Result<OutputFile> {
    match serde_json::from_slice(&fs::read(path)?)? {
        file @ OutputFile { version: 1, .. } => Ok(file),
        OutputFile { version, .. } => Err(io::Error::other(format!("it has the unknown version {version}"))),
    }
}

fn victim(region: &RegionName, net: IpNet) -> Value {
    json!({"region": region, "net": net, "is_confirmed": true})
}

/// Nothing but its cause is known of the attack.
fn held(cause: &Value, grants: &[Value]) -> Value {
    let none = json!({"pps": 0, "bps": 0});
    let attack = json!({
        "vectors": [], "source_ports": [], "routers": 0, "peak": none, "reported_peak": none, "began_ms": start_of(cause),
        "is_slow": false, "cause": cause, "is_undated": false, "is_of_old_ledger": false, "grants": grants, "suspected": [],
    });
    json!({"latest": attack, "earlier": [], "phase": {"held": Duration::ZERO}, "returns": 0})
}
