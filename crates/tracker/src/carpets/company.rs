//! Whether traffic to other addresses of a block can explain a carpet.
//!
//! A site's services can have different addresses, and one of them a shape that would be hostile by itself. But they rise
//! together. A crowd that came seconds before a carpet, or after it, has nothing to do with it.

use floodwatch_rule::sieve::{self, Sorted};
use floodwatch_rule::trim::excess;

use crate::onset::evidence::Evidence;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// The longest window is cut at each of so many steps.
const STEPS: usize = 16;
/// In what rises together, the proportions change less than this.
const CHANGE: f32 = 8.0;
/// So many samples are missing by chance once in 8,000 times.
const MISSING_SAMPLES: f32 = 9.0;

/// Whether there is a moment before which the victim's shape had risen without the traffic beside it, or that without it.
pub fn rose_apart(part: &Evidence) -> bool {
    let (window, of) = (part.window, part.window.of);
    let rises = rises_by_step(part);
    let sum = |side: usize, steps: std::ops::Range<usize>| {
        excess(rises.iter().map(|own| own[side][steps.clone()].iter().sum()), window.liars, window.liars, 0.0)
    };
    let weight = of.key.policy().thinned(sieve::classes(part.shape())[0], of.routers.typical_weight);
    (1..STEPS).any(|cut| {
        let [later, earlier] = [0..cut, cut..STEPS].map(|steps| [0, 1].map(|side| sum(side, steps.clone())));
        let (shaped, if_together) = (earlier[0], later[0] * earlier[1] / later[1]);
        later[0].min(later[1]) >= MISSING_SAMPLES * weight
            && shaped.max(if_together) >= CHANGE * shaped.min(if_together).max(0.0) + MISSING_SAMPLES * weight
    })
}

/// Each router's packets above its baselines, newest first: those of the shape, and those that the rest explains.
fn rises_by_step(part: &Evidence) -> Vec<[[f32; STEPS]; 2]> {
    let (window, step_ms) = (part.window, LONGEST_WINDOW_MS / STEPS as Ms);
    let share = step_ms as f32 / window.length_ms as f32;
    let usual = part.routers.iter().map(|router| part.usual_packets(router).map(|it| [-share * it; STEPS]));
    let mut rises = Vec::from_iter(usual);
    for entry in window.of.key.log.since(window.ends_at - LONGEST_WINDOW_MS) {
        let (side, each) = match (part.sieve.sort(&entry.header()), part.victim.has(entry.destination)) {
            (Sorted::Shaped, true) => (0, 1.0),
            (Sorted::Shaped, false) => continue,
            (Sorted::Explains(each), _) => (1, each),
        };
        if let age_ms @ 0..LONGEST_WINDOW_MS = window.ends_at - entry.at
            && let Ok(place) = part.routers.binary_search_by_key(&entry.router, |router| router.own.index)
        {
            rises[place][side][(age_ms / step_ms) as usize] += entry.weight * each;
        }
    }
    rises
}
