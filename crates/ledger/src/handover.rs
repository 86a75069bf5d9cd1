//! Whether this server has copied what the members keep beside the log, such as customers' traffic.
//!
//! The log knows nothing of those stores. Its owner copies from one peer at a time, and reports each finished *pass*,
//! which has brought all that the peer held when it began. Equal contents are not demanded: members prune differently,
//! and never stop adding. A pass is owed with each member that is heard, so a dead one holds up nothing.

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
    /// The earliest of `passes` among the members that are heard. None while one is owed, or too few are heard.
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
            self.passes.insert(peer, ticket.head);
        }
    }

    pub fn on_tick(&mut self, me: &ServerName, members: &Members, is_heard: impl Fn(&ServerName) -> bool) {
        let heard: BTreeSet<_> =
            members.all().filter(|name| *name != me && is_heard(name)).cloned().collect();
        // What only that member had given may have reached the others after their passes.
        if !self.owed.is_subset(&heard) {
            self.begin_round();
        }
        self.owed = heard.iter().filter(|name| !self.passes.contains_key(*name)).cloned().collect();
        let voters = members.voters.iter().filter(|name| *name == me || heard.contains(*name)).count();
        let earliest = heard.iter().map(|name| self.passes.get(name).copied()).min();
        self.copied_at = earliest.unwrap_or(Some(u64::MAX)).filter(|_| voters >= members.majority());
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

    /// The old members hold one file. Passes take turns in every order that `seed` gives, and a pass brings what its
    /// peer had at its start. Returns once the members are as wanted, and all of those say that they have copied.
    fn change_members(old: &[usize], wanted: &[usize], dead: Option<usize>, mut seed: u64) {
        let case = format!("{old:?} to {wanted:?}, with {dead:?} dead and seed {seed}");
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
        for _ in 0..10_000 {
            let is_up =
                |k: usize| Some(k) != dead && (wanted.contains(&k) || members.voters.contains(&name(k)));
            let up: BTreeMap<_, _> = (0..10).filter(|&k| is_up(k)).map(|k| (name(k), k)).collect();
            up.iter().for_each(|(me, &k)| servers[k].on_tick(me, &members, |peer| up.contains_key(peer)));
            for &k in wanted {
                assert!(servers[k].copied_at.is_none() || has_file[k], "s{k} lacks it: {case}");
            }
            if members.voters == wanted_names && wanted.iter().all(|&k| servers[k].copied_at.is_some()) {
                return;
            }
            let beat = |k: usize| Beat { fit: true, copied_at: servers[k].copied_at, ..Beat::default() };
            let beats: Vec<_> = up.iter().map(|(name, &k)| (name, beat(k))).collect();
            let beats = beats.iter().map(|(name, beat)| (*name, beat)).collect();
            members = membership::next(&members, Some(&wanted_names), (0, 0), &beats).unwrap_or(members);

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
        let changes: [(&[usize], &[usize]); 7] = [
            (&[0], &[1]),
            (&[0, 1, 2], &[3]),
            (&[0, 1, 2], &[1, 2, 3]),
            (&[0, 1, 2], &[3, 4, 5]),
            (&[0, 1, 2], &[3, 4, 5, 6, 7]),
            (&[0, 1, 2, 3, 4], &[5, 6, 7]),
            (&[0, 1, 2, 3, 4], &[5, 6, 7, 8, 9]),
        ];
        for (old, wanted) in changes {
            for seed in 0..10 {
                change_members(old, wanted, Some(0).filter(|_| old.len() > 1 && seed % 2 == 0), seed);
            }
        }
    }

    #[test]
    #[should_panic(expected = "the only holder stays")]
    fn known_bug_new_members_that_have_passed_only_with_each_other_let_a_briefly_silent_holder_go() {
        let (wanted, voters) = (BTreeSet::from([1, 2, 3].map(name)), [0, 1, 2, 3].map(name).into());
        let members = Members { ledger: LedgerId([1; 16]), founded: 1, voters, fenced: BTreeSet::new() };
        let mut handover = Handover::default();
        [2, 3].into_iter().for_each(|peer| handover.on_pass(name(peer), handover.ticket(0)));
        handover.on_tick(&name(1), &members, |peer| wanted.contains(peer));
        let beat = Beat { fit: true, copied_at: handover.copied_at, ..Beat::default() };
        let beats = wanted.iter().map(|name| (name, &beat)).collect();
        assert!(membership::next(&members, Some(&wanted), (0, 0), &beats).is_none(), "the only holder stays");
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
