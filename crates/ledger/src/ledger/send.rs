//! What this server says of its own accord, and how it makes up for lost messages.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use super::{Action, Ledger, Phase};
use crate::bodies::Piece;
use crate::message::{Beat, Blank, Body, Message};
use crate::slot::{Hash, Slot};

/// A disk that takes 5 s over a write is of no use to a commit.
const STALLED_TICKS: u32 = 100;
/// Asking for a lost piece takes a round trip. So where that is longer than a resend, a body of up to 48 KB is
/// sent this often unasked. With a tenth lost, one piece in a thousand is then missing.
const COPIES: u32 = 3;
const MAX_REPEATED_PIECES: u16 = 64;

impl Ledger {
    pub(super) fn send(&mut self, to: &ServerName, body: Body) {
        if *to == self.setup.me {
            return self.on_body(to, body);
        }
        let stamp = self.clocks.stamp(to, &self.meta.lives, self.now);
        let message = Message { ledger: self.ledger, stamp, lives: self.meta.lives.clone(), body };
        self.actions.push_back(Action::Send { to: to.clone(), message });
    }

    fn others(&self) -> BTreeSet<ServerName> {
        self.needed().chain(&self.setup.servers).filter(|server| **server != self.setup.me).cloned().collect()
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.writing.as_ref().is_some_and(|(_, ticks)| *ticks > STALLED_TICKS)
    }

    pub(super) fn beat(&self) -> Beat {
        let voting = self.is_voting();
        let offers_needed = self.synced.members.as_ref().and_then(|members| {
            if voting || self.synced.tip.head.number == members.founded {
                return Some(1);
            }
            self.synced.joined.then(|| members.overlap() as u8)
        });
        Beat {
            head: self.meta.tip.head,
            synced: self.synced.tip.head.number,
            fit: self.phase == Phase::Running && !self.is_stalled(),
            voting,
            offers_needed,
            blank: self
                .ledger
                .is_none()
                .then(|| Blank { nonce: self.setup.nonce, has_token: self.setup.token.is_some() }),
            missing: self.meta.gaps.lack_with(&self.synced.gaps),
            copied_at: self.handover.as_ref().map_or(Some(u64::MAX), |handover| handover.copied_at),
            silent: self.peers.silent(&self.setup.me),
        }
    }

    pub(super) fn send_beats(&mut self) {
        let beat = self.beat();
        self.others().iter().for_each(|server| self.send(server, Body::Beat(beat.clone())));
    }

    /// Learners count the votes themselves, so they learn as early as the voters do.
    pub(super) fn announce(&mut self, is_resend: bool) {
        let tip = self.synced.tip;
        for server in self.others() {
            let peer = self.peers.get(&server).and_then(|peer| peer.tip);
            let is_lacked = |body: &&Slot| {
                let holds = peer.is_some_and(|peer| peer.named().any(|hash| hash == body.link().hash));
                !holds && self.peers.get(&server).is_none_or(|peer| peer.head.number <= tip.head.number)
            };
            let mut inline = None;
            for body in self.synced.bodies.iter().filter(is_lacked).cloned().collect::<Vec<_>>() {
                if Piece::count(&body) == 1 && inline.is_none() {
                    inline = Some(body);
                } else {
                    self.send_body(&server, &body, is_resend);
                }
            }
            self.send(&server, Body::Tip { tip, body: inline });
        }
    }

    /// Voters pass a body on to each other, so that its author's death costs them no round trip, and repeat it. But a long
    /// one only goes from its author, once, to a peer that has lately lost no piece. The rest is for the receiver to ask for.
    fn send_body(&mut self, to: &ServerName, body: &Slot, is_resend: bool) {
        let hash = body.link().hash;
        let is_spared = Piece::is_long(body) && self.peers.get(to).is_none_or(|peer| peer.lossy_ticks == 0);
        let is_passed_on = self.is_voter(to) && !is_spared;
        if body.prev() != self.head() || !(is_passed_on || self.open.authored == Some(hash)) {
            return;
        }
        let copies =
            if is_resend && !is_spared && Piece::count(body) <= MAX_REPEATED_PIECES { COPIES } else { 1 };
        let sent = self.open.sent.entry((to.clone(), hash)).or_default();
        if *sent < copies {
            *sent += 1;
            (0..)
                .map_while(|index| Piece::of(body, index))
                .for_each(|piece| self.send(to, Body::Piece(piece)));
        }
    }

    /// Returns whether anything is still awaited.
    pub(super) fn resend(&mut self) -> bool {
        self.open.waits.on_resend();
        let is_open = self.synced.tip.promised.is_some() && self.synced.tip.head == self.head();
        let is_repeated = self.phase == Phase::Running && (is_open || self.repeats > 0);
        if is_repeated {
            self.repeats = self.repeats.saturating_sub(1);
            self.announce(true);
        }
        // A read has a majority's answers to wait for, so it is repeated half as often.
        if self.resends.is_multiple_of(2) {
            self.reads.ask_again();
        }
        self.ask_for_bodies() || is_repeated || self.reads.is_pending()
    }

    /// Returns whether any is lacking.
    fn ask_for_bodies(&mut self) -> bool {
        let (head, is_voting) = (self.head(), self.is_voting());
        let mut holders: BTreeMap<Hash, Vec<ServerName>> = BTreeMap::new();
        for (name, peer) in self.peers.iter() {
            let tip = peer.tip.filter(|tip| tip.head == head).unwrap_or_default();
            let offered = tip.promised.filter(|_| is_voting && tip.promised > self.meta.tip.promised);
            let chosen = (peer.head.number == head.number + 1).then_some(peer.head.hash);
            for hash in [offered, tip.voted()].into_iter().flatten().map(|ballot| ballot.hash).chain(chosen) {
                if self.bodies.get(&hash).is_none() {
                    holders.entry(hash).or_default().push(name.clone());
                }
            }
        }
        for (&hash, holders) in &holders {
            if let Some((tries, pieces)) = self.bodies.take_request(head.number + 1, hash) {
                self.send(&holders[tries % holders.len()], Body::Want { hash, pieces });
            }
        }
        !holders.is_empty()
    }
}
