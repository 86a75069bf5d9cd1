//! Gives a server its inputs and carries out its actions, in place of the daemon's sockets and threads.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::Promise;
use floodwatch_judge::Output;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Now;
use floodwatch_node::{Action, Feed, Message, Ticket};
use rand::Rng;
use tracing::{debug, trace};

use super::{Cluster, Event};
use crate::Sabotage;
use crate::fault::Harm;
use crate::machine::{Input, Own};
use crate::readers::Request;
use crate::time::{ms, unix_ms};

/// How many inputs wait for a paused server before its sockets drop reports.
const SOCKET_BUFFER: usize = 200;

impl Cluster {
    pub(super) fn deliver(&mut self, server: usize, input: Input) {
        let machine = &mut self.machines[server];
        let lost = match input {
            Input::Report(_) => machine.is_deaf() || machine.backlog.len() > SOCKET_BUFFER,
            Input::Request(_) | Input::Command(_) => machine.suffers(Harm::Isolate),
            Input::Own(life, _) => life != machine.life,
            // A hypervisor holds a few packets for a machine that stands still.
            Input::Message { .. } => machine.is_frozen() && machine.backlog.len() > 16,
        };
        if lost || machine.process.is_none() {
            return self.refuse(server, input);
        }
        if machine.harms().any(Harm::halts_the_process) {
            return machine.backlog.push(input);
        }
        let now = machine.now(self.now);
        self.give(server, now, input);
        while let Some(action) = self.node(server).and_then(|node| node.poll(now)) {
            self.act(server, action);
        }
        self.send_receipts(server);
        self.set_timer(server, now);
    }

    pub(super) fn refuse(&mut self, server: usize, input: Input) {
        if let Input::Request(request) = input {
            self.readers.on_refused(self.now, server, request);
        }
    }

    fn give(&mut self, server: usize, now: Now, input: Input) -> Option<()> {
        let input = self.sabotaged(now, input);
        let sender = if let Input::Message { from, .. } = input { Some(from) } else { None };
        let sender =
            sender.map(|from| (self.machines[from].name.clone(), self.machines[from].config.clone()));
        let machine = &mut self.machines[server];
        let sync_fails = machine.suffers(Harm::FailingSync);
        let process = machine.process.as_mut()?;
        match input {
            Input::Report(report) => {
                process.on_report(now, &report, |note| self.sites.on_note(server, note));
                self.poll_judges(server, now);
            }
            Input::Message { message, .. } => {
                let (from, theirs) = sender?;
                process
                    .has_link(&machine.config, &from, &theirs)
                    .then(|| process.node.on_message(now, &from, message))?;
            }
            Input::Request(request) => {
                let ticket = process.node.read(now);
                self.readers.on_read_begun(server, ticket, request);
                if let Some(feed) =
                    process.feed.clone().filter(|_| self.sabotage == Some(Sabotage::LocalReads))
                {
                    self.answer(server, ticket, &feed);
                }
            }
            Input::Command(command) => self.on_command(server, now, command),
            Input::Own(_, Own::Timer) => {
                machine.timer.take_if(|due| *due <= self.now);
                self.poll_judges(server, now);
            }
            Input::Own(_, Own::Synced | Own::Kept) if sync_fails => self.crash(server),
            Input::Own(_, Own::Synced) => {
                machine.disk.sync();
                process.node.on_synced();
                self.note_recovery(server);
                self.ambush(server);
                self.strike_at_write(server);
            }
            Input::Own(_, Own::Kept) => machine.disk.sync_kept(),
            Input::Own(_, Own::Loaded(to, range)) => {
                process.node.on_loaded(&to, range.clone(), machine.disk.load(range))
            }
            Input::Own(_, Own::Revised(place)) => self.on_revised(server, now, place),
        }
        Some(())
    }

    fn set_timer(&mut self, server: usize, now: Now) {
        let machine = &mut self.machines[server];
        let Some(process) = &mut machine.process else { return };
        process.set_judges_clock(now);
        let due = self.now + process.next_timer().since(now.mono).max(Duration::from_micros(1));
        if machine.timer.is_none_or(|timer| due < timer) {
            machine.timer = Some(due);
            self.agenda.add(due, Event::Input(server, Input::Own(machine.life, Own::Timer)));
        }
    }

    fn poll_judges(&mut self, server: usize, now: Now) -> Option<()> {
        let stamp = tracing::enabled!(tracing::Level::TRACE).then(|| self.stamp(server));
        let is_owed = self.most_clocks_are_right() && !self.is_removed(server);
        let process = self.machines[server].process.as_mut()?;
        let outputs =
            process.poll_judges(now, unix_ms(self.now), |recall| self.sites.on_note(server, recall));
        let is_ready = process.node.is_ready(now);
        for (region, victim, seen) in process.sights.drain(..).filter(|_| is_owed) {
            self.insider.on_told(self.now, server, &region, [(victim, seen)]);
        }
        for output in outputs {
            trace!("{} finds {output:?}", stamp.as_deref().unwrap_or_default());
            if is_owed {
                self.insider.on_output(self.now, server, &output);
            }
            match (self.sabotage, output) {
                (Some(Sabotage::Forgetful), _) if !is_ready => {}
                (Some(Sabotage::SlowFindings), Output::Finding(it)) if it.seen.since(it.since) < ms(150) => {}
                (_, Output::Finding(finding)) => process.node.on_finding(now, finding),
                (_, Output::Unconfirmed(region, list)) => process.node.on_unconfirmed(now, region, list),
            }
        }
        Some(())
    }

    fn act(&mut self, server: usize, action: Action) -> Option<()> {
        match action {
            Action::Send { to, message } => self.send(server, self.number(&to), message),
            Action::Load { .. } if self.sabotage == Some(Sabotage::NoCatchUp) => {}
            Action::Load { to, range } => self.after_disk(server, Own::Loaded(to, range)),
            Action::Keep(write) => {
                self.machines[server].disk.unkept.push(write);
                self.after_disk(server, Own::Kept);
            }
            Action::Write(write) => {
                trace!(
                    "{} writes {:?}",
                    self.stamp(server),
                    (write.meta.tip(), write.meta.missing(), &write.slots)
                );
                for slot in write.slots.iter().filter(|slot| {
                    self.insider.chosen().next_back().is_none_or(|it| it.number() < slot.number())
                }) {
                    let entries =
                        || slot.entries().iter().map(|it| crate::trace::entry(it)).collect::<Vec<_>>();
                    debug!(
                        "{} has slot {}: {3:?} {2:?}",
                        self.stamp(server),
                        slot.number(),
                        slot.members(),
                        entries()
                    );
                }
                self.insider.on_write(self.now, server, &write);
                self.machines[server].disk.begin_write(write);
                self.after_disk(server, Own::Synced);
                self.strike_at_write(server);
            }
            Action::Publish(feed) => self.publish(server, feed),
            Action::Answer { up_to, feed } => self.answer(server, up_to, &feed),
            Action::Alarm(region, alarm) => self.machines[server].process.as_mut()?.set_alarm(&region, alarm),
            Action::Revision(revision) => self.on_revision(server, &revision),
            Action::Scribe(_) => unreachable!("the node keeps its scribe"),
            // Scripted sites have no normals.
            Action::Relearn(..) => {}
        }
        Some(())
    }

    fn after_disk(&mut self, server: usize, done: Own) {
        let machine = &self.machines[server];
        let takes = Duration::from_micros(self.rng.random_range(200..1500)) + machine.slowness_of_disk();
        self.agenda.add(self.now + takes, Event::Input(server, Input::Own(machine.life, done)));
    }

    pub(super) fn number(&self, name: &ServerName) -> usize {
        self.machines.iter().position(|machine| machine.name == *name).expect("a configured server")
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        self.network.carry(self.now, &self.machines, [from, to], message, &mut self.rng, |at, message| {
            self.agenda.add(at, Event::Input(to, Input::Message { from, message }));
        });
    }

    /// A machine that stood still must know it before it answers a read that came since.
    fn answer(&mut self, server: usize, up_to: Ticket, feed: &Arc<Feed>) {
        let asked = self.readers.last_asked(server, up_to).unwrap_or_default();
        let is_unaware = self.stops(server).any(|stop| asked < stop.start);
        if let Err(refusal) = self.readers.on_answer(self.now, server, up_to, feed) {
            self.insider.breach(Promise::Durable, self.now, format_args!("server {server}: {refusal}"));
        }
        self.show(server, feed, if is_unaware { self.lag(server) } else { Duration::ZERO });
    }

    fn publish(&mut self, server: usize, feed: Arc<Feed>) {
        debug!("{} says {}", self.stamp(server), String::from_utf8_lossy(feed.statuses().json()));
        let machine = &mut self.machines[server];
        machine.has_token &= !feed.is_confirmed();
        machine.process.as_mut().expect("it has just acted").on_feed(feed.clone());
        self.show(server, &feed, self.lag(server));
    }

    fn show(&mut self, server: usize, feed: &Feed, lag: Duration) {
        let (machine, roams) = (&mut self.machines[server], self.now < self.plan.run.end);
        if let Some(last) = machine.process.as_ref().and_then(|process| process.feed.as_ref())
            && let Err(refusal) =
                self.readers.on_feed(self.now, server, last, &mut machine.disk, roams, &mut self.rng)
        {
            self.insider.breach(Promise::Durable, self.now, format_args!("server {server}: {refusal}"));
        }
        if self.insider.on_feed(self.now, server, self.most_clocks_are_right().then_some(lag), feed) {
            self.insider.on_disks(self.now, &self.machines);
            // The hardest read for a server is one that begins just as another has shown a verdict.
            let shown = self.now + self.plan.delay() + Duration::from_micros(1);
            let other = self.rng.random_range(0..self.machines.len());
            self.ask(shown, other, Request::statuses(shown));
            self.strike_at_verdict();
            self.raid();
        }
    }
}
