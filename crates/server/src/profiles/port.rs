//! The thread that exchanges evidence with the senders, on the report port.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_daemon::sealed;
use floodwatch_evidence::subscriber::Senders;
use floodwatch_evidence::wire::{BURST_PAGES, Item, Request, STAMP_LIFE};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::{DropReason, Envelope, Kind};
use floodwatch_udp::{Origin, Port};
use parking_lot::Mutex;

use super::Profiles;

const SECOND: Duration = Duration::from_secs(1);

pub enum Event {
    /// Its tag is right for this key.
    Datagram(SenderKey, Origin, Vec<u8>),
    /// There are requests to send.
    Wake,
    /// Ask every collector.
    Explain(IpAddr),
}

/// Where the readers of the port leave datagrams. No sender can take more of the queue, or of the thread, than its budget.
pub struct Inlet {
    events: SyncSender<Event>,
    allowances: Mutex<Allowances>,
}

struct Allowances {
    senders: Arc<Senders>,
    second_began: Instant,
    left: HashMap<Sender, u32>,
}

impl Inlet {
    pub(super) fn new(events: SyncSender<Event>, senders: Arc<Senders>) -> Self {
        let allowances = Allowances { senders, second_began: Instant::now(), left: HashMap::new() };
        Self { events, allowances: allowances.into() }
    }

    pub(super) fn reconfigure(&self, senders: Arc<Senders>) {
        let _former = std::mem::replace(&mut self.allowances.lock().senders, senders);
    }

    pub(super) fn senders(&self) -> Arc<Senders> {
        self.allowances.lock().senders.clone()
    }

    /// Never waits.
    pub fn queue(&self, key: SenderKey, origin: Origin, datagram: &[u8]) -> Result<(), DropReason> {
        self.allowances.lock().spend(Instant::now(), key.sender)?;
        self.events.try_send(Event::Datagram(key, origin, datagram.into())).or(Err(DropReason::Excess))
    }

    /// The answers come as [`Profiles::explained`].
    pub fn ask_to_explain(&self, address: IpAddr) {
        _ = self.events.try_send(Event::Explain(address));
    }

    pub fn wake(&self) {
        _ = self.events.try_send(Event::Wake);
    }
}

impl Allowances {
    fn spend(&mut self, now: Instant, sender: Sender) -> Result<(), DropReason> {
        if now >= self.second_began + SECOND {
            self.second_began = now;
            self.left.clear();
        }
        let left = self
            .left
            .entry(sender)
            .or_insert_with(|| 2 * (self.senders.pages_per_s(sender) as u32 + BURST_PAGES));
        left.checked_sub(1).map(|less| *left = less).ok_or(DropReason::Excess)
    }
}

/// The way back to each sender. Only a datagram that is fresh, and newer than any before it, can change that. So nobody
/// can replay one to aim requests at a third party.
#[derive(Default)]
struct Contacts(HashMap<Sender, Contact>);

struct Contact {
    key: SenderKey,
    origin: Origin,
    stamp: UnixMs,
}

impl Contacts {
    fn admit(&mut self, now: Now, contact: Contact) -> Option<()> {
        (now.wall - STAMP_LIFE..now.wall + STAMP_LIFE).contains(&contact.stamp).then_some(())?;
        if self.0.get(&contact.key.sender).is_none_or(|known| contact.stamp > known.stamp) {
            self.0.insert(contact.key.sender, contact);
        }
        Some(())
    }

    /// A request repeats the sender's own last stamp, by which the sender knows that it is fresh.
    fn send(&self, port: &Port, sender: Sender, requests: &[Request]) {
        if let Some(Contact { key, origin, stamp }) = self.0.get(&sender) {
            port.answer(
                origin,
                &sealed::seal(sealed::header(Kind::EvidenceRequests, *stamp, 0), key, &requests),
            );
        }
    }
}

impl Profiles {
    pub fn start_thread(self: &Arc<Self>, port: Arc<Port>, events: Receiver<Event>) -> io::Result<()> {
        let own = self.clone();
        thread::Builder::new().name("evidence".into()).spawn(move || own.serve(&port, &events)).map(drop)
    }

    fn serve(&self, port: &Port, events: &Receiver<Event>) {
        crate::priority::give_way();
        let (mut contacts, mut due) = (Contacts::default(), Mono::default());
        loop {
            let (event, now) = (events.recv_timeout(due.since(self.clock.now().mono)), self.clock.now());
            match event {
                Ok(Event::Datagram(key, origin, bytes)) => {
                    _ = self.take(now, (port, &mut contacts), key, origin, &bytes)
                }
                Ok(Event::Explain(address)) => {
                    let collectors = contacts.0.keys().filter(|it| matches!(it, Sender::Collector(_)));
                    collectors.for_each(|&to| contacts.send(port, to, &[Request::Explain(address)]));
                }
                Ok(Event::Wake) | Err(_) => due = now.mono,
            }
            if now.mono >= due {
                due = now.mono + self.subscriber.lock().poll(now, |to, page| contacts.send(port, to, &page));
            }
        }
    }

    fn take(
        &self,
        now: Now,
        (port, contacts): (&Port, &mut Contacts),
        key: SenderKey,
        origin: Origin,
        bytes: &[u8],
    ) -> Option<()> {
        let envelope = Envelope::parse(bytes).ok()?;
        let items: Vec<Item> = sealed::open(&envelope, Kind::Evidence, &key)?;
        contacts.admit(now, Contact { key, origin, stamp: envelope.header.stamp })?;
        for item in &items {
            // A lone vantage has no tracker, and may lie.
            if let (Item::Explained(address, group), Sender::Collector(_)) = (item, envelope.sender) {
                _ = self.explained.send((*address, group.clone()));
            }
        }
        if self
            .subscriber
            .lock()
            .on_items(now, envelope.sender, items, |to, page| contacts.send(port, to, &page))
        {
            self.answered.notify_waiters();
        }
        Some(())
    }
}

#[cfg(test)]
#[test]
fn a_sender_that_passes_its_budget_takes_nothing_from_another() {
    use floodwatch_config::{ClusterFile, parse_toml};
    use floodwatch_model::names::VantageId;

    let cluster = "name = 'a'\nrevision = 1\ncell = [{ name = 'c', region = 'r', vantages = '1-8' }]
        server = [{ name = 's', member = true, reports = '127.0.0.1:1', peer = '127.0.0.1:2', api = 'http://127.0.0.1:3' }]";
    let senders = Senders::of(parse_toml::<ClusterFile>(cluster).unwrap().topology().unwrap().into());
    let ([liar, honest], began) = ([1, 2].map(|it| Sender::Vantage(VantageId(it))), Instant::now());
    let most = 2 * (senders.pages_per_s(liar) as usize + BURST_PAGES as usize);
    let mut allowances = Allowances { senders: senders.into(), second_began: began, left: HashMap::new() };
    assert_eq!((0..100_000).filter(|_| allowances.spend(began, liar).is_ok()).count(), most);
    assert!(allowances.spend(began, honest).is_ok() && allowances.spend(began + SECOND, liar).is_ok());
}
