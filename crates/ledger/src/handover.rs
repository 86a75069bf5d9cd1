//! Whether this server has copied what the members keep beside the log, such as customers' traffic.
//!
//! The log knows nothing of those stores. Its owner copies from one peer at a time, and reports each finished *pass*,
//! which has brought all that the peer held when it began. Equal contents are not demanded: members prune differently,
//! and never stop adding. A pass is owed with each member that is heard.
//!
//! New members vote before they have copied, so a majority of the voters may hold nothing. A server therefore does
//! without an unheard voter only once it has passed with most of the *holders*, which were members before the change,
//! or once that voter has been silent for a minute.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use crate::members::Members;

/// Taken when a pass begins, and handed back when it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassTicket {
    round: u64,
    head: u64,
}

impl PassTicket {
    /// Whether a pass that began with the `earlier` ticket still counts.
    pub fn continues(self, earlier: Self) -> bool {
        self.round == earlier.round
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Handover {
    /// The head when the wanted members last changed. Before that, a new member copied nothing.
    pub wanted_since: u64,
    /// Passes of earlier rounds are void.
    round: u64,
    /// The head at which the last finished pass with each peer began.
    passes: BTreeMap<ServerName, u64>,
    pub owed: BTreeSet<ServerName>,
    /// The members when they were last as wanted. None if this process saw that only while it was new, or never.
    holders: Option<BTreeSet<ServerName>>,
    /// This server has seen members that do not include it, and has not copied as a member since.
    is_new: bool,
    /// The voters, heard or not, that may hold what no finished pass has brought.
    awaited: BTreeSet<ServerName>,
    /// The earliest of `passes` among the members that are heard. None while one is owed or awaited, or too few are heard.
    pub copied_at: Option<u64>,
}

impl Handover {
    pub fn on_wanted(&mut self, head: u64) {
        self.wanted_since = head;
        self.begin_round();
    }

    fn begin_round(&mut self) {
        self.passes.clear();
        (self.round, self.copied_at) = (self.round + 1, None);
    }

    pub fn ticket(&self, head: u64) -> PassTicket {
        PassTicket { round: self.round, head }
    }

    pub fn has_passed(&self, peer: &ServerName) -> bool {
        self.passes.contains_key(peer)
    }

    pub fn on_pass(&mut self, peer: ServerName, ticket: PassTicket) {
        if ticket.round == self.round {
            self.owed.remove(&peer);
            self.awaited.remove(&peer);
            self.passes.insert(peer, ticket.head);
        }
    }

    /// `wanted` is None until the log has named them. The `silent` have not been fit for a minute.
    pub fn on_tick(
        &mut self,
        me: &ServerName,
        (members, wanted): (&Members, Option<&BTreeSet<ServerName>>),
        silent: &BTreeSet<ServerName>,
        is_heard: impl Fn(&ServerName) -> bool,
    ) {
        self.is_new = !members.all().any(|name| name == me) || (self.is_new && self.copied_at.is_none());
        if !self.is_new && wanted.is_some_and(|wanted| members.all().eq(wanted)) {
            self.holders = Some(members.all().cloned().collect());
        }
        let living = &members.voters - silent;
        let heard: BTreeSet<_> =
            members.all().filter(|name| *name != me && is_heard(name)).cloned().collect();
        // What only that member had given may have reached the others after their passes.
        if !self.owed.is_subset(&heard) || !self.awaited.is_subset(&living) {
            self.begin_round();
        }
        self.owed = heard.iter().filter(|name| !self.passes.contains_key(*name)).cloned().collect();
        self.awaited = self.awaited_among(me, &living, wanted);
        let voters = members.voters.iter().filter(|name| *name == me || heard.contains(*name)).count();
        let earliest = heard.iter().map(|name| self.passes.get(name).copied()).min();
        let are_enough = voters >= members.majority() && self.awaited.is_empty();
        self.copied_at = earliest.unwrap_or(Some(u64::MAX)).filter(|_| are_enough);
    }

    fn awaited_among(
        &self,
        me: &ServerName,
        living: &BTreeSet<ServerName>,
        wanted: Option<&BTreeSet<ServerName>>,
    ) -> BTreeSet<ServerName> {
        // A server that did not see the members before the change knows only that the leavers were among them.
        let is_holder = |name: &&ServerName| match &self.holders {
            Some(holders) => holders.contains(*name),
            None => wanted.is_none_or(|wanted| !wanted.contains(*name)),
        };
        let lacks_pass = |name: &&ServerName| *name != me && !self.has_passed(name);
        let holders = || living.iter().filter(is_holder);
        if 2 * holders().filter(lacks_pass).count() < holders().count() {
            return BTreeSet::new();
        }
        living.iter().filter(lacks_pass).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::members::LedgerId;
    use crate::membership;
    use crate::message::Beat;

    fn name(k: usize) -> ServerName {
        format!("s{k}").parse().unwrap()
    }

    /// How many steps stand for the minute after which a server counts as silent.
    const MINUTE: usize = 1200;

    /// Servers that are down for these steps, and start again with their disks.
    type Outage<'a> = (&'a [usize], std::ops::Range<usize>);

    /// The old members hold one file. Passes take turns in every order that `seed` gives, and a pass brings what its
    /// peer had at its start. Returns the step at which the members are as wanted, and all of those say that they have
    /// copied.
    fn change_members(old: &[usize], wanted: &[usize], (down, steps): Outage, mut seed: u64) -> usize {
        let case = format!("{old:?} to {wanted:?}, with {down:?} down for {steps:?} and seed {seed}");
        let mut draw = |below: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) as usize % below
        };
        let voters = old.iter().copied().map(name).collect();
        let mut members = Members { ledger: LedgerId([1; 16]), founded: 1, voters, fenced: BTreeSet::new() };
        let wanted_names: BTreeSet<_> = wanted.iter().copied().map(name).collect();
        let mut has_file: [bool; 10] = std::array::from_fn(|k| old.contains(&k));
        let mut servers: [Handover; 10] = Default::default();
        let mut under_way = [None; 10];
        old.iter().for_each(|&k| {
            servers[k].on_tick(&name(k), (&members, Some(&members.voters)), &BTreeSet::new(), |_| true)
        });
        for step in 0..2 * MINUTE {
            let is_down = |k: usize| down.contains(&k) && steps.contains(&step);
            for k in (0..10).filter(|&k| is_down(k)) {
                (servers[k], under_way[k]) = Default::default();
            }
            let is_silent = |k: &usize| is_down(*k) && step >= steps.start + MINUTE;
            let silent: BTreeSet<_> = (0..10).filter(is_silent).map(name).collect();
            let is_up = |k: usize| !is_down(k) && (wanted.contains(&k) || members.voters.contains(&name(k)));
            let up: BTreeMap<_, _> = (0..10).filter(|&k| is_up(k)).map(|k| (name(k), k)).collect();
            for (me, &k) in &up {
                servers[k]
                    .on_tick(me, (&members, Some(&wanted_names)), &silent, |peer| up.contains_key(peer));
            }
            let is_lost = (0..10).all(|k| !has_file[k] || is_silent(&k));
            for &k in wanted {
                assert!(servers[k].copied_at.is_none() || has_file[k] || is_lost, "s{k} lacks it: {case}");
            }
            if members.voters == wanted_names && wanted.iter().all(|&k| servers[k].copied_at.is_some()) {
                return step;
            }
            let beat = |k: usize| Beat { fit: true, copied_at: servers[k].copied_at, ..Beat::default() };
            let beats: Vec<_> = up.iter().map(|(name, &k)| (name, beat(k))).collect();
            let beats = beats.iter().map(|(name, beat)| (*name, beat)).collect();
            if members.voters.iter().filter(|voter| up.contains_key(*voter)).count() >= members.majority() {
                members = membership::next(&members, Some(&wanted_names), (0, 0), &beats).unwrap_or(members);
            }

            let k = wanted[draw(wanted.len())];
            if let Some((peer, ticket, had_file)) = under_way[k].take() {
                if up.contains_key(&name(peer)) {
                    has_file[k] |= had_file;
                    servers[k].on_pass(name(peer), ticket);
                }
            } else if let Some(peer) = servers[k].owed.iter().nth(draw(5)) {
                under_way[k] = Some((up[peer], servers[k].ticket(0), has_file[up[peer]]));
            }
        }
        panic!("it never ends: {case}");
    }

    #[test]
    fn members_change_in_the_end_and_one_that_has_copied_lacks_nothing() {
        let changes: [(&[usize], &[usize]); 10] = [
            (&[0], &[1]),
            (&[0], &[0, 1, 2]),
            (&[0], &[1, 2, 3]),
            (&[0, 1, 2], &[2, 3, 4, 5, 6]),
            (&[0, 1, 2], &[3]),
            (&[0, 1, 2], &[1, 2, 3]),
            (&[0, 1, 2], &[3, 4, 5]),
            (&[0, 1, 2], &[3, 4, 5, 6, 7]),
            (&[0, 1, 2, 3, 4], &[5, 6, 7]),
            (&[0, 1, 2, 3, 4], &[5, 6, 7, 8, 9]),
        ];
        for (old, wanted) in changes {
            for seed in 0..10 {
                let dead = if old.len() > 1 && seed % 2 == 0 { &old[..1] } else { &[] };
                // The leavers s0 and s1 alone do not show a new member that it has passed with most holders.
                let may_wait = !dead.is_empty() && wanted == [2, 3, 4, 5, 6];
                let steps = change_members(old, wanted, (dead, 0..usize::MAX), seed);
                assert!(steps < MINUTE || may_wait, "{old:?} to {wanted:?} waited for {dead:?}");
                let from = 3 * seed as usize;
                let steps = change_members(old, wanted, (old, from..from + 120), seed);
                assert!(steps < MINUTE, "{old:?} to {wanted:?} waited after a short silence");
            }
        }
    }

    #[test]
    fn new_members_that_have_passed_only_with_each_other_let_no_briefly_silent_holder_go() {
        let (wanted, voters) = (BTreeSet::from([1, 2, 3].map(name)), [0, 1, 2, 3].map(name).into());
        let members = Members { ledger: LedgerId([1; 16]), founded: 1, voters, fenced: BTreeSet::new() };
        let mut handover = Handover::default();
        [2, 3].into_iter().for_each(|peer| handover.on_pass(name(peer), handover.ticket(0)));
        handover.on_tick(&name(1), (&members, Some(&wanted)), &BTreeSet::new(), |peer| wanted.contains(peer));
        let beat = Beat { fit: true, copied_at: handover.copied_at, ..Beat::default() };
        let beats = wanted.iter().map(|name| (name, &beat)).collect();
        assert!(membership::next(&members, Some(&wanted), (0, 0), &beats).is_none(), "the only holder stays");
    }

    #[test]
    fn holders_that_die_during_the_copy_hold_up_the_change_for_a_minute() {
        for seed in 0..3 {
            let steps = change_members(&[0], &[1, 2, 3], (&[0], 3..usize::MAX), seed);
            assert!((MINUTE..MINUTE + 500).contains(&steps), "{steps} steps with seed {seed}");
        }
    }

    #[test]
    fn a_pass_from_before_the_change_lets_nobody_leave() {
        let (names, wanted) = ([0, 1].map(name), BTreeSet::from([name(1)]));
        let voters = names.clone().into();
        let members = Members { ledger: LedgerId([1; 16]), founded: 1, voters, fenced: BTreeSet::new() };
        for (copied_at, may_leave) in [(None, false), (Some(6), false), (Some(7), true)] {
            let beat = Beat { fit: true, copied_at, ..Beat::default() };
            let beats = names.iter().map(|name| (name, &beat)).collect();
            assert_eq!(membership::next(&members, Some(&wanted), (9, 7), &beats).is_some(), may_leave);
        }
    }
}
