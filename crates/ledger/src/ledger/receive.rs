//! Taking in what other servers say.

use std::mem;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::verdict::Verdict;

use super::{Action, Chosen, Ledger, Phase, seq_of};
use crate::incarnations::Incarnations;
use crate::message::{Body, Message, Reach, Welcome};
use crate::planted::Bug;
use crate::reads::ReadId;
use crate::recovery::Recovery;
use crate::region::Region;
use crate::run::{Run, weight};
use crate::slot::Tip;

impl Ledger {
    pub fn on_message(&mut self, from: &ServerName, Message { lives, body }: Message) {
        if matches!(self.phase, Phase::Diverged(_)) || *from == self.roles.me {
            return;
        }
        self.settled = false;
        self.merge_lives(&lives);
        let current = |server| lives.of(server) == self.tenure.lives.of(server);
        let counts = match body {
            Body::Read { .. } | Body::Fetch { .. } => true,
            _ if !self.roles.is_member(from) => false,
            Body::Join { .. } | Body::Roll { .. } | Body::History(_) => true,
            Body::Tip(..) | Body::Reach { .. } => current(from),
            Body::Welcome { .. } | Body::Present { .. } => current(from) && current(&self.roles.me),
        };
        if counts {
            self.on_body(from, body);
        }
    }

    fn merge_lives(&mut self, lives: &Incarnations) {
        let roles = self.roles.clone();
        for member in &roles.members {
            if !self.tenure.lives.raise(member, lives.of(member)) {
                continue;
            }
            if *member == roles.me {
                self.on_outnumbered();
            } else if !self.planted.has(Bug::NoPurge) {
                self.forget(member);
            }
        }
    }

    /// An earlier start of ours got no further than telling a minority its number, and that number is
    /// above ours. We cannot just adopt it, since our next start might not hear of it.
    ///
    /// Or our disk is an old copy. Then any waiver on it was for an earlier start, and is void.
    fn on_outnumbered(&mut self) {
        self.tenure.excused.clear();
        if let Phase::Starting(recovery) = &mut self.phase {
            recovery.excused.clear();
            if !recovery.numbered {
                return;
            }
        }
        self.take_next_incarnation();
    }

    /// A waiver leaves the disk here, so that no copy holds both it and the number that it was used for.
    pub(super) fn take_next_incarnation(&mut self) {
        let me = &self.roles.me;
        self.tenure.lives.raise(me, self.tenure.lives.of(me).saturating_add(1));
        let excused = mem::take(&mut self.tenure.excused);
        self.phase = Phase::Starting(Recovery::second_round(self.tenure.lives.of(me), excused));
    }

    fn forget(&mut self, member: &ServerName) {
        self.regions.values_mut().for_each(|region| region.forget(member));
        self.reads.forget(member);
        if let Phase::Starting(recovery) = &mut self.phase {
            recovery.forget(member);
        }
    }

    pub(super) fn on_body(&mut self, from: &ServerName, body: Body) {
        match body {
            Body::Tip(region, tip) => self.on_tip(from, &region, tip),
            Body::Read { nonce, id } if self.phase == Phase::Running => self.answer_read(from, nonce, id),
            Body::Reach { nonce, id, regions } if nonce == self.nonce => {
                regions.iter().for_each(|reach| self.note_head(from, &reach.region, reach.seq));
                self.reads.on_answer(from, id, regions);
            }
            Body::Join { nonce } => {
                self.joiners.insert((from.clone(), None), nonce);
            }
            Body::Roll { nonce, pass } => {
                self.joiners.insert((from.clone(), Some(pass)), nonce);
            }
            Body::Present { nonce, pass, start, welcome } if nonce == self.nonce => {
                self.on_welcome(from, welcome.clone());
                if let Phase::Starting(recovery) = &mut self.phase {
                    recovery.on_present(from, pass, start, welcome);
                }
            }
            Body::Welcome { nonce, welcome } if nonce == self.nonce => self.on_welcome(from, welcome),
            Body::Fetch { region, after, limit } => {
                self.actions.push_back(Action::SendHistory { to: from.clone(), region, after, limit });
            }
            Body::History(verdicts) => self.on_history(from, verdicts),
            Body::Read { .. } | Body::Reach { .. } | Body::Welcome { .. } | Body::Present { .. } => {}
        }
    }

    fn on_tip(&mut self, from: &ServerName, region: &RegionName, tip: Tip) {
        let seq = tip.seq();
        if let Some(head) = tip.head.as_deref().filter(|_| seq > seq_of(&self.regions, region)) {
            self.learn(vec![head.clone()]);
        }
        self.note_head(from, region, seq);
        let ours = self.stir(region);
        if ours.tip.head == tip.head {
            ours.hear(from, tip.slot);
        } else if ours.tip.seq() == seq {
            self.phase = Phase::Diverged(region.clone());
        }
    }

    fn answer_read(&mut self, reader: &ServerName, nonce: u64, id: ReadId) {
        let tips = self.synced.regions.iter();
        let regions =
            tips.map(|(name, tip)| Reach { region: name.clone(), seq: tip.seq(), reach: tip.reach() });
        self.send(reader, Body::Reach { nonce, id, regions: regions.collect() });
    }

    fn on_welcome(&mut self, from: &ServerName, welcome: Welcome) {
        welcome.regions.iter().for_each(|(region, tip)| self.note_head(from, region, tip.seq()));
        if let Phase::Starting(recovery) = &mut self.phase {
            recovery.on_welcome(from, welcome);
        }
    }

    fn on_history(&mut self, from: &ServerName, page: Vec<Verdict>) {
        let head = page.first().map_or(0, |first| seq_of(&self.regions, &first.region));
        if let Some(page) = self.catch_up.on_page(from, page, head, self.now) {
            self.learn(page);
        }
    }

    fn note_head(&mut self, member: &ServerName, region: &RegionName, seq: u64) {
        if seq > seq_of(&self.regions, region) {
            self.catch_up.on_ahead(member, region, seq);
        }
    }

    /// Takes chosen verdicts as far as they continue their region's history, and then the pages that
    /// were waiting for them. So no history ever has a gap.
    pub(super) fn learn(&mut self, verdicts: Vec<Verdict>) {
        let Some(name) = verdicts.first().map(|first| first.region.clone()) else { return };
        let region = self.regions.entry(name.clone()).or_default();
        let mut next = Some(verdicts);
        while let Some(verdicts) = next {
            if let Some(run) = Run::after(&region.tip, verdicts).filter(|run| run[0].region == name) {
                *region = Region::new(run.tip());
                self.unwritten_regions.insert(name.clone());
                self.unwritten_weight += weight(&run);
                self.unwritten_runs.push(run.clone());
                self.actions.push_back(Action::Chosen(Chosen(run)));
            }
            next = self.catch_up.take_held(&name, region.tip.seq());
        }
    }
}
