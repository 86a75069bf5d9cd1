//! What the node's thread skips when it is short of CPU.
//!
//! Findings come each tick, however slowly they are taken. Worked through in order, they would put the
//! ledger's messages ever further behind, and the quorum would never come back. So they give way, and of a
//! backlog only the newest count. The ledger's messages are never skipped, and no flood is lost: a server
//! keeps each that its own judges found, and repeats it to the members until an alarm is recorded. Under an
//! open alarm, its calm findings come with the flood before them for as long as that puts off the clear.

use std::collections::{BTreeSet, VecDeque};

use bytes::BytesMut;
use floodwatch_model::finding::Finding;
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_model::verdict::Ruling;

use crate::driver::Input;

/// How many of the peers' waiting messages the node takes between two looks at its sockets.
pub const TURNS: usize = 2;
/// The places of two variants of `Message`, which the wire format fixes.
const NEWS: u8 = 1;
const UNRECORDED: u8 = 2;
/// Only a peer whose clock stands still could send more in a tick.
const MOST_WAITING: usize = 1024;

/// One peer's findings, which wait their turn while the ledger's messages go ahead. They are still
/// encoded, since decoding is much of their cost.
#[derive(Default)]
pub struct Waiting(VecDeque<BytesMut>);

impl Waiting {
    /// Gives back a frame that must not wait. News replaces any that is a tick older, and a list of
    /// unrecorded floods replaces the last, which it includes.
    pub fn offer(&mut self, frame: BytesMut) -> Option<BytesMut> {
        if let Some(last) = clock_of_news(&frame) {
            self.0.retain(|frame| clock_of_news(frame).is_none_or(|clock| last.since(clock) < TICK));
        } else if frame.first() == Some(&UNRECORDED) {
            self.0.retain(|frame| frame[0] != UNRECORDED);
        } else {
            return Some(frame);
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_WAITING));
        self.0.push_back(frame);
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop(&mut self) -> Option<BytesMut> {
        self.0.pop_front()
    }
}

fn clock_of_news(frame: &[u8]) -> Option<UnixMs> {
    let ((variant, _ready, clock), _) = postcard::take_from_bytes::<(u8, bool, UnixMs)>(frame).ok()?;
    (variant == NEWS).then_some(clock)
}

/// Of this server's own findings, keeps each cell's last calm one, the first and last of each flood, and
/// any that adds a target to it. Of its views it keeps each cell's last.
pub fn skip_superseded(inputs: &mut Vec<Input>) {
    let series = |input: &Input| match input {
        Input::Finding(finding) => {
            let flood = (finding.ruling == Ruling::Attack).then_some(finding.since);
            Some((finding.cell.clone(), Some(flood)))
        }
        Input::View(view) => Some((view.cell.clone(), None)),
        _ => None,
    };
    let (mut ended, mut told) = (BTreeSet::new(), BTreeSet::new());
    let mut is_last: Vec<_> =
        inputs.iter().rev().map(|input| series(input).is_none_or(|series| ended.insert(series))).collect();
    inputs.retain(|input| {
        let is_news = match input {
            Input::Finding(Finding { ruling: Ruling::Attack, cell, since, evidence, .. }) => {
                let before = told.len();
                let targets = evidence.targets.iter().copied().map(Some);
                told.extend(targets.chain([None]).map(|target| (cell.clone(), *since, target)));
                told.len() > before
            }
            _ => false,
        };
        is_last.pop() == Some(true) || is_news
    });
}

#[cfg(test)]
mod tests {
    use floodwatch_node::Message;

    use super::*;

    fn finding(cell: &str, ruling: Ruling, since: u64, seen: u64) -> Finding {
        Finding {
            region: "r0".parse().unwrap(),
            cell: cell.parse().unwrap(),
            ruling,
            since: UnixMs(since),
            seen: UnixMs(seen),
            valid_until: UnixMs(seen + 1000),
            evidence: Default::default(),
        }
    }

    fn seen(input: &Input) -> u64 {
        if let Input::Finding(finding) = input { finding.seen.0 } else { 0 }
    }

    #[test]
    fn the_ledger_goes_ahead_of_findings_and_only_their_last_tick_stays() {
        let news = |clock: u64| {
            let clock = UnixMs(1_800_000_000_000 + clock);
            Message::News { ready: true, clock, findings: Vec::new(), views: Vec::new() }
        };
        let ledger = Message::Ledger(floodwatch_ledger::Message::history(Vec::new()));
        let floods = |seen| Message::Unrecorded(vec![finding("a", Ruling::Attack, 1, seen)]);
        let order = Message::Relearn("a".parse().unwrap());
        let sent = [news(0), floods(2), ledger, news(50), order, news(51), floods(3), news(100)];
        let frames = sent.map(|message| BytesMut::from(&postcard::to_stdvec(&message).unwrap()[..]));
        let mut waiting = Waiting::default();
        let mut taken: Vec<_> = frames.iter().filter_map(|frame| waiting.offer(frame.clone())).collect();
        taken.extend(std::iter::from_fn(|| waiting.pop()));
        assert_eq!(taken, [2, 4, 5, 6, 7].map(|k| frames[k].clone()));
    }

    #[test]
    fn every_flood_keeps_its_first_finding_and_its_last() {
        let (attack, clear) = (Ruling::Attack, Ruling::Clear);
        let found = [
            finding("a", clear, 1, 1),
            finding("b", clear, 1, 2),
            finding("a", attack, 3, 3),
            finding("a", attack, 3, 4),
            finding("a", attack, 3, 5),
            finding("a", clear, 6, 6),
            finding("a", attack, 7, 7),
        ];
        let mut inputs: Vec<_> = [Input::Synced].into_iter().chain(found.map(Input::Finding)).collect();
        skip_superseded(&mut inputs);
        assert_eq!(inputs.iter().map(seen).collect::<Vec<_>>(), [0, 2, 3, 5, 6, 7]);
    }

    #[test]
    fn no_target_is_skipped() {
        let (a, b) = ("192.0.2.0/24", "198.51.100.0/24");
        let aimed = |(seen, targets): (u64, &[&str])| {
            let mut finding = finding("a", Ruling::Attack, 0, seen);
            finding.evidence.targets = targets.iter().map(|target| target.parse().unwrap()).collect();
            Input::Finding(finding)
        };
        let mut inputs = (1..).zip([&[][..], &[a], &[a], &[a, b], &[b], &[]]).map(aimed).collect();
        skip_superseded(&mut inputs);
        assert_eq!(inputs.iter().map(seen).collect::<Vec<_>>(), [1, 2, 4, 6]);
    }
}
