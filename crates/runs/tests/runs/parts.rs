//! A region with two cells and a guard, and a ledger that takes whatever is folded on top of its head.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::ids::{CellId, GroupId, GuardId};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Boot, Curve, Incarnation, Owner, Receipt, Run, RunId, Size, Versions, Witness};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::topology::{Cell, Parts, Seat, Server, Topology};
use floodwatch_model::verdict::Verdict;
use floodwatch_record::folded::{FoldState, Victim};
use floodwatch_record::{End, Entry, RegionState, State};
use floodwatch_runs::{Context, FoldTime, Roster};

/// Every time in these tests is in milliseconds after this.
pub const START: UnixMs = UnixMs(1_800_000_000_000);
pub static REGION: LazyLock<RegionName> = LazyLock::new(|| "r".parse().unwrap());
pub static ROSTER: LazyLock<Roster> = LazyLock::new(|| Roster::new(topology(|_| {}), 1));
/// Two cells of 40 routers, and a guard of the first four.
pub static GROUPS: LazyLock<[GroupId; 3]> = LazyLock::new(|| {
    let cell = |name: &str| GroupId::Cell(CellId::first_named(&name.parse().unwrap()));
    [cell("a"), cell("b"), GroupId::Guard(GuardId::of(&[0, 1, 2, 3].map(VantageId)))]
});

/// It protects 10.0.0.0/8, and tolerates one liar in a group.
pub fn topology(change: impl FnOnce(&mut Parts)) -> Arc<Topology> {
    let cells = [("a", 0..40), ("b", 40..80)].map(|(name, routers)| Cell {
        name: name.parse().unwrap(),
        region: REGION.clone(),
        roster: routers.map(VantageId).map(Seat::new).collect(),
        judges: Vec::new(),
    });
    let mut parts = Parts {
        cluster: "test".parse().unwrap(),
        revision: 1,
        tolerance: Tolerance { share: 0.25, most: Some(1) },
        servers: vec![Server { name: "s".parse().unwrap(), domain: String::new(), member: true }],
        cells: cells.into(),
        collectors: Vec::new(),
        prefixes: list("10.0.0.0/8"),
    };
    change(&mut parts);
    Arc::new(parts.try_into().unwrap())
}

pub fn list(net: &str) -> Arc<PrefixList> {
    let guards = vec![(0..4).map(VantageId).collect()];
    let listing =
        Listing { net: net.parse().unwrap(), customer: Some("acme".into()), guards, ..Listing::default() };
    Arc::new(PrefixList::new(vec![listing]).unwrap())
}

pub fn date(ms: u64) -> UnixMs {
    UnixMs(START.0 + ms)
}

pub fn mono(ms: u64) -> Mono {
    Mono(Duration::from_millis(ms))
}

pub fn time(ms: u64) -> FoldTime {
    FoldTime { mono: mono(ms), best: date(ms), latest: Some(date(ms)) }
}

pub fn collector(number: usize, boot: u64) -> Incarnation {
    Incarnation { owner: Owner::Collector(CollectorId(number as u32)), boot: Boot(boot) }
}

/// The entrances report twice what is sure.
pub fn size(pps: u64) -> Size {
    Size { sure: Rate { pps, bps: 800 * pps }, reported: Rate { pps: 2 * pps, bps: 1600 * pps } }
}

/// An active run of a warm owner, with three witnesses.
pub fn run(id: RunId, group: usize, victim: Victim, vector: Vector, pps: u64, from: UnixMs) -> Run {
    let witness =
        |place| Witness { vantage: VantageId(40 * (group as u32 % 2) + place), pps, baseline_pps: 10 };
    Run {
        vectors: vector.into(),
        sizes: Curve::flat(size(pps)),
        routers: 3,
        witnesses: (0..3).map(witness).collect(),
        baseline: Some(Rate { pps: 30, bps: 24_000 }),
        judged_under: Versions { config: 1, maintenance: 0 },
        ..Run::new(id, GROUPS[group], victim, from)
    }
}

/// An attack, as a reader of the verdicts knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attack {
    pub id: AttackId,
    pub victim: Victim,
    pub within: Option<AttackId>,
    pub began_ms: i64,
    pub ended_ms: Option<i64>,
    pub was_open: bool,
    pub vectors: Vec<Vector>,
    pub peak_pps: u64,
    pub peak_reported_pps: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    pub id: u64,
    pub state: State,
    pub attacks: Vec<Attack>,
}

impl Ledger {
    pub fn region(&self) -> &RegionState {
        self.state.region(&REGION)
    }

    pub fn folds(&self) -> &FoldState {
        self.region().folds()
    }

    pub fn context<'a>(&'a self, roster: &'a Roster, time: FoldTime) -> Context<'a> {
        Context::new(&self.state, &REGION, roster, time)
    }

    pub fn receipt(&self, to: Incarnation, time: FoldTime) -> Receipt {
        let folds = self.folds();
        let time = time.latest.map(|_| time.best);
        Receipt {
            to,
            ledger: self.id,
            folds: folds.position().number,
            marks: folds.marks(to),
            time,
            wants_heartbeats: folds.waiting() > 0,
        }
    }

    pub fn reads_clear(&self) -> bool {
        !self.region().is_alarm_open() && self.folds().waiting() == 0
    }

    /// The entry goes through its stored form.
    pub fn apply(&mut self, entry: &Entry) {
        let entry = Entry::decode(&entry.encode()).unwrap();
        self.state.apply(&entry);
        if let Some(record) = entry.verdict() {
            self.read(record.to_verdict());
            // A search lists an ended attack as its end has it.
            for End { last, .. } in &record.ended {
                let place = self.attacks.binary_search_by(|attack| attack.id.cmp(&last.key.id(&REGION)));
                self.attacks[place.unwrap()].vectors.clone_from(&last.profile.vectors);
            }
        }
    }

    fn read(&mut self, verdict: Verdict) {
        let since_start = |date: UnixMs| {
            assert!(date.epoch() <= verdict.epoch, "a date is later than its verdict");
            date.0 as i64 - START.0 as i64
        };
        self.attacks.extend(verdict.began.iter().map(|began| Attack {
            id: began.id.clone(),
            victim: began.victim,
            within: began.within.clone(),
            began_ms: since_start(began.began_ms),
            ended_ms: None,
            was_open: true,
            vectors: began.vectors.clone(),
            peak_pps: began.pps,
            peak_reported_pps: began.reported_pps,
        }));
        for changed in &verdict.changed {
            let attack = self.open(&changed.id);
            assert!(
                attack.peak_pps <= changed.peak_pps && attack.peak_reported_pps <= changed.peak_reported_pps
            );
            (attack.peak_pps, attack.peak_reported_pps) = (changed.peak_pps, changed.peak_reported_pps);
            attack.vectors.clone_from(&changed.vectors);
        }
        for ended in &verdict.ended {
            let attack = self.open(&ended.id);
            (attack.peak_pps, attack.peak_reported_pps) = (ended.peak_pps, ended.peak_reported_pps);
            if let Some(began_ms) = ended.began_ms.map(since_start) {
                assert!(began_ms < std::mem::replace(&mut attack.began_ms, began_ms));
            }
            attack.ended_ms = Some(since_start(ended.ended_ms));
            attack.was_open = attack.id.seq < verdict.seq;
            assert!(Some(attack.began_ms) <= attack.ended_ms);
        }
    }

    fn open(&mut self, id: &AttackId) -> &mut Attack {
        let place = self.attacks.binary_search_by(|attack| attack.id.cmp(id)).unwrap();
        assert_eq!(self.attacks[place].ended_ms, None);
        &mut self.attacks[place]
    }
}
