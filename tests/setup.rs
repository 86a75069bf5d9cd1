//! `init` and `check`, as an operator runs them.

mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use floodwatch_config::{ClientFile, ServerConfig, VantageFile};
use floodwatch_setup::Deployment;
use tempfile::TempDir;

const FOURTH_MEMBER: &str = "[[server]]\nname = 's3'\nmember = true\nreports = '127.0.0.1:7430'\n\
    api = 'http://127.0.0.1:7431'\npeer = '127.0.0.1:7432'\n[[cell]]";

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
    for (file, from, to, message) in [
        ("cluster.toml", "tolerated_liars", "tolerated_lies", "line 4"),
        ("cluster.toml", "= 0.25", "= 0.5", "tolerated_liars is 0.5: set it between"),
        ("cluster.toml", "= 0.25", "= nan", "tolerated_liars is NaN"),
        ("cluster.toml", "version = 1", "version = 2", "upgrade Floodwatch"),
        ("cluster.toml", "[[cell]]", FOURTH_MEMBER, "4 servers have member = true"),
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
    edit(&cluster, |text| text.replace("revision = 1", "revision = 2"));
    run(dir.path(), "check . --against old.toml").unwrap();
    assert!(run(dir.path(), "init . --update").unwrap().contains("new or changed: 3, 13-14\n"));
    assert_eq!(VantageFile::load(&dir.path().join("vantages/3.toml")).unwrap().key.generation, 1);
    assert_eq!(ServerConfig::load(&server).unwrap().data_dir, dir.path().join("elsewhere"));
}

#[test]
fn a_version_1_deployment_opens_with_the_same_keys_and_judges() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/deployment-v1");
    let deployment = Deployment::open(&dir).unwrap();
    let cell = &deployment.topology().cells()[0];
    let issued = VantageFile::load(&dir.join("vantages/1.toml")).unwrap();
    assert_eq!(deployment.vantage_file(cell, &cell.roster[0]), Some(issued));
    assert_eq!(deployment.reader_file(), ClientFile::load(&dir.join("reader.toml")).unwrap());
    assert_eq!(&ServerConfig::load(&dir.join("server-s0.toml")).unwrap().topology, deployment.topology());
}
