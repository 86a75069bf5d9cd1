//! Operators' orders, from the command line through the ledger to two controllers, and back to the lists.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::{fs, io};

use floodwatch_model::attack::AttackPage;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::mitigation::{DiversionPage, DiversionState, Order, OrderKind, OrderPage};
use floodwatch_model::status::Status;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, VICTIM};
use crate::support::{Process, eventually, floodwatch, wait_for};

const PREFIX: &str = "192.0.2.0/24";

fn controller(cluster: &Cluster, name: &str, policy: &str) -> Process {
    let rules = format!(
        "allow = ['{PREFIX}', '{VICTIM}/32']\nhold_s = 1\n{policy}\n[output.o]\nkind = 'command'\nprogram = 'ok'"
    );
    fs::write(cluster.path("rules.toml"), rules).unwrap();
    if fs::exists(cluster.path("ok")).is_ok_and(|exists| !exists) {
        fs::write(cluster.path("ok"), "#!/bin/sh\n").unwrap();
        fs::set_permissions(cluster.path("ok"), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let args = format!("controller --config admin.toml --rules rules.toml --state-dir {name} --name {name}");
    let process = Process::start(floodwatch(cluster.path(""), &args).stderr(Stdio::null()));
    wait_for("its report", || page(cluster, 2, "").controllers.iter().any(|own| own.name == name && own.up));
    process
}

/// What it prints.
pub fn order(cluster: &Cluster, args: &str) -> String {
    let output = floodwatch(cluster.path(""), &format!("{args} --config admin.toml")).output().unwrap();
    assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn page(cluster: &Cluster, server: usize, query: &str) -> DiversionPage {
    eventually("the diversions", || {
        cluster.get(server, &format!("/v1/diversions{query}")).send().ok()?.json().ok()
    })
}

#[track_caller]
fn until_in_force_at(cluster: &Cluster, server: usize, controllers: &[&str]) {
    wait_for(&format!("diversions at {controllers:?}"), || {
        page(cluster, server, "")
            .diversions
            .iter()
            .map(|own| own.controller.as_str())
            .eq(controllers.iter().copied())
    });
}

#[test]
fn an_order_outlasts_every_server_reaches_a_controller_that_was_down_and_expires() {
    let mut cluster = Cluster::write("https").started();
    let _one = controller(&cluster, "one", "");
    let two = controller(&cluster, "two", "");
    wait_for("its other report", || page(&cluster, 1, "").controllers.len() == 2);
    drop(two);
    // The command may ask either.
    for server in [1, 2] {
        wait_for("one to be down", || {
            page(&cluster, server, "").controllers.iter().map(|own| own.up).eq([true, false])
        });
    }
    cluster.kill(0);
    assert!(order(&cluster, &format!("divert {PREFIX} --by noc --note ticket-7")).contains("DOWN since"));
    until_in_force_at(&cluster, 1, &["one"]);

    SERVERS.for_each(|server| cluster.kill(server));
    let cluster = cluster.started();
    let _two = controller(&cluster, "two", "");
    until_in_force_at(&cluster, 0, &["one", "two"]);
    let DiversionPage { diversions, orders, .. } = page(&cluster, 0, "");
    assert!(
        diversions.iter().all(|own| own.prefix.to_string() == PREFIX && own.by == Some(orders[0].by.clone()))
    );
    assert_eq!((orders.len(), orders[0].note.as_deref()), (1, Some("ticket-7")));

    // On a stalled machine the command may not hear both refusals in time, and then the order merely stands.
    let refused =
        floodwatch(cluster.path(""), "divert 198.51.100.0/24 --config admin.toml").output().unwrap();
    assert_eq!(
        refused.status.success(),
        String::from_utf8(refused.stdout).unwrap().matches("refused").count() < 2
    );

    order(&cluster, "release --all");
    until_in_force_at(&cluster, 0, &[]);
    order(&cluster, "resume");
    order(&cluster, &format!("divert {PREFIX} --for 8s --json"));
    until_in_force_at(&cluster, 0, &["one", "two"]);
    until_in_force_at(&cluster, 0, &[]);
    assert_eq!((page(&cluster, 0, "").orders, page(&cluster, 0, "?past=true").past.len()), (vec![], 4));
}

#[test]
fn an_order_exits_3_just_after_its_only_controller_has_died() {
    let cluster = Cluster::running();
    let code = |args: &str| {
        floodwatch(cluster.path(""), &format!("{args} --config admin.toml")).output().unwrap().status.code()
    };
    assert_eq!(code("resume"), Some(0), "no controller is listed");
    let one = controller(&cluster, "one", "");
    // A `resume` never stands, so no list of standing orders shows it.
    assert_eq!([code(&format!("divert {PREFIX}")), code("resume")], [Some(0); 2]);
    drop(one);
    assert_eq!([code(&format!("release {PREFIX}")), code("resume --json")], [Some(3), Some(0)]);
    let _one = controller(&cluster, "one", "");
    wait_for("the release", || page(&cluster, 0, "?order=4").controllers[0].has_order == Some(true));
    order(&cluster, &format!("divert {PREFIX}"));
    wait_for("its route", || page(&cluster, 0, "?order=5").diversions.len() == 1);
    let short = page(&cluster, 0, "?order=5&rows=false");
    assert_eq!((short.controllers.len(), short.diversions.len()), (1, 0));
    assert_eq!(cluster.get(0, "/v1/diversions?order=9").send().unwrap().status(), 404);
}

#[test]
fn an_order_waits_for_a_controller_that_has_it_and_takes_over_5_s_to_report_its_routes() {
    let cluster = Cluster::running();
    let regions: Value = eventually("the ledger", || cluster.get(0, "/v1/regions").send().ok()?.json().ok());
    let report = |field: &str| {
        let body = json!({"revision": 1, "outputs": [], "diversions": [], field: {regions["ledger"].as_str().unwrap(): 1}});
        for server in SERVERS {
            let request = cluster.as_admin(reqwest::Method::PUT, server, "/v1/controllers/slow");
            request.json(&body).send().unwrap().error_for_status().unwrap();
        }
    };
    report("orders_taken");
    let mut command = floodwatch(cluster.path(""), "resume --config admin.toml").spawn().unwrap();
    for _ in 0..35 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        report("orders_taken");
    }
    let status = eventually("the command's end", || {
        report("last_orders");
        command.try_wait().unwrap()
    });
    assert_eq!(status.code(), Some(0));
}

#[test]
fn syslog_has_each_order_and_who_withdrew_a_route_and_the_customer_after_a_restart() {
    let cluster = Cluster::write("http");
    let (net, customer) = (format!("{VICTIM}/32").parse().unwrap(), Some("acme".into()));
    let listing = Listing { net, customer, guards: Vec::new(), limits: Default::default() };
    cluster.edit_cluster(|file| file.prefixes = PrefixList::new(vec![listing]).unwrap().into());
    let cluster = cluster.started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    let syslog = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    syslog.set_nonblocking(true).unwrap();
    let rules =
        format!("[output.s]\nkind = 'syslog'\nformat = 'json'\naddress = '{}'", syslog.local_addr().unwrap());
    let (mut lines, mut buffer) = (Vec::<Value>::new(), [0; 2_048]);
    let mut hears = |wanted: Value| {
        wait_for(&wanted.to_string(), || {
            while let Ok(length) = syslog.recv(&mut buffer) {
                let start = buffer.iter().position(|&byte| byte == b'{').unwrap();
                lines.push(serde_json::from_slice(&buffer[start..length]).unwrap());
            }
            lines
                .iter()
                .any(|line| wanted.as_object().unwrap().iter().all(|(key, value)| line[key] == *value))
        })
    };
    let one = controller(&cluster, "one", &rules);
    fleet.flood(true);
    hears(json!({"event": "divert", "customer": "acme"}));
    order(&cluster, &format!("release {VICTIM} --by kim --note ticket-7 --json"));
    hears(json!({"event": "order", "kind": "release", "by": "kim", "note": "ticket-7"}));
    hears(json!({"event": "release", "by": "kim", "order": 1}));

    drop(one);
    order(&cluster, "resume --by noor --json");
    let _one = controller(&cluster, "one", &rules);
    hears(json!({"event": "order", "kind": "resume", "by": "noor"}));
    order(&cluster, &format!("divert {PREFIX} --by kim --json"));
    hears(json!({"event": "divert", "prefix": PREFIX, "by": "kim"}));
    order(&cluster, "release --all --by noor --json");
    hears(json!({"event": "release", "prefix": PREFIX, "by": "noor", "order": 4}));
    let tried = order(&cluster, &format!("filter {PREFIX} --protocol udp --source-port 123 --dry-run"));
    assert!(tried.contains("discard udp from port 123"), "{tried}");
    order(&cluster, &format!("filter {PREFIX} --protocol udp --source-port 123 --by kim"));
    hears(json!({"event": "order", "id": 5, "kind": "filter", "rule": "discard udp from port 123"}));
    hears(json!({"event": "filter", "prefix": PREFIX, "by": "kim"}));
    fleet.flood(false);
    hears(json!({"event": "ended", "customer": "acme"}));
}

#[test]
fn an_attack_is_confirmed_released_and_explained_afterwards() {
    let cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    let _controller = controller(&cluster, "one", "[[policy]]\naction = 'blackhole'\nconfirm = true");
    let proposed = || {
        eventually("a proposal", || {
            let waiting = page(&cluster, 0, "").waiting;
            waiting.iter().find(|own| own.state == DiversionState::Proposed).map(|own| own.attacks[0].clone())
        })
    };
    fleet.flood(true);
    let id = proposed();
    order(&cluster, &format!("acknowledge {id}"));
    order(&cluster, &format!("confirm {id}"));
    until_in_force_at(&cluster, 0, &["one"]);
    // A script is told whom a wider release bares, and is not asked.
    let around = format!("{}/24", std::net::Ipv4Addr::from_bits(VICTIM.to_bits() & !0xff));
    let released =
        floodwatch(cluster.path(""), &format!("release {around} --config admin.toml")).output().unwrap();
    assert!(released.status.success() && String::from_utf8_lossy(&released.stderr).contains(&id.to_string()));
    until_in_force_at(&cluster, 0, &[]);
    fleet.flood(false);
    wait_for("its end", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().unwrap().json::<AttackPage>();
        open.is_ok_and(|page| page.attacks.is_empty())
    });

    let DiversionPage { past, orders, .. } = page(&cluster, 1, &format!("?attack={id}"));
    let kinds: Vec<_> = orders.iter().map(|order| order.kind).collect();
    assert_eq!(kinds, [OrderKind::Acknowledge, OrderKind::Confirm, OrderKind::Release]);
    assert_eq!(past[0].by.as_ref(), Some(&orders[1].by));
    assert_eq!(past[0].reason, Some(format!("released by {} (order 3)", orders[2].by)));
    assert!(order(&cluster, &format!("diversions --attack {id}")).contains("blackhole  withdrawn"));
    fleet.flood(true);
    assert_ne!(proposed(), id);
}

#[test]
fn an_order_that_is_sent_to_every_server_counts_once_and_a_bad_one_not_at_all() {
    let cluster = Cluster::write("https").started();
    let post = |server, body: &Value| cluster.admin(server, "/v1/admin/orders").json(body).send().unwrap();
    let good = json!({"kind": "divert", "prefix": PREFIX, "key": "a"});
    let given = SERVERS.map(|server| eventually("an order", || post(server, &good).json::<Order>().ok()).id);
    assert!(given.eq([1, 1, 1]));
    for (body, status) in [
        (json!({"kind": "divert"}), 400),
        (json!({"kind": "divert", "prefix": "0.0.0.0/0"}), 400),
        (json!({"kind": "divert", "prefix": "192.0.2.1/24"}), 400),
        (json!({"kind": "filter", "prefix": PREFIX}), 400),
        (json!({"kind": "filter", "prefix": PREFIX, "rule": "discard adaptive"}), 400),
        (json!({"kind": "filter", "prefix": PREFIX, "rule": "limit udp to 8 bit/s"}), 400),
        (json!({"kind": "filter", "prefix": PREFIX, "rule": "discard udp from 2001:db8::/32"}), 400),
        (json!({"kind": "divert", "prefix": PREFIX, "rule": "discard udp"}), 400),
        (json!({"kind": "pause", "prefix": PREFIX}), 400),
        (json!({"kind": "pause", "note": "a\nb"}), 400),
        (json!({"kind": "pause", "for": 5}), 400),
        (json!({"kind": "confirm", "attack": "r0-9-1"}), 404),
    ] {
        assert_eq!(post(0, &body).status(), status, "{body}");
    }
    let token = cluster.deployment.reader_file().token.unwrap();
    let by_a_reader =
        cluster.http.post(cluster.url(0, "/v1/admin/orders")).bearer_auth(token.expose()).json(&good);
    assert_eq!(by_a_reader.send().unwrap().status(), 403);
    let all: OrderPage =
        eventually("the orders", || cluster.get(1, "/v1/orders?all=true").send().ok()?.json().ok());
    assert_eq!(all.orders.len(), 1);
}

#[test]
fn an_attack_lists_the_orders_that_stood_when_it_began() {
    let cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    order(&cluster, "release --all");
    order(&cluster, "resume");
    order(&cluster, "release --all");
    fleet.flood(true);
    let id = eventually("an attack", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().ok()?.json::<AttackPage>().ok()?;
        // One with no victim ends as soon as the victim is named.
        Some(open.attacks.iter().find(|attack| attack.victim.is_some())?.id.clone())
    });
    order(&cluster, "resume");
    let orders = page(&cluster, 0, &format!("?attack={id}")).orders;
    assert!(orders.iter().map(|order| order.id).collect::<Vec<_>>().ends_with(&[3, 4]), "{orders:?}");
}

#[test]
fn the_routes_of_a_dead_controller_are_listed_after_every_server_has_restarted() {
    let mut cluster = Cluster::write("https").started();
    let one = controller(&cluster, "one", "");
    order(&cluster, &format!("divert {PREFIX}"));
    SERVERS.for_each(|server| until_in_force_at(&cluster, server, &["one"]));
    drop(one);
    for server in SERVERS {
        let file = cluster.path(&format!("data/s{server}/controllers.json"));
        // An earlier report has the prefix too, while it is being sent.
        wait_for("the reports to be saved", || {
            fs::read_to_string(&file).is_ok_and(|saved| saved.contains("\"announced\""))
        });
        cluster.kill(server);
    }
    SERVERS.for_each(|server| cluster.restart(server));
    for server in SERVERS {
        let DiversionPage { controllers, diversions, .. } = page(&cluster, server, "");
        assert!(controllers.iter().map(|own| (own.name.as_str(), own.up)).eq([("one", false)]));
        assert!(diversions.iter().map(|own| own.prefix.to_string()).eq([PREFIX]));
    }

    order(&cluster, "diversions --forget one");
    SERVERS.for_each(|server| cluster.kill(server));
    SERVERS.for_each(|server| cluster.restart(server));
    SERVERS.for_each(|server| assert_eq!(page(&cluster, server, "").controllers, []));
}

#[test]
fn the_command_lists_a_dead_controllers_routes_that_its_first_server_has_missed() {
    let mut cluster = Cluster::write("https").started();
    cluster.kill(0);
    let one = controller(&cluster, "one", "");
    order(&cluster, &format!("divert {PREFIX}"));
    until_in_force_at(&cluster, 1, &["one"]);
    drop(one);
    cluster.restart(0);
    for _ in 0..10 {
        let listed: DiversionPage = serde_json::from_str(&order(&cluster, "diversions --json")).unwrap();
        assert!(listed.diversions.iter().map(|own| own.prefix.to_string()).eq([PREFIX]));
    }
}

#[test]
fn an_order_does_not_wait_for_a_server_that_hangs() {
    let mut cluster = Cluster::running();
    cluster.kill(0);
    let hung = eventually("its port", || TcpListener::bind(cluster.api_address(0)).ok());
    order(&cluster, "release --all --json");
    hung.set_nonblocking(true).unwrap();
    let asked = hung.incoming().map_while(Result::ok).map(|stream| io::read_to_string(stream).unwrap());
    let asked: Vec<_> = asked.collect();
    assert!(!asked.iter().any(|request| request.starts_with("POST")), "{asked:?}");
}

#[test]
fn a_server_comes_to_list_a_controller_that_came_and_died_while_it_was_down() {
    let mut cluster = Cluster::write("https").started();
    cluster.kill(0);
    let one = controller(&cluster, "one", "");
    order(&cluster, &format!("divert {PREFIX}"));
    until_in_force_at(&cluster, 1, &["one"]);
    drop(one);
    cluster.restart(0);
    until_in_force_at(&cluster, 0, &["one"]);
    assert!(!page(&cluster, 0, "").controllers[0].up);
}

#[test]
fn a_release_is_previewed_against_every_route_of_a_list_that_came_in_parts() {
    let cluster = Cluster::write("http").started();
    let row = |number: u32| {
        let prefix = format!("{}/24", std::net::Ipv4Addr::from_bits((10 << 24) + (number << 8)));
        json!({"number": number, "diversion":
            {"prefix": prefix, "action": "divert", "state": "announced", "controller": "c", "attacks": []}})
    };
    for part in 0..2_u32 {
        let rows = Vec::from_iter((part * 20_000..).take(20_000).map(row));
        let changes =
            json!({"after": part.checked_sub(1), "rows": rows, "removed": [], "incomplete": part == 0});
        let report = json!({"outputs": [], "revision": part, "changes": changes});
        assert_eq!(
            cluster.http.put(cluster.url(0, "/v1/controllers/c")).json(&report).send().unwrap().status(),
            204
        );
    }
    let preview: Value = eventually("the preview", || {
        cluster
            .get(0, "/v1/release-preview?prefix=10.0.0.0/8")
            .send()
            .ok()?
            .error_for_status()
            .ok()?
            .json()
            .ok()
    });
    assert_eq!(preview["withdrawn"].as_array().unwrap().len(), 40_000);
}

#[test]
fn a_notification_for_a_customer_that_does_not_exist_is_listed_as_trouble() {
    let cluster = Cluster::write("http").started();
    let _one =
        controller(&cluster, "one", "[notify.n]\nkind = 'syslog'\nsocket = 'log'\ncustomers = ['a & b']");
    wait_for("the trouble", || {
        let outputs = page(&cluster, 2, "").controllers.remove(0).outputs;
        outputs.iter().any(|own| own.error.as_deref() == Some("the prefix list has no customer \"a & b\""))
    });
}

#[test]
fn ordered_routes_name_their_customers_and_a_part_that_is_left_out_says_why() {
    let cluster = Cluster::write("http");
    let listing = |(net, name): (&str, &str)| Listing {
        net: net.parse().unwrap(),
        customer: Some(name.into()),
        guards: Vec::new(),
        limits: Default::default(),
    };
    let listings = [("192.0.2.0/26", "acme"), ("192.0.2.64/26", "bank")].map(listing);
    cluster.edit_cluster(|file| file.prefixes = PrefixList::new(listings.into()).unwrap().into());
    let cluster = cluster.started();
    let _one = controller(&cluster, "one", "never = ['192.0.2.128/25']");
    for prefix in [PREFIX, "192.0.2.77"] {
        let order = json!({"kind": "divert", "prefix": prefix, "key": "k"});
        wait_for("the order", || {
            cluster.admin(0, "/v1/admin/orders").json(&order).send().unwrap().status() == 200
        });
    }
    let page =
        eventually("both routes", || Some(page(&cluster, 2, "")).filter(|it| it.diversions.len() == 2));
    let rows =
        Vec::from_iter(page.diversions.iter().map(|it| json!([it.prefix, it.customer, it.other_customers])));
    assert_eq!(rows, [json!(["192.0.2.0/25", "acme", ["bank"]]), json!(["192.0.2.77/32", "bank", []])]);
    let refused = Vec::from_iter(page.waiting.iter().map(|it| json!([it.prefix, it.reason])));
    assert_eq!(refused, [json!(["192.0.2.128/25", "it is on the never list"])]);
}

#[test]
fn a_release_is_not_about_an_attack_that_was_recorded_after_its_preview() {
    let cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    let up_to = |request: reqwest::blocking::RequestBuilder| {
        request.send().ok()?.json::<Value>().ok()?.get("up_to").cloned()
    };
    let preview = || up_to(cluster.get(0, &format!("/v1/release-preview?prefix={VICTIM}")));
    let before = eventually("a preview", preview);
    fleet.flood(true);
    let began = eventually("the attack", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().ok()?.json::<AttackPage>().ok()?;
        Some(open.attacks.iter().find(|attack| attack.victim.is_some())?.id.seq)
    });
    let after = eventually("its preview", || preview().filter(|shown| shown["r0"].as_u64() >= Some(began)));
    assert!(before["r0"].as_u64() < Some(began), "{before} is from before verdict {began}");
    let (none, zero) = (json!({}), json!(0));
    let first = before.get("r0").unwrap_or(&zero);
    for (key, shown, seq) in
        [("none", &none, &zero), ("before", &before, first), ("after", &after, &after["r0"])]
    {
        let order = json!({"kind": "release", "prefix": VICTIM.to_string(), "key": key, "up_to": shown});
        assert_eq!(
            eventually("the order", || up_to(cluster.admin(0, "/v1/admin/orders").json(&order)))["r0"],
            *seq
        );
    }
}

#[test]
fn a_confirmation_approves_all_that_only_another_server_has_heard_proposed() {
    let cluster = Cluster::write("https").started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    fleet.flood(true);
    let token = cluster.deployment.admin_file().token.unwrap();
    // On a busy machine the other server's answer may come too late for one try.
    eventually("an approval of 250 proposals", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().ok()?.json::<AttackPage>().ok()?;
        let id = &open.attacks.first()?.id;
        let row = |host| {
            json!({"prefix": format!("192.0.2.{host}/32"), "action": "divert", "state": "proposed",
                "controller": "one", "attacks": [id]})
        };
        let report = json!({"outputs": [], "revision": 1, "diversions": Vec::from_iter((0..250).map(row))});
        cluster
            .http
            .put(cluster.url(1, "/v1/controllers/one"))
            .bearer_auth(token.expose())
            .json(&report)
            .send()
            .ok()?;
        let given =
            cluster.admin(0, "/v1/admin/orders").json(&json!({"kind": "confirm", "attack": id})).send();
        given.ok()?.json::<Order>().ok()?.approves.filter(|approval| approval.proposals.len() == 250)
    });
}

#[test]
fn an_attack_lists_its_proposal_though_that_route_is_in_force_for_another() {
    let cluster = Cluster::write("http").started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    fleet.flood(true);
    let id = eventually("an attack", || {
        let open = cluster.get(0, "/v1/attacks?open=true").send().ok()?.json::<AttackPage>().ok()?;
        Some(open.attacks.iter().find(|attack| attack.victim.is_some())?.id.to_string())
    });
    let rows = [("announced", "r9-1-1"), ("proposed", &id)].map(|(state, attack)| {
        json!({"prefix": PREFIX, "action": "divert", "state": state, "controller": "one", "attacks": [attack]})
    });
    let report = json!({"outputs": [], "revision": 1, "diversions": rows});
    assert_eq!(
        cluster.http.put(cluster.url(0, "/v1/controllers/one")).json(&report).send().unwrap().status(),
        204
    );
    assert_eq!(
        [format!("?attack={id}"), String::new()].map(|query| page(&cluster, 0, &query).waiting.len()),
        [1, 0]
    );
}
