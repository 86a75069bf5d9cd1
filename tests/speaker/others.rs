//! GoBGP and FRR as the router. Neither shares any code with BIRD.

use floodwatch_routes::{Table, Tables, Update};

use crate::lab::*;
use crate::support::Process;

/// Each listing must come to show its words, and lose its routes when they are withdrawn.
fn announce_and_withdraw(lab: &Lab, listings: &[(Vec<&str>, &[&str])]) {
    let mut speaker = lab.start_speaker();
    speaker.send_table(&assortment());
    for (command, expected) in listings {
        lab.ask_until(command, |listing| expected.iter().all(|words| listing.contains(words)));
    }
    speaker.send_table(&Table::default());
    for (command, expected) in listings {
        lab.ask_until(command, |listing| !listing.contains(expected[0]));
    }
    speaker.until_all_is_sent();
}

#[test]
#[ignore = "needs root and GoBGP"]
fn gobgp_reads_every_route_and_rule() {
    for local_as in [ROUTER_AS, OTHER_AS] {
        let lab = Lab::new(local_as);
        let families = ["ipv4-unicast", "ipv6-unicast", "ipv4-flowspec", "ipv6-flowspec"];
        let families = families.map(|name| format!("{{ config.afi-safi-name = '{name}' }}")).join(", ");
        let configuration = format!(
            "global.config = {{ as = {ROUTER_AS}, router-id = '{ROUTER}' }}
            [[neighbors]]
            config = {{ neighbor-address = '{SPEAKER}', peer-as = {local_as} }}
            transport.config.passive-mode = true
            afi-safis = [{families}]"
        );
        lab.write("gobgp.toml", &configuration);
        let _router = lab.start_router("gobgpd -f gobgp.toml");
        let rib = |family| vec!["gobgp", "global", "rib", "-a", family];
        announce_and_withdraw(
            &lab,
            &[
                (
                    rib("ipv4"),
                    &["203.0.113.", "192.0.2.66", "64500:10", "4200000000:1:2", "blackhole, no-export"],
                ),
                (rib("ipv6"), &["2001:db8:7::/48", "2001:db8:ffff::66"]),
                (
                    rib("ipv4-flowspec"),
                    &["203.0.113.8/32", "[tcp-flags: =S&!A]", "rate: 1000000", "[fragment: =is-fragment]"],
                ),
                (
                    rib("ipv6-flowspec"),
                    &["2001:db8:7::8/128", "[source-port: ==123][packet-length: >=301]", "discard"],
                ),
            ],
        );
    }
}

fn start_frr(lab: &Lab) -> Process {
    let local_as = lab.peer.local_as;
    let families = ["ipv6 unicast", "ipv4 flowspec", "ipv6 flowspec"]
        .map(|name| format!("address-family {name}\nneighbor {SPEAKER} activate\nexit-address-family\n"));
    let configuration = format!(
        "router bgp {ROUTER_AS}
        bgp router-id {ROUTER}
        no bgp ebgp-requires-policy
        neighbor {SPEAKER} remote-as {local_as}
        neighbor {SPEAKER} passive
        neighbor {SPEAKER} disable-connected-check
        {}",
        families.concat()
    );
    let (file, folder) = (lab.write("bgpd.conf", &configuration), lab.path(""));
    let (file, folder) = (file.display(), folder.to_str().unwrap());
    lab.start_router(&format!(
            "/usr/lib/frr/bgpd --no_zebra --skip_runas --log stdout -f {file} -i {folder}pid --vty_socket {folder}"
        ))
}

#[test]
#[ignore = "needs root and FRR"]
fn frr_reads_every_route_and_rule() {
    for local_as in [ROUTER_AS, OTHER_AS] {
        let lab = Lab::new(local_as);
        let (_router, folder) = (start_frr(&lab), lab.path(""));
        let folder = folder.to_str().unwrap();
        let show = |command| vec!["vtysh", "--vty_socket", folder, "-c", command];
        announce_and_withdraw(
            &lab,
            &[
                (show("show bgp ipv4 203.0.113.0/24"), &["192.0.2.66", "64500:10", "4200000000:1:2"]),
                (show("show bgp ipv6"), &["2001:db8:7::/48", "2001:db8:ffff::66"]),
                (
                    show("show bgp ipv4 flowspec detail"),
                    &["203.0.113.8/32", "rate 1000000", "Packet Fragment = 2"],
                ),
                (
                    show("show bgp ipv6 flowspec detail"),
                    &["2001:db8:7::8/128", "Source Port = 123", "Length >= 301"],
                ),
            ],
        );
    }
}

#[test]
#[ignore = "needs root and FRR"]
fn frr_keeps_routes_when_its_hold_timer_expires_and_drops_them_when_it_is_removed() {
    let mut lab = Lab::new(ROUTER_AS);
    lab.peer.hold_time_s = 3;
    let (_router, mut speaker) = (start_frr(&lab), lab.start_speaker());
    speaker.send_table(&assortment());
    let folder = lab.path("");
    let show = |command| ["vtysh", "--vty_socket", folder.to_str().unwrap(), "-c", command];
    let (routes, has_route) = (show("show bgp ipv4"), |listing: &str| listing.contains("192.0.2.66"));
    lab.ask_until(&routes, has_route);

    let hang = speaker.hang();
    lab.ask_until(&show("show bgp neighbors"), |text| {
        text.contains("Hold Timer Expired") && text.contains("BGP state = Active")
    });
    assert!(has_route(&lab.ask(&routes)), "{}", lab.ask(&routes));
    drop(hang);

    lab.ask_until(&show("show bgp neighbors"), |text| text.contains("BGP state = Established"));
    speaker.send(Update::Snapshot { number: 9, peers: Vec::new(), tables: Tables::new() });
    lab.ask_until(&routes, |listing| !has_route(listing));
}
