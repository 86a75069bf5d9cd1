//! The time that an owner has missed of each sender. It is owed until it has been replayed, or no ring holds it.
//!
//! Time that is owed of more routers than may lie is replayed at once. Any other debts, and those of senders that have
//! failed to answer, share one turn a minute. A sender's outages never go back in time, so liars can make an owner weigh
//! each moment about twice, and no more often.

use std::ops::Range;

use floodwatch_stream::time::{LONG_AGO, Ms, mono};
use rangemap::RangeSet;

use super::DEAF_AFTER_MS;
use crate::bucket::Bucket;
use crate::{GIVE_UP_AFTER_MS, LEAD_IN_MS};

/// Senders that return together are heard within this long. While some are not, a replay waits as long as makes one deaf.
const GATHER_MS: Ms = 60;
const TURNS_PER_S: f64 = 1.0 / 60.0;
/// So many can be saved up, for the senders that straggle back after an outage.
const MOST_TURNS: u32 = 4;
/// Beyond so many debts of one sender, the time between the nearest two is owed as well.
const MOST_DEBTS: usize = 16;

/// Owed time that one replay can pay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub time: Range<Ms>,
    /// The places of the senders that have a part in it, in order.
    pub senders: Vec<usize>,
    /// Whether it is of more routers than may lie.
    pub is_urgent: bool,
}

/// What an owner lacks of one sender.
#[derive(Clone)]
pub struct Account {
    owed: RangeSet<Ms>,
    /// Its earlier outages have been booked.
    booked_until: Ms,
    /// The owner does not answer for the time before this.
    opened_at: Ms,
    /// Its last hole, if that was short and came alone. It was an outage if most routers have one.
    blip: Option<Range<Ms>>,
    /// Whether a replay has had to go on without it, since its last outage and the last turn.
    pub has_failed: bool,
}

impl Account {
    /// The owner answers for the time from `opened_at`, and looks for outages from `now`.
    pub fn new(opened_at: Ms, now: Ms) -> Self {
        Self { owed: RangeSet::new(), booked_until: now, opened_at, blip: None, has_failed: false }
    }

    pub fn booked_until(&self) -> Ms {
        self.booked_until
    }

    pub fn owed(&self) -> impl Iterator<Item = Range<Ms>> {
        self.owed.iter().cloned()
    }

    pub fn on_outage(&mut self, time: Range<Ms>) {
        if self.booked_until < time.end {
            self.owe(time.start.max(self.booked_until)..time.end);
            (self.booked_until, self.has_failed) = (time.end, false);
        }
    }

    pub fn on_blip(&mut self, time: Range<Ms>) {
        self.blip = Some(time).filter(|it| self.booked_until < it.end);
    }

    /// The sender's ring has time from then on that no owner has weighed. No time is owed twice for that.
    pub fn look_back_to(&mut self, time: Ms) {
        // The sender repeats this, each time with another error of rounding.
        if time + GATHER_MS < self.opened_at {
            let until = std::mem::replace(&mut self.opened_at, time);
            self.owe(time..until);
        }
    }

    pub fn owe(&mut self, time: Range<Ms>) {
        if !time.is_empty() {
            self.owed.insert(time);
        }
        while self.owed.len() > MOST_DEBTS {
            let between =
                self.owed.iter().zip(self.owed.iter().skip(1)).map(|(one, next)| one.end..next.start);
            self.owed.insert(between.min_by_key(length).expect("there are several"));
        }
    }

    /// Says whether any of that time was owed. An outage that has not ended yet is paid in advance.
    pub fn pay(&mut self, time: Range<Ms>) -> bool {
        if time.contains(&self.booked_until) {
            self.booked_until = time.end;
        }
        (!time.is_empty() && self.owed.overlaps(&time)).then(|| self.owed.remove(time)).is_some()
    }
}

pub struct Debts {
    pub accounts: Vec<Account>,
    /// The time that is owed of more routers than may lie, by senders that can answer.
    urgent: RangeSet<Ms>,
    /// The debts that began before this have had their turn.
    due_before: Ms,
    turns: Bucket,
    /// Since when something could have been replayed.
    found_at: Option<Ms>,
    pub are_all_heard: bool,
}

impl Debts {
    /// It books nothing until the accounts are opened.
    pub fn new(senders: usize) -> Self {
        Self {
            accounts: vec![Account::new(LONG_AGO, Ms::MAX); senders],
            urgent: RangeSet::new(),
            due_before: LONG_AGO,
            turns: Bucket::new(TURNS_PER_S, MOST_TURNS),
            found_at: None,
            are_all_heard: true,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.accounts.iter().all(|it| it.owed.is_empty() && it.blip.is_none())
    }

    pub fn on_empty(&mut self) {
        self.found_at = None;
    }

    /// `routers` has the number that are read from each sender, or None for a sender that cannot answer now.
    pub fn review(&mut self, now: Ms, routers: &[Option<usize>], liars: usize) {
        self.book_blips(now, routers);
        self.find_urgent(routers, liars);
        let heard = || self.accounts.iter().zip(routers).filter(|(_, count)| count.is_some()).map(|it| it.0);
        let has_debts = heard().any(|it| !it.owed.is_empty());
        self.found_at = has_debts.then(|| self.found_at.unwrap_or(now));
        let needs_turn = heard().any(|it| it.owed().any(|time| it.has_failed || !self.is_due(&time)));
        if needs_turn && self.has_gathered(now) && self.turns.has_more_than(0, mono(now)) {
            self.turns.spend(mono(now));
            self.due_before =
                heard().filter_map(|it| it.owed.last()).fold(self.due_before, |at, last| at.max(last.end));
            self.accounts.iter_mut().for_each(|it| it.has_failed = false);
            self.find_urgent(routers, liars);
        }
    }

    fn find_urgent(&mut self, routers: &[Option<usize>], liars: usize) {
        let mut steps = Vec::new();
        for (account, &count) in self.accounts.iter().zip(routers).filter(|(it, _)| !it.has_failed) {
            let count = count.unwrap_or(0) as isize;
            steps.extend(account.owed().flat_map(|it| [(it.start, count), (it.end, -count)]));
        }
        steps.sort_unstable();
        let mut owing = 0;
        let is_urgent = |pair: &&[(Ms, isize)]| {
            owing += pair[0].1;
            owing > liars as isize && pair[0].0 < pair[1].0
        };
        self.urgent = steps.windows(2).filter(is_urgent).map(|pair| pair[0].0..pair[1].0).collect();
    }

    fn book_blips(&mut self, now: Ms, routers: &[Option<usize>]) {
        self.accounts.iter_mut().for_each(|it| _ = it.blip.take_if(|it| it.end + 2 * GIVE_UP_AFTER_MS < now));
        let blipped = self.accounts.iter().zip(routers).filter(|(it, _)| it.blip.is_some());
        if 2 * blipped.filter_map(|it| *it.1).sum::<usize>() >= routers.iter().flatten().sum() {
            for account in &mut self.accounts {
                account.blip.take().into_iter().for_each(|time| account.on_outage(time));
            }
        }
    }

    fn has_gathered(&self, now: Ms) -> bool {
        self.found_at.is_some_and(|at| now >= at + if self.are_all_heard { GATHER_MS } else { DEAF_AFTER_MS })
    }

    pub fn is_urgent(&self, time: &Range<Ms>) -> bool {
        !time.is_empty() && self.urgent.overlaps(time)
    }

    fn is_due(&self, time: &Range<Ms>) -> bool {
        time.start < self.due_before || self.is_urgent(time)
    }

    /// Those of a sender's debts that wait for no later turn.
    pub fn payable(&self, now: Ms, sender: usize) -> impl Iterator<Item = Range<Ms>> {
        let (account, has_turn) = (&self.accounts[sender], self.turns.has_more_than(0, mono(now)));
        account.owed().filter(move |time| !account.has_failed && (has_turn || self.is_due(time)))
    }

    /// What should be replayed now, if that is not `running`. Urgent gaps go first, and then short ones.
    pub fn next_gap(
        &self,
        now: Ms,
        can_answer: impl Fn(usize) -> bool,
        running: Option<&Gap>,
    ) -> Option<Gap> {
        self.has_gathered(now).then_some(())?;
        let senders = (0..self.accounts.len()).filter(|&it| !self.accounts[it].has_failed && can_answer(it));
        let debts = senders.flat_map(|sender| self.accounts[sender].owed().map(move |time| (sender, time)));
        let debts = Vec::from_iter(debts.filter(|(_, time)| self.is_due(time)));
        let is_urgent = !self.urgent.is_empty();
        let times = match is_urgent {
            true => chains(self.urgent.iter().cloned()),
            false => chains(debts.iter().map(|(_, time)| time.clone())),
        };
        let overtakes = |time: &Range<Ms>| {
            running.is_none_or(|running| match is_urgent == running.is_urgent {
                true => {
                    !overlap(time, &running.time) && length(time) + 2 * LEAD_IN_MS < length(&running.time)
                }
                false => is_urgent,
            })
        };
        let core = times.into_iter().filter(overtakes).min_by_key(length)?;
        let (senders, parts): (Vec<_>, Vec<_>) =
            debts.into_iter().filter(|(_, it)| overlap(it, &core)).unzip();
        // Each sender was missed for a little longer or shorter, and that is not worth a replay of its own.
        let hull = parts.into_iter().reduce(|one, next| one.start.min(next.start)..one.end.max(next.end))?;
        let time = hull.start.max(core.start - LEAD_IN_MS)..hull.end.min(core.end + LEAD_IN_MS);
        Some(Gap { time, senders: Vec::from_iter(senders.chunk_by(usize::eq).map(|it| it[0])), is_urgent })
    }
}

fn length(time: &Range<Ms>) -> Ms {
    time.end - time.start
}

fn overlap(one: &Range<Ms>, other: &Range<Ms>) -> bool {
    one.start < other.end && other.start < one.end
}

/// Joins the times that lie nearer to each other than a replay leads in.
fn chains(times: impl Iterator<Item = Range<Ms>>) -> Vec<Range<Ms>> {
    let led_in = RangeSet::from_iter(times.map(|it| it.start - LEAD_IN_MS..it.end));
    led_in.into_iter().map(|it| it.start + LEAD_IN_MS..it.end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_two_senders() -> Debts {
        Debts { accounts: vec![Account::new(0, 0); 2], ..Debts::new(2) }
    }

    fn next_gap(debts: &mut Debts, now: Ms, running: Option<&Gap>) -> Option<Gap> {
        debts.review(now, &[Some(1); 2], 1);
        debts.next_gap(now, |_| true, running)
    }

    #[test]
    fn a_liar_gets_four_replays_and_then_one_a_minute_and_none_of_the_same_time() {
        let (mut debts, mut replays) = (of_two_senders(), Vec::new());
        for now in (0..150_000).step_by(20) {
            (now % 1000 == 0).then(|| debts.accounts[0].on_outage(0..now));
            (now == 130_000).then(|| debts.accounts[1].on_outage(128_000..now));
            if let Some(Gap { time, is_urgent, .. }) = next_gap(&mut debts, now, None) {
                debts.accounts.iter_mut().for_each(|it| _ = it.pay(time.clone()));
                replays.push((time.start / 1000..time.end / 1000, is_urgent));
            }
        }
        let leisurely = [0..1, 1..2, 2..3, 3..4, 4..61, 61..121].map(|time| (time, false));
        assert_eq!(replays, [&leisurely[..], &[(121..130, true)]].concat());
    }

    #[test]
    fn a_short_outage_overtakes_the_replay_of_a_long_one() {
        let mut debts = of_two_senders();
        debts.accounts.iter_mut().for_each(|it| it.on_outage(0..600_000));
        let long = [600_000, 600_100].into_iter().find_map(|now| next_gap(&mut debts, now, None)).unwrap();
        assert_eq!(next_gap(&mut debts, 620_000, Some(&long)), None);
        debts.accounts.iter_mut().for_each(|it| it.on_outage(630_000..632_000));
        let short = next_gap(&mut debts, 632_000, Some(&long)).unwrap();
        assert_eq!((long.time, short.time.clone()), (0..600_000, 630_000..632_000));
        assert_eq!(next_gap(&mut debts, 633_000, Some(&short)), None);
    }
}
