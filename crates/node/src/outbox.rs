//! Gathers what this server's judges say into each tick's news. The recorder adds their floods.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::finding::Finding;
use floodwatch_model::names::CellName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono};
use floodwatch_model::verdict::Ruling;

use crate::message::Item;

#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    routine: Vec<Item>,
    /// Each cell's last finding of either ruling, and until when it is sent.
    findings: BTreeMap<(CellName, Ruling), (Finding, Mono)>,
    /// The last tick's news, if learners are still owed it.
    undigested: Option<Vec<Item>>,
    late: Vec<Item>,
}

impl Outbox {
    /// A flood is repeated for as long as it puts off an end. A busy peer skips news, and would take the
    /// calm on both sides of a brief flood for one stretch.
    pub(crate) fn add_finding(&mut self, now: Mono, finding: Finding) {
        let until = if finding.ruling == Ruling::Attack { now + CALM_BEFORE_CLEAR } else { now };
        self.findings.insert((finding.cell.clone(), finding.ruling), (finding, until));
    }

    /// Stops repeating the floods on whole links. Those that go on are found again in the next tick.
    pub(crate) fn forget_floods(&mut self) {
        self.findings.retain(|(_, ruling), _| *ruling == Ruling::Clear);
    }

    pub(crate) fn add(&mut self, item: Item) {
        self.routine.push(item);
    }

    /// Findings go first: leases depend on them.
    pub(crate) fn take_news(&mut self, now: Mono) -> Vec<Item> {
        let findings = self.findings.values().map(|(finding, _)| Item::Finding(finding.clone()));
        let items = findings.chain(self.routine.drain(..)).collect();
        self.findings.retain(|_, (_, until)| now < *until);
        items
    }

    /// For news that has missed its tick.
    pub(crate) fn add_to_digest(&mut self, news: &[Item]) {
        self.late.extend_from_slice(news);
    }

    /// Two ticks' news as one, in every second tick. Learners decide nothing by it, and in a large cluster most
    /// of what servers send is theirs.
    pub(crate) fn digest(&mut self, news: &[Item]) -> Option<Vec<Item>> {
        let Some(mut items) = self.undigested.take() else {
            self.undigested = Some(news.to_vec());
            return None;
        };
        let series = |item: &Item| match item {
            Item::Finding(finding) => Some((finding.cell.clone(), finding.ruling)),
            _ => None,
        };
        let renewed: BTreeSet<_> = news.iter().filter_map(series).collect();
        items.retain(|item| series(item).is_none_or(|it| !renewed.contains(&it)));
        items.extend_from_slice(news);
        items.append(&mut self.late);
        Some(items)
    }
}
