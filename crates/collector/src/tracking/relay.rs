//! The samples of a cell that are weighed in its judges: all of them, or those of the guards that span cells.
//!
//! The readers do this work, since it is small and constant for each sample.

use floodwatch_model::time::{LEASE, Mono, Now};
use floodwatch_model::wire::{self, DropReason, Header, Kind, links};
use floodwatch_relay::{Outgoing, Ring, Sender, SenderSettings};
use floodwatch_stream::Stream;
use floodwatch_stream::chance::mix;
use parking_lot::MutexGuard;

use super::cell::TrackedCell;
use super::{Collector, Uplinks};

pub(super) struct Relay {
    pub sender: Sender,
    /// It is empty between turns, and keeps its memory.
    stream: Stream,
    next_reminder: Mono,
}

impl Relay {
    /// `seed` must be secret, and drawn anew for each.
    fn new(now: Mono, cell: &TrackedCell, seed: u64) -> Self {
        let settings = SenderSettings {
            routers: cell.plan.routers.clone(),
            owners: cell.plan.judges.len(),
            pages_per_s: cell.spare_per_s,
            boot: mix(seed, !seed),
            seed,
        };
        let mut sender = Sender::new(now, settings);
        if cell.is_in_lockstep {
            sender.stop_rounding();
        }
        Self { sender, stream: Stream::default(), next_reminder: now }
    }
}

impl Collector {
    /// Relays what has been read, unless another thread is at that.
    pub(super) fn relay(&self, clock: impl Fn() -> Now, cell: &TrackedCell, send: &mut impl Uplinks) {
        let Some(mut relay) = cell.relay.try_lock() else { return };
        let Some(sender) = self.write_records(clock().mono, cell, &mut relay) else { return };
        let (now, judges, buffer) = (clock(), &cell.plan.judges, &mut [0; wire::MAX_LEN]);
        sender.charge(now.mono, std::mem::take(&mut cell.channel.lock().spent));
        // Judges that take no relayed pages must still get the links.
        let may_carry =
            cell.plan.routers.len() == 1 && cell.weigher.is_none() && sender.is_acknowledged(now.mono);
        let mut send = |mut kind, Outgoing { owners, body, is_urgent }: Outgoing| {
            let (room, mut len) = (&mut buffer[wire::HEADER_LEN..], 0);
            let fits = links::MOST_CARRIED + body.len() <= wire::MAX_BODY;
            if may_carry && kind == Kind::Relayed && owners.len() == judges.len() && fits {
                kind = Kind::RelayedWithLinks;
                len = cell
                    .feeds
                    .lock()
                    .with_contents(now.mono, |links, contents| links.write_carried(contents, room));
            }
            room[len..][..body.len()].copy_from_slice(body);
            let mut channel = cell.channel.lock();
            let header = Header { is_urgent, ..channel.header(kind, now) };
            let datagram = header.seal_in_place(&channel.key, buffer, len + body.len());
            drop(channel);
            match owners.len() == judges.len() {
                true => send(judges, datagram),
                false => owners.iter().for_each(|&owner| send(&judges[owner..=owner], datagram)),
            }
        };
        if sender.is_recalled() {
            sender.answer_recalls(now.mono, &mut self.ring(), cell.plan.id, |owner, body| {
                send(Kind::Recalled, Outgoing { owners: &[owner], body, is_urgent: false })
            });
        }
        sender.poll(now.mono, |page| send(Kind::Relayed, page));
    }

    /// None if the cell relays nothing, or is reading a backlog.
    fn write_records<'a>(
        &self,
        now: Mono,
        cell: &TrackedCell,
        relay: &'a mut Option<Relay>,
    ) -> Option<&'a mut Sender> {
        let mut feeds = cell.feeds.lock();
        if !feeds.is_relayed() || feeds.stall.is_catching_up(now) {
            return None;
        }
        let Relay { sender, stream, next_reminder } = relay.get_or_insert_with(|| {
            let seed = self.draw_seed();
            Relay::new(feeds.relayed_since().unwrap_or(now), cell, seed)
        });
        feeds.hand_to_relay(now, stream);
        sender.set_list(feeds.as_of(now, feeds.list));
        drop(feeds);
        sender.take(now, stream, |at, page| self.ring().push(cell.plan.id, at, page));
        if now >= *next_reminder {
            *next_reminder = now + LEASE;
            self.ring()
                .unweighed_age(now, cell.plan.id)
                .into_iter()
                .for_each(|age| sender.tell_of_unweighed(age));
        }
        Some(sender)
    }

    /// Puts all that has been read into the ring, for a relay that may not go on.
    pub(super) fn wind_up_relay(&self, now: Mono, cell: &TrackedCell) {
        let relay = &mut *cell.relay.lock();
        cell.feeds.lock().stall.give_up();
        self.write_records(now, cell, relay);
        relay.iter_mut().for_each(|it| it.sender.flush(|at, page| self.ring().push(cell.plan.id, at, page)));
    }

    /// The pages of the last hours. A shell keeps them on its disk by doing the ring's chores. Relaying waits while this
    /// is held.
    pub fn ring(&self) -> MutexGuard<'_, Ring> {
        self.ring.lock()
    }
}

impl TrackedCell {
    /// Gives the relay's sender, with the place of a judge among its owners.
    pub fn with_sender(
        &self,
        judge: usize,
        work: impl FnOnce(&mut Sender, usize) -> Result<(), DropReason>,
    ) -> Result<(), DropReason> {
        let (mut relay, owner) = (self.relay.lock(), self.plan.judges.iter().position(|&it| it == judge));
        let (relay, owner) = relay.as_mut().zip(owner).ok_or(DropReason::UnknownKey)?;
        work(&mut relay.sender, owner)
    }
}
