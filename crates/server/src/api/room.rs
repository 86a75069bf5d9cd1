//! Shares the API's connections and memory, so that no crowd of clients locks out a probe or a controller.
//!
//! Only an event stream holds its place, and streams cannot take every place. Any other connection may be
//! closed to make room, the one that has stood still longest first. So a newcomer always gets in.
//! Strangers, who have shown no token, have memory apart, and make room among themselves.
//!
//! Memory is the other way round for those who have shown a token. Closing a transfer wastes it, and its reader asks
//! again, so in a crowd none would finish. Only a stalled one is closed, and otherwise the newcomer is told to wait.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::Instant;
use tracing::warn;

use super::error::{Answer, Refusal};

/// For strangers' requests as they arrive, and for answers that they have yet to take.
const STRANGERS_BYTES: usize = 24 << 20;
/// A stranger who holds no more is never closed for memory. All such together stay under `STRANGERS_BYTES`.
const SMALL_BYTES: usize = 4 << 10;
/// No long transfer begins while the others hold this much, which is thirty different lists of 10,000 open attacks.
const ADMITTED_BYTES: usize = 256 << 20;
/// A transfer of no more always begins, since it takes less than a request's head may.
const SHORT_BYTES: usize = 128 << 10;
/// A client that has taken none of its answer for this long has stalled.
const STALLED_AFTER: Duration = Duration::from_secs(3);

pub struct Room {
    most: usize,
    places: Mutex<HashMap<u64, Arc<Place>>>,
    /// Orders events. A place is named by its value on entry.
    ticks: AtomicU64,
    strangers_bytes: AtomicUsize,
    admitted_bytes: AtomicUsize,
    turned_away: Counter,
}

pub struct Place {
    room: Arc<Room>,
    id: u64,
    source: IpAddr,
    moved_at: AtomicU64,
    held: Mutex<Held>,
    /// Since when its socket has had no room.
    blocked_since: Mutex<Option<Instant>>,
    is_stream: AtomicBool,
    closed: Notify,
}

#[derive(Clone, Copy, Default)]
struct Held {
    bytes: usize,
    is_admitted: bool,
    /// The address and length of a long answer among those bytes. Other connections may be sending the same.
    answer: Option<(usize, usize)>,
}

/// Memory that a connection holds, until this is dropped.
pub struct Charge(Arc<Place>, usize);

impl Room {
    /// Of `most` places, an eighteenth is never given to a stream, and as many again only to a controller's.
    pub fn new(most: usize, turned_away: Counter) -> Arc<Self> {
        let (places, ticks, strangers_bytes, admitted_bytes) = Default::default();
        Arc::new(Self { most, places, ticks, strangers_bytes, admitted_bytes, turned_away })
    }

    pub fn enter(self: &Arc<Self>, source: IpAddr) -> Arc<Place> {
        let mut places = self.places.lock();
        let neighbours = || places.values().filter(|place| place.source == source).count();
        if places.len() >= share(self.most, source) && neighbours() >= share(self.most, source) {
            self.free_place(&mut places, "connections from one address", |place| place.source == source);
        } else if places.len() >= self.most {
            self.free_place(&mut places, "connections", |_| true);
        }
        let (id, (held, blocked_since, is_stream, closed)) =
            (self.ticks.fetch_add(1, Relaxed), Default::default());
        let place = Arc::new(Place {
            room: self.clone(),
            id,
            source,
            moved_at: id.into(),
            held,
            blocked_since,
            is_stream,
            closed,
        });
        places.insert(id, place.clone());
        place
    }

    /// Everybody begins as a stranger, so some are spared: half of the places that no stream can take.
    fn free_place(&self, places: &mut HashMap<u64, Arc<Place>>, limit: &str, among: impl Fn(&Place) -> bool) {
        let strangers = places.values().filter(|place| among(place) && !place.held().is_admitted).count();
        let is_a_crowd = strangers > self.most / 36;
        self.close_one(places, limit, |p| {
            among(p) && !p.is_stream() && !(is_a_crowd && p.held().is_admitted)
        });
    }

    fn bytes_beside(&self, held: Held) -> &AtomicUsize {
        if held.is_admitted { &self.admitted_bytes } else { &self.strangers_bytes }
    }

    /// Returns whether there was one.
    fn close_one(
        &self,
        places: &mut HashMap<u64, Arc<Place>>,
        limit: &str,
        may_close: impl Fn(&Place) -> bool,
    ) -> bool {
        let idlest =
            places.values().filter(|place| may_close(place)).min_by_key(|p| p.moved_at.load(Relaxed));
        let Some(place) = idlest.map(|place| place.id).and_then(|id| places.remove(&id)) else {
            return false;
        };
        warn!("the API is at its limit of {limit}, so it closes the one most idle, from {}", place.source);
        self.turned_away.inc();
        place.closed.notify_one();
        true
    }
}

/// One address may take a quarter. Loopback, where a proxy may stand for all, is exempt.
fn share(most: usize, source: IpAddr) -> usize {
    if source.is_loopback() { most } else { most.div_ceil(4) }
}

impl Place {
    /// Ends when the connection must close.
    pub async fn closed(&self) {
        self.closed.notified().await;
    }

    pub fn leave(&self) {
        self.room.places.lock().remove(&self.id);
    }

    pub fn on_blocked(&self) {
        self.blocked_since.lock().get_or_insert_with(Instant::now);
    }

    pub fn on_progress(&self) {
        *self.blocked_since.lock() = None;
        self.moved_at.store(self.room.ticks.fetch_add(1, Relaxed), Relaxed);
    }

    pub fn on_request(&self) {
        self.is_stream.store(false, Relaxed);
        self.on_progress();
    }

    /// Whether there is room for another stream.
    pub fn begin_stream(&self, is_controller: bool) -> bool {
        let (room, places) = (&self.room, self.room.places.lock());
        let most = room.most - room.most.div_ceil(18) * if is_controller { 1 } else { 2 };
        let streams = || places.values().filter(|place| place.is_stream());
        let own = share(most, self.source);
        let has_room = places.len() <= own
            || (streams().count() < most
                && streams().filter(|place| place.source == self.source).count() < own);
        if !has_room {
            warn!("the API is at its limit of event streams, so it refuses one from {}", self.source);
            room.turned_away.inc();
        }
        self.is_stream.store(has_room, Relaxed);
        has_room
    }

    /// A request of its has shown a token that counts.
    pub fn on_admitted(&self) {
        self.change(|held| held.is_admitted = true);
    }

    pub fn is_admitted(&self) -> bool {
        self.held().is_admitted
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        self.change(|held| held.bytes += bytes);
        if !self.held().is_admitted {
            self.make_room(STRANGERS_BYTES, |other| other.held().bytes > SMALL_BYTES);
        }
        Charge(self.clone(), bytes)
    }

    pub fn charge_answer(self: &Arc<Self>, piece: &[u8]) -> Charge {
        if piece.len() > SHORT_BYTES {
            self.change(|held| held.answer = Some((piece.as_ptr().addr(), piece.len())));
        }
        self.charge(piece.len())
    }

    /// Whether a body of that length may begin to come or go. A crowd of readers leaves as much again for controllers.
    pub fn begin_transfer(&self, bytes: usize, is_controller: bool) -> Answer<()> {
        let is_stalled = |other: &Place| {
            let blocked_for = other.blocked_since.lock().map(|since| since.elapsed());
            blocked_for >= Some(STALLED_AFTER) && !other.is_stream()
        };
        let most = ADMITTED_BYTES * if is_controller { 2 } else { 1 };
        if bytes <= SHORT_BYTES || self.make_room(ADMITTED_BYTES, is_stalled) <= most {
            return Ok(());
        }
        warn!("the API is at its limit of memory for connections, so it tells {} to wait", self.source);
        self.room.turned_away.inc();
        Err(Refusal::busy())
    }

    fn change(&self, change: impl FnOnce(&mut Held)) {
        let mut held = self.held.lock();
        self.room.bytes_beside(*held).fetch_sub(held.bytes, Relaxed);
        change(&mut held);
        self.room.bytes_beside(*held).fetch_add(held.bytes, Relaxed);
    }

    /// Closes others that share its memory until they hold `most` at most, if it can. Returns what they hold then.
    fn make_room(&self, most: usize, may_close: impl Fn(&Place) -> bool) -> usize {
        let (room, own) = (&self.room, self.held());
        let total = room.bytes_beside(own).load(Relaxed);
        if total <= most {
            return total;
        }
        let mut places = room.places.lock();
        let shares = |place: &Place| place.held().is_admitted == own.is_admitted;
        // Those that are closing still count in the room's total.
        let sum = |places: &HashMap<u64, Arc<Place>>| -> usize {
            let mut answers = HashSet::new();
            let once = |Held { bytes, answer, .. }| {
                bytes.saturating_sub(answer.filter(|&it| !answers.insert(it)).map_or(0, |(_, len)| len))
            };
            places.values().filter(|it| shares(it)).map(|it| it.held()).map(once).sum()
        };
        let mut held = sum(&places);
        let may_close = |place: &Place| place.id != self.id && shares(place) && may_close(place);
        while held > most && room.close_one(&mut places, "memory for connections", may_close) {
            held = sum(&places);
        }
        held
    }

    fn held(&self) -> Held {
        *self.held.lock()
    }

    fn is_stream(&self) -> bool {
        self.is_stream.load(Relaxed)
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.1
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.change(|held| {
            held.bytes -= self.1;
            held.answer.take_if(|(_, len)| *len == self.1);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_closed(place: &Place) -> bool {
        place.closed().now_or_never().is_some()
    }

    #[test]
    fn a_crowd_of_streams_leaves_room_for_a_controller_and_for_requests() {
        for (source, streams, controllers) in [([127, 0, 0, 1], 64, 4), ([192, 0, 2, 1], 16, 1)] {
            let room = Room::new(72, Counter::default());
            let subscribe =
                |is_controller| Some(room.enter(source.into())).filter(|p| p.begin_stream(is_controller));
            let mut held: Vec<_> = (0..500).filter_map(|_| subscribe(false)).collect();
            assert_eq!(held.len(), streams);
            held.extend((0..500).filter_map(|_| subscribe(true)));
            assert_eq!(held.len(), streams + controllers);
            let probe = room.enter(source.into());
            assert!(!is_closed(&probe) && !held.iter().any(|place| is_closed(place)));
            assert_eq!(room.places.lock().len(), share(72, source.into()));
        }
    }

    #[test]
    fn strangers_memory_is_taken_from_whoever_has_stood_still_longest() {
        let room = Room::new(72, Counter::default());
        let [small, busy, stalled] = [(); 3].map(|()| room.enter([192, 0, 2, 1].into()));
        let others = [(); 6].map(|()| room.enter([192, 0, 2, 1].into()));
        let mut held = vec![
            small.charge(SMALL_BYTES),
            busy.charge(STRANGERS_BYTES / 8),
            stalled.charge(STRANGERS_BYTES / 8),
        ];
        busy.on_progress();
        held.extend(others.iter().map(|place| place.charge(STRANGERS_BYTES / 8)));
        drop(held);
        assert_eq!([small, busy, stalled].map(|place| is_closed(&place)), [false, false, true]);
        assert!(!others.iter().any(|place| is_closed(place)));
        assert_eq!(room.strangers_bytes.load(Relaxed), 0);
    }

    #[test]
    fn strangers_close_neither_a_stream_nor_a_slow_request() {
        let room = Room::new(720, Counter::default());
        let [stream, request] = [(); 2].map(|()| room.enter([127, 0, 0, 1].into()));
        let _heads = [&stream, &request].map(|place| place.charge(2 * SMALL_BYTES));
        stream.on_admitted();
        request.on_admitted();
        assert!(stream.begin_stream(false));
        let crowd =
            |bytes| Vec::from_iter((0..2000).map(|_| room.enter([127, 0, 0, 1].into()).charge(bytes)));
        let _held = [crowd(128 << 10), crowd(0)];
        assert!(!is_closed(&stream) && !is_closed(&request));
        assert_eq!(room.places.lock().len(), 720);
    }

    fn reader(room: &Arc<Room>) -> Arc<Place> {
        let place = room.enter([127, 0, 0, 1].into());
        place.on_admitted();
        place
    }

    fn transfer(room: &Arc<Room>, bytes: usize, is_controller: bool) -> Option<Charge> {
        let place = reader(room);
        place.begin_transfer(bytes, is_controller).ok().map(|()| place.charge(bytes))
    }

    #[test]
    fn answers_larger_than_the_room_reach_their_readers() {
        let room = Room::new(72, Counter::default());
        let readers = [(); 4].map(|()| room.enter([192, 0, 2, 1].into()));
        readers.iter().for_each(|place| place.on_admitted());
        let may_begin = |place: &Arc<Place>| place.begin_transfer(2 * ADMITTED_BYTES, false).is_ok();
        // In turn, each waits only for the one before it. If all begin at once, none closes another.
        for (turn, place) in readers.iter().enumerate() {
            assert!(may_begin(place));
            let _held = place.charge(2 * ADMITTED_BYTES);
            assert!(!readers[turn + 1..].iter().any(may_begin));
        }
        assert!(readers.iter().all(may_begin));
        let _held = readers.each_ref().map(|place| place.charge(2 * ADMITTED_BYTES));
        assert!(!may_begin(&reader(&room)) && !readers.iter().any(|place| is_closed(place)));
    }

    #[test]
    fn an_answer_that_many_are_sent_counts_once_and_until_the_last_has_it() {
        let (room, answer) = (Room::new(720, Counter::default()), vec![0; ADMITTED_BYTES / 4]);
        let has_room = || reader(&room).begin_transfer(answer.len(), false).is_ok();
        let mut held = Vec::from_iter((0..40).map(|_| reader(&room).charge_answer(&answer)));
        let _other = reader(&room).charge(ADMITTED_BYTES / 2);
        assert!(has_room());
        held.drain(..39);
        let _more = reader(&room).charge(ADMITTED_BYTES / 2);
        assert!(!has_room());
        held.clear();
        assert!(has_room());
    }

    #[test]
    fn an_answer_larger_than_the_room_reaches_its_reader() {
        let room = Room::new(72, Counter::default());
        let held =
            [48 << 20, 48 << 20, 48 << 20, 2 * ADMITTED_BYTES].map(|bytes| transfer(&room, bytes, false));
        assert!(held.iter().all(|own| own.as_ref().is_some_and(|own| !is_closed(&own.0))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_for_transfers_that_move_and_takes_the_place_of_one_that_has_stalled() {
        let room = Room::new(720, Counter::default());
        let stream = reader(&room).charge(SHORT_BYTES);
        assert!(stream.0.begin_stream(false));
        let long = |is_controller| transfer(&room, 3 << 20, is_controller);
        let held = Vec::from_iter((0..200).filter_map(|_| long(false)));
        assert_eq!(held.len(), ADMITTED_BYTES.div_ceil(3 << 20));
        held.iter().chain([&stream]).for_each(|own| own.0.on_blocked());
        assert!(
            long(false).is_none() && long(true).is_some() && transfer(&room, SHORT_BYTES, false).is_some()
        );

        tokio::time::advance(STALLED_AFTER).await;
        held[..held.len() - 1].iter().for_each(|own| own.0.on_progress());
        assert!(matches!([long(false), long(false)], [Some(_), None]));
        let closed = held.iter().chain([&stream]).enumerate().filter(|(_, own)| is_closed(&own.0));
        assert_eq!(Vec::from_iter(closed.map(|(place, _)| place)), [held.len() - 1]);
    }
}
