//! A server's side of the runs: it takes batches, proposes folds, and answers the owners.
//!
//! Nothing here is agreed with other servers, apart from the log itself. Each proposes a fold of the batches that it has,
//! and one that was made from a stale state loses its slot.

mod handovers;
mod link_runs;
mod migration;
mod pace;
mod region;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, OwnerClock};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_record::{Entry, State};
use floodwatch_runs::{Roster, Write};

use self::link_runs::LinkRuns;
use self::pace::URGENT_BYTES;
pub(crate) use self::region::FoldedRegion;
use crate::clock::Time;
use crate::kept::Kept;
use crate::recorder::OfferedEntry;

/// So many fit the tick for which a greeting may hold the log's messages up.
const GREETING_BATCHES: usize = 128;
/// A second region's bulk joins a slot only up to this, which takes some 10 ms to fold. An urgent flood waits for the
/// round that is under way, and then for all that shares its own.
const SHARED_SLOT_BYTES: usize = 2 * URGENT_BYTES;

#[derive(Clone, Debug)]
pub(crate) struct Folding {
    /// Watched times alone are not worth a write beside the ledger's. If they are lost, a gap only reads longer.
    has_file: bool,
    me: Incarnation,
    clock: OwnerClock,
    pub roster: Roster,
    /// Those of the configuration, and those that have left it, whose attacks must still end.
    pub regions: BTreeMap<RegionName, FoldedRegion>,
}

impl Folding {
    pub(crate) fn new(
        now: Now,
        topology: Arc<Topology>,
        server: &ServerName,
        boot: Boot,
        kept: Kept,
    ) -> Self {
        let me = Incarnation { owner: Owner::Judge(JudgeId::of(server)), boot };
        let roster = Roster::new(topology.clone(), topology.version());
        let mut folding =
            Self { has_file: true, me, clock: OwnerClock::new(now), roster, regions: BTreeMap::new() };
        for (name, file) in kept.outboxes {
            let own = LinkRuns::new(me, folding.clock, now.mono, &file);
            folding.regions.insert(name.clone(), FoldedRegion::new(name, own));
        }
        for (name, flood) in kept.migrated.floods {
            let runs = migration::runs_of_kept(&folding.roster, &name, &flood);
            folding.region(now.mono, &name).own.put_all(now.mono, runs);
        }
        for (name, peaks) in kept.migrated.peaks {
            folding.region(now.mono, &name).takeover.keep_peaks(peaks);
        }
        folding
    }

    pub(crate) fn region(&mut self, now: Mono, name: &RegionName) -> &mut FoldedRegion {
        let new = || FoldedRegion::new(name.clone(), LinkRuns::new(self.me, self.clock, now, &[]));
        self.regions.entry(name.clone()).or_insert_with(new)
    }

    pub(crate) fn set_topology(
        &mut self,
        now: Mono,
        topology: Arc<Topology>,
        since: UnixMs,
        ended_at: Option<UnixMs>,
    ) {
        let next = self.roster.followed_by(since, ended_at, topology.clone(), topology.version());
        let before = std::mem::replace(&mut self.roster, next);
        let collectors = before.topology().collectors().iter();
        let doubted: Vec<_> = collectors
            .filter(|old| !self.roster.keeps_keys_of(old))
            .map(|old| Owner::Collector(old.id))
            .collect();
        for name in topology.regions() {
            self.region(now, name);
        }
        for (name, region) in &mut self.regions {
            region.links.set_cells(&topology, name);
            let staying = BTreeSet::from_iter(topology.cells_of(name).map(|cell| &cell.name));
            if before.topology().cells_of(name).any(|cell| !staying.contains(&cell.name)) {
                region.cell_left_at = Some(now);
            }
            region.is_judged_here = topology
                .cells_of(name)
                .flat_map(|cell| &cell.judges)
                .any(|it| Owner::Judge(JudgeId::of(it)) == self.me.owner);
            if !region.is_judged_here {
                region.own.abandon_victims(now);
            }
            region.inbox.forget(|sender| doubted.contains(&sender.owner));
        }
    }

    /// The folds that are due, the most urgent region first. Those that do not fit stay due for the next slot.
    pub(crate) fn propose(&mut self, state: &State, time: Time, room_bytes: usize) -> Vec<OfferedEntry> {
        let mut regions: Vec<_> = self.regions.values_mut().collect();
        regions.sort_by_cached_key(|region| std::cmp::Reverse(region.precedence(state, time.mono)));
        let (mut entries, mut used_bytes) = (Vec::new(), 0);
        for region in regions {
            let is_limited = !entries.is_empty() && !region.precedence(state, time.mono).0;
            let most_bytes = if is_limited { room_bytes.min(SHARED_SLOT_BYTES) } else { room_bytes };
            if let Some(fold) =
                region.propose(state, &self.roster, time, most_bytes.saturating_sub(used_bytes))
            {
                let entry = OfferedEntry::from(Entry::Folded(fold.into()));
                used_bytes += entry.bytes.len();
                entries.push(entry);
            }
        }
        entries
    }

    /// What a peer that is back must hear before it has a quorum. Otherwise it would date a flood that goes on by the
    /// runs of the cells that it hears itself.
    pub(crate) fn greeting(&self, state: &State) -> Vec<RunsPage> {
        let pages = self.regions.iter().flat_map(|(name, region)| {
            let batches = region.inbox.new_batches(state.region(name).folds());
            batches.map(|batch| RunsPage { region: name.clone(), news: News::Batch(batch.clone()) })
        });
        pages.take(GREETING_BATCHES).collect()
    }

    /// When a fold is next due, as of the last call of [`Self::propose`].
    pub(crate) fn next_turn(&self, now: Mono) -> Option<Mono> {
        self.regions.values().filter_map(|region| region.pace.next_turn()).filter(|&turn| turn > now).min()
    }

    /// What must be written to the file of the judges' own outboxes.
    pub(crate) fn take_write(&mut self, now: Mono) -> Option<Write> {
        let outboxes = || self.regions.values().map(|region| &region.own.outbox);
        let has_runs = outboxes().any(|outbox| outbox.runs().len() > 0);
        // The old file has the only copy of its peaks, until the open attacks have become runs.
        if !(has_runs || self.has_file) || self.regions.values().any(|region| region.takeover.has_peaks()) {
            return None;
        }
        let mut due = outboxes().filter(|outbox| outbox.is_write_due(now)).peekable();
        due.peek()?;
        let can_append = self.has_file && due.all(|outbox| outbox.can_append());
        self.has_file = has_runs;
        let outboxes = self.regions.iter_mut().map(|(name, region)| (name, &mut region.own.outbox));
        if can_append && has_runs {
            let due = outboxes.filter(|(_, outbox)| outbox.is_write_due(now));
            return Some(Write::Append(Kept::pieces(
                due.map(|(name, outbox)| (name, outbox.next_frame(now))),
            )));
        }
        let file = Kept::file(outboxes.map(|(name, outbox)| (name, outbox.whole_file(now))));
        Some(Write::Replace(if has_runs { file } else { Vec::new() }))
    }
}
