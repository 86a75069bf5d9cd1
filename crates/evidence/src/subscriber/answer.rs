//! Puts one sender's answer to one question together, and believes no more of it than is that sender's to say.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::keys::Sender;
use floodwatch_model::names::{VantageId, check_label};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;

use super::Senders;
use crate::header::Header;
use crate::profile::{Profile, RouterSet};
use crate::wire::{DATE_MARGIN, MOST_NAMES, PIECE_HEADERS, Piece, Question, Watch};

/// More packets than any router forwards in a day. No sum of such weights overflows.
const MOST_WEIGHT: f32 = 1e15;

pub(super) struct Answer {
    pub watch: Arc<Watch>,
    pub question: Question,
    /// The first piece says how many there are, and what time they cover.
    whole: Option<(usize, Period)>,
    pieces: BTreeMap<u8, Vec<Header>>,
    names: BTreeMap<(VantageId, u32), String>,
}

impl Answer {
    pub fn new(watch: Arc<Watch>, question: Question) -> Self {
        Self { watch, question, whole: None, pieces: BTreeMap::new(), names: BTreeMap::new() }
    }

    pub fn on_name(&mut self, interface: (VantageId, u32), name: String) {
        if self.names.len() < MOST_NAMES && check_label(&name).is_ok() {
            self.names.insert(interface, name);
        }
    }

    /// Returns whether it is new.
    pub fn on_piece(&mut self, Piece { place, count, period, headers, .. }: Piece) -> bool {
        let most = usize::from(self.question.most_headers).div_ceil(PIECE_HEADERS);
        let (count, _) = *self.whole.get_or_insert((most.min(count.into()), period));
        usize::from(place) < count
            && headers.len() <= PIECE_HEADERS
            && self.pieces.insert(place, headers).is_none()
    }

    pub fn has_begun(&self) -> bool {
        !self.pieces.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        self.whole.is_some_and(|(count, _)| self.pieces.len() == count)
    }

    /// Those that are the sender's to give. The pieces that have come stand for those that are lost.
    pub fn headers(&self, now: UnixMs, sender: Sender, senders: &Senders) -> Vec<(RouterSet, Header)> {
        let Some((count, _)) = self.whole else { return Vec::new() };
        // Another customer's prefix may lie inside a carpet.
        let customer = |net| senders.topology.prefixes().longest(net).map(|row| &row.customer);
        let (victim, factor) = (self.watch.victim, count as f32 / self.pieces.len() as f32);
        let own = customer(victim);
        let admit = |header: &Header| {
            let set = senders.set_of(sender, header.vantage)?;
            let is_sound = victim.contains(&header.destination)
                && customer(header.destination.into()) == own
                && (1.0..=MOST_WEIGHT).contains(&header.weight);
            is_sound.then_some((
                set,
                Header { at_ms: header.at_ms.min(now), weight: header.weight * factor, ..*header },
            ))
        };
        self.pieces.values().flatten().filter_map(admit).collect()
    }

    pub fn profile(&self, now: UnixMs, sender: Sender, senders: &Senders) -> Profile {
        let Some((_, period)) = self.whole else { return Profile::default() };
        let in_time = |at: UnixMs| at.min(now).max(self.watch.attack.began - DATE_MARGIN);
        let period = Period { from: in_time(period.from), until: in_time(period.until.max(period.from)) };
        let mut headers = self.headers(now, sender, senders);
        headers.iter_mut().for_each(|(_, header)| header.at_ms = in_time(header.at_ms));
        let mut profile = Profile::new(self.watch.victim, period, headers);
        profile.interface_names = self.names.clone();
        profile.interface_names.retain(|&(vantage, _), _| senders.set_of(sender, vantage).is_some());
        profile
    }
}
