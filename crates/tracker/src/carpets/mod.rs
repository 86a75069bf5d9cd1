//! Floods that are spread over the addresses of a block. This joins [`crate::names`] to the rule and the floods.

mod memory;
pub mod open;

use floodwatch_rule::tiers::{self, Demand};

pub use self::memory::{Naming, Undecided};
use crate::intake::Entry;
use crate::names::{self, Age, Hit, Scope};
use crate::onset::evidence::{Evidence, Trust};
use crate::onset::timing::{BURST_MS, Timing};
use crate::prefix::Prefix;
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// How long a flood's narrow names have to pass the rule, before a wider one may stand in for them.
const YOUNG_MS: Ms = 4000;

/// What a block's samples of one shape form.
#[derive(Default)]
pub struct Division<'a> {
    /// The evidence for each carpet. One that lies in another comes before it.
    pub carpets: Vec<Evidence<'a>>,
    /// None if a longer window can tell better.
    pub undecided: Option<Undecided>,
}

/// Names that fit a narrower key are left to that one, which has the closer baseline.
pub fn divide<'a>(block: &Evidence<'a>, demand: &Demand) -> Division<'a> {
    let (window, key) = (block.window, block.window.of.key);
    // Where nothing can be confirmed, the loudest routers may name what is listed as unconfirmed.
    let loudest = match block.stands(Trust { loudest: window.liars, liars: window.liars }, demand) {
        true => window.liars,
        false if window.of.seeks_unconfirmed && block.stands(block.full_trust(), demand) => 0,
        false => return Division::default(),
    };
    let Some(timing) = Timing::of(block, loudest) else { return Division::default() };
    let calm = block.expected(loudest);
    let open: Vec<_> = key.claims.iter().map(|claim| claim.selector.victim).collect();
    let scope = Scope {
        block: key.prefix,
        liars: loudest,
        floors_per_sample: floors_per_sample(block, loudest, timing),
        age: if timing.first_ms < YOUNG_MS { Age::Young } else { Age::Settled },
        calm: &|_| calm,
        open: &open,
        taken_victims: key.rise.naming.taken_victims(window.of.now),
    };
    let names = names::choose(&scope, &hits(block));
    let is_own = |name: &Prefix| name.narrowest_key(key.listed.length) == Some(key.prefix);
    let own = names.victims.into_iter().filter(is_own);
    let has_onset = timing.first_ms < window.length_ms * 3 / 4 || window.length_ms == LONGEST_WINDOW_MS;
    Division {
        carpets: own.map(|name| Evidence::new(window, block.sieve, name)).collect(),
        undecided: (has_onset && loudest == window.liars)
            .then(|| Undecided::new(names.undecided, window.of.now, timing.first_ms)),
    }
}

fn hits(block: &Evidence) -> Vec<Hit> {
    let mut hits: Vec<_> = block.routers.iter().flat_map(|router| block.shaped(router)).map(hit).collect();
    hits.sort_unstable();
    hits
}

fn hit(entry: &Entry) -> Hit {
    Hit { address: entry.destination, router: entry.router.into() }
}

/// The rate is taken up to the last sample, so that the silence after a flood does not put its hosts under their floor.
fn floors_per_sample(block: &Evidence, loudest: usize, timing: Timing) -> f32 {
    let floor = tiers::floor(Prefix::host(block.victim.first()).into(), &block.window.of.terms.limits);
    let floor_s = block.sum(loudest, |router| f32::max(router.packets / floor.pps, router.bits / floor.bps));
    let lasted_s = seconds((timing.first_ms - timing.latest_ms).max(BURST_MS));
    floor_s / block.sum(loudest, |router| router.samples) / lasted_s
}
