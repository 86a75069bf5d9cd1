//! A stale owner beside a current one, and alone.

use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Hearing, Period, Run, Watch, Weights};
use floodwatch_model::time::{TICK_MS, UnixMs};
use floodwatch_record::{Entry, Revision, Schedule, Window};
use rayon::prelude::*;

use crate::bench::Bench;
use crate::parts::{GROUPS, date, topology};

const HOST: &str = "10.0.0.7/32";
const CARPET: &str = "10.0.0.0/24";
const CURRENT: usize = 0;
const STALE: usize = 1;
const REVISED_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Staleness {
    Baselines,
    /// It has not heard that the victim's floor was raised.
    Floor,
    /// It has since.
    FormerFloor,
    /// Nor has the server that folds.
    ServersFloor,
    /// It starts inside a carpet.
    Onset,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    staleness: Staleness,
    from_ms: u64,
    until_ms: u64,
    /// The stale owner is cut off until then.
    back_ms: u64,
    /// The other stops for good then.
    death_ms: u64,
    /// What it says of its watch.
    footing: fn(Watch) -> Watch,
}

fn stories() -> Vec<Story> {
    let mut all = Vec::new();
    use Staleness::*;
    for staleness in [Baselines, Floor, FormerFloor, ServersFloor, Onset] {
        for (from_ms, length_ms) in [(10_000, 500), (11_300, 4000), (59_000, 25_000)] {
            for back_ms in [0, from_ms + 1500, from_ms + length_ms + 9000] {
                let (until_ms, footing) = (from_ms + length_ms, |it| it);
                all.push(Story { staleness, from_ms, until_ms, back_ms, death_ms: u64::MAX, footing });
            }
        }
    }
    all
}

/// Version 2 of the configuration, which the server that folds may miss.
fn revise_floor(bench: &mut Bench, floor_pps: u64, is_taken: bool) {
    let limits = Limits { floor_pps: Some(floor_pps), ..Limits::default() };
    let row = Listing { net: "10.0.0.0/8".parse().unwrap(), limits, ..Listing::default() };
    let next = topology(|parts| parts.prefixes = PrefixList::new(vec![row]).unwrap().into());
    let revision = Revision { number: 2, digest: [2; 32], members: Default::default() };
    bench.ledger.apply(&Entry::Configured(revision.into(), date(bench.now_ms)));
    if is_taken {
        bench.revise(date(bench.now_ms), next, 2);
    }
}

impl Story {
    fn run_of_stale_owner(self, bench: &mut Bench) -> Run {
        let mut run = bench.draft(STALE, 0, HOST, 1000);
        let weights = vec![Weights { lately: 1024, at_peak: 1024 }; 3];
        run.hearing = Hearing {
            weights,
            listened_ms: if self.staleness == Staleness::Onset { 0 } else { 9000 },
            had_old_baselines: self.staleness == Staleness::Baselines,
            first_config: (self.staleness == Staleness::FormerFloor).then_some(1),
            ..Hearing::default()
        };
        run.judged_under.config =
            if matches!(self.staleness, Staleness::Floor | Staleness::ServersFloor) { 1 } else { 2 };
        bench.put(run)
    }

    /// Also gives when the host's attack was first on record.
    fn play(self) -> (Bench, Option<u64>) {
        let GroupId::Cell(cell) = GROUPS[0] else { unreachable!() };
        let (mut bench, mut stale, mut shown_ms) = (Bench::new(), None, None);
        while bench.now_ms < self.until_ms + 25_000 {
            let now_ms = bench.now_ms;
            if now_ms == REVISED_MS {
                revise_floor(&mut bench, 1 << 30, self.staleness != Staleness::ServersFloor);
            }
            // A third owner follows it, so that the current one stays idle. It is too early for an alias.
            if now_ms == 6000 && self.staleness == Staleness::Onset {
                let mut carpet = bench.draft(2, 1, CARPET, 9000);
                carpet.judged_under.config = 2;
                bench.put(carpet);
            }
            stale = stale.or_else(|| (now_ms == self.from_ms).then(|| self.run_of_stale_owner(&mut bench)));
            stale.iter().filter(|_| now_ms == self.until_ms + 2000).for_each(|run| bench.close(run));
            let period = Period {
                from: date(now_ms) - std::time::Duration::from_millis(TICK_MS),
                until: date(now_ms),
            };
            let watch =
                Watch { is_current: true, ..Watch::new(cell, period, 1 + u64::from(now_ms > REVISED_MS)) };
            bench.senders[CURRENT].outbox.watch((self.footing)(watch));
            bench.senders[CURRENT].is_cut_off = now_ms >= self.death_ms;
            bench.senders[STALE].is_cut_off = now_ms < self.back_ms;
            bench.tick();
            shown_ms = shown_ms.or((!bench.dates(HOST).is_empty()).then_some(now_ms));
        }
        (bench, shown_ms)
    }

    fn is_recorded_whole(self, bench: &Bench) -> bool {
        bench.dates(HOST) == [(self.from_ms as i64, Some(self.until_ms as i64))]
    }
}

#[test]
fn a_stale_owner_adds_nothing_to_the_record_of_a_current_one() {
    stories().into_par_iter().for_each(|story| {
        let (bench, _) = story.play();
        assert_eq!(bench.dates(HOST), [], "{story:?}");
        assert_eq!(bench.ledger.folds().waiting(), 0, "{story:?}");
    });
}

#[test]
fn alone_it_names_each_flood_within_a_heartbeat_and_a_lease() {
    stories().into_par_iter().for_each(|story| {
        for death_ms in [0, story.from_ms - 500, story.from_ms + 900] {
            let (bench, shown_ms) = Story { death_ms, ..story }.play();
            let due_ms = story.from_ms.max(story.back_ms) + if death_ms == 0 { 1000 } else { 4100 };
            assert!(story.is_recorded_whole(&bench), "{story:?} {death_ms}: {:?}", bench.dates(HOST));
            assert!(shown_ms <= Some(due_ms), "{story:?} {death_ms}: {shown_ms:?}");
        }
    });
}

#[test]
fn it_yields_to_no_owner_that_is_stale_too_or_that_missed_a_router() {
    let footings: [fn(Watch) -> Watch; 4] = [
        |it| Watch { left_out: [VantageId(1)].into_iter().collect(), ..it },
        |it| Watch { is_current: false, ..it },
        |it| Watch { config: 1, ..it },
        |it| Watch { missed_routers: 1, ..it },
    ];
    stories().into_par_iter().for_each(|story| {
        for (place, footing) in footings.into_iter().enumerate() {
            let (bench, _) = Story { footing, ..story }.play();
            assert!(story.is_recorded_whole(&bench), "{story:?} {place}: {:?}", bench.dates(HOST));
        }
    });
}

#[test]
fn its_run_counts_from_where_the_current_watch_ends() {
    for story in stories().into_iter().filter(|it| it.until_ms > 80_000 && it.back_ms < 70_000) {
        let (bench, shown_ms) = Story { death_ms: 70_000, ..story }.play();
        let dates = bench.dates(HOST);
        assert!(matches!(dates[..], [(68_000..=70_000, Some(84_000))]), "{story:?}: {dates:?}");
        assert!(shown_ms <= Some(75_000), "{story:?}: {shown_ms:?}");
    }
}

#[test]
fn an_owner_whose_run_a_better_informed_one_stands_in_for_has_seen_the_flood() {
    let GroupId::Cell(cell) = GROUPS[0] else { unreachable!() };
    let mut bench = Bench::new();
    bench.until(10_000);
    let runs = [(CURRENT, 16_384), (STALE, 1024)].map(|(owner, weight)| {
        let weights = vec![Weights { lately: weight, at_peak: weight }; 3];
        let hearing = Hearing { weights, had_old_baselines: owner == STALE, ..Hearing::default() };
        Run { hearing, ..bench.draft(owner, 0, HOST, 1000) }
    });
    bench.until(12_500);
    runs.iter().for_each(|run| bench.close(run));
    bench.until(12_700);
    let watch = Watch::new(cell, Period { from: date(0), until: date(12_500) }, 1);
    bench.senders[CURRENT].outbox.watch(Watch { is_current: true, ..watch });
    bench.senders[CURRENT].outbox.hasten_heartbeat(crate::parts::mono(99_000));
    bench.until(20_000);
    assert_eq!(bench.dates(HOST), [(10_000, Some(10_500))]);
}

#[test]
fn a_flood_that_a_lowered_floor_names_waits_for_no_twin_that_lacks_that_floor() {
    let GroupId::Cell(cell) = GROUPS[0] else { unreachable!() };
    let mut bench = Bench::new();
    bench.until(REVISED_MS);
    revise_floor(&mut bench, 500, true);
    let watch = Watch::new(cell, Period { from: date(0), until: date(REVISED_MS) }, 1);
    bench.senders[STALE].outbox.watch(Watch { is_current: true, ..watch });
    bench.until(REVISED_MS + 200);
    let mut run = Run { first_seen_at: date(3000), ..bench.draft(CURRENT, 0, HOST, 1000) };
    run.judged_under.config = 2;
    bench.put(run);
    bench.until(REVISED_MS + 600);
    assert_eq!(bench.dates(HOST), [(3000, None)]);
}

/// The current owner leaves two routers out throughout. Gives the stale one's attack, and until when the cell was watched.
fn beside_maintenance(out: &[u32], until_ms: u64) -> (Vec<(i64, Option<i64>)>, Option<UnixMs>) {
    beside_maintenance_on(Bench::new(), out, until_ms)
}

fn beside_maintenance_on(
    mut bench: Bench,
    out: &[u32],
    until_ms: u64,
) -> (Vec<(i64, Option<i64>)>, Option<UnixMs>) {
    let GroupId::Cell(cell) = GROUPS[0] else { unreachable!() };
    let vantages = out.iter().copied().map(VantageId).collect();
    let window = Window { vantages, until: date(until_ms), by: "a".into(), note: None };
    bench.ledger.apply(&Entry::Format3);
    bench.ledger.apply(&Entry::Rescheduled(Schedule { number: 1, windows: vec![window] }, date(0)));
    bench.until(10_000);
    let hearing = Hearing { had_old_baselines: true, ..Hearing::default() };
    let run = Run { hearing, ..bench.draft(STALE, 0, HOST, 1000) };
    bench.until(16_000);
    let watch = Watch::new(cell, Period { from: date(0), until: date(16_000) }, 1);
    let left_out = [4, 5].map(VantageId).into_iter().collect();
    bench.senders[CURRENT].outbox.watch(Watch { is_current: true, left_out, ..watch });
    bench.until(18_000);
    bench.close(&run);
    bench.until(30_000);
    (bench.dates(HOST), bench.ledger.folds().watched().extent(cell).map(|it| it.until))
}

#[test]
fn an_owner_that_leaves_out_routers_is_current_only_while_those_are_in_maintenance() {
    assert_eq!(beside_maintenance(&[4, 5], 99_000), (vec![], Some(date(16_000))));
    assert_eq!(beside_maintenance(&[4, 5], 5000), (vec![(10_000, Some(16_000))], Some(date(5000))));
    assert_eq!(beside_maintenance(&[3, 5], 99_000), (vec![(10_000, Some(16_000))], None));
}

#[test]
fn the_time_of_a_routers_maintenance_stays_watched_when_that_router_is_removed() {
    let mut bench = Bench::new();
    bench.revise(date(15_000), topology(|parts| _ = parts.cells[0].roster.remove(4)), 2);
    assert_eq!(beside_maintenance_on(bench, &[4, 5], 99_000).1, Some(date(16_000)));
}
