//! The wire formats of reports and notes.

use floodwatch_model::keys::{FleetSecret, VantageKey};
use floodwatch_model::names::VantageId;
use floodwatch_model::note::{Hearing, Note, Relearn};
use floodwatch_model::report::{self, Authenticator, Axes, Axis, DropReason, Report, Score, Stance};
use floodwatch_model::target::Target;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::verdict::FloodKind;
use proptest::prelude::*;
use siphasher::sip128::SipHasher24;

const REPORT_1: &[u8] = include_bytes!("fixtures/v1.report");
const NOTE_1: &[u8] = include_bytes!("fixtures/v1.note");
const SECRET: FleetSecret = FleetSecret([5; 32]);
const VANTAGE: VantageId = VantageId(70_001);

fn key() -> VantageKey {
    SECRET.key(VANTAGE, 2)
}

/// The vantage has the second seat of the second cell, and is between two keys.
fn authenticator() -> Authenticator {
    let cell = |name: &str, roster| Cell {
        name: name.parse().unwrap(),
        region: "r0".parse().unwrap(),
        roster,
        judges: Vec::new(),
    };
    let second = vec![Seat::new(VantageId(2)), Seat { keys: vec![2, 3], ..Seat::new(VANTAGE) }];
    Authenticator::new(&[cell("a", vec![Seat::new(VantageId(1))]), cell("b", second)], &SECRET)
}

fn report() -> Report {
    let of = |address: &str| Target::of(address.parse().unwrap());
    Report {
        end: UnixMs(1_800_000_000_123),
        stance: Stance::Voting,
        anomalous: Axes::VOLUME.with(Axis::Syn),
        kind: Some(FloodKind::Syn),
        repeating: true,
        scores: [72, 73, 255, 0, 1, 2, 3, 4].map(Score),
        excess_pps: 1_000_000,
        excess_kbps: 512_000,
        targets: [Some(of("203.0.113.9")), Some(of("2001:db8:7::1").widened(8)), None, None, None, None],
    }
}

fn note() -> Note {
    Note {
        vantage: VANTAGE,
        generation: 2,
        newest: report().end,
        hearing: Hearing::Gaps,
        relearn: Relearn::IfLasting,
        cell_is_quiet: true,
    }
}

/// Gives any bytes a right tag, as a liar with its own software can.
fn resealed(mut datagram: Vec<u8>) -> Vec<u8> {
    datagram.truncate(datagram.len() - 16);
    let tag = SipHasher24::new_with_key(&key().secret).hash(&datagram).as_u128();
    [datagram, tag.to_le_bytes().to_vec()].concat()
}

#[test]
fn opens_and_writes_version_1() {
    let verified = authenticator().open(REPORT_1).unwrap();
    assert_eq!((verified.cell(), verified.seat(), verified.generation()), (1, 1, 2));
    assert_eq!(*verified.report(), report());
    assert_eq!(report().seal(&key()), REPORT_1);
    assert_eq!(Note::addressee(NOTE_1), Ok(VANTAGE));
    assert_eq!(Note::open(NOTE_1, &key()), Ok(note()));
    assert_eq!(authenticator().seal_note(&note()).unwrap(), NOTE_1);
}

#[test]
fn each_refusal_has_its_reason() {
    let authenticator = authenticator();
    let changed = |at: usize, byte| [&REPORT_1[..at], &[byte], &REPORT_1[at + 1..]].concat();
    let impostor = VantageKey { secret: SECRET.key(VantageId(2), 0).secret, ..key() };
    for (datagram, reason) in [
        (Vec::new(), DropReason::Length),
        ([REPORT_1, &[0]].concat(), DropReason::Length),
        (changed(0, b'X'), DropReason::Magic),
        (b"FWR\x02 of another length".to_vec(), DropReason::Version),
        (report().seal(&SECRET.key(VANTAGE, 1)).to_vec(), DropReason::UnknownKey),
        (report().seal(&SECRET.key(VantageId(9), 0)).to_vec(), DropReason::UnknownKey),
        (report().seal(&impostor).to_vec(), DropReason::Forged),
        (resealed(changed(18, 200)), DropReason::Malformed),
        // The first target becomes 203.0.113.0/0.
        (resealed(changed(38, 0)), DropReason::Malformed),
    ] {
        assert_eq!(authenticator.open(&datagram), Err(reason));
    }
    assert!(authenticator.open(&report().seal(&SECRET.key(VANTAGE, 3))).is_ok());
    assert_eq!(Note::open(NOTE_1, &SECRET.key(VANTAGE, 3)), Err(DropReason::UnknownKey));
    assert!(DropReason::ALL.iter().enumerate().all(|(index, &reason)| reason as usize == index));
}

#[test]
fn no_flipped_bit_gets_through() {
    let authenticator = authenticator();
    for original in [REPORT_1, NOTE_1] {
        for bit in 0..8 * original.len() {
            let mut datagram = original.to_vec();
            datagram[bit / 8] ^= 1 << (bit % 8);
            assert!(authenticator.open(&datagram).is_err() && Note::open(&datagram, &key()).is_err());
        }
    }
}

proptest! {
    #[test]
    fn junk_is_refused(start in 0..12usize, rest in prop::collection::vec(any::<u8>(), 0..200)) {
        prop_assert!(authenticator().open(&[&REPORT_1[..start], &rest].concat()).is_err());
        prop_assert!(Note::open(&[&NOTE_1[..start], &rest].concat(), &key()).is_err());
    }

    #[test]
    fn a_liars_report_is_refused_or_has_one_spelling(
        edits in prop::collection::vec((10..report::LEN, any::<u8>()), 1..6),
    ) {
        let mut datagram = REPORT_1.to_vec();
        for (at, byte) in edits {
            datagram[at] = byte;
        }
        let datagram = resealed(datagram);
        match authenticator().open(&datagram) {
            Ok(verified) => prop_assert_eq!(verified.report().seal(&key()).to_vec(), datagram),
            Err(reason) => prop_assert_eq!(reason, DropReason::Malformed),
        }
    }
}
