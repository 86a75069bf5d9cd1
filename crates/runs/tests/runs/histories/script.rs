//! The traffic and the faults of one history.

use std::ops::Range;

use floodwatch_model::attack::Vector;
use floodwatch_record::folded::Victim;
use rand::prelude::*;

/// Each group has two owners: those of group `g` are `2g` and `2g + 1`.
pub const OWNERS: usize = 6;
/// No flood goes on, and no fault begins, after this.
pub const TRAFFIC_MS: u64 = 32_000;
/// How much calm a thinned owner needs.
pub const THINNED_CALM_MS: u64 = 8000;
const HOUR_MS: i64 = 3_600_000;

#[derive(Clone, Debug)]
pub struct Flood {
    pub victim: Victim,
    pub vector: Vector,
    pub group: usize,
    pub during_ms: Range<u64>,
    pub pps: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    /// As it was 10 s before the crash.
    Restored,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// No server runs.
    Outage,
    /// Half of the datagrams are lost, and the others come up to 1 s late, some twice.
    BadNetwork,
    /// The owner and the servers do not reach each other.
    CutOff(usize),
    /// The servers hear the owner, but it gets no receipt.
    Unanswered(usize),
    /// It hears none of its routers.
    Deaf(usize),
    /// It hears calm where its twin sees a thin flood.
    Dull(usize),
    /// It gets few of its routers' samples, so it needs a long calm for an end.
    Thinned(usize),
    /// A revision takes its group away, and another gives it back.
    Moved(usize),
    Down(usize, Disk),
    /// Its wall clock is off by so many milliseconds when it starts.
    Clock(usize, i64),
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: Kind,
    pub during_ms: Range<u64>,
}

/// The mistakes that a design of this kind invites. The harness makes each at the edge of the real code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    OneCloseEndsTheLeg,
    BootIsACounter,
    OneMarkOverRuns,
    RunSpansDeafness,
    StampsAreKept,
    HostAddsToItsCarpet,
}

#[derive(Clone, Debug, Default)]
pub struct Script {
    pub floods: Vec<Flood>,
    pub faults: Vec<Fault>,
    pub seed: u64,
    pub mistake: Option<Mistake>,
}

impl Script {
    pub fn has(&self, kind: Kind, now_ms: u64) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind && fault.during_ms.contains(&now_ms))
    }

    pub fn random(seed: u64, most_faults: usize) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut floods = Vec::new();
        for _ in 0..rng.random_range(1..8) {
            let from_ms = 100 * rng.random_range(10..280);
            let during_ms = from_ms..(from_ms + 100 * rng.random_range(1..90)).min(TRAFFIC_MS);
            let (victim, vector) = (
                *[HOST, HOST, CARPET].choose(rng).unwrap(),
                *[Vector::Syn, Vector::Ntp].choose(rng).unwrap(),
            );
            let groups: u8 = rng.random_range(1..8);
            for group in (0..3).filter(|group| groups >> group & 1 == 1) {
                let (during_ms, pps) = (during_ms.clone(), 1000 << rng.random_range(0..4));
                floods.push(Flood { victim: victim.parse().ok(), vector, group, during_ms, pps });
            }
        }
        let kinds = kinds(OWNERS);
        let faults = (0..rng.random_range(0..=most_faults)).map(|_| {
            let from_ms = 100 * rng.random_range(0..TRAFFIC_MS / 100);
            fault(*kinds.choose(rng).unwrap(), from_ms, 100 * rng.random_range(1..300))
        });
        Self { floods, faults: faults.collect(), seed, mistake: None }
    }
}

const HOST: &str = "10.0.0.7/32";
const CARPET: &str = "10.0.0.0/24";

/// The traffic on which every pair of faults is tried.
pub fn traffics() -> Vec<Vec<Flood>> {
    let flood = |victim: &str, vector, group, seconds: Range<u64>, pps| Flood {
        victim: victim.parse().ok(),
        vector,
        group,
        during_ms: 1000 * seconds.start..1000 * seconds.end,
        pps,
    };
    let syn = |group, seconds, pps| flood(HOST, Vector::Syn, group, seconds, pps);
    vec![
        // Pulses of three sizes through both cells.
        [0, 1]
            .into_iter()
            .flat_map(|cell| [syn(cell, 2..6, 4000), syn(cell, 9..10, 1000), syn(cell, 18..26, 2000)])
            .collect(),
        // A flood that changes its vector, and then moves to the other cell.
        vec![
            syn(0, 2..12, 1000),
            flood(HOST, Vector::Ntp, 0, 6..20, 2000),
            flood(HOST, Vector::Ntp, 1, 20..28, 2000),
        ],
        // A carpet, and a larger host in it that comes twice and outlasts it.
        vec![flood(CARPET, Vector::Syn, 0, 2..20, 1000), syn(0, 2..6, 8000), syn(0, 14..28, 8000)],
    ]
}

fn kinds(owners: usize) -> Vec<Kind> {
    let of_owner = |owner| {
        let plain =
            [Kind::CutOff, Kind::Unanswered, Kind::Deaf, Kind::Dull, Kind::Moved].map(|kind| kind(owner));
        let crashes = [Disk::Kept, Disk::Restored, Disk::Empty].map(|disk| Kind::Down(owner, disk));
        let clocks = [HOUR_MS, -HOUR_MS].map(|error_ms| Kind::Clock(owner, error_ms));
        plain.into_iter().chain(crashes).chain(clocks).chain([Kind::Outage, Kind::BadNetwork])
    };
    (0..owners).flat_map(of_owner).collect()
}

/// A clock is wrong from the first start, so that a later restart may find it right.
fn fault(kind: Kind, from_ms: u64, for_ms: u64) -> Fault {
    let start_ms = if matches!(kind, Kind::Clock(..)) { 0 } else { from_ms };
    Fault { kind, during_ms: start_ms..from_ms + for_ms }
}

/// Each kind of fault on the first cell's twins and on one owner of the other, from each of these times on.
pub fn faults(every_ms: usize) -> Vec<Fault> {
    let mut faults: Vec<Fault> = Vec::new();
    for kind in kinds(3) {
        if faults.iter().all(|fault| fault.kind != kind) {
            let starts = (1500..TRAFFIC_MS).step_by(every_ms);
            faults.extend(
                starts.flat_map(|from_ms| [1000, 7000, 30_000].map(|for_ms| fault(kind, from_ms, for_ms))),
            );
        }
    }
    faults
}
