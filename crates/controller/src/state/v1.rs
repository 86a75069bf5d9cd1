//! The state files of releases before 0.4: one for each output, with prefixes where attacks are now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::Version;
use floodwatch_model::mitigation::Action;
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use ipnet::IpNet;
use serde::Deserialize;

use super::{AttackState, Grant, Mark, Phase, Sent, State, Victim, VictimState};
use crate::event::{Cause, Measure, Route, Target};

#[derive(Deserialize)]
struct OldState {
    #[serde(rename = "version")]
    _version: Version,
    cursors: BTreeMap<RegionName, Cursor>,
    claims: BTreeMap<IpNet, OldClaim>,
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
struct OldClaim {
    cause: Cause,
    regions: BTreeSet<RegionName>,
    diverted: bool,
}

/// Each diversion stays in force, with its whole hold ahead. If its flood goes on, that attack then keeps it.
/// `action` is what the output does for a diversion.
pub fn migrate(state: &mut State, output: &str, action: Action, text: &str) -> Result<()> {
    let OldState { cursors, claims, .. } = serde_json::from_str(text)?;
    for (region, Cursor { verdict, delivered, owed }) in cursors {
        let head = Some((verdict.seq, verdict.epoch));
        let done = verdict.seq.saturating_sub(if delivered { 0 } else { owed.saturating_add(1) });
        state.marks.insert((Some(output.into()), region.clone()), Mark { done, head, waits: false });
        state.marks.entry((None, region)).or_insert(Mark { done: verdict.seq, head, waits: false });
    }
    for (prefix, OldClaim { cause, regions, diverted }) in claims {
        let target = Target::route(prefix);
        for region in regions {
            let victim = Victim { region, net: prefix, is_confirmed: true };
            let held = || VictimState::new(AttackState::bare(cause.clone()), Phase::Held(Duration::ZERO));
            let known = state.victims.entry(victim.clone()).or_insert_with(held);
            if diverted {
                known.grant(Grant { output: output.into(), target, action });
            } else {
                state.unseen.insert(victim);
            }
        }
        if diverted {
            let (since_ms, measure) = (cause.epoch.start(), Measure::plain(action));
            let route = Route { target, measure, cause, attacks: Vec::new(), customer: None, by: None };
            state.routes.insert((output.into(), target), Sent::new(route, since_ms));
        }
    }
    Ok(())
}
