//! Single-decree Paxos for the open slot.
//!
//! It departs from the paper in having no proposer. A ballot names its body, and each voter sends its
//! synced tip to every server, where it serves as prepare, promise, accept and vote alike. Whoever sees a
//! majority promise a ballot may vote for it, and whoever sees a majority vote has learned. So a voter that
//! dies in mid-round leaves nothing for the others to wait on.
//!
//! The paper's argument still holds, as it needs only two things. A ballot has one body: here, by
//! construction. And a ballot gets votes only if a majority promised it, and the highest earlier vote
//! among them, if any, was for the same body. Where the paper's proposer would swap its value for that
//! vote's, a voter here opens the next round with it.
//!
//! A voter promises only a ballot whose body it holds, and syncs the two together. So no ballot outlives its body.

use std::ops::RangeInclusive;

use crate::ballot::{Ballot, Tip, Vote};
use crate::bodies::Bodies;
use crate::members::Members;
use crate::slot::Hash;

/// How long, besides one tick for each round past the hasty ones, a ballot may wait for a voter that could
/// still carry it.
const PATIENCE_TICKS: u32 = 3;
/// The rounds that a voter leaves as soon as it knows of a higher vote for another body. Voters that hear
/// different others can outrun each other for ever, so later rounds are left only when their time is up.
/// That time grows, until a vote reaches a majority within it. Votes that merely cross in flight cost a
/// round each, and must not get that far.
const HASTY_ROUNDS: RangeInclusive<u32> = 2..=12;
/// A vote and the promises that leave its ballot are sent at one moment, and whoever gets the promises first votes for
/// the other body. So in these rounds a voter waits so many resends for those who have not promised. Earlier that
/// would slow the usual end of a duel, and later the cause is a cut link, which no short wait mends.
const WARY_ROUNDS: RangeInclusive<u32> = 4..=6;
const WARY_RESENDS: u32 = 2;

/// The body for which a majority of these synced tips has cast votes in one ballot.
pub fn chosen(tips: &[Tip], majority: usize) -> Option<Hash> {
    let votes = || tips.iter().filter_map(|tip| tip.vote).filter(|vote| vote.cast);
    let vote = votes().find(|vote| votes().filter(|other| other == vote).count() >= majority)?;
    Some(vote.ballot.hash)
}

/// What a voter is waiting out, for the ballot that it has promised.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Waits {
    ticks_to_hold: u32,
    /// Since it could first have voted.
    resends: Option<u32>,
}

impl Waits {
    pub fn on_tick(&mut self) {
        self.ticks_to_hold = self.ticks_to_hold.saturating_sub(1);
    }

    pub fn on_resend(&mut self) {
        self.resends = self.resends.map(|resends| WARY_RESENDS.min(resends + 1));
    }
}

/// One voter's part in the open slot.
pub struct Turn<'a> {
    /// May be ahead of the disk.
    pub ours: &'a mut Tip,
    pub waits: &'a mut Waits,
    /// The other voters' synced tips, at the same head.
    pub heard: &'a [Tip],
    pub members: &'a Members,
    pub bodies: &'a Bodies,
}

impl Turn<'_> {
    /// Promises and votes as far as what was heard allows. A higher ballot is joined.
    pub fn advance(&mut self) {
        let offered = self.heard.iter().filter_map(|tip| tip.promised);
        if let Some(ballot) = offered.filter(|ballot| self.holds(ballot)).max() {
            self.promise(ballot);
        }
        self.vote();
    }

    fn holds(&self, ballot: &Ballot) -> bool {
        self.bodies.get(&ballot.hash).is_some()
    }

    pub fn promise(&mut self, ballot: Ballot) {
        if self.ours.promised < Some(ballot) {
            let ticks_to_hold = ballot.round.saturating_sub(*HASTY_ROUNDS.end()) + PATIENCE_TICKS;
            *self.waits = Waits { ticks_to_hold, resends: None };
            self.ours.promised = Some(ballot);
        }
    }

    fn vote(&mut self) {
        let ours = *self.ours;
        let Some(ballot) = ours.promised else { return };
        // Our own promise counts before it is synced, because the vote cannot reach the disk without it.
        let tips = || self.heard.iter().chain([&ours]);
        let votes = || tips().filter_map(Tip::voted);
        let promised = |tip: &&Tip| tip.promised == Some(ballot);
        // A vote proves that nothing else was, or will be, chosen below it.
        let proven = votes().filter(|vote| vote.hash == ballot.hash).max();
        let allowing = || tips().filter(|tip| tip.voted() <= proven);
        let rival = votes().filter(|vote| self.holds(vote)).max().filter(|vote| vote.hash != ballot.hash);
        // This ballot was opened for the highest vote, and a higher one has turned up. Whoever cannot
        // carry it past that vote is leaving, and a vote of ours would only give them a new rival.
        let is_outrun = rival.is_some() && HASTY_ROUNDS.contains(&ballot.round);
        let majority = self.members.majority();
        if proven == Some(ballot) || (!is_outrun && allowing().filter(promised).count() >= majority) {
            let is_sure = proven == Some(ballot)
                || !WARY_ROUNDS.contains(&ballot.round)
                || tips().all(|tip| promised(&tip));
            if is_sure || *self.waits.resends.get_or_insert(0) == WARY_RESENDS {
                self.ours.vote = Some(Vote { ballot, cast: true });
            }
            return;
        }
        // Leaving a ballot that others may yet carry is how duels start, so we leave the first only if
        // those we hear cannot. But with one promise missing its voter may be dead, and then those who have
        // not voted go ahead: if it lives, the voters follow its vote before they hear from us.
        let promises = tips().filter(promised).count();
        let impatient = promises + 1 >= self.members.voters.len() && ours.vote.is_none();
        let is_given_up = ballot.round == 1 && (allowing().count() < majority || impatient);
        let leaves = is_given_up || is_outrun || self.waits.ticks_to_hold == 0;
        let Some(rival) = rival.filter(|_| promises >= majority) else { return };
        if leaves {
            self.promise(Ballot { round: ballot.round.saturating_add(1), ..rival });
        } else if ballot.round == 1 && ours.vote.is_none() {
            // Two promises are missing. They are more likely late than dead, but only until the next tick.
            self.waits.ticks_to_hold = 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durable::Write;
    use crate::members::LedgerId;
    use crate::slot::Slot;

    /// One of five voters, in a slot with two rival bodies.
    struct Voter {
        ours: Tip,
        waits: Waits,
        members: Members,
        bodies: Bodies,
        rivals: [Hash; 2],
    }

    impl Voter {
        fn new() -> Self {
            let names = ["a", "b", "c", "d", "e"].map(|name| name.parse().unwrap());
            let meta = Write::found(LedgerId([0; 16]), names, Default::default(), &[]).meta;
            let mut bodies = Bodies::default();
            let rivals = ["even", "odd"].map(|entry| {
                let body = Slot::after(meta.tip.head, None, &[entry.into()]);
                bodies.insert(body.clone());
                body.link().hash
            });
            Self { ours: meta.tip, waits: Waits::default(), members: meta.members.unwrap(), bodies, rivals }
        }

        /// The bodies take turns, as they do while votes cross.
        fn ballot(&self, round: u32) -> Ballot {
            Ballot { round, rank: 0, hash: self.rivals[round as usize % 2] }
        }

        /// Each other voter's round, and that of its vote. Gives the same of ours.
        fn hear(&mut self, others: &[(u32, Option<u32>)]) -> (u32, Option<u32>) {
            let tip = |&(round, vote): &(u32, Option<u32>)| Tip {
                promised: Some(self.ballot(round)),
                vote: vote.map(|round| Vote { ballot: self.ballot(round), cast: true }),
                ..self.ours
            };
            let heard: Vec<_> = others.iter().map(tip).collect();
            let Self { ours, waits, members, bodies, .. } = self;
            Turn { ours, waits, heard: &heard, members, bodies }.advance();
            (ours.promised.unwrap().round, ours.voted().map(|ballot| ballot.round))
        }
    }

    #[test]
    fn a_vote_that_crossed_in_flight_costs_no_tick_up_to_round_12() {
        for round in 2..=12 {
            let others = [(round, Some(round - 1)), (round, None)];
            assert_eq!(Voter::new().hear(&others), (round + 1, None));
        }
        assert_eq!(Voter::new().hear(&[(13, Some(12)), (13, None)]), (13, None));
    }

    #[test]
    fn in_round_4_a_voter_waits_two_resends_for_a_vote_that_may_be_on_its_way() {
        assert_eq!(Voter::new().hear(&[(3, None), (3, None), (2, None)]), (3, Some(3)));
        assert_eq!(Voter::new().hear(&[(4, None); 4]), (4, Some(4)));

        let ([mut outrun, mut patient], others) =
            ([Voter::new(), Voter::new()], [(4, None), (4, None), (3, None)]);
        assert_eq!(outrun.hear(&others), (4, None));
        assert_eq!(outrun.hear(&[(4, None), (4, None), (3, Some(3))]), (5, None));
        for _ in 0..2 {
            assert_eq!(patient.hear(&others), (4, None));
            patient.waits.on_resend();
        }
        assert_eq!(patient.hear(&others), (4, Some(4)));
    }
}
