//! The reporting loop. It never waits for a disk or a name server: those have threads of their own.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_config::{Address, VantageFile};
use floodwatch_detect::{Reporter, phase_of};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, TICK};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::SignalFd;
use tracing::warn;

use crate::clock::Clock;
use crate::health::{Health, State};
use crate::judges::Judges;
use crate::proof::Proof;
use crate::source::Source;
use crate::state::Saved;
use crate::timeline::Timeline;

/// Under load, traffic gathers for this long between reads, since waking for each packet costs more than it.
const GATHER: Duration = Duration::from_micros(500);
const CHORES_EVERY: Duration = Duration::from_millis(1500);
const SAVE_EVERY: Duration = Duration::from_secs(30);
const RESOLVE_EVERY: Duration = Duration::from_secs(10);

struct Daemon<S> {
    source: S,
    clock: Clock,
    timeline: Timeline,
    reporter: Reporter,
    proof: Proof,
    judges: Judges,
    addresses: Receiver<(usize, SocketAddr)>,
    vantage: VantageId,
    saver: SyncSender<Saved>,
    next_save: Mono,
    next_chores: Mono,
    health: Health,
}

/// Runs until SIGTERM or SIGINT.
pub fn run(file: VantageFile, state: PathBuf, source: impl Source) -> Result<()> {
    // Before any thread starts, so that all of them inherit the mask.
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let stop = SignalFd::new(&signals)?;

    let (vantage, judges) = (file.key.vantage, file.judges.len());
    let clock = Clock::new(phase_of(vantage));
    let saved = Saved::load(&state, vantage)?;
    saved.save(&state).context("the baseline needs a writable place: set one with --state")?;
    let (saver, saver_thread) = spawn_saver(state);
    let now = clock.now();
    let mut daemon = Daemon {
        source,
        clock,
        timeline: Timeline::new(now),
        reporter: Reporter::new(vantage, judges, phase_of(vantage), saved.baseline),
        proof: Proof::default(),
        judges: Judges::new(file.key, judges),
        addresses: spawn_resolvers(file.judges),
        vantage,
        saver,
        next_save: now,
        next_chores: now + CHORES_EVERY,
        health: Health::default(),
    };
    while daemon.turn(&stop)? {}
    daemon.saver.send(daemon.to_save()).context("cannot save the baseline")?;
    drop(daemon);
    saver_thread.join().ok().context("cannot save the baseline")?
}

impl<S: Source> Daemon<S> {
    /// Reads, reports and waits. Says whether to go on.
    fn turn(&mut self, stop: &SignalFd) -> Result<bool> {
        let began = self.clock.read();
        let mut now = began;
        let more = loop {
            let more = self.source.read(now, &mut self.timeline).context("cannot read traffic")?;
            if !more || now.since(began) > GATHER {
                break more;
            }
            now = self.clock.now();
        };
        self.addresses.try_iter().for_each(|(judge, address)| self.judges.set_address(judge, address));
        self.report(now);
        if now >= self.next_chores {
            self.do_chores(now);
        }
        let go_on = self.wait(now, stop)?;
        if !more {
            thread::sleep((began + GATHER).since(self.clock.now()));
        }
        Ok(go_on)
    }

    fn report(&mut self, now: Mono) {
        while let Some(slot) = self.timeline.next_slot(now) {
            self.health.on_slot(now, &slot);
            slot.counters.iter().for_each(|counters| self.proof.on_slot(counters));
            let end = self.clock.stamp(slot.end);
            let outgoing = self.reporter.on_slot(end, slot.counters.as_ref());
            if let Some(mut outgoing) = outgoing.filter(|_| now.since(slot.end) < LEASE) {
                self.proof.qualify(&mut outgoing.report);
                self.judges.send(&outgoing);
            }
        }
    }

    fn do_chores(&mut self, now: Mono) {
        self.next_chores = now + CHORES_EVERY;
        let state = self.to_save();
        self.health.check(match state.baseline {
            _ if !self.proof.has_had_traffic => State::Unproven,
            _ if self.reporter.traffic_has_vanished() => State::Vanished,
            Some(_) => State::Reporting,
            None => State::Learning,
        });
        self.health.log_problems(now, || [self.source.take_drops(), self.judges.take_trouble()]);
        if now >= self.next_save && state.baseline.is_some() && self.saver.try_send(state).is_ok() {
            self.next_save = now + SAVE_EVERY;
        }
    }

    fn to_save(&self) -> Saved {
        Saved { vantage: self.vantage, baseline: self.reporter.baseline() }
    }

    /// Sleeps until there is traffic or a slot may be complete, and takes notes meanwhile.
    fn wait(&mut self, now: Mono, stop: &SignalFd) -> Result<bool> {
        let until = self.timeline.next_timer().unwrap_or(now + TICK);
        let sockets = [stop.as_fd(), self.source.as_fd()].into_iter().chain(self.judges.sockets());
        let mut polled: Vec<_> = sockets.map(|socket| PollFd::new(socket, PollFlags::POLLIN)).collect();
        match ppoll(&mut polled, Some(until.since(self.clock.now()).into()), None) {
            Err(Errno::EINTR) => return Ok(true),
            result => result.context("cannot wait for traffic")?,
        };
        let is_ready = |socket: &PollFd| socket.any() == Some(true);
        let stopping = is_ready(&polled[0]);
        if polled[2..].iter().any(is_ready) {
            self.judges.receive(|judge, note| self.reporter.on_note(judge, note));
        }
        Ok(!stopping)
    }
}

/// The thread ends with the outcome of the last save.
fn spawn_saver(path: PathBuf) -> (SyncSender<Saved>, JoinHandle<Result<()>>) {
    let (sender, states) = mpsc::sync_channel::<Saved>(1);
    let save = move |_, state: Saved| state.save(&path).inspect_err(|error| warn!("{error:#}"));
    (sender, thread::spawn(move || states.into_iter().fold(Ok(()), save)))
}

/// A thread for each judge, so that a name that does not resolve delays no other. It keeps looking a name up,
/// since a replaced server may keep its name.
fn spawn_resolvers(judges: Vec<Address>) -> Receiver<(usize, SocketAddr)> {
    let (sender, addresses) = mpsc::sync_channel(judges.len());
    for (judge, name) in judges.into_iter().enumerate() {
        let sender = sender.clone();
        thread::spawn(move || {
            loop {
                match name.resolve().map(|address| sender.send((judge, address))) {
                    Ok(Ok(())) => {}
                    Ok(Err(_daemon_stopped)) => return,
                    Err(error) => warn!("cannot resolve {name}: {error}"),
                }
                thread::sleep(RESOLVE_EVERY);
            }
        });
    }
    addresses
}
