//! Shares the API's connections and memory, so that no crowd of clients locks out a probe or a controller.
//!
//! Only an event stream holds its place, and streams cannot take every place. Any other connection may be
//! closed to make room, the one that has stood still longest first. So a newcomer always gets in.
//! Strangers, who have shown no token, have memory apart, and make room among themselves.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tracing::warn;

/// For requests as they arrive, and for answers that clients have yet to take. Strangers have as much again.
const MAX_BYTES: usize = 24 << 20;
/// A connection counts for no more, so that an answer of any size reaches several readers at once.
const MAX_COUNTED_BYTES: usize = MAX_BYTES / 8;
/// A connection that holds no more is never closed for memory. All such together stay under `MAX_BYTES`.
const SMALL_BYTES: usize = 4 << 10;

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
    is_stream: AtomicBool,
    closed: Notify,
}

#[derive(Clone, Copy, Default)]
struct Held {
    bytes: usize,
    is_admitted: bool,
}

impl Held {
    fn counted(self) -> usize {
        self.bytes.min(MAX_COUNTED_BYTES)
    }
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
        let (id, (held, is_stream, closed)) = (self.ticks.fetch_add(1, Relaxed), Default::default());
        let place =
            Arc::new(Place { room: self.clone(), id, source, moved_at: id.into(), held, is_stream, closed });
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

    /// Returns what it held.
    fn close_one(
        &self,
        places: &mut HashMap<u64, Arc<Place>>,
        limit: &str,
        may_close: impl Fn(&Place) -> bool,
    ) -> Option<usize> {
        let id =
            places.values().filter(|place| may_close(place)).min_by_key(|p| p.moved_at.load(Relaxed))?.id;
        let place = places.remove(&id)?;
        warn!("the API is at its limit of {limit}, so it closes the one most idle, from {}", place.source);
        self.turned_away.inc();
        place.closed.notify_one();
        Some(place.held().counted())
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

    pub fn on_progress(&self) {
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
        self.make_room();
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        self.change(|held| held.bytes += bytes);
        self.make_room();
        Charge(self.clone(), bytes)
    }

    fn change(&self, change: impl FnOnce(&mut Held)) {
        let mut held = self.held.lock();
        self.room.bytes_beside(*held).fetch_sub(held.counted(), Relaxed);
        change(&mut held);
        self.room.bytes_beside(*held).fetch_add(held.counted(), Relaxed);
    }

    fn make_room(&self) {
        let (room, own) = (&self.room, self.held());
        if room.bytes_beside(own).load(Relaxed) <= MAX_BYTES {
            return;
        }
        let mut places = room.places.lock();
        let counted = |place: &Place| {
            Some(place.held()).filter(|it| it.is_admitted == own.is_admitted).map_or(0, Held::counted)
        };
        // Those that are closing still count in the room's total.
        let mut held: usize = places.values().map(|place| counted(place)).sum();
        let is_large = |place: &Place| place.id != self.id && counted(place) > SMALL_BYTES;
        while held > MAX_BYTES
            && let Some(freed) = room.close_one(&mut places, "memory for connections", is_large)
        {
            held = held.saturating_sub(freed);
        }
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
        self.0.change(|held| held.bytes -= self.1);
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
    fn memory_is_taken_from_whoever_has_stood_still_longest() {
        let room = Room::new(72, Counter::default());
        let [small, busy, stalled] = [(); 3].map(|()| room.enter([192, 0, 2, 1].into()));
        let others = [(); 6].map(|()| room.enter([192, 0, 2, 1].into()));
        let mut held =
            vec![small.charge(SMALL_BYTES), busy.charge(MAX_BYTES / 8), stalled.charge(MAX_BYTES / 8)];
        busy.on_progress();
        held.extend(others.iter().map(|place| place.charge(MAX_BYTES / 8)));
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

    #[test]
    fn answers_larger_than_the_room_reach_their_readers() {
        let room = Room::new(72, Counter::default());
        let readers = [(); 4].map(|()| room.enter([192, 0, 2, 1].into()));
        readers.iter().for_each(|place| place.on_admitted());
        let _held = readers.each_ref().map(|place| place.charge(2 * MAX_BYTES));
        assert!(!readers.iter().any(|place| is_closed(place)));
    }
}
