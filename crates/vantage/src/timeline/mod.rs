//! Decides in which slot each packet passed, from when its sample arrived.
//!
//! A sample carries no time of its own, and exporters deliver in lumps, up to a second apart. Counted on
//! arrival, a lump would look like a flood and the gap before it like calm. But a lump holds the traffic since
//! the lump before, in order, so it is spread over that time. A slot is given out only once a later
//! delivery has vouched for it, and is unknown if none does.

mod history;

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::counters::{Counters, SLOT};
use floodwatch_model::time::Mono;

use self::history::History;
use crate::meter::Meter;
use crate::packet::Packet;

/// A sender that is silent for longer is dead. sFlow lets an agent hold a sample for one second.
pub const MAX_GAP: Duration = Duration::from_millis(1200);
/// A lump takes in deliveries for this share of the gap before it, since it comes as many datagrams.
const GATHER_DIVISOR: u32 = 8;
const MAX_GATHER: Duration = Duration::from_millis(25);
const MAX_LUMP_PACKETS: usize = 8192;
/// Slots wait only for senders with this share of the busiest one's traffic, so that a quiet line card
/// cannot delay the news from a flooded one.
const MAJOR_SHARE: f64 = 1.0 / 8.0;
/// A dead sender's traffic fades this slowly from that comparison, so that its loss is not taken for calm.
const DEAD_MEMORY: Duration = Duration::from_secs(60);
/// Room for a `MAX_GAP` behind the present and one ahead of it.
const OPEN_SLOTS: u64 = 256;
const SLOT_NS: u64 = SLOT.as_nanos() as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slot {
    pub end: Mono,
    /// `None` if nobody can say what passed.
    pub counters: Option<Counters>,
}

pub struct Timeline {
    senders: Vec<Sender>,
    /// The slots from `next` on, as far as any has traffic.
    meters: VecDeque<Meter>,
    next: u64,
    /// Slots that begin earlier are unknown.
    known_from: Mono,
}

#[derive(Default)]
struct Sender {
    heard: Option<Mono>,
    /// Its traffic up to this time is in the meters.
    settled: Mono,
    /// Nothing says how far back the first lump after a silence reaches, so that one is not counted.
    first_lump: bool,
    lump_closes: Option<Mono>,
    lump: Vec<Packet>,
    lost: u64,
    history: History,
}

impl Sender {
    fn is_alive(&self, now: Mono) -> bool {
        self.heard.is_some_and(|heard| now.since(heard) <= MAX_GAP)
    }

    fn volume(&self, now: Mono) -> f64 {
        let dead_for = now.since(self.heard.unwrap_or(now)).saturating_sub(MAX_GAP);
        self.history.packets * (-dead_for.div_duration_f64(DEAD_MEMORY)).exp()
    }
}

impl Timeline {
    pub fn new(now: Mono) -> Self {
        Self { senders: Vec::new(), meters: VecDeque::new(), next: slot_of(now), known_from: now }
    }

    /// Takes what a sender saw since its last delivery, besides `lost` samples that did not get here.
    /// With no packets, it says that the link was idle. Senders are numbered from 0 up.
    pub fn deliver(&mut self, now: Mono, sender: usize, packets: &[Packet], lost: u64) {
        self.catch_up(now);
        if sender >= self.senders.len() {
            self.senders.resize_with(sender + 1, Sender::default);
        }
        let state = &self.senders[sender];
        if state.lump_closes.is_some_and(|closes| now > closes) || state.lump.len() >= MAX_LUMP_PACKETS {
            self.close_lump(now, sender);
        }
        if !self.senders[sender].is_alive(now) {
            self.revive(now, sender);
        }
        let state = &mut self.senders[sender];
        let gap = if packets.is_empty() { Duration::ZERO } else { now.since(state.settled) };
        state.lump_closes.get_or_insert(now + (gap / GATHER_DIVISOR).min(MAX_GATHER));
        state.heard = Some(now);
        if !state.first_lump {
            state.lump.extend_from_slice(packets);
            state.lost = state.lost.saturating_add(lost);
        }
    }

    /// Says that a sender stopped watching, so that the time since its last delivery is unknown.
    pub fn disconnect(&mut self, sender: usize) {
        if let Some(state) = self.senders.get_mut(sender) {
            *state = Sender::default();
        }
    }

    /// When `next_slot` may have more to give without another delivery, the death of a sender aside.
    pub fn next_timer(&self) -> Option<Mono> {
        let ends_a_slot = |sender: &&Sender| sender.heard.map(slot_of) > Some(slot_of(sender.settled));
        self.senders.iter().filter(ends_a_slot).filter_map(|sender| sender.lump_closes).min()
    }

    /// The oldest slot that has not been given out, if it is complete.
    pub fn next_slot(&mut self, now: Mono) -> Option<Slot> {
        self.catch_up(now);
        for sender in 0..self.senders.len() {
            if self.senders[sender].lump_closes.is_some_and(|closes| now >= closes) {
                self.close_lump(now, sender);
            }
        }
        let (start, end) = (start_of(self.next), start_of(self.next + 1));
        let major = self.major_volume(now);
        let awaited =
            self.senders.iter().filter(|sender| sender.is_alive(now) && sender.history.packets >= major);
        let settled = awaited.map(|sender| sender.settled).min();
        if end > settled.unwrap_or(now) {
            return None;
        }
        let counters = self.meters.pop_front().map(|meter| meter.counters()).unwrap_or_default();
        self.next += 1;
        Some(Slot { end, counters: (settled.is_some() && start >= self.known_from).then_some(counters) })
    }

    /// After this process was paused, skips the slots that are too old to tell anyone about.
    fn catch_up(&mut self, now: Mono) {
        if slot_of(now) >= self.next + OPEN_SLOTS {
            *self = Self::new(now);
        }
    }

    fn revive(&mut self, now: Mono, sender: usize) {
        let volume = self.senders[sender].volume(now);
        if volume >= self.major_volume(now) {
            self.known_from = now;
        }
        let Sender { history, heard, .. } = &self.senders[sender];
        let history = history.resumed(volume, heard.unwrap_or(now)..now);
        let lump_closes = Some(now + MAX_GATHER);
        self.senders[sender] =
            Sender { settled: now, first_lump: true, lump_closes, history, ..Sender::default() };
    }

    fn major_volume(&self, now: Mono) -> f64 {
        self.senders.iter().map(|sender| sender.volume(now) * MAJOR_SHARE).fold(0.0, f64::max)
    }

    fn close_lump(&mut self, now: Mono, sender: usize) {
        let major = self.major_volume(now);
        let state = &mut self.senders[sender];
        let (from, to) = (state.settled, state.heard.unwrap_or(state.settled));
        let span = to.since(from);
        let mut lump = std::mem::take(&mut state.lump);
        let lost = std::mem::take(&mut state.lost);
        // A few survivors of a long outage would stand for a spike here and an idle link there.
        let too_thin = lost > lump.len() as u64 && SLOT * (lump.len() as u32) < span;
        if (state.first_lump || too_thin) && state.history.packets >= major {
            self.known_from = to;
        }
        make_up_for(lost, &mut lump);
        (state.settled, state.first_lump, state.lump_closes) = (to, false, None);
        // A sender that was not waited for is counted late, at its true rate.
        let delay = start_of(self.next).since(from);
        for (packets, time) in state.history.place(&lump, lost, from..to) {
            self.spread(packets, time.start + delay, time.end.since(time.start));
        }
        lump.clear();
        self.senders[sender].lump = lump;
    }

    /// Of n packets, the i-th passed at i/n of the span.
    fn spread(&mut self, packets: &[Packet], from: Mono, span: Duration) {
        let last_slot = slot_of(from + span).min(self.next + OPEN_SLOTS - 1);
        let mut done = 0;
        for slot in slot_of(from).min(last_slot)..last_slot {
            let share = start_of(slot + 1).since(from).div_duration_f64(span);
            let due = (packets.len() as f64 * share) as usize;
            self.count(slot, &packets[done..due]);
            done = due;
        }
        self.count(last_slot, &packets[done..]);
    }

    fn count(&mut self, slot: u64, packets: &[Packet]) {
        let index = (slot - self.next) as usize;
        if !packets.is_empty() {
            self.meters.resize_with(self.meters.len().max(index + 1), Meter::default);
            let meter = &mut self.meters[index];
            packets.iter().for_each(|packet| meter.add(packet));
        }
    }
}

/// Lets the packets stand for the lost ones too, so that overload does not hide the flood that caused it.
fn make_up_for(lost: u64, packets: &mut [Packet]) {
    if lost == 0 {
        return;
    }
    let factor = 1.0 + lost as f64 / packets.len() as f64;
    let mut remainder = 0.5;
    for packet in packets {
        let weight = f64::from(packet.weight) * factor + remainder;
        (packet.weight, remainder) = (weight as u32, weight.fract());
    }
}

fn slot_of(time: Mono) -> u64 {
    time.0.as_nanos() as u64 / SLOT_NS
}

fn start_of(slot: u64) -> Mono {
    Mono(Duration::from_nanos(slot * SLOT_NS))
}
