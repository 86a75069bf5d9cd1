//! A flood inside a carpet is an attack of its own, with its own dates, vectors and size.

use floodwatch_model::attack::Vector;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling;

use crate::cluster::{A, B, Cluster, NET, ms, story};
use crate::judge::net;
use crate::kept::in_outage;

/// What the record says of one attack.
#[derive(Debug, PartialEq)]
pub struct Told {
    pub dates: (UnixMs, Option<UnixMs>),
    pub vectors: Vec<Vector>,
    pub peak_pps: u64,
}

/// The attacks on exactly this victim, in the order in which they were recorded.
pub fn attacks_on(cluster: &Cluster, victim: &str) -> Vec<Told> {
    let records = cluster.records();
    let begins = records.iter().flat_map(|record| record.keyed_begins());
    let told = begins.filter(|(_, begin)| begin.victim == Some(net(victim))).map(|(key, begin)| {
        let end = records.iter().flat_map(|record| &record.ended).find(|end| end.last.key == key);
        let changes = records.iter().flat_map(|record| &record.changed).chain(end.map(|end| &end.last));
        let profile = changes.rev().find(|change| change.key == key).map_or(&begin.profile, |it| &it.profile);
        let dates = (begin.began, end.map(|end| end.ended));
        Told { dates, vectors: profile.vectors.clone(), peak_pps: profile.peak.pps }
    });
    told.collect()
}

pub fn told(from: UnixMs, millis: u64, vector: Vector, peak_pps: u64) -> Told {
    Told { dates: (from, Some(from + ms(millis))), vectors: vec![vector], peak_pps }
}

/// Returns its onset. Router 0 is in the cell `e1`, and router 1 in `e2`.
pub fn begin(
    cluster: &mut Cluster,
    host: usize,
    victim: &str,
    (vector, router, pps): (Vector, u32, u64),
) -> UnixMs {
    let mut flood = crate::judge::flood(pps, cluster.time());
    (flood.vectors, flood.entrances[0].vantage.0) = (vec![vector], router);
    cluster.hosts[host].judge.floods.insert(net(victim), flood);
    cluster.time()
}

const SYN: (Vector, u32, u64) = (Vector::Syn, 0, 100_000);
const NTP: (Vector, u32, u64) = (Vector::Ntp, 0, 900_000);

#[test]
fn a_host_that_a_cut_off_judge_saw_has_its_own_dates_whether_or_not_the_carpet_went_on() {
    for (carpet_goes_on, heals_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::calm();
        cluster.flood(0, NET, 100_000);
        cluster.cut_off(&[1, 2, 3]);
        cluster.run(1000);
        if !carpet_goes_on {
            cluster.stop(0, NET);
        }
        cluster.run(5000);
        let onset = cluster.time();
        cluster.pulse(3, A, 500);
        cluster.stop(0, NET);
        if heals_late {
            cluster.cut_off(&[3]);
            cluster.run(4000);
        }
        cluster.cut_off(&[]);
        cluster.run(4000);
        assert_eq!(attacks_on(&cluster, A), [told(onset, 500, Vector::Syn, 100_000)]);
        let (history, case) = (cluster.history(), (carpet_goes_on, heals_late));
        let host = history.iter().flat_map(|it| &it.began).find(|it| it.victim == Some(net(A))).unwrap();
        assert_eq!(host.within.as_ref(), carpet_goes_on.then_some(&history[0].began[0].id), "{case:?}");
        assert_eq!(history.last().unwrap().status, Ruling::Clear);
    }
}

#[test]
fn neither_lends_the_other_its_vector_or_its_size_whenever_the_host_is_hit() {
    // The carpet lasts from 300 to 3,300 ms. The host's flood begins before it, inside it, or in the calm after it.
    let floods = [(0, 1300), (300, 1500), (1400, 100), (3000, 1000), (3700, 500)];
    for ((from_ms, length_ms), judge, is_kept) in
        floods.into_iter().flat_map(|it| [(it, 0, false), (it, 3, false), (it, 0, true), (it, 3, true)])
    {
        let mut cluster = if is_kept { in_outage() } else { Cluster::calm() };
        let start = cluster.time();
        for at_ms in (0..7000).step_by(100) {
            for (host, victim, kind, span) in
                [(0, NET, SYN, 300..3300), (judge, A, NTP, from_ms..from_ms + length_ms)]
            {
                if at_ms == span.start {
                    begin(&mut cluster, host, victim, kind);
                } else if at_ms == span.end {
                    cluster.stop(host, victim);
                }
            }
            cluster.run(100);
        }
        cluster.cut_off(&[]);
        cluster.run(3000);
        let case = (from_ms, judge, is_kept);
        assert_eq!(
            attacks_on(&cluster, NET),
            [told(start + ms(300), 3000, Vector::Syn, 100_000)],
            "{case:?}"
        );
        assert_eq!(
            attacks_on(&cluster, A),
            [told(start + ms(from_ms), length_ms, Vector::Ntp, 900_000)],
            "{case:?}"
        );
    }
}

#[test]
fn nor_does_a_carpet_that_silent_witnesses_hold_open_take_them() {
    let mut cluster = Cluster::calm();
    let onset = begin(&mut cluster, 0, NET, SYN);
    cluster.run(3000);
    cluster.stop(0, NET);
    cluster.hosts[0].judge.held_by = Some("e1");
    cluster.run(500);
    begin(&mut cluster, 0, A, NTP);
    cluster.run(5000);
    assert_eq!(cluster.story(), story(&["+NET", "+A"]));
    cluster.hosts[0].judge.held_by = None;
    cluster.run(2200);
    assert_eq!(attacks_on(&cluster, NET), [told(onset, 3000, Vector::Syn, 100_000)]);
    assert_eq!(attacks_on(&cluster, A)[0].vectors, [Vector::Ntp]);
}

#[test]
fn each_shows_its_own_size_now_whichever_cell_it_comes_through() {
    let mut cluster = Cluster::calm();
    let floods =
        [(0, NET, 0, 300_000), (3, A, 1, 200_000), (3, "192.0.2.8/32", 1, 50_000), (0, B, 0, 100_000)];
    for (host, victim, router, pps) in floods {
        begin(&mut cluster, host, victim, (Vector::Syn, router, pps));
        cluster.run(1000);
    }
    let open = cluster.hosts[1].node.open_attacks().unwrap().newest(None, 9);
    let sizes = Vec::from_iter(open.iter().rev().map(|it| (it.victim.unwrap(), it.pps, it.peak_pps)));
    assert_eq!(sizes, floods.map(|(_, victim, _, pps)| (net(victim), pps, pps)));
}

#[test]
fn a_healed_judge_begins_nothing_that_was_recorded_under_the_same_name() {
    for (healed, our_name, more) in [(2, A, None), (3, A, None), (3, NET, Some("+A -A clear"))] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[healed]);
        cluster.flood(healed, A, 100_000);
        cluster.find(healed, "e1", Some(Ruling::Attack));
        cluster.flood(0, our_name, 100_000);
        cluster.run(1000);
        cluster.stop(0, our_name);
        cluster.hosts[healed].judge = Default::default();
        cluster.run(4000);
        cluster.cut_off(&[]);
        cluster.run(4000);
        let ours = [format!("+{our_name}"), format!("-{our_name} clear")];
        assert_eq!(cluster.story(), [ours.into(), story(more.as_slice())].concat());
    }
}
