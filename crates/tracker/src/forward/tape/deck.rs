//! The tapes that a judge gathers, when it plays them, and when their senders may drop them.
//!
//! Why nothing is lost: one tape may confirm nothing without the others, so all that are held are played again whenever
//! another has come. A sender drops its own only once the ledger has the runs of the last playback, and every router's
//! sender has said that it has no more to send. Timers decide only when a playback begins.

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Run, RunIds};
use floodwatch_model::wire::MAX_BODY;
use rustc_hash::FxHashMap;

use super::playback::{Playback, Reel};
use super::spares::Spares;
use super::{LONGEST_MS, Piece, SEEK_MS, Stage, Stock, most_bytes};
use crate::forward::received::{Origin, Source};
use crate::forward::services::Services;
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms};
use crate::tracker::Tracker;

/// Each sender with a tape asks for a judge every second, and then sends it. So when no piece has come for this long,
/// all that can be heard have been.
const QUIET_MS: Ms = 1500;
/// Liars can keep sending. The longest tape takes this long on the least budget.
const LONGEST_GATHERING_MS: Ms = 600_000;
/// Liars must not hold a verdict up with tapes, or by their absence, for longer than this.
const LONGEST_AWAITED_MS: Ms = 10_000;

/// It holds one tape of each sender and cell.
#[derive(Default)]
pub struct Deck {
    tapes: BTreeMap<Source, Tape>,
    pub spares: Spares,
    /// The last tape that each sender may drop.
    released: BTreeMap<Source, u32>,
    /// Nothing on the tapes is later than this.
    taped_until: Ms,
    /// When a sender of each router last had nothing that the deck lacks.
    emptied_at: FxHashMap<VantageId, Ms>,
    /// When the first and the last piece came that has not been played.
    gathering: Option<(Ms, Ms)>,
    playback: Option<Box<Playback>>,
    /// The senders that have tapes which the deck lacks, each with when it last said so.
    announced: BTreeMap<Source, Ms>,
    /// When the last playback ended, and the last whose runs the ledger has.
    played_at: Ms,
    recorded_at: Ms,
    /// Since when handovers have waited for the tapes in hand.
    awaited_since: Option<Ms>,
}

struct Tape {
    id: u32,
    reel: Reel,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Arriving { received: u32 },
    Whole,
    Playing,
    Played { at: Ms },
}

impl Deck {
    /// `routers` are those that its sender speaks for, of the cell's `roster`.
    pub fn on_piece(&mut self, now: Ms, origin: Origin, piece: &Piece, routers: &[VantageId], roster: usize) {
        if self.released.get(&origin.source()) == Some(&piece.tape) {
            return;
        }
        if self.tapes.get(&origin.source()).is_none_or(|tape| tape.id != piece.tape) {
            let (reel, state) = (Reel::new(origin, routers), State::Arriving { received: 0 });
            self.tapes.insert(origin.source(), Tape { id: piece.tape, reel, state });
            self.taped_until = self.taped_until.max(origin.at);
        }
        if let Some(Tape { reel, state, .. }) = self.tapes.get_mut(&origin.source())
            && *state == (State::Arriving { received: piece.offset })
            && !piece.bytes.is_empty()
        {
            let received = piece.offset.saturating_add(piece.bytes.len() as u32);
            *state = if received < piece.tape_bytes { State::Arriving { received } } else { State::Whole };
            if *state == State::Whole {
                self.announced.remove(&origin.source());
            }
            reel.extend(&piece.bytes, most_bytes(routers.len(), roster) + MAX_BODY);
            self.gathering = Some((self.gathering.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn on_stock(&mut self, origin: Origin, stock: Stock, routers: &[VantageId]) {
        let whole = self.tapes.get(&origin.source()).filter(|it| it.state >= State::Whole).map(|it| it.id);
        match stock {
            // Another judge has released what was still on its way here.
            Stock::Empty if whole.is_none() => _ = self.tapes.remove(&origin.source()),
            Stock::Empty => {}
            Stock::Only(id) if [whole, self.released.get(&origin.source()).copied()].contains(&Some(id)) => {}
            Stock::Only(_) | Stock::Unsent => {
                self.announced.insert(origin.source(), origin.at);
                return;
            }
        }
        self.announced.remove(&origin.source());
        self.emptied_at.extend(routers.iter().map(|&router| (router, origin.at)));
    }

    pub fn stage(&self, source: Source, piece: &Piece) -> Stage {
        match self.tapes.get(&source).filter(|tape| tape.id == piece.tape).map(|tape| tape.state) {
            Some(State::Played { at }) if at <= self.recorded_at => Stage::Recorded,
            Some(State::Arriving { received }) if received < piece.offset => Stage::LacksFrom(received),
            Some(_) => Stage::InHand,
            None if self.released.get(&source) == Some(&piece.tape) => Stage::Released,
            None => Stage::LacksFrom(0),
        }
    }

    /// When the last playback ended, if the ledger may lack its runs.
    pub fn unrecorded_at(&self) -> Option<Ms> {
        (self.recorded_at < self.played_at).then_some(self.played_at)
    }

    /// The ledger has the runs of all playbacks that had ended by then.
    pub fn on_recorded(&mut self, played_at: Ms) {
        self.recorded_at = self.recorded_at.max(played_at.min(self.played_at));
    }

    /// Whether the tapes may yet tell when a flood ended that has lost its owners.
    pub fn is_worth_awaiting(&mut self, now: Ms) -> bool {
        self.is_busy() && now < *self.awaited_since.get_or_insert(now) + LONGEST_AWAITED_MS
    }

    /// Whether any tape has yet to be played, of those that it knows of.
    pub fn has_more_to_tell(&self) -> bool {
        self.is_busy() || !self.announced.is_empty()
    }

    /// Whether no sender of the router has lately said that it has no more.
    pub fn may_lack_tape_of(&self, now: Ms, router: VantageId) -> bool {
        self.emptied_at.get(&router).is_none_or(|&at| at + QUIET_MS < now)
    }

    pub fn is_playing(&self) -> bool {
        self.playback.is_some()
    }

    fn is_busy(&self) -> bool {
        self.gathering.is_some() || self.playback.is_some()
    }

    fn lacks_no_tape(&self, live: &Tracker) -> bool {
        // A router in maintenance may have a tape from before it.
        let mut routers =
            live.routers().iter().filter(|(_, it)| !it.was_out_at(self.taped_until - LONGEST_MS));
        routers.all(|(_, router)| self.emptied_at.get(&router.vantage) >= Some(&self.taped_until))
    }

    /// No tape can come for a time at which every router had a sender with none. A window more has each excerpt whole.
    pub fn forget_spares(&mut self, live: &Tracker) {
        if self.tapes.is_empty() {
            let routers = live.routers().iter().filter(|(_, it)| it.is_in_service());
            let heard_at = routers.map(|(_, it)| self.emptied_at.get(&it.vantage).copied()).min().flatten();
            self.spares.forget_until(heard_at.unwrap_or(LONG_AGO) - LONGEST_WINDOW_MS);
        }
    }

    /// It does a bounded amount of work. The tapes are weighed as the `live` tracker would weigh them now.
    /// `is_urgent` says that an alarm waits for them.
    pub fn poll(
        &mut self,
        now: Ms,
        is_urgent: bool,
        live: &Tracker,
        services: &mut Services,
        ids: &mut RunIds,
        emit: &mut dyn FnMut(Run),
    ) {
        self.announced.retain(|_, at| now < *at + QUIET_MS);
        // A verdict cannot be taken back, and a late tape would have added to its size.
        let patience_ms = if self.awaited_since.is_some() { QUIET_MS } else { LONGEST_AWAITED_MS };
        if let Some((first, last)) = self.gathering.filter(|_| self.playback.is_none())
            && (now >= (last + patience_ms).min(first + LONGEST_GATHERING_MS)
                || self.announced.is_empty()
                    && (is_urgent && now >= first + SEEK_MS || self.lacks_no_tape(live)))
        {
            self.gathering = None;
            self.move_on(State::Whole, State::Playing);
            let reels = self.tapes.values().filter(|it| it.state >= State::Whole).map(|it| it.reel.clone());
            self.playback =
                Some(Playback::new(now, live, ids.another_series(), reels.collect(), &self.spares).into());
        }
        if self
            .playback
            .take_if(|playback| playback.play_some(is_urgent, live, services, emit).is_break())
            .is_some()
        {
            self.played_at = now.max(self.played_at + 1);
            self.move_on(State::Playing, State::Played { at: self.played_at });
            self.awaited_since.take_if(|_| self.gathering.is_none());
        }
        if !self.tapes.is_empty()
            && !self.is_busy()
            && self.unrecorded_at().is_none()
            && self.lacks_no_tape(live)
        {
            self.released.extend(std::mem::take(&mut self.tapes).into_iter().map(|(by, tape)| (by, tape.id)));
        }
    }

    fn move_on(&mut self, from: State, to: State) {
        self.tapes.values_mut().filter(|tape| tape.state == from).for_each(|tape| tape.state = to);
    }
}
