//! The thread that exchanges telemetry with the senders, on the report port.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::{io, thread};

use floodwatch_daemon::sealed;
use floodwatch_judge::ReplayWindow;
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{Envelope, Header, Kind};
use floodwatch_telemetry::wire::{Request, STAMP_LIFE};
use floodwatch_udp::{Origin, Port};

use super::Telemetry;

pub enum Event {
    /// Its tag is right for this key.
    Datagram(SenderKey, Origin, Vec<u8>),
    /// A reader waits for the senders to be asked.
    Wanted,
}

/// The way back to each sender. Only a datagram that is fresh and new can change it, so nobody can replay one to aim
/// requests at a third party.
#[derive(Default)]
pub(super) struct Contacts(HashMap<Sender, Contact>);

struct Contact {
    key: SenderKey,
    origin: Origin,
    stamp: UnixMs,
    window: ReplayWindow,
}

impl Contacts {
    fn admit(&mut self, now: Now, key: SenderKey, origin: Origin, header: &Header) -> Option<()> {
        let stamp =
            Some(header.stamp).filter(|it| (now.wall - STAMP_LIFE..now.wall + STAMP_LIFE).contains(it))?;
        let new = || Contact { key: key.clone(), origin, stamp, window: ReplayWindow::default() };
        let contact = self.0.entry(key.sender).or_insert_with(new);
        contact.window.admit(now.mono, header, Budget::MOST.per_second() / 4).ok()?;
        if stamp >= contact.stamp {
            (contact.key, contact.origin, contact.stamp) = (key, origin, stamp);
        }
        Some(())
    }

    pub fn heard_lately(&mut self, now: Now) -> Vec<Sender> {
        self.0.retain(|_, contact| now.wall.since(contact.stamp) < STAMP_LIFE);
        self.0.keys().copied().collect()
    }

    /// A request repeats the sender's own last stamp, by which the sender knows that it is fresh.
    fn send(&self, now: Now, port: &Port, sender: Sender, requests: &[Request]) {
        if let Some(Contact { key, origin, stamp, .. }) =
            self.0.get(&sender).filter(|it| now.wall.since(it.stamp) < STAMP_LIFE)
        {
            port.answer(origin, &sealed::seal(sealed::header(Kind::Requests, *stamp, 0), key, &requests));
        }
    }
}

impl Telemetry {
    pub fn start_thread(self: &Arc<Self>, port: Arc<Port>, events: Receiver<Event>) -> io::Result<()> {
        let own = self.clone();
        thread::Builder::new().name("telemetry".into()).spawn(move || own.serve(&port, &events)).map(drop)
    }

    fn serve(&self, port: &Port, events: &Receiver<Event>) {
        let mut due = Mono::default();
        loop {
            let (event, now) = (events.recv_timeout(due.since(self.clock.now().mono)), self.clock.now());
            match event {
                Ok(Event::Datagram(key, origin, bytes)) => _ = self.take(now, port, key, origin, &bytes),
                Ok(Event::Wanted) | Err(_) => due = now.mono,
            }
            if now.mono >= due {
                let send = |sender, page: Vec<_>| self.contacts.lock().send(now, port, sender, &page);
                due = now.mono + self.subscriber.lock().request(now.mono, send);
            }
        }
    }

    fn take(&self, now: Now, port: &Port, key: SenderKey, origin: Origin, bytes: &[u8]) -> Option<()> {
        let envelope = Envelope::parse(bytes).ok()?;
        let items = sealed::open(&envelope, Kind::Telemetry, &key)?;
        self.contacts.lock().admit(now, key, origin, &envelope.header)?;
        let answers = self.subscriber.lock().on_items(now, envelope.sender, items);
        answers.for_each(|page| self.contacts.lock().send(now, port, envelope.sender, &page));
        Some(())
    }
}
