//! A checker of random administration: no acknowledged change is lost, and no revoked token is accepted.
//!
//! `CHANGES_SEED` plays another story.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::Duration;

use floodwatch_config::ClientFile;
use floodwatch_store::SavedVersions;
use nix::sys::signal::Signal;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::site::{Site, TRIO, server};
use crate::support::{eventually, floodwatch, send_with_base, wait_for};

/// Few for each client, so that rows keep being taken back.
const ROWS: u8 = 4;

struct Story {
    site: Site,
    rng: SmallRng,
    members: [usize; 3],
    /// Each client's acknowledged rows.
    listed: [BTreeSet<String>; 3],
    revoked: Vec<String>,
}

/// The request that adds one of a client's rows, or removes it.
fn toggle(client: usize, listed: &mut BTreeSet<String>, rng: &mut SmallRng) -> Value {
    let prefix = format!("10.{client}.{}.0/24", rng.random_range(0..ROWS));
    if listed.remove(&prefix) {
        return json!({"remove": [prefix]});
    }
    listed.insert(prefix.clone());
    json!({"add": [{"prefix": prefix}]})
}

fn insist(site: &Site, k: usize, body: &Value) {
    let request = || site.http().post(format!("{}v1/admin/prefixes", site.api(k))).bearer_auth(&site.token);
    wait_for("an acknowledgement", || {
        send_with_base(request().json(body)).is_ok_and(|it| it.status() == 200)
    });
}

impl Story {
    /// Clients change their rows at the last two members for as long as `work` takes.
    fn amid_changes(&mut self, work: impl FnOnce(&Site) + Send) {
        let (site, members) = (&self.site, self.members);
        let (working, seed) = (Arc::new(()), self.rng.random::<u64>());
        scope(|scope| {
            for (client, listed) in self.listed.iter_mut().enumerate() {
                let (working, mut rng) =
                    (Arc::downgrade(&working), SmallRng::seed_from_u64(seed ^ client as u64));
                scope.spawn(move || {
                    while working.strong_count() > 0 {
                        insist(site, members[rng.random_range(1..3)], &toggle(client, listed, &mut rng));
                    }
                });
            }
            scope.spawn(move || (work(site), drop(working)));
        });
    }

    fn wait_until_ready(&self) {
        self.members.iter().for_each(|&k| wait_for("a member", || self.site.get(k, "/readyz").is_some()));
    }

    fn abandon_a_request(&mut self) {
        let (site, [stalled, other, _]) = (&self.site, self.members);
        let (address, body) =
            (site.api(stalled).split('/').nth(2).unwrap(), json!({"remove": ["10.0.0.0/24"]}));
        let page: Value = eventually("the base", || site.get(other, "/v1/base")?.json().ok());
        let path = format!("/v1/admin/prefixes?base={}", page["base"].as_str().unwrap());
        site.signal(&[stalled], Signal::SIGSTOP);
        let (mut first_try, length) = (TcpStream::connect(address).unwrap(), body.to_string().len());
        let head =
            format!("Host: {address}\r\nAuthorization: Bearer {}\r\nContent-Length: {length}", site.token);
        write!(first_try, "POST {path} HTTP/1.1\r\n{head}\r\nConnection: close\r\n\r\n{body}").unwrap();
        sleep(Duration::from_millis(self.rng.random_range(0..1_500)));
        insist(site, other, &body);
        insist(site, other, &json!({"add": [{"prefix": "10.0.0.0/24"}]}));
        self.listed[0].insert("10.0.0.0/24".into());
        site.signal(&[stalled], Signal::SIGCONT);
        _ = std::io::read_to_string(first_try);
    }

    fn revoke_and_apply_an_older_copy(&mut self) {
        self.site.run("token add . eve --role admin", 0);
        self.site.apply(0);
        self.site.copy_folder("copy");
        self.revoked.push(
            ClientFile::load(&self.site.path("tokens/eve.toml")).unwrap().token.unwrap().expose().into(),
        );
        self.site.run("token revoke . eve", 0);
        self.amid_changes(|site| _ = site.apply(0));
        self.apply_the_older_copy();
    }

    fn apply_the_older_copy(&mut self) {
        for flag in ["", "", " --replace"].into_iter().filter(|_| !self.revoked.is_empty()) {
            self.site.run("token add copy frank --role read", 0);
            self.site.run(&format!("apply copy --config admin.toml{flag}"), 2);
        }
    }

    fn export(&mut self) {
        self.site.run("export . --force --config admin.toml", 0);
        self.amid_changes(|_| sleep(Duration::from_millis(200)));
    }

    fn import_the_first_list(&mut self) {
        self.site.run("init . --update --prefixes prefixes.csv", 0);
        if !floodwatch(self.site.path(""), "apply . --config admin.toml").output().unwrap().status.success() {
            self.export();
        }
    }

    fn restore_a_backup(&mut self) {
        _ = fs::remove_file(self.site.path("last.backup"));
        self.site.run("backup last.backup --config admin.toml", 0);
        self.site.wipe(&self.members);
        self.refound("restore last.backup");
    }

    fn recover(&mut self) {
        // A backup waits until its server has stored the log. The configuration is saved apart from that.
        let backup = self.site.http().post(format!("{}v1/admin/backup", self.site.api(self.members[0])));
        let backup = || backup.try_clone().unwrap().bearer_auth(&self.site.token).send();
        wait_for("the survivor", || backup().is_ok_and(|it| it.status() == 200));
        let page: Value =
            eventually("the list", || self.site.get(self.members[0], "/v1/prefixes")?.json().ok());
        let saved = || SavedVersions::peek(&self.site.data(self.members[0]));
        wait_for("its configuration", || {
            saved().is_some_and(|it| page["revision"].as_u64().unwrap() <= it.version())
        });
        self.site.kill(&self.members);
        self.site.wipe(&self.members[1..]);
        self.refound("recover --accept-risk");
    }

    fn refound(&mut self, command: &str) {
        if self.rng.random() {
            self.site.run("token add . bob --role read", 0);
        }
        self.site.ledger(self.members[0], command, 0);
        self.site.start(&self.members);
        self.wait_until_ready();
        self.site.run("token add . alice --role read", 0);
        self.site.apply(0);
    }

    fn replace_a_member(&mut self) {
        let [old, .., newest] = self.members;
        self.site.revise(|file| {
            file.servers.remove(0);
            file.servers.push(server(newest + 1, "http"));
        });
        self.site.start(&[newest + 1]);
        self.amid_changes(|site| _ = site.apply(0));
        self.site.kill(&[old]);
        self.members = self.members.map(|k| k + 1);
    }

    fn check(&self) {
        self.wait_until_ready();
        let wanted: BTreeSet<_> =
            self.listed.iter().flatten().map(String::as_str).chain(["11.0.0.0/8"]).collect();
        for k in self.members {
            let page: Value = eventually("the list", || self.site.get(k, "/v1/prefixes")?.json().ok());
            let rows = page["prefixes"].as_array().unwrap().iter();
            assert_eq!(BTreeSet::from_iter(rows.map(|row| row["prefix"].as_str().unwrap())), wanted);
            for token in &self.revoked {
                let request = self.site.http().get(format!("{}v1/admin/changes", self.site.api(k)));
                assert_eq!(request.bearer_auth(token).send().unwrap().status(), 401);
            }
        }
    }
}

#[test]
fn random_administration_loses_no_acknowledged_change_and_revives_no_token() {
    let rng = SmallRng::seed_from_u64(std::env::var("CHANGES_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut site = Site::write("http");
    fs::write(site.path("prefixes.csv"), "prefix\n11.0.0.0/8\n").unwrap();
    site.run("init . --update --prefixes prefixes.csv", 0);
    site.start(&TRIO);
    let mut story = Story { site, rng, members: TRIO, listed: Default::default(), revoked: Vec::new() };
    story.check();
    story.site.apply(0);
    let steps = [
        Story::abandon_a_request,
        Story::revoke_and_apply_an_older_copy,
        Story::apply_the_older_copy,
        Story::import_the_first_list,
        Story::restore_a_backup,
        Story::recover,
        Story::replace_a_member,
    ];
    let mut order = Vec::from_iter(0..steps.len()).repeat(2);
    order.shuffle(&mut story.rng);
    for step in order {
        eprintln!("step {step}");
        if story.rng.random() {
            story.export();
        }
        steps[step](&mut story);
        story.check();
    }
}
