//! A history of folds is stored, listed, backed up and recovered as one of plain verdicts is.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::run::Period;
use floodwatch_record::folded::{Fold, Position, Progress, VictimEdit};
use floodwatch_record::{Begin, Change, End, Entry, Key, Record};
use floodwatch_store::Backup;
use floodwatch_store::Search;
use tempfile::{NamedTempFile, tempdir};

use crate::holes::{lose, recover, stop};
use crate::server::{Server, history, keep_up, me, open, record, region};

const REPORTED: Rate = Rate { pps: 9000, bps: 4_000_000 };

/// An odd `seq` begins attacks on so many hosts, and the next ends them.
fn fold(seq: u64, hosts: u32) -> Entry {
    let plain = record("r0", seq);
    let victim = |place| Some(IpAddr::from(Ipv4Addr::from_bits(0x0a00_0000 + place)).into());
    let mut verdict = Record { began: Vec::new(), ended: Vec::new(), ..plain.clone() };
    let (at, mut victims) = (plain.epoch.start(), Vec::new());
    for place in 1..=hosts {
        if let Some(mut begin) = plain.began.first().cloned() {
            begin.profile.reported_peak = Some(REPORTED);
            verdict.began.push(Begin { victim: victim(place), ..begin });
            let progress = Progress { attack: Some(Period { from: at, until: at }), ..Progress::default() };
            victims.push((victim(place), VictimEdit::Changed { put: vec![], removed: vec![], progress }));
        } else {
            let mut end = plain.ended[0].clone();
            end.last.profile.reported_peak = Some(REPORTED);
            let last = Change { key: Key { seq: seq - 1, place }, victim: victim(place), ..end.last };
            verdict.ended.push(End { last, ..end });
            victims.push((victim(place), VictimEdit::Removed));
        }
    }
    let position = Position { number: seq, at, ..Position::default() };
    Entry::Folded(Fold { verdict: Some(verdict), victims, ..Fold::empty(region("r0"), position) }.into())
}

fn commit(server: &mut Server, entry: Entry) {
    server.propose_entries([entry]);
    server.tick().and_then(|()| server.tick()).unwrap();
}

/// Together they outweigh a checkpoint's share of the log, and both files of the journal.
#[test]
fn large_folds_outlast_a_restart_and_a_restore() {
    let (dir, restored, backup) = (tempdir().unwrap(), tempdir().unwrap(), NamedTempFile::new().unwrap());
    let folds = Vec::from_iter((1..=15).map(|seq| fold(seq, 8000)));
    let mut server = Server::with(dir.path(), 0);
    folds.iter().for_each(|fold| commit(&mut server, fold.clone()));
    server.store.backup(&[], u64::MAX, [], backup.as_file()).unwrap();
    let state = server.state.checkpoint();
    drop(server);
    Backup::open(backup.path()).unwrap().found(&open(restored.path()).0).unwrap().finish([me()]).unwrap();

    let verdicts = Vec::from_iter(folds.iter().map(|fold| fold.verdict().unwrap().to_verdict()));
    for dir in [dir, restored] {
        let server = Server::with(dir.path(), 0);
        keep_up(&server.store).unwrap();
        assert!(server.state.checkpoint() == state && history(&server.store, "r0").unwrap() == verdicts);
        let before = Key { seq: 15, place: 500 }.id(&region("r0"));
        let listed = server.store.search(&Default::default(), Some(&before), 1000).unwrap().attacks;
        assert_eq!(listed.iter().filter(|attack| attack.ended_ms.is_some()).count(), 501);
        assert!(listed.iter().all(|attack| attack.peak_reported_pps == REPORTED.pps));
    }
}

#[test]
fn after_a_recovery_past_a_lost_fold_each_victim_is_reviewed() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 0);
    for (seq, hosts) in [(1, 3), (2, 3), (3, 1)] {
        commit(&mut server, fold(seq, hosts));
    }
    stop(server);
    lose(dir.path(), 3);
    let state = recover(dir.path()).state;
    let region = state.region(&region("r0"));
    assert_eq!(
        Vec::from_iter(region.open().keys().map(|key| (key.seq, key.place))),
        [(1, 2), (1, 3), (3, 1)]
    );
    assert_eq!(region.folds().reviews().count(), 3);
}

#[test]
fn a_search_finds_an_attack_by_the_start_that_its_end_restates() {
    let dir = tempdir().unwrap();
    let (mut server, mut ending) = (Server::with(dir.path(), 0), fold(2, 3));
    let first = fold(1, 3).verdict().unwrap().began[0].began;
    let began = first - Duration::from_millis(20);
    ending.verdict_mut().unwrap().ended[1].began = Some(began);
    [fold(1, 3), ending].into_iter().for_each(|entry| commit(&mut server, entry));
    keep_up(&server.store).unwrap();
    let search = Search { until: Some(began), ..Search::default() };
    let found = server.store.search(&search, None, 10).unwrap().attacks;
    let dates = Vec::from_iter(found.iter().map(|it| (it.id.place, it.began_ms, it.first_began_ms)));
    assert_eq!(dates, [(2, began, Some(first))]);
}
