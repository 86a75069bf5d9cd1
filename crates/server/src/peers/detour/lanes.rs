//! What is sent next to one peer. Each kind of datagram has a bounded lane, and the lanes take turns, so
//! none can starve another. What does not fit is dropped: the node repeats whatever matters.

use std::collections::VecDeque;

use bytes::Bytes;
use floodwatch_model::finding::Finding;
use floodwatch_model::verdict::Ruling;
use floodwatch_node::Message;
use rand::seq::SliceRandom;

use super::seal::{Key, Sealer};

/// A lane this long takes no further message. Whatever waited longer would be stale.
const LANE_DATAGRAMS: usize = 128;
/// For what an alarm waits on. With 30% lost, 3% of its pieces then wait for the next tick.
const COPIES: usize = 3;
/// So many calm findings, or views, usually fit one datagram.
const GROUP: usize = 3;

#[derive(Clone, Copy)]
enum Lane {
    Ledger,
    News,
    Copies,
}

pub struct Lanes {
    sealer: Sealer,
    lanes: [VecDeque<Bytes>; 3],
    turn: usize,
}

impl Lanes {
    pub fn new(sealer: Sealer) -> Self {
        Self { sealer, lanes: Default::default(), turn: 0 }
    }

    pub fn key(&self) -> Key {
        self.sealer.key()
    }

    pub fn backlog(&self) -> usize {
        self.lanes.iter().map(VecDeque::len).sum()
    }

    /// Findings are split into messages that stand alone, so that a lost datagram costs only its own.
    pub fn push(&mut self, message: &Message) {
        match message {
            Message::Ledger(_) => self.add(Lane::Ledger, COPIES, message),
            &Message::News { ready, clock, ref findings, ref views } => {
                let news = |findings, views| Message::News { ready, clock, findings, views };
                let (floods, calm): (Vec<_>, Vec<_>) =
                    shuffled(findings).partition(|finding| finding.ruling == Ruling::Attack);
                for flood in floods {
                    self.add(Lane::News, COPIES, &news(vec![flood], Vec::new()));
                }
                if findings.is_empty() {
                    self.add(Lane::News, 1, &news(Vec::new(), Vec::new()));
                }
                calm.chunks(GROUP).for_each(|calm| self.add(Lane::News, 1, &news(calm.into(), Vec::new())));
                views
                    .chunks(GROUP)
                    .for_each(|views| self.add(Lane::News, 1, &news(Vec::new(), views.into())));
            }
            Message::Unrecorded(floods) => {
                shuffled(floods).for_each(|flood| self.add(Lane::News, 1, &Message::Unrecorded(vec![flood])));
            }
            // An operator's order must not take effect twice, and TCP may still deliver it.
            Message::Relearn(_) => {}
        }
    }

    fn add(&mut self, lane: Lane, copies: usize, message: &Message) {
        if !self.has_room(lane) {
            return;
        }
        let datagrams =
            self.sealer.seal(&postcard::to_stdvec(message).expect("every message can be encoded"));
        for _ in 1..copies {
            if self.has_room(Lane::Copies) {
                self.lanes[Lane::Copies as usize].extend(datagrams.iter().cloned());
            }
        }
        self.lanes[lane as usize].extend(datagrams);
    }

    fn has_room(&self, lane: Lane) -> bool {
        self.lanes[lane as usize].len() < LANE_DATAGRAMS
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        (0..self.lanes.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.lanes.len();
            self.lanes[self.turn].pop_front()
        })
    }
}

/// So that a lane that overflows each tick does not always drop the same cells.
fn shuffled(findings: &[Finding]) -> impl Iterator<Item = Finding> {
    let mut findings = findings.to_vec();
    findings.shuffle(&mut rand::rng());
    findings.into_iter()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use floodwatch_model::time::UnixMs;

    use super::super::seal::Opener;
    use super::*;

    /// Of that many cells, the last of which is flooded.
    fn news(cells: usize) -> Message {
        let finding = |k| Finding {
            region: "r0".parse().unwrap(),
            cell: format!("c{k}").parse().unwrap(),
            ruling: if k == cells { Ruling::Attack } else { Ruling::Clear },
            since: UnixMs(1),
            seen: UnixMs(2),
            valid_until: UnixMs(3),
            evidence: Default::default(),
        };
        let findings = (1..=cells).map(finding).collect();
        Message::News { ready: true, clock: UnixMs(2), findings, views: Vec::new() }
    }

    /// What a peer gets from these messages, if it loses the datagram at `lost`.
    fn carried(messages: &[Message], lost: Option<usize>) -> Vec<Message> {
        let mut lanes = Lanes::new(Sealer::random());
        let mut opener = Opener::new(lanes.key());
        messages.iter().for_each(|message| lanes.push(message));
        assert!(lanes.backlog() <= 3 * LANE_DATAGRAMS);
        let arrived = std::iter::from_fn(|| lanes.pop()).enumerate().filter(|(k, _)| Some(*k) != lost);
        let opened = arrived.filter_map(|(_, datagram)| opener.open(&datagram).unwrap());
        opened.map(|bytes| postcard::from_bytes(&bytes).unwrap()).collect()
    }

    fn cells(messages: Vec<Message>) -> impl Iterator<Item = String> {
        let findings = messages.into_iter().flat_map(|message| match message {
            Message::News { findings, .. } => findings,
            _ => Vec::new(),
        });
        findings.map(|finding| finding.cell.to_string())
    }

    #[test]
    fn a_lost_datagram_costs_a_few_calm_findings_and_never_the_flood() {
        for lost in 0..10 {
            let cells: Vec<_> = cells(carried(&[news(20)], Some(lost))).collect();
            assert!(cells.len() >= 20 - GROUP && cells.contains(&"c20".into()), "{cells:?}");
        }
    }

    #[test]
    fn too_much_news_keeps_out_neither_the_ledger_nor_a_flood_nor_any_cell_for_long() {
        let ledger = Message::Ledger(floodwatch_ledger::Message::history(Vec::new()));
        let mut heard = BTreeSet::new();
        for _ in 0..50 {
            let carried = carried(&[news(640), ledger.clone()], None);
            assert!(carried[..3].contains(&ledger) && cells(carried[..3].into()).any(|cell| cell == "c640"));
            heard.extend(cells(carried));
        }
        assert_eq!(heard.len(), 640);
    }

    #[test]
    fn news_without_findings_goes_and_an_order_does_not() {
        assert_eq!(carried(&[news(0), Message::Relearn("c1".parse().unwrap())], None), [news(0)]);
    }
}
