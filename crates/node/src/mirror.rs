//! A ledger's feeds, made from its slots by a process that takes no part in deciding them. A hub has one for each zone.

use std::sync::Arc;

use floodwatch_ledger::{LedgerId, Link, Slot};
use floodwatch_model::attack::Unwatched;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Verdict;
use floodwatch_record::{BadBytes, Entry, State};

use crate::attacks::OpenAttacks;
use crate::cursor::Cursor;
use crate::feed::{Feed, Shared, ShownSlot, Tail};
use crate::publisher::Publisher;
use crate::status::{self, Reason};
use crate::unwatched;

#[derive(Default)]
pub struct Mirror {
    /// None until it has a slot.
    pub ledger: Option<LedgerId>,
    head: Link,
    state: State,
    publisher: Publisher,
}

impl Mirror {
    /// Goes on from the state after that slot. After an error nothing has changed.
    pub fn restore(&mut self, link: Link, state: &[u8]) -> Result<(), BadBytes> {
        (self.state, self.head) = (State::restore(state)?, link);
        *self.publisher.tail() = Tail::at(link, &self.state);
        Ok(())
    }

    pub fn head(&self) -> Link {
        self.head
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// The slot must follow the head. It gives the slot's verdicts. After an error nothing has changed.
    pub fn apply(&mut self, slot: &Slot) -> Result<Vec<Arc<Shared<Verdict>>>, BadBytes> {
        assert_eq!(slot.prev(), self.head, "a mirror has no gap");
        let entries: Vec<_> =
            slot.entries().iter().map(|bytes| Entry::decode(bytes)).collect::<Result<_, _>>()?;
        entries.iter().for_each(|entry| self.state.apply(entry));
        let shown = |entry: &Entry| entry.verdict().map(|record| Shared::new(record.to_verdict()));
        let entries: Vec<_> = entries.iter().map(shown).collect();
        let verdicts = entries.iter().flatten().cloned().collect();
        self.publisher.tail().push(ShownSlot { entries, slot: slot.clone() });
        self.head = slot.link();
        Ok(verdicts)
    }

    /// The status of a region for which nobody vouches.
    pub fn unvouched(&self, region: &RegionName, why: &str) -> RegionStatus {
        status::unconfirmed(region, self.state.region(region).is_alarm_open(), &Reason::Ledger(why.into()))
    }

    /// A feed with these statuses, if subscribers should be sent one now. Otherwise try again by [`Self::due`].
    pub fn publish(
        &mut self,
        now: Mono,
        regions: Vec<RegionStatus>,
        now_ms: UnixMs,
        is_confirmed: bool,
    ) -> Option<Arc<Feed>> {
        let statuses =
            Statuses { regions, now_ms, ledger: self.ledger.map(|id| id.to_string()), ..Statuses::default() };
        let feed =
            self.publisher.feed(now, statuses, self.ledger, is_confirmed, self.state.version().unwrap_or(0));
        self.publisher.admit(feed)
    }

    pub fn due(&self) -> Option<Mono> {
        self.publisher.due()
    }

    /// As the ledger holds them, with no size now.
    pub fn open_attacks(&self) -> Option<OpenAttacks> {
        let cursor = Cursor::after(self.ledger?, self.head);
        Some(OpenAttacks::of(cursor, &self.state))
    }

    pub fn unwatched(&self, topology: &Topology, now: UnixMs) -> Vec<Unwatched> {
        unwatched::gaps(topology, &self.state, now, |_| false)
    }
}

impl Feed {
    /// The same verdicts, with statuses that vouch for none of them.
    pub fn doubted(&self, why: &str) -> Self {
        let reason = Reason::Ledger(why.into());
        let doubt =
            |own: &RegionStatus| status::unconfirmed(&own.region, own.alarm_open == Some(true), &reason);
        let regions = self.statuses.regions.iter().map(doubt).collect();
        let statuses = self.statuses.with_regions(regions);
        Self { confirmed: false, tail: self.tail.clone(), statuses: Shared::new(statuses), ..*self }
    }

    pub fn made(&self) -> Mono {
        self.made
    }
}
