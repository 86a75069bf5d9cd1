//! Counters by destination and class, shared by all the routers, which pick the keys worth following.
//!
//! A key is picked by a fixed count: never by rank or against a normal, which a liar could raise to hide a flood.
//! Collisions and liars can only add, so they can only get more keys picked.

use floodwatch_model::claim::Class;

/// The count that picks a key.
const PICK: u16 = 256;
pub const LEAST_SHARE: f32 = 1.0 / 32.0;
/// The recent count loses an eighth each second.
pub const RECENT_S: f32 = 8.0;
/// The lasting count loses a 32nd at every eighth second.
const LASTING_S: f32 = 256.0;
/// With this many counters for each sample a second, a quiet key's is seldom another's too.
const ROOM: usize = 64;
const MOST: usize = 1 << 18;

#[derive(Clone, Copy, Default)]
struct Counter {
    recent: u16,
    lasting: u16,
}

pub struct Counters {
    all: Vec<Counter>,
    /// In this second.
    added: usize,
    seconds: u32,
    /// What [`Self::unseen_ms`] was before a restart.
    inherited_ms: u64,
}

impl Counters {
    pub fn new(routers: usize) -> Self {
        let len = (4 * routers * ROOM).next_power_of_two().min(MOST);
        Self { all: vec![Counter::default(); len], added: 0, seconds: 0, inherited_ms: 0 }
    }

    #[inline]
    fn place(&self, key: u64, class: Class) -> usize {
        (key as usize).wrapping_add(class as usize) & (self.all.len() - 1)
    }

    /// Whether the key is now above the count.
    #[inline]
    pub fn add(&mut self, key: u64, class: Class, share: f32) -> bool {
        self.added += usize::from(share > 0.0);
        if self.added * ROOM > self.all.len() && self.all.len() < MOST {
            self.all.extend_from_within(..);
        }
        let (place, amount) = (self.place(key, class), (share * f32::from(PICK)) as u16);
        let counter = &mut self.all[place];
        counter.recent = counter.recent.saturating_add(amount).min(2 * PICK);
        counter.lasting = counter.lasting.saturating_add(amount);
        counter.recent >= PICK
    }

    /// The normal of a key that has not been followed, in samples a second that are each `share` of the count.
    ///
    /// At any higher rate than the bound here it would have been picked before, so a liar can raise it no further.
    pub fn prior(&self, key: u64, class: Class, share: f32) -> f32 {
        let counter = self.all[self.place(key, class)];
        let counts = f32::from(counter.lasting.saturating_sub(counter.recent)) / f32::from(PICK);
        let rate = counts / self.watched_s() / share;
        rate.min(1.0 / RECENT_S / share)
    }

    /// Takes back the normal of a key that is no longer followed, in counts a second.
    pub fn remember(&mut self, key: u64, class: Class, rate: f32) {
        let (place, amount) = (self.place(key, class), (rate * self.watched_s() * f32::from(PICK)) as u16);
        self.all[place].lasting = self.all[place].lasting.max(amount);
    }

    /// For how long a key that is picked now is known to have stayed under the count.
    pub fn unseen_ms(&self) -> u64 {
        self.inherited_ms + u64::from(self.seconds.saturating_sub(RECENT_S as u32)) * 1000
    }

    pub fn inherit(&mut self, unseen_ms: u64) {
        self.inherited_ms = unseen_ms;
    }

    /// How much time the lasting counts stand for.
    pub fn watched_s(&self) -> f32 {
        -LASTING_S * (-(self.seconds as f32 + 1.0) / LASTING_S).exp_m1()
    }

    pub fn on_second(&mut self) {
        (self.seconds, self.added) = (self.seconds.saturating_add(1), 0);
        let is_due = u16::from(self.seconds.is_multiple_of(8));
        for counter in &mut self.all {
            counter.recent -= (counter.recent + 7) >> 3;
            counter.lasting -= is_due * ((counter.lasting >> 5) + u16::from(counter.lasting != 0));
        }
    }
}
