//! Acting on what has been taken in. It runs once for a burst of inputs, so that they share a write.

use std::mem;
use std::sync::Arc;

use super::{Action, Ledger, Phase, seq_of};
use crate::durable::{Batch, Stored};
use crate::message::{Body, Welcome};
use crate::planted::Bug;
use crate::recovery::Quorum;

impl Ledger {
    pub(super) fn settle(&mut self) {
        if matches!(self.phase, Phase::Diverged(_)) {
            return;
        }
        self.decide();
        self.recover();
        self.welcome_joiners();
        self.fetch();
        self.serve_reads();
        self.write();
    }

    fn decide(&mut self) {
        for name in mem::take(&mut self.stirred) {
            let region = self.regions.entry(name.clone()).or_default();
            if let Some(verdict) = region.chosen(self.roles.majority()) {
                self.learn(vec![Arc::unwrap_or_clone(verdict)]);
            } else if self.phase == Phase::Running && region.advance(&self.roles, self.planted) {
                self.unwritten_regions.insert(name);
            }
        }
    }

    fn recover(&mut self) {
        let Phase::Starting(recovery) = &mut self.phase else { return };
        let quorum = recovery.quorum(&self.roles, &self.synced, self.planted);
        let reached = quorum == Quorum::Reached;
        if !recovery.numbered && (reached || self.planted.has(Bug::IncarnationFromDisk)) {
            self.take_next_incarnation();
            return self.recover();
        }
        let mut tips = recovery.welcomes().flat_map(|welcome| &welcome.regions);
        let caught_up = tips.all(|(region, tip)| tip.seq() <= seq_of(&self.regions, region));
        drop(tips);
        if reached && caught_up {
            let welcomes: Vec<_> = recovery.welcomes().cloned().collect();
            welcomes.into_iter().for_each(|welcome| self.merge(welcome));
            self.tenure.joined = true;
            self.phase = Phase::Merged;
        } else {
            let called = recovery.take_roll_call(&quorum);
            for member in recovery.take_unasked(&self.roles) {
                self.send(&member, Body::Join { nonce: self.nonce });
            }
            for (member, pass) in called {
                self.send(&member, Body::Roll { nonce: self.nonce, pass });
            }
        }
    }

    fn merge(&mut self, welcome: Welcome) {
        for (name, tip) in welcome.regions {
            let ours = &mut self.regions.entry(name.clone()).or_default().tip;
            if ours.seq() == tip.seq() && tip.slot.promised.is_some() {
                ours.slot.merge(&tip.slot, self.planted.has(Bug::MergedVoteCounts));
                self.unwritten_regions.insert(name);
            }
        }
    }

    /// A joiner's new incarnation must outlast our own crash. And by the time that it is synced, so is
    /// every vote that we cast while we still counted the joiner's former life.
    fn welcome_joiners(&mut self) {
        if self.synced.tenure.lives != self.tenure.lives {
            return;
        }
        for ((member, pass), nonce) in mem::take(&mut self.joiners) {
            let welcome = Welcome {
                running: self.phase == Phase::Running,
                joined: self.synced.tenure.joined,
                regions: self.synced.regions.clone(),
            };
            let answer = match pass {
                None => Body::Welcome { nonce, welcome },
                Some(pass) => Body::Present { nonce, pass, start: self.nonce, welcome },
            };
            self.send(&member, answer);
        }
    }

    fn fetch(&mut self) {
        let seq_of = |region: &_| seq_of(&self.regions, region);
        for (source, request) in self.catch_up.take_requests(seq_of, self.unwritten_weight, self.now) {
            self.send(&source, request);
        }
    }

    fn serve_reads(&mut self) {
        if !matches!(self.phase, Phase::Running | Phase::Learner) {
            return;
        }
        if let Some(id) = self.reads.take_question() {
            for member in &self.roles.clone().members {
                self.send(member, Body::Read { nonce: self.nonce, id });
            }
        }
        let done = self.reads.take_done(self.roles.majority(), |region| seq_of(&self.regions, region));
        self.actions.extend(done.map(Action::ReadDone));
    }

    fn write(&mut self) {
        let merged = self.phase == Phase::Merged;
        let changed = merged || !self.unwritten_regions.is_empty() || self.tenure != self.synced.tenure;
        if !changed || self.writing.is_some() {
            return;
        }
        if merged {
            self.phase = Phase::Saving;
        }
        let regions = mem::take(&mut self.unwritten_regions).into_iter();
        let regions = regions.map(|name| (name.clone(), self.regions[&name].tip.clone())).collect();
        let changes = Stored { tenure: self.tenure.clone(), regions };
        self.writing = Some(changes.clone());
        self.actions.push_back(Action::Write(Batch { changes, runs: mem::take(&mut self.unwritten_runs) }));
        self.unwritten_weight = 0;
        // The verdicts just taken may have been holding back a fetch.
        self.settled = false;
        if self.planted.has(Bug::ShowBeforeSync) {
            self.finish_write();
        }
    }
}
