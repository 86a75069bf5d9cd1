//! The pieces that wait on a strained link. Each kind of datagram has a bounded lane, and the lanes take turns, so
//! none can starve another. What does not fit is dropped: the node repeats whatever matters.

use std::collections::VecDeque;

use bytes::Bytes;
use floodwatch_node::Message;
use rand::seq::SliceRandom;

use super::seal::{PIECE_BYTES, Sealer};

/// A lane this long takes no further message. Whatever waited longer would be stale.
const LANE_DATAGRAMS: usize = 128;
/// For what an alarm waits on. With 30% lost, 3% of its pieces then wait for the next tick.
const COPIES: usize = 3;

#[derive(Clone, Copy)]
enum Lane {
    Urgent,
    News,
    Copies,
}

#[derive(Default)]
pub struct Lanes {
    lanes: [VecDeque<Bytes>; 3],
    turn: usize,
}

impl Lanes {
    pub fn backlog(&self) -> usize {
        self.lanes.iter().map(VecDeque::len).sum()
    }

    /// News is split into messages that stand alone, so that a lost datagram costs only its own. They are
    /// shuffled, so that a lane that overflows each tick does not always drop the same cells.
    pub fn push(&mut self, sealer: &mut Sealer, message: &Message) {
        let (lane, copies) = if message.may_wait() { (Lane::News, 1) } else { (Lane::Urgent, COPIES) };
        if self.has_room(lane) {
            let mut parts = message.split(PIECE_BYTES);
            parts.shuffle(&mut rand::rng());
            parts.iter().for_each(|part| self.add(sealer, lane, copies, part));
        }
    }

    fn add(&mut self, sealer: &mut Sealer, lane: Lane, copies: usize, message: &Message) {
        if !self.has_room(lane) {
            return;
        }
        let datagrams = sealer.seal(&postcard::to_stdvec(message).expect("every message can be encoded"));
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
