//! Notices a machine that was restored from a snapshot, memory and all.
//!
//! Such a machine has forgotten its latest votes, and nothing in it shows that. But its monotonic clock
//! has lost time against its peers'. So each message says how far every member's clock must have got by
//! now, and a receiver whose own is short of that recovers as after a restart. Delay only lowers those
//! figures, so no slow link or stopped process sets it off. A paused machine does, which costs it a recovery.
//!
//! The restored machine may speak before it hears. Its messages then look delayed, so one that is much later
//! than the last is dropped, until its sender shows that it has heard us since.
//!
//! A large message is late whenever it is sent, since heartbeats overtake it. Chosen slots are true whoever tells
//! them, so they need no check. A late welcome is held, until a later message gives the same proof.
//!
//! A server that never heard it before has nothing to compare with. But every majority has a voter that
//! welcomed its present life, and figures travel with that voter's promise, as incarnations do.
//!
//! Peers cannot tell a machine that was set back by less than [`LATE`] and a round trip, nor can those whose own
//! clocks have lost as much. Only the machine itself can show that: see [`crate::Ledger::on_woken`], and the proof
//! in journal/restored-machines.md.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;
use serde::{Deserialize, Serialize};

use crate::incarnations::Incarnations;

/// How far our clock may be short of a peer's figure. It covers a slewed clock between two messages.
const SLACK: Millis = 100;
/// Short of the promised 0.2 s by what rounding to milliseconds and three seconds of drift can hide.
const LATE: Millis = 195;
/// Two clocks' rates may differ by one part in this many, which is twice what NTP corrects.
const DRIFT: u64 = 1000;
/// A clock that was found short leaps this far past the peer's figure, so that no other peer's finds it short again.
const LEAP: Millis = 10_000;
/// A start that died after telling a minority its incarnation shares that number with the next.
const MAX_PROCESSES_PER_LIFE: usize = 3;

type Millis = u64;
/// Names a process, and so its clock.
type Start = [u8; 4];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    start: Start,
    clock: Millis,
    /// Whether this process took the sender's incarnation. If not, it has promised nothing.
    is_numbered: bool,
    /// The highest stamp seen from the receiver.
    echo: Option<(Start, Millis)>,
    figures: Vec<Figure>,
}

impl Stamp {
    fn has_heard(&self, start: Start, since: Millis) -> bool {
        self.echo.is_some_and(|echo| echo.0 == start && echo.1 > since)
    }
}

/// The process that sent a late message, and our own clock when that came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Doubt(Start, Millis);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Figure {
    /// Its place among the message's incarnations.
    member: u16,
    start: Start,
    at_least: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    start: Start,
    /// The figure that we reckon from, and when it came.
    base: (Millis, Mono),
    /// Our own clock when a message first came late.
    doubted: Option<Millis>,
    /// How slow its link to us has proved to be. Others' figures may be higher by that much.
    delay: Millis,
}

impl Process {
    fn at_least(&self, now: Mono) -> Millis {
        let elapsed = millis(now.since(self.base.1));
        self.base.0.saturating_add(elapsed - elapsed / DRIFT)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Clocks {
    start: Start,
    leaps: Millis,
    pub is_numbered: bool,
    /// Those that have spoken under each member's present incarnation.
    processes: BTreeMap<ServerName, Vec<Process>>,
    echoes: BTreeMap<ServerName, (Start, Millis)>,
}

impl Clocks {
    pub fn new(nonce: u64) -> Self {
        let start = ((nonce ^ nonce >> 32) as u32).to_le_bytes();
        Self { start, leaps: 0, is_numbered: false, processes: BTreeMap::new(), echoes: BTreeMap::new() }
    }

    fn ours(&self, now: Mono) -> Millis {
        millis(now.0).saturating_add(self.leaps)
    }

    pub fn stamp(&self, to: &ServerName, lives: &Incarnations, now: Mono) -> Stamp {
        let figures = (0..).zip(lives.iter()).flat_map(|(member, (name, _))| {
            let processes = self.processes.get(name).into_iter().flatten();
            processes.map(move |process| Figure {
                member,
                start: process.start,
                at_least: process.at_least(now),
            })
        });
        Stamp {
            start: self.start,
            clock: self.ours(now),
            is_numbered: self.is_numbered,
            echo: self.echoes.get(to).copied(),
            figures: figures.collect(),
        }
    }

    /// It has a new incarnation, which voids whatever a machine restored to an earlier one may say.
    pub fn forget(&mut self, member: &ServerName) {
        self.processes.remove(member);
    }

    /// Call it first. If our clock has stood still, it gives a number that differs each time that one snapshot
    /// is restored.
    pub fn check_ours(&mut self, from: &ServerName, stamp: &Stamp, now: Mono) -> Option<u64> {
        let echo = self.echoes.entry(from.clone()).or_default();
        *echo = (stamp.start, if echo.0 == stamp.start { echo.1.max(stamp.clock) } else { stamp.clock });
        // Only members have figures. The echo tells a learner, whose reads would otherwise count old answers.
        let figure = stamp.figures.iter().find(|it| it.start == self.start).map(|it| it.at_least);
        let at_least = figure.max(stamp.echo.filter(|echo| echo.0 == self.start).map(|echo| echo.1))?;
        let short = at_least.checked_sub(self.ours(now)).filter(|short| *short > SLACK)?;
        self.leaps = self.leaps.saturating_add(short).saturating_add(LEAP);
        Some(at_least)
    }

    /// Takes in the sender's figures for others. Gives those members whose clocks are much further on than they
    /// told us, so that what they said is not to be believed.
    pub fn check_others(
        &mut self,
        me: &ServerName,
        stamp: &Stamp,
        lives: [&Incarnations; 2],
        now: Mono,
    ) -> Vec<ServerName> {
        let [theirs, ours] = lives;
        let mut doubted = Vec::new();
        for figure in &stamp.figures {
            let member =
                theirs.iter().nth(figure.member.into()).filter(|(name, life)| ours.of(name) == *life);
            let Some((name, _)) = member.filter(|(name, _)| *name != me) else { continue };
            let Some(process) = self.process(name, figure.start, (figure.at_least, now)) else { continue };
            if figure.at_least > process.at_least(now).saturating_add(process.delay).saturating_add(LATE) {
                (process.base, process.doubted) = ((figure.at_least, now), None);
                doubted.push(name.clone());
            }
        }
        doubted
    }

    /// Whether a message under its sender's present incarnation may be believed.
    pub fn check_sender(&mut self, from: &ServerName, stamp: &Stamp, now: Mono) -> bool {
        if !stamp.is_numbered {
            return true;
        }
        let (ours, start) = (self.ours(now), self.start);
        let Some(process) = self.process(from, stamp.start, (stamp.clock, now)) else { return true };
        let expected = process.at_least(now);
        let is_late = stamp.clock.saturating_add(LATE) < expected;
        if is_late {
            let since = *process.doubted.get_or_insert(ours);
            if !stamp.has_heard(start, since) {
                return false;
            }
            process.delay = process.delay.saturating_add(expected - stamp.clock);
        } else {
            process.delay = process.delay.saturating_sub(stamp.clock.saturating_sub(expected));
        }
        if is_late || stamp.clock > process.base.0 {
            (process.base, process.doubted) = ((stamp.clock, now), None);
        }
        true
    }

    pub fn doubt(&self, stamp: &Stamp, now: Mono) -> Doubt {
        Doubt(stamp.start, self.ours(now))
    }

    /// Whether that process has heard us since, and has found no cause to recover.
    pub fn dispels(&self, Doubt(start, since): Doubt, stamp: &Stamp) -> bool {
        stamp.start == start && stamp.is_numbered && stamp.has_heard(self.start, since)
    }

    fn process(&mut self, member: &ServerName, start: Start, base: (Millis, Mono)) -> Option<&mut Process> {
        let processes = self.processes.entry(member.clone()).or_default();
        if processes.len() < MAX_PROCESSES_PER_LIFE && processes.iter().all(|process| process.start != start)
        {
            processes.push(Process { start, base, doubted: None, delay: 0 });
        }
        processes.iter_mut().find(|process| process.start == start)
    }
}

fn millis(span: Duration) -> Millis {
    span.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two servers exchange stamps each 50 ms for a minute, while the second one's clock reads `second(ms)`.
    /// Gives how often each found its own clock short.
    fn alarms(second: impl Fn(u64) -> u64) -> [usize; 2] {
        let names = ["a", "b"].map(|name| name.parse::<ServerName>().unwrap());
        let mut lives = Incarnations::default();
        names.iter().for_each(|name| _ = lives.raise(name, 1));
        let mut clocks = [1, 2].map(|nonce| Clocks { is_numbered: true, ..Clocks::new(nonce) });
        let mut alarms = [0; 2];
        for ms in (0..60_000).step_by(50) {
            let now = [ms, second(ms)].map(|ms| Mono(Duration::from_millis(ms)));
            for (from, to) in [(0, 1), (1, 0)] {
                let stamp = clocks[from].stamp(&names[to], &lives, now[from]);
                alarms[to] += usize::from(clocks[to].check_ours(&names[from], &stamp, now[to]).is_some());
                clocks[to].check_sender(&names[from], &stamp, now[to]);
            }
        }
        alarms
    }

    /// By default chrony slews by up to a twelfth.
    #[test]
    fn a_clock_that_is_being_slewed_has_not_stood_still() {
        assert_eq!(alarms(|ms| ms + ms / 12), [0, 0]);
        assert_eq!(alarms(|ms| ms - ms / 12), [0, 0]);
    }

    /// Both stood still for a while. The second lost just over 0.2 s more, which its stamps round down.
    #[test]
    fn a_loss_at_the_promised_bound_is_not_believed() {
        let (name, at) = ("b".parse().unwrap(), |micros| Mono(Duration::from_micros(micros)));
        let (mut first, second) = (Clocks::new(1), Clocks { is_numbered: true, ..Clocks::new(2) });
        let stamp = |micros| second.stamp(&name, &Incarnations::default(), at(micros));
        assert!(first.check_sender(&name, &stamp(0), at(0)));
        assert!(!first.check_sender(&name, &stamp(3_000_000), at(3_200_600)));
    }

    #[test]
    fn a_clock_that_lost_time_notices_once_and_its_peer_never() {
        assert_eq!(alarms(|ms| if ms < 10_000 { ms } else { ms - 300 }), [0, 1]);
    }
}
