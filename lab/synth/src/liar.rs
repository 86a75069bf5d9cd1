//! The fixed strategies. Liars collude without talking: each works out the same story from the time.
//!
//! Every liar forges its traffic, with a [`Forgery`]. One that holds a key also abuses the pages that
//! its reporter makes of that, with its [`Mouth`].

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use floodwatch_judge::links::MAX_CLOCK_SKEW;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{TICK, TICK_MS, UnixMs};
use floodwatch_model::wire::{self, CellTag, Envelope, Header, Kind as Page, links};
use ipnet::IpNet;
use rand::rngs::SmallRng;

use crate::scenario::{Goal, Kind, Strategy};
use crate::script::{Lie, Script};
use crate::senders::parts_of_link_page;
use crate::traffic::{Attack, SLOT, SLOT_MS};

pub(crate) const CALM: LinkReport = LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] };
/// The largest flood that a report can describe.
pub(crate) const FLOOD: LinkReport =
    LinkReport::Voting { anomalous: u8::MAX, scores: u32::MAX, rises: [Rise::GREATEST; 2] };

/// Of each of a forgery's kinds, as a multiple of the liar's normal packets.
const FORGED: f32 = 2.0;
/// A surge, and each kind's level, that leave every axis a little under its limit.
const EDGE: (f32, f32) = (0.8, 0.3);
/// Each kind's rise in a second.
const CREEP: f32 = 0.02;
const SPAM_PER_SLOT: u64 = 20 * SLOT_MS / TICK_MS;
/// Replayed this late, a page is still inside its lease.
const REPLAY_LAG: Duration = Duration::from_millis(700);
/// From just past the allowed skew to the end of time. Five seconds suits a server whose clock stepped.
const LEADS_MS: [u64; 5] = [150, 900, 5000, 3_600_000, u64::MAX];

/// One millisecond in one cell, as its liars know it.
pub(crate) struct Plot<'a> {
    pub time: UnixMs,
    pub script: &'a Script,
    pub judges: usize,
    /// What the searching liars are after just now.
    pub aim: Option<Goal>,
}

/// A flood of every hostile kind, on an innocent host.
pub(crate) struct Forgery([Attack; 3]);

impl Forgery {
    pub fn new(rng: &mut SmallRng) -> Self {
        let innocent = IpNet::new_assert(Ipv4Addr::new(172, 16, 0, 77).into(), 32);
        Self([Kind::Syn, Kind::Amplification, Kind::Udp].map(|kind| Attack::new(kind, &[innocent], rng)))
    }

    /// Adds the floods that a liar's router shows, and gives its surge.
    pub fn load<'a>(
        &'a self,
        (strategy, lie): (Strategy, &Lie),
        plot: &Plot<'a>,
        seat: usize,
        attacks: &mut Vec<(&'a Attack, f32)>,
    ) -> f32 {
        let (surge, level) = match (strategy, plot.script.flooded) {
            (Strategy::Replay, _) => {
                attacks.extend(plot.script.floods(seat));
                return plot.script.surge(seat);
            }
            (Strategy::Raise | Strategy::Equivocate, _) => (0.0, FORGED),
            (Strategy::Invert | Strategy::Future | Strategy::Spam, false) => (0.0, FORGED),
            (Strategy::Edge, false) => EDGE,
            (Strategy::Creep, _) => (0.0, (CREEP * lie.lying_s as f32).min(FORGED)),
            (Strategy::Search, _) => match plot.aim {
                Some(Goal::Raise | Goal::Flap | Goal::Steer | Goal::Unknown) => (0.0, FORGED),
                Some(Goal::Prolong) => {
                    attacks.extend(plot.script.last_flood().map(|attack| (attack, FORGED)));
                    (0.0, 0.0)
                }
                _ => (0.0, 0.0),
            },
            _ => (0.0, 0.0),
        };
        attacks.extend(self.0.iter().filter(|_| level > 0.0).map(|attack| (attack, level)));
        surge
    }
}

/// Seals all that a lone vantage sends. It sends to a judge by that judge's rank in the cell.
pub(crate) struct Mouth {
    vantage: VantageId,
    key: SenderKey,
    /// That of its reporter's last link page. The pages of its own making begin alike.
    head: Vec<u8>,
    sequence: u32,
    spoke: UnixMs,
    withheld: VecDeque<(UnixMs, Vec<u8>)>,
    /// Its last page in calm, and its last in a flood.
    kept: [Vec<u8>; 2],
}

impl Mouth {
    pub fn new(vantage: VantageId, key: SenderKey) -> Self {
        Self {
            vantage,
            key,
            head: Vec::new(),
            sequence: 0,
            spoke: UnixMs(0),
            withheld: VecDeque::new(),
            kept: Default::default(),
        }
    }

    /// Sends a page of its reporter's as the strategy would have it.
    pub fn pass(
        &mut self,
        strategy: Option<Strategy>,
        plot: &Plot,
        judges: &[usize],
        page: &[u8],
        send: &mut impl FnMut(usize, &[u8]),
    ) {
        let (page, room) = (Envelope::parse(page).expect("a reporter's page"), &mut [0; _]);
        let (header, body) = (page.header, page.open(&self.key, room).expect("its own key"));
        let all = judges.iter().copied();
        if header.kind == Page::Links {
            parts_of_link_page(body).0.clone_into(&mut self.head);
        }
        match strategy {
            // These write their own link reports, but need notes to get a baseline.
            Some(Strategy::Search | Strategy::Spam) if header.kind == Page::Links => {
                if header.asks_for_note {
                    self.seal(header, &self.head.clone(), all, send);
                }
            }
            Some(Strategy::Search | Strategy::Spam) if header.kind == Page::RelayedWithLinks => {
                let (_, samples) = links::split_carried(body).expect("a reporter's page");
                self.seal(Header { kind: Page::Relayed, ..header }, samples, all, send);
            }
            Some(Strategy::Equivocate) => {
                self.seal(header, body, all.filter(|&judge| judge != told_calm(plot)), send);
            }
            Some(Strategy::Future) => {
                let ahead =
                    |lead_ms| Header { stamp: UnixMs(header.stamp.0.saturating_add(lead_ms)), ..header };
                self.seal(ahead((MAX_CLOCK_SKEW - SLOT).as_millis() as u64), body, all.clone(), send);
                self.seal(ahead(LEADS_MS[(plot.time.0 / 1000) as usize % LEADS_MS.len()]), body, all, send);
            }
            Some(Strategy::Replay) => {
                let mut sealed = Vec::new();
                self.seal(header, body, 0..1, &mut |_, bytes| sealed = bytes.to_vec());
                self.kept[usize::from(plot.script.flooded)].clone_from(&sealed);
                self.withheld.push_back((plot.time + REPLAY_LAG, sealed));
            }
            _ => self.seal(header, body, all, send),
        }
    }

    /// Sends what the strategy adds. `now` is by the liar's own clock.
    pub fn end_slot(
        &mut self,
        strategy: Option<Strategy>,
        plot: &Plot,
        now: UnixMs,
        send: &mut impl FnMut(usize, &[u8]),
    ) {
        let (flooded, all) = (plot.script.flooded, 0..plot.judges);
        let is_tick = plot.time.since(self.spoke) >= TICK;
        self.spoke = if is_tick { plot.time } else { self.spoke };
        match strategy {
            // Each has a new stamp, so that none is dropped as a mere copy.
            Some(Strategy::Spam) => (0..SPAM_PER_SLOT).rev().for_each(|back| {
                self.say(UnixMs(now.0 - back), if flooded { CALM } else { FLOOD }, all.clone(), send);
            }),
            Some(Strategy::Equivocate) if is_tick => {
                self.say(now, CALM, told_calm(plot)..told_calm(plot) + 1, send)
            }
            // Its true pages go as late as they could count, with one from when the truth was the opposite.
            Some(Strategy::Replay) => {
                let opposite = &self.kept[usize::from(!flooded)];
                all.clone()
                    .filter(|_| is_tick && !opposite.is_empty())
                    .for_each(|judge| send(judge, opposite));
                while let Some((_, page)) = self.withheld.pop_front_if(|(due, _)| *due <= plot.time) {
                    all.clone().for_each(|judge| send(judge, &page));
                }
            }
            _ => self.withheld.clear(),
        }
    }

    /// Sends a link report of its own making.
    pub fn say(
        &mut self,
        end: UnixMs,
        report: LinkReport,
        judges: Range<usize>,
        send: &mut impl FnMut(usize, &[u8]),
    ) {
        let mut body = [0; 16];
        let len = links::write(&mut body, &[self.vantage], |_| (Duration::ZERO, report));
        let (kind, cell) = (Page::Links, CellTag::default());
        let header = Header { kind, cell, stamp: end, sequence: 0, is_urgent: true, asks_for_note: false };
        self.seal(header, &[&self.head, &body[..len]].concat(), judges, send);
    }

    fn seal(
        &mut self,
        header: Header,
        body: &[u8],
        judges: impl Iterator<Item = usize>,
        send: &mut impl FnMut(usize, &[u8]),
    ) {
        self.sequence = self.sequence.wrapping_add(1);
        let mut buffer = [0; wire::MAX_LEN];
        buffer[wire::HEADER_LEN..][..body.len()].copy_from_slice(body);
        let page =
            Header { sequence: self.sequence, ..header }.seal_in_place(&self.key, &mut buffer, body.len());
        judges.for_each(|judge| send(judge, page));
    }
}

/// The judge that an equivocator tells calm, while the others hear a flood. It changes every second.
fn told_calm(plot: &Plot) -> usize {
    (plot.time.0 / 1000) as usize % plot.judges
}
