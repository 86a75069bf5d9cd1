//! New secrets and certificates, under floods.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use floodwatch_config::{Address, CertificateFiles, ClientFile, ServerFile, read_toml, write_toml};
use floodwatch_model::status::Status;
use nix::sys::signal::Signal;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    date_time_ymd,
};

use crate::network::{Network, SETTLE};
use crate::site::{Site, TRIO, server};
use crate::support::{floodwatch, private_address, wait_for};

#[test]
fn the_fleet_secret_and_the_authority_rotate_with_no_restart() {
    let mut network = Network::start("https");
    let old_reader = network.site.http();
    let old_files = TRIO.map(|k| fs::read(network.site.path(&format!("server-s{k}.toml"))).unwrap());
    Site::copy(network.site.path("far"), network.site.path("stolen"));
    network.flood("203.0.113.1", 101..=106);
    network.site.run("rotate start .", 0);
    network.site.trust_admin_file();
    network.watch(1);

    let (path, site) = (network.site.path("server-s2.toml"), &network.site);
    let new_file = fs::read(&path).unwrap();
    fs::write(&path, &old_files[2]).unwrap();
    assert!(site.apply(2).contains("s2: its file lacks generation 1"));
    fs::write(&path, new_file).unwrap();
    network.wait_for_collectors(&site.apply(0));
    assert!(old_reader.get(format!("{}healthz", site.api(0))).send().is_ok());
    network.flood("203.0.113.2", 101..=106);

    site.run("rotate finish .", 0);
    network.wait_for_collectors(&site.apply(0));
    sleep(SETTLE);
    network.flood("203.0.113.3", 101..=106);
    assert_eq!(network.attacks("").len(), 3);
    network.calm();
    network.assert_never_unknown();

    network.site.start(&TRIO);
    network.restart_collectors();
    network.site.wait_until_reading(Status::Clear);
    assert!(old_reader.get(format!("{}healthz", network.site.api(0))).send().is_err());
    network.flood("203.0.113.4", 101..=106);

    network.stop_collectors();
    Site::copy(network.site.path("stolen"), network.site.path("far"));
    network.restart_collectors();
    let forged = r#"reports_dropped_total{reason="forged",by="server"}"#;
    wait_for("the old keys to be refused", || network.site.metric(0, forged) > Some(100.0));
}

#[test]
fn an_empty_disk_rejoins_after_a_rotation_though_its_cluster_file_is_from_before() {
    let mut site = Site::write("https");
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.apply(0);
    let cluster = fs::read(site.path("cluster.toml")).unwrap();
    site.run("rotate start .", 0);
    site.apply(0);
    let own = fs::read(site.path("server-s2.toml")).unwrap();
    site.run("rotate finish .", 0);
    site.apply(0);
    site.trust_admin_file();
    let last =
        read_toml::<floodwatch_config::ClusterFile>(&site.path("cluster.toml")).unwrap().revision as f64;
    wait_for("the last revision", || TRIO.iter().all(|&k| site.metric(k, "config_revision") == Some(last)));

    site.wipe(&[2]);
    fs::write(site.path("cluster.toml"), cluster).unwrap();
    fs::write(site.path("server-s2.toml"), own).unwrap();
    site.start(&[2]);
    wait_for("s2 to be ready", || site.get(2, "/readyz").is_some());
}

#[test]
fn a_rotation_cannot_skip_its_overlap() {
    let (site, _) = Site::with_history();
    assert!(site.run("rotate finish .", 2).contains("no rotation is under way"));
    site.run("rotate start .", 0);
    site.run("rotate finish .", 0);
    assert!(site.apply(2).contains("secret_generations = [0, 1]"));
    site.revise(|file| file.secret_generations = vec![0, 1]);
    assert!(site.apply(0).contains("adds generation 1"));
}

#[test]
fn a_rotation_after_one_that_was_called_off_has_new_secrets_and_takes_no_server_with_the_old() {
    let (mut site, past) = Site::with_history();
    let path = site.path("server-s2.toml");
    let next_secret = || read_toml::<ServerFile>(&path).unwrap().next.unwrap().fleet_secret;
    site.run("rotate start .", 0);
    let (stale, leaked) = (fs::read(&path).unwrap(), next_secret());
    site.start(&[2]);
    site.wait_until_reading(Status::Clear);
    site.revise(|file| file.secret_generations = vec![0]);
    site.apply(0);
    site.run("rotate start .", 0);
    assert!(next_secret() != leaked);

    let fresh = fs::read(&path).unwrap();
    fs::write(&path, stale).unwrap();
    assert!(site.apply(2).contains("s2: its file has generation 1 of the secrets from another rotation"));
    fs::write(&path, fresh).unwrap();
    site.apply(0);
    site.start(&[2]);
    site.alarm_after(&past);
}

#[test]
fn a_copy_of_the_folder_that_drew_other_secrets_applies_nothing() {
    let (site, _) = Site::with_history();
    fs::create_dir(site.path("copy")).unwrap();
    for name in ["cluster.toml", "secrets.toml"] {
        fs::copy(site.path(name), site.path("copy").join(name)).unwrap();
    }
    [".", "copy"].iter().for_each(|dir| _ = site.run(&format!("rotate start {dir}"), 0));
    assert!(site.run("apply copy --config admin.toml", 2).contains("from another rotation"));
    site.apply(0);
    site.run("rotate finish copy", 0);
    site.run("apply copy --config admin.toml", 2);
    assert!(site.run("apply copy --replace --config admin.toml", 2).contains("from another rotation"));
    fs::copy(site.path("cluster.toml"), site.path("copy/cluster.toml")).unwrap();
    assert!(site.run("init copy --update", 2).contains("from another rotation"));
}

pub struct Company(CertifiedIssuer<'static, KeyPair>);

fn today() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400
}

impl Company {
    pub fn new(site: &Site) -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        fs::write(site.path("company.pem"), issuer.pem()).unwrap();
        Self(issuer)
    }

    pub fn issue(&self, site: &Site, k: usize, hosts: &[&str], days: u64) {
        let mut params =
            CertificateParams::new(Vec::from_iter(hosts.iter().map(|host| host.to_string()))).unwrap();
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.not_after = date_time_ymd(1970, 1, 1) + Duration::from_secs((today() + days) * 86_400);
        let (key, path) = (KeyPair::generate().unwrap(), site.path(&format!("server-s{k}.toml")));
        let files = CertificateFiles { chain: format!("s{k}.pem").into(), key: format!("s{k}.key").into() };
        fs::write(site.path(&format!("s{k}.pem")), params.signed_by(&key, &self.0).unwrap().pem()).unwrap();
        fs::write(site.path(&format!("s{k}.key")), key.serialize_pem()).unwrap();
        write_toml(&path, &ServerFile { certificate: Some(files), ..read_toml(&path).unwrap() }).unwrap();
    }
}

#[test]
fn a_running_cluster_moves_to_a_companys_authority_and_renews_its_certificates() {
    let mut site = Site::write("https");
    site.start(&TRIO);
    let (past, company) = (site.alarm_after(&[]), Company::new(&site));
    let (first, host) = (fs::read(site.path("cluster.toml")).unwrap(), private_address().ip().to_string());
    site.run("init . --update --ca company.pem", 0);
    site.trust_admin_file();
    site.apply(0);
    for k in TRIO {
        company.issue(&site, k, &[&host], 365);
        site.start(&[k]);
        site.wait_until_reading(Status::Clear);
    }
    let secrets = fs::read_to_string(site.path("secrets.toml")).unwrap();
    fs::write(site.path("secrets.toml"), secrets.split("[authority]").next().unwrap()).unwrap();
    site.run("init . --update", 0);
    site.run("check .", 0);
    let read = |name| fs::read_to_string(site.path(name)).unwrap();
    assert!(!read("server-s0.toml").contains("PRIVATE KEY"));
    assert_eq!(ClientFile::load(&site.path("reader.toml")).unwrap().ca, Some(read("company.pem")));
    site.trust_admin_file();
    // No server was ever given a later one.
    let last = fs::read(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), first).unwrap();
    site.start(&TRIO);
    let past = site.alarm_after(&past);
    fs::write(site.path("cluster.toml"), last).unwrap();

    let mut added = server(3, "https");
    (added.member, added.peer.host) = (false, "localhost:1".parse::<Address>().unwrap().host);
    added.peer.port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    site.revise(|file| file.servers.push(added));
    company.issue(&site, 3, &["localhost", &host], 365);
    site.start(&[3]);
    site.apply(0);
    site.wait_until_reading(Status::Clear);

    company.issue(&site, 0, &[&host], 90);
    site.signal(&[0], Signal::SIGHUP);
    for metric in ["api_certificate_expiry_seconds", "peer_certificate_expiry_seconds"] {
        wait_for(metric, || {
            site.metric(0, metric).is_some_and(|end| (89..=90).contains(&(end as u64 / 86_400 - today())))
        });
    }
    // Any other host of the company has such a certificate.
    company.issue(&site, 2, &["printer.example"], 365);
    assert!(site.run("check server-s2.toml", 2).contains("its subjectAltName must name it"));
    site.signal(&[2], Signal::SIGHUP);
    site.wait_until_logged(2, "the old secrets and certificates stay");
    site.start(&[2]);
    site.wait_until_logged(0, "refused a link from 127.0.0.1: its certificate is not that of s2");
    site.wait_until_logged(0, "no link to s2");
    assert_eq!(site.metric(0, r#"link_up{peer="s2"}"#), Some(0.0));
    site.kill(&[2]);
    site.alarm_after(&past);
}

/// Three running members, with certificates for their one host.
fn under_a_company() -> (Site, Company, String) {
    let mut site = Site::write("https");
    let (company, host) = (Company::new(&site), private_address().ip().to_string());
    site.run("init . --update --ca company.pem", 0);
    site.trust_admin_file();
    TRIO.iter().for_each(|&k| company.issue(&site, k, &[&host], 365));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    (site, company, host)
}

/// s3 and s4 have taken the places of s0 and s1 while s2 was down. With the `cluster.toml` from before.
fn with_one_left_behind() -> (Site, Vec<u8>) {
    let (mut site, company, host) = under_a_company();
    let first = fs::read(site.path("cluster.toml")).unwrap();
    site.kill(&[2]);
    site.revise(|file| file.servers.extend([3, 4].map(|k| server(k, "https"))));
    [3, 4].into_iter().for_each(|k| company.issue(&site, k, &[&host], 365));
    site.start(&[3, 4]);
    site.apply(0);
    for _ in 0..2 {
        site.revise(|file| drop(file.servers.remove(0)));
        let mut apply = floodwatch(site.path("."), "apply . --config admin.toml");
        wait_for("the handover", || apply.status().unwrap().success());
    }
    site.kill(&[0, 1]);
    (site, first)
}

#[test]
fn under_a_companys_authority_a_member_whose_peers_were_all_replaced_rejoins_by_its_old_file() {
    let (mut site, first) = with_one_left_behind();
    fs::write(site.path("cluster.toml"), first).unwrap();
    site.start(&[2]);
    wait_for("s2 to be ready", || site.get(2, "/readyz").is_some());
}

/// Empties its disk, and gives it the files for another host.
fn move_s2(site: &mut Site, company: &Company, host: &str) {
    site.wipe(&[2]);
    let other = host.replacen("127.1", "127.", 1);
    site.revise(|file| {
        let moved = &mut file.servers[2];
        moved.peer = moved.peer.to_string().replace(host, &other).parse().unwrap();
        moved.api = moved.api.as_str().replace(host, &other).parse().unwrap();
    });
    company.issue(site, 2, &[&other], 365);
}

#[test]
fn under_a_companys_authority_members_with_no_quorum_take_a_member_on_another_host() {
    let (mut site, company, host) = under_a_company();
    site.kill(&[2]);
    site.start(&[1]);
    site.wait_for_reason(1, "waiting for ledger members s2");
    move_s2(&mut site, &company, &host);
    site.start(&[2]);
    wait_for("s1 to be ready", || site.get(1, "/readyz").is_some());
}

#[test]
fn under_a_companys_authority_a_certificate_without_the_fleet_secret_is_taken_on_no_new_host() {
    let (mut site, company, host) = under_a_company();
    move_s2(&mut site, &company, &host);
    let mut file: ServerFile = read_toml(&site.path("server-s2.toml")).unwrap();
    file.fleet_secret.0[0] ^= 1;
    write_toml(&site.path("server-s2.toml"), &file).unwrap();
    site.start(&[2]);
    site.wait_until_logged(1, "its fleet_secret differs");
}

#[test]
fn under_a_companys_authority_a_servers_file_and_any_certificate_do_not_move_that_server() {
    let (mut site, company, host) = under_a_company();
    let mut leaked: ServerFile = read_toml(&site.path("server-s2.toml")).unwrap();
    leaked.voucher.as_mut().unwrap().revision += 1;
    move_s2(&mut site, &company, &host);
    write_toml(&site.path("server-s2.toml"), &leaked).unwrap();
    site.start(&[2]);
    site.wait_until_logged(1, "its certificate is not that of s2");
}

#[test]
fn under_a_companys_authority_a_dead_member_is_replaced_on_another_host() {
    let (mut site, company, host) = under_a_company();
    let past = site.alarm_after(&[]);
    move_s2(&mut site, &company, &host);
    site.start(&[2]);
    site.apply(0);
    site.kill(&[0]);
    site.alarm_after(&past);
}

#[test]
fn a_spoilt_renewal_holds_up_no_revision_and_check_knows_the_authority_in_force() {
    let mut site = Site::write("https");
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    let (company, first) = (Company::new(&site), fs::read(site.path("cluster.toml")).unwrap());
    site.run("init . --update --ca company.pem", 0);
    site.trust_admin_file();
    site.apply(0);
    company.issue(&site, 2, &[&private_address().ip().to_string()], 365);
    site.start(&[2]);
    site.wait_until_reading(Status::Clear);

    let sound = fs::read(site.path("s2.pem")).unwrap();
    fs::write(site.path("s2.pem"), [0x30, 0x82, 0xff]).unwrap();
    site.run("token add . alice --role read", 0);
    site.apply(0);
    wait_for("s2 to take it", || site.metric(2, "config_revision") == Some(3.0));

    fs::write(site.path("s2.pem"), sound).unwrap();
    fs::write(site.path("cluster.toml"), first).unwrap();
    site.run("check server-s2.toml", 0);
}
