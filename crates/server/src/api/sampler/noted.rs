//! The open attacks as they were last noted, and which of them must be put together again.
//!
//! That takes microseconds for each, so it is done only for those whose verdicts, runs or sizes have changed, for the
//! largest, and for a few hundred others in turn. The rest cost a glance at a short row.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use floodwatch_evidence::subscriber::LARGEST;
use floodwatch_judge::{AttackEntrances, Entrances};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Size, VectorSet};
use floodwatch_model::time::UnixMs;
use floodwatch_node::{Difference, OpenAttacks};
use floodwatch_record::folded::Victim;
use ipnet::IpNet;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

/// About as many as have their sizes sent in a second. With no more victims, each sample has them all.
const IN_TURN: usize = 350;

#[derive(Default)]
pub struct Noted {
    /// With the version of the configuration.
    last: Option<(Arc<OpenAttacks>, u64)>,
    /// A victim has one attack in each region that its flood enters.
    rows: BTreeMap<Victim, SmallVec<[Row; 1]>>,
    entrances: HashMap<RegionName, Entrances>,
    largest: Vec<Victim>,
    /// The last victim to have had its turn.
    turn: Option<Victim>,
}

struct Row {
    id: AttackId,
    began: UnixMs,
    size: Size,
    peak_bps: u64,
    vectors: VectorSet,
    entrances: AttackEntrances,
    /// The numbers of its active runs. Another owner's run of the same number only costs a needless look.
    runs: SmallVec<[u64; 2]>,
}

pub struct Sample {
    /// Whether it follows no other, and so has every open attack.
    pub is_first: bool,
    /// It has all of a victim's attacks or none, and both the largest attacks and those that were so before.
    pub changed: Vec<Attack>,
    pub ended: Vec<AttackId>,
}

impl Noted {
    /// `complete` is given each attack before it is noted.
    pub fn go_on_to(
        &mut self,
        open: Arc<OpenAttacks>,
        version: u64,
        complete: impl Fn(&mut Attack),
    ) -> Sample {
        if self.last.as_ref().is_some_and(|(last, _)| last.cursor().ledger() != open.cursor().ledger()) {
            *self = Self::default();
        }
        let last = self.last.replace((open.clone(), version));
        let mut sample = Sample { is_first: last.is_none(), changed: Vec::new(), ended: Vec::new() };
        let mut due = self.follow_verdicts(last.as_ref().map(|(last, _)| &**last), &open, &mut sample.ended);
        match last {
            Some((last, last_version))
                if last_version == version && last.sizes().senders() == open.sizes().senders() =>
            {
                due.extend(self.sized(&last, &open));
                due.extend(self.next_in_turn());
            }
            _ => due.extend(self.rows.keys()),
        }
        due.extend(std::mem::take(&mut self.largest));
        for &victim in &due {
            self.renew(victim, &open, &complete, &mut sample.changed);
        }
        self.largest = self.find_largest();
        for victim in BTreeSet::from_iter(self.largest.iter().copied()).difference(&due) {
            self.renew(*victim, &open, &complete, &mut sample.changed);
        }
        sample
    }

    /// Adds and removes rows. Returns the victims that the ledger has news of.
    fn follow_verdicts(
        &mut self,
        last: Option<&OpenAttacks>,
        open: &OpenAttacks,
        ended: &mut Vec<AttackId>,
    ) -> BTreeSet<Victim> {
        let mut due = Vec::new();
        open.for_each_difference(last, |region, difference| match difference {
            Difference::Runs(victim) => due.push(victim),
            Difference::Open(key, victim) => {
                let (id, rows) = (key.id(region), self.rows.entry(victim).or_default());
                if rows.iter().all(|row| row.id != id) {
                    rows.push(Row::new(id));
                }
                due.push(victim);
            }
            Difference::Ended(key, victim) => {
                let (id, rows) = (key.id(region), self.rows.entry(victim).or_default());
                if let Some(row) = rows.iter().position(|row| row.id == id).map(|place| rows.remove(place)) {
                    self.entrances.entry(region.clone()).or_default().remove(&row.entrances);
                }
                if rows.is_empty() {
                    self.rows.remove(&victim);
                }
                ended.push(id);
                due.push(victim);
            }
        });
        BTreeSet::from_iter(due)
    }

    /// The victims whose sizes have come from their owners lately, or had at the last sample.
    fn sized(&self, last: &OpenAttacks, open: &OpenAttacks) -> impl Iterator<Item = Victim> + use<'_> {
        let numbers = FxHashSet::from_iter(last.sizes().run_numbers().chain(open.sizes().run_numbers()));
        let is_sized = move |row: &Row| row.runs.iter().any(|number| numbers.contains(number));
        self.rows.iter().filter(move |(_, rows)| rows.iter().any(&is_sized)).map(|(&victim, _)| victim)
    }

    /// Some things change with no news of an attack: whether its routers are heard, and whether its chart has room.
    fn next_in_turn(&mut self) -> Vec<Victim> {
        let later = self.rows.range((self.turn.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let next = Vec::from_iter(later.chain(&self.rows).map(|(&victim, _)| victim).take(IN_TURN));
        self.turn = next.last().copied();
        next
    }

    fn find_largest(&self) -> Vec<Victim> {
        let mut ranked = Vec::from_iter(self.all().map(|(victim, row)| (Reverse(row.peak_bps), victim)));
        if ranked.len() > LARGEST {
            ranked.select_nth_unstable(LARGEST);
        }
        ranked.into_iter().take(LARGEST).map(|(_, victim)| victim).collect()
    }

    fn renew(
        &mut self,
        victim: Victim,
        open: &OpenAttacks,
        complete: impl Fn(&mut Attack),
        to: &mut Vec<Attack>,
    ) {
        for row in self.rows.get_mut(&victim).into_iter().flatten() {
            let mut attack = open.get(&row.id).expect("the rows follow the list");
            complete(&mut attack);
            let entrances = AttackEntrances::of(&attack);
            if entrances != row.entrances {
                let all = self.entrances.entry(attack.region.clone()).or_default();
                all.remove(&row.entrances);
                all.add(&entrances);
            }
            *row = Row {
                id: attack.id.clone(),
                began: attack.began_ms,
                size: attack.size(),
                peak_bps: attack.peak_bps,
                vectors: attack.vectors.iter().copied().collect(),
                entrances,
                runs: open.active_runs(&attack.region, victim).map(|id| id.number).collect(),
            };
            to.push(attack);
        }
    }

    fn all(&self) -> impl Iterator<Item = (Victim, &Row)> + Clone {
        self.rows.iter().flat_map(|(&victim, rows)| rows.iter().map(move |row| (victim, row)))
    }

    pub fn is_open(&self, id: &AttackId) -> bool {
        self.last.as_ref().is_some_and(|(open, _)| open.has(id))
    }

    pub fn entrances(&self) -> &HashMap<RegionName, Entrances> {
        &self.entrances
    }

    /// Each with its attack's date.
    pub fn victims(&self) -> impl Iterator<Item = (&RegionName, IpNet, UnixMs)> + Clone {
        self.all().filter_map(|(victim, row)| Some((&row.id.region, victim?, row.began)))
    }

    pub fn sizes(&self) -> impl Iterator<Item = (&RegionName, Size, VectorSet)> {
        self.all().map(|(_, row)| (&row.id.region, row.size, row.vectors))
    }
}

impl Row {
    fn new(id: AttackId) -> Self {
        let (began, size, peak_bps, vectors, entrances, runs) = Default::default();
        Self { id, began, size, peak_bps, vectors, entrances, runs }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_ledger::{LedgerId, Link};
    use floodwatch_model::attack::{Basis, Rate};
    use floodwatch_model::time::Epoch;
    use floodwatch_model::verdict::Ruling;
    use floodwatch_node::Cursor;
    use floodwatch_record::{Begin, Change, End, Entry, Key, Profile, Record, State};

    use super::*;

    fn victim(number: u32) -> Victim {
        Some(std::net::IpAddr::from(std::net::Ipv4Addr::from_bits(number)).into())
    }

    fn profile(bps: u64) -> Profile {
        Profile { peak: Rate { pps: 1, bps }, ..Profile::default() }
    }

    fn verdict(seq: u64) -> Record {
        let (began, changed, ended, summary) = Default::default();
        let region = "r0".parse().unwrap();
        Record { region, seq, epoch: Epoch(seq), status: Ruling::Attack, began, changed, ended, summary }
    }

    #[test]
    fn a_sample_has_what_verdicts_have_changed_and_otherwise_as_few_attacks_however_many_are_open() {
        let (mut state, mut noted) = (State::default(), Noted::default());
        let mut sample = |record: Option<Record>| {
            record.into_iter().for_each(|record| state.apply(&Entry::Verdict(record)));
            let open = OpenAttacks::of(Cursor::after(LedgerId([1; 16]), Link::default()), &state);
            let sample = noted.go_on_to(open.into(), 1, |_| {});
            (sample, noted.victims().count())
        };
        let begin = |number| Begin {
            victim: victim(number),
            customer: None,
            basis: Basis::Cell,
            is_slow: false,
            began: UnixMs(1),
            profile: profile(number.into()),
            within: None,
        };
        let (first, _) = sample(Some(Record { began: (1..=7000).map(begin).collect(), ..verdict(1) }));
        assert_eq!((first.is_first, first.changed.len()), (true, 7000));

        let change =
            |place| Change { key: Key { seq: 1, place }, victim: victim(place), profile: profile(5000) };
        let ended = vec![End { last: change(7000), began: None, ended: UnixMs(2), calm_until: UnixMs(2) }];
        let (second, count) = sample(Some(Record { changed: vec![change(3000)], ended, ..verdict(2) }));
        let has = |number| second.changed.iter().any(|attack| attack.victim == victim(number));
        assert!(has(3000) && has(7000 - LARGEST as u32) && !has(4000));
        assert_eq!((second.ended, count), (vec!["r0-1-7000".parse().unwrap()], 6999));

        let idle = Vec::from_iter((0..20).map(|_| sample(None).0.changed));
        assert!(idle.iter().all(|changed| changed.len() <= IN_TURN + LARGEST));
        assert_eq!(BTreeSet::from_iter(idle.iter().flatten().map(|attack| &attack.id)).len(), 6999);
    }
}
