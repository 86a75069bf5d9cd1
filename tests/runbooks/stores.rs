//! What is kept beside the ledger outlives every server and every disk, if the runbooks' signals are obeyed.

use std::fs;
use std::time::SystemTime;

use floodwatch_evidence::archive::{Archive, Limits};
use floodwatch_evidence::profile::{Profile, RouterSet, Side};
use floodwatch_evidence::series::{FloodSeries, Series, Step};
use floodwatch_evidence::traffic::store::Store;
use floodwatch_evidence::traffic::{Account, Load, Row, STEP_MS};
use floodwatch_evidence::wire::AttackKey;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::status::Status;
use floodwatch_model::time::UnixMs;
use nix::sched::{CloneFlags, unshare};
use serde_json::json;

use crate::site::{Site, TRIO, server};
use crate::support::{run, wait_for};

/// More than one answer of a peer holds.
const FILES: u64 = 1050;

/// Gives these servers' disks a past, and returns it.
fn fill(site: &Site, servers: &[usize]) -> Kept {
    let now = UnixMs::from(SystemTime::now());
    let mut profile = Profile::new(
        "10.0.0.7/32".parse().unwrap(),
        &Default::default(),
        Period { from: now, until: now },
        [],
    );
    let series = Series { step_s: 1, steps: vec![Some(Step::new(8e9, 6e9))], has_marks: true };
    profile.series.insert((RouterSet(VantageId(1)), Side::Entering), FloodSeries { all: series, own: None });
    let row =
        Row { steps: 1, rank: 6, loads: vec![(Account::of("acme"), Load::new(Side::Entering, 5.0, 0.0))] };
    let flood = json!({"region": "r0", "victim": "192.0.2.9/32", "customer": null, "first_seen_at": now,
        "last_seen_at": now, "entrances": [1], "peak": {"pps": 1000, "bps": 512_000}});
    for &k in servers {
        let limits = Limits { since: UnixMs(0), bytes: 1 << 30, masks: false, has_room: true };
        let (archive, traffic) = (Archive::open(&site.data(k), limits, 0), Store::open(&site.data(k)));
        for n in 1..=FILES {
            let attack = AttackKey { began: now, id: format!("r9-{n}-1").parse().unwrap() };
            archive.add(&attack, profile.clone()).unwrap();
            traffic.save(STEP_MS, now.0 / STEP_MS - n, &row).unwrap();
        }
        fs::write(site.data(k).join("unconfirmed.jsonl"), format!("{{\"version\":1}}\n{flood}\n")).unwrap();
    }
    let files = ["profiles", "traffic"].into_iter().flat_map(|store| {
        let folders = fs::read_dir(site.data(servers[0]).join(store)).unwrap().flatten();
        folders.flat_map(|folder| fs::read_dir(folder.path()).unwrap().flatten())
    });
    let named = |path: std::path::PathBuf| {
        (path.strip_prefix(site.data(servers[0])).unwrap().to_owned(), fs::read(path).unwrap())
    };
    let kept = Kept(files.map(|file| named(file.path())).collect());
    assert_eq!(kept.0.len() as u64, 2 * FILES);
    kept
}

struct Kept(Vec<(std::path::PathBuf, Vec<u8>)>);

impl Kept {
    fn is_on(&self, site: &Site, k: usize) -> bool {
        let floods = fs::read_to_string(site.data(k).join("unconfirmed.jsonl")).unwrap_or_default();
        floods.contains("192.0.2.9/32")
            && self
                .0
                .iter()
                .all(|(name, bytes)| fs::read(site.data(k).join(name)).is_ok_and(|own| own == *bytes))
    }

    #[track_caller]
    fn check_at_the_signal(&self, site: &Site, k: usize) {
        wait_for("no slot to be missing", || site.metric(k, "disk_slots_missing") == Some(0.0));
        assert!(self.is_on(site, k), "s{k} lacks something");
    }
}

fn replace_all(new: &[usize], dead: &[usize]) {
    let mut site = Site::write("http");
    let kept = fill(&site, &TRIO);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.kill(dead);
    site.revise(|file| {
        file.servers.iter_mut().for_each(|old| old.member = false);
        file.servers.extend(new.iter().map(|&k| server(k, "http")));
    });
    site.start(new);
    site.apply(0);
    site.wipe(&TRIO);
    assert!(new.iter().filter(|&&k| kept.is_on(&site, k)).count() > new.len() / 2);
    new.iter().for_each(|&k| kept.check_at_the_signal(&site, k));
}

#[test]
fn three_new_members_have_it_all_when_the_old_ones_may_go() {
    replace_all(&[3, 4, 5], &[]);
}

#[test]
fn five_new_members_have_it_all_and_wait_for_no_dead_one() {
    replace_all(&[3, 4, 5, 6, 7], &[2]);
}

#[test]
fn disks_that_are_replaced_in_turn_lose_nothing() {
    let mut site = Site::write("http");
    let kept = fill(&site, &[0]);
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| kept.check_at_the_signal(&site, k));
    for k in TRIO {
        wait_for("all to be ready", || TRIO.iter().all(|&k| site.get(k, "/readyz").is_some()));
        site.wipe(&[k]);
        site.start(&[k]);
        kept.check_at_the_signal(&site, k);
    }
}

#[test]
fn a_backup_from_a_new_disk_or_a_stopped_server_brings_back_traffic_and_unconfirmed_floods() {
    let mut site = Site::write("http");
    let mut kept = fill(&site, &[1]);
    kept.0.retain(|(name, _)| name.starts_with("traffic"));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.wipe(&[0]);
    site.start(&[0]);
    wait_for("s0 to be ready", || site.get(0, "/readyz").is_some());
    site.run("backup --config admin.toml online", 0);
    site.kill(&TRIO);
    site.ledger(1, "backup stopped", 0);
    site.wipe(&[0, 1]);
    for backup in ["online", "stopped"] {
        site.wipe(&[2]);
        site.ledger(2, &format!("restore {backup}"), 0);
        assert!(kept.is_on(&site, 2) && !site.data(2).join("profiles").exists(), "{backup}");
    }
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| kept.check_at_the_signal(&site, k));
}

#[test]
fn a_backup_has_a_damaged_file_from_another_member_or_says_that_it_lacks_it() {
    let mut site = Site::write("http");
    let mut kept = fill(&site, &TRIO);
    kept.0.retain(|(name, _)| name.starts_with("traffic"));
    kept.0.sort();
    let damage = |site: &Site, servers: &[usize], file: usize| {
        let (name, mut bytes) = kept.0[file].clone();
        *bytes.last_mut().unwrap() ^= 4;
        servers.iter().for_each(|&k| fs::write(site.data(k).join(&name), &bytes).unwrap());
        format!("{}: it is damaged", name.display())
    };
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    damage(&site, &[0], 500);
    site.run("backup --config admin.toml whole", 0);
    let everywhere = damage(&site, &TRIO, 501);
    assert!(site.run("backup --config admin.toml lacking", 1).contains(&everywhere));

    site.kill(&TRIO);
    let stopped = damage(&site, &[1], 502);
    assert!(site.ledger(1, "backup stopped", 1).contains(&stopped));
    site.wipe(&TRIO);
    site.ledger(0, "restore whole", 0);
    assert!(kept.is_on(&site, 0));
    assert!(site.ledger(1, "restore lacking", 0).contains(&everywhere));
    assert!(site.ledger(2, "restore stopped", 0).contains(&stopped));
}

/// Fills the members' disks in turn, until no member saves traffic.
fn back_up_on_nearly_full_disks(members: &[usize]) {
    const LEFT: usize = 2 << 20;
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let mut site = Site::write("http");
    site.revise(|file| file.servers.truncate(members.len()));
    for &k in members {
        fs::create_dir_all(site.data(k)).unwrap();
        run("mount", &format!("-t tmpfs -o size=32m,mode=700 small {}", site.data(k).display()));
    }
    site.start(members);
    let past = site.alarm_after(&[]);
    for &k in members {
        assert!(site.run(&format!("backup --config admin.toml whole{k}"), 0).contains("saved"));
        let filler = fs::File::create(site.data(k).join("filler")).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut &filler).unwrap_err();
        filler.set_len(filler.metadata().unwrap().len() - LEFT as u64).unwrap();
        wait_for("it to notice", || {
            site.metric(k, "disk_free_bytes").is_some_and(|it| it <= 1.5 * LEFT as f64)
        });
        let request = site.http().post(format!("{}v1/admin/backup", site.api(k))).bearer_auth(&site.token);
        assert_eq!(request.send().unwrap().status(), 503);
    }
    assert!(site.run("backup --config admin.toml lacking", 1).contains("saves no new traffic"));
    assert!(site.run("ledger export lacking", 0).lines().count() >= past.len());
    site.kill(members);
    members.iter().for_each(|&k| run("umount", &site.data(k).display().to_string()));
    assert!(site.ledger(0, "restore lacking", 0).contains("saves no new traffic"));
}

#[test]
#[ignore = "needs root"]
fn a_nearly_full_member_leaves_the_backup_to_another_and_the_last_says_what_it_lacks() {
    back_up_on_nearly_full_disks(&TRIO);
}

#[test]
#[ignore = "needs root"]
fn a_lone_member_that_is_nearly_full_gives_a_backup_that_says_what_it_lacks() {
    back_up_on_nearly_full_disks(&[0]);
}

#[test]
fn a_recovery_keeps_what_only_another_survivor_holds() {
    let (mut site, past) = Site::with_history();
    site.kill(&TRIO);
    let kept = fill(&site, &[1]);
    site.wipe(&[2]);
    site.ledger(0, "recover --accept-risk", 0);
    let logs = fs::read_dir(site.data(1).join("log")).unwrap().flatten();
    let ledgers = logs.filter(|file| !file.file_name().to_string_lossy().starts_with("kept"));
    ledgers.for_each(|file| fs::remove_file(file.path()).unwrap());
    fs::remove_file(site.data(1).join("ledger.redb")).unwrap();
    site.start(&TRIO);
    site.alarm_after(&past);
    TRIO.iter().for_each(|&k| kept.check_at_the_signal(&site, k));
}

#[test]
fn a_recovery_from_an_export_alone_keeps_the_expected_traffic() {
    let (mut site, _) = Site::with_history();
    let row = "192.0.2.7 --protocol udp --port 5004 --for 30d --ceiling-pps 5e6 --ceiling-bps 5e10";
    site.run(&format!("expect {row} --config admin.toml"), 0);
    let list = |site: &Site| {
        wait_for("a list", || site.get(0, "/v1/expectations").is_some());
        site.get(0, "/v1/expectations").unwrap().json::<serde_json::Value>().unwrap()["expectations"].take()
    };
    let before = list(&site);
    site.run("export . --config admin.toml", 0);
    site.wipe(&TRIO);
    assert!(site.ledger(1, "recover --from-nothing --accept-risk", 0).contains("udp to port 5004"));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    assert_eq!((list(&site), before[0]["prefix"].as_str()), (before.clone(), Some("192.0.2.7/32")));
}
