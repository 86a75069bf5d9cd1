//! Notifications, against mocks that hold each message to its service's documented limits.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use rustls::pki_types::PrivateKeyDer;
use serde_json::{Value, json};

use crate::harness::{A, B, Bench};
use crate::support::PATIENCE;

/// Each request's path, headers and body.
#[derive(Clone, Default)]
struct Inbox(Arc<Mutex<Vec<(String, HeaderMap, String)>>>);

impl Inbox {
    /// Returns its URL. The path `/hangs` never answers, and `/gone` and `/throttled` refuse as Slack and Teams do.
    fn serve(&self, bench: &Bench) -> String {
        let inbox = self.clone();
        bench.cluster.serve(Router::new().fallback(
            async move |uri: Uri, headers: HeaderMap, body: String| {
                inbox.0.lock().unwrap().push((uri.path().into(), headers, body));
                match uri.path() {
                    "/hangs" => std::future::pending().await,
                    "/gone" => (StatusCode::NOT_FOUND, "no_service"),
                    "/throttled" => (StatusCode::OK, "Microsoft Teams endpoint returned HTTP error 429"),
                    _ => (StatusCode::ACCEPTED, ""),
                }
            },
        ))
    }

    fn json(&self, path: &str) -> Vec<Value> {
        let all = self.0.lock().unwrap();
        all.iter()
            .filter(|request| request.0 == path)
            .map(|request| serde_json::from_str(&request.2).unwrap())
            .collect()
    }
}

fn text(value: &Value, most_chars: usize) -> &str {
    let text = value.as_str().unwrap();
    assert!((1..=most_chars).contains(&text.chars().count()), "{text:?}");
    text
}

#[test]
fn each_service_is_told_of_a_campaign_and_of_an_attack_that_ends_across_a_crash() {
    let (bench, inbox) = (Bench::new(), Inbox::default());
    let (url, syslog) = (inbox.serve(&bench), UdpSocket::bind("127.0.0.1:0").unwrap());
    let customer = "<!channel> \"a\" & *b*";
    bench.cluster.world().customer = Some(customer);
    bench.write("key", "\u{feff}0123456789abcdef0123456789abcdef\r\n");
    bench.write(
        "template",
        r#"{% if event == "began" %}{"who": {{ floods[0].customer }}, "n": {{ count }}}{% endif %}"#,
    );
    bench.write(
        "rules.toml",
        &format!(
            "allow = ['{A}']\ntimeout_s = 3600
            [output.routes]\nkind = 'webhook'\nurl = '{url}/routes'
            [notify.dead]\nkind = 'slack'\nurl = '{url}/hangs'
            [notify.slack]\nkind = 'slack'\nurl = '{url}/slack'\npage_url = 'https://page.test'
            [notify.teams]\nkind = 'teams'\nurl = '{url}/teams'
            [notify.pager]\nkind = 'pagerduty'\nurl = '{url}/pager'\nkey_file = 'key'
            [notify.other]\nkind = 'webhook'\nurl = '{url}/other'\ntemplate_file = 'template'\nheaders.X-Key = 'k'
            [notify.bank]\nkind = 'webhook'\nurl = '{url}/bank'\ncustomers = ['bank']
            [notify.siem]\nkind = 'syslog'\naddress = '{}'",
            syslog.local_addr().unwrap()
        ),
    );
    let controller = bench.controller("state");
    let until_told = |counts: [usize; 3]| {
        bench.until("all are told", || {
            ["/slack", "/teams", "/pager"].map(|path| inbox.json(path).len()) == counts
        });
    };
    bench.cluster.attack("r0", &[B]);
    until_told([1; 3]);
    let hosts = Vec::from_iter((0..200).map(|host| format!("203.0.113.{host}/32")));
    bench.cluster.attack("r1", &Vec::from_iter(hosts.iter().map(String::as_str)));
    until_told([2; 3]);
    assert!(inbox.json("/routes").iter().any(|event| event["event"] == "divert"));
    assert_eq!(inbox.json("/hangs").len(), 1);
    bench.until("that is saved", || {
        let saved: Value = serde_json::from_str(&bench.read("state/notifications")).unwrap_or_default();
        let is_sent = |name: &&str| saved["notifiers"][name]["unsent"] == json!([]);
        saved.to_string().contains("campaign-") && ["slack", "teams", "pager", "other"].iter().all(is_sent)
    });
    drop(controller);
    bench.cluster.clear("r0");
    let _controller = bench.controller("state");
    until_told([3; 3]);

    let slack = inbox.json("/slack");
    let escaped = "syn on 198.51.100.0/24 (&lt;!channel&gt; \"a\" &amp; *b*) in r0, 1.2 Mpps, 500.0 Mbit/s";
    let titles = [
        &format!("Attack: {escaped}"),
        "Campaign: 200 floods on 1 customer",
        &format!("Attack has ended: {escaped}"),
    ];
    assert_eq!(Vec::from_iter(slack.iter().map(|message| text(&message["text"], 3_000))), titles);
    assert_eq!(text(&slack[1]["blocks"][1]["text"]["text"], 3_000).lines().count(), 6);
    assert_eq!(
        slack[0]["blocks"][2]["elements"][0]["text"],
        "<https://page.test/#/attack/r0-2-1|Open in Floodwatch>"
    );

    for message in inbox.json("/teams") {
        let attachment = &message["attachments"][0];
        assert_eq!(
            [&message["type"], &attachment["contentType"]],
            ["message", "application/vnd.microsoft.card.adaptive"]
        );
        assert!(
            attachment["content"]["body"]
                .as_array()
                .unwrap()
                .iter()
                .all(|block| block["type"] == "RichTextBlock")
        );
        assert!(message.to_string().len() < 28_000);
    }

    let pager = inbox.json("/pager");
    assert!(pager.iter().map(|event| &event["event_action"]).eq(["trigger", "trigger", "resolve"]));
    assert!(pager.iter().all(|event| text(&event["routing_key"], 32).len() == 32));
    let keys = Vec::from_iter(pager.iter().map(|event| text(&event["dedup_key"], 255)));
    assert!(keys[0] == keys[2] && keys[0] != keys[1]);
    assert!(text(&pager[0]["payload"]["summary"], 1_024).contains(customer));
    assert_eq!([&pager[0]["payload"]["source"], &pager[0]["payload"]["severity"]], [B, "warning"]);

    assert_eq!(inbox.json("/other"), [json!({"who": customer, "n": 1}), json!({"who": customer, "n": 200})]);
    assert!(inbox.0.lock().unwrap().iter().all(|own| own.1.contains_key("x-key") == (own.0 == "/other")));
    assert!(inbox.json("/bank").is_empty());
    assert_eq!([(); 2].map(|()| json_from(&syslog)["count"].clone()), [1, 200]);
}

#[test]
fn a_flood_that_passes_while_the_controller_is_away_is_told() {
    let (bench, inbox) = (Bench::new(), Inbox::default());
    bench.write("rules.toml", &format!("[notify.a]\nkind = 'webhook'\nurl = '{}/a'", inbox.serve(&bench)));
    let controller = bench.controller("state");
    bench.until("it has saved its place", || bench.read("state/notifications").contains("r0"));
    drop(controller);
    bench.cluster.attack("r0", &[A]);
    bench.cluster.clear("r0");
    let _controller = bench.controller("state");
    bench.until("both are told", || inbox.json("/a").iter().map(|own| &own["event"]).eq(["began", "ended"]));
}

fn json_from(syslog: &UdpSocket) -> Value {
    let mut line = [0; 4_096];
    syslog.set_read_timeout(Some(PATIENCE)).unwrap();
    let length = syslog.recv(&mut line).unwrap();
    serde_json::from_str(str::from_utf8(&line[..length]).unwrap().split_once(" - ").unwrap().1).unwrap()
}

#[test]
fn a_small_unconfirmed_flood_is_told_to_whoever_asks_for_those() {
    let (bench, inbox) = (Bench::new(), Inbox::default());
    let table = format!("kind = 'webhook'\nurl = '{}", inbox.serve(&bench));
    bench.write("rules.toml", &format!("[notify.a]\n{table}/a'\nunconfirmed = true\n[notify.b]\n{table}/b'"));
    bench.cluster.world().past_unconfirmed =
        vec![json!({"victim": A, "region": "r0", "customer": "acme", "began_ms": 1,
        "entrances": [1], "peak_reported_pps": 1, "peak_reported_bps": 8})];
    let _controller = bench.controller("state");
    bench.until("it is told", || inbox.json("/a").len() == 1);
    bench.cluster.world().past_unconfirmed[0]["ended_ms"] = json!(61_001);
    bench.until("its end is told", || inbox.json("/a").len() == 2);
    let end = &inbox.json("/a")[1];
    assert!(
        text(&end["title"], 99).starts_with("Unconfirmed flood has ended")
            && text(&end["lines"][0], 99).contains("1m01s")
    );
    assert!(inbox.json("/b").is_empty());
}

#[test]
fn a_syslog_output_writes_each_attack_and_route_in_json() {
    let (bench, syslog) = (Bench::new(), UdpSocket::bind("127.0.0.1:0").unwrap());
    bench.script("ok", "");
    let outputs = format!(
        "[output.scrub]\nkind = 'command'\nprogram = 'ok'\n[output.siem]\nkind = 'syslog'\nformat = 'json'\naddress = '{}'",
        syslog.local_addr().unwrap()
    );
    bench.write("rules.toml", &format!("allow = ['{A}']\n{outputs}"));
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    let lines = std::iter::repeat_with(|| json_from(&syslog)).filter(|line| line["event"] != "clear");
    let mut lines = Vec::from_iter(lines.take(2));
    lines.sort_by_key(|line| line["event"].to_string());
    assert_eq!([&lines[0]["event"], &lines[0]["victim"], &lines[0]["region"]], ["began", A, "r0"]);
    assert_eq!([&lines[1]["event"], &lines[1]["prefix"], &lines[1]["output"]], ["divert", A, "scrub"]);
}

/// Answers an SMTP client until it quits or asks for TLS, and adds its lines to `heard`.
fn converse(stream: impl Read + Write, heard: &mut String) {
    let (mut stream, mut line, mut is_data) = (BufReader::new(stream), String::new(), false);
    while stream.read_line(&mut line).is_ok_and(|length| length > 0) {
        heard.push_str(&line);
        let answer = match line.split_whitespace().next().unwrap_or_default() {
            _ if is_data => {
                is_data = line != ".\r\n";
                if is_data { "" } else { "250 taken\r\n" }
            }
            "EHLO" => "250-mock\r\n250-STARTTLS\r\n250 AUTH PLAIN\r\n",
            "STARTTLS" => return stream.get_mut().write_all(b"220 go on\r\n").unwrap(),
            "AUTH" => "235 welcome\r\n",
            "DATA" => {
                is_data = true;
                "354 go on\r\n"
            }
            "QUIT" => return drop(stream.get_mut().write_all(b"221 bye\r\n")),
            _ => "250 ok\r\n",
        };
        stream.get_mut().write_all(answer.as_bytes()).unwrap();
        line.clear();
    }
}

#[test]
fn mail_and_its_password_go_only_over_tls_to_a_server_that_is_trusted() {
    let (bench, listener) = (Bench::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    bench.write("ca.pem", &own.cert.pem());
    bench.write("password", "s3cret\n");
    let keys = format!(
        "kind = 'email'\naddress = '{}'\nfrom = 'Floodwatch <fw@example.net>'\nto = ['a@example.net', 'b@example.net']
        username = 'fw'\npassword_file = 'password'",
        listener.local_addr().unwrap()
    );
    bench.write(
        "rules.toml",
        &format!("[notify.stranger]\n{keys}\n[notify.trusted]\n{keys}\nca_file = 'ca.pem'"),
    );
    let key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
    let tls = rustls::ServerConfig::builder_with_provider(floodwatch_daemon::certificate::provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], key);
    let tls = Arc::new(tls.unwrap());
    let server = std::thread::spawn(move || {
        [(); 6].map(|()| {
            let (mut tcp, mut heard) = (listener.accept().unwrap().0, [String::new(), String::new()]);
            tcp.write_all(b"220 mock\r\n").unwrap();
            converse(&tcp, &mut heard[0]);
            converse(
                rustls::StreamOwned::new(rustls::ServerConnection::new(tls.clone()).unwrap(), tcp),
                &mut heard[1],
            );
            heard
        })
    });
    let outcome = bench.run("notify-test --rules rules.toml");
    assert!(
        outcome.code == 1
            && outcome.out.contains("stranger to a@example.net: FAILED")
            && outcome.out.contains("trusted to b@example.net: sent"),
        "{}",
        outcome.out
    );
    let [stranger, _, other, _, began, ended] = server.join().unwrap();
    assert!(stranger[1].is_empty() && began[0].lines().count() == 2 && ended[1].contains("has ended"));
    assert!(other[1].contains("RCPT TO:<a@example.net>"));
    for expected in [
        "AUTH PLAIN AGZ3AHMzY3JldA==",
        "RCPT TO:<b@example.net>",
        "Subject: [TEST] Attack: ntp on 192.0.2.1/32",
        "Message-ID: <",
    ] {
        assert!(began[1].contains(expected), "no {expected:?} in {}", began[1]);
    }
}

#[test]
fn the_test_command_says_what_a_service_answered_and_finds_mistakes_in_the_rules() {
    let bench = Bench::new();
    let url = Inbox::default().serve(&bench);
    let run = |keys: &str| {
        bench.write("rules.toml", &format!("[notify.noc]\n{keys}"));
        bench.run("notify-test --rules rules.toml noc")
    };
    for (kind, path, words) in
        [("slack", "gone", "404 Not Found: no_service"), ("teams", "throttled", "throttling")]
    {
        let outcome = run(&format!("kind = '{kind}'\nurl = '{url}/{path}'"));
        assert!(outcome.code == 1 && outcome.out.contains(words), "{}", outcome.out);
    }
    bench.write("misspelt", "{{ tittle }}");
    bench.write("quoted", r#"{"text": "{{ title }}"}"#);
    let webhook = format!("kind = 'webhook'\nurl = '{url}'\ntemplate_file =");
    for (keys, words) in [
        ("kind = 'slack'", "it needs url"),
        ("kind = 'slack'\ncustomer = 'a'", "unknown field `customer`"),
        ("kind = 'irc'", "unknown variant `irc`"),
        (&format!("{webhook} 'misspelt'"), "undefined"),
        (&format!("{webhook} 'quoted'"), "gives no JSON"),
        ("kind = 'pagerduty'\nkey_file = 'missing'\nurl = 'http://pager.invalid'", "unencrypted"),
        (
            "kind = 'email'\naddress = '127.0.0.1:25'\nfrom = 'nobody'\nto = ['a@example.net']",
            "not a mail address",
        ),
    ] {
        run(keys).assert_refused(words);
    }
}
