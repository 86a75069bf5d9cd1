//! Sizes and unconfirmed floods. Trackers repeat both every second, so what the budget has no room for is dropped.

use std::collections::{BTreeMap, VecDeque};

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Incarnation, SizeNow};
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::wire::runs::{ITEM_BYTES, News, encoded_len};

const MAX_SIGHTINGS_EACH: usize = 256;

#[derive(Default)]
pub(crate) struct Telemetry {
    /// By their loudest routers, which take turns, so that a liar crowds out only its own. No queue is empty.
    sightings: BTreeMap<VantageId, VecDeque<UnconfirmedSighting>>,
    turns: VecDeque<VantageId>,
    were_sizes_last: bool,
}

impl Telemetry {
    pub fn add_sighting(&mut self, sighting: UnconfirmedSighting) {
        let Some(&loudest) = sighting.entrances.first() else { return };
        let own = self.sightings.entry(loudest).or_default();
        self.turns.extend(own.is_empty().then_some(loudest));
        own.drain(..own.len().saturating_sub(MAX_SIGHTINGS_EACH));
        own.push_back(sighting);
    }

    /// The two kinds take turns.
    pub fn next_page(
        &mut self,
        sender: Incarnation,
        sent_at: UnixMs,
        next_sizes: impl FnOnce() -> Option<Vec<SizeNow>>,
    ) -> Option<News> {
        let sizes = (self.turns.is_empty() || !self.were_sizes_last).then(next_sizes).flatten();
        self.were_sizes_last = sizes.is_some();
        if let Some(sizes) = sizes {
            return Some(News::Sizes { sender, sizes });
        }
        let mut room_bytes = ITEM_BYTES;
        let sightings: Vec<_> = std::iter::from_fn(|| self.next_sighting(&mut room_bytes)).collect();
        (!sightings.is_empty()).then_some(News::Unconfirmed { sender, sent_at, sightings })
    }

    fn next_sighting(&mut self, room_bytes: &mut usize) -> Option<UnconfirmedSighting> {
        let router = *self.turns.front()?;
        let own = self.sightings.get_mut(&router)?;
        *room_bytes = room_bytes.checked_sub(encoded_len(own.front()?))?;
        let sighting = own.pop_front();
        self.turns.rotate_left(1);
        if own.is_empty() {
            self.sightings.remove(&router);
            self.turns.pop_back();
        }
        sighting
    }
}

#[test]
fn neither_a_liar_nor_a_campaign_crowds_out_another_routers_sighting() {
    use floodwatch_model::run::{Boot, Owner};

    let sender = Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(1) };
    let mut telemetry = Telemetry::default();
    let sighting = |router| UnconfirmedSighting {
        victim: "192.0.2.1/32".parse().unwrap(),
        entrances: vec![VantageId(router)],
        main_entrances: Vec::new(),
        vectors: Default::default(),
        reported: Default::default(),
        first_seen_at: UnixMs(1),
        last_seen_at: UnixMs(2),
    };
    for turn in 0..10_000 {
        telemetry.add_sighting(sighting(if turn == 5000 { 2 } else { 1 }));
    }
    let pages = [(); 2].map(|()| telemetry.next_page(sender, UnixMs(3), || Some(Vec::new())).unwrap());
    let [News::Sizes { .. }, News::Unconfirmed { sightings, .. }] = pages else { panic!("{pages:?}") };
    assert!(sightings.contains(&sighting(2)));
}
