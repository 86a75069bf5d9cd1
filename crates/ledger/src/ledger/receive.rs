//! Taking in what other servers say.

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;

use super::{Action, Ledger, OpenSlot, Phase};
use crate::ballot::Tip;
use crate::bodies::{MAX_WANTED, Piece};
use crate::clocks::Stamp;
use crate::durable::Checkpoint;
use crate::incarnations::Incarnations;
use crate::members::Members;
use crate::message::{Body, Message};
use crate::peers::{LOSSY_TICKS, Peer};
use crate::planted::Bug;
use crate::slot::{Hash, Link, Slot};

/// A large answer is asked for again while it is on its way. So it is repeated only after a tick for each so many
/// bytes, up to a second.
const BYTES_PER_TICK: usize = 8 << 10;
const MOST_TICKS: usize = 20;

impl Ledger {
    /// `now` must have been read after the message arrived. An earlier time can make a machine seem to have
    /// been paused, which costs it a recovery.
    pub fn on_message(&mut self, now: Mono, from: &ServerName, message: Message) {
        let Message { ledger, stamp, lives, body } = message;
        self.now = self.now.max(now);
        if matches!(self.phase, Phase::Diverged(_)) || *from == self.setup.me {
            return;
        }
        self.settled = false;
        if ledger.is_none() || ledger != self.ledger {
            if let Body::Beat(beat) = body {
                self.peers.on_beat(from, ledger, beat);
                self.peers.entry(from).has_diverged = false;
            }
            return;
        }
        if let Body::Beat(beat) = &body {
            // It is heard again once it has been wiped or mended.
            self.peers.entry(from).has_diverged &= !self.chain.confirms(beat.head) && beat.head.number > 0;
            self.peers.on_beat(from, ledger, beat.clone());
        }
        if self.peers.entry(from).has_diverged {
            return;
        }
        self.merge_lives(&lives);
        let is_checked = !self.planted.has(Bug::NoClockCheck);
        if is_checked {
            self.check_clocks(from, &stamp, &lives);
        }
        if matches!(body, Body::Slots(_) | Body::Checkpoint(_) | Body::Page { .. }) {
            return self.on_body(from, body);
        }
        if is_checked && lives.of(from) == self.meta.lives.of(from) {
            if !self.clocks.check_sender(from, &stamp, self.now)
                && !self.planted.has(Bug::BelievesLateMessages)
            {
                if matches!(body, Body::Welcome { .. }) {
                    let doubt = self.clocks.doubt(&stamp, self.now);
                    self.peers.entry(from).held.get_or_insert_with(|| (doubt, lives, body).into());
                }
                return;
            }
            if let Some(held) =
                self.peers.entry(from).held.take_if(|held| self.clocks.dispels(held.0, &stamp))
            {
                self.believe(from, &held.1, held.2);
            }
        }
        self.open.is_vote_unwitnessed &= !self.is_voter(from);
        self.believe(from, &lives, body);
    }

    fn believe(&mut self, from: &ServerName, lives: &Incarnations, body: Body) {
        let current = |server| lives.of(server) == self.meta.lives.of(server);
        let counts = match body {
            Body::Tip { .. } | Body::Reach { .. } => current(from),
            Body::Welcome { .. } => current(from) && current(&self.setup.me),
            _ => true,
        };
        if counts {
            self.on_body(from, body);
        }
    }

    /// Ours, and those that the sender has figures for.
    fn check_clocks(&mut self, from: &ServerName, stamp: &Stamp, lives: &Incarnations) {
        if let Some(salt) = self.clocks.check_ours(from, stamp, self.now) {
            self.start_again(salt);
        }
        if !self.planted.has(Bug::FirstHandClocks) {
            let doubted =
                self.clocks.check_others(&self.setup.me, stamp, [lives, &self.meta.lives], self.now);
            doubted.iter().for_each(|member| self.forget(member));
        }
    }

    fn merge_lives(&mut self, lives: &Incarnations) {
        for (member, life) in lives.iter() {
            if !self.meta.lives.raise(member, life) {
                continue;
            }
            self.clocks.forget(member);
            if *member == self.setup.me {
                self.on_outnumbered(life);
            } else if !self.planted.has(Bug::NoPurge) {
                self.forget(member);
            }
        }
    }

    /// What a member said in a former life, it may no longer know.
    fn forget(&mut self, member: &ServerName) {
        let peer = self.peers.entry(member);
        (peer.tip, peer.held) = (None, None);
        self.reads.forget(member);
        if let Phase::Starting(recovery) = &mut self.phase {
            recovery.forget(member);
        }
    }

    pub(super) fn on_body(&mut self, from: &ServerName, body: Body) {
        let ours = self.setup.nonce;
        match body {
            Body::Beat(beat) => _ = self.note_head(from, beat.head),
            Body::Tip { tip, body } => self.on_tip(from, tip, body),
            Body::Piece(piece) if self.is_near(piece.number) => self.bodies.on_piece(piece),
            Body::Want { hash, pieces } => self.on_want(from, hash, pieces),
            Body::Read { nonce, id, head } if self.phase == Phase::Running => {
                let (tip, reach) = (self.synced.tip, self.synced.tip.reach());
                self.send(from, Body::Reach { nonce, id, head: tip.head, reach, confirms: reach >= head });
            }
            Body::Reach { nonce, id, head, reach, confirms }
                if self.reads.challenge(id) == Some(nonce ^ ours) =>
            {
                if self.note_head(from, head) {
                    self.reads.on_answer(from, id, reach, confirms);
                }
            }
            Body::Join { nonce, pass } => {
                // A stalled disk answers nobody, so only the latest pass is kept.
                self.joiners.retain(|(joiner, other), _| joiner != from || other.is_some() != pass.is_some());
                self.joiners.insert((from.clone(), pass), nonce);
            }
            Body::Welcome { nonce, roll, welcome } if nonce == ours => {
                if self.note_head(from, welcome.tip.head)
                    && let Phase::Starting(recovery) = &mut self.phase
                {
                    recovery.on_welcome(from, welcome, roll);
                }
            }
            Body::Fetch { after, is_stranded } => self.on_fetch(from, after, is_stranded),
            Body::Slots(slots) => self.on_slots(from, slots),
            Body::Checkpoint(checkpoint) if checkpoint.link.number > self.head().number => {
                // If only our checkpoint was damaged, the history is still on the disk.
                let from = if self.head().number == 0 { self.meta.tip.head } else { self.head() };
                self.meta.gaps.jump(from, checkpoint.link, self.meta.voted().cloned());
                self.restore(checkpoint);
                self.chain.shed().into_iter().for_each(|gap| self.meta.gaps.add(gap));
            }
            Body::Fill { first, last } => {
                self.actions.push_back(Action::Load { to: from.clone(), range: first..=last });
                let lacked = self.missing().iter().find(|gap| (gap.first..=gap.last.number).contains(&last));
                if let Some(foothold) = lacked.map(|gap| gap.first - 1).filter(|number| *number > 0) {
                    self.actions.push_back(Action::Load { to: from.clone(), range: foothold..=foothold });
                }
            }
            Body::Page { last, slots } if last > self.head().number => self.on_slots(from, slots),
            Body::Page { last, slots } => {
                slots.last().into_iter().for_each(|slot| self.backfill.on_offer(slot, self.meta.missing()));
                self.backfill.on_page(from, last, slots, self.now);
            }
            Body::Piece(_)
            | Body::Read { .. }
            | Body::Reach { .. }
            | Body::Welcome { .. }
            | Body::Checkpoint(_) => {}
        }
    }

    /// Bodies are kept for the open slot, and for the next, whose ballots may overtake the last votes.
    fn is_near(&self, number: u64) -> bool {
        matches!(number.checked_sub(self.head().number), Some(1 | 2))
    }

    fn on_tip(&mut self, from: &ServerName, tip: Tip, body: Option<Slot>) {
        if !self.note_head(from, tip.head) {
            return;
        }
        if let Some(body) = body.filter(|body| self.is_near(body.number())) {
            self.bodies.insert(body);
        }
        let is_open = tip.promised.is_some() && tip.head.number >= self.head().number;
        let known = &mut self.peers.entry(from).tip;
        if is_open && *known < Some(tip) {
            *known = Some(tip);
            self.on_news();
        }
    }

    /// Returns whether it may be a head of our history.
    fn note_head(&mut self, from: &ServerName, head: Link) -> bool {
        if self.chain.contradicts(head) {
            self.on_contradiction(from, head.number);
            return false;
        }
        if *from != self.setup.me && head.number > self.head().number.max(self.peers.entry(from).head.number)
        {
            self.peers.entry(from).head = head;
            self.on_news();
        }
        true
    }

    /// More disks were rolled back than the ledger can bear. That peer is ignored. We stop only if so many of our own
    /// voters are at work on another history that no majority is left for ours.
    fn on_contradiction(&mut self, from: &ServerName, number: u64) {
        let peer = self.peers.entry(from);
        (peer.tip, peer.head) = (None, Link::default());
        // Without a heartbeat we cannot tell yet who it is.
        peer.has_diverged = peer.beat.is_some();
        let is_against =
            |peer: &&Peer| peer.has_diverged && peer.beat.as_ref().is_some_and(|(_, beat)| beat.voting);
        let is_outvoted = |members: &Members| {
            members.voters.iter().filter_map(|voter| self.peers.get(voter)).filter(is_against).count()
                >= members.overlap()
        };
        if self.members().is_some_and(is_outvoted) {
            self.phase = Phase::Diverged(number);
        }
        self.forget(from);
    }

    fn on_want(&mut self, from: &ServerName, hash: Hash, mut pieces: Vec<u16>) {
        let Some(body) = self.bodies.get(&hash).or(self.chain.find(hash)).cloned() else { return };
        if Piece::is_long(&body) {
            self.peers.entry(from).lossy_ticks = LOSSY_TICKS;
        }
        if pieces.is_empty() {
            pieces.extend(0..Piece::count(&body));
        }
        for piece in pieces.into_iter().take(MAX_WANTED).filter_map(|index| Piece::of(&body, index)) {
            self.send(from, Body::Piece(piece));
        }
    }

    fn on_fetch(&mut self, from: &ServerName, after: u64, is_stranded: bool) {
        if after >= self.head().number {
            // Our disk may hold it, beyond a slot that is damaged here.
            if after < self.meta.tip.head.number {
                self.actions.push_back(Action::Load { to: from.clone(), range: after + 1..=after + 1 });
            }
        } else if let Some(slots) = self.chain.page_after(after) {
            let ticks = slots.iter().map(|slot| slot.bytes().len()).sum::<usize>() / BYTES_PER_TICK;
            let sent = &mut self.peers.entry(from).page;
            if sent.is_none_or(|(earlier, _)| earlier != after) {
                *sent = (ticks > 0).then_some((after, ticks.min(MOST_TICKS) as u32));
                self.send(from, Body::Slots(slots));
            }
        } else if (self.is_voting() || is_stranded)
            && self.peers.entry(from).checkpoint_ticks == 0
            && let Some(checkpoint) = self.chain.checkpoint().cloned()
        {
            let ticks = (checkpoint.state.len() / BYTES_PER_TICK + 1).min(MOST_TICKS);
            self.peers.entry(from).checkpoint_ticks = ticks as u32;
            self.send(from, Body::Checkpoint(checkpoint));
        }
    }

    fn on_slots(&mut self, from: &ServerName, slots: Vec<Slot>) {
        for slot in slots {
            if self.chain.contradicts(slot.prev()) {
                return self.on_contradiction(from, slot.prev().number);
            }
            if slot.prev() == self.head() {
                self.learn(slot);
            }
        }
    }

    /// The slot is chosen, and follows the head.
    pub(super) fn learn(&mut self, slot: Slot) {
        if self.follow(slot.link()) {
            self.chain.push(slot.clone());
            self.on_head_moved(Action::Chosen(slot));
        }
    }

    pub(super) fn restore(&mut self, checkpoint: Checkpoint) {
        if self.follow(checkpoint.link) {
            self.chain.jump(checkpoint.clone());
            self.on_head_moved(Action::Restore(checkpoint));
        }
    }

    /// After damage the chain comes back to the stored head, and has to meet it.
    fn follow(&mut self, link: Link) -> bool {
        let stored = self.meta.tip.head;
        if stored.number == link.number && stored != link {
            self.phase = Phase::Diverged(link.number);
        }
        !matches!(self.phase, Phase::Diverged(_))
    }

    fn on_head_moved(&mut self, action: Action) {
        let head = self.head();
        if head.number > self.meta.tip.head.number {
            self.meta.tip = Tip::at(head);
            self.meta.bodies.clear();
            if self.meta.members.as_ref() != self.chain.members() {
                let before = std::mem::replace(&mut self.meta.members, self.chain.members().cloned());
                let stays =
                    |name: &ServerName| self.meta.members.iter().flat_map(Members::all).any(|it| it == name);
                let gone = before.iter().flat_map(Members::all).filter(|name| !stays(name));
                self.leavers.extend(gone.map(|name| (name.clone(), head.number)));
                self.reads.ask_again();
            }
        }
        self.open = OpenSlot::default();
        self.bodies.drop_decided(head.number);
        self.peers.drop_decided(head.number);
        self.actions.push_back(action);
        self.settled = false;
    }
}
