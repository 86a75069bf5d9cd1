//! Plans in which the members change: by an operator's word, or because one has died.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Span, Truth};
use floodwatch_model::topology::{Parts, Topology};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Plan, Weather, parts_of};
use crate::fault::{Damage, Fault, Harm, REJOIN};
use crate::time::{T0, draw_ms, ms, pick};

pub(super) const MOVE_TAKES: Duration = ms(5000);
/// The dead member is left out after a minute. The rest is for what comes then.
const FENCED_BY: Duration = ms(63_000);
pub(super) const BEREAVEMENT_TAKES: Duration = ms(70_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// Of the revision at this place in the plan.
    Apply(usize),
    Relearn,
    /// Stops the server, declares the servers in this bit set dead, and starts it.
    StartWithout(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// From three members to five, and back.
    GrowAndShrink,
    /// A dead member gives way to a server of another name.
    ReplaceDead,
    /// Two of three members give way to new servers at once.
    ReplaceTwo,
}

impl Move {
    pub fn draw(rng: &mut impl Rng) -> Self {
        pick(rng, &[Self::GrowAndShrink, Self::ReplaceDead, Self::ReplaceTwo])
    }

    /// The members at the start, and all the servers.
    pub(super) fn servers(self) -> (usize, usize) {
        (
            3,
            match self {
                Self::GrowAndShrink => 5,
                Self::ReplaceDead => 4,
                Self::ReplaceTwo => 6,
            },
        )
    }

    pub(super) fn add_to(self, plan: &mut Plan, rng: &mut impl Rng) {
        let revisions: &[(u8, u8)] = match self {
            Self::GrowAndShrink => {
                &[(0b111, 0b111), (0b11111, 0b11111), pick(rng, &[(0b111, 0b111), (0b11011, 0b11001)])]
            }
            Self::ReplaceDead => &[(0b111, 0b111), (0b1011, 0b1011)],
            Self::ReplaceTwo => &[(0b1111, 0b1101), (0b110011, 0b110001)],
        };
        plan.set_revisions((1..).zip(revisions.iter().copied()));
        let mut at = T0 + draw_ms(rng, 0..500);
        if self == Self::ReplaceDead {
            plan.faults.push(plan.fault(2, Harm::Death, Span::new(at, plan.run.end)));
            at = at + draw_ms(rng, 0..1500);
        }
        for revision in 1..revisions.len() {
            // An operator repeats a command that was refused.
            plan.commands.extend((0..8).map(|turn| (at + ms(250) * turn, 0, Command::Apply(revision))));
            at = at + draw_ms(rng, 800..2000);
        }
    }
}

impl Plan {
    /// Each is a number, with its servers and its members as bit sets. The first two servers judge every cell.
    fn set_revisions(&mut self, revisions: impl Iterator<Item = (u64, (u8, u8))>) {
        let revise = |(revision, (servers, members)): (u64, (u8, u8))| {
            let mut parts = Parts { revision, ..parts_of(&self.topology) };
            parts.servers.iter_mut().zip(0..).for_each(|(server, k)| server.member = members >> k & 1 == 1);
            parts.servers = parts
                .servers
                .into_iter()
                .zip(0..)
                .filter(|(_, k)| servers >> k & 1 == 1)
                .map(|it| it.0)
                .collect();
            let judges: Vec<_> = parts.servers.iter().take(3).map(|server| server.name.clone()).collect();
            parts.cells.iter_mut().for_each(|cell| cell.judges.clone_from(&judges));
            Arc::new(Topology::try_from(parts).expect("a valid topology"))
        };
        self.revisions = revisions.map(revise).collect();
    }

    /// Two revisions may claim one number, as when two operators edit the same file.
    pub(super) fn add_orders(&mut self, rng: &mut impl Rng) {
        let (count, first) = (self.topology.servers().len(), self.topology.members().count());
        let all = (1 << count) - 1;
        let mut revisions = vec![(1, (rng.random::<u8>() & all | ((1 << first) - 1), (1 << first) - 1))];
        for _ in 0..rng.random_range(1..=4) {
            let mut order: Vec<_> = (0..count).collect();
            order.shuffle(rng);
            let members = order.iter().take(pick(rng, &[2, 3, 3, 3, 4, 5, 5])).fold(0, |set, k| set | 1 << k);
            revisions.push((rng.random_range(2..6), (rng.random::<u8>() & all | members | 0b11, members)));
        }
        self.set_revisions(revisions.into_iter());
        self.has_waivers = rng.random_ratio(1, 3);
        for _ in 0..rng.random_range(4..40) {
            let command = match rng.random_range(0..10) {
                0 => Command::Relearn,
                1 if self.has_waivers => Command::StartWithout(1 << rng.random_range(0..count)),
                _ => Command::Apply(rng.random_range(1..self.revisions.len())),
            };
            self.commands.push((
                T0 + self.run.length().mul_f64(rng.random()),
                rng.random_range(0..count),
                command,
            ));
        }
        if rng.random_ratio(3, 4) {
            self.add_faults_at_once(rng);
        }
    }

    pub(super) fn add_bereavement(&mut self, rng: &mut impl Rng) {
        let members = self.topology.members().count();
        let (dead, fenced) = (members - 1, T0 + FENCED_BY);
        let is_stormy = rng.random();
        let back = if is_stormy { fenced + draw_ms(rng, 0..7000) } else { self.run.end };
        self.faults.push(self.fault(dead, Harm::Death, Span::new(T0 + draw_ms(rng, 0..500), back)));
        if is_stormy {
            self.storm = Span::new(fenced - ms(4000), self.run.end);
            return self.add_faults_at_once(rng);
        }
        let damage = pick(rng, &[Damage::None, Damage::Emptied, Damage::RolledBack]);
        let restart = Span::new(fenced, fenced + draw_ms(rng, 1..500));
        self.faults.push(self.fault(rng.random_range(0..dead), Harm::Crash(damage), restart));
    }

    pub(super) fn add_members_to_truth(&self, faults: &[Fault], truth: &mut Truth) {
        truth.absent.extend((self.lasting()..self.topology.servers().len()).map(|server| (server, self.run)));
        if self.weather == Weather::Orders {
            // A leaving member is a second fault beside any other.
            truth.outages.extend(faults.iter().map(|fault| fault.span));
        } else if self.weather == Weather::Bereaved && self.storm.length() > Duration::ZERO {
            // A restart before the dead one is left out waits for its return.
            let death = faults.iter().find(|fault| fault.harm == Harm::Death).expect("it was planned");
            let early =
                faults.iter().filter(|fault| fault.harm != Harm::Death && fault.span.start < T0 + FENCED_BY);
            truth.outages.extend(early.map(|fault| Span::new(fault.span.start, death.span.end + REJOIN)));
        }
    }
}
