//! Operators give random orders and changes at the hubs, and soon give each up. Meanwhile links are cut, daemons are
//! killed, and a proxy delivers requests late. Once all is healed, every zone must have the same of each thing, and no
//! request may have undone one that was acknowledged after its own client had gone.
//!
//! `ZONES_SEED=N ZONES_ROUNDS=5` plays another and longer history.

use std::path::Path;
use std::process::Stdio;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rand::prelude::*;
use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, US};
use crate::support::proxy::Proxy;
use crate::support::{PATIENCE, PAUSE, floodwatch};

/// Each with its API, a region and a guard.
const ZONES: [(&str, &str, &str, [u32; 2]); 3] =
    [("eu", EU, "ams", [1, 2]), ("us", US, "nyc", [9, 10]), ("za", "http://127.0.0.1:7601", "jnb", [13, 14])];
const THINGS: [Thing; 8] = [
    Thing::Route("10.5.1.0/24"),
    Thing::Route("10.5.2.0/24"),
    Thing::Row("10.7.1.0/24"),
    Thing::Row("10.7.2.0/24"),
    Thing::Router(77),
    Thing::Router(78),
    Thing::Maintenance(3),
    Thing::Maintenance(11),
];
const STEPS_IN_A_ROUND: usize = 14;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Thing {
    Route(&'static str),
    Row(&'static str),
    Router(u32),
    Maintenance(u32),
}

/// What each zone has of a thing. It is null where there is none.
type Outcome = [Value; 3];

#[derive(Debug)]
struct Try {
    thing: Thing,
    command: String,
    wanted: Outcome,
    began: Instant,
    ended: Instant,
    is_acknowledged: bool,
}

impl Thing {
    /// A command, and what it leaves. The tag tells that from what any other leaves.
    fn draw(self, random: &mut SmallRng, tag: &str) -> (String, Outcome) {
        let (home, is_removal) = (random.random_range(0..ZONES.len()), random.random_ratio(1, 3));
        let (_, _, region, guard @ [first, last]) = ZONES[home];
        let in_home = |there: Value, elsewhere: Value| {
            [0, 1, 2].map(|it| if it == home { &there } else { &elsewhere }.clone())
        };
        let everywhere = in_home(json!(tag), json!(tag));
        match self {
            Self::Route(net) if is_removal => (format!("release {net} --json"), Outcome::default()),
            Self::Route(net) => {
                (format!("divert {net} --json --note {tag}{}", [" --blackhole", ""][home % 2]), everywhere)
            }
            Self::Row(net) if is_removal => (format!("prefixes remove {net}"), Outcome::default()),
            Self::Row(net) => (
                format!("prefixes add {net} customer={tag} vantages={first}-{last}"),
                in_home(json!([tag, [guard]]), json!([tag, null])),
            ),
            Self::Router(number) if is_removal => (format!("routers remove {number}"), Outcome::default()),
            Self::Router(number) => {
                (format!("routers add {number} region={region} name={tag}"), in_home(json!(tag), Value::Null))
            }
            Self::Maintenance(number) if is_removal => {
                (format!("maintenance end {number}"), Outcome::default())
            }
            Self::Maintenance(number) => (format!("maintenance start {number} --note {tag}"), everywhere),
        }
    }

    fn read(self, fleet: &Fleet) -> Outcome {
        let (path, list, key, wanted) = match self {
            Self::Route(net) => ("/v1/orders", "orders", "prefix", json!(net)),
            Self::Row(net) => ("/v1/prefixes", "prefixes", "prefix", json!(net)),
            Self::Router(number) => ("/v1/vantages", "vantages", "vantage", json!(number)),
            Self::Maintenance(number) => {
                ("/v1/maintenance", "windows", "vantages", json!(number.to_string()))
            }
        };
        ZONES.map(|(_, api, ..)| {
            let page = fleet.list(api, path);
            let row =
                page[list].as_array().unwrap().iter().find(|it| it[key] == wanted && it["kind"] != "release");
            row.map_or(Value::Null, |row| match self {
                Self::Row(_) => json!([row["customer"], row["guards"]]),
                Self::Router(_) => row["name"].clone(),
                _ => row["note"].clone(),
            })
        })
    }

    /// The outcomes of the tries after whose end no acknowledged one began.
    fn allowed(self, tries: &[Try]) -> Vec<Outcome> {
        let own = tries.iter().filter(|it| it.thing == self);
        let last = own.clone().filter(|it| it.is_acknowledged).map(|it| it.began).max();
        let open = own.filter(|it| Some(it.ended) > last).map(|it| it.wanted.clone());
        open.chain(last.is_none().then(Outcome::default)).collect()
    }
}

fn operate(dir: &Path, seed: u64, tries: &Mutex<Vec<Try>>, is_over: &AtomicBool) {
    let mut random = SmallRng::seed_from_u64(seed);
    while !is_over.load(Ordering::Relaxed) {
        let (thing, tag) = (*THINGS.choose(&mut random).unwrap(), format!("t{:x}", random.random::<u32>()));
        let ((command, wanted), began) = (thing.draw(&mut random, &tag), Instant::now());
        let mut client = floodwatch(dir, &command);
        client.env("FLOODWATCH_CONFIG", "proxied.toml").stdout(Stdio::null()).stderr(Stdio::null());
        let (mut client, patience) =
            (client.spawn().unwrap(), Duration::from_millis(random.random_range(20..5_000)));
        while client.try_wait().unwrap().is_none() && began.elapsed() < patience {
            thread::sleep(PAUSE);
        }
        _ = client.kill();
        let is_acknowledged = client.wait().unwrap().success();
        tries.lock().unwrap().push(Try {
            thing,
            command,
            wanted,
            began,
            ended: Instant::now(),
            is_acknowledged,
        });
        thread::sleep(Duration::from_millis(random.random_range(0..200)));
    }
}

fn cause_a_fault(fleet: &mut Fleet, random: &mut SmallRng) {
    let (hub, zone, is_on) = (random.random_range(0..2), random.random_range(0..2), random.random_bool(0.75));
    let (name, server) = (ZONES.choose(random).unwrap().0, random.random_range(0..3));
    match random.random_range(0..9) {
        0 | 1 => fleet.links[hub][zone].is_cut.store(is_on, Ordering::Relaxed),
        2 => fleet.links.iter().for_each(|links| links[zone].is_cut.store(is_on, Ordering::Relaxed)),
        3 => fleet.links[hub][zone].holds_changes.store(is_on, Ordering::Relaxed),
        4 if is_on => fleet.kill(&format!("h{hub}")),
        4 | 5 => {
            fleet.kill(&format!("h{hub}"));
            if !is_on {
                _ = fs::remove_dir_all(fleet.path(&format!("data/h{hub}")));
            }
            fleet.start_hub(hub);
        }
        6 => fleet.kill(&format!("{name}-s{server}")),
        7 if is_on => fleet.kill(&format!("{name}-s")),
        _ => fleet.start_servers(name),
    }
}

fn heal(fleet: &mut Fleet) {
    for link in fleet.links.iter().flatten() {
        [&link.is_cut, &link.holds_changes].iter().for_each(|fault| fault.store(false, Ordering::Relaxed));
    }
    for ((zone, ..), server) in ZONES.iter().flat_map(|zone| [0, 1, 2].map(|server| (zone, server))) {
        let name = format!("{zone}-s{server}");
        if !fleet.is_running(&name) {
            fleet.spawn(&name, &format!("server --config {zone}/server-s{server}.toml"));
        }
    }
    for hub in 0..2 {
        if !fleet.is_running(&format!("h{hub}")) {
            fleet.start_hub(hub);
        }
    }
}

/// A right answer must outlast a few rounds of forwarding, since a wrong one may still be on its way.
fn check(fleet: &Fleet, tries: &[Try], seed: u64) {
    let (began, mut right_since) = (Instant::now(), Instant::now());
    while right_since.elapsed() < Duration::from_secs(6) {
        for thing in THINGS {
            let outcome = thing.read(fleet);
            if !thing.allowed(tries).contains(&outcome) {
                right_since = Instant::now();
                let own = tries.iter().filter(|it| it.thing == thing);
                let line = |it: &Try| {
                    let [from, to] = [it.began, it.ended].map(|at| began - at);
                    format!("\n{from:.1?} to {to:.1?} ago, {}: {}", it.is_acknowledged, it.command)
                };
                let history = String::from_iter(own.map(line));
                assert!(began.elapsed() < PATIENCE, "seed {seed}: {thing:?} is {outcome:?} after{history}");
            }
        }
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn the_zones_end_up_equal_and_nothing_acknowledged_is_undone() {
    let number = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, rounds) = (number("ZONES_SEED", 0), number("ZONES_ROUNDS", 1));
    let (mut fleet, mut random, tries) = (Fleet::start(), SmallRng::seed_from_u64(seed), Mutex::default());
    let rows = (13..=16).map(|k| format!("{k},jnb,za,127.0.0.1,10.0.0.{k},127.0.0.1:6345\n"));
    fleet.write(
        "roster.csv",
        &(fs::read_to_string(fleet.path("roster.csv")).unwrap() + &String::from_iter(rows)),
    );
    fleet.run("init . --update --roster roster.csv", 0);
    fleet.start_servers("za");
    (0..2).for_each(|hub| fleet.start_hub(hub));
    fleet.insist("apply .");
    ["eu-collector", "us-collector"].iter().for_each(|name| fleet.kill(name));
    let dir = fleet.path("");
    let proxy = Proxy::start(&dir, seed);
    for _ in 0..rounds {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            for seed in random.random::<[u64; 3]>() {
                let (dir, tries, is_over) = (&dir, &tries, &is_over);
                scope.spawn(move || operate(dir, seed, tries, is_over));
            }
            for _ in 0..STEPS_IN_A_ROUND {
                thread::sleep(Duration::from_millis(random.random_range(500..2_500)));
                if random.random_bool(0.4) {
                    heal(&mut fleet);
                } else {
                    cause_a_fault(&mut fleet, &mut random);
                }
                scope.spawn(|| proxy.deliver_late());
            }
            is_over.store(true, Ordering::Relaxed);
            thread::sleep(Duration::from_secs(2));
            heal(&mut fleet);
        });
        proxy.deliver_late();
        check(&fleet, &tries.lock().unwrap(), seed);
    }
    let tries: Vec<Try> = tries.into_inner().unwrap();
    let logs = ["h0.log", "h1.log"].map(|log| fs::read_to_string(fleet.path(log)).unwrap()).concat();
    println!(
        "{} tries, {} acknowledged; forwarded {:?} times",
        tries.len(),
        tries.iter().filter(|it| it.is_acknowledged).count(),
        ["orders", "rows", "maintenance"]
            .map(|what| (what, logs.matches(&format!("taken the {what}")).count()))
    );
}
