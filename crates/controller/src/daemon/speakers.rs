//! The connections to the BGP speakers.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use floodwatch_routes::{Notice, SPEAKER_SOCKET, Update, split};
use tokio::net::UnixStream;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::rules::Speaker;

const CONNECT_EVERY: Duration = Duration::from_millis(100);
const GREETS_WITHIN: Duration = Duration::from_secs(1);

/// The channels are short, since the plan sends a speaker no more until it has answered.
pub struct Speakers {
    state_dir: PathBuf,
    connections: BTreeMap<Speaker, Connection>,
    event_sender: UnboundedSender<(Speaker, Event)>,
    events: UnboundedReceiver<(Speaker, Event)>,
}

struct Connection {
    updates: Option<UnboundedSender<Update>>,
    _task: AbortOnDropHandle<()>,
}

enum Event {
    /// Each connection has its own channel, so no update that was made for one reaches the next.
    Connected(UnboundedSender<Update>),
    Notice(Notice),
    Down(String),
}

impl Speakers {
    pub fn new(state_dir: PathBuf) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        Self { state_dir, connections: BTreeMap::new(), event_sender, events }
    }

    pub fn has_unlinked_speaker(&self) -> bool {
        !self.connections.contains_key(&Speaker::Own) && self.state_dir.join(SPEAKER_SOCKET).exists()
    }

    /// Keeps a connection to each of these, and to no other.
    pub fn keep<'a>(&mut self, speakers: impl Iterator<Item = &'a Speaker> + Clone) {
        self.connections.retain(|known, _| speakers.clone().any(|speaker| speaker == known));
        for speaker in speakers {
            if !self.connections.contains_key(speaker) {
                let socket = match speaker {
                    Speaker::Own => self.state_dir.join(SPEAKER_SOCKET),
                    Speaker::ExaBgp(socket) => socket.clone(),
                };
                let task = tokio::spawn(stay_connected(speaker.clone(), socket, self.event_sender.clone()));
                self.connections.insert(
                    speaker.clone(),
                    Connection { updates: None, _task: AbortOnDropHandle::new(task) },
                );
            }
        }
    }

    /// If the connection has ended, the plan hears of that next.
    pub fn send(&self, speaker: &Speaker, update: Update) {
        if let Some(updates) =
            self.connections.get(speaker).and_then(|connection| connection.updates.as_ref())
        {
            _ = updates.send(update);
        }
    }

    /// A speaker's message, or why there is no connection to it. Safe to cancel.
    pub async fn next(&mut self) -> (Speaker, Result<Notice, String>) {
        loop {
            let (speaker, event) = self.events.recv().await.expect("this holds a sender");
            let Some(connection) = self.connections.get_mut(&speaker) else { continue };
            match event {
                Event::Connected(updates) => connection.updates = Some(updates),
                Event::Notice(notice) => return (speaker, Ok(notice)),
                Event::Down(why) => return (speaker, Err(why)),
            }
        }
    }
}

async fn stay_connected(speaker: Speaker, socket: PathBuf, events: UnboundedSender<(Speaker, Event)>) {
    let mut trouble = None;
    let mut tell = |event: Event| {
        let why = if let Event::Down(why) = &event { Some(why.clone()) } else { None };
        if why.is_none() || why != trouble {
            why.iter().for_each(|why| tracing::warn!("{why}"));
            _ = events.send((speaker.clone(), event));
        }
        trouble = why;
    };
    loop {
        let Err(error) = converse(&speaker, &socket, &mut tell).await;
        tell(Event::Down(format!("{error:#}")));
        sleep(CONNECT_EVERY).await;
    }
}

async fn converse(
    speaker: &Speaker,
    socket: &Path,
    tell: &mut impl FnMut(Event),
) -> Result<std::convert::Infallible> {
    let (program, if_silent) = match speaker {
        Speaker::Own => ("`floodwatch bgp`", ""),
        Speaker::ExaBgp(_) => (
            "ExaBGP",
            ": it hangs, or it serves another controller, or its `floodwatch exabgp-relay` is of an earlier release \
             and must be ended",
        ),
    };
    let stream = UnixStream::connect(socket).await;
    let stream =
        stream.with_context(|| format!("cannot reach {}: is {program} running?", socket.display()))?;
    let ((mut receiver, mut sender), (updates, mut queue)) = (split(stream), mpsc::unbounded_channel());
    let mut notice = match timeout(GREETS_WITHIN, receiver.receive()).await {
        Ok(greeting) => greeting?,
        Err(_) => {
            tell(Event::Down(format!("{program} does not answer at {}{if_silent}", socket.display())));
            receiver.receive().await?
        }
    };
    tell(Event::Connected(updates));
    let hearing = async {
        while let Some(heard) = notice {
            tell(Event::Notice(heard));
            notice = receiver.receive().await?;
        }
        anyhow::Ok(())
    };
    let sending = async {
        while let Some(update) = queue.recv().await {
            sender.send(&update).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        outcome = hearing => outcome?,
        outcome = sending => outcome?,
    }
    bail!("{program} has hung up")
}
