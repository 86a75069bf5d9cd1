//! Finds what was done about an attack, among the log's withdrawn routes and old orders.
//!
//! Each action has a row, which can rule it out without a look at its slot. A query reads the rows from the newest
//! back, until all earlier actions were over before its time.

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Entry, Key, PastAction, PastActions};
use ipnet::IpNet;

use crate::Store;
use crate::error::{Result, StoreError};
use crate::index::PastMark;
use crate::keys::{NEVER, leading_bits, overlap};

const ROWS_AT_ONCE: u64 = 4096;
const PLACE_BITS: u32 = 20;

#[derive(Clone, Copy)]
pub struct PastRow {
    /// When the last of all actions up to this one was over.
    latest: u64,
    from: u64,
    until: u64,
    /// As [`leading_bits`] gives them. An order with no prefix has length 0.
    prefix: (u64, u8),
    /// A Bloom filter of the attacks that it names.
    attacks: u64,
    slot: u64,
    entry: u64,
    place: u64,
}

impl PastRow {
    /// Advances the mark past it.
    pub fn next(mark: &mut PastMark, action: &PastAction, [slot, entry, place]: [u64; 3]) -> Self {
        let (from, until, prefix, attacks) = match action {
            PastAction::Route(route) => {
                let until = route.withdrawn_ms.unwrap_or_default();
                (route.since_ms.unwrap_or(until), until, Some(route.prefix), &route.attacks[..])
            }
            PastAction::Order(past) => {
                let order = &past.order;
                let ends = past.ended_ms.into_iter().chain(order.expires_ms).min();
                let lasts = order.kind == OrderKind::Pause || order.kind.announces();
                let until = ends.filter(|_| lasts).unwrap_or(order.given_ms).max(order.given_ms);
                (order.given_ms, until, order.prefix, order.attack.as_slice())
            }
        };
        let (from, until) = (from.0.min(NEVER), until.0.min(NEVER));
        *mark = PastMark { rows: mark.rows + 1, latest: mark.latest.max(until) };
        let (prefix, attacks) = (prefix.map_or((0, 0), leading_bits), attacks.iter().map(bits_of));
        let attacks = attacks.fold(0, |all, bits| all | bits);
        Self { latest: mark.latest, from, until, prefix, attacks, slot, entry, place }
    }

    pub fn columns(self) -> [u64; 7] {
        let Self { latest, from, until, prefix: (address, length), attacks, slot, entry, place } = self;
        let length_and_places = (u64::from(length) << PLACE_BITS | entry) << PLACE_BITS | place;
        [latest, from, until, address, attacks, slot, length_and_places]
    }

    fn of([latest, from, until, address, attacks, slot, rest]: [u64; 7]) -> Self {
        let field = |nth: u32| rest >> (nth * PLACE_BITS) & ((1 << PLACE_BITS) - 1);
        let prefix = (address, field(2) as u8);
        Self { latest, from, until, prefix, attacks, slot, entry: field(1), place: field(0) }
    }
}

fn bits_of(id: &AttackId) -> u64 {
    let hash = crc32fast::hash(id.to_string().as_bytes());
    1 << (hash % 48) | 1 << (hash / 48 % 48)
}

impl Store {
    /// Each past action that names the attack, or touched its victim between its begin and `until`, and a few others.
    /// The oldest first.
    pub fn past_of(&self, attack: &Attack, until: Option<UnixMs>) -> Result<Vec<PastAction>> {
        let first_slot = self.first_slot_of(attack)?;
        let (began, until) = (attack.began_ms.0, until.map_or(NEVER, |until| until.0));
        let (victim, bits) = (attack.victim.map(leading_bits), bits_of(&attack.id));
        self.past(first_slot, began, |row| {
            let touches = row.prefix.1 == 0 || victim.is_some_and(|victim| overlap(victim, row.prefix));
            let is_named = row.slot >= first_slot && row.attacks & bits == bits;
            touches && (is_named || row.until >= began && row.from <= until)
        })
    }

    /// In one pass, each past action that touched one of the `victims` from `since` or the attacks' first begin on, and a
    /// few others. No victim may lie inside another. The last of the attacks must be the first that was recorded.
    pub fn past_around(
        &self,
        attacks: &[Attack],
        victims: &[IpNet],
        since: UnixMs,
    ) -> Result<Vec<PastAction>> {
        if victims.is_empty() {
            return Ok(Vec::new());
        }
        let began = attacks.iter().fold(since, |least, it| least.min(it.began_ms));
        let mut victims = Vec::from_iter(victims.iter().copied().map(leading_bits));
        victims.sort_unstable();
        let first_slot = attacks.last().map_or(Ok(u64::MAX), |first| self.first_slot_of(first))?;
        self.past(first_slot, began.0, |row| {
            // No victim lies inside another, so one around the row comes just before it, and one inside it just after.
            let place = victims.partition_point(|victim| victim.0 < row.prefix.0);
            victims[place.saturating_sub(1)..].iter().take(2).any(|&victim| overlap(victim, row.prefix))
        })
    }

    /// The slot that began it. An attack that this disk lacks yet has no action that names it.
    fn first_slot_of(&self, attack: &Attack) -> Result<u64> {
        let index = &self.0.index;
        let begun = index.mark.lock().seqs.get(&attack.region).is_some_and(|&seq| attack.id.seq <= seq);
        let number = begun.then(|| index.number_of(&attack.region, Key::of(&attack.id))).transpose()?;
        let row = number.map(|number| index.begins.row(number).whole().ok_or_else(|| index.on_damage()));
        Ok(row.transpose()?.map_or(index.mark.lock().link.number, |[slot, ..]| slot))
    }

    /// Each past action that was over at one of these times, which are sorted.
    pub fn past_that_ended_at(&self, times: &[UnixMs]) -> Result<Vec<PastAction>> {
        let Some(first) = times.first() else { return Ok(Vec::new()) };
        self.past(u64::MAX, first.0.min(NEVER), |row| times.binary_search(&UnixMs(row.until)).is_ok())
    }

    /// Sieves at least the rows from that slot on, and those of actions that were not over before that time.
    fn past(&self, first_slot: u64, since: u64, sieve: impl Fn(&PastRow) -> bool) -> Result<Vec<PastAction>> {
        if !self.is_indexed() {
            return Err(StoreError::Incomplete);
        }
        let (index, lost) = (&self.0.index, self.lost());
        let mark = index.mark.lock().clone();
        if mark.holes.iter().any(|hole| hole.last >= first_slot && !hole.lies_in(&lost)) {
            return Err(StoreError::Incomplete);
        }
        let (mut found, mut end) = (Vec::new(), mark.past.rows);
        'rows: while end > 0 {
            let first = end.saturating_sub(ROWS_AT_ONCE);
            for row in index.past.rows(first, (end - first) as usize).into_iter().rev() {
                let row = PastRow::of(row.whole().ok_or_else(|| index.on_damage())?);
                if row.latest < since && row.slot < first_slot {
                    break 'rows;
                }
                found.extend(sieve(&row).then_some(row));
            }
            end = first;
        }
        found.reverse();
        let mut actions = Vec::with_capacity(found.len());
        for rows in found.chunk_by(|a, b| (a.slot, a.entry) == (b.slot, b.entry)) {
            let Some(batch) = self.past_entry(&rows[0])? else { continue };
            for row in rows {
                actions.push(batch.get(row.place as usize).map_err(|_| index.on_damage())?);
            }
        }
        Ok(actions)
    }

    /// None if no server has its slot.
    fn past_entry(&self, row: &PastRow) -> Result<Option<PastActions>> {
        let slot = match self.slot(row.slot) {
            Err(StoreError::Incomplete) if self.is_lost(row.slot) => return Ok(None),
            slot => slot?,
        };
        let batch = slot.entries().get(row.entry as usize).and_then(|bytes| Entry::past_in(bytes).ok()?);
        batch.map(Some).ok_or_else(|| self.0.index.on_damage())
    }
}
