//! Divides a block's samples of one shape into carpets. This joins [`crate::names`] to the rule.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::sieve;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::honest_most;

use super::evidence::{Evidence, RouterEvidence, Trust};
use super::timing::Timing;
use super::window::Window;
use super::{Outcome, Weighing, company};
use crate::baseline::areas::AreaSet;
use crate::key::edges::{Side, beyond_edges};
use crate::key::naming::{Fringe, Undecided};
use crate::names::motion::{TimedHits, hit};
use crate::names::{self, Age, Hit, Names, Scope};
use crate::prefix::{Prefix, outermost};
use crate::thresholds::{
    BURST_MS, MANY_ADDRESSES, RISE, SUSPICION_MS, THIN_SAMPLES, UNDECIDED_SHORTFALL_SHARE, YOUNG_CARPET_MS,
};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// What some of a block's samples form.
#[derive(Default)]
struct Division<'a> {
    carpets: Vec<Evidence<'a>>,
    /// None if a longer window can tell better.
    undecided: Option<Undecided>,
    /// Whether a prefix lacks only more samples to be a carpet.
    is_close: bool,
    /// Whether its samples come so slowly that thinning them delays a name.
    is_thin: bool,
}

/// The evidence for each carpet that a block's samples of one shape may be. One that lies in another comes before it.
pub fn find<'a>(block: &Evidence<'a>, demand: &Demand, outcome: &mut Outcome) -> Vec<Evidence<'a>> {
    let (window, key) = (block.window, block.window.of.key);
    let division = divide(block, demand);
    outcome.wants_finer_samples |= block.clone().unexcused().is_worth_finer_samples(demand);
    outcome.wants_finer_samples |= is_trimmed_thin(block, demand);
    if division.is_close {
        outcome.wants_finer_samples |= division.is_thin && window.of.is_warm();
        outcome.fall_short(window, UNDECIDED_SHORTFALL_SHARE);
    }
    division.undecided.into_iter().for_each(|open| outcome.undecided.get_or_insert_default().extend(open));

    let class = sieve::classes(block.shape())[0];
    let quiet_areas = Vec::from_iter(window.risen_areas(class));
    // While the whole block stands out, its own names are the better ones.
    let stands = |it: &Evidence| it.stands(Trust { loudest: window.liars, liars: window.liars }, demand);
    if quiet_areas.is_empty() || stands(block) || division.carpets.iter().any(stands) {
        return division.carpets;
    }
    let hits = hits(block);
    // Each router that is left out takes a sample with it at least.
    let least = demand.samples + if window.of.seeks_unconfirmed { 0.0 } else { window.liars as f32 };
    let has_enough = |part| names::within(&hits, part).len() as f32 >= least;
    let parts = AreaSet::prefixes(&quiet_areas, key.prefix, has_enough);
    let carpets =
        Vec::from_iter(parts.into_iter().flat_map(|it| divide(&part_of(block, it), demand).carpets));
    if carpets.iter().any(|part| is_ahead_of_its_block(part, block)) {
        outcome.fall_short(window, UNDECIDED_SHORTFALL_SHARE);
        return division.carpets;
    }
    carpets
}

/// Whether the block has a rise of which the loudest routers have most samples. Where dozens are left out, what is left
/// of a thinned carpet shows too few addresses, and liars' excuses weigh twice as much.
fn is_trimmed_thin(block: &Evidence, demand: &Demand) -> bool {
    let Window { of: weighing, liars, .. } = *block.window;
    let [trimmed, all] = [liars, 0].map(|loudest| block.sum(loudest, |it| it.samples));
    2.0 * trimmed < all
        && trimmed < (THIN_SAMPLES + liars) as f32
        && weighing.is_warm()
        && !tiers::is_service(block.shape())
        && block.clone().unexcused().stands(Trust { loudest: liars, liars }, demand)
}

/// A quiet part needs fewer samples than its block. If the block too has far more than tripled since the part began, it
/// lacks only a moment's samples, and its names need not go round the busy areas.
fn is_ahead_of_its_block(part: &Evidence, block: &Evidence) -> bool {
    let Window { of: weighing, liars, length_ms, .. } = *block.window;
    Timing::of(part, liars).filter(|it| it.first_ms < SUSPICION_MS).is_some_and(
        |Timing { first_ms, .. }| {
            let usual = block.expected(liars) * first_ms as f32 / length_ms as f32;
            block.count(liars, |entry| entry.at >= weighing.now - first_ms) >= 2.0 * RISE * usual
        },
    )
}

fn part_of<'a>(whole: &Evidence<'a>, part: Prefix) -> Evidence<'a> {
    if part == whole.victim {
        whole.clone()
    } else {
        Evidence::new(whole.window, whole.sieve, part).localized()
    }
}

/// Names that fit a narrower key are left to that one, which has the closer baseline.
///
/// A shape that no service has is explained only by traffic to the same addresses, as a handshake is by its data. So a
/// crowd in one place excuses no such flood in another. It excuses other shapes only if they have risen with it.
fn divide<'a>(whole: &Evidence<'a>, demand: &Demand) -> Division<'a> {
    let is_local = demand.is_certain
        || matches!(
            whole.shape(),
            Shape::Only(Class::Icmp | Class::Gre) | Shape::Fragments | Shape::Spray(_)
        );
    // With no baseline, the handshakes of every busy block would have to be divided.
    let unexcused =
        (!tiers::is_service(whole.shape()) && whole.window.of.is_warm()).then(|| whole.clone().unexcused());
    let block = unexcused.as_ref().unwrap_or(whole);
    if !block.could_stand(demand) {
        return Division::default();
    }
    let (window, key) = (block.window, block.window.of.key);
    // Where nothing can be confirmed, the loudest routers may name what is listed as unconfirmed.
    let trust = Trust { loudest: window.liars, liars: window.liars };
    let loudest = match block.stands(trust, demand) {
        true => window.liars,
        false if window.of.seeks_unconfirmed && block.stands(block.full_trust(), demand) => 0,
        false => return Division::default(),
    };
    let Some(timing) = Timing::of(block, loudest) else { return Division::default() };
    let hits = hits(block);
    let has_onset = timing.first_ms < window.length_ms * 3 / 4 || window.length_ms == LONGEST_WINDOW_MS;
    let (names, undecided) = with_scope(block, loudest, timing, |scope| {
        let names = names::choose_among(&scope, &hits, whole.unlearned(loudest));
        let undecided =
            (has_onset && loudest == window.liars).then(|| undecided(block, timing, &scope, &hits, &names));
        (names, undecided)
    });
    let is_own = |name: &Prefix| name.narrowest_key(key.listed.length) == Some(key.prefix);
    let mut hosts: Vec<_> = names.victims.iter().copied().filter(|it| it.is_host()).collect();
    hosts.sort_unstable();
    let hosts_in = |name: Prefix| hosts.iter().copied().filter(|&host| name.contains(host)).collect();
    let own = names.victims.iter().copied().filter(is_own).map(|name| {
        let part = part_of(whole, name);
        let in_place = part.clone().explained_in_place(hosts_in(name));
        let is_promising = || in_place.could_stand(demand) || in_place.is_worth_finer_samples(demand);
        if is_local || unexcused.is_some() && is_promising() && company::rose_apart(&part) {
            in_place
        } else {
            part
        }
    });
    // A carpet's last few samples can fall unevenly, so each half of a part must also go on.
    let stands_out = |part: &Evidence| {
        let share_pps = key.rise.naming.share_of_carpet_pps(part.shape(), part.victim)?;
        let pps = Timing::of(part, window.liars)?.rate(part, window.liars).pps;
        let halves =
            [part.victim.first(), part.victim.last()].map(|it| Prefix::new(it, part.victim.length() + 1));
        Some(pps >= (RISE - 1.0) * share_pps && halves.into_iter().all(|half| goes_on(&part_of(whole, half))))
    };
    // A part can stand where its block does not. Liars must have had no say in its name then.
    let trusted = |part: Evidence<'a>| match loudest < window.liars && part.stands(trust, demand) {
        true if part.victim == whole.victim => Vec::new(),
        true => divide(&part, demand).carpets,
        false => vec![part],
    };
    Division {
        carpets: own.filter(|part| stands_out(part) != Some(false)).flat_map(trusted).collect(),
        is_close: loudest == window.liars && !names.undecided.is_empty(),
        is_thin: hits.len() < THIN_SAMPLES
            && timing.first_ms > BURST_MS
            && names.undecided.iter().any(|it| it.addresses() >= MANY_ADDRESSES as f64),
        undecided,
    }
}

/// Tells [`names`] what it needs to know of the block's samples, without so many of the `loudest` routers.
fn with_scope<T>(block: &Evidence, loudest: usize, timing: Timing, then: impl FnOnce(Scope) -> T) -> T {
    let (window, key) = (block.window, block.window.of.key);
    let calm = block.expected(loudest);
    let open: Vec<_> = key.claims.iter().map(|claim| claim.selector.victim).collect();
    let class = sieve::classes(block.shape())[0];
    let alike = key.rise.naming.carpets.iter().filter(|carpet| carpet.classes.has(class));
    let holes = outermost(alike.map(|carpet| carpet.victim));
    let lasted_ms = (timing.first_ms - timing.latest_ms).max(BURST_MS);
    let floor = tiers::floor(Prefix::host(block.victim.first()).into(), &window.of.terms.limits);
    // How long a host at its floor takes to get as much.
    let floor_s_of = |router: &RouterEvidence| f32::max(router.packets / floor.pps, router.bits / floor.bps);
    let floor_s = block.sum(loudest, floor_s_of);
    // Neither lost exports nor the silence after a flood may put a host under its floor, or a wider name would stand in.
    let floors = block.sum_with_unheard(loudest, timing, floor_s_of) / seconds(lasted_ms);
    let fringes = key.rise.naming.fringes.iter().filter(|it| it.shape == block.shape());
    let in_floors = |it: &Fringe| (it.prefix, it.limit_pps * floor_s / block.sum(loudest, |it| it.packets));
    then(Scope {
        block: block.victim,
        liars: loudest,
        floors_per_sample: floors / block.sum(loudest, |it| it.samples),
        age: if timing.first_ms < YOUNG_CARPET_MS { Age::Young(timing.first_ms) } else { Age::Settled },
        calm: &|_| calm,
        open: &open,
        holes: &holes,
        fringes: &Vec::from_iter(fringes.map(in_floors)),
        taken_victims: key.rise.naming.taken_victims(window.of.now)
            + brief_parts(block, lasted_ms, loudest) as f32,
    })
}

/// The hosts that fit the block's samples better than any prefix around them, and may each have their floor.
pub fn hosts_in(block: &Evidence) -> Vec<Prefix> {
    let liars = block.window.liars;
    let Some(timing) = Timing::of(block, liars) else { return Vec::new() };
    let choose = |scope: Scope| names::choose(&Scope { calm: &|_| 0.0, ..scope }, &hits(block));
    let names = with_scope(block, liars, timing, choose);
    names.victims.into_iter().filter(|it| it.is_host()).collect()
}

/// The widest carpets in the block if each needs only half of its floor, as the larger side of a range does. Sorted.
fn sides(scope: &Scope, hits: &[Hit]) -> Vec<Prefix> {
    let scope = Scope { floors_per_sample: 2.0 * scope.floors_per_sample, ..*scope };
    outermost(names::choose(&scope, hits).victims.into_iter().filter(|it| !it.is_host()))
}

/// The carpets at the edge of the block's /16 or /32 that have half of their limit. The rest may lie beyond it.
pub fn sides_at_edges(block: &Evidence, demand: &Demand) -> Vec<Side> {
    let Window { of: Weighing { key, terms, .. }, liars, .. } = *block.window;
    let is_at_edge = |prefix: Prefix| beyond_edges(prefix, key.listed.length).next().is_some();
    let stands = |it: &Evidence| it.could_stand(demand) && it.stands(Trust { loudest: liars, liars }, demand);
    let has_sides = is_at_edge(block.victim) && key.is_warm(block.window.of.routers) && stands(block);
    let Some(timing) = has_sides.then(|| Timing::of(block, liars)).flatten() else { return Vec::new() };
    let as_side = |victim: Prefix| {
        let part = part_of(block, victim);
        let timing = Timing::of(&part, liars).filter(|it| stands(&part) && !it.is_one_burst())?;
        let (shape, rate) = (part.shape(), timing.rate(&part, liars));
        let side = Side { victim, shape, packet_bits: rate.bps / rate.pps };
        let margin = demand.margin(shape, &terms.limits, timing.noise(&part, liars));
        (rate.pps * timing.counted_share() >= margin * side.half_limit_pps(victim, &terms.limits))
            .then_some(side)
    };
    let carpets = with_scope(block, liars, timing, |scope| sides(&scope, &hits(block)));
    carpets.into_iter().filter(|&it| is_at_edge(it)).filter_map(as_side).collect()
}

/// The touching prefixes that make up a flooded range, each with its share of one limit. The range need not fill the
/// prefix around it, and each of its prefixes may be under its own limit. The block must pass the rule in those
/// sorted `parts` together, and no prefix reaches beyond one of them.
pub fn ranges_in(block: &Evidence, parts: &[Prefix], timing: Timing) -> Vec<Fringe> {
    let (liars, shape, hits) = (block.window.liars, block.shape(), hits(block));
    let packet_bits = block.sum(liars, |it| it.bits) / block.sum(liars, |it| it.packets);
    with_scope(block, liars, timing, |scope| {
        let carpets = sides(&scope, &hits);
        let share_out = |range: &[Prefix]| {
            let addresses: f64 = range.iter().map(|it| it.addresses()).sum();
            let alike = Prefix::new(range[0].first(), 128 - addresses.log2().ceil() as u8);
            let limit = tiers::limit(shape, alike.into(), &block.window.of.terms.limits);
            let samples_in = |&piece: &Prefix| names::samples_in(&scope, &hits, piece);
            let each_pps = limit.pps.min(limit.bps / packet_bits) / range.iter().map(samples_in).sum::<f32>();
            let piece = |it: &Prefix| Fringe {
                prefix: *it,
                shape,
                limit_pps: each_pps * samples_in(it),
                lasts: true,
            };
            Vec::from_iter(range.iter().map(piece))
        };
        let ranges = carpets.chunk_by(|one, next| one.beside()[1] == next.first());
        let cut = |&carpet: &Prefix| {
            let overlapping =
                parts.iter().filter(move |&&part| part.contains(carpet) || carpet.contains(part));
            overlapping.map(move |&part| if part.contains(carpet) { carpet } else { part })
        };
        let ranges = ranges.map(|range| Vec::from_iter(range.iter().flat_map(cut)));
        ranges.filter(|range| range.len() > 1).flat_map(|range| share_out(&range)).collect()
    })
}

/// Whether it has lasted longer than it has been gone.
fn goes_on(part: &Evidence) -> bool {
    let window = part.window;
    let showing = part.routers.iter().filter(|it| it.samples > 0.0);
    let complete_until = honest_most(showing.map(|it| it.own.router.coverage.complete_until()), window.liars);
    let has_lasted =
        |(own, until): (Timing, Ms)| until - window.ends_at + own.latest_ms < own.first_ms - own.latest_ms;
    Timing::of(part, window.liars).zip(complete_until).is_some_and(has_lasted)
}

fn undecided(block: &Evidence, timing: Timing, scope: &Scope, hits: &[Hit], names: &Names) -> Undecided {
    let weight = block.sum(scope.liars, |it| it.packets) / block.sum(scope.liars, |it| it.samples);
    let with_host_pps = |&prefix: &Prefix| {
        let pps = weight * names::samples_in(scope, hits, prefix) / seconds(timing.first_ms.max(BURST_MS));
        (prefix, pps / prefix.addresses() as f32)
    };
    // A young carpet that has its name may still lack time.
    let young = names.victims.iter().filter(|it| !it.is_host() && scope.age != Age::Settled);
    let shares = names.undecided.iter().chain(young).map(with_host_pps).collect();
    Undecided::new(names.undecided.clone(), shares, block.window.of.now, timing.first_ms)
}

fn hits(block: &Evidence) -> Vec<Hit> {
    let mut hits: Vec<_> = block.routers.iter().flat_map(|router| block.shaped(router)).map(hit).collect();
    hits.sort_unstable();
    hits
}

fn brief_parts(block: &Evidence, lasted_ms: Ms, loudest: usize) -> usize {
    let routers =
        block.routers.iter().take_while(|_| block.victim.length() < names::part_length(block.victim));
    let entries = routers.flat_map(|router| block.shaped(router));
    TimedHits::from_iter(entries.copied()).brief_parts(block.victim, lasted_ms, loudest)
}
