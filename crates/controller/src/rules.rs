//! The controller's file: its limits and its outputs.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Version, read_toml};
use ipnet::IpNet;
use serde::Deserialize;

use crate::limits::Limits;
use crate::output::OutputEntry;

const DAY_S: f64 = 86_400.0;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    #[serde(rename = "version")]
    _version: Version,
    pub allow: Vec<IpNet>,
    shortest_v4: u8,
    shortest_v6: u8,
    max_routes: usize,
    pub hold_s: f64,
    repeat_s: f64,
    timeout_s: f64,
    pub output: BTreeMap<String, OutputEntry>,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            _version: Version,
            allow: Vec::new(),
            shortest_v4: 20,
            shortest_v6: 32,
            max_routes: 100,
            hold_s: 300.0,
            repeat_s: 60.0,
            timeout_s: 10.0,
            output: BTreeMap::new(),
        }
    }
}

impl Rules {
    pub fn load(path: &Path) -> Result<Self> {
        let rules: Self = read_toml(path)?;
        rules.check().with_context(|| format!("in {}", path.display()))?;
        Ok(rules)
    }

    /// For a dry run with no file, which shows every target.
    pub fn allowing_all() -> Self {
        let allow = vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())];
        Self { allow, ..Self::default() }
    }

    pub fn limits(&self) -> Result<Limits> {
        Ok(Limits {
            allow: IpNet::aggregate(&self.allow),
            shortest_v4: self.shortest_v4,
            shortest_v6: self.shortest_v6,
            max_routes: self.max_routes,
            hold: seconds("hold_s", self.hold_s, 0.0, 30.0 * DAY_S)?,
            repeat: seconds("repeat_s", self.repeat_s, 1.0, 3_600.0)?,
        })
    }

    pub fn timeout(&self) -> Result<Duration> {
        seconds("timeout_s", self.timeout_s, 0.1, 3_600.0)
    }

    fn check(&self) -> Result<()> {
        for prefix in &self.allow {
            ensure!(
                prefix.prefix_len() > 0,
                "allow holds {prefix}: list the prefixes that are yours to divert"
            );
            ensure!(*prefix == prefix.trunc(), "allow holds {prefix}: did you mean {}?", prefix.trunc());
        }
        // A verdict names nothing longer than a /24 or a /48, so a higher limit would refuse every target.
        ensure!((8..=24).contains(&self.shortest_v4), "shortest_v4 must be from 8 to 24");
        ensure!((16..=48).contains(&self.shortest_v6), "shortest_v6 must be from 16 to 48");
        ensure!(self.max_routes > 0, "max_routes must be at least 1; to divert nothing, leave allow out");
        for name in self.output.keys() {
            let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
            ensure!(
                plain && (1..=48).contains(&name.len()),
                "output {name:?} names its state file too: use 1 to 48 ASCII letters, digits, '-' or '_'"
            );
        }
        self.limits().and(self.timeout()).map(drop)
    }
}

fn seconds(key: &str, value: f64, least: f64, most: f64) -> Result<Duration> {
    ensure!((least..=most).contains(&value), "{key} must be from {least} to {most}");
    Ok(Duration::from_secs_f64(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_version_1_with_every_key() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/rules-v1.toml");
        let rules = Rules::load(&path).unwrap();
        let Limits { allow, shortest_v4, shortest_v6, max_routes, hold, repeat } = rules.limits().unwrap();
        assert_eq!((allow.len(), shortest_v4, shortest_v6, max_routes), (2, 22, 40, 7));
        assert_eq!(
            [hold, repeat, rules.timeout().unwrap()].map(|time| time.as_secs_f64()),
            [120.0, 30.0, 2.5]
        );
        assert!(rules.output.keys().eq(["pager", "routers", "scrubber", "tickets"]));
    }
}
