//! Damaged files, and files that this release must not touch.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use floodwatch_client::{Client, Error, Follower};
use floodwatch_ledger::Write;
use floodwatch_model::status::{Status, Statuses, VerdictPage};
use floodwatch_store::{Folder, Store, Upkeep};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::site::{Site, TRIO};
use crate::support::{Process, eventually, floodwatch, wait_for};

fn edit(site: &Site, k: usize, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let before = fs::read(site.data(k).join(name)).unwrap();
    let mut bytes = before.clone();
    edit(&mut bytes);
    // In place, or a running server could see an empty file, and count that as more damage.
    let file = fs::File::options().write(true).open(site.data(k).join(name)).unwrap();
    let changed = (0..bytes.len()).filter(|&at| before.get(at) != Some(&bytes[at]));
    changed.for_each(|at| file.write_all_at(&bytes[at..=at], at as u64).unwrap());
    if bytes.len() < before.len() {
        file.set_len(bytes.len() as u64).unwrap();
    }
}

/// Stopped, with old verdicts that the journal no longer replays.
fn settled() -> (Site, Vec<floodwatch_model::verdict::Verdict>) {
    let (mut site, past) = Site::with_history();
    let past = site.alarm_after(&past);
    site.kill(&TRIO);
    for k in TRIO {
        let folder = Folder::writable(&site.data(k)).unwrap();
        let (store, stored) = Store::open(folder, &"floodwatch".parse().unwrap()).unwrap();
        Upkeep::finish(&store).unwrap();
        // Only a later write tells the journal what is settled.
        store.write(&Write { meta: stored.meta.unwrap(), checkpoint: None, slots: Vec::new() }).unwrap();
    }
    (site, past)
}

/// In the verdict at this place in the history.
fn flip(site: &Site, k: usize, verdict: usize) {
    edit(site, k, "log/slots", |bytes| {
        // A record begins with its region, its `seq`, and an epoch of several bytes.
        let is_record = |start: &[u8]| start[..4] == [2, b'r', b'0', verdict as u8 + 1] && start[4] >= 0x80;
        // A start appends the unsettled slots again, and only the last copy is read.
        let at = bytes.windows(5).rposition(is_record).unwrap();
        bytes[at + 5] ^= 1;
    });
}

#[test]
fn a_flipped_bit_and_then_a_disk_swap_stop_nothing() {
    let (mut site, past) = settled();
    flip(&site, 0, 0);
    assert!(site.ledger(0, "show", 1).contains("damaged pieces: 1"));
    site.wipe(&[2]);
    site.start(&TRIO);
    site.alarm_after(&past);
    site.wait_until_logged(0, "found damage");
    for counter in ["disk_damage_found_total", "disk_damage_repaired_total"] {
        wait_for(counter, || site.metric(0, counter) == Some(1.0));
    }
    site.kill(&TRIO);
    TRIO.iter().for_each(|&k| _ = site.ledger(k, "show", 0));
}

#[test]
fn flipped_bits_on_every_server_are_repaired_from_each_other() {
    let (mut site, past) = settled();
    [(0, 0), (1, 0), (2, 1)].into_iter().for_each(|(k, verdict)| flip(&site, k, verdict));
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn damage_under_a_running_server_is_repaired() {
    let (mut site, past) = settled();
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    flip(&site, 1, 1);
    wait_for("the scrub", || site.metric(1, "disk_damage_repaired_total") == Some(1.0));
    site.alarm_after(&past);
}

/// Their ids, a page at a time.
fn page_through_attacks(site: &Site) -> Option<Vec<String>> {
    let (mut ids, mut before) = (Vec::new(), String::new());
    loop {
        let page: serde_json::Value = site.get(0, &format!("/v1/attacks?limit=1{before}"))?.json().ok()?;
        ids.extend(page["attacks"].as_array()?.iter().map(|attack| attack["id"].to_string()));
        let Some(next) = page["next"].as_str() else { return Some(ids) };
        before = format!("&before={next}");
    }
}

#[test]
fn a_slot_that_every_server_loses_stops_no_start_no_backup_and_no_paging() {
    let (mut site, past) = settled();
    site.start(&TRIO);
    site.alarm_after(&past);
    let all = eventually("every attack", || page_through_attacks(&site));
    // The end of the first attack.
    let end = past.iter().position(|verdict| !verdict.ended.is_empty()).unwrap();
    site.signal(&TRIO, Signal::SIGSTOP);
    TRIO.iter().for_each(|&k| flip(&site, k, end));
    site.signal(&TRIO, Signal::SIGCONT);
    for k in TRIO {
        _ = site.get(k, "/v1/regions/r0/verdicts");
        wait_for("the damage to be noted", || site.metric(k, "disk_slots_missing") == Some(1.0));
    }
    wait_for("a backup", || {
        floodwatch(site.path("."), "backup --config admin.toml holed.backup").status().unwrap().success()
    });
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    assert_eq!(eventually("the other attacks", || page_through_attacks(&site)), all[..all.len() - 1]);
    assert!(site.run("attacks --all --config admin.toml", 0).contains("may lack attacks"));
    let path = format!("/v1/regions/r0/verdicts?after={}&limit=1", past[end].seq - 1);
    for k in TRIO {
        let page: VerdictPage = eventually("the next verdict", || site.get(k, &path)?.json().ok());
        assert_eq!(page, VerdictPage { verdicts: past[end + 1..][..1].into(), lost: Some(1) });
    }
    let history = site.run("history --json --config admin.toml", 2);
    assert!(history.contains("every server has lost 1 of the verdicts of r0"), "{history}");
    assert!(history.contains(&format!(r#""seq":{}"#, past[end + 1].seq)), "{history}");
    // From its first slot, a stream comes as far as the hole, and then its reader is told to start afresh.
    let statuses: Statuses = site.get(0, "/v1/regions").unwrap().json().unwrap();
    let client = Client::new(&[site.api(0).into()], Some(&site.token), None).unwrap();
    let mut follower =
        Follower::new(client, 0).resuming(Some(&format!("v2~{}~1~0~", statuses.ledger.unwrap())));
    let refusal = async { while !matches!(follower.next().await, Err(Error::Refused { .. })) {} };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(30), refusal).await }).unwrap();

    site.wipe(&TRIO);
    assert!(site.ledger(0, "restore holed.backup", 0).contains("HOLE"));
    site.start(&TRIO);
    assert_eq!(eventually("the other attacks", || page_through_attacks(&site)), all[..all.len() - 1]);
}

#[test]
fn a_slot_that_every_stopped_server_has_lost_costs_a_recovery_only_its_own_verdict() {
    let (mut site, past) = settled();
    let end = past.iter().position(|verdict| !verdict.ended.is_empty()).unwrap();
    TRIO.iter().for_each(|&k| flip(&site, k, end));
    site.start(&TRIO);
    site.wait_for_reason(0, "damaged ledger slot");
    site.wipe(&[1, 2]);
    site.kill(&[0]);
    assert!(site.ledger(0, "recover --accept-risk", 0).contains("No checkpoint covers"));
    site.start(&TRIO);
    for (flooded, status) in [(false, Status::Clear), (true, Status::Attack)] {
        site.vantages.order(|orders| orders.flooded = flooded);
        site.wait_until_reading(status);
    }
    for (k, verdict) in TRIO.into_iter().flat_map(|k| past.iter().map(move |verdict| (k, verdict))) {
        let path = format!("/v1/regions/r0/verdicts?after={}&limit=1", verdict.seq - 1);
        if *verdict != past[end] {
            let page: VerdictPage = eventually("a verdict", || site.get(k, &path)?.json().ok());
            assert_eq!(page.verdicts[0], *verdict);
        }
    }
}

#[test]
fn when_no_member_can_read_its_files_none_starts_again_at_seq_1() {
    let (mut site, past) = settled();
    for k in TRIO {
        Site::copy(site.data(k), site.path(&format!("whole{k}")));
        for file in fs::read_dir(site.data(k).join("log")).unwrap() {
            fs::File::options().write(true).open(file.unwrap().path()).unwrap().set_len(9).unwrap();
        }
        edit(&site, k, "ledger.redb", |bytes| bytes.truncate(5000));
    }
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| site.wait_for_reason(k, "no member holds a ledger"));

    site.kill(&TRIO);
    TRIO.iter().for_each(|&k| Site::copy(site.path(&format!("whole{k}")), site.data(k)));
    edit(&site, 0, "ledger.redb", |bytes| (bytes[64], bytes[192]) = (4, 4));
    assert!(site.run("server --config server-s0.toml", 2).contains("a later version"));
    edit(&site, 0, "ledger.redb", |bytes| (bytes[64], bytes[192]) = (3, 3));
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn no_command_touches_a_running_servers_files_when_its_lock_file_is_removed() {
    let (site, past) = Site::with_history();
    fs::remove_file(site.data(0).join("ledger.lock")).unwrap();
    for command in ["show", "backup b", "recover --accept-risk"] {
        assert!(site.ledger(0, command, 2).contains("in use"));
    }
    site.alarm_after(&past);
}

#[test]
#[ignore = "needs root"]
fn show_and_backup_work_on_a_read_only_disk() {
    let (mut site, past) = Site::with_history();
    site.kill(&TRIO);
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    let data = site.data(0).display().to_string();
    for arguments in
        ["--make-rprivate /".into(), format!("--bind {data} {data}"), format!("-o remount,ro,bind {data}")]
    {
        crate::support::run("mount", &arguments);
    }
    assert!(site.ledger(0, "show", 0).contains(&format!("verdicts on this disk: {}", past.len())));
    assert!(site.ledger(0, "backup b", 0).contains(&format!("wrote {} verdicts", past.len())));
    crate::support::run("umount", &data);
}

#[test]
fn a_server_that_starts_on_a_full_disk_can_be_stopped() {
    let site = Site::write("http");
    let (log, journal) = (site.path("s0.log"), site.data(0).join("log/journal-a"));
    fs::create_dir_all(journal.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("/dev/full", journal).unwrap();
    let mut command = floodwatch(site.path("."), "server --config server-s0.toml");
    let mut server = Process::start(command.stderr(fs::File::create(log).unwrap()));
    site.wait_until_logged(0, "disk is full");
    kill(Pid::from_raw(server.0.id() as i32), Signal::SIGTERM).unwrap();
    assert!(eventually("it to exit", || server.0.try_wait().unwrap()).success());
}

#[test]
fn a_disk_that_has_lost_its_configuration_says_so() {
    let (site, _) = settled();
    let files = fs::read_dir(site.data(0).join("log")).unwrap().flatten();
    let versions = files.filter(|file| file.file_name().to_string_lossy().starts_with("revision-"));
    versions.for_each(|file| fs::remove_file(file.path()).unwrap());
    assert!(site.ledger(0, "show", 0).contains("HOLE: the last version of the configuration"));
    assert!(!site.ledger(1, "show", 0).contains("HOLE"));
}
