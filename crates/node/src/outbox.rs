//! Gathers what this server's judges say into one message a tick, and hurries what is new.

use std::collections::BTreeMap;

use floodwatch_model::finding::Finding;
use floodwatch_model::names::CellName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::CellView;

use crate::floods::{add_targets, touch};
use crate::message::Message;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    findings: Vec<Finding>,
    views: Vec<CellView>,
    /// When each cell's last flood began, and whether its last finding named a target.
    floods: BTreeMap<CellName, (UnixMs, bool)>,
    /// Each cell's last attack finding with all of its flood's targets, while it may still put off a clear.
    recent: BTreeMap<CellName, Finding>,
    urgent: bool,
}

impl Outbox {
    /// Only the start of a flood and its first targets are worth a message of their own.
    pub(crate) fn add_finding(&mut self, finding: Finding, is_alarm_open: bool) {
        if finding.ruling == Ruling::Attack {
            let flood = (finding.since, !finding.evidence.targets.is_empty());
            self.urgent |= self.floods.insert(finding.cell.clone(), flood) < Some(flood);
            self.remember(finding.clone());
        } else {
            self.repeat_flood_before(&finding, is_alarm_open);
        }
        self.findings.push(finding);
    }

    fn remember(&mut self, mut flood: Finding) {
        if let Some(last) = self.recent.get(&flood.cell).filter(|last| touch(last, &flood)) {
            add_targets(&mut flood.evidence, &last.evidence);
        }
        self.recent.insert(flood.cell.clone(), flood);
    }

    /// A busy peer skips news, and would take the calm on both sides of a brief flood for one stretch.
    /// With no alarm open the flood is repeated as unrecorded instead, and with the figures of its onset.
    fn repeat_flood_before(&mut self, calm: &Finding, is_alarm_open: bool) {
        let Some(flood) = self.recent.get(&calm.cell) else { return };
        // The second case is of vantages whose clocks were set back.
        if calm.seen >= flood.seen + CALM_BEFORE_CLEAR || flood.seen > calm.seen + LEASE {
            self.recent.remove(&calm.cell);
        } else if is_alarm_open && flood.seen <= calm.seen {
            self.findings.push(flood.clone());
        }
    }

    pub(crate) fn add_view(&mut self, view: CellView) {
        self.views.push(view);
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.urgent
    }

    pub(crate) fn take(&mut self, ready: bool, clock: UnixMs) -> Message {
        self.urgent = false;
        Message::News {
            ready,
            clock,
            findings: std::mem::take(&mut self.findings),
            views: std::mem::take(&mut self.views),
        }
    }
}
