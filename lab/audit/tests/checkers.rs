//! A flawless run passes, and each flaw that is planted in it breaks exactly the promise that it should.

use std::time::Duration;

use floodwatch_audit::Promise::{self, *};
use floodwatch_audit::{Expect, Flood, Owed, Record, Report, Span, StreamId, Truth, UnixUs, Victim, audit};
use floodwatch_model::attack::{AttackId, Basis, Unconfirmed, Vector};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{Began, Ended, Evidence, Ruling, Verdict};

const T0: u64 = 1_800_000_000_000;
const VICTIM: &str = "203.0.113.0/24";
const END: u64 = 20_000;
const ONSET: u64 = 2_000;

fn at(ms: u64) -> UnixUs {
    UnixMs(T0 + ms).into()
}

fn span(from: u64, to: u64) -> Span {
    Span::new(at(from), at(to))
}

fn region() -> RegionName {
    "r0".parse().unwrap()
}

/// An alarm begins an attack, and a clear after the first ends the one before it.
fn verdict(seq: u64, ms: u64, status: Ruling) -> Verdict {
    let mut verdict = Verdict::plain(region(), seq, UnixMs(T0 + ms).epoch(), status, Evidence::default());
    if status == Ruling::Attack {
        verdict.began.push(begin(seq, 1, ms, VICTIM));
        verdict.evidence.targets.push(VICTIM.parse().unwrap());
    } else if seq > 1 {
        verdict.ended.push(end(seq - 1, 1, ms));
    }
    verdict
}

fn begin(seq: u64, place: u32, ms: u64, victim: &str) -> Began {
    Began {
        id: AttackId { region: region(), seq, place },
        victim: victim.parse().ok(),
        customer: None,
        vectors: vec![Vector::Syn],
        source_ports: vec![],
        basis: Basis::Cell,
        routers: 3,
        entrances: vec![],
        began_ms: UnixMs(T0 + ms),
        pps: 500,
        bps: 500_000,
        slow: false,
        within: None,
        reported_pps: None,
        reported_bps: None,
    }
}

fn end(seq: u64, place: u32, ms: u64) -> Ended {
    let id = AttackId { region: region(), seq, place };
    Ended {
        id,
        victim: None,
        began_ms: None,
        ended_ms: UnixMs(T0 + ms),
        peak_pps: 1000,
        peak_bps: 1_000_000,
        peak_reported_pps: None,
        peak_reported_bps: None,
    }
}

/// Gives an alarm's attack another victim.
fn rename(alarm: &mut Verdict, victim: &str) {
    alarm.began[0].victim = victim.parse().ok();
    alarm.evidence.targets = victim.parse().into_iter().collect();
}

fn status(verdict: &Verdict, ms: u64) -> RegionStatus {
    let attack = verdict.status == Ruling::Attack;
    RegionStatus {
        region: region(),
        status: if attack { Status::Attack } else { Status::Clear },
        reason: None,
        seq: Some(verdict.seq),
        epoch: Some(verdict.epoch),
        alarm_open: Some(attack),
        valid_until_ms: Some(UnixMs(T0 + ms + 900)),
        cached_only: false,
        calm_as_of_ms: None,
        partly_watched: false,
        unconfirmed: vec![],
    }
}

#[derive(Clone)]
enum Told {
    Verdict(Verdict),
    Status(RegionStatus),
}

/// One region, two servers, one reader with a stream from each, and one flood of 3 s.
struct Run {
    truth: Truth,
    ledger: Vec<Verdict>,
    streams: [Vec<(u64, Told)>; 2],
    /// (asked, answered, answer), all of server 0.
    polls: Vec<(u64, u64, Option<RegionStatus>)>,
    history: Option<Vec<Verdict>>,
}

impl Run {
    fn flawless() -> Self {
        Self::showing(&[(ONSET + 80, Ruling::Attack), (7_000, Ruling::Clear)])
    }

    /// A cluster that shows these verdicts at these times, after a first clear.
    fn showing(changes: &[(u64, Ruling)]) -> Self {
        let (mut ledger, mut stream) = (vec![verdict(1, 0, Ruling::Clear)], Vec::new());
        for ms in (0..END).step_by(20) {
            let change = changes.iter().find(|change| change.0 == ms);
            if let Some(&(_, ruling)) = change {
                ledger.push(verdict(ledger.len() as u64 + 1, ms, ruling));
                stream.push((ms, Told::Verdict(ledger[ledger.len() - 1].clone())));
            }
            if change.is_some() || ms % 200 == 0 {
                stream.push((ms, Told::Status(status(&ledger[ledger.len() - 1], ms))));
            }
        }
        let flood = Flood {
            aimed: true,
            region: region(),
            span: span(ONSET, ONSET + 3_000),
            ramp: Duration::ZERO,
            expect: Expect::Deadline,
            targets: vec![VICTIM.parse().unwrap()],
            vectors: vec![Vector::Syn],
            most_pps: 2000.0,
        };
        let truth =
            Truth { run: span(0, END), regions: vec![region()], floods: vec![flood], ..Truth::default() };
        Self {
            truth,
            streams: [stream.clone(), stream],
            polls: vec![],
            history: Some(ledger.clone()),
            ledger,
        }
    }

    /// The flawless run's flood, as routers would play it.
    fn by_routers(&mut self) -> &mut Victim {
        let Flood { span, vectors, .. } = self.truth.floods.remove(0);
        self.truth.victims.push(Victim {
            regions: vec![region()],
            net: VICTIM.parse().unwrap(),
            span,
            ramp: Duration::ZERO,
            linger: Duration::from_secs(10),
            is_plain: true,
            owed: Owed::Named,
            within: Some(Duration::from_millis(160)),
            vectors,
            peak_pps: 500.0..=2000.0,
        });
        &mut self.truth.victims[0]
    }

    fn record(&self, reader: u32) -> Record {
        let mut record = Record::default();
        let body = |status: &RegionStatus| Statuses {
            zone_ledgers: Vec::new(),
            zone_regions: Vec::new(),
            regions: vec![status.clone()],
            now_ms: UnixMs(0),
            ledger: None,
        };
        for (server, events) in self.streams.iter().enumerate() {
            let stream = StreamId::Reader { reader, lane: server as u8 };
            record.subscribed(stream);
            for (ms, told) in events {
                match told {
                    Told::Verdict(verdict) => {
                        let id = record.keep_verdict(verdict.clone());
                        record.heard_verdict(stream, server, at(*ms), id);
                    }
                    Told::Status(status) => {
                        let id = record.keep_statuses(body(status));
                        record.heard_statuses(stream, server, at(*ms), id);
                    }
                }
            }
        }
        for (asked, answered, answer) in &self.polls {
            let answer = answer.as_ref().map(|status| record.keep_statuses(body(status)));
            record.polled(0, at(*asked), at(*answered), answer);
        }
        record.read_history(0, region(), at(END), self.history.clone());
        record
    }

    fn report(&self) -> Report {
        audit(&self.record(0), &self.truth)
    }

    /// Changes verdict `seq` wherever it stands, as if the ledger had chosen otherwise.
    fn rewrite(&mut self, seq: u64, edit: impl Fn(&mut Verdict)) {
        let chosen = &mut self.history.as_mut().unwrap()[seq as usize - 1];
        edit(chosen);
        for (_, told) in self.streams.iter_mut().flatten() {
            match told {
                Told::Verdict(verdict) if verdict.seq == seq => *verdict = chosen.clone(),
                Told::Status(status) if status.seq == Some(seq) => status.epoch = Some(chosen.epoch),
                _ => {}
            }
        }
    }

    /// Changes verdict `seq` as one stream carried it.
    fn edit(&mut self, lane: usize, seq: u64, edit: impl Fn(&mut Verdict)) {
        for (_, told) in &mut self.streams[lane] {
            if let Told::Verdict(verdict) = told
                && verdict.seq == seq
            {
                edit(verdict);
            }
        }
    }

    fn insert(&mut self, ms: u64, told: Told) {
        let place = self.streams[0].partition_point(|event| event.0 <= ms);
        self.streams[0].insert(place, (ms, told));
    }
}

#[track_caller]
fn breaks(promises: &[Promise], flaw: impl FnOnce(&mut Run)) {
    let mut run = Run::flawless();
    flaw(&mut run);
    let report = run.report();
    assert_eq!(report.broken.keys().copied().collect::<Vec<_>>(), promises, "{report}");
}

#[test]
fn a_flawless_run_passes() {
    let report = Run::flawless().report();
    assert!(report.broken.is_empty(), "{report}");
    assert_eq!((report.verdicts, report.availability), (2, 1.0));
    assert_eq!(report.times_to_alarm().unwrap().max_ms, 80.0);
}

#[test]
fn a_shown_verdict_must_last() {
    breaks(&[Durable], |run| run.edit(1, 2, |verdict| verdict.evidence.pps += 1));
    breaks(&[Durable], |run| run.history.as_mut().unwrap()[1].evidence.pps += 1);
    breaks(&[Durable], |run| _ = run.history.as_mut().unwrap().pop());
    breaks(&[Durable], |run| _ = run.history.as_mut().unwrap().remove(1));
    breaks(&[Durable], |run| run.history.as_mut().unwrap()[0].epoch.0 += 1000);
}

#[test]
fn a_status_must_agree_with_the_ledger() {
    breaks(&[Durable], |run| {
        let hidden = RegionStatus {
            status: Status::Unknown,
            alarm_open: Some(false),
            ..status(&run.ledger[1], 3_000)
        };
        run.polls.push((3_000, 3_001, Some(hidden)));
    });
    breaks(&[Durable], |run| {
        let unsure = RegionStatus { status: Status::Unknown, seq: None, ..status(&run.ledger[0], 3_000) };
        run.polls.push((3_000, 3_001, Some(unsure)));
    });
}

#[test]
fn no_reader_steps_back() {
    breaks(&[ForwardOnly], |run| run.insert(2_100, Told::Status(status(&run.ledger[0], 2_100))));
    breaks(&[ForwardOnly], |run| run.insert(2_100, Told::Verdict(run.ledger[1].clone())));
    breaks(&[ForwardOnly], |run| {
        run.streams[0].retain(|(_, told)| !matches!(told, Told::Verdict(v) if v.seq == 2))
    });
    breaks(&[ForwardOnly], |run| run.polls.push((2_081, 2_082, Some(status(&run.ledger[0], 2_000)))));
    // A read that began before the alarm was shown may miss it.
    breaks(&[], |run| run.polls.push((2_079, 2_082, Some(status(&run.ledger[0], 2_000)))));
}

#[test]
fn an_alarm_needs_a_flood_even_in_an_outage() {
    let ghost =
        [(2_080, Ruling::Attack), (7_000, Ruling::Clear), (15_000, Ruling::Attack), (17_000, Ruling::Clear)];
    breaks(&[NoFalseAlarm, Progress], |run| *run = Run::showing(&ghost));
    breaks(&[NoFalseAlarm], |run| {
        *run = Run::showing(&ghost);
        run.truth.outages.push(span(0, END));
    });
    breaks(&[NoFalseAlarm], |run| run.truth.floods[0].targets = vec!["198.51.100.0/24".parse().unwrap()]);
}

#[test]
fn an_attack_may_be_recorded_late_only_after_an_outage_and_dated_to_its_flood() {
    let breaks = |promises, began_ms: u64, outage: Span| {
        breaks(promises, |run| {
            *run = Run::showing(&[(12_080, Ruling::Attack), (14_200, Ruling::Clear)]);
            run.rewrite(2, |alarm| alarm.began[0].began_ms = UnixMs(T0 + began_ms));
            run.truth.floods[0].expect = Expect::Eventually;
            run.truth.outages.push(outage);
        });
    };
    breaks(&[], ONSET, span(1_000, 12_000));
    breaks(&[NoFalseAlarm], 12_000, span(1_000, 12_000));
    breaks(&[NoFalseAlarm, Progress], ONSET, span(1_000, 6_000));
}

#[test]
fn what_the_drill_itself_did_late_breaks_deadlines_and_is_no_wrong_answer() {
    let late_alarm = |promises, began_ms: u64, lag_s| {
        breaks(promises, |run| {
            *run = Run::showing(&[(12_080, Ruling::Attack), (14_200, Ruling::Clear)]);
            run.rewrite(2, |alarm| alarm.began[0].began_ms = UnixMs(T0 + began_ms));
            run.truth.floods[0].expect = Expect::Eventually;
            run.truth.outages.push(span(1_000, 6_000));
            run.truth.fault_lag = Duration::from_secs(lag_s);
        });
    };
    late_alarm(&[Deadline, Progress], ONSET, 6);
    late_alarm(&[NoFalseAlarm, Progress], ONSET, 1);
    late_alarm(&[NoFalseAlarm, Progress], 12_000, 6);
}

#[test]
fn another_faults_lag_excuses_no_clear_in_a_blind_region() {
    breaks(&[NoFalseClear], |run| {
        run.truth.blind.push((region(), span(10_000, 12_000)));
        run.truth.fault_lag = Duration::from_secs(5);
    });
}

#[test]
fn verdicts_must_tell_one_story_of_each_attack() {
    breaks(&[Records], |run| run.rewrite(3, |clear| clear.ended.push(end(2, 2, 7_000))));
    breaks(&[Records], |run| run.rewrite(3, |clear| clear.ended[0].began_ms = Some(clear.ended[0].ended_ms)));
    let fall = serde_json::json!({"id": end(2, 1, 0).id, "victim": null, "vectors": [], "source_ports": [], "routers": 3,
        "entrances": [], "peak_pps": 499, "peak_bps": 500_000});
    breaks(&[Records], |run| {
        run.rewrite(3, |clear| clear.changed.push(serde_json::from_value(fall.clone()).unwrap()))
    });
    breaks(&[Records], |run| run.rewrite(3, |clear| clear.ended[0].ended_ms = UnixMs(T0)));
    breaks(&[Records, Progress], |run| run.rewrite(3, |clear| clear.ended.clear()));
    breaks(&[Records], |run| {
        run.rewrite(2, |alarm| alarm.evidence.targets.push("10.0.0.0/24".parse().unwrap()))
    });
    breaks(&[Records, Deadline], |run| run.rewrite(2, |alarm| alarm.evidence.targets.clear()));
    breaks(&[Records], |run| {
        run.rewrite(2, |alarm| alarm.began.push(begin(2, 2, ONSET, "203.0.113.9/32")));
        run.rewrite(3, |clear| clear.ended.push(end(2, 2, 7_000)));
    });
    breaks(&[Records], |run| {
        run.rewrite(2, |alarm| alarm.began[0].id.place = 7);
        run.rewrite(3, |clear| clear.ended[0].id.place = 7);
    });
}

#[test]
fn an_attack_inside_an_open_one_must_name_that_one() {
    for (seq, place, promises) in [(2, 1, &[][..]), (2, 2, &[Records]), (9, 1, &[Records])] {
        breaks(promises, |run| {
            let within = Some(AttackId { region: region(), seq, place });
            let inner = Began { within, ..begin(2, 2, ONSET, "203.0.113.9/32") };
            run.rewrite(2, |alarm| alarm.began.push(inner.clone()));
            run.rewrite(3, |clear| clear.ended.push(end(2, 2, 7_000)));
        });
    }
}

#[test]
fn a_plain_flood_has_its_date_vector_and_size() {
    breaks(&[], |run| _ = run.by_routers());
    breaks(&[Described], |run| run.rewrite(2, |alarm| alarm.began[0].began_ms = UnixMs(T0 + 900)));
    breaks(&[Described], |run| run.by_routers().vectors = vec![Vector::Ntp]);
    breaks(&[Described], |run| run.by_routers().peak_pps = 1001.0..=4000.0);
    breaks(&[Described], |run| run.by_routers().peak_pps = 0.0..=999.0);
    breaks(&[], |run| {
        let victim = run.by_routers();
        (victim.is_plain, victim.peak_pps) = (false, 0.0..=999.0);
    });
}

#[test]
fn a_victim_is_named_in_time_and_stays_named_until_its_flood_is_over() {
    breaks(&[Deadline], |run| run.by_routers().within = Some(Duration::from_millis(79)));
    breaks(&[NoFalseClear], |run| run.by_routers().span.end = at(7_100));
    breaks(&[Progress], |run| run.by_routers().linger = Duration::from_millis(1_900));
    breaks(&[NoFalseAlarm, Deadline], |run| run.by_routers().net = "203.0.114.1/32".parse().unwrap());
    let unnamed = |promises, owed, is_listed: bool| {
        breaks(promises, |run| {
            *run = Run::showing(&[]);
            run.by_routers().owed = owed;
            let claim = Unconfirmed { victim: VICTIM.parse().unwrap(), vantages: 1, bps: 1 };
            let unconfirmed = if is_listed { vec![claim] } else { vec![] };
            run.insert(2_100, Told::Status(RegionStatus { unconfirmed, ..status(&run.ledger[0], 2_100) }));
        });
    };
    unnamed(&[Deadline], Owed::Named, true);
    unnamed(&[], Owed::Noticed, true);
    unnamed(&[Deadline], Owed::Noticed, false);
    unnamed(&[], Owed::Nothing, false);
}

#[test]
fn clear_needs_fresh_calm_data_and_a_quorum() {
    breaks(&[NoFalseClear], |run| *run = Run::showing(&[(2_080, Ruling::Attack), (4_000, Ruling::Clear)]));
    breaks(&[NoFalseClear], |run| run.insert(9_000, Told::Status(status(&run.ledger[2], 9_200))));
    breaks(&[NoFalseClear], |run| run.truth.blind.push((region(), span(10_000, 12_000))));
    breaks(&[NoFalseClear], |run| run.truth.cut_off.push((1, span(10_000, 12_000))));
    breaks(&[], |run| run.truth.cut_off.push((1, span(10_000, 11_000))));
}

#[test]
fn a_flood_must_be_flagged_in_time() {
    let late = [(ONSET + 160, Ruling::Attack), (7_000, Ruling::Clear)];
    breaks(&[Deadline], |run| *run = Run::showing(&late));
    breaks(&[], |run| {
        *run = Run::showing(&late);
        run.truth.network_delay = Duration::from_millis(10);
    });
    breaks(&[NoFalseClear, Deadline], |run| *run = Run::showing(&[]));
    assert_eq!(Run::showing(&[]).report().times_to_alarm().unwrap().p50_ms, f64::INFINITY);
}

#[test]
fn an_alarm_owes_a_target_unless_its_flood_has_none() {
    let name_none = |run: &mut Run| run.rewrite(2, |alarm| rename(alarm, "none"));
    breaks(&[Deadline], name_none);
    breaks(&[], |run| {
        name_none(run);
        run.truth.floods[0].aimed = false;
    });
}

#[test]
fn a_target_may_be_rounded_up_by_four_bits_or_to_its_24() {
    let cases: [(_, _, &[Promise]); 6] = [
        ("203.0.113.0/24", "203.0.112.0/20", &[]),
        ("203.0.113.0/24", "203.0.96.0/19", &[NoFalseAlarm]),
        ("203.0.113.77/32", "203.0.113.0/24", &[]),
        ("203.0.113.77/32", "203.0.112.0/23", &[NoFalseAlarm]),
        ("2001:db8:6::1/128", "2001:db8:6::/48", &[]),
        ("2001:db8:6::1/128", "2001:db8:6::/47", &[NoFalseAlarm]),
    ];
    for (hit, named, broken) in cases {
        breaks(broken, |run| {
            run.truth.floods[0].targets = vec![hit.parse().unwrap()];
            run.rewrite(2, |alarm| rename(alarm, named));
        });
    }
}

#[test]
fn a_clear_is_not_shown_seconds_after_its_epoch_unless_a_server_was_faulty() {
    let age = |run: &mut Run| run.rewrite(3, |clear| clear.epoch = UnixMs(T0 + 4_600).epoch());
    breaks(&[Progress], age);
    breaks(&[], |run| {
        age(run);
        run.truth.faulty.push(span(4_000, 5_000));
    });
}

#[test]
fn unlisted_faults_excuse_an_old_clear_but_nothing_unsafe() {
    let breaks = |promises, flaw: fn(&mut Run)| {
        breaks(promises, |run| {
            flaw(run);
            run.truth.allow_unlisted_faults(2);
        });
    };
    breaks(&[], |run| run.rewrite(3, |clear| clear.epoch = UnixMs(T0 + 4_600).epoch()));
    breaks(&[Durable], |run| run.edit(1, 2, |verdict| verdict.evidence.pps += 1));
    breaks(&[ForwardOnly], |run| run.insert(2_100, Told::Verdict(run.ledger[1].clone())));
    breaks(&[NoFalseAlarm], |run| run.truth.floods[0].targets = vec!["198.51.100.0/24".parse().unwrap()]);
    breaks(&[NoFalseClear], |run| *run = Run::showing(&[(2_080, Ruling::Attack), (4_000, Ruling::Clear)]));
}

#[test]
fn a_stranded_reader_excuses_only_itself_and_only_meanwhile() {
    // Reader 1 hears nothing from 1 s until 6 s.
    let report = |stranded: (u32, Span)| {
        let (mut record, mut cut_off) = (Run::flawless().record(0), Run::flawless());
        for stream in &mut cut_off.streams {
            stream.retain(|(ms, told)| !(1_000..6_000).contains(ms) || matches!(told, Told::Verdict(_)));
            stream.iter_mut().filter(|event| event.0 > 1_000).for_each(|event| event.0 = event.0.max(6_000));
        }
        assert!(record.merge(cut_off.record(1)));
        cut_off.truth.stranded.insert(stranded.0, vec![stranded.1]);
        audit(&record, &cut_off.truth)
    };
    let broken = |stranded| report(stranded).broken.into_keys().collect::<Vec<_>>();
    assert_eq!(broken((1, span(1_000, 6_000))), []);
    assert_eq!(broken((0, span(1_000, 6_000))), [Deadline, Progress]);
    assert_eq!(broken((1, span(1_000, 2_000))), [Progress]);
    let figures = report((1, span(1_000, 6_000)));
    assert!(figures.times_to_alarm().unwrap().max_ms == 4_000.0 && figures.availability < 0.8);
}

#[test]
fn the_slowest_reader_sets_the_time_and_takes_its_faster_stream() {
    let (mut record, mut slow) = (Run::flawless().record(0), Run::flawless());
    for (stream, delay) in slow.streams.iter_mut().zip([30, 60]) {
        stream.iter_mut().for_each(|event| event.0 += delay);
    }
    assert!(record.merge(slow.record(1)));
    assert!(!record.merge(slow.record(1)));
    assert_eq!(audit(&record, &slow.truth).times_to_alarm().unwrap().max_ms, 110.0);
}

#[test]
fn readers_must_be_served() {
    let go_quiet =
        |stream: &mut Vec<(u64, Told)>| stream.retain(|event| !(10_001..12_000).contains(&event.0));
    breaks(&[], |run| go_quiet(&mut run.streams[0]));
    breaks(&[Progress], |run| {
        run.streams.iter_mut().for_each(go_quiet);
        assert!((run.report().availability - (1.0 - 1.1 / 20.0)).abs() < 1e-9);
    });
    breaks(&[], |run| {
        run.streams.iter_mut().for_each(go_quiet);
        run.truth.outages.push(span(10_000, 11_000));
    });
    breaks(&[Progress], |run| run.streams[1].retain(|event| event.0 < 6_000));
    breaks(&[Progress], |run| run.polls.push((9_000, 9_001, None)));
    breaks(&[Progress], |run| run.history = None);
    breaks(&[Progress], |run| *run = Run::showing(&[(2_080, Ruling::Attack)]));
}
