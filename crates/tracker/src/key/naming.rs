//! What a block remembers of its names from one weighing to the next.

use floodwatch_model::shape::Shape;
use floodwatch_rule::sieve;

use crate::claim::Selector;
use crate::classes::ClassSet;
use crate::names::open::stands_out;
use crate::prefix::Prefix;
use crate::time::{LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// Prefixes that more samples may yet make carpets.
#[derive(Clone, Debug, Default)]
pub struct Undecided {
    prefixes: Vec<Prefix>,
    /// Those, and the carpets that have yet to pass the rule, with the packets a second of each of their addresses.
    shares: Vec<(Prefix, f32)>,
    /// When the first of those began.
    onset: Option<Ms>,
    until: Ms,
}

impl Undecided {
    /// A block is weighed again by the time that its flood is half as old again, unless that has stopped.
    pub fn new(prefixes: Vec<Prefix>, shares: Vec<(Prefix, f32)>, now: Ms, age_ms: Ms) -> Self {
        let onset = (!shares.is_empty()).then_some(now - age_ms);
        Self { prefixes, shares, onset, until: now + age_ms.max(WINDOWS_MS[1]) / 2 }
    }

    /// Adds what another shape or group of the same weighing has found.
    pub fn extend(&mut self, other: Self) {
        // A long window that leaves nothing undecided must not lend its time to a short one's doubts.
        if other.shares.is_empty() {
            return;
        }
        if self.shares.is_empty() {
            return *self = other;
        }
        self.prefixes.extend(other.prefixes);
        self.shares.extend(other.shares);
        self.onset = self.onset.into_iter().chain(other.onset).min();
        self.until = self.until.max(other.until);
    }

    /// Takes what a later weighing has found in windows of up to `length_ms`. If those hold only a part of the samples
    /// that left a prefix undecided, they cannot decide it.
    pub fn update(&mut self, now: Ms, length_ms: Ms, later: Self) {
        match now < self.until && self.onset.is_some_and(|onset| onset < now - length_ms) {
            true => self.extend(later),
            false => *self = later,
        }
    }
}

/// No part of a carpet usually has more of its classes than the whole had.
#[derive(Clone, Copy, Debug)]
pub struct BaselineAround {
    pub classes: ClassSet,
    pub pps: f32,
}

impl BaselineAround {
    /// None if the shape draws on other classes.
    fn most_pps(self, shape: Shape) -> Option<f32> {
        sieve::classes(shape).iter().all(|&class| self.classes.has(class)).then_some(self.pps)
    }
}

/// A prefix that may be one of several in a flooded range, and the lower limit that it has for that.
#[derive(Clone, Copy, Debug)]
pub struct Fringe {
    pub prefix: Prefix,
    pub shape: Shape,
    pub limit_pps: f32,
    /// Whether its flood keeps that limit. If not, the limit goes with the open carpet beside it.
    pub lasts: bool,
}

impl Fringe {
    /// Infinite unless the victim is one of the `fringes`.
    pub fn limit_pps<'a>(fringes: impl IntoIterator<Item = &'a Self>, shape: Shape, victim: Prefix) -> f32 {
        let own = fringes.into_iter().filter(|it| it.prefix == victim && it.shape == shape);
        own.map(|it| it.limit_pps).fold(f32::INFINITY, f32::min)
    }
}

/// Addresses that an open carpet has left to the keys, perhaps only by chance or with a louder neighbour.
#[derive(Clone, Copy, Debug)]
pub struct Released {
    pub prefix: Prefix,
    pub classes: ClassSet,
    pub share: Share,
    /// Whether the carpet has no baseline. It has then kept its classes from being learned here too.
    pub is_cold: bool,
}

/// What an open carpet gives each of the addresses that it keeps, without the loudest routers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    pub pps: f32,
    /// What it gave until that time, if it has since fallen by over half. Windows still hold those samples.
    earlier_pps: f32,
    earlier_until: Ms,
}

impl Share {
    pub fn set(&mut self, now: Ms, pps: f32) {
        self.pps = pps;
        if pps >= self.earlier_pps / 2.0 || now > self.earlier_until + LONGEST_WINDOW_MS {
            (self.earlier_pps, self.earlier_until) = (pps, now);
        }
    }

    /// Its mean in a window.
    pub fn mean_pps(self, ends_at: Ms, length_ms: Ms) -> f32 {
        let later = ((ends_at - self.earlier_until) as f32 / length_ms as f32).clamp(0.0, 1.0);
        later * self.pps + (1.0 - later) * self.earlier_pps
    }
}

#[derive(Clone, Debug, Default)]
pub struct Naming {
    pub undecided: Undecided,
    /// The open carpets in the block, as of this weighing.
    pub carpets: Vec<Selector>,
    /// For a cold key, the baseline of an open carpet around it, as of this weighing.
    pub baseline_around: Option<BaselineAround>,
    /// As of this weighing.
    pub released: Vec<Released>,
    /// Those that are the key's to name, as of this weighing.
    pub fringes: Vec<Fringe>,
    /// The prefixes of the ranges that the block has found, and until when they may take to be named.
    pub ranges: (Vec<Fringe>, Ms),
    /// The floods that have begun on narrower keys. Each fades as the samples that it took would have aged.
    taken_victims: f32,
    taken_at: Ms,
}

impl Naming {
    /// Whether a flood may turn out to be a part of a wider one. A host's may only while luck could explain it.
    pub fn may_contain(&self, now: Ms, victim: Prefix, samples: f32, pps: f32) -> bool {
        let Undecided { prefixes, shares, until, .. } = &self.undecided;
        let explains = |&(carpet, host_pps): &(Prefix, f32)| {
            // Its first few samples may all have fallen in one half of it.
            Prefix::new(carpet.first(), carpet.length() - 1).contains(victim)
                && !stands_out(samples, samples * host_pps / pps)
        };
        now < *until
            && match victim.is_host() {
                true => shares.iter().any(explains),
                false => prefixes.iter().any(|&it| it != victim && it.contains(victim)),
            }
    }

    /// The most that a cold key usually has of a shape, if that is known.
    pub fn most_usual_pps(&self, shape: Shape) -> Option<f32> {
        self.baseline_around?.most_pps(shape)
    }

    /// How much of the shape each address gets from a carpet around it. None unless that has released the victim.
    pub fn share_of_carpet(&self, shape: Shape, victim: Prefix) -> Option<Share> {
        self.release_of(shape, victim).map(|it| it.share)
    }

    pub fn release_of(&self, shape: Shape, victim: Prefix) -> Option<&Released> {
        let is_around =
            |it: &&Released| it.prefix.contains(victim) && it.classes.has(sieve::classes(shape)[0]);
        self.released.iter().find(is_around)
    }

    /// That for all of the victim's addresses, as of the last review.
    pub fn share_of_carpet_pps(&self, shape: Shape, victim: Prefix) -> Option<f32> {
        Some(self.share_of_carpet(shape, victim)?.pps * victim.addresses() as f32)
    }

    pub fn taken_victims(&self, now: Ms) -> f32 {
        self.taken_victims * ((self.taken_at - now) as f32 / LONGEST_WINDOW_MS as f32).exp()
    }

    pub fn on_narrower_victim(&mut self, now: Ms) {
        (self.taken_victims, self.taken_at) = (self.taken_victims(now) + 1.0, now);
    }
}

#[test]
fn only_a_window_that_holds_a_floods_onset_decides_its_prefix() {
    let prefix = Prefix::new(0, 119);
    let mut undecided = Undecided::new(vec![prefix], vec![(prefix, 1e3)], 1000, 200);
    undecided.update(1020, 150, Undecided::default());
    assert_eq!(undecided.prefixes, [prefix]);
    undecided.update(1040, 600, Undecided::default());
    assert_eq!(undecided.prefixes, []);
}

#[test]
fn a_window_that_leaves_nothing_undecided_prolongs_no_wait() {
    let (block, host) = (Prefix::new(0, 120), Prefix::host(1));
    let mut naming = Naming::default();
    naming.undecided.extend(Undecided::new(vec![block], vec![(block, 1e3)], 10_000, 100));
    naming.undecided.extend(Undecided::new(vec![], vec![], 10_000, 9000));
    assert_eq!([10_100, 10_400].map(|now| naming.may_contain(now, host, 4.0, 2e4)), [true, false]);
}
