//! Turns the routers' marks into what mitigation has achieved: how much is dropped, who leaks, and whether rules fail.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwatch_model::attack::{Attack, Basis, MAX_ENTRANCES};
use floodwatch_model::effect::{Effect, Leak, Passage};
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Topology;

use crate::profile::{Profile, Side};
use crate::rates::{Marks, RouterRate, Tally, Traffic};
use crate::series::{Series, Step, origin_of};
use crate::subscriber::Senders;

/// A step is known if so much of the flood's routers were heard in it.
const ENOUGH_HEARD: f64 = 0.9;
/// A router that drops less than this applies no rule. The others must drop the second share, or no rule fits.
const LEAKS_BELOW: f32 = 0.1;
const DROPS_FROM: f32 = 0.5;
/// How likely it may be that a router which obeys the rules has only sampled packets that pass.
const WRONG_BLAME: f32 = 1e-4;
/// Fewer passing samples may be the victim's own traffic of the flood's kind.
const FEWEST_SAMPLES: u32 = 8;
/// An attack can list a router that has only that traffic. So a leak must be this share of a dropping router's bits, and the
/// second share if the attack has no room to list the router.
const LISTED_SHARE: f32 = 0.02;
const UNLISTED_SHARE: f32 = 0.1;
/// Rules fail if this share of the flood passes.
const FAILS_FROM: f64 = 1.0 / 3.0;
/// When a flood stops, its size is stale for a moment, and the victim's own traffic is all there is. So what passes must also be this share of the attack's peak.
const FAILS_FROM_OF_PEAK: f64 = 0.1;

pub type Rates = BTreeMap<VantageId, RouterRate>;

/// All but the actions.
pub fn effect(profile: &Profile, rates: &Rates, attack: &Attack, senders: &Senders) -> Effect {
    let (step_s, mut steps) = steps(profile, attack, senders);
    let (from_ms, step_ms) = (origin_of(attack.first_began()), u64::from(step_s) * 1000);
    if let Some(ended) = attack.ended_ms {
        steps.truncate((ended.0.saturating_sub(from_ms.0) / step_ms) as usize + 1);
    }
    steps.truncate(steps.iter().rposition(|(offered, _)| offered.is_some()).map_or(0, |last| last + 1));
    let (offered_bps, discarded_bps) = steps.into_iter().unzip();
    let leaking = leaks(&counted(rates, attack, &senders.topology), attack, &senders.topology);
    Effect { from_ms, step_ms, offered_bps, discarded_bps, leaking, actions: Vec::new() }
}

/// Offered and discarded bits a second.
type Figures = (Option<u64>, Option<u64>);

/// With their length in seconds.
fn steps(profile: &Profile, attack: &Attack, senders: &Senders) -> (u32, Vec<Figures>) {
    let size = |series: &Series| {
        let known = series.steps.iter().flatten();
        known.clone().map(|step| f64::from(step.bps()[0])).sum::<f64>() / known.count().max(1) as f64
    };
    let side = Side::counted(profile.series.iter().map(|(&(_, side), series)| (side, size(&series.all))));
    let own = profile.series.iter().filter(|((_, own), _)| *own == side);
    let mut all = Vec::from_iter(own.map(|(_, series)| (size(&series.all), series.all.clone())));
    let step_s = all.iter().map(|(_, series)| series.step_s).max().unwrap_or(1);
    all.iter_mut().for_each(|(_, series)| series.coarsen(step_s));
    // Of an entrance whose senders have never answered, not even the size is known.
    let side_of = Side::of_routers(attack.victim, senders.topology.prefixes());
    let entrances = attack.entrances.iter().filter(|&&vantage| side_of(vantage) == side);
    let heard = entrances.clone().filter(|&&it| profile.series.contains_key(&(senders.set_around(it), side)));
    let heard_share = match entrances.count() {
        0 => 1.0,
        count => heard.count() as f64 / count as f64,
    };
    let total: f64 = all.iter().map(|(size, _)| size).sum();
    let step = |place: usize| {
        let (mut known, mut marking, mut sums) = (0.0, 0.0, None::<[f64; 2]>);
        for (size, series) in &all {
            if let Some(bps) = series.steps.get(place).copied().flatten().map(Step::bps) {
                (known, marking) = (known + size, marking + if series.has_marks { *size } else { 0.0 });
                sums = Some([0, 1].map(|figure| sums.unwrap_or_default()[figure] + f64::from(bps[figure])));
            }
        }
        let sums = sums.filter(|_| known * heard_share >= ENOUGH_HEARD * total);
        (sums.map(|it| it[0] as u64), sums.filter(|_| 2.0 * marking > known).map(|it| it[1] as u64))
    };
    (step_s, (0..all.iter().map(|(_, series)| series.steps.len()).max().unwrap_or(0)).map(step).collect())
}

/// None once the attack has ended. A packet that passes both an entrance and the victim's guard counts once.
fn counted(rates: &Rates, attack: &Attack, topology: &Topology) -> Vec<RouterRate> {
    let side_of = Side::of_routers(attack.victim, topology.prefixes());
    let side =
        Side::counted(rates.values().map(|it| (side_of(it.vantage), it.per_second.offered.packets.into())));
    rates.values().filter(|it| attack.ended_ms.is_none() && side_of(it.vantage) == side).copied().collect()
}

fn leaks(rates: &[RouterRate], attack: &Attack, topology: &Topology) -> Vec<Leak> {
    let dropped = |tally: &Tally| tally.discarded.bits / tally.offered.bits;
    let (passing, dropping): (Vec<&RouterRate>, Vec<_>) =
        rates.iter().partition(|it| dropped(&it.per_second) < LEAKS_BELOW);
    let others: Tally = dropping.iter().map(|it| it.per_second).sum();
    if others.samples < FEWEST_SAMPLES || dropped(&others) < DROPS_FROM {
        return Vec::new();
    }
    let passes_by_chance = 1.0 - others.discarded.packets / others.offered.packets;
    let is_entrance = |it: &RouterRate| {
        let share = it.per_second.offered.bits / (others.offered.bits / dropping.len() as f32);
        match attack.entrances.contains(&it.vantage) {
            true => share >= LISTED_SHARE,
            false => attack.entrances.len() >= MAX_ENTRANCES && share >= UNLISTED_SHARE,
        }
    };
    let is_sure =
        |samples: u32| samples >= FEWEST_SAMPLES && passes_by_chance.powf(samples as f32) < WRONG_BLAME;
    let leak = |&RouterRate { vantage, per_second, marks, .. }| Leak {
        vantage,
        router: topology.seat(vantage).and_then(|(_, seat)| seat.name.as_deref()).map(Into::into),
        bps: (per_second.offered.bits - per_second.discarded.bits) as u64,
        note: match marks {
            Marks::Impossible => Some("its export cannot mark drops, so it may be dropping the flood".into()),
            Marks::Unseen => Some("it has never marked a drop, so it may drop without saying so".into()),
            Marks::Seen => None,
        },
    };
    let leaking = passing.into_iter().filter(|it| is_entrance(it) && is_sure(it.per_second.samples));
    let mut leaks = Vec::from_iter(leaking.map(leak));
    leaks.sort_by_key(|leak| Reverse(leak.bps));
    leaks
}

/// Whether the flood passes routers that are known to mark drops, by its packets or by its bits.
///
/// No more passes a router than its traffic has risen by, less what it drops. The rest is the victim's own.
///
/// What passes is summed without the f routers that pass most, so liars cannot make it so. What is dropped counts only up
/// to the traffic of the router after the f loudest, so they cannot hide it behind drops that they have made up.
pub fn passage(rates: &Rates, attack: &Attack, topology: &Topology) -> Passage {
    let (liars, mut marking) = (liars(attack, topology), counted(rates, attack, topology));
    marking.retain(|it| it.marks == Marks::Seen);
    let passes_by = |figure: fn(Traffic) -> f32, now: u64, peak: u64| {
        let flood_at = |&RouterRate { vantage, per_second, .. }: &RouterRate| {
            let listed = attack.entrance_rates.iter().find(|own| own.vantage == vantage);
            let rise = listed.map(|own| figure(Traffic { packets: own.pps as f32, bits: own.bps as f32 }));
            figure(per_second.offered).min(rise.unwrap_or(f32::INFINITY))
        };
        let largest_first = |value: &dyn Fn(&RouterRate) -> f32| {
            let mut all = Vec::from_iter(marking.iter().map(|it| (f64::from(value(it)), it.per_second)));
            all.sort_by(|one, other| other.0.total_cmp(&one.0));
            all
        };
        let passing =
            &largest_first(&|it| (flood_at(it) - figure(it.per_second.discarded)).max(0.0))[liars..];
        let passed: f64 = passing.iter().map(|(passed, _)| passed).sum();
        let samples: f64 = passing
            .iter()
            .map(|(passed, it)| f64::from(it.samples) * passed / f64::from(figure(it.offered)))
            .sum();
        let most = largest_first(&|it| figure(it.per_second.offered))[liars].0;
        let dropped: f64 = marking.iter().map(|it| most.min(figure(it.per_second.discarded).into())).sum();
        samples >= f64::from(FEWEST_SAMPLES)
            && passed >= FAILS_FROM * (passed + dropped).max(now as f64)
            && passed >= FAILS_FROM_OF_PEAK * peak as f64
    };
    let passes = (marking.len() > liars && attack.pps > 0).then(|| {
        passes_by(|it| it.packets, attack.pps, attack.peak_pps)
            || passes_by(|it| it.bits, attack.bps, attack.peak_bps)
    });
    // Nor can they date it: at least one honest router's traffic is that old.
    marking.sort_by_key(|it| it.since);
    let since_ms = marking.get(liars).map_or(attack.began_ms, |it| it.since);
    Passage { id: attack.id.clone(), passes, since_ms }
}

/// The f of the group that has confirmed the attack: the largest among those in which its entrances could have done so.
pub fn liars(attack: &Attack, topology: &Topology) -> usize {
    let unlisted = (attack.routers as usize).saturating_sub(attack.entrances.len());
    let count = |is_member: &dyn Fn(VantageId) -> bool| {
        unlisted + attack.entrances.iter().filter(|&&vantage| is_member(vantage)).count()
    };
    let cell_of = |vantage| topology.place_of(vantage).map(|(cell, _)| cell);
    let groups: Vec<(usize, usize)> = if attack.basis == Basis::Guard {
        let row = attack.victim.and_then(|victim| topology.prefixes().longest(victim));
        let guards = row.into_iter().flat_map(|row| &row.guards);
        guards.map(|guard| (guard.vantages.len(), count(&|it| guard.vantages.contains(&it)))).collect()
    } else {
        let cells = attack.entrances.iter().filter_map(|&vantage| cell_of(vantage));
        cells
            .map(|cell| (topology.cells()[cell].roster.len(), count(&|it| cell_of(it) == Some(cell))))
            .collect()
    };
    let liars = groups.into_iter().map(|(size, shown)| (topology.tolerance().liars(size), shown));
    liars.max_by_key(|&(liars, shown)| (shown > liars, liars)).map_or(0, |(liars, _)| liars)
}
