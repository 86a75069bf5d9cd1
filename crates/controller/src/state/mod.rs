//! The state folder, which one controller holds at a time.

mod confirmation;
mod facts;
mod grants;
mod journal;
mod mining;
mod victim;

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use floodwatch_config::make_private_folder;
use floodwatch_migrate::controller as migrate;
use floodwatch_model::mitigation::Action;

pub use self::confirmation::Confirmation;
pub use self::facts::{Alerted, Calm, Fact, MOST_PAST, MOST_UNHEARD, Mark, SavedRules, Sent, State};
pub use self::grants::{Grant, Grants};
pub use self::journal::{Journal, Progress};
pub use self::mining::Mining;
pub use self::victim::{AttackState, Phase, Victim, VictimState, larger};
use crate::rules::Rules;

const FILE: &str = "state.jsonl";

pub struct StateDir {
    path: PathBuf,
    _lock: File,
}

impl StateDir {
    /// Waits while another controller has the folder, which makes this one its standby.
    pub fn lock(path: &Path) -> Result<Self> {
        make_private_folder(path)?;
        let open = || {
            let lock = File::create(path.join("lock"))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    tracing::info!("another controller is using {}; standing by", path.display());
                    lock.lock()?;
                }
                other => other?,
            }
            std::io::Result::Ok(lock)
        };
        let lock = open().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    pub fn load(&self, rules: &Rules) -> Result<State> {
        let mut state = self.read_state(rules)?;
        // An earlier release refused rules that changed a receiver, and noted receivers only beside routes.
        if let Some(saved) = state.rules.as_mut().filter(|saved| saved.receivers.is_empty()) {
            saved.receivers = SavedRules::of(rules).receivers;
            saved.receivers.extend(state.receivers.clone());
        }
        let destinations = fs::read(self.path.join(journal::DESTINATIONS)).unwrap_or_default();
        Ok(State { destinations: serde_json::from_slice(&destinations).unwrap_or_default(), ..state })
    }

    /// Of a damaged file the sound lines count, and a copy is kept. No file is a first start, or a folder that was lost.
    fn read_state(&self, rules: &Rules) -> Result<State> {
        let unusable = |path: &Path| {
            format!("cannot use {}; to start afresh, withdraw its routes and delete it", path.display())
        };
        let path = self.path.join(FILE);
        if path.try_exists().with_context(|| unusable(&path))? {
            let (mut state, _) = journal::read(&path).with_context(|| unusable(&path))?;
            if state.is_damaged {
                _ = fs::copy(&path, path.with_extension("jsonl.damaged"));
                let copy = journal::read(&path.with_file_name(journal::ROUTES)).ok().map(|(copy, _)| copy);
                let advice = match copy.as_ref().is_some_and(|copy| !copy.is_damaged) {
                    true => "its routes are taken from their copy",
                    false => {
                        "so is the copy of its routes: look at webhooks and commands for those of former rules"
                    }
                };
                tracing::error!("{} is damaged, and {advice}", path.display());
                if let Some(copy) = copy {
                    state.routes.extend(copy.routes);
                    state.receivers.extend(copy.receivers);
                }
            }
            return Ok(state);
        }
        let mut state = State::default();
        let action_of = |output: &str| {
            let does = rules.profiles.get(output).and_then(|profile| profile.does(Action::Divert));
            does.map_or(Action::Divert, |(action, _)| action)
        };
        let migrated = migrate::read_outputs(&self.old_files()?, action_of);
        let migrated = migrated.map_err(|(path, why)| anyhow!(why).context(unusable(&path)))?;
        state.take_over(migrated).with_context(|| unusable(&self.path))?;
        if state == State::default() {
            state.note_loss();
        }
        Ok(state)
    }

    /// An earlier release's files are set aside once the new one holds what they did.
    pub fn keep(&self, state: State) -> Result<Journal> {
        let old = self.old_files()?;
        let set_aside = move || migrate::set_aside(&old);
        Journal::start(self.path.join(FILE), State { destinations: Vec::new(), ..state }, set_aside)
    }

    fn old_files(&self) -> Result<Vec<PathBuf>> {
        migrate::output_files(&self.path).with_context(|| format!("cannot read {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::mitigation::DiversionState;
    use proptest::prelude::*;

    use super::*;
    use crate::plan::Plan;

    const VERSION_1: &str = include_str!("../../tests/fixtures/state-v1.json");
    const VERSION_1_OWING: &str = include_str!("../../tests/fixtures/state-v1-owing.json");
    const VERSION_4: &str = include_str!("../../tests/fixtures/state-v4.jsonl");
    const VERSION_3: &str = include_str!("../../tests/fixtures/state-v3.jsonl");
    const VERSION_2: &str = include_str!("../../tests/fixtures/state-v2.jsonl");

    fn load(name: &str, text: &[u8]) -> Result<State> {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(name), text).unwrap();
        StateDir::lock(dir.path()).unwrap().load(&Rules::allowing_all())
    }

    #[test]
    fn opens_version_1_and_keeps_it_as_the_latest() {
        for (text, done) in [(VERSION_1, 7), (VERSION_1_OWING, 4)] {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join("bgp.json"), text).unwrap();
            let dir = StateDir::lock(folder.path()).unwrap();
            let state = dir.load(&Rules::allowing_all()).unwrap();
            let routes = state.routes.keys().map(|(output, target)| format!("{output} {}", target.prefix));
            assert!(routes.eq(["bgp 203.0.113.0/24"]));
            assert_eq!(state.marks[&(Some("bgp".into()), "r3".parse().unwrap())].done, done);

            let mut journal = dir.keep(state.clone()).unwrap();
            let change = journal.write(vec![Fact::Orders(Vec::new())]).unwrap();
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            runtime.block_on(journal.progress().wait_for(|progress| progress.changes == change)).unwrap();
            assert_eq!(fs::read_to_string(folder.path().join("bgp.json.v1")).unwrap(), text);
            assert_eq!(dir.load(&Rules::allowing_all()).unwrap(), state);
        }
    }

    #[test]
    fn opens_version_2_with_every_kind_of_fact() {
        let State { victims, calms, routes, marks, orders, past, .. } =
            load(FILE, VERSION_2.as_bytes()).unwrap();
        let counts = [victims.len(), calms.len(), routes.len(), marks.len(), orders.len(), past.len()];
        assert!(!counts.contains(&0), "{counts:?}");
        assert!(load(FILE, VERSION_2.replacen("claim", "clam", 1).as_bytes()).unwrap().is_damaged);
    }

    #[test]
    fn a_file_of_version_2_keeps_its_routes_for_the_rest_of_their_hold() {
        let text = "allow = ['10.0.0.0/8']\n[[policy]]\naction = 'flowspec'\nbroad = true\nrate_bps = 1e6\nconfirm = true
            [output.out]\nkind = 'command'\nprogram = 'x'";
        let (rules, state) = (Rules::parse(text).unwrap(), load(FILE, VERSION_2.as_bytes()).unwrap());
        let plan = Plan::new(Default::default(), "test".into(), rules, state);
        assert_eq!(plan.diversions().iter().filter(|own| own.state == DiversionState::Held).count(), 2);
    }

    #[test]
    fn opens_version_3_and_believes_no_flipped_bit() {
        let State { victims, routes, customers, skew_ms, .. } = load(FILE, VERSION_3.as_bytes()).unwrap();
        assert!(victims.values().any(|state| !state.earlier.is_empty()) && routes.len() == 2);
        assert!(!customers.prefixes.is_empty() && skew_ms.is_some());
        let dir = tempfile::tempdir().unwrap();
        for at in (0..VERSION_3.len()).rev().step_by(7) {
            let mut text = VERSION_3.as_bytes().to_vec();
            text[at] ^= 1 << (at % 8);
            fs::write(dir.path().join(FILE), text).unwrap();
            let state = journal::read(&dir.path().join(FILE)).unwrap().0;
            assert!(state.is_damaged, "byte {at}");
            assert!(state.routes.keys().all(|key| routes.contains_key(key)), "byte {at}");
        }
        assert!(load(FILE, VERSION_3.replacen(":3}", ":99}", 1).as_bytes()).is_err());
    }

    #[test]
    fn opens_version_4_with_its_rules() {
        let State { rules, routes, strays, is_damaged, .. } = load(FILE, VERSION_4.as_bytes()).unwrap();
        assert!(Rules::parse(&rules.unwrap().text).is_ok() && !is_damaged);
        let actions = routes.values().chain(strays.values().flatten()).map(|sent| sent.route.measure.action);
        assert!(actions.eq([Action::Divert, Action::Blackhole]));
    }

    /// After a start with its own rules.
    fn restarted(mut state: State) -> State {
        let text =
            state.rules.as_ref().unwrap().text.replace("https://hidden.invalid", "http://127.0.0.1:8090/");
        let mut plan = Plan::new(Default::default(), "a".into(), Rules::parse(&text).unwrap(), state.clone());
        plan.poll();
        plan.take_facts().into_iter().for_each(|fact| state.apply(fact));
        state
    }

    #[test]
    fn what_0_6_0_saved_keeps_every_route_and_approves_no_more() {
        let state = load(FILE, include_bytes!("../../tests/fixtures/state-v5.jsonl")).unwrap();
        let given = state.victims.values().find_map(|own| own.latest.confirmation.as_ref()).unwrap();
        assert!(given.newest_first().map(|route| route.to_string()).eq(["divert 10.7.3.0/24"]));
        assert!(state.routes.len() == 12 && !state.is_damaged);
        let after = restarted(state.clone());
        assert_eq!(after.routes, state.routes);
        assert_eq!(after.victims.values().map(|own| own.latest.grants.iter().len()).sum::<usize>(), 10);
    }

    /// A diversion was confirmed as proposed, a blackhole before its proposal, and a limit before its rate was edited.
    /// A fourth attack has no confirmation.
    #[test]
    fn what_0_7_0_saved_keeps_every_confirmed_route_and_approves_no_more() {
        let state = load(FILE, include_bytes!("../../tests/fixtures/state-v6.jsonl")).unwrap();
        let given = state.victims.values().filter_map(|own| own.latest.confirmation.as_ref());
        let mut approved =
            Vec::from_iter(given.flat_map(Confirmation::newest_first).map(|own| own.to_string()));
        approved.sort();
        let expected = [
            "blackhole 10.7.3.9/32",
            "divert 10.7.1.0/24",
            "filter 10.7.2.9/32: limit udp fragments over 900 bytes to 1000000 bit/s",
            "filter 10.7.2.9/32: limit udp from port 123 over 300 bytes to 1000000 bit/s",
        ];
        assert_eq!((approved, state.is_damaged), (expected.map(String::from).into(), false));
        assert_eq!(restarted(state.clone()).routes, state.routes);
        assert_eq!(
            restarted(state).victims.values().map(|own| own.latest.grants.iter().len()).sum::<usize>(),
            8
        );
    }

    /// One of two open attacks was dismissed, which gave a release, and a filter was ordered.
    #[test]
    fn what_0_8_0_saved_keeps_every_route_and_release() {
        let state = load(FILE, include_bytes!("../../tests/fixtures/state-v7.jsonl")).unwrap();
        assert!(state.routes.len() == 2 && state.orders.len() == 2 && !state.is_damaged);
        let after = restarted(state.clone());
        assert_eq!((&after.routes, &after.orders), (&state.routes, &state.orders));
        assert_eq!(after.victims.values().filter(|own| own.latest.grants.is_empty()).count(), 1);
    }

    #[test]
    fn an_order_that_0_6_0_refused_stays_refused_under_wider_rules() {
        let order = |id, prefix| serde_json::json!({"id": id, "kind": "divert", "prefix": prefix, "by": "noc", "given_ms": 1, "up_to": {}});
        let facts =
            serde_json::json!([{"orders": [order(1, "10.7.9.0/24"), order(2, "192.0.2.0/24")]}]).to_string();
        let line = format!("[\"{}\",{facts}]\n", &blake3::hash(facts.as_bytes()).to_hex()[..16]);
        let text = include_str!("../../tests/fixtures/state-v5.jsonl").to_owned() + &line;
        let refused =
            load(FILE, text.as_bytes()).unwrap().orders.into_iter().map(|order| order.refused.len());
        assert_eq!(Vec::from_iter(refused), [0, 1]);
    }

    #[test]
    fn no_damage_to_the_state_file_takes_a_route() {
        let (folder, state) = (tempfile::tempdir().unwrap(), load(FILE, VERSION_3.as_bytes()).unwrap());
        let dir = StateDir::lock(folder.path()).unwrap();
        let mut journal = dir.keep(state.clone()).unwrap();
        journal.write(vec![Fact::Orders(Vec::new())]).unwrap();
        let (mut progress, runtime) =
            (journal.progress(), tokio::runtime::Builder::new_current_thread().build().unwrap());
        drop(journal);
        runtime.block_on(progress.wait_for(|_| false)).unwrap_err();
        for damaged in [String::new(), "\0".repeat(VERSION_3.len()), VERSION_3.replace("route", "rout3")] {
            fs::write(folder.path().join(FILE), damaged).unwrap();
            assert_eq!(dir.load(&Rules::allowing_all()).unwrap().routes, state.routes);
        }
    }

    proptest! {
        #[test]
        fn a_cut_off_old_file_is_never_taken_for_an_empty_one(len in 0..VERSION_1.trim_end().len()) {
            prop_assert!(load("bgp.json", &VERSION_1.as_bytes()[..len]).is_err());
        }

        #[test]
        fn a_change_that_a_crash_cut_off_counts_not_at_all(
            text in prop::sample::select(vec![VERSION_2, VERSION_3]),
            part in 0.0..1.0,
        ) {
            let first = text.find('\n').unwrap() + 1;
            let len = first + (part * (text.len() - first) as f64) as usize;
            let whole = text[..len].rfind('\n').unwrap() + 1;
            let [cut, whole] = [len, whole].map(|len| load(FILE, &text.as_bytes()[..len]).unwrap());
            prop_assert_eq!(cut, whole);
        }
    }
}
