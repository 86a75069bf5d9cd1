//! Carpets of random forms, each in a /16 of its own, and four promises about them.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::ranges::{Kind, address, attacks_in, pieces, surge};
use super::*;

const UNTIL_S: f64 = 85.0;
/// A part may take this long to be named, and an attack to end.
const GRACE_S: f64 = 17.0;

/// A range of addresses that is flooded for some seconds.
#[derive(Clone, Debug)]
struct Patch {
    range: Range<u32>,
    seconds: Range<f64>,
    pps: f64,
    /// If it walks through the range, how long that takes.
    round_s: Option<f64>,
}

impl Patch {
    fn traffic(&self, block: u8, kind: Kind) -> Vec<Traffic> {
        let steps = if self.round_s.is_some() { 128 } else { 1 };
        let (each, step_s) =
            (self.range.len() as u32 / steps, self.round_s.unwrap_or(0.0) / f64::from(steps));
        let of_step = |step: u32| {
            let (first, from_s) =
                (self.range.start + step * each, self.seconds.start + f64::from(step) * step_s);
            pieces(block, first..first + each).map(move |(to, share)| {
                let traffic = kind(&to, share * self.pps).during(from_s..self.seconds.end);
                self.round_s.iter().fold(traffic, |it, round_s| it.pulsed(step_s, round_s - step_s))
            })
        };
        (0..steps).flat_map(of_step).collect()
    }

    fn touches(&self, block: u8, prefix: IpNet) -> bool {
        prefix.network() < address(block, self.range.end)
            && address(block, self.range.start) <= prefix.broadcast()
    }
}

/// A prefix with so many low bits.
fn prefix_in(rng: &mut SmallRng, outer: Range<u32>, bits: Range<u32>) -> Range<u32> {
    let size = 1 << rng.random_range(bits);
    let first = rng.random_range(outer) / size * size;
    first..first + size
}

fn draw(rng: &mut SmallRng, form: u8, least_pps: f64) -> Vec<Patch> {
    let (from_s, pps) = (rng.random_range(25.0..28.0), least_pps * rng.random_range(1.0..3.0));
    let whole = Patch {
        range: prefix_in(rng, 0..1 << 15, 7..14),
        seconds: from_s..from_s + 36.0,
        pps,
        round_s: None,
    };
    let (Range { start, end }, bits) = (whole.range.clone(), whole.range.len().ilog2());
    let part = prefix_in(rng, start..end, bits - 3..bits);
    match form {
        0 => vec![Patch { range: start..rng.random_range(start.midpoint(end)..end), ..whole }],
        1 => vec![Patch {
            range: rng.random_range(start..end - 64)..end + rng.random_range(0..end - start),
            ..whole
        }],
        2 => vec![Patch { round_s: Some(rng.random_range(1.0..6.0)), ..whole }],
        3 => vec![Patch { range: part, pps: pps * rng.random_range(0.2..4.0), ..whole.clone() }, whole],
        4 => vec![Patch { range: part, seconds: 36.0..41.0, pps: 3.0 * pps, round_s: None }, whole],
        _ => {
            let (on_s, every_s) = (rng.random_range(0.3..2.0), rng.random_range(2.0..4.0));
            let onsets = (0..8).map(|hop| from_s + f64::from(hop) * every_s);
            let hop = |at_s| Patch {
                range: prefix_in(rng, 0..1 << 16, 8..10),
                seconds: at_s..at_s + on_s,
                pps: pps / 3.0,
                round_s: None,
            };
            onsets.map(hop).collect()
        }
    }
}

fn broken_promise(outcome: &Outcome, block: u8, patches: &[Patch]) -> Option<String> {
    for patch in patches {
        for at_s in ((patch.seconds.start + GRACE_S) as u32..patch.seconds.end as u32).map(f64::from) {
            let each = pieces(block, patch.range.clone())
                .map(|(to, share)| share * covered(outcome, net(&to), at_s));
            // Each end may have a sixteenth of strays.
            if let share @ ..0.875 = each.sum::<f64>() {
                return Some(format!("only {share:.2} has a name at {at_s} s"));
            }
        }
    }
    attacks_in(outcome, block).into_iter().find_map(|attack| {
        let victim = attack.victim?;
        let is_flooded = |part: &IpNet| patches.iter().any(|it| it.touches(block, *part));
        if victim.subnets(24).is_ok_and(|parts| 2 * parts.filter(is_flooded).count() <= parts.count()) {
            return Some(format!("{victim} is too wide"));
        }
        // A flood on just that prefix is its own, and one around it is not.
        let own =
            patches.iter().filter(|it| pieces(block, it.range.clone()).all(|(to, _)| net(&to) == victim));
        let end_s = own.map(|it| it.seconds.end).reduce(f64::max);
        let end_s = end_s.or(patches
            .iter()
            .filter(|it| it.touches(block, victim))
            .map(|it| it.seconds.end)
            .reduce(f64::max));
        (attack.shown.end > end_s.unwrap_or(0.0) + GRACE_S).then(|| format!("{victim} outlasts its flood"))
    })
}

#[test]
fn what_is_flooded_has_a_name_that_is_not_too_wide_and_ends_with_it() {
    let kinds: [(Kind, f64); 4] = [(syn, 1.5e5), (ntp, 1e5), (spray, 1e5), (surge, 5e6)];
    let mut wrong = Vec::new();
    for seed in seeds(12) {
        let (mut rng, (kind, least_pps)) = (SmallRng::seed_from_u64(seed), kinds[seed as usize % 4]);
        let cases = Vec::from_iter((1..=12).map(|block| (block, draw(&mut rng, block % 6, least_pps))));
        let traffic =
            cases.iter().flat_map(|(block, patches)| patches.iter().flat_map(|it| it.traffic(*block, kind)));
        let scene = scene(UNTIL_S).seed(seed).layout(LAYOUTS[seed as usize % 3]).sampling(0..8, 2048);
        let outcome = run(&scene.checked_every(999), traffic);
        for (block, patches) in &cases {
            if let Some(promise) = broken_promise(&outcome, *block, patches) {
                wrong.push(format!("{}: {promise}\n  {patches:.1?}", outcome.title));
                wrong.extend(attacks_in(&outcome, *block).iter().take(8).map(|it| format!("  {it}")));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Each scene has one carpet, since any attack would keep its region from reading clear. Its links are too large for an
/// alarm of their own.
#[test]
fn each_flooded_address_is_under_an_attack_or_its_region_is_not_clear() {
    let kinds: [(Kind, f64); 4] = [(syn, 1.5e5), (ntp, 1e5), (spray, 1e5), (surge, 2.5e6)];
    let mut wrong = Vec::new();
    for seed in seeds(20) {
        let (mut rng, (kind, least_pps)) = (SmallRng::seed_from_u64(seed), kinds[seed as usize % 4]);
        let patches = draw(&mut rng, (seed % 5) as u8, least_pps);
        let scene =
            scene(50.0).seed(seed).layout(LAYOUTS[seed as usize % 3]).carrier(|it| it.median_gbps = 7.0);
        let outcome = run(
            &scene.sampling(0..8, 4096).checked_every(999),
            patches.iter().flat_map(|it| it.traffic(1, kind)),
        );
        let from_s = patches.iter().map(|it| it.seconds.start).fold(f64::MAX, f64::min);
        if let clear_s @ 0.001.. = outcome.clear_s(from_s + 3.0..50.0) {
            wrong.push(format!("{clear_s:.1} s clear in {patches:.1?}\n{outcome}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
