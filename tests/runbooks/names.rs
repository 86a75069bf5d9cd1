//! Servers that are known by host names, in a network and a hosts file of the test's own.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use crate::site::{Site, TRIO};
use crate::support::{enter_private_network, ip, run};

/// Each name's first address swallows packets, its second refuses them, and its third is the server's.
#[test]
#[ignore = "needs root and iproute2"]
fn links_try_every_address_of_a_name_and_outlast_a_stall_and_a_restart_while_no_name_can_be_looked_up() {
    enter_private_network();
    ["link add sink type veth peer name far", "address add 192.0.2.1/28 dev sink"].into_iter().for_each(ip);
    ["link set sink up arp off", "link set far up", "address add 192.0.2.20 dev lo"].into_iter().for_each(ip);
    ip("address add 192.0.2.30 dev lo");
    let hosts = tempfile::NamedTempFile::new().unwrap();
    let lines = ["2", "20", "30"].map(|host| format!("192.0.2.{host} s0.test s1.test s2.test\n"));
    fs::write(&hosts, lines.concat()).unwrap();
    let host_conf = tempfile::NamedTempFile::new().unwrap();
    fs::write(&host_conf, "multi on\n").unwrap();
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    run("mount", &format!("--bind {} /etc/hosts", hosts.path().display()));
    run("mount", &format!("--bind {} /etc/host.conf", host_conf.path().display()));

    let mut site = Site::write("https");
    site.revise(|file| {
        for (server, k) in file.servers.iter_mut().zip(TRIO) {
            server.peer = format!("s{k}.test:740{k}").parse().unwrap();
        }
    });
    for k in TRIO {
        let path = site.path(&format!("server-s{k}.toml"));
        fs::write(
            &path,
            format!("listen_peer = '192.0.2.30:740{k}'\n{}", fs::read_to_string(&path).unwrap()),
        )
        .unwrap();
    }
    site.start(&TRIO);
    let past = site.alarm_after(&[]);

    fs::write(&hosts, "").unwrap();
    site.signal(&[0, 1], SIGSTOP);
    site.wait_until_logged(2, "its last addresses stay in use");
    sleep(Duration::from_secs(2));
    site.signal(&[0, 1], SIGCONT);
    let past = site.alarm_after(&past);

    site.start(&TRIO);
    site.alarm_after(&past);
}
