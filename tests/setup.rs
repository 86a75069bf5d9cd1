//! `init` and `check`, as an operator runs them.

mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use floodwatch_config::{ClientFile, ClusterFile, CollectorFile, ServerConfig, VantageFile};
use floodwatch_model::topology::Cell;
use floodwatch_setup::Deployment;
use tempfile::TempDir;

const ROSTER: &str = "vantage,region,cell,name,exporter,agent,collectors
1,eu,ams,edge1,198.51.100.1,,192.0.2.8:6343 192.0.2.9:6343
2,eu,ams,edge2,198.51.100.2,10.0.0.2,192.0.2.8:6343 192.0.2.9:6343
3,eu,fra,edge3,198.51.100.2,10.0.0.3,192.0.2.9:6343
4,us,nyc,edge4,,,
";
const PREFIXES: &str = "prefix,customer,vantages,ceiling_bps\n203.0.113.0/24,acme,2-3,4G\n2001:db8::/32,,,\n";
const WITH_COLLECTORS: &str = "init site --roster roster.csv --prefixes prefixes.csv";

fn with_lists() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("roster.csv"), ROSTER).unwrap();
    fs::write(dir.path().join("prefixes.csv"), PREFIXES).unwrap();
    dir
}

fn files_in(folder: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Standard output, or standard error after exit code 2.
fn run(dir: &Path, arguments: &str) -> Result<String, String> {
    let output = support::floodwatch(dir, arguments).output().unwrap();
    match output.status.code() {
        Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
        Some(2) => Err(String::from_utf8(output.stderr).unwrap()),
        _ => panic!("{output:?}"),
    }
}

fn deployment(options: &str) -> TempDir {
    let dir = TempDir::new().unwrap();
    run(dir.path(), &format!("init . {options}")).unwrap();
    dir
}

fn edit(path: &Path, change: impl Fn(String) -> String) {
    let before = fs::read_to_string(path).unwrap();
    let after = change(before.clone());
    assert_ne!(before, after);
    fs::write(path, after).unwrap();
}

#[test]
fn real_hosts_get_tls_two_tokens_and_private_files() {
    let dir = deployment("--hosts 192.0.2.1,2001:db8::2,three.example");
    let server = ServerConfig::load(&dir.path().join("server-s1.toml")).unwrap();
    assert!(server.peer_tls.is_some() && server.api_tls.is_some());
    assert_eq!(ClientFile::load(&dir.path().join("reader.toml")).unwrap().token, server.read_token);
    assert_eq!(ClientFile::load(&dir.path().join("admin.toml")).unwrap().token, Some(server.admin_token));
    for entry in fs::read_dir(dir.path()).unwrap().chain(fs::read_dir(dir.path().join("vantages")).unwrap()) {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(run(dir.path(), "init .").unwrap_err().contains("already holds a deployment"));
}

#[test]
fn check_names_the_key_and_the_fix() {
    let member = |k| {
        format!(
            "[[server]]\nname = 's{k}'\nmember = true\nreports = '[::1]:{k}0'\napi = 'http://[::1]:{k}1'\npeer = '[::1]:{k}2'\n"
        )
    };
    let more_members = [3, 4, 5].map(member).concat() + "[[cell]]";
    for (file, from, to, message) in [
        ("cluster.toml", "tolerated_liars", "tolerated_lies", "line 4"),
        ("cluster.toml", "= 0.25", "= 0.5", "tolerated_liars is 0.5: set it between"),
        ("cluster.toml", "= 0.25", "= nan", "tolerated_liars is NaN"),
        ("cluster.toml", "version = 1", "version = 99", "upgrade Floodwatch"),
        ("cluster.toml", "[[cell]]", &more_members, "6 servers have member = true"),
        ("cluster.toml", "1-6", "1-7", "vantage 7 is listed twice"),
        ("cluster.toml", "1-6", "1,000", "\"000\" is not a vantage's number"),
        ("cluster.toml", "1-6", "20-4000000000", "the limit is"),
        ("cluster.toml", "region = \"r0\"", "region = \"R1\"", "two letter cases"),
        ("cluster.toml", ":7412", ":7402", "peer of server s1 is 127.0.0.1:7402, which is already in use"),
        ("cluster.toml", "http://127.0.0.1", "http://192.0.2.1", "needs TLS"),
        ("cluster.toml", "127.0.0.1:7402", "192.0.2.1:7402", "links that leave loopback need [tls]"),
        ("server-s0.toml", "name =", "listen_api = \"0.0.0.0:7401\"\nname =", "needs https and a read_token"),
    ] {
        let dir = deployment("--regions 2");
        edit(&dir.path().join(file), |text| text.replacen(from, to, 1));
        let error = run(dir.path(), "check .").unwrap_err();
        assert!(error.contains(message), "{to}: {error}");
    }
}

#[test]
fn an_error_does_not_quote_a_secret() {
    for (from, to) in [("admin_token", "admin_tokn"), ("admin_token = \"", "admin_token = ")] {
        let dir = deployment("--regions 1");
        let token = ClientFile::load(&dir.path().join("admin.toml")).unwrap().token.unwrap();
        edit(&dir.path().join("server-s0.toml"), |text| text.replace(from, to));
        let error = run(dir.path(), "server --config server-s0.toml").unwrap_err();
        assert!(error.contains("line 6") && error.contains("admin_tok"), "{error}");
        assert!(!error.contains(token.expose()), "{error}");
    }
}

#[test]
fn an_error_in_the_rules_does_not_quote_a_secret() {
    let dir = deployment("--regions 1");
    for line in ["url = 'hooks.example/SECRET'", "url = 'https://a:99999/SECRET'", "args = '-H SECRET'"] {
        fs::write(dir.path().join("rules.toml"), format!("[output.chat]\nkind = 'webhook'\n{line}\n"))
            .unwrap();
        let error =
            run(dir.path(), "controller --config reader.toml --rules rules.toml --dry-run").unwrap_err();
        assert!(error.contains("line 3") && !error.contains("SECRET"), "{error}");
    }
}

#[test]
fn a_revoked_key_cannot_come_back_with_a_reused_number() {
    let dir = deployment("--regions 1");
    let cluster = dir.path().join("cluster.toml");
    edit(&cluster, |text| text.replace("1-12", "1-11") + "[[key]]\nvantage = 12\ngenerations = []\n");
    assert!(run(dir.path(), "check .").unwrap_err().contains("add retired = true"));
    edit(&cluster, |text| text + "retired = true\n");
    run(dir.path(), "check .").unwrap();
    fs::write(dir.path().join("roster.csv"), "vantage,region\n12,r0\n").unwrap();
    assert!(run(dir.path(), "init . --update --roster roster.csv").unwrap_err().contains("12 is retired"));
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let dir = deployment("--vantages 100 --tolerated-liars 0");
    let clean = run(dir.path(), "check . --json").unwrap();
    edit(&dir.path().join("cluster.toml"), |text| {
        format!("\u{feff}{}", text.replace("0.0\n", "0\n").replace('\n', "\r\n"))
    });
    assert_eq!(run(dir.path(), "check . --json").unwrap(), clean);
}

#[test]
fn an_update_issues_only_what_changed_and_keeps_local_settings() {
    let dir = deployment("--regions 1");
    let (cluster, server) = (dir.path().join("cluster.toml"), dir.path().join("server-s0.toml"));
    fs::copy(&cluster, dir.path().join("old.toml")).unwrap();
    edit(&server, |text| text.replace("data/s0", "elsewhere"));
    edit(&cluster, |text| text.replace("1-12", "1-14") + "[[key]]\nvantage = 3\ngenerations = [0, 1]\n");
    assert!(run(dir.path(), "check . --against old.toml").unwrap_err().contains("set it to 2"));
    edit(&cluster, |text| text + "# Rotated on Monday.\n");
    assert!(run(dir.path(), "init . --update").unwrap().contains("new: 13-14\n"));
    assert!(run(dir.path(), "check . --against old.toml").unwrap().contains("this adds vantages: 13-14"));
    assert!(fs::read_to_string(&cluster).unwrap().ends_with("# Rotated on Monday.\n"));
    assert!(run(dir.path(), "init . --update").unwrap().contains("Wrote revision 2 "));
    assert_eq!(VantageFile::load(&dir.path().join("vantages/3.toml")).unwrap().key.generation, 1);
    assert_eq!(ServerConfig::load(&server).unwrap().data_dir, dir.path().join("elsewhere"));
}

#[test]
fn a_version_1_deployment_opens_with_the_same_keys_and_judges() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/deployment-v1");
    let deployment = Deployment::open(&dir).unwrap();
    let cell = &deployment.topology().cells()[0];
    let issued = VantageFile::load(&dir.join("vantages/1.toml")).unwrap();
    let file = deployment.issuer().vantage_file(cell, &cell.roster[0]).unwrap();
    assert_eq!((file.key, file.judges), (issued.key, issued.judges));
    assert_eq!(deployment.reader_file(), ClientFile::load(&dir.join("reader.toml")).unwrap());
    let unlogged = deployment.topology().clone().with_version(0);
    assert_eq!(ServerConfig::load(&dir.join("server-s0.toml")).unwrap().topology, unlogged);
}

#[test]
fn a_rotation_writes_version_2_and_a_file_of_that_version_opens() {
    let version = |dir: &Path| {
        fs::read_to_string(dir.join("cluster.toml")).unwrap().lines().any(|it| it == "version = 2")
    };
    let dir = deployment("--regions 2");
    assert!(!version(dir.path()));
    run(dir.path(), "rotate start .").unwrap();
    assert!(version(dir.path()));
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/cluster-v2.toml");
    let cluster: floodwatch_config::ClusterFile = floodwatch_config::read_toml(&stored).unwrap();
    assert_eq!((cluster.secret_generations, cluster.secret_mark.is_some()), (vec![0, 1], true));
}

#[test]
fn export_settings_of_versions_3_and_5_open() {
    for (version, overrule, vrfs) in [(3, false, &[][..]), (5, true, &[7, 0x6000_0000])] {
        let stored = format!("{}/tests/fixtures/cluster-v{version}.toml", env!("CARGO_MANIFEST_DIR"));
        let cluster: floodwatch_config::ClusterFile =
            floodwatch_config::read_toml(Path::new(&stored)).unwrap();
        let export = cluster.topology().unwrap().cells()[0].roster[0].export;
        assert_eq!(export.sampling_rate.map(u32::from), Some(1000));
        assert_eq!(
            (u32::from(cluster.version), export.overrule, &export.vrfs[..]),
            (version, overrule, vrfs)
        );
    }
}

#[test]
fn a_roster_with_collectors_gives_each_its_file_and_needs_a_choice_of_liars() {
    let (dir, hosts) = (with_lists(), "--hosts a.test,b.test,c.test,d.test,e.test,f.test,g.test");
    let site = dir.path().join("site");
    assert!(run(dir.path(), WITH_COLLECTORS).unwrap_err().contains("--max-liars 1") && !site.exists());
    run(dir.path(), &format!("{WITH_COLLECTORS} {hosts} --max-liars 1")).unwrap();
    assert_eq!(files_in(&site.join("collectors")), ["192.0.2.8-6343.toml", "192.0.2.9-6343.toml"]);
    assert_eq!(files_in(&site.join("vantages")), ["4.toml"]);
    let [first, second] =
        [8, 9].map(|k| CollectorFile::load(&site.join(format!("collectors/192.0.2.{k}-6343.toml"))).unwrap());
    assert!(first.key != second.key && first.state != second.state);
    for file in ["collectors/192.0.2.9-6343.toml", "vantages/4.toml"] {
        let text = fs::read_to_string(site.join(file)).unwrap();
        assert!(
            !["edge", "roster", "tolerance", "10.0.0.", "203.0.113"].iter().any(|it| text.contains(it)),
            "{text}"
        );
    }
    let deployment = floodwatch_setup::Deployment::open(&site).unwrap();
    let second = deployment.issuer().collector_file(&deployment.topology().collectors()[1]).unwrap();
    let [ams, fra] = &second.cells[..] else { panic!("{second:?}") };
    assert_eq!((ams.roster, ams.routers.len(), fra.routers[0].name.as_deref()), (Some(2), 2, Some("edge3")));
    assert_eq!(ams.judges, fra.judges, "a guard joins them");
    let topology = ServerConfig::load(&site.join("server-s0.toml")).unwrap().topology;
    assert_eq!(
        (second.needs_prefixes, second.prefixes.len(), second.tolerance.unwrap().most),
        (true, 0, Some(1))
    );
    assert_eq!(topology.prefixes().iter().next().unwrap().limits.ceiling_bps, Some(4_000_000_000));
    assert!(second.tunnel_ends.contains(&"10.0.0.2/31".parse().unwrap()));
}

#[test]
fn a_list_that_contradicts_the_roster_is_refused_and_changes_nothing() {
    for (file, from, to, message) in [
        ("prefixes.csv", "2-3", "3-4", "a guard of 203.0.113.0/24 has routers in both eu and us"),
        ("prefixes.csv", "2-3", "2 7", "names vantage 7, which is in no cell"),
        (
            "roster.csv",
            "10.0.0.3",
            "",
            "vantages 3 and 2 reach the collector at 192.0.2.9:6343 from one exporter",
        ),
        ("roster.csv", "edge2", "\"edge2", "line 3: a quote is not closed"),
    ] {
        let dir = with_lists();
        run(dir.path(), &format!("{WITH_COLLECTORS} --max-liars 1")).unwrap();
        let before = fs::read(dir.path().join("site/cluster.toml")).unwrap();
        edit(&dir.path().join(file), |text| text.replace(from, to));
        let error = run(dir.path(), &format!("{WITH_COLLECTORS} --update")).unwrap_err();
        assert!(error.contains(message), "{error}");
        assert_eq!(fs::read(dir.path().join("site/cluster.toml")).unwrap(), before);
    }
}

#[test]
fn an_update_says_all_that_it_removes() {
    let dir = with_lists();
    run(dir.path(), &format!("{WITH_COLLECTORS} --max-liars 1")).unwrap();
    fs::write(dir.path().join("site/collectors/192.0.2.8-6343.state"), "learned").unwrap();
    edit(&dir.path().join("roster.csv"), |text| {
        text.replace("192.0.2.8:6343 ", "").replace("4,us,nyc,edge4,,,", "")
    });
    fs::write(dir.path().join("prefixes.csv"), "prefix,customer\n203.0.113.0/24,acme\n").unwrap();
    let said = run(dir.path(), &format!("{WITH_COLLECTORS} --update")).unwrap();
    assert_eq!(
        Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("This update removes "))),
        [
            "regions: us",
            "cells: nyc",
            "vantages: 4",
            "collectors: 192.0.2.8:6343",
            "a collector of vantages: 1-2",
            "prefixes: 2001:db8::/32",
            "a guard of: 203.0.113.0/24",
            "a floor or ceiling of: 203.0.113.0/24",
        ]
    );
    assert_eq!(
        files_in(&dir.path().join("site/collectors")),
        ["192.0.2.8-6343.state", "192.0.2.9-6343.toml"]
    );
    assert!(files_in(&dir.path().join("site/vantages")).is_empty());
}

#[test]
fn check_says_what_the_guards_that_span_cells_relay() {
    let dir = with_lists();
    run(dir.path(), &format!("{WITH_COLLECTORS} --max-liars 1")).unwrap();
    let said = run(dir.path(), "check site").unwrap();
    assert!(said.contains("Guards that span cells in eu: 1, on 1 of the prefixes"), "{said}");
    assert!(said.contains("from 3 routers") && !said.contains("cells in us"), "{said}");
}

#[test]
fn check_says_what_the_liars_cost_and_whom_it_trusts_alone() {
    let dir = deployment("--vantages 100");
    let prefixes =
        "prefix,vantages,exempt\n10.1.0.0/16,1-2,\n10.2.0.0/16,2,\n10.3.0.0/16,3-6,\n10.4.0.0/16,9,yes\n";
    fs::write(dir.path().join("prefixes.csv"), prefixes).unwrap();
    assert!(
        run(dir.path(), "init . --update --prefixes prefixes.csv")
            .unwrap()
            .contains("through 26 routers or more")
    );
    let said = run(dir.path(), "check .").unwrap();
    assert!(
        said.ends_with("word: 2.\n  vantages 2: 10.1.0.0/16, 10.2.0.0/16\n  vantages 1: 10.1.0.0/16\n"),
        "{said}"
    );
    run(dir.path(), "init . --update --max-liars 0").unwrap();
    assert!(run(dir.path(), "check .").unwrap().contains("vantages 1-100: any protected address"));
}

#[test]
fn new_servers_get_no_founding_token_and_take_over_one_judge_at_a_time() {
    let dir = deployment("--regions 64 --vantages 640");
    let server = |k| {
        format!(
            "[[server]]\nname = 's{k}'\nreports = '[::1]:{k}0'\napi = 'http://[::1]:{k}1'\npeer = '[::1]:{k}2'\n"
        )
    };
    edit(&dir.path().join("cluster.toml"), |text| text + &String::from_iter((3..9).map(server)));
    let load = |k| ServerConfig::load(&dir.path().join(format!("server-s{k}.toml"))).unwrap();
    floodwatch_config::ServerFile::spend_founding_token(&load(0).path).unwrap();
    let fewest_kept = |options: &str| {
        run(dir.path(), &format!("init . --update{options}")).unwrap();
        let kept = |cell: &Cell| cell.judges.iter().filter(|judge| judge.as_str() < "s3").count();
        load(0).topology.cells().iter().map(kept).min().unwrap()
    };
    assert_eq!(["", "", " --rebalance", ""].map(fewest_kept), [3, 3, 0, 0]);
    assert!(load(0).cluster.kept_judges.is_empty());
    assert_eq!([0, 1, 3].map(|k| load(k).file.founding_token.is_some()), [false, true, false]);
}

#[test]
fn check_refuses_an_api_certificate_that_readers_would() {
    let dir = deployment("--hosts a.test,b.test,c.test");
    let identity =
        |k| ServerConfig::load(&dir.path().join(format!("server-s{k}.toml"))).unwrap().api_tls.unwrap();
    let (own, other) = (identity(0), identity(1));
    edit(&dir.path().join("server-s0.toml"), |text| {
        text + "[api_certificate]\nchain = 'c.pem'\nkey = 'k.pem'\n"
    });
    let check = |chain: &str, key: &str| {
        fs::write(dir.path().join("c.pem"), chain).unwrap();
        fs::write(dir.path().join("k.pem"), key).unwrap();
        run(dir.path(), "check .")
    };
    check(&own.chain, own.key.expose()).unwrap();
    assert!(check(&own.chain, other.key.expose()).unwrap_err().contains("the key is not that of"));
    assert!(check(&other.chain, other.key.expose()).unwrap_err().contains("not for a.test"));
}

#[test]
fn commands_that_change_a_folder_at_once_all_take_effect() {
    let dir = TempDir::new().unwrap();
    run(dir.path(), "init site").unwrap();
    let add =
        |k| support::floodwatch(dir.path(), &format!("token add site t{k} --role read")).spawn().unwrap();
    assert!(Vec::from_iter((0..16).map(add)).iter_mut().all(|command| command.wait().unwrap().success()));
    assert_eq!(Deployment::open(&dir.path().join("site")).unwrap().cluster().tokens.len(), 16);
}

#[test]
fn an_update_names_every_prefix_that_it_leaves_unprotected() {
    let dir = with_lists();
    let more = String::from_iter((0..40).map(|k| format!("10.{k}.0.0/16,,,\n")));
    fs::write(dir.path().join("prefixes.csv"), format!("{PREFIXES}{more}")).unwrap();
    run(dir.path(), &format!("{WITH_COLLECTORS} --max-liars 1")).unwrap();
    fs::write(dir.path().join("prefixes.csv"), PREFIXES).unwrap();
    let said = run(dir.path(), "init site --update --prefixes prefixes.csv").unwrap();
    assert!((0..40).all(|k| said.contains(&format!("10.{k}.0.0/16"))), "{said}");
}

#[test]
fn a_roster_that_is_corrected_before_it_is_applied_costs_no_key_and_no_judge() {
    let (dir, hosts) = (with_lists(), "--hosts a.test,b.test,c.test,d.test,e.test");
    run(dir.path(), &format!("init site --roster roster.csv --max-liars 1 {hosts}")).unwrap();
    let (site, roster) = (dir.path().join("site"), dir.path().join("roster.csv"));
    edit(&site.join("cluster.toml"), |text| {
        text.replace("name = \"fra\"\n", "name = \"fra\"\njudges = ['s4']\n")
            + "[[key]]\nvantage = 4\ngenerations = [1]\n"
    });
    let issue = |text: &str| {
        fs::write(&roster, text).unwrap();
        run(dir.path(), "init site --update --roster roster.csv").unwrap();
        Deployment::open(&site).unwrap().cluster().clone()
    };
    let applied = issue(ROSTER);
    note_in_force(&site, &applied).unwrap();
    let wrong = "vantage,region,cell,exporter,collectors\n1,eu,ams,198.51.100.1,192.0.2.8:6343\n";
    issue(wrong);
    let corrected = issue(ROSTER);
    assert_eq!(ClusterFile { revision: applied.revision, ..corrected }, applied);

    note_in_force(&site, &issue(wrong)).unwrap();
    let later = issue(&ROSTER.replace("4,us,nyc,edge4,,,", ""));
    assert!(later.collectors[1].is_retired() && later.collectors.len() == 3, "a retired key counts again");
}

#[test]
fn a_number_that_was_raised_by_hand_is_not_used_for_another_change() {
    let dir = deployment("--regions 1");
    edit(&dir.path().join("cluster.toml"), |text| {
        text.replace("revision = 1", "revision = 2").replace("1-12", "1-14")
    });
    run(dir.path(), "token add . alice --role read").unwrap();
    assert_eq!(Deployment::open(dir.path()).unwrap().cluster().revision, 3);
}

#[test]
fn servers_that_are_renamed_take_over_the_founding_token_unless_it_is_spent() {
    let dir = deployment("--regions 1");
    let path = |name: &str| dir.path().join(format!("server-{name}.toml"));
    let rename = |from: &str, to: &str| {
        edit(&dir.path().join("cluster.toml"), |text| {
            text.replace(&format!("name = \"{from}"), &format!("name = \"{to}"))
        });
        run(dir.path(), "init . --update").unwrap();
        [0, 1, 2]
            .map(|k| ServerConfig::load(&path(&format!("{to}{k}"))).unwrap().file.founding_token.is_some())
    };
    assert_eq!(rename("s", "ams"), [true; 3]);
    for name in ["ams0", "ams1", "ams2"] {
        floodwatch_config::ServerFile::spend_founding_token(&path(name)).unwrap();
    }
    assert_eq!(rename("ams", "nyc"), [false; 3]);
}

#[test]
fn no_change_goes_unsaid() {
    let dir = with_lists();
    run(dir.path(), "init site --roster roster.csv --max-liars 1 --hosts a.test,b.test,c.test").unwrap();
    run(dir.path(), "token add site proxy --role read").unwrap();
    let old = Deployment::open(&dir.path().join("site")).unwrap().cluster().clone();
    type Edit = (&'static str, fn(&mut ClusterFile));
    let edits: [Edit; 16] = [
        ("region of cells: fra", |it| it.cells[1].region = "us".parse().unwrap()),
        ("judges of cells: fra", |it| it.cells[1].judges = vec!["s0".parse().unwrap()]),
        ("names of vantages: 1", |it| it.routers[0].name = Some("other".into())),
        ("exporters of vantages: 1", |it| it.routers[0].exporter = "198.51.100.7".parse().ok()),
        ("agents of vantages: 2", |it| it.routers[1].agent = "10.0.0.7".parse().ok()),
        ("keys of vantages: 4", |it| {
            it.keys.push(floodwatch_config::parse_toml("vantage = 4\ngenerations = [1]").unwrap())
        }),
        ("keys of collectors: 192.0.2.8", |it| it.collectors[0].generations = Some(vec![1])),
        ("new files, of collectors: 192.0.2.8", |it| it.collectors[0].id.0 = 7),
        ("routers of collectors", |it| {
            let (first, second) = it.collectors.split_at_mut(1);
            std::mem::swap(&mut first[0].vantages, &mut second[0].vantages);
        }),
        ("`listen`", |it| it.collectors[0].listen = "0.0.0.0:6343".parse().ok()),
        ("`metrics`", |it| it.collectors[0].metrics = "0.0.0.0:9343".parse().ok()),
        ("`state`", |it| it.collectors[0].state = Some("elsewhere".into())),
        ("tunnel ends", |it| it.tunnel_ends.push("10.9.0.0/16".parse().unwrap())),
        ("domain of servers: s0", |it| it.servers[0].domain = Some("rack".into())),
        ("expiry of: proxy", |it| it.tokens[0].expires = vec!["2099-01-01".parse().unwrap()]),
        ("identity header of: proxy", |it| it.tokens[0].identity_header = Some("x-user".into())),
    ];
    let is_unsaid = |(words, edit): &&Edit| {
        let mut new = old.clone();
        edit(&mut new);
        let mut lines = floodwatch_setup::changes(&old.topology().unwrap(), &new.topology().unwrap());
        lines.extend(floodwatch_setup::changes_of_credentials(&old, &new));
        !lines.iter().any(|line| line.contains(words))
    };
    assert_eq!(Vec::from_iter(edits.iter().filter(is_unsaid).map(|edit| edit.0)), [""; 0]);
}

#[test]
fn a_revision_is_written_unless_apply_would_refuse_it() {
    let dir = with_lists();
    run(dir.path(), &format!("{WITH_COLLECTORS} --max-liars 1")).unwrap();
    let read = || fs::read(dir.path().join("site/cluster.toml")).unwrap();
    let row = |n: u32| format!("{},{n:0>128}\n", std::net::Ipv4Addr::from(n + (11 << 24)));
    let list = |count| {
        let rows = String::from_iter((0..count).map(row));
        fs::write(dir.path().join("prefixes.csv"), format!("prefix,customer\n{rows}")).unwrap();
        run(dir.path(), "init site --update --prefixes prefixes.csv")
    };
    let (before, error) = (read(), list(1_000_000).unwrap_err());
    assert!(error.contains("over the limit of 120 MiB") && read() == before, "{error}");
    list(400_000).unwrap();
    assert!(read().len() > ClusterFile::MAX_BYTES);
    run(dir.path(), "token add site alice --role read").unwrap();
}

#[test]
fn the_last_admin_token_in_force_is_kept_until_another_is_applied() {
    let dir = deployment("--max-liars 1");
    let apply = || {
        let cluster = Deployment::open(dir.path()).unwrap().cluster().clone();
        note_in_force(dir.path(), &cluster).unwrap();
    };
    for command in ["token add . admin", "token revoke . admin --old"] {
        run(dir.path(), command).unwrap();
        apply();
    }
    let read = || fs::read(dir.path().join("admin.toml")).unwrap();
    let in_force = read();
    run(dir.path(), "token add . admin").unwrap();
    for command in ["token revoke . admin --old", "token revoke . admin"] {
        assert!(run(dir.path(), command).unwrap_err().contains("lock you out") && read() == in_force);
    }
    apply();
    run(dir.path(), "token revoke . admin --old").unwrap();
}

/// As `apply` does.
fn note_in_force(dir: &Path, cluster: &ClusterFile) -> anyhow::Result<()> {
    floodwatch_config::Base::note(dir, &cluster.to_toml()?, None)
}
