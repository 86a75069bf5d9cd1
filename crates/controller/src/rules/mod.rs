//! The controller's file: what it may touch, its policies and its outputs.

mod bounds;
mod merge_limits;
pub mod notify;
mod outputs;
mod peering;
mod policy;
mod prefix_map;
mod profile;
mod values;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Version, folder_of, parse_toml, read_text};
use floodwatch_routes::PeerSettings;
use ipnet::IpNet;
use serde::Deserialize;
use smol_str::SmolStr;

pub use self::bounds::{Bounds, Lengths};
use self::merge_limits::MergeLimits;
pub use self::merge_limits::Rows;
use self::notify::NotifySettings;
use self::outputs::OutputEntry;
pub use self::peering::{EVERY_NEIGHBOR, Peering, Speaker};
pub use self::policy::{Customers, Policies, Policy, Size, Zone};
pub use self::prefix_map::{PrefixMap, around_both, halves, overlaps};
pub use self::profile::{Budgets, Destination, Hook, Profile, SyslogTarget, Verdicts, digest};
pub use self::values::hold;
use self::values::{MONTH_S, check_prefixes, seconds};

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct RulesFile {
    #[serde(rename = "version")]
    _version: Version,
    allow: Vec<IpNet>,
    never: Vec<IpNet>,
    shortest_v4: u8,
    shortest_v6: u8,
    max_routes: usize,
    max_rules: usize,
    hold_s: f64,
    max_hold_s: f64,
    repeat_s: f64,
    timeout_s: f64,
    give_up: Vec<String>,
    policy: Vec<Policy>,
    output: BTreeMap<SmolStr, OutputEntry>,
    notify: BTreeMap<SmolStr, toml::Table>,
}

impl Default for RulesFile {
    fn default() -> Self {
        Self {
            _version: Version,
            allow: Vec::new(),
            never: Vec::new(),
            shortest_v4: 8,
            shortest_v6: 16,
            max_routes: 100,
            max_rules: 100,
            hold_s: 300.0,
            max_hold_s: 7_200.0,
            repeat_s: 60.0,
            timeout_s: 10.0,
            give_up: Vec::new(),
            policy: Vec::new(),
            output: BTreeMap::new(),
            notify: BTreeMap::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Rules {
    pub bounds: Bounds,
    pub policies: Policies,
    pub merge_limits: MergeLimits,
    /// How long a victim must be seen unharmed before its routes are withdrawn.
    pub hold: Duration,
    /// How far a flood that keeps returning can stretch that.
    pub max_hold: Duration,
    /// How often an output is reminded of what is in force.
    pub repeat: Duration,
    pub timeout: Duration,
    /// The outputs whose former receiver is gone, and need not confirm a withdrawal.
    pub give_up: Vec<String>,
    pub profiles: BTreeMap<SmolStr, Profile>,
    pub destinations: BTreeMap<SmolStr, Destination>,
    pub notify: BTreeMap<SmolStr, NotifySettings>,
    /// Of an output with the file's own budgets.
    pub plain: Profile,
    /// The file, without what may be secret. It gives the same routes.
    pub text: Arc<str>,
    /// Where its relative paths start, if it was read from a file.
    pub folder: Option<PathBuf>,
}

impl Rules {
    pub fn load(path: &Path) -> Result<Self> {
        let mut rules = Self::parse(&read_text(path)?).with_context(|| format!("in {}", path.display()))?;
        let folder = std::path::absolute(folder_of(path))?;
        for peering in rules.profiles.values_mut().filter_map(|profile| profile.peering.as_mut()) {
            peering.resolve_paths(&folder);
        }
        Ok(Self { folder: Some(folder), ..rules })
    }

    /// The peers of the controller's own speaker.
    pub fn peers(&self) -> Result<Vec<PeerSettings>> {
        let mut peers = BTreeMap::new();
        for (name, profile) in &self.profiles {
            let Some(settings) = profile.peering.as_ref().and_then(|own| own.settings.as_ref()) else {
                continue;
            };
            let (first, known) = *peers.entry(settings.address).or_insert((name, settings));
            ensure!(
                known == settings,
                "output.{first} and output.{name} have one neighbor, and so one session: give both the same settings for it"
            );
        }
        Ok(peers.into_values().map(|(_, settings)| settings.clone()).collect())
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file: RulesFile = parse_toml(text)?;
        if let Some(prefix) = file.allow.iter().find(|prefix| prefix.prefix_len() == 0) {
            anyhow::bail!("allow holds {prefix}: list the prefixes that are yours to divert");
        }
        let rules = Rules { text: without_secrets(text)?.into(), ..file.settle()? };
        rules.peers()?;
        Ok(rules)
    }

    /// For a dry run with no file, which shows every victim.
    pub fn allowing_all() -> Self {
        let allow = vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())];
        RulesFile { allow, ..RulesFile::default() }.settle().expect("the defaults are valid")
    }
}

impl RulesFile {
    fn settle(self) -> Result<Rules> {
        check_prefixes("allow", &self.allow)?;
        check_prefixes("never", &self.never)?;
        ensure!((8..=24).contains(&self.shortest_v4), "shortest_v4 must be from 8 to 24");
        ensure!((16..=48).contains(&self.shortest_v6), "shortest_v6 must be from 16 to 48");
        ensure!(self.max_routes > 0, "max_routes must be at least 1; to divert nothing, leave allow out");
        ensure!(self.max_rules > 0, "max_rules must be at least 1");
        let bounds =
            Bounds::new(self.allow, self.never, Lengths { v4: self.shortest_v4, v6: self.shortest_v6 });
        let plain = Profile::plain(self.max_routes, self.max_rules);
        let (mut profiles, mut destinations) = (BTreeMap::new(), BTreeMap::new());
        for (name, entry) in self.output {
            check_name("output", &name)?;
            let (profile, destination) =
                entry.settle(plain.clone(), &bounds).with_context(|| format!("in output.{name}"))?;
            profiles.insert(name.clone(), profile);
            destinations.insert(name, destination);
        }
        let mut notify = BTreeMap::new();
        for (name, table) in self.notify {
            check_name("notify", &name)?;
            ensure!(!profiles.contains_key(&name), "output.{name} and notify.{name} need different names");
            let settings = NotifySettings::parse(table).with_context(|| format!("in notify.{name}"))?;
            notify.insert(name, settings);
        }
        let policies = Policies::new(self.policy)?;
        for (policy, number) in policies.written().iter().zip(1..) {
            for action in policy.action().into_iter().chain(policy.otherwise) {
                let could = |own: &Profile| own.does(action).is_some() || own.drained.contains(&action);
                let is_taken = profiles.is_empty() || profiles.values().any(could);
                ensure!(
                    is_taken,
                    "policy {number} asks for {action}, but no output has an [output.NAME.{action}] table"
                );
            }
        }
        Ok(Rules {
            bounds,
            policies,
            merge_limits: MergeLimits::default(),
            hold: hold(self.hold_s)?,
            max_hold: seconds("max_hold_s", self.max_hold_s, 0.0, MONTH_S)?,
            repeat: seconds("repeat_s", self.repeat_s, 1.0, 3_600.0)?,
            timeout: seconds("timeout_s", self.timeout_s, 0.1, 3_600.0)?,
            give_up: self.give_up,
            profiles,
            destinations,
            notify,
            plain,
            text: Arc::default(),
            folder: None,
        })
    }
}

fn check_name(table: &str, name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(
        is_plain && (1..=48).contains(&name.len()),
        "{table} {name:?} needs a name of 1 to 48 ASCII letters, digits, '-' or '_'"
    );
    Ok(())
}

fn without_secrets(text: &str) -> Result<String> {
    let mut file: toml::Table = parse_toml(text)?;
    file.remove("notify");
    let outputs = file.get_mut("output").and_then(toml::Value::as_table_mut).into_iter().flatten();
    for output in outputs.filter_map(|(_, output)| output.as_table_mut()) {
        output.remove("args");
        output.get_mut("url").into_iter().for_each(|url| *url = "https://hidden.invalid".into());
    }
    Ok(file.to_string())
}

#[cfg(test)]
mod tests {
    use floodwatch_model::mitigation::Action;

    use super::*;

    #[test]
    fn the_text_that_is_saved_has_no_secret_and_gives_the_same_rules() {
        let text = "allow = ['10.0.0.0/8']\n[[policy]]\nfrom_bps = 5e9
            [output.a]\nkind = 'webhook'\nurl = 'https://a.test/s3cret'\ndivert.length_v4 = 22
            [output.b]\nkind = 'command'\nprogram = 'x'\nargs = ['s3cret']
            [notify.c]\nkind = 'slack'\nurl = 'https://c.test/s3cret'";
        let rules = Rules::parse(text).unwrap();
        let saved = Rules::parse(&rules.text).unwrap();
        assert!(!rules.text.contains("s3cret") && saved.text == rules.text);
        assert_eq!(saved.profiles["a"].actions, rules.profiles["a"].actions);
    }

    #[test]
    fn a_local_preference_is_refused_on_ebgp() {
        let parse = |peer_as| {
            Rules::parse(&format!(
                "[output.a]\nkind = 'bgp'\nneighbor = '192.0.2.20'\nrouter_id = '192.0.2.21'\nlocal_as = 1
                peer_as = {peer_as}\ndivert = {{ next_hop_v4 = '192.0.2.66', local_preference = 200 }}"
            ))
        };
        assert!(parse(1).is_ok() && format!("{:#}", parse(2).unwrap_err()).contains("local_preference"));
    }

    #[test]
    fn opens_version_1_with_every_key() {
        let rules = Rules::parse(include_str!("../../tests/fixtures/rules-v1.toml")).unwrap();
        assert_eq!(
            [rules.hold, rules.repeat, rules.timeout].map(|time| time.as_secs_f64()),
            [120.0, 30.0, 2.5]
        );
        assert!(rules.profiles.keys().eq(["pager", "routers", "scrubber", "tickets"]));
        let routes = |victim: &str| rules.bounds.prefixes(victim.parse().unwrap(), Lengths::ROUTABLE).is_ok();
        let victims = ["203.0.112.0/22", "203.0.112.0/21", "2001:db8::/40", "2001:db8::/39"];
        assert_eq!(victims.map(routes), [true, false, true, false]);
        let (routers, scrubber) = (&rules.profiles["routers"], &rules.profiles["scrubber"]);
        assert_eq!(
            (routers.max_routes, routers.does(Action::Divert)),
            (7, Some((Action::Blackhole, Lengths::HOST)))
        );
        assert_eq!(scrubber.does(Action::Divert), Some((Action::Divert, Lengths::ROUTABLE)));
    }
}
