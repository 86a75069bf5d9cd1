//! The stored forms, and the state against a plain model of it.

use std::collections::BTreeSet;

use floodwatch_model::attack::{Basis, Rate, Vector};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, MAX_TARGETS, Ruling, Verdict};
use floodwatch_record::{
    Begin, Change, End, Entry, Key, Profile, Record, RegionState, Revision, State, target_of,
};
use ipnet::IpNet;
use proptest::prelude::*;

fn region() -> RegionName {
    "eu-west".parse().unwrap()
}

fn begin(victim: Option<IpNet>) -> Begin {
    let profile = Profile {
        vectors: vec![Vector::Syn, Vector::Memcached],
        source_ports: vec![11211],
        routers: 3,
        entrances: vec![VantageId(7), VantageId(300)],
        peak: Rate { pps: 2_100_000, bps: 1_100_000_000 },
        reported_peak: None,
    };
    let began = UnixMs(1_799_145_600_190);
    Begin {
        victim,
        customer: Some("acme".into()),
        basis: Basis::Guard,
        is_slow: false,
        began,
        profile,
        within: None,
    }
}

/// The verdict that follows `state`.
fn next(state: &RegionState, victims: &[Option<IpNet>], ending: &BTreeSet<Key>) -> Record {
    let end = |&key: &Key| {
        let Begin { victim, profile, began, .. } = Begin::clone(&state.open()[&key]);
        End {
            last: Change { key, victim, profile },
            began: None,
            ended: UnixMs(began.0 + 4000),
            calm_until: UnixMs(began.0 + 6000),
        }
    };
    let targets = state.targets_after(ending, victims.iter().flatten().copied());
    let seq = state.head().map_or(1, |head| head.seq + 1);
    Record {
        region: region(),
        seq,
        epoch: Epoch(35_982_912_003 + seq),
        status: Ruling::Attack,
        began: victims.iter().copied().map(begin).collect(),
        changed: Vec::new(),
        ended: ending.iter().map(end).collect(),
        summary: Evidence {
            kind: Some(FloodKind::Syn),
            targets,
            distance: 14.2.into(),
            ..Evidence::default()
        }
        .into(),
    }
}

/// One of every kind of thing that is stored.
fn samples() -> (Vec<Entry>, State) {
    let (mut state, mut entries) = (State::default(), Vec::new());
    let victims = [Some("203.0.113.77/32".parse().unwrap()), Some("2001:db8::/40".parse().unwrap()), None];
    for (victims, ending) in [(&victims[..], vec![]), (&[], vec![Key { seq: 1, place: 1 }])] {
        let mut record = next(state.region(&region()), victims, &ending.into_iter().collect());
        record.changed.extend(record.ended.iter().map(|end| Change {
            key: Key { seq: 1, place: 3 },
            victim: None,
            ..end.last.clone()
        }));
        entries.push(Entry::Verdict(record));
        state.apply(entries.last().unwrap());
    }
    entries.push(Entry::Revision(Revision {
        number: 2,
        digest: [9; 32],
        members: ["s0".parse().unwrap()].into(),
    }));
    state.apply(&entries[2]);
    (entries, state)
}

/// The files are what release 0.4.0 wrote. They are never made again.
#[test]
fn format_2_is_what_this_release_writes_and_reads() {
    let (entries, state) = samples();
    let written: Vec<_> = entries.iter().map(Entry::encode).chain([state.checkpoint()]).collect();
    let stored: Vec<Vec<u8>> = postcard::from_bytes(include_bytes!("fixtures/entries-v2.postcard")).unwrap();
    assert_eq!(written, stored);
    assert!(entries.iter().zip(&stored).all(|(entry, bytes)| Entry::decode(bytes).as_ref() == Ok(entry)));
    assert_eq!(State::restore(&stored[3]).unwrap().checkpoint(), stored[3]);
}

/// As release 0.5.0 writes them.
#[test]
fn the_entries_of_format_3_are_what_this_release_writes_and_reads() {
    let (mut state, at) = (samples().1, UnixMs(1_799_145_609_000));
    let revision = Revision { number: 3, ..state.revision().unwrap().clone() };
    let schedule = floodwatch_record::Schedule { number: 1, windows: Vec::new() };
    let entries =
        [Entry::Format3, Entry::Revised(revision, at), Entry::Rescheduled(schedule, at), Entry::Expired(at)];
    entries.iter().for_each(|entry| state.apply(entry));
    let written: Vec<_> = entries.iter().map(Entry::encode).chain([state.checkpoint()]).collect();
    let stored: Vec<Vec<u8>> = postcard::from_bytes(include_bytes!("fixtures/entries-v3.postcard")).unwrap();
    assert_eq!(written, stored);
    let restored = State::restore(&stored[4]).unwrap();
    assert_eq!((restored.revised(), restored.checkpoint()), (state.revised(), stored[4].clone()));
}

#[test]
fn an_attack_is_told_by_its_begin_and_its_end() {
    let records: Vec<_> = samples().0.into_iter().filter_map(Entry::into_verdict).collect();
    let id = "eu-west-1-1".parse().unwrap();
    let attack = floodwatch_record::attack(&id, &records[0], Some(&records[1])).unwrap();
    assert_eq!((attack.began_ms.0, attack.ended_ms.unwrap().0), (1_799_145_600_190, 1_799_145_604_190));
    assert_eq!(floodwatch_record::attack(&id, &records[1], None), None);
    let json = serde_json::to_value(records[1].to_verdict()).unwrap();
    assert_eq!((&json["ended"][0]["id"], &json["began"]), (&"eu-west-1-1".into(), &serde_json::json!([])));
    assert_eq!(json["evidence"]["targets"], serde_json::json!(["2001:db8::/40"]));
}

#[test]
fn a_verdict_with_every_target_is_under_a_kilobyte() {
    let victims: Vec<_> =
        (0..256).map(|k| format!("10.{}.{}.1/32", k / 40, k % 40 * 6).parse().ok()).collect();
    let mut state = State::default();
    state.apply(&Entry::Verdict(next(state.region(&region()), &victims, &BTreeSet::new())));
    let bytes = Entry::Verdict(next(state.region(&region()), &victims[..1], &BTreeSet::new())).encode();
    assert!(bytes.len() < 640, "{}", bytes.len());
}

fn any_net() -> impl Strategy<Value = IpNet> {
    let v4 = (any::<[u8; 4]>(), 0..=32u8).prop_map(|(address, len)| IpNet::new_assert(address.into(), len));
    prop_oneof![
        v4,
        (any::<[u8; 16]>(), 0..=128u8).prop_map(|(address, len)| IpNet::new_assert(address.into(), len))
    ]
}

/// Few enough that they often nest, and enough to pass the most targets.
fn near_net() -> impl Strategy<Value = IpNet> {
    let net = |((high, low, host), len): ((u8, u8, u8), u8)| {
        IpNet::new_assert([10, high, low, host].into(), len).trunc()
    };
    ((0..3u8, any::<u8>(), 0..2u8), prop::sample::select(&[16, 22, 24, 32, 32, 32][..])).prop_map(net)
}

proptest! {
    #[test]
    fn a_verdict_of_format_1_reads_back_unchanged(
        targets in prop::collection::vec(any_net(), 0..20),
        (pps, bps, witnesses, heard, roster, hundredths) in any::<(u64, u64, u32, u32, u32, u32)>(),
    ) {
        let distance = (f64::from(hundredths) / 100.0).into();
        let evidence = Evidence { kind: Some(FloodKind::Carpet), targets, pps, bps, witnesses, heard, roster, distance };
        let old = Verdict::plain(region(), pps, Epoch(bps), Ruling::Attack, evidence);
        let stored = Entry::decode(&Entry::Verdict(Record::migrated(&old)).encode()).unwrap();
        prop_assert_eq!(stored.into_verdict().unwrap().to_verdict(), old);
    }

    #[test]
    fn damaged_bytes_never_panic(sample in 0..4usize, place: prop::sample::Index, byte: u8) {
        let (entries, state) = samples();
        let mut bytes = entries.get(sample).map_or(state.checkpoint(), Entry::encode);
        *place.get_mut(&mut bytes) = byte;
        let is_read = Entry::decode(&bytes).is_ok() || State::restore(&bytes).is_ok();
        bytes.push(0);
        prop_assert!(!is_read || (Entry::decode(&bytes).is_err() && State::restore(&bytes).is_err()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_indexes_agree_with_the_open_set_and_a_checkpoint_changes_nothing(
        steps in prop::collection::vec((prop::collection::vec(near_net(), 0..60), any::<Vec<prop::sample::Index>>()), 1..30),
        probe in near_net(),
    ) {
        let mut state = State::default();
        let mut listed = BTreeSet::new();
        for (victims, ends) in steps {
            let restored = State::restore(&state.checkpoint()).unwrap();
            let own = state.region(&region());
            let keys: Vec<_> = own.open().keys().copied().collect();
            let ending = ends.iter().take(keys.len() / 10).map(|end| *end.get(&keys)).collect();
            let victims: Vec<_> = victims.into_iter().map(Some).collect();
            let record = next(own, &victims, &ending);
            prop_assert_eq!(&next(restored.region(&region()), &victims, &ending), &record);
            let targets: BTreeSet<_> = record.to_verdict().evidence.targets.into_iter().collect();
            state.apply(&Entry::Verdict(record));

            let own = state.region(&region());
            let open = || own.open().iter().map(|(key, begin)| (*key, begin.victim.unwrap()));
            let attacked: BTreeSet<_> = open().map(|(_, victim)| target_of(victim)).collect();
            prop_assert!(targets.is_subset(&attacked) && targets.len() == attacked.len().min(MAX_TARGETS));
            prop_assert!(attacked.intersection(&listed).all(|target| targets.contains(target)));
            listed = targets;
            let keys = |test: &dyn Fn(IpNet) -> bool| open().filter(|&(_, net)| test(net)).map(|(key, _)| key).collect::<BTreeSet<_>>();
            prop_assert_eq!(own.covering(probe).collect::<BTreeSet<_>>(), keys(&|net| net.contains(&probe)));
            prop_assert_eq!(own.inside(probe).collect::<BTreeSet<_>>(), keys(&|net| probe.contains(&net) && net != probe));
        }
    }
}

#[test]
fn an_attack_on_whole_links_names_the_victims_attack_that_took_its_place_at_once() {
    let mut state = State::default();
    let alarm = next(state.region(&region()), &[None], &BTreeSet::new());
    let (key, victim) = (Key { seq: 1, place: 1 }, "203.0.113.0/24".parse().ok());
    state.apply(&Entry::Verdict(alarm.clone()));
    for (lasted_ms, explained_by) in [(0, "eu-west-2-1".parse().ok()), (4000, None)] {
        let mut named = next(state.region(&region()), &[victim], &[key].into());
        named.ended[0].ended = UnixMs(alarm.began[0].began.0 + lasted_ms);
        let attack = floodwatch_record::attack(&key.id(&region()), &alarm, Some(&named)).unwrap();
        assert_eq!(attack.explained_by, explained_by);
    }
}
