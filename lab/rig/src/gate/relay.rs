//! Plays the same datagrams to twin collectors, and to senders that relay them, once each.
//!
//! In [`Lockstep`] the two records must be equal to the millisecond and the packet. With its real waits and rounded
//! watermarks, the relay moves a tracker's turns, and so some peaks and entrances. It must then still be as right.

use std::time::Duration;

use rand::RngCore;

use super::story::ROUTERS;
use super::{Check, Story, liars, newly_wrong};
use crate::{Layout, Lockstep};

const LAYOUTS: [Layout; 3] = [Layout::Split, Layout::Scattered, Layout::Lone];

pub(super) fn check(story: &Story) -> Vec<Check> {
    let (mut scene, mut rng) = (story.short_scene().layout(Layout::Twins), story.rng(1));
    if story.seed % 2 == 1 {
        let events = scene.script().events;
        let lies =
            events.iter().filter_map(|event| Some(liars::lie_about(event, &mut rng)?.through(story.liars())));
        scene = scene.hiding(story.liars()).with_all(lies);
    }
    let order = LAYOUTS[(story.seed / 6 % 3) as usize];
    let relaying = scene.clone().layout(order);
    let lockstep =
        Lockstep { uptime: Duration::from_millis(rng.next_u32().into()), seed: rng.next_u64(), order };
    let [twins, relayed] = [scene, relaying.clone()].map(|it| it.in_lockstep(lockstep).run());
    let (control, score) = (twins.score(), relaying.run().score());
    let wrong = newly_wrong(&control, &score);
    vec![
        Check::new(
            "a relayed group records what twins do",
            twins.attacks().len(),
            relayed.inequalities(&twins, story.routers() == ROUTERS),
        ),
        Check::new("out of step, it gets nothing wrong that they get right", score.floods.len(), wrong),
    ]
}
