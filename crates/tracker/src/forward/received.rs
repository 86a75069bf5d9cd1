//! What a judge keeps of an excerpt, so that it takes each sample once and can add up the routers' baselines.

use std::collections::BTreeMap;

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::shape::Class;

use super::holdings::TWINS_DIFFER_MS;
use super::page::{Compact, Excerpt, KeyBaseline};
use crate::baseline::areas::Grid;
use crate::baseline::level::Level;
use crate::baseline::surplus::Slot;
use crate::baseline::{Baselines, Row};
use crate::claim::Selector;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::key::Key;
use crate::prefix::Prefix;
use crate::routers::{RouterIndex, Routers};
use crate::thresholds::SELDOM_PER_S;
use crate::time::{LATEST_MS, Ms};

/// A sender's two clocks differ by more than this from one page to the next only if it has restarted.
const RESTART_MS: Ms = 1000;
/// After a loss, so many pages of an excerpt are taken before a whole one has come.
const MOST_AHEAD: usize = 32;

/// The newest excerpt of one key and router.
pub struct Received {
    pub origin: Origin,
    /// The later pages that have brought new samples of it, after a loss.
    pub ahead: Vec<Origin>,
    pub baseline: KeyBaseline,
    pub risen: ClassSet,
    /// The floods that have taken its samples since it was last answered.
    pub floods: Vec<Selector>,
}

/// One forwarder. A collector has one for each cell, with its own page numbers and tapes.
pub type Source = (Sender, CellId);

/// Which page something came in.
#[derive(Clone, Copy)]
pub struct Origin {
    pub sender: Sender,
    pub cell: CellId,
    pub at: Ms,
    pub written_at: u32,
}

/// Which of an excerpt's samples have not come before.
#[derive(Clone, Copy)]
pub enum Unseen {
    SentWithin(Ms),
    After(Ms),
}

impl Origin {
    pub fn source(self) -> Source {
        (self.sender, self.cell)
    }

    /// None if the page is to be passed over.
    pub fn unseen_since(self, last: Self, takeover_at: Ms) -> Option<Unseen> {
        let (gap_ms, own_gap_ms) =
            (self.at - last.at, Ms::from(self.written_at.wrapping_sub(last.written_at).cast_signed()));
        match self.sender == last.sender && (gap_ms - own_gap_ms).abs() < RESTART_MS {
            true => (own_gap_ms >= 0).then_some(Unseen::SentWithin(own_gap_ms)),
            false => (self.at >= takeover_at).then_some(Unseen::After(last.at + TWINS_DIFFER_MS)),
        }
    }

    fn entry(self, router: RouterIndex, key: Prefix, sample: &Compact, unseen: Unseen) -> Option<Entry> {
        let sent_at = self.at - Ms::from(sample.sent_ms);
        let at = sent_at - Ms::from(sample.waited_ms);
        let is_unseen = match unseen {
            Unseen::SentWithin(gap_ms) => Ms::from(sample.sent_ms) < gap_ms,
            Unseen::After(time) => time < if sample.is_late { sent_at } else { at },
        };
        let [source, source_port, destination_port] = sample.ends.map(u16::from_le_bytes);
        (is_unseen && at > self.at - LATEST_MS).then(|| Entry {
            destination: key.first() + sample.offset,
            at,
            span_ms: sample.span_ms,
            lead_ms: sample.span_ms / 2,
            router,
            weight: sample.weight.value(),
            class: sample.class,
            length: sample.length,
            source,
            source_port,
            destination_port,
        })
    }
}

impl Received {
    /// The samples that have not come before, and whether each is late. None if the excerpt is to be passed over.
    pub fn unseen_entries(
        &self,
        origin: Origin,
        unseen: Unseen,
        router: RouterIndex,
        excerpt: &Excerpt,
    ) -> Option<Vec<(Entry, bool)>> {
        let unseen = match (unseen, excerpt.baseline.is_some()) {
            (Unseen::After(time), true) => {
                Unseen::After(self.ahead.iter().map(|page| page.at + TWINS_DIFFER_MS).fold(time, Ms::max))
            }
            (Unseen::SentWithin(_), is_whole) if is_whole || self.ahead.len() < MOST_AHEAD => unseen,
            _ => return None,
        };
        let is_ahead = |sample: &Compact| {
            let first_written_at = origin.written_at.wrapping_sub(sample.sent_ms.into());
            self.ahead.iter().any(|page| page.written_at == first_written_at)
        };
        let entry =
            |sample| Some((origin.entry(router, excerpt.key.into(), sample, unseen)?, sample.is_late));
        Some(excerpt.samples.iter().filter(|sample| !is_ahead(sample)).filter_map(entry).collect())
    }
}

/// The `services` are of other routers.
pub fn add_up(
    received: &BTreeMap<RouterIndex, Received>,
    services: &[(RouterIndex, KeyBaseline)],
    routers: &Routers,
    key: &Key,
) -> Baselines {
    let policy = key.policy();
    let mut sum = Baselines::default();
    let mut shared = Vec::new();
    for (&router, Received { baseline, .. }) in received {
        sum.exposure_ms = sum.exposure_ms.max(1000 * Ms::from(baseline.exposure_s));
        sum.cold_routers.extend((baseline.exposure_s == 0).then_some(router));
        sum.relearning_routers.extend(
            Class::ALL.into_iter().filter(|&it| baseline.is_relearning(it)).map(|class| (router, class)),
        );
    }
    let services = services.iter().map(|(router, baseline)| (*router, baseline));
    for (router, baseline) in received.iter().map(|(&router, it)| (router, &it.baseline)).chain(services) {
        let mut add = |slot, figure: f32| shared.extend((figure > 0.0).then_some(((slot, router), figure)));
        for own in &baseline.classes {
            let has_areas = !key.prefix.is_host() && policy.can_flood(own.class);
            for grid in Grid::all(own.class, key.prefix).filter(|_| has_areas) {
                match baseline.areas_of(grid) {
                    Some(each) => {
                        (0..).zip(each).for_each(|(area, pps)| add(Slot::Area(grid, area), pps.value()))
                    }
                    None => add(Slot::AnyArea(grid), own.usual.value()),
                }
            }
            let level = Level::with(own.recent.value(), own.usual.value(), own.settled.value());
            sum.rows.push(Row::new(router, own.class, level));
        }
        let weight = policy.thinned(Class::Udp, routers[router].weight);
        add(Slot::AnyLength, baseline.other_lengths.value() / weight);
        for listed in &baseline.lengths {
            add(Slot::Length(listed.place), (listed.usual.value() - baseline.other_lengths.value()) / weight);
        }
    }
    sum.rows.sort_by_key(Row::order);
    // Each class of a router's services tells of all its lengths.
    shared.sort_unstable_by_key(|&(place, _)| place);
    shared.dedup_by_key(|&mut (place, _)| place);
    sum.share(shared, routers.liars(), |slot| SELDOM_PER_S * slot.sample(policy, routers));
    sum
}
