//! Gathers what this server's judges say into one message a tick, and hurries what is new.

use std::collections::BTreeMap;

use floodwatch_model::finding::Finding;
use floodwatch_model::names::CellName;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::CellView;

use crate::message::Message;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    findings: Vec<Finding>,
    views: Vec<CellView>,
    /// When each cell's last flood began, and whether its last finding named a target.
    floods: BTreeMap<CellName, (UnixMs, bool)>,
    urgent: bool,
}

impl Outbox {
    /// Only the start of a flood and its first targets are worth a message of their own.
    pub(crate) fn add_finding(&mut self, finding: Finding) {
        if finding.ruling == Ruling::Attack {
            let flood = (finding.since, !finding.evidence.targets.is_empty());
            self.urgent |= self.floods.insert(finding.cell.clone(), flood) < Some(flood);
        }
        self.findings.push(finding);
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
