//! What one server knows of the unconfirmed floods. It does no I/O, and reads no clock.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::{NO_VICTIM, UnconfirmedSighting};
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::rows::{GAP, Number, Row, Rows};

const KEPT_FOR: Duration = Duration::from_secs(30 * 86_400);
const COUNTED_FOR: Duration = Duration::from_secs(86_400);
/// Ten for each router of the largest network, however many lie. A place with its row takes some 400 bytes.
const PLACES: usize = 100_000;
/// Most attacks are unconfirmed for their first moments. So a flood is kept only if no attack has taken its place in
/// this time: the longest window of samples, and the time to record it.
const TRIAL: Duration = Duration::from_secs(10);
/// About 100 KB.
const ROWS_PER_COPY: usize = 2_000;

pub struct History {
    /// Drawn at each start, since the rows' numbers begin again.
    boot: u64,
    kept: Rows,
    /// The new floods that judges have told it of, and since when each has been on trial.
    on_trial: BTreeMap<(RegionName, IpNet), (UnixMs, Row)>,
    /// When the attacks that have just ended were last seen. Judges repeat a sighting for seconds after that.
    attacked_until: BTreeMap<(RegionName, IpNet), UnixMs>,
}

/// How far another server's rows, or the file, have been copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    boot: u64,
    number: Number,
}

#[derive(Serialize, Deserialize)]
pub struct Changes {
    pub rows: Vec<Row>,
    pub up_to: Mark,
}

impl Changes {
    /// Roughly, as they are sent.
    pub fn bytes(&self) -> usize {
        50 * self.rows.len()
    }
}

/// How far one peer's rows have been copied.
#[derive(Default)]
pub struct Progress {
    mark: Mark,
    /// Rows come in the order of their changes. So after as many as there is room for, only those are left that have
    /// changed since the pass began. A liar's never end.
    rows_in_pass: usize,
    had_all: bool,
}

impl Progress {
    pub fn begin_pass(&mut self) {
        (self.rows_in_pass, self.had_all) = (0, false);
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn advance(&mut self, history: &Mutex<History>, Changes { rows, up_to }: Changes) {
        if up_to.boot != self.mark.boot {
            self.begin_pass();
        }
        rows.iter().for_each(|row| history.lock().add_copy(row));
        self.rows_in_pass += rows.len();
        (self.mark, self.had_all) = (up_to, rows.len() < ROWS_PER_COPY);
    }

    pub fn is_complete(&self) -> bool {
        self.had_all || self.rows_in_pass >= PLACES
    }
}

/// The order of a list, and a place in it.
pub type Rank = (UnixMs, RegionName, IpNet);

impl History {
    pub fn new(boot: u64) -> Self {
        Self {
            boot,
            kept: Rows::with_room(PLACES),
            on_trial: BTreeMap::new(),
            attacked_until: BTreeMap::new(),
        }
    }

    pub fn on_sightings(
        &mut self,
        now: UnixMs,
        region: &RegionName,
        prefixes: &PrefixList,
        sightings: Vec<UnconfirmedSighting>,
    ) {
        for sighting in sightings {
            let UnconfirmedSighting { victim, entrances, reported, first_seen_at, last_seen_at, .. } =
                sighting;
            let last_seen_at = last_seen_at.min(now);
            let listed = prefixes.longest(victim).filter(|_| victim != NO_VICTIM);
            let row = Row {
                region: region.clone(),
                victim,
                customer: listed.and_then(|prefix| prefix.customer.clone()),
                first_seen_at: first_seen_at.min(last_seen_at),
                last_seen_at,
                entrances,
                main_entrances: sighting.main_entrances,
                vectors: sighting.vectors,
                peak: reported,
                confirmed_until: None,
                awaited_at: (now.since(last_seen_at) > GAP).then_some(now),
            };
            self.on_own(now, row);
        }
    }

    fn on_own(&mut self, now: UnixMs, row: Row) {
        if self.kept.has_one_touching(&row) {
            return self.kept.add(&row);
        }
        let trial =
            self.on_trial.entry((row.region.clone(), row.victim)).or_insert_with(|| (now, row.clone()));
        match trial.1.touches(&row) {
            true => trial.1.merge(&row),
            false => self.kept.add(&std::mem::replace(trial, (now, row)).1),
        }
    }

    /// Drops the floods on trial that have become attacks. `open` has the last to begin first.
    pub fn on_attacks<'a>(&mut self, open: impl Iterator<Item = (&'a RegionName, IpNet, UnixMs)>) {
        let Some(earliest) = self.on_trial.values().map(|(_, row)| row.first_seen_at).min() else { return };
        let mut recent = Vec::new();
        for (region, victim, began) in open {
            // An older attack stands only for its own victim, since a flood inside or around that may be a new one.
            self.on_trial.remove(&(region.clone(), victim));
            recent.extend((began + TRIAL >= earliest).then_some((region, victim)));
        }
        let victims = BTreeSet::from_iter(recent);
        self.on_trial.retain(|(region, victim), _| {
            let mut around = std::iter::successors(Some(*victim), IpNet::supernet);
            // A prefix comes just before what it contains.
            let next = victims.range((region, *victim)..).next();
            let has_one_inside = next.is_some_and(|(own, net)| *own == region && victim.contains(net));
            let has_any = || victims.iter().any(|(own, _)| *own == region);
            let is_explained = if *victim == NO_VICTIM { has_any() } else { has_one_inside };
            !is_explained && !around.any(|net| victims.contains(&(region, net)))
        });
    }

    /// For an attack that may be recorded after the trial of its first moments, or even after its end.
    pub fn on_recorded(&mut self, region: &RegionName, victim: IpNet, began: UnixMs) {
        let is_its_onset =
            |row: &Row| began <= row.first_seen_at + TRIAL && row.last_seen_at <= began + TRIAL;
        let key = (region.clone(), victim);
        self.on_trial.extract_if(key.clone()..=key, |_, (_, row)| is_its_onset(row)).for_each(drop);
        for row in
            Vec::from_iter(self.kept.overlapping(region, victim).filter(|row| is_its_onset(row)).cloned())
        {
            self.kept.add(&Row { confirmed_until: Some(row.last_seen_at), ..row });
        }
    }

    /// What was seen of its victim up to its end was that attack.
    pub fn on_ended(&mut self, region: &RegionName, victim: IpNet, ended: UnixMs) {
        self.attacked_until.insert((region.clone(), victim), ended);
    }

    pub fn end_trials(&mut self, now: UnixMs) {
        self.on_trial.retain(|key, (_, row)| {
            self.attacked_until.get(key).is_none_or(|&ended| ended + GAP < row.last_seen_at)
        });
        self.attacked_until.retain(|_, ended| now.since(*ended) < 2 * TRIAL);
        for (_, (_, row)) in
            self.on_trial.extract_if(.., |_, (since, _)| now.since(*since).max(since.since(now)) >= TRIAL)
        {
            self.kept.add(&row);
        }
    }

    /// `now` must be the time by a majority of the members, since one wrong clock would forget everything.
    pub fn expire(&mut self, now: UnixMs) {
        self.kept.forget_before(now - KEPT_FOR);
    }

    /// Takes a row from the file or from another server.
    pub fn add_copy(&mut self, row: &Row) {
        self.kept.add(row);
    }

    pub fn changes_for_peer(&self, after: Mark) -> Changes {
        self.changes(after, ROWS_PER_COPY)
    }

    pub fn changes(&self, after: Mark, most: usize) -> Changes {
        let mut up_to =
            Mark { boot: self.boot, number: if after.boot == self.boot { after.number } else { 0 } };
        let mut rows = Vec::new();
        for (number, row) in self.kept.after(up_to.number).take(most) {
            rows.push(row.clone());
            up_to.number = number;
        }
        Changes { rows, up_to }
    }

    /// The last to begin first.
    pub fn search(&self, before: Option<&Rank>, most: usize, is_wanted: impl Fn(&Row) -> bool) -> Vec<Row> {
        fn rank(row: &Row) -> (UnixMs, &RegionName, IpNet) {
            (row.first_seen_at, &row.region, row.victim)
        }
        // Another server may have ended the trial of the same flood already.
        let on_trial =
            self.on_trial.values().map(|(_, row)| row).filter(|row| !self.kept.has_one_touching(row));
        let all = self.kept.after(0).map(|(_, row)| row).chain(on_trial);
        let is_before =
            |row: &&Row| before.is_none_or(|(at, region, victim)| rank(row) < (*at, region, *victim));
        let mut found: Vec<_> =
            all.filter(is_before).filter(|row| !row.is_confirmed() && is_wanted(row)).collect();
        found.sort_by_key(|row| Reverse(rank(row)));
        found.into_iter().take(most).cloned().collect()
    }

    /// How many floods each router has shown lately.
    pub fn recent_counts(&self, now: UnixMs) -> HashMap<VantageId, u32> {
        self.kept.counts_since(now - COUNTED_FOR)
    }
}
