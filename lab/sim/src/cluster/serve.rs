//! Gives a server its inputs and carries out its actions, in place of the daemon's sockets and threads.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::Promise;
use floodwatch_ledger::{self as ledger, Standing};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Now;

use floodwatch_node::{Action, Feed, Message, Ticket};
use rand::Rng;
use tracing::{debug, trace};

use super::{Cluster, Event};
use crate::Sabotage;
use crate::fault::Harm;
use crate::machine::Input;
use crate::readers::Request;
use crate::time::ms;

/// How many reports a paused server's socket holds, with its other inputs.
const SOCKET_BUFFER: usize = 200;
/// Pages of history are short here, so that catching up needs several.
const PAGE: usize = 2;

impl Cluster {
    pub(super) fn deliver(&mut self, server: usize, input: Input) {
        let machine = &mut self.machines[server];
        let lost = match input {
            Input::Report(_) => machine.is_deaf() || machine.backlog.len() > SOCKET_BUFFER,
            Input::Request(_) => machine.suffers(Harm::Isolate),
            Input::Synced { life } | Input::Timer { life } => life != machine.life,
            Input::Message { .. } => false,
        };
        if lost || machine.process.is_none() {
            return self.refuse(server, input);
        }
        if machine.suffers(Harm::Pause) {
            return machine.backlog.push(input);
        }
        let now = machine.now(self.now);
        if self.give(server, now, input).is_some() {
            while let Some(action) = self.node(server).and_then(|node| node.poll(now)) {
                self.act(server, action);
            }
        }
        self.set_timer(server, now);
    }

    pub(super) fn refuse(&mut self, server: usize, input: Input) {
        if let Input::Request(request) = input {
            self.readers.on_refused(self.now, server, request);
        }
    }

    /// None if the node has nothing to do about it.
    fn give(&mut self, server: usize, now: Now, input: Input) -> Option<()> {
        let machine = &mut self.machines[server];
        let (deaf, sync_fails) = (machine.is_deaf(), machine.suffers(Harm::FailingSync));
        let process = machine.process.as_mut()?;
        match input {
            Input::Report(datagram) => {
                let finding = process.on_report(now, &datagram)?;
                self.on_finding(server, now, finding);
            }
            Input::Timer { .. } => {
                machine.timer.take_if(|due| *due <= self.now);
                let findings = process.on_timer(now, |note| {
                    if !deaf {
                        self.fleet.on_note(server, note)
                    }
                });
                findings.into_iter().for_each(|finding| self.on_finding(server, now, finding));
            }
            Input::Message { from, mut message } => {
                if let (Some(Sabotage::Ghosts), Message::Unrecorded(floods)) = (self.sabotage, &mut message) {
                    floods.iter_mut().for_each(|flood| flood.seen = now.wall);
                }
                let from = &self.plan.topology.servers()[from].name;
                process.knows(from).then(|| process.node.on_message(now, from, message))?;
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
            Input::Synced { .. } if sync_fails => self.crash(server),
            Input::Synced { .. } => {
                machine.disk.sync();
                process.node.on_synced();
                if process.node.standing() == Standing::Ready && mem::take(&mut machine.disk.harmed) {
                    self.insider.on_disks(self.now, &self.machines);
                }
                self.ambush(server);
                self.strike_at_write(server);
            }
        }
        Some(())
    }

    fn set_timer(&mut self, server: usize, now: Now) {
        let machine = &mut self.machines[server];
        let Some(process) = &machine.process else { return };
        let due = self.now + process.next_timer().since(now.mono).max(Duration::from_micros(1));
        if machine.timer.is_none_or(|timer| due < timer) {
            machine.timer = Some(due);
            self.agenda.add(due, Event::Input(server, Input::Timer { life: machine.life }));
        }
    }

    fn on_finding(&mut self, server: usize, now: Now, finding: Finding) {
        trace!("{} finds {finding:?}", self.stamp(server));
        self.insider.on_finding(server, &finding);
        let sabotage = self.sabotage;
        let Some(node) = self.node(server) else { return };
        match sabotage {
            Some(Sabotage::SlowFindings) if finding.seen.since(finding.since) < ms(150) => {}
            Some(Sabotage::Forgetful) if !node.is_ready(now) => {}
            _ => node.on_finding(now, finding),
        }
    }

    fn act(&mut self, server: usize, action: Action) {
        match action {
            Action::SendHistory { .. } if self.sabotage == Some(Sabotage::NoCatchUp) => {}
            Action::Send { to, message } => self.send(server, self.number(&to), message),
            Action::Broadcast(message) => {
                let peers = self.machines[server].process.as_ref().map_or(0, |p| p.topology.servers().len());
                (0..peers).filter(|&to| to != server).for_each(|to| self.send(server, to, message.clone()));
            }
            Action::SendHistory { to, region, after, limit } => {
                let page = self.machines[server].disk.store.page(&region, after, limit.min(PAGE));
                self.send(server, self.number(&to), Message::Ledger(ledger::Message::history(page)));
            }
            Action::Write(batch) => {
                trace!("{} writes {batch:?}", self.stamp(server));
                let machine = &mut self.machines[server];
                machine.disk.begin_write(batch);
                let takes =
                    Duration::from_micros(self.rng.random_range(200..1500)) + machine.slowness_of_disk();
                self.agenda.add(self.now + takes, Event::Input(server, Input::Synced { life: machine.life }));
                self.strike_at_write(server);
            }
            Action::Publish(feed) => self.publish(server, feed),
            Action::Answer { up_to, feed } => self.answer(server, up_to, &feed),
            Action::Relearn(_) => unreachable!("no operator is simulated"),
        }
    }

    fn number(&self, name: &ServerName) -> usize {
        self.machines.iter().position(|machine| machine.name == *name).expect("a configured server")
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        let [first, second] = self.network.carry(self.now, &self.machines, from, to, &mut self.rng);
        let copies =
            second.map(|arrives| (arrives, message.clone())).into_iter().chain(first.zip(Some(message)));
        copies.for_each(|(arrives, message)| {
            self.agenda.add(arrives, Event::Input(to, Input::Message { from, message }))
        });
    }

    fn answer(&mut self, server: usize, up_to: Ticket, feed: &Arc<Feed>) {
        if let Err(refusal) = self.readers.on_answer(self.now, server, up_to, feed) {
            self.insider.breach(Promise::Durable, self.now, format_args!("server {server}: {refusal}"));
        }
        self.stream(server, feed);
    }

    fn publish(&mut self, server: usize, feed: Arc<Feed>) {
        debug!("{} says {}", self.stamp(server), feed.statuses().json());
        self.stream(server, &feed);
        self.machines[server].process.as_mut().expect("it has just acted").feed = Some(feed);
    }

    fn stream(&mut self, server: usize, feed: &Arc<Feed>) {
        let clocks_are_right = self.clocks_are_right();
        let machine = &self.machines[server];
        self.readers.on_feed(
            self.now,
            server,
            feed,
            &machine.disk.store,
            self.now < self.plan.run.end,
            &mut self.rng,
        );
        if self.insider.on_feed(self.now, server, clocks_are_right, feed) {
            self.insider.on_disks(self.now, &self.machines);
            // The hardest read for a server is one that begins just as another has shown a verdict.
            let shown = self.now + self.plan.delay() + Duration::from_micros(1);
            let other = self.rng.random_range(0..self.machines.len());
            self.ask(shown, other, Request::statuses(shown));
            self.strike_at_verdict();
        }
    }
}
