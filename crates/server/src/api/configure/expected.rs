//! Adds and removes rows of expected traffic.

use std::collections::BTreeMap;

use floodwatch_config::ExpectedEntry;
use floodwatch_model::base::Write;
use floodwatch_model::expected::{ExpectationKey, MOST_EXPECTATIONS, NewExpectation};
use floodwatch_model::time::UnixMs;

use super::draft::State;
use super::succession::conflict;
use crate::api::callers::Caller;
use crate::api::error::Answer;
use crate::api::orders::giver;

impl State {
    /// With a line for each row that changes.
    pub(super) fn with_expected(
        &self,
        rows: &BTreeMap<ExpectationKey, Option<NewExpectation>>,
        caller: &Caller,
        write: Write,
        is_from_hub: bool,
        now: UnixMs,
    ) -> Answer<(Self, Vec<String>)> {
        let entry = |(&key, new): (_, &Option<NewExpectation>)| {
            let row = new.as_ref().map(|new| new.given(giver(caller, new.by.as_ref()), now));
            (key, ExpectedEntry { row, write, is_from_hub })
        };
        let mut added = rows.iter().filter(|(_, new)| new.is_some());
        if let Some((key, _)) = added.find(|(key, _)| !self.writes.expected().has_room_for(key, now)) {
            return Err(conflict(format!(
                "there is no room for {key}: zones remember each removed expectation until it would have expired, \
                 and too many are remembered. Give shorter times"
            )));
        }
        let writes = self.writes.with_expected(rows.iter().map(entry).collect(), now);
        let before = Vec::from_iter(self.writes.expected().standing(now).map(|row| row.key()));
        if writes.expected().standing(now).count() > MOST_EXPECTATIONS.max(before.len()) {
            return Err(conflict(format!(
                "at most {MOST_EXPECTATIONS} expectations can stand: remove some first"
            )));
        }
        let line = |(key, new): (&ExpectationKey, &Option<NewExpectation>)| match new {
            Some(NewExpectation { ceiling_pps, ceiling_bps, for_s, .. }) => Some(format!(
                "expects {key} for {for_s} s, up to {ceiling_pps} packets and {ceiling_bps} bits a second"
            )),
            None => before.contains(key).then(|| format!("no longer expects {key}")),
        };
        Ok((Self { writes, ..self.clone() }, rows.iter().filter_map(line).collect()))
    }
}
