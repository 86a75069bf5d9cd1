//! BIRD as the router.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use floodwatch_routes::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::lab::*;
use crate::support::{Process, wait_for};

const ROUTES: [&str; 4] = ["birdc", "-s", "bird.sock", "show route table all all"];

impl Lab {
    fn start_bird(&self, more: &str) -> Process {
        let (router, speaker, speaker_as) =
            (self.peer.address.ip(), self.peer.local_address.unwrap(), self.peer.local_as);
        let configuration = format!(
            "router id {ROUTER};
            log stderr all;
            flow4 table rules4;
            flow6 table rules6;
            protocol device {{}}
            protocol bgp floodwatch {{
                local {router} as {ROUTER_AS};
                neighbor {speaker} as {speaker_as};
                passive; multihop 1; graceful restart; error wait time 1, 1; {more}
                ipv4 {{ import all; export none; }};
                ipv6 {{ import all; export none; }};
                flow4 {{ import all; export none; }};
                flow6 {{ import all; export none; }};
            }}"
        );
        self.write("bird.conf", &configuration);
        self.start_router("bird -f -c bird.conf -s bird.sock")
    }

    #[track_caller]
    fn until_bird_holds(&self, table: &Table) {
        self.ask_until(&ROUTES, |listing| holds(listing, table));
    }
}

/// Compares the prefixes, and for each whether it is diverted, blackholed or filtered.
fn holds(listing: &str, table: &Table) -> bool {
    let mut held = Vec::new();
    for line in listing.lines() {
        let words = Vec::from_iter(line.split([' ', ';']));
        if line.starts_with("flow") {
            held.push((words[3].to_owned(), "filter"));
        } else if line.contains("[floodwatch") {
            held.push((words[0].to_owned(), "divert"));
        } else if line.contains("(65535,666)") {
            held.last_mut().unwrap().1 = "blackhole";
        }
    }
    let kind = |route: &Route| match route {
        Route::Flowspec(_) => "filter",
        _ if route.is_blackhole() => "blackhole",
        _ => "divert",
    };
    let wanted = table.routes().map(|route| (route.target().prefix.to_string(), kind(route)));
    listing.contains("ready") && held.len() == table.len() && BTreeSet::from_iter(held) == wanted.collect()
}

#[test]
#[ignore = "needs root and BIRD"]
fn bird_reads_every_route_and_rule_over_ibgp_and_ebgp_and_loses_them_again() {
    for (local_as, path) in [(ROUTER_AS, "BGP.local_pref: 200"), (OTHER_AS, "BGP.as_path: 4200000000")] {
        let lab = Lab::new(local_as);
        let (_bird, mut speaker) = (lab.start_bird(""), lab.start_speaker());
        speaker.send_table(&assortment());
        lab.until_bird_holds(&assortment());
        let listing = lab.ask(&ROUTES);
        for expected in [
            path,
            "BGP.next_hop: 192.0.2.66",
            "BGP.next_hop: 2001:db8:ffff::66",
            "BGP.community: (64500,10)",
            "BGP.large_community: (4200000000, 1, 2)",
            "flow4 { dst 203.0.113.8/32; proto 6; tcp flags 0x2/0x2 && 0x0/0x10; }",
            "flow4 { dst 203.0.113.8/32; proto 17; fragment is_fragment; }",
            "flow6 { dst 2001:db8:7::8/128; next header 17; sport 123; length >= 301; }",
            "(generic, 0x80060000, 0x0)",
            &format!("(generic, 0x80060000, {:#x})", 1e6_f32.to_bits()),
        ] {
            assert!(listing.contains(expected), "no {expected:?} in {listing}");
        }
        speaker.send_table(&Table::default());
        lab.until_bird_holds(&Table::default());
    }
}

#[test]
#[ignore = "needs root and BIRD"]
fn routes_outlast_two_crashes_and_an_empty_folder_until_the_controller_speaks() {
    let lab = Lab::new(ROUTER_AS);
    let (_bird, mut speaker) = (lab.start_bird(""), lab.start_speaker());
    speaker.send_table(&assortment());
    lab.until_bird_holds(&assortment());
    drop(speaker);
    std::fs::remove_dir_all(lab.path("state")).unwrap();

    // A second crash, after time enough to have opened a session.
    let speaker = lab.start_speaker();
    std::thread::sleep(Duration::from_secs(3));
    drop(speaker);
    let mut speaker = lab.start_speaker();
    assert!(holds(&lab.ask(&ROUTES), &assortment()));
    let get = |path| reqwest::blocking::get(format!("http://{METRICS}/{path}")).unwrap().text().unwrap();
    assert_eq!(get("readyz"), "the controller has not sent its tables yet\n");

    let table = Table::from_iter([route("198.51.100.0/24", false)]);
    speaker.send_table(&table);
    lab.until_bird_holds(&table);
    let session = lab.ask(&["birdc", "-s", "bird.sock", "show protocols all floodwatch"]);
    assert!(session.contains("AF preserved: ipv4"), "{session}");
    wait_for("the speaker to be ready", || get("readyz") == "ok\n");
    assert!(get("metrics").contains("floodwatch_bgp_session_up{peer=\"192.0.2.1:179\"} 1\n"));

    speaker.send(Update::Snapshot { number: 9, peers: Vec::new(), tables: Tables::new() });
    lab.until_bird_holds(&Table::default());
}

#[test]
#[ignore = "needs root"]
fn a_running_speaker_is_found_again_after_the_state_folder_is_emptied() {
    let lab = Lab::new(ROUTER_AS);
    let _running = lab.start_speaker();
    std::fs::remove_dir_all(lab.path("state")).unwrap();
    std::fs::create_dir(lab.path("state")).unwrap();
    wait_for("a new socket", || UnixStream::connect(lab.path("state").join(SPEAKER_SOCKET)).is_ok());
}

#[test]
#[ignore = "needs root and BIRD"]
fn with_no_controller_a_restarted_router_gets_the_saved_table_without_its_blackhole() {
    let mut lab = Lab::new(ROUTER_AS);
    lab.peer.graceful_restart_s = 2;
    let mut speaker = lab.start_speaker();
    speaker.send_table(&assortment());
    wait_for("the saved table", || lab.path("state/bgp-tables").exists());
    drop(speaker);
    let _running = (lab.start_speaker(), lab.start_bird(""));
    lab.until_bird_holds(&assortment().routes().filter(|route| !route.is_blackhole()).cloned().collect());
}

#[test]
#[ignore = "needs root and BIRD"]
fn a_session_needs_the_right_password_and_as_and_says_what_is_wrong() {
    for (router, speaker) in [(ROUTER, SPEAKER), (ROUTER_6, SPEAKER_6)] {
        let mut lab = Lab::new(OTHER_AS);
        lab.peer.address.set_ip(router.parse().unwrap());
        lab.peer.local_address = speaker.parse().ok();
        lab.peer.md5_password_file = Some(lab.write("password", "wrong\n"));
        (lab.peer.ttl_security_hops, lab.peer.peer_as) = (Some(1), ROUTER_AS + 1);
        let (_bird, mut speaker) = (lab.start_bird("password \"right\"; ttl security;"), lab.start_speaker());
        speaker.send_table(&Table::default());
        speaker.until_down_because("MD5 password");
        lab.write("password", "right\n");
        speaker.until_down_because("Bad Peer AS");
        speaker.peer.peer_as = ROUTER_AS;
        speaker.send_table(&assortment());
        lab.until_bird_holds(&assortment());
    }
}

#[test]
#[ignore = "needs root"]
fn ttl_security_refuses_a_peer_whose_packets_may_have_come_from_afar() {
    let mut lab = Lab::new(OTHER_AS);
    lab.peer.ttl_security_hops = Some(2);
    let router = std::net::TcpListener::bind(lab.peer.address).unwrap();
    router.set_ttl(253).unwrap();
    let mut speaker = lab.start_speaker();
    speaker.send_table(&Table::default());
    speaker.until_down_because("TTL security");
    router.set_ttl(254).unwrap();
    speaker.until_down_because("connected");
}

/// With `--nocapture` it prints how long they took.
#[test]
#[ignore = "needs root and BIRD"]
fn ten_thousand_of_each_family_arrive_also_with_many_communities() {
    let lab = Lab::new(ROUTER_AS);
    let (_bird, mut speaker) = (lab.start_bird(""), lab.start_speaker());
    speaker.send_table(&Table::default());
    speaker.until_all_is_sent();
    let hosts = (0..10_000)
        .flat_map(|n| [format!("198.18.{}.{}/32", n / 256, n % 256), format!("2001:db8::{n:x}/128")]);
    let routes = hosts.flat_map(|host| [route(&host, false), rule(&host, ntp(), FlowAction::Discard)]);
    let table = Table::from_iter(routes.enumerate().map(|(place, mut route)| {
        if let (0..1000, Route::Unicast(route)) = (place, &mut route) {
            route.communities.extend((0..200).map(|n| Community::Large(OTHER_AS, 9, n)));
        }
        route
    }));
    for table in [table, Table::default()] {
        let (began, total) = (Instant::now(), format!("Total: {} of", table.len()));
        speaker.send_table(&table);
        lab.ask_until(&["birdc", "-s", "bird.sock", "show route table all count"], |counts| {
            counts.contains(&total)
        });
        println!("{} routes after {:?}", table.len(), began.elapsed());
    }
}

#[test]
#[ignore = "needs root and BIRD"]
fn random_crashes_reloads_and_resets_end_with_the_table_in_bird() {
    let (mut lab, mut rng) = (Lab::new(ROUTER_AS), SmallRng::seed_from_u64(1));
    let (mut bird, mut speaker, mut table) = (lab.start_bird(""), lab.start_speaker(), Table::default());
    speaker.send_table(&table);
    for _ in 0..40 {
        let changes = (0..10).map(|_| random_change(&mut rng, lab.peer.address, &mut table)).collect();
        match rng.random_range(0..6) {
            0 => {
                drop(speaker);
                speaker = lab.start_speaker();
                speaker.send_table(&table);
            }
            1 => {
                lab.peer.hold_time_s += 1;
                speaker.peer = lab.peer.clone();
                speaker.send_table(&table);
            }
            fault => {
                speaker.send_changes(changes);
                match fault {
                    2 => bird = (drop(bird), lab.start_bird("")).1,
                    3 => _ = lab.ask(&["birdc", "-s", "bird.sock", "restart floodwatch"]),
                    4 => _ = lab.ask(&["birdc", "-s", "bird.sock", "reload in floodwatch"]),
                    _ => {}
                }
            }
        }
        if rng.random_bool(0.5) {
            lab.until_bird_holds(&table);
        }
    }
    lab.until_bird_holds(&table);
}

#[test]
#[ignore = "needs root and BIRD"]
fn a_peer_that_is_removed_while_the_speaker_is_down_loses_its_routes_when_that_is_back() {
    let mut lab = Lab::new(ROUTER_AS);
    lab.peer.graceful_restart_s = 4_095;
    let (_bird, mut speaker) = (lab.start_bird(""), lab.start_speaker());
    speaker.send_table(&assortment());
    lab.until_bird_holds(&assortment());
    drop(speaker);
    let mut speaker = lab.start_speaker();
    speaker.send(Update::Snapshot { number: 1, peers: Vec::new(), tables: Tables::new() });
    lab.until_bird_holds(&Table::default());
}

fn random_change(rng: &mut SmallRng, peer: PeerAddress, table: &mut Table) -> Change {
    let host = rng.random_range(1..10);
    let prefix = if rng.random() { format!("203.0.113.{host}/32") } else { format!("2001:db8::{host}/128") };
    let route =
        if rng.random() { route(&prefix, rng.random()) } else { rule(&prefix, ntp(), FlowAction::Discard) };
    if rng.random() {
        table.insert(route.clone());
        Change::Announce { peer, route }
    } else {
        table.remove(&route.target());
        Change::Withdraw { peer, target: route.target() }
    }
}
