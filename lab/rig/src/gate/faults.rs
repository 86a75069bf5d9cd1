//! Faults of every kind, on top of each other. They may hide a flood or part it, but nothing that is said may be false.

use floodwatch_routers::Draw;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Check, Story, newly_wrong};
use crate::Machines::{Collectors, Servers};
use crate::score::Flaw;
use crate::{Fault, Plot};

pub(super) fn check(story: &Story) -> Vec<Check> {
    let outcomes = story.scene().run_variants(vec![Plot::default(), plot(story)]);
    let [control, faulty] = [0, 1].map(|place| outcomes[place].score());
    let check = |name, flaws: &[Flaw]| {
        Check::new(
            name,
            faulty.floods.len(),
            newly_wrong(&control, &faulty).filter(|it| flaws.contains(&it.flaw)),
        )
    };
    vec![
        check("faults begin no attack", &[Flaw::False, Flaw::Wide]),
        check("faults let no flood read clear", &[Flaw::Clear, Flaw::Broken]),
        check("faults hold nothing open", &[Flaw::LeftOpen, Flaw::Stale]),
        check("faults change no description", &[Flaw::Misdated, Flaw::Vector, Flaw::Oversized]),
    ]
}

/// One to four faults overlap, and then all is well for long enough that every attack must end.
fn plot(story: &Story) -> Plot {
    let (mut plot, mut rng, mut at_s) = (Plot::default(), story.rng(11), story.action().start);
    while at_s < story.action().end {
        for _ in 0..rng.random_range(1..=4) {
            let from_s = at_s + rng.random_range(0.0..20.0);
            let until_s = (from_s + rng.between(1.0, 40.0)).min(story.action().end);
            plot.faults.push((from_s..until_s, fault(story.routers(), &mut rng)));
        }
        at_s += rng.random_range(60.0..120.0);
    }
    plot
}

fn fault(routers: usize, rng: &mut SmallRng) -> Fault {
    let collectors = Collectors(rng.random_range(0..2)..2);
    let machines = if rng.random() { Servers(rng.random_range(0..3)..3) } else { collectors.clone() };
    let routers = rng.random_range(0..routers)..routers;
    let (loss, delay_s) = (rng.one_of(&[0.3, 0.6, 0.95]), rng.between(0.1, 5.0));
    match rng.random_range(0..10) {
        0 => Fault::Kill(machines),
        1 => Fault::Pause(machines),
        2 => Fault::Isolate(machines),
        3 => Fault::Lossy(machines, loss),
        4 => Fault::Lagging(machines, delay_s),
        5 => Fault::Wipe(collectors),
        // The ledger outlasts the loss of one disk, and no more.
        6 => Fault::Wipe(Servers(0..1)),
        7 => Fault::Silence(routers),
        8 => Fault::Exports { routers, loss, delay_s: 0.0 },
        _ => Fault::Exports { routers, loss: 0.0, delay_s },
    }
}
