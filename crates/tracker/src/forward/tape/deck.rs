//! The tapes that a judge gathers, and when it plays them.

use std::collections::BTreeMap;

use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::RunIds;
use floodwatch_model::wire::MAX_BODY;

use super::playback::{Playback, Reel};
use super::{Piece, Stage, most_bytes};
use crate::forward::received::Origin;
use crate::report::Report;
use crate::time::Ms;
use crate::tracker::Tracker;

/// Each sender with a tape asks for a judge every second, and then sends it. So when no piece has come for this long,
/// all that can be heard have been.
const QUIET_MS: Ms = 1500;
/// Liars can keep sending. The longest tape takes this long on the least budget.
const LONGEST_GATHERING_MS: Ms = 600_000;
/// A server with a quorum has its runs in the ledger and on its disk within a quarter of a second, unless disks are slow.
const DURABLE_AFTER_MS: Ms = 5000;

/// Liars must not hold an attack open with tapes for longer than this.
const LONGEST_AWAITED_MS: Ms = 10_000;

/// It holds one tape of each sender.
#[derive(Default)]
pub struct Deck {
    tapes: BTreeMap<Sender, (u32, Tape)>,
    /// When the first and the last piece came that has not been played.
    gathering: Option<(Ms, Ms)>,
    playback: Option<Box<Playback>>,
    /// Since when handovers have waited for the tapes in hand.
    awaited_since: Option<Ms>,
    /// When the server last had no quorum.
    cut_off_at: Ms,
}

enum Tape {
    Arriving { reel: Reel, received: u32, is_whole: bool },
    Playing,
    Played { at: Ms },
}

impl Deck {
    /// `routers` are those that its sender speaks for, of the cell's `roster`.
    pub fn on_piece(&mut self, now: Ms, origin: Origin, piece: &Piece, routers: &[VantageId], roster: usize) {
        if self.tapes.get(&origin.sender).is_none_or(|&(id, _)| id != piece.tape) {
            let tape = Tape::Arriving { reel: Reel::new(origin, routers), received: 0, is_whole: false };
            self.tapes.insert(origin.sender, (piece.tape, tape));
        }
        if let Some((_, Tape::Arriving { reel, received, is_whole })) = self.tapes.get_mut(&origin.sender)
            && piece.offset == *received
            && !piece.bytes.is_empty()
        {
            *received = received.saturating_add(piece.bytes.len() as u32);
            *is_whole = *received >= piece.tape_bytes;
            if reel.bytes.len() < most_bytes(routers.len(), roster) + MAX_BODY {
                reel.bytes.extend(&piece.bytes);
            }
            self.gathering = Some((self.gathering.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn stage(&self, now: Ms, sender: Sender, piece: &Piece) -> Stage {
        match self.tapes.get(&sender).filter(|&&(id, _)| id == piece.tape) {
            Some(&(_, Tape::Played { at })) if now >= at.max(self.cut_off_at) + DURABLE_AFTER_MS => {
                Stage::Weighed
            }
            Some(&(_, Tape::Arriving { received, .. })) if received < piece.offset => {
                Stage::LacksFrom(received)
            }
            Some(_) => Stage::InHand,
            None => Stage::LacksFrom(0),
        }
    }

    /// The runs of the played tapes may be only on this server, so their senders must keep those.
    pub fn on_cut_off(&mut self, now: Ms) {
        self.cut_off_at = now;
    }

    /// Whether the tapes may yet tell when a flood ended that has lost its owners.
    pub fn is_worth_awaiting(&mut self, now: Ms) -> bool {
        let is_busy = self.gathering.is_some() || self.playback.is_some();
        is_busy && now < *self.awaited_since.get_or_insert(now) + LONGEST_AWAITED_MS
    }

    /// It does a bounded amount of work. The tapes are weighed as the `live` tracker would weigh them now.
    pub fn poll(&mut self, now: Ms, live: &Tracker, ids: &mut RunIds, emit: &mut dyn FnMut(Report)) {
        let is_over =
            |&mut (first, last): &mut (Ms, Ms)| now >= (last + QUIET_MS).min(first + LONGEST_GATHERING_MS);
        if self.playback.is_none() && self.gathering.take_if(is_over).is_some() {
            let whole =
                self.tapes.values_mut().filter(|(_, it)| matches!(it, Tape::Arriving { is_whole: true, .. }));
            let reels = whole.filter_map(|(_, tape)| match std::mem::replace(tape, Tape::Playing) {
                Tape::Arriving { reel, .. } => Some(reel),
                _ => None,
            });
            self.playback = Some(Playback::new(now, live, ids.another_series(), reels.collect()).into());
        }
        if self.playback.take_if(|playback| playback.play_some(live, emit).is_break()).is_some() {
            let played = self.tapes.values_mut().filter(|(_, tape)| matches!(tape, Tape::Playing));
            played.for_each(|(_, tape)| *tape = Tape::Played { at: now });
            self.awaited_since.take_if(|_| self.gathering.is_none());
        }
    }
}
