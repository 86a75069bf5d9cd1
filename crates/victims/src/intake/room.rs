//! The room for keys. Each is charged to a router, and no key gives way to another router's.
//!
//! The common room goes to whoever comes first. Once it is full, a new key is on trial for a few seconds, which is
//! enough to confirm a flood. It then stays if it is under attack, or if a router whose own traffic makes it busy
//! has some of its share left. So liars can fill the common room and their own shares, and take nothing away.
//! A thin flood needs longer, so the trial of a key that has risen goes on.

use std::collections::VecDeque;

use floodwatch_judge::victims::trim::{excess, trimmed};
use floodwatch_model::claim::LONGEST_MS;

use super::Intake;
use crate::counters::RECENT_S;
use crate::key::Key;
use crate::overrun::Overrun;
use crate::routers::{MEMORY_MS, Millis};
use crate::watch::{Entry, Watch};

/// The common room: so many keys for each router, and so many more. An even part of it is a router's share.
const KEYS_EACH: usize = 32;
const KEYS_SHARED: usize = 16_384;
/// A router may have as many keys on trial, and begins as many trials in this time. Half of them can begin at once,
/// so each lasts half as long at least. That also bounds the work that its picks can cause.
const TRIALS_MS: f64 = 4000.0;
/// The part of the count that picks a key, from which some routers' traffic makes it busy.
const BUSY: f32 = 0.5;
/// The rise from which a trial goes on, in samples.
const LEAST_RISE: f32 = 2.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Charge {
    /// It is under attack. Liars cannot cause that, and it lasts only while a flood's samples come.
    Free,
    /// With no router, if none made it busy when it was charged.
    Held(Option<u32>),
    Trial(u32),
}

#[derive(Default)]
struct Account {
    held: usize,
    /// Oldest first. Some may have left, or been charged anew.
    trials: VecDeque<Key>,
    /// Likewise, those whose trial goes on because they have risen.
    risen: VecDeque<Key>,
    /// By when the trials that it has begun are paid for, in milliseconds.
    paid: f64,
}

pub struct Room {
    /// In the order of the watches.
    charges: Vec<Charge>,
    accounts: Vec<Account>,
    held: usize,
}

impl Room {
    pub fn new(routers: usize) -> Self {
        Self { charges: Vec::new(), accounts: (0..routers).map(|_| Account::default()).collect(), held: 0 }
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.held >= KEYS_SHARED + KEYS_EACH * self.accounts.len()
    }

    fn share(&self) -> usize {
        KEYS_EACH + KEYS_SHARED / self.accounts.len().max(1)
    }

    fn has_share(&self, router: u32) -> bool {
        self.accounts[router as usize].held < self.share()
    }

    /// The chance that a router's sample counts towards a pick. It falls to zero as its trials run out, so the keys
    /// with the most samples go first, in whatever order those come, and it cannot fill the counters for all.
    #[inline]
    pub fn chance(&self, now: Millis, router: u32) -> f32 {
        if !self.is_full() {
            return 1.0;
        }
        let owed = self.accounts[router as usize].paid - now as f64;
        (2.0 - 4.0 * owed / TRIALS_MS) as f32
    }

    /// Whether an idle key may stay for the sake of its peaks. It must leave half of the room to busy keys: half of
    /// the common room, or else half of its own router's share.
    pub fn can_spare(&self, place: usize) -> bool {
        let is_under_half = |payer: u32| 2 * self.accounts[payer as usize].held <= self.share();
        2 * self.held <= KEYS_SHARED
            || matches!(self.charges[place], Charge::Held(Some(payer)) if is_under_half(payer))
    }

    pub fn is_on_trial(&self, place: usize) -> bool {
        matches!(self.charges[place], Charge::Trial(_))
    }

    pub fn on_added(&mut self) {
        self.charges.push(Charge::Free);
    }

    /// The last key takes its place.
    pub fn on_removed(&mut self, place: usize) {
        self.charge(place, Charge::Free);
        self.charges.swap_remove(place);
    }

    fn charge(&mut self, place: usize, charge: Charge) {
        let before = std::mem::replace(&mut self.charges[place], charge);
        for (charge, change) in [(before, -1), (charge, 1)] {
            let Charge::Held(payer) = charge else { continue };
            let own = payer.map(|payer| &mut self.accounts[payer as usize].held);
            own.into_iter().chain([&mut self.held]).for_each(|held| *held = held.wrapping_add_signed(change));
        }
    }

    fn least_burdened(&self, routers: &[u32]) -> Option<u32> {
        routers.iter().copied().min_by_key(|&router| self.accounts[router as usize].held)
    }

    /// `places` has each router's place among `routers` new ones, if it stays.
    pub fn renumber(&mut self, places: &[Option<usize>], routers: usize) {
        let before = std::mem::replace(&mut self.accounts, Self::new(routers).accounts);
        for (account, place) in before.into_iter().zip(places) {
            if let &Some(place) = place {
                self.accounts[place] = account;
            }
        }
        let moved = |router: u32| places[router as usize].map(|place| place as u32);
        for charge in &mut self.charges {
            *charge = match *charge {
                Charge::Free => Charge::Free,
                Charge::Held(payer) => Charge::Held(payer.and_then(moved)),
                Charge::Trial(payer) => moved(payer).map_or(Charge::Free, Charge::Trial),
            };
        }
    }
}

impl Intake {
    /// Charges the key that a router has just picked. That can move any key.
    pub(super) fn on_picked(&mut self, now: Millis, place: usize, router: u32) {
        if !self.room.is_full() {
            return self.room.charge(place, Charge::Held(Some(router)));
        }
        let share = self.room.share();
        let account = &mut self.room.accounts[router as usize];
        account.paid = account.paid.max(now as f64) + TRIALS_MS / share as f64;
        self.try_out(now, place, router);
    }

    /// Puts a key on trial, and ends the router's oldest trials to make room for it.
    fn try_out(&mut self, now: Millis, place: usize, router: u32) {
        self.room.charge(place, Charge::Trial(router));
        // From now on its keys may wait for their turn.
        self.on_overrun(now, router as usize, 0.0);
        let share = self.room.share();
        let account = &mut self.room.accounts[router as usize];
        account.trials.push_back(self.watches[place].key);
        let over: Vec<_> = account.trials.drain(..account.trials.len().saturating_sub(share)).collect();
        let tried = |intake: &Self, key| {
            intake.place(key).filter(|&it| intake.room.charges[it] == Charge::Trial(router))
        };
        let has_risen = |watch: &Watch| !watch.is_attacked && self.rise(now, watch) >= Some(LEAST_RISE);
        let (risen, mut over): (Vec<_>, Vec<_>) = over
            .into_iter()
            .partition(|&key| tried(self, key).is_some_and(|it| has_risen(&self.watches[it])));
        let longer = &mut self.room.accounts[router as usize].risen;
        longer.extend(risen);
        over.extend(longer.drain(..longer.len().saturating_sub(share / 2)));
        for key in over {
            if let Some(place) = tried(self, key) {
                self.room.charge(place, Charge::Free);
                self.settle(now, place);
            }
        }
    }

    /// The most samples that a class has beyond twice what is known of the key, without the loudest routers. None if
    /// a router has no room, and cannot tell yet.
    pub fn rise(&self, now: Millis, watch: &Watch) -> Option<f32> {
        let age_ms = now.saturating_sub(watch.picked);
        let seconds = age_ms.min(LONGEST_MS.into()) as f32 / 1e3;
        let mut entries: Vec<_> = watch.log.iter().filter(|entry| entry.age(now) <= LONGEST_MS).collect();
        entries.sort_unstable_by_key(|entry| (entry.class, entry.router));
        let rise = |own: &[&Entry]| {
            let Entry { router, class, .. } = *own[0];
            let missed = match self.routers[router as usize].missed(watch.picked, now) {
                Some(overrun) => {
                    overrun.most_pps(watch.key, class, &self.care(class, watch.owner), age_ms)?
                }
                None => 0.0,
            };
            let learned = watch.normals.binary_search_by_key(&(router, class), |it| (it.router, it.class));
            let usual = (missed + learned.map_or(0.0, |place| watch.normals[place].pps)) * seconds;
            Some(own.len() as f32 * (1.0 - 2.0 * usual / own.iter().map(|entry| entry.weight).sum::<f32>()))
        };
        entries.chunk_by(|a, b| a.class == b.class).try_fold(0.0, |most, class| {
            let rises: Vec<_> =
                class.chunk_by(|a, b| a.router == b.router).map(rise).collect::<Option<_>>()?;
            // A sender with part of its cell may have too few of a flood's routers for any to outlast the trimming.
            let loudest = if self.part < 1.0 { self.liars.min(rises.len() - 1) } else { self.liars };
            Some(excess(rises.into_iter(), loudest, self.liars, 0.0).max(most))
        })
    }

    /// It had room before the restart, or was on trial. That can move any key.
    pub fn on_restored(&mut self, now: Millis, place: usize) {
        match self.room.least_burdened(&self.bearers(&self.watches[place])) {
            Some(payer) if self.room.is_full() && !self.room.has_share(payer) => {
                self.try_out(now, place, payer)
            }
            payer => self.room.charge(place, Charge::Held(payer)),
        }
    }

    /// Charges a key to a router that makes it busy, since liars can get one picked by anybody's stray sample.
    /// False if there is no room for it, and it has been removed.
    pub(super) fn settle(&mut self, now: Millis, place: usize) -> bool {
        let (watch, charge) = (&self.watches[place], self.room.charges[place]);
        if watch.is_attacked
            || watch.open.is_some()
            || matches!(charge, Charge::Held(_)) && !self.room.is_full()
        {
            return true;
        }
        let bearers = self.bearers(watch);
        if matches!(charge, Charge::Held(Some(payer)) if bearers.contains(&payer)) {
            return true;
        }
        let payer = self.room.least_burdened(&bearers);
        let has_share = payer.is_some_and(|it| self.room.has_share(it));
        if has_share || !self.room.is_full() {
            self.room.charge(place, Charge::Held(payer));
        } else if !self.room.is_on_trial(place) {
            for (router, counts) in self.rates(now, watch, &bearers) {
                self.on_overrun(now, router as usize, counts);
            }
            self.remember(now, place);
            self.remove(place);
            return false;
        }
        true
    }

    /// There is no room for a key to which the router gives `counts` a second.
    pub fn on_overrun(&mut self, now: Millis, router: usize, counts: f32) {
        let (routers, router) = (self.routers.len(), &mut self.routers[router]);
        let seed = Key::host(router.vantage.0.into()).digest(self.seed);
        let new = || Box::new(Overrun::new(now, routers, router.weight, seed));
        router.overrun.get_or_insert_with(new).on_refused(now, counts);
    }

    /// Leaves with its overrun routers what a key has had while it was followed.
    fn remember(&mut self, now: Millis, place: usize) {
        let watch = &self.watches[place];
        let samples = watch.log.iter().filter(|entry| watch.is_after_flood(entry, now));
        let samples = samples.map(|entry| (entry.router, entry.class, entry.weight));
        let learned_s = watch.exposure_ms.min(MEMORY_MS) as f32 / 1e3;
        let learned = watch.normals.iter().map(|own| (own.router, own.class, own.pps * learned_s));
        for (router, class, packets) in samples.chain(learned) {
            let care = self.care(class, watch.owner);
            if let Some(overrun) = &mut self.routers[router as usize].overrun {
                overrun.add(watch.key, class, &care, packets);
            }
        }
    }

    /// What each of the sorted `routers` usually gives a key, in counts a second.
    fn rates(&self, now: Millis, watch: &Watch, routers: &[u32]) -> Vec<(u32, f32)> {
        let watched_ms = now.saturating_sub(watch.picked).clamp(TRIALS_MS as u64 / 2, LONGEST_MS.into());
        let is_usual = |it: &&Entry| u64::from(it.age(now)) <= watched_ms && watch.is_after_flood(it, now);
        let samples = watch.log.iter().filter(is_usual);
        let samples = samples.map(|it| (0, it.router, it.class, it.weight * 1e3 / watched_ms as f32));
        let normals = watch.normals.iter().map(|own| (1, own.router, own.class, own.pps));
        let mut rates = vec![[0.0f32; 2]; routers.len()];
        for (kind, router, class, pps) in samples.chain(normals) {
            if let Ok(place) = routers.binary_search(&router) {
                let weight = self.routers[router as usize].weight;
                rates[place][kind] +=
                    pps * self.care(class, watch.owner).count_of_packet(weight, watch.key.is_host());
            }
        }
        routers.iter().zip(rates).map(|(&router, [recent, normal])| (router, recent.max(normal))).collect()
    }

    /// The routers that make a key busy: each by itself, or all together if they do without the loudest.
    fn bearers(&self, watch: &Watch) -> Vec<u32> {
        let is_host = watch.key.is_host();
        let samples = watch.log.iter().map(|entry| {
            (entry.router, self.care(entry.class, watch.owner).share(entry.weight, entry.length, is_host))
        });
        let normals = watch.normals.iter().map(|own| {
            let (care, weight) =
                (self.care(own.class, watch.owner), self.routers[own.router as usize].weight);
            (own.router, RECENT_S * own.pps * care.count_of_packet(weight, is_host))
        });
        let mut counts: Vec<_> = samples.chain(normals).collect();
        counts.sort_unstable_by_key(|count| count.0);
        let each = counts.chunk_by(|a, b| a.0 == b.0).map(|own| (own[0].0, own.iter().map(|it| it.1).sum()));
        let is_common = trimmed(each.clone().map(|own| own.1), self.liars) >= BUSY;
        each.filter(|own| is_common || own.1 >= BUSY).map(|own| own.0).collect()
    }
}
