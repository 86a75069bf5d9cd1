//! `init` and `check`, for a roster with zones.

use std::fs;
use std::path::Path;

use floodwatch_config::{ClientFile, ClusterFile, HubFile, ServerFile, read_toml};
use floodwatch_model::names::list;
use tempfile::TempDir;

use crate::support::floodwatch;

const ROSTER: &str = "\u{feff}Vantage;Region;Zone\r\n1;nyc;us\r\n2;nyc;\r\n3;ams;eu\r\n4;fra;eu\r\n";

fn run(dir: &Path, roster: &str, arguments: &str) -> Result<String, String> {
    fs::write(dir.join("roster.csv"), roster).unwrap();
    let output = floodwatch(dir, arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn servers(path: &Path) -> String {
    list(ClientFile::load(path).unwrap().servers)
}

#[test]
fn each_zone_gets_a_deployment_and_the_clients_get_the_hubs() {
    let dir = TempDir::new().unwrap();
    let (dir, site) = (dir.path(), dir.path().join("site"));
    fs::write(dir.join("prefixes.csv"), "prefix,vantages\n192.0.2.0/24,1-2\n192.0.2.0/24,3\n").unwrap();
    run(dir, ROSTER, "init site --roster roster.csv --prefixes prefixes.csv --base-port 9000").unwrap();
    assert_eq!(servers(&site.join("admin.toml")), "http://127.0.0.1:9051/, http://127.0.0.1:9061/");
    assert!(servers(&site.join("eu/reader.toml")).starts_with("http://127.0.0.1:9001/"));
    assert!(servers(&site.join("us/reader.toml")).starts_with("http://127.0.0.1:9101/"));
    let guards = |zone: &str| {
        let file: ClusterFile = read_toml(&site.join(zone).join("cluster.toml")).unwrap();
        (file.prefixes.len(), list(file.prefixes.guards().iter().flat_map(|guard| &guard.vantages)))
    };
    assert_eq!([guards("eu"), guards("us")], [(1, "3".into()), (1, "1, 2".into())]);

    let (hub, server) =
        (fs::read_to_string(site.join("hub-h1.toml")).unwrap(), site.join("us/server-s0.toml"));
    let secret =
        fs::read_to_string(&server).unwrap().lines().find(|line| line.starts_with("fleet_secret")).unwrap()
            [16..40]
            .to_owned();
    assert!(!hub.contains(&secret) && !hub.contains(ServerFile::load(&server).unwrap().admin_token.expose()));

    run(dir, ROSTER, "token add site alice --role operator").unwrap();
    run(dir, &format!("{ROSTER}5;sin;ap\r\n"), "init site --update --roster roster.csv").unwrap();
    assert!(servers(&site.join("ap/tokens/alice.toml")).starts_with("http://127.0.0.1:9201/"));
    assert!(servers(&site.join("tokens/alice.toml")).contains(":9051") && guards("ap") == (1, String::new()));
    assert!(run(dir, "", "check site").unwrap().contains("Zone ap:"));
    assert!(run(dir, "", "check site/hub-h0.toml").unwrap().contains("follows the zones ap, eu, us"));
}

#[test]
fn off_loopback_each_hub_has_a_certificate_and_readers_need_a_token() {
    let dir = TempDir::new().unwrap();
    let hosts = "--zone-hosts eu=a.test,b.test,c.test --zone-hosts us=192.0.2.1 --hub-hosts h.test,a.test";
    run(dir.path(), ROSTER, &format!("init site --roster roster.csv {hosts}")).unwrap();
    run(dir.path(), "", "check site").unwrap();
    let reader = ClientFile::load(&dir.path().join("site/reader.toml")).unwrap();
    assert_eq!(list(&reader.servers), "https://h.test:7401/, https://a.test:7451/");
    let hub = HubFile::load(&dir.path().join("site/hub-h0.toml")).unwrap();
    assert!(reader.token.is_some() && reader.ca == hub.ca && hub.identity().unwrap().is_some());
    assert!(hub.zones.iter().all(|zone| zone.ca.is_some() && zone.ca != hub.ca));
}

#[test]
fn a_mistake_is_named_and_writes_nothing() {
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    fs::write(dir.join("split.csv"), "prefix,vantages\n192.0.2.0/24,2-3\n").unwrap();
    let shared = "vantage,region,zone,exporter,collectors\n1,a,eu,::1,[::1]:9\n2,b,us,::2,[::1]:9\n";
    for (roster, options, cause) in [
        ("vantage,region,zone\n1,a,eu\n2,a,us\n", "", "line 3: region a is in both eu and us"),
        ("vantage,region,zone\n1,a,eu\n2,b,\n", "", "line 3: region b has no zone"),
        ("vantage,region,zone\n1,a,eu\n2,b,EU\n", "", "spell them alike"),
        ("vantage,region,zone\n1,a,../x\n", "", "not a valid name"),
        ("vantage,region,zone\n1,a,tokens\n", "", "cannot be tokens"),
        (shared, " --max-liars 1", "give each zone its own"),
        (ROSTER, " --prefixes split.csv", "has routers in both"),
        (ROSTER, " --hosts a.test", "give --zone-hosts"),
        (ROSTER, " --zone-hosts eu=a.test --hub-hosts h.test", "name the servers of zone us"),
        (ROSTER, " --base-port 65450", "too high"),
    ] {
        let error = run(dir, roster, &format!("init site --roster roster.csv{options}")).unwrap_err();
        assert!(error.contains(cause) && !dir.join("site").exists(), "{cause}: {error}");
    }
    run(dir, ROSTER, "init site --roster roster.csv").unwrap();
    run(dir, "vantage,region,zone\n1,a,\n", "init plain --roster roster.csv").unwrap();
    for (roster, folder, cause) in [
        (&ROSTER.replace("fra;eu", "fra;us")[..], "site", "cannot move"),
        ("vantage,region,zone\n3,ams,eu\n", "site", "no router of zone us"),
        ("vantage,region\n3,ams\n", "site", "needs the column zone"),
        (ROSTER, "plain", "has no zones"),
        (ROSTER, "site/eu", "has no zones"),
    ] {
        let error = run(dir, roster, &format!("init {folder} --update --roster roster.csv")).unwrap_err();
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn the_hubs_file_that_0_6_issued_is_read() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("hub.toml"), include_str!("../fixtures/hub-0.6.0.toml")).unwrap();
    assert_eq!(HubFile::load(&dir.path().join("hub.toml")).unwrap().zones.len(), 2);
}

#[test]
fn a_mistake_in_the_last_zone_leaves_the_first_as_it_was() {
    let dir = TempDir::new().unwrap();
    let (dir, [eu, us]) =
        (dir.path(), ["eu", "us"].map(|zone| dir.path().join(format!("site/{zone}/cluster.toml"))));
    run(dir, ROSTER, "init site --roster roster.csv").unwrap();
    let before = fs::read(&eu).unwrap();
    fs::write(&us, fs::read_to_string(&us).unwrap().replace("floodwatch-us", "typo")).unwrap();
    for command in ["init site --update --max-liars 0", "token add site alice --role read"] {
        assert!(run(dir, ROSTER, command).unwrap_err().contains("cannot change"));
        assert!(fs::read(&eu).unwrap() == before, "{command}");
    }
}

#[test]
fn the_steps_of_a_zones_rotation_name_the_hubs() {
    let dir = TempDir::new().unwrap();
    run(dir.path(), ROSTER, "init site --roster roster.csv").unwrap();
    assert!(
        run(dir.path(), ROSTER, "rotate start site/us")
            .unwrap()
            .contains("site/admin.toml`, and reload each hub")
    );
}
