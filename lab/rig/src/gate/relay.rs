//! Plays the same datagrams to twin collectors, and to senders that relay them. With no loss and no thinning, the two
//! records must be the same.
//!
//! Each sender thins by its own dice, and each tracker counts its seconds from its own start. So twins do not always repeat
//! their own record either. Where the two differ, both are played again with other dice, starts and delays, and a difference counts
//! if it stays. A flood that is missed, a false attack and a false clear count in the first play.

use super::{Check, Story, liars, newly_wrong};
use crate::score::Flaw;
use crate::{Fault, Layout, Machines, Outcome, Relay, Scene};

const MOST_PLAYS: u64 = 8;
const LAYOUTS: [Layout; 3] = [Layout::Split, Layout::Scattered, Layout::Lone];

pub(super) fn check(story: &Story) -> Vec<Check> {
    let (mut scene, mut rng) = (story.short_scene().layout(Layout::Twins), story.rng(1));
    if story.seed % 2 == 1 {
        let events = scene.script().events;
        let lies =
            events.iter().filter_map(|event| Some(liars::lie_about(event, &mut rng)?.through(story.liars())));
        scene = scene.hiding(story.liars()).with_all(lies);
    }
    let relaying = scene.clone().layout(LAYOUTS[(story.seed / 6 % 3) as usize]).relayed(Relay::default());
    let (mut twins, mut relayed) = (vec![scene.run()], vec![relaying.run()]);
    let mut differences = relayed[0].differences(&twins[0]);
    while !differences.is_empty() && (twins.len() as u64) < MOST_PLAYS {
        twins.push(play_again(&scene, twins.len() as u64));
        relayed.push(play_again(&relaying, relayed.len() as u64));
        differences = Outcome::lasting_differences(&relayed, &twins);
    }
    let (control, score) = (twins[0].score(), relayed[0].score());
    let grave = newly_wrong(&control, &score)
        .filter(|it| matches!(it.flaw, Flaw::Missed | Flaw::False | Flaw::Clear | Flaw::Broken));
    let figures = (twins.len() > 1).then(|| format!("it took {} plays", twins.len()));
    vec![
        Check::new("a relayed group records what twins do", relayed[0].attacks().len(), differences),
        Check::new("it misses and invents no flood that they do not", score.floods.len(), grave),
        Check { figures, ..Check::new("scenes", 1, [""; 0]) },
    ]
}

fn play_again(scene: &Scene, play: u64) -> Outcome {
    let late = Fault::Kill(Machines::Collectors(0..usize::MAX));
    // A relayed sample waits up to 20 ms for its page, so it meets other turns of the tracker.
    let delayed = Fault::Exports { routers: 0..usize::MAX, loss: 0.0, delay_s: 0.005 * (play % 5) as f64 };
    let scene = scene.clone().luck(play).fault(0.0..f64::INFINITY, delayed);
    scene.fault(0.0..play as f64 / MOST_PLAYS as f64, late).run()
}
