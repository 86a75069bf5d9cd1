//! Whether traffic to other addresses of a block can explain a carpet.
//!
//! A site's services can have different addresses, and one of them a shape that would be hostile by itself. But they rise
//! together. A crowd that came seconds before a carpet, or after it, has nothing to do with it.

use std::ops::Range;

use floodwatch_rule::poisson::change_of_mix_nats;
use floodwatch_rule::sieve::Sorted;
use floodwatch_rule::trim::excess;

use super::evidence::Evidence;
use crate::thresholds::{APART_NATS, MIX_CHANGE_FACTOR};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// The longest window is cut at each of so many steps.
const STEPS: usize = 64;

/// Whether there is a moment before which the victim's shape had risen without the traffic beside it, or that without it.
///
/// It goes by samples, since one sample of a rare kind can explain hundreds, and is often missing by chance.
pub fn rose_apart(part: &Evidence) -> bool {
    let (liars, sides) = (part.window.liars, Side::both(part));
    let sum =
        |side: &[Side], figure: &dyn Fn(&Side) -> f32| excess(side.iter().map(figure), liars, liars, 0.0);
    let usual = sides.each_ref().map(|side| sum(side, &|own| own.usual));
    (1..STEPS).any(|cut| {
        let rises_in =
            |steps: Range<usize>| sides.each_ref().map(|side| sum(side, &|own| own.rise_in(steps.clone())));
        let later = rises_in(0..cut);
        if later[0].min(later[1]) <= 0.0 {
            return false;
        }
        let earlier = rises_in(cut..STEPS);
        let noise = usual.map(|each| (each * (STEPS - cut) as f32).sqrt());
        let came_first = |first: usize| {
            let later = [later[first], later[1 - first]];
            let earlier = [earlier[first] - noise[first], earlier[1 - first].max(0.0) + noise[1 - first]];
            earlier[0] * later[1] > MIX_CHANGE_FACTOR * earlier[1] * later[0]
                && change_of_mix_nats(earlier, later) >= APART_NATS
        };
        came_first(0) || came_first(1)
    })
}

/// One router's samples of the victim's shape, or of what would explain that.
#[derive(Clone)]
struct Side {
    /// How many it has in so many of the latest steps.
    latest: [f32; STEPS + 1],
    /// How many packets of the shape they are, or explain.
    packets: f32,
    /// How many it has in a calm step.
    usual: f32,
}

impl Side {
    fn both(part: &Evidence) -> [Vec<Self>; 2] {
        let (window, step_ms) = (part.window, LONGEST_WINDOW_MS / STEPS as Ms);
        let mut sides =
            [(); 2].map(|()| vec![Self { latest: [0.0; _], packets: 0.0, usual: 0.0 }; part.routers.len()]);
        for entry in window.of.key.log.since(window.ends_at - LONGEST_WINDOW_MS) {
            let (side, each) = match part.sieve.sort(&entry.header()) {
                Sorted::Shaped => (0, f32::from(part.victim.has(entry.destination))),
                Sorted::Explains(each) => (1, each),
            };
            if each > 0.0
                && let age_ms @ 0..LONGEST_WINDOW_MS = window.ends_at - entry.at
                && let Ok(place) = part.routers.binary_search_by_key(&entry.router, |router| router.own.index)
            {
                sides[side][place].latest[1 + (age_ms / step_ms) as usize] += 1.0;
                sides[side][place].packets += entry.weight * each;
            }
        }
        for (side, routers) in sides.iter_mut().enumerate() {
            for (own, router) in routers.iter_mut().zip(&part.routers) {
                (0..STEPS).for_each(|step| own.latest[step + 1] += own.latest[step]);
                let usual_packets =
                    part.usual_packets(router)[side] * step_ms as f32 / window.length_ms as f32;
                own.usual = usual_packets * own.latest[STEPS] / own.packets.max(1.0);
            }
        }
        sides
    }

    fn rise_in(&self, steps: Range<usize>) -> f32 {
        self.latest[steps.end] - self.latest[steps.start] - self.usual * steps.len() as f32
    }
}
