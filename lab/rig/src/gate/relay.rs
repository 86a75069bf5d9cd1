//! Plays the same datagrams to twin collectors, and to senders that relay them. With no loss and no thinning, the two
//! records must be the same.
//!
//! Each sender thins by its own dice, and each tracker has its own rhythm, so twins do not always repeat their own record either. A relayed record that differs
//! is therefore held against the twins' with other dice and starts, and it fails if it has an attack that none of those has, or lacks
//! one that all of them have.

use super::{Check, Story, liars};
use crate::{Fault, Layout, Machines, Outcome, Relay};

/// How many more times the twins play a scene whose records differ.
const MORE_LUCKS: u64 = 12;
const LAYOUTS: [Layout; 3] = [Layout::Split, Layout::Scattered, Layout::Lone];

pub(super) fn check(story: &Story) -> Vec<Check> {
    let (mut scene, mut rng) = (story.short_scene().layout(Layout::Twins), story.rng(1));
    if story.seed % 2 == 1 {
        let events = scene.script().events;
        let lies =
            events.iter().filter_map(|event| Some(liars::lie_about(event, &mut rng)?.through(story.liars())));
        scene = scene.hiding(story.liars()).with_all(lies);
    }
    let layout = LAYOUTS[(story.seed / 6 % 3) as usize];
    let (relayed, mut twins) =
        (scene.clone().layout(layout).relayed(Relay::default()).run(), vec![scene.run()]);
    let is_same = |twins: &[Outcome]| relayed.differences(&twins[twins.len() - 1]).is_empty();
    let is_same_at_once = is_same(&twins);
    while !is_same(&twins) && twins.len() as u64 <= MORE_LUCKS {
        // A tracker counts its seconds from its start.
        let (luck, late_s) = (twins.len() as u64, twins.len() as f64 / (MORE_LUCKS + 1) as f64);
        twins
            .push(scene.clone().luck(luck).fault(0.0..late_s, Fault::Kill(Machines::Collectors(0..2))).run());
    }
    let figures = (!is_same_at_once).then(|| format!("{} more plays of the twins", twins.len() - 1));
    vec![
        Check::new(
            "a relayed group records what twins do",
            relayed.attacks().len(),
            relayed.beyond_chance(&twins),
        ),
        Check { figures, ..Check::new("scenes", 1, [""; 0]) },
    ]
}
