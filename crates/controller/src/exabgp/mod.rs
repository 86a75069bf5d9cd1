//! Makes an ExaBGP look like `floodwatch bgp` to one controller.
//!
//! ExaBGP talks only to its own children, on their standard streams. The controller is not that child itself, because
//! ExaBGP would end its other outputs with every restart, and ExaBGP exits when a child dies six times in a minute.

mod commands;
mod process;
mod sessions;

use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_routes::{
    Change, Notice, PeerAddress, Receiver, Sender, Session, SessionState, Table, Tables, Target, Update,
    listen, split,
};
use tokio::net::UnixStream;
use tokio::time::{MissedTickBehavior, interval, timeout};

use self::commands::{Commands, Occasion};
use self::process::ExaBgp;
use crate::rules::EVERY_NEIGHBOR;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// ExaBGP can forget routes unseen, as when it reads its own file again.
const REPEAT_EVERY: Duration = Duration::from_secs(60);
/// A controller that takes no message for so long is paused, and must not keep ExaBGP's routes from being repeated.
const TAKES_WITHIN: Duration = Duration::from_secs(10);

struct Adapter {
    exabgp: ExaBgp,
    tables: Tables,
    commands: Commands,
    /// The neighbors for which ExaBGP has refused the last announcement.
    refused: BTreeSet<PeerAddress>,
    /// The targets to announce again, whenever there is nothing new.
    repeats: Vec<(Target, Occasion)>,
    controller: Option<Controller>,
}

struct Controller {
    updates: Receiver<Update>,
    notices: Sender<Notice>,
    last_number: Option<u64>,
    known_sessions: Vec<Session>,
}

/// Runs until ExaBGP closes standard input. A second controller is not greeted until the first has gone.
pub async fn run(socket: &Path) -> Result<()> {
    let listener = listen(socket).await?;
    let (exabgp, reading) = ExaBgp::attach();
    let mut adapter = Adapter {
        exabgp,
        tables: Tables::new(),
        commands: Commands::default(),
        refused: BTreeSet::new(),
        repeats: Vec::new(),
        controller: None,
    };
    let [mut ask, mut repeat] = [ASK_EVERY, REPEAT_EVERY].map(interval);
    ask.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let serving = async {
        loop {
            tokio::select! {
                biased;
                accepted = listener.accept(), if adapter.controller.is_none() => adapter.greet(accepted?.0).await,
                _ = ask.tick() => adapter.ask_about_sessions().await?,
                update = next_update(&mut adapter.controller) => match update {
                    Some(update) => adapter.obey(update).await?,
                    None => adapter.controller = None,
                },
                () = ready(()), if !adapter.repeats.is_empty() => adapter.repeat_one().await?,
                _ = repeat.tick() => adapter.repeat_all(Occasion::Reminder),
            }
        }
    };
    tokio::select! {
        ended = reading => ended,
        failed = serving => failed,
    }
}

/// None once the controller has gone, or must be dropped. Safe to cancel.
async fn next_update(controller: &mut Option<Controller>) -> Option<Update> {
    let Some(controller) = controller else { return pending().await };
    let update = controller.updates.receive().await.and_then(|update| {
        ensure!(update.iter().all(|update| update.follows(controller.last_number)), "an update is missing");
        Ok(update)
    });
    update.inspect_err(|error| tracing::warn!("dropped a controller: {error:#}")).ok()?
}

impl Adapter {
    async fn greet(&mut self, stream: UnixStream) {
        let (updates, notices) = split(stream);
        self.controller =
            Some(Controller { updates, notices, last_number: None, known_sessions: Vec::new() });
        self.notify(Notice::Hello { tables: self.tables.clone() }).await;
        self.report_sessions().await;
    }

    async fn notify(&mut self, notice: Notice) {
        if let Some(controller) = &mut self.controller
            && !matches!(timeout(TAKES_WITHIN, controller.notices.send(&notice)).await, Ok(Ok(())))
        {
            self.controller = None;
        }
    }

    /// An update is acknowledged once ExaBGP has read all of it.
    async fn obey(&mut self, update: Update) -> Result<()> {
        // New rules may change routes that are in force, and the lines for that depend on the sessions.
        if matches!(update, Update::Snapshot { .. }) && !self.tables.values().all(Table::is_empty) {
            self.ask_about_sessions().await?;
        }
        let number = update.number();
        let mut touched = match &update {
            Update::Snapshot { tables, .. } => {
                let targets =
                    BTreeSet::from_iter(self.tables.values().chain(tables.values()).flat_map(Table::targets));
                Vec::from_iter(targets.into_iter().map(|target| (target, Occasion::Change)))
            }
            Update::Difference { changes, .. } => Vec::from_iter(changes.iter().map(|change| match change {
                Change::Announce { route, .. } => (route.target(), Occasion::Change),
                Change::Withdraw { peer, target } => (*target, Occasion::Withdrawal(*peer)),
            })),
        };
        update.apply_to(&mut self.tables);
        // Withdrawals go first, so that no peer passes its prefix limit in between.
        touched.sort_by_key(|(target, _)| self.tables.values().any(|table| table.get(target).is_some()));
        for (target, occasion) in touched {
            self.send(target, occasion).await?;
        }
        if let Some(controller) = &mut self.controller {
            controller.last_number = Some(number);
        }
        self.report_sessions().await;
        self.notify(Notice::Acknowledged { number }).await;
        Ok(())
    }

    async fn send(&mut self, target: Target, occasion: Occasion) -> Result<()> {
        for command in self.commands.for_target(&self.tables, target, occasion) {
            // Sessions may end unseen during a stall, so the controller must count no route as announced.
            let is_taken = self.exabgp.tell(&command.to_string(), || self.controller = None).await?;
            if command.is_announcement && is_taken {
                self.refused.remove(&command.peer);
            } else if command.is_announcement && self.refused.insert(command.peer) {
                tracing::warn!("ExaBGP refused \"{command}\"");
            }
        }
        Ok(())
    }

    fn repeat_all(&mut self, occasion: Occasion) {
        let targets = BTreeSet::from_iter(self.tables.values().flat_map(Table::targets));
        self.repeats = targets.into_iter().map(|target| (target, occasion)).collect();
    }

    async fn repeat_one(&mut self) -> Result<()> {
        let Some((target, occasion)) = self.repeats.pop() else { return Ok(()) };
        self.send(target, occasion).await
    }

    async fn ask_about_sessions(&mut self) -> Result<()> {
        if self.exabgp.ask_about_sessions(|| self.controller = None).await? {
            self.repeat_all(Occasion::NewSession);
        }
        self.commands.neighbors = self.exabgp.neighbors();
        self.report_sessions().await;
        Ok(())
    }

    async fn report_sessions(&mut self) {
        self.refused.retain(|peer| self.tables.get(peer).is_some_and(|table| !table.is_empty()));
        let Some(controller) = &mut self.controller else { return };
        let session = |&peer: &PeerAddress| {
            let down = |reason: &str| SessionState::Down { reason: reason.into() };
            let state = match self.exabgp.families((peer != EVERY_NEIGHBOR).then(|| peer.ip())) {
                _ if self.refused.contains(&peer) => {
                    down("ExaBGP refused a route: does the neighbor's api section list the relay?")
                }
                Some(families) => SessionState::Established { families, sent_number: controller.last_number },
                None => down("ExaBGP has no BGP session up"),
            };
            Session { peer, state }
        };
        let sessions = Vec::from_iter(self.tables.keys().map(session));
        if sessions != controller.known_sessions {
            controller.known_sessions.clone_from(&sessions);
            self.notify(Notice::Sessions(sessions)).await;
        }
    }
}
