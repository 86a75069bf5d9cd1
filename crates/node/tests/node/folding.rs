//! Nodes that fold, with the real log between them. Two collectors speak for the region `east`.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::{Deref, DerefMut};

use floodwatch_ledger::{MemoryStore, Write};
use floodwatch_model::attack::{Attack, Rate, Vector};
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{
    Boot, Curve, Handover, Incarnation, Owner, OwnerClock, Period, Run, RunIds, RunState, Size, SizeNow,
    TrackerNews, Watch, Witness,
};
use floodwatch_model::status::Status;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::{Collector, Parts, Seat};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::runs::{News, RunsPage, page_of};
use floodwatch_record::{Entry, State};
use floodwatch_runs::Outbox;
use floodwatch_store::{Folder, Store};
use ipnet::IpNet;

use crate::cluster::{A, B, C, Cluster, LEDGER, START, ms, revised_with, story};
use crate::judge::{east, net};

struct Tracker {
    me: Incarnation,
    ids: RunIds,
    outbox: Outbox,
    /// The servers that it reaches.
    servers: Vec<usize>,
    handovers: Vec<Handover>,
    /// Those of floods that another owner follows.
    offers: Vec<Handover>,
}

struct Fleet {
    cluster: Cluster,
    trackers: [Tracker; 2],
}

impl Deref for Fleet {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Fleet {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

fn size(pps: u64) -> Size {
    Size { sure: Rate { pps, bps: 512 * pps }, reported: Rate { pps: 3 * pps, bps: 1536 * pps } }
}

fn host(number: u32) -> IpNet {
    IpAddr::from(Ipv4Addr::from_bits(0x0a00_0000 + 7 * number)).into()
}

impl Fleet {
    fn on(store: &MemoryStore, change: impl FnOnce(&mut Parts)) -> Self {
        let topology = revised_with(1, |parts| {
            change(parts);
            let firsts = [0, 1].map(|cell| {
                parts.cells[cell].roster[0].exporter = Some(Ipv4Addr::new(127, 0, 0, 1 + cell as u8).into());
                parts.cells[cell].roster[0].vantage
            });
            let address = |id| (Ipv4Addr::LOCALHOST, 6343 + id as u16).into();
            let collector = |id| Collector {
                id: CollectorId(id),
                keys: vec![0],
                address: address(id),
                vantages: firsts.into(),
            };
            parts.collectors = vec![collector(0), collector(1)];
        });
        let trackers = [0, 1].map(|id| {
            let me = Incarnation { owner: Owner::Collector(CollectorId(id)), boot: Boot(9) };
            let outbox = Outbox::new(me, OwnerClock::new(Now { wall: START, mono: Mono::default() }));
            Tracker {
                me,
                ids: RunIds::new(me),
                outbox,
                servers: vec![0, 1, 2],
                handovers: Vec::new(),
                offers: Vec::new(),
            }
        });
        Self { cluster: Cluster::on(topology, store), trackers }
    }

    fn new() -> Self {
        let fleet = Self::on(&MemoryStore::default(), |_| {});
        let mut fleet = Self { cluster: fleet.cluster.calmed(), ..fleet };
        fleet.restart_all();
        fleet.play(3000);
        fleet
    }

    fn restart_all(&mut self) {
        for server in 0..4 {
            self.restart(server);
        }
    }

    fn mono(&self) -> Mono {
        Mono(self.time().since(START))
    }

    fn begin(&mut self, tracker: usize, victim: IpNet, pps: u64) -> Run {
        let group = GroupId::Cell(CellId::first_named(&"e1".parse().unwrap()));
        let run = Run {
            vectors: Vector::Syn.into(),
            sizes: Curve::flat(size(pps)),
            routers: 1,
            witnesses: vec![Witness { vantage: VantageId(0), pps, baseline_pps: 0 }],
            baseline: Some(Rate::default()),
            ..Run::new(self.trackers[tracker].ids.next_id(), group, Some(victim), self.time())
        };
        self.put(tracker, run.clone());
        run
    }

    fn put(&mut self, tracker: usize, run: Run) {
        let now = self.mono();
        self.trackers[tracker].outbox.put(now, run);
    }

    fn last_two_seconds(&self) -> Period {
        Period { from: self.time() - ms(2000), until: self.time() }
    }

    fn close(&mut self, tracker: usize, run: Run) {
        let calm = self.last_two_seconds();
        self.put(tracker, Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..run });
    }

    fn play(&mut self, millis: u64) {
        for _ in 0..millis / 5 {
            self.cluster.run(5);
            self.exchange();
        }
    }

    /// Each active run is at half its peak.
    fn exchange(&mut self) {
        let (mono, stamp) = (self.mono(), self.time());
        for tracker in &mut self.trackers {
            let active = tracker.outbox.runs().filter(|run| run.is_active());
            let sizes =
                page_of(active.map(|run| SizeNow::new(run.id.number, size(run.sizes.peak().sure.pps / 2))));
            let sizes = stamp.0.is_multiple_of(500).then_some(News::Sizes { sender: tracker.me, sizes });
            let idle = stamp.0.is_multiple_of(1000).then_some(News::Idle(tracker.me));
            for news in tracker.outbox.poll(mono).into_iter().map(News::Batch).chain(sizes).chain(idle) {
                for &server in &tracker.servers {
                    let now = self.cluster.now(server);
                    self.cluster.hosts[server].node.on_runs(
                        now,
                        stamp,
                        RunsPage { region: east(), news: news.clone() },
                    );
                }
            }
        }
        self.settle();
        for server in 0..4 {
            for page in std::mem::take(&mut self.cluster.hosts[server].receipts) {
                for tracker in &mut self.trackers {
                    if tracker.me == page.receipt.to && tracker.servers.contains(&server) {
                        tracker.outbox.on_receipt(mono, page.receipt);
                        tracker.handovers.extend(page.handovers.iter().filter(|it| !it.is_followed).cloned());
                        tracker.offers.extend(page.handovers.iter().filter(|it| it.is_followed).cloned());
                    }
                }
            }
        }
    }

    fn open(&self, server: usize) -> Vec<Attack> {
        self.hosts[server].node.open_attacks().unwrap().newest(None, usize::MAX)
    }

    fn status(&self, server: usize) -> Status {
        self.east_on(server).status
    }

    /// The tracker has heard calm for all that it was handed.
    fn answer_handovers(&mut self, tracker: usize) {
        for handover in std::mem::take(&mut self.trackers[tracker].handovers) {
            let answer = handover.absent(self.trackers[tracker].ids.next_id(), self.last_two_seconds());
            self.put(tracker, answer);
        }
    }
}

#[test]
fn a_run_is_recorded_at_once_and_every_server_shows_its_size() {
    let mut fleet = Fleet::new();
    assert_eq!(fleet.status(3), Status::Clear);
    let run = fleet.begin(0, net(A), 100_000);
    fleet.exchange();
    assert_eq!(fleet.story(), story(&["+A"]));
    assert!(fleet.hosts[0].node.holds(&east(), fleet.trackers[0].outbox.calm_needs().unwrap()));

    fleet.find(0, "e1", None);
    fleet.play(10_000);
    for server in 0..4 {
        let attack = &fleet.open(server)[0];
        assert_eq!(
            (fleet.status(server), attack.pps, attack.entrance_rates[0].pps),
            (Status::Attack, 50_000, 150_000)
        );
    }
    fleet.find(0, "e1", Some(Ruling::Clear));
    fleet.close(0, run);
    fleet.play(200);
    assert_eq!((fleet.story(), fleet.status(3)), (story(&["+A", "-A clear"]), Status::Clear));
    assert_eq!(fleet.trackers[0].outbox.runs().len(), 0);
}

#[test]
fn an_idle_owner_gets_a_receipt_at_no_cost_to_the_log() {
    let mut fleet = Fleet::new();
    let (me, now, slot) = (fleet.trackers[0].me, fleet.now(1), fleet.feed(1).last_slot());
    fleet.hosts[1].node.on_runs(now, now.wall, RunsPage { region: east(), news: News::Idle(me) });
    fleet.run(200);
    let told: Vec<_> =
        std::mem::take(&mut fleet.hosts[1].receipts).iter().map(|page| page.receipt.to).collect();
    assert_eq!((told, fleet.feed(1).last_slot()), (vec![me], slot));
}

#[test]
fn a_stuck_recorder_costs_no_quorum_and_its_server_reads_no_clear_beside_a_flood_that_only_it_heard() {
    let mut fleet = Fleet::new();
    let mut recorders = [0, 1].map(|server| fleet.hosts[server].node.detach_recorder().unwrap());
    fleet.play(3000);
    assert_eq!([0, 1, 2].map(|server| fleet.status(server)), [Status::Clear; 3]);

    fleet.trackers[0].servers = vec![0];
    fleet.begin(0, net(A), 100_000);
    fleet.play(1000);
    assert_eq!((fleet.status(0), fleet.feed(0).is_confirmed()), (Status::Unknown, true));

    fleet.begin(1, net(B), 100_000);
    fleet.play(3000);
    assert_eq!([0, 1, 2].map(|server| fleet.status(server)), [Status::Attack; 3]);
    assert_eq!((fleet.story(), fleet.open(2).len()), (story(&["+B"]), 1));
    // The stuck one's list says that it is old, so no reader is given it.
    let [old, new] = [0, 2].map(|server| fleet.hosts[server].node.open_attacks().unwrap().last_slot());
    assert!(old < new);

    for _ in 0..200 {
        for (server, recorder) in recorders.iter_mut().enumerate() {
            let now = fleet.now(server);
            if let Some(round) = fleet.hosts[server].node.take_round() {
                fleet.hosts[server].node.on_outcome(now, recorder.run(round));
            }
        }
        fleet.play(5);
    }
    assert_eq!(fleet.story(), story(&["+B", "+A"]));
}

#[test]
fn a_node_waits_for_its_recorder_rather_than_drop_or_hoard_its_judges_runs() {
    let mut fleet = Fleet::new();
    let run = fleet.begin(0, net(A), 100_000);
    let mut recorder = fleet.hosts[0].node.detach_recorder().unwrap();
    fleet.play(100);
    let now = fleet.now(0);
    let node = &mut fleet.hosts[0].node;
    let (round, mut given) = (node.take_round().expect("its recorder is busy"), 0);
    while !node.must_wait_for_recorder() {
        node.on_tracked(
            now,
            TrackerNews { runs: vec![run.clone(); 1000], ..TrackerNews::blank(east(), Boot(0)) },
        );
        given += 1000;
        assert!(given < 100_000, "it has no bound");
    }
    assert!(given > 50_000, "a campaign of {given} floods stops it");
    assert_eq!(node.recorder_load(now.mono).1, 0, "it has dropped some");

    node.on_outcome(now, recorder.run(round));
    assert!(!node.must_wait_for_recorder(), "it waits for a recorder that is idle");
    while node.poll(now).is_some() {}
    assert!(
        node.take_round().is_some() && !node.must_wait_for_recorder(),
        "the next round leaves it no room"
    );
}

#[test]
fn stuck_scribes_delay_no_verdict_and_cost_no_lease() {
    let mut fleet = Fleet::new();
    for host in &mut fleet.hosts {
        host.node.detach_scribe();
    }
    let checkpoint = fleet.hosts[0].store.checkpoint.clone();
    (0..16_000).for_each(|number| _ = fleet.begin(0, host(number), 100_000));
    fleet.play(1500);
    let logged_bytes: usize = fleet.hosts[0].store.slots.values().map(|slot| slot.bytes().len()).sum();
    assert!(
        logged_bytes > 2 << 20 && fleet.hosts[0].store.checkpoint == checkpoint,
        "one is overdue: {logged_bytes}"
    );
    fleet.begin(0, net(A), 1_000_000);
    fleet.exchange();
    assert_eq!(fleet.history().last().unwrap().began[0].victim, Some(net(A)));
    assert_eq!([0, 1, 2].map(|server| fleet.status(server)), [Status::Attack; 3]);
}

#[test]
fn a_time_in_which_neither_twin_watched_is_named_and_so_is_a_long_silence() {
    let mut fleet = Fleet::new();
    let (cell, start) = (CellId::first_named(&"e1".parse().unwrap()), fleet.time());
    let at = |seconds: u64| start + ms(1000 * seconds);
    fleet.play(20_000);
    for (tracker, from, until) in [(0, 0, 4), (1, 2, 7), (1, 15, 20), (0, 12, 20)] {
        fleet.trackers[tracker].outbox.watch(Watch::new(
            cell,
            Period { from: at(from), until: at(until) },
            1,
        ));
    }
    fleet.play(1000);
    let gaps = |fleet: &mut Fleet| {
        let now = fleet.now(3);
        Vec::from_iter(fleet.hosts[3].node.unwatched(now).iter().map(|gap| (gap.from_ms, gap.until_ms)))
    };
    assert_eq!(gaps(&mut fleet), [(at(7), Some(at(12)))]);
    fleet.play(70_000);
    assert_eq!(gaps(&mut fleet), [(at(7), Some(at(12))), (at(20), None)]);
}

#[test]
fn a_twins_restart_leaves_no_unwatched_time_while_the_other_watches() {
    let mut fleet = Fleet::new();
    let cell = CellId::first_named(&"e1".parse().unwrap());
    for second in 0..30 {
        let from = fleet.time();
        fleet.play(1000);
        let period = Period { from, until: fleet.time() };
        fleet.trackers[1].outbox.watch(Watch::new(cell, period, 1));
        if !(10..20).contains(&second) {
            fleet.trackers[0].outbox.watch(Watch::new(cell, period, 1));
        }
        // Like an owner that has just started, one with a flood tells at once what it has watched.
        if second == 20 {
            fleet.begin(0, net(A), 100_000);
        }
    }
    let now = fleet.now(3);
    assert_eq!(fleet.hosts[3].node.unwatched(now), []);
}

#[test]
fn a_judge_with_no_vote_passes_its_batches_on() {
    let mut fleet = Fleet::new();
    fleet.trackers[0].servers = vec![3];
    fleet.begin(0, net(A), 100_000);
    fleet.exchange();
    assert_eq!(fleet.story(), story(&["+A"]));
    fleet.play(10_000);
    assert_eq!(fleet.trackers[1].handovers, []);
    assert_eq!([0, 1].map(|tracker| fleet.trackers[tracker].offers.is_empty()), [true, false]);
}

#[test]
fn floods_that_no_server_heard_are_recorded_afterwards_under_their_own_dates() {
    let mut fleet = Fleet::new();
    fleet.trackers[0].servers.clear();
    let mut dates = Vec::new();
    for _ in 0..3 {
        dates.push((fleet.time(), fleet.time() + ms(1000)));
        let run = fleet.begin(0, net(A), 100_000);
        fleet.play(3000);
        fleet.close(0, run);
        fleet.play(100);
    }
    fleet.restart_all();
    fleet.trackers[0].servers = vec![0, 1, 2];
    while fleet.history().is_empty() {
        assert_ne!(fleet.time(), dates[2].1 + ms(6000));
        fleet.play(10);
        assert!(fleet.status(0) != Status::Clear || !fleet.history().is_empty());
    }
    assert_eq!(fleet.story(), story(&["+A +A +A -A -A -A clear"]));
    let verdict = &fleet.history()[0];
    assert!(
        verdict
            .began
            .iter()
            .zip(&verdict.ended)
            .map(|(began, ended)| (began.began_ms, ended.ended_ms))
            .eq(dates)
    );
}

#[test]
fn a_flood_that_cannot_be_recorded_ends_the_clear_within_half_a_second() {
    let mut fleet = Fleet::new();
    fleet.are_disks_stuck = true;
    fleet.begin(0, net(A), 100_000);
    fleet.play(100);
    assert_eq!(fleet.status(0), Status::Clear);
    fleet.play(500);
    assert_eq!(fleet.status(0), Status::Unknown);
    fleet.free_disks();
    fleet.play(600);
    assert_eq!(fleet.status(0), Status::Attack);
}

#[test]
fn a_large_new_flood_does_not_wait_for_a_campaign_even_of_its_own_collector() {
    for tracker in [0, 1] {
        let mut fleet = Fleet::new();
        for number in 0..20_000 {
            fleet.begin(0, host(number), 100_000 + u64::from(number));
        }
        fleet.play(210);
        assert!((7500..15_000).contains(&fleet.open(0).len()), "{}", fleet.open(0).len());
        fleet.begin(tracker, net(A), 10_000_000);
        fleet.exchange();
        assert!(fleet.open(0).iter().any(|attack| attack.victim == Some(net(A))));
        fleet.play(400);
        assert_eq!(fleet.open(0).len(), 20_001);
        assert!(fleet.history().last().unwrap().epoch <= fleet.time().epoch());
    }
}

#[test]
fn a_server_that_alone_hears_an_owner_gets_its_turn_in_anothers_campaign() {
    let mut fleet = Fleet::new();
    (fleet.trackers[0].servers, fleet.trackers[1].servers) = (vec![0], vec![1]);
    for number in 0..3000 {
        fleet.begin(0, host(number), 100_000);
        if number == 1500 {
            fleet.begin(1, net(A), 1000);
        }
        if number % 50 == 0 {
            fleet.play(10);
        }
    }
    assert!(fleet.open(0).iter().any(|attack| attack.victim == Some(net(A))));
}

#[test]
fn a_dead_collectors_attack_is_handed_to_its_twin() {
    let mut fleet = Fleet::new();
    fleet.begin(0, net(A), 100_000);
    fleet.play(1000);
    fleet.trackers[0].servers.clear();
    fleet.play(7000);
    assert_eq!(fleet.trackers[1].handovers[0].victim, Some(net(A)));
    fleet.answer_handovers(1);
    fleet.play(100);
    assert_eq!(fleet.story(), story(&["+A", "-A clear"]));
}

#[test]
fn a_flood_on_whole_links_is_its_judges_run_and_outlasts_their_restart() {
    let mut fleet = Fleet::new();
    fleet.find(0, "e1", Some(Ruling::Attack));
    assert_eq!(fleet.story(), ["+links"]);
    fleet.play(8000);
    fleet.restart_all();
    fleet.play(8000);
    fleet.find(0, "e1", Some(Ruling::Clear));
    let ended = fleet.time();
    fleet.play(2200);
    assert_eq!(fleet.story(), ["+links", "-links clear"]);
    assert!(fleet.history()[1].ended[0].ended_ms.0.abs_diff(ended.0) <= 50);
}

#[test]
fn a_flood_on_whole_links_with_no_quorum_is_kept_on_its_judges_disk() {
    let mut fleet = Fleet::new();
    fleet.cut_off(&[0, 1, 2, 3]);
    fleet.play(2000);
    let began = fleet.time();
    fleet.find(0, "e1", Some(Ruling::Attack));
    fleet.play(5000);
    fleet.restart_all();
    fleet.find(0, "e1", Some(Ruling::Clear));
    let (cell, watched) = (CellId::first_named(&"e1".parse().unwrap()), fleet.last_two_seconds());
    fleet.trackers[0].outbox.watch(Watch::new(cell, watched, 1));
    fleet.cut_off(&[]);
    fleet.play(6000);
    assert_eq!(fleet.story(), ["+links -links clear"]);
    assert_eq!(fleet.history()[0].began[0].began_ms, began);
}

/// The disk is that of a real server of 0.5.0, which was killed without a quorum. It has attacks open on `A` and on a
/// carpet through both cells, and keeps a flood on `B` that is over and one on `C` that went on.
fn upgraded_from_0_5() -> Fleet {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../store/tests/fixtures/data-0.5.0");
    let (disk, _) =
        Store::open(Folder::read_only(path.as_ref()).unwrap(), &"floodwatch".parse().unwrap()).unwrap();
    let (mut store, mut state, slots) = (MemoryStore::default(), State::default(), disk.slots(0).unwrap());
    slots
        .iter()
        .flat_map(|slot| slot.entries())
        .for_each(|entry| state.apply(&Entry::decode(entry).unwrap()));
    let members = ["s0", "s1", "s2"].map(|name| name.parse().unwrap());
    store.write(&Write::found(
        LEDGER,
        members,
        (slots.last().unwrap().link(), state.checkpoint().into()),
        &[],
    ));
    store.slots.extend(slots.into_iter().map(|slot| (slot.number(), slot)));

    let mut fleet = Fleet::on(&store, |parts| {
        for (cell, routers) in parts.cells.iter_mut().zip([1..6, 11..16, 21..22]) {
            cell.roster = routers.map(VantageId).map(Seat::new).collect();
        }
    });
    // It starts a few seconds after that server's death.
    let error_ms = 1_799_399_110_000 - START.0 as i64;
    fleet.hosts.iter_mut().for_each(|host| host.clock_error_ms = error_ms);
    fleet.hosts[0].kept = disk.kept();
    fleet
}

fn through_e1(run: Run) -> Run {
    let witnesses = (1..6).map(|id| Witness { vantage: VantageId(id), pps: 20_000, baseline_pps: 0 });
    Run { routers: 5, witnesses: witnesses.collect(), ..run }
}

#[test]
fn an_upgrade_keeps_a_shown_peak_and_the_kept_floods_through_restarts_without_a_quorum() {
    let mut fleet = upgraded_from_0_5();
    let records = fleet.records();
    let mut begins = records.iter().flat_map(|record| record.keyed_begins());
    let (key, begin) = begins.find(|(_, begin)| begin.victim == Some(net(A))).unwrap();
    let shown = Rate { pps: 3_000_000, ..begin.profile.peak };
    // The fourth format, with no flood and one peak.
    let file = (3u8, 0u8, vec![(east(), vec![(key, begin.began, shown)])]);
    fleet.hosts[1].kept = postcard::to_stdvec(&file).unwrap();
    fleet.cut_off(&[0, 1, 2, 3]);
    for _ in 0..2 {
        fleet.restart_all();
        fleet.play(1000);
    }
    fleet.cut_off(&[]);
    fleet.play(3000);
    fleet.answer_handovers(0);
    fleet.play(2000);
    let ends = Vec::from_iter(fleet.history().into_iter().flat_map(|verdict| verdict.ended));
    assert_eq!((ends.len(), fleet.status(0)), (5, Status::Unknown));
    assert_eq!(ends.iter().find(|end| end.victim == Some(net(A))).unwrap().peak_pps, shown.pps);
}

/// Its outbox has kept all that it saw while the servers still ran 0.5.0.
#[test]
fn a_collector_that_was_upgraded_first_records_nothing_again() {
    let (mut fleet, victim) = (upgraded_from_0_5(), net("192.0.2.9/32"));
    let attacks = |fleet: &Fleet| {
        let began = fleet.history().into_iter().flat_map(|verdict| verdict.began);
        Vec::from_iter(began.filter(|attack| attack.victim == Some(victim)).map(|attack| attack.began_ms))
    };
    let (began, ended) =
        (attacks(&fleet)[0], fleet.history().into_iter().flat_map(|it| it.ended).next().unwrap());
    fleet.restart_all();
    let clock = OwnerClock::new(fleet.now(0));
    fleet.trackers[0].outbox = Outbox::new(fleet.trackers[0].me, clock);
    for redate in [ms(0), ms(60_000)].map(|back| move |date| date - back) {
        let calm = Period { from: ended.ended_ms, until: ended.ended_ms + ms(2000) }.map(redate);
        let run = Run { state: RunState::Closed { calm }, ..through_e1(fleet.begin(0, victim, 100_000)) };
        let first_seen_at = redate(began);
        fleet.put(0, Run { first_seen_at, confirmed_at: first_seen_at, last_seen_at: calm.from, ..run });
    }
    fleet.play(3000);
    assert_eq!(attacks(&fleet), [began, began - ms(60_000)]);
}

#[test]
fn a_real_ledger_of_0_5_carries_on_with_nothing_lost() {
    let mut fleet = upgraded_from_0_5();
    fleet.restart_all();
    fleet.play(3000);
    let open = Vec::from_iter(fleet.open(0).into_iter().map(|attack| attack.id.to_string()));
    assert_eq!(open, ["east-8-1", "east-5-1", "east-4-1"]);

    // The flood on `A` is still there, and the carpet is not.
    let run = through_e1(fleet.begin(0, net(A), 100_000));
    fleet.put(0, run.clone());
    fleet.trackers[0].handovers.retain(|handover| handover.victim != Some(net(A)));
    fleet.answer_handovers(0);
    fleet.play(5000);
    assert_eq!(fleet.open(0)[0].id.to_string(), "east-4-1");
    fleet.close(0, run);
    fleet.play(200);
    let ends = Vec::from_iter(fleet.history().into_iter().flat_map(|verdict| verdict.ended));
    let victims = ["192.0.2.9/32", B, "198.51.100.0/24", C, A].map(|victim| Some(net(victim)));
    assert_eq!(Vec::from_iter(ends.iter().map(|end| end.victim)), victims);
    assert!(fleet.open(0).is_empty() && ends.iter().all(|end| end.peak_pps > 1_000_000));
    assert_eq!(ends[1].ended_ms.0 / 1000, 1_799_399_091);
    assert!(ends[4].ended_ms.0.abs_diff(fleet.now(0).wall.0 - 2200) < 150, "{ends:?}");
}

#[test]
fn a_campaign_is_recorded_on_though_the_server_that_folds_it_is_cut_off() {
    for server in 0..3 {
        let mut fleet = Fleet::new();
        (0..8000).for_each(|number| _ = fleet.begin(0, host(number), 100_000));
        fleet.play(110);
        let other = (server + 1) % 3;
        assert!((1000..8000).contains(&fleet.open(other).len()));
        fleet.cut_off(&[server]);
        fleet.play(500);
        assert_eq!(fleet.open(other).len(), 8000);
    }
}

#[test]
fn a_region_reads_clear_before_its_recorder_has_seen_an_end_that_had_waited() {
    let mut fleet = Fleet::new();
    let run = fleet.begin(0, net(A), 100_000);
    fleet.play(5000);
    let servers = std::mem::take(&mut fleet.trackers[0].servers);
    fleet.close(0, run);
    fleet.play(2000);
    fleet.trackers[0].servers = servers;
    while fleet.trackers[0].outbox.runs().len() > 0 {
        fleet.play(5);
    }
    fleet.hosts[3].node.detach_recorder().unwrap();
    // Beyond the grace, a recorder that is stuck makes it unknown after any end.
    for _ in 0..260 {
        fleet.play(5);
        assert_ne!(fleet.status(3), Status::Unknown);
    }
    assert_eq!((fleet.story(), fleet.status(3)), (story(&["+A", "-A clear"]), Status::Clear));
}

#[test]
fn a_burst_of_floods_is_spread_over_a_few_small_verdicts() {
    let mut fleet = Fleet::new();
    (0..1200).for_each(|number| _ = fleet.begin(0, host(number), 100_000));
    fleet.play(300);
    assert_eq!(fleet.open(0).len(), 1200);
    let sizes = Vec::from_iter(fleet.history().iter().map(|verdict| verdict.began.len()));
    assert!(sizes.iter().all(|&begins| begins <= 450), "{sizes:?}");
}
