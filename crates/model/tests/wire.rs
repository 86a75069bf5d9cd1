//! The datagrams between senders and judges.

use std::time::Duration;

use floodwatch_model::keys::{CollectorId, FleetSecret, Sender, SenderKey};
use floodwatch_model::link::{Abstention, Alarm, LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::wire::budget::{Budget, SERVER_DATAGRAMS_PER_S};
use floodwatch_model::wire::note::{MAX_LEVELS, MAX_OUT, Maintenance, Note, Relearn};
use floodwatch_model::wire::{self, CellTag, DropReason, Envelope, Header, Kind, links};
use proptest::prelude::*;

const SECRET: FleetSecret = FleetSecret([5; 32]);

fn key() -> SenderKey {
    SECRET.collector_key(CollectorId(7), 2).into()
}

fn header() -> Header {
    let (cell, stamp) = (CellTag::of(&"edge".parse().unwrap()), UnixMs(1_800_000_000_123));
    Header { kind: Kind::Links, cell, stamp, sequence: 77, is_urgent: true, asks_for_note: false }
}

fn sealed() -> Vec<u8> {
    header()
        .seal(&key(), &mut [0; wire::MAX_LEN], |body| {
            links::write(body, &[VantageId(9)], |_| (Duration::ZERO, CALM))
        })
        .to_vec()
}

const CALM: LinkReport = LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] };

fn open(datagram: &[u8], key: &SenderKey) -> Result<Vec<u8>, DropReason> {
    Envelope::parse(datagram)?.open(key, &mut [0; _]).map(<[u8]>::to_vec)
}

#[test]
fn a_page_opens_only_whole_and_under_its_own_key() {
    let datagram = sealed();
    let envelope = Envelope::parse(&datagram).unwrap();
    assert_eq!(
        (envelope.sender, envelope.generation, envelope.header),
        (Sender::Collector(CollectorId(7)), 2, header())
    );
    assert_eq!(open(&datagram, &key()), Ok(vec![9, 0, 0, 0, 1, 0]));
    for other in [SECRET.collector_key(CollectorId(7), 3).into(), SECRET.key(VantageId(7), 2).into()] {
        assert_eq!(open(&datagram, &other), Err(DropReason::Forged));
    }
    for bit in 0..8 * datagram.len() {
        let mut flipped = datagram.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&flipped, &key()).is_err(), "bit {bit}");
    }
    assert!((0..datagram.len()).all(|len| open(&datagram[..len], &key()).is_err()));
}

/// Three judges answer a page with one header, under one key. With a plain stream cipher, the difference of two such
/// datagrams would be that of their bodies.
#[test]
fn no_body_shows_even_in_datagrams_with_one_header() {
    let kinds = (0..=u8::MAX).filter_map(|number| {
        let mut datagram = sealed();
        datagram[wire::FLAGS_AT + 1] = number;
        Some(Envelope::parse(&datagram).ok()?.header.kind)
    });
    let kinds = Vec::from_iter(kinds);
    assert!(kinds.contains(&Kind::Relayed) && kinds.contains(&Kind::Runs));
    for kind in kinds {
        let [one, other] = [1, 2].map(|first| {
            let write = |body: &mut [u8]| {
                body[0] = first;
                body.len()
            };
            let datagram = Header { kind, ..header() }.seal(&key(), &mut [0; _], write).to_vec();
            assert_eq!(open(&datagram, &key()).unwrap()[..3], [first, 0, 0]);
            datagram[wire::HEADER_LEN..].to_vec()
        });
        let difference = Vec::from_iter(one.iter().zip(&other).map(|(one, other)| one ^ other));
        for bytes in [one, other, difference] {
            assert!(!bytes.windows(4).any(|run| run == [0; 4]), "{kind:?}");
        }
    }
}

#[test]
fn a_report_of_an_earlier_release_is_refused_by_its_version() {
    for magic in [b"FWR\x01", b"FWR\x02", b"FWR\x03", b"FWR\x04", b"FWR\x05"] {
        let old = [&magic[..], &[0; 98]].concat();
        assert_eq!(open(&old, &key()), Err(DropReason::Version));
    }
}

#[test]
fn the_fullest_note_fits() {
    let note = Note {
        maintenance: Maintenance {
            from: VantageId(u32::MAX),
            out: vec![(VantageId(u32::MAX), u32::MAX); MAX_OUT],
        },
        alarm: Some(Alarm::Volume),
        relearn: Some(Relearn { at: UnixMs(u64::MAX), is_forced: true }),
        is_cut_off: true,
        hears_too_few: true,
        owns_nothing: true,
        median: Some(floodwatch_model::link::Level(u8::MAX)),
        settled: vec![u32::MAX; wire::note::MAX_SETTLED],
        levels: vec![(VantageId(u32::MAX), floodwatch_model::link::Level(u8::MAX)); MAX_LEVELS],
    };
    let mut body = [0; wire::MAX_BODY];
    let len = note.write(&mut body);
    assert_eq!(Note::read(&body[..len]), Ok(note));
}

#[test]
fn all_senders_together_fit_a_server() {
    for pages in [1, 77, 78, 79, 890, 10_000, 20_000] {
        assert!(pages as u32 * Budget::for_fleet(pages).per_second() <= SERVER_DATAGRAMS_PER_S, "{pages}");
    }
}

fn reports() -> impl Strategy<Value = LinkReport> {
    use Abstention::*;
    let reasons = vec![NoSamples, Learning, Unreadable, NoRate, Sparse, Slow, Vanished];
    prop_oneof![
        Just(CALM),
        any::<(u8, u32, [u8; 2])>().prop_map(|(anomalous, scores, rises)| LinkReport::Voting {
            anomalous,
            scores,
            rises: if anomalous == 0 { [0; 2] } else { rises }.map(Rise)
        }),
        prop::sample::select(reasons).prop_map(LinkReport::Abstaining),
    ]
}

proptest! {
    #[test]
    fn any_roster_is_read_back_and_no_report_gets_younger(
        entries in prop::collection::vec((prop_oneof![9 => Just(1), 1 => 2..9999_u32], 0..3_000_000_u64, reports()), 1..700),
        is_worst: bool,
    ) {
        let ids = entries.iter().scan(0, |id, entry| { *id += entry.0; Some(VantageId(*id)) });
        let ids: Vec<_> = ids.collect();
        let longest = LinkReport::Voting { anomalous: 1, scores: 1, rises: [Rise::NONE; 2] };
        let entry = |place: usize| (Duration::from_micros(entries[place].1), if is_worst { longest } else { entries[place].2 });
        let mut read = Vec::new();
        for page in links::pages(&ids) {
            let mut body = [0; wire::MAX_BODY];
            let len = links::write(&mut body, &ids[page.clone()], |place| entry(page.start + place));
            links::read(&body[..len], |id, age, report| read.push((id, Duration::from_millis(age), report))).unwrap();
        }
        prop_assert_eq!(read.len(), ids.len());
        for (place, (id, age, report)) in read.into_iter().enumerate() {
            let (true_age, written) = entry(place);
            prop_assert_eq!((id, report), (ids[place], written));
            let is_right = age >= true_age.min(LEASE) && age < true_age + Duration::from_millis(10);
            prop_assert!(is_right || matches!(report, LinkReport::Abstaining(_)));
        }
    }

    #[test]
    fn no_bytes_panic(bytes: Vec<u8>) {
        let mut count = 0;
        _ = (links::read(&bytes, |_, _, _| count += 1), Note::read(&bytes));
        prop_assert!(count <= bytes.len());
        prop_assert!(open(&[&wire::MAGIC[..], &bytes].concat(), &key()).is_err());
    }
}
