//! TLS, tokens and the identity of peers.

use floodwatch_config::{ServerFile, read_toml};
use floodwatch_model::status::Status;
use reqwest::Method;

use crate::cluster::Cluster;
use crate::fleet::Fleet;

#[test]
fn each_token_opens_only_its_own_doors() {
    let cluster = Cluster::write("https").started();
    let _fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    let [read, admin] =
        [cluster.deployment.reader_file(), cluster.deployment.admin_file()].map(|f| f.token.unwrap());
    let tokens = [None, Some(&read.expose()[1..]), Some(read.expose()), Some(admin.expose())];
    let statuses = |method: Method, path| {
        tokens.map(|token| {
            let request = cluster.http.request(method.clone(), cluster.url(0, path));
            token
                .into_iter()
                .fold(request, |request, token| request.bearer_auth(token))
                .send()
                .unwrap()
                .status()
        })
    };
    for path in ["/", "/healthz", "/readyz", "/openapi.json"] {
        assert_eq!(statuses(Method::GET, path), [200; 4], "{path}");
    }
    for path in [
        "/v1/regions",
        "/v1/regions/r0",
        "/v1/regions/r0/verdicts",
        "/v1/stream",
        "/v1/attacks",
        "/v1/vantages",
        "/v1/cluster",
        "/metrics",
    ] {
        assert_eq!(statuses(Method::GET, path), [401, 401, 200, 200], "{path}");
    }
    assert_eq!(statuses(Method::POST, "/v1/admin/cells/c0/relearn"), [401, 401, 403, 202]);
    assert_eq!(statuses(Method::POST, "/v1/admin/backup"), [401, 401, 403, 200]);
    assert!(cluster.http.get(cluster.url(0, "/healthz").replace("https", "http")).send().is_err());

    let preflight = cluster.http.request(Method::OPTIONS, cluster.url(1, "/v1/stream"));
    let preflight =
        preflight.header("origin", "https://s0.example").header("access-control-request-method", "GET");
    let answer = preflight.send().unwrap().error_for_status().unwrap();
    assert!(answer.headers()["access-control-allow-headers"].to_str().unwrap().contains("authorization"));
}

#[test]
fn a_peer_needs_its_own_certificate_from_this_cluster() {
    let mut cluster = Cluster::write("https").started();
    let identity =
        |cluster: &Cluster, k| read_toml::<ServerFile>(&cluster.file_of(k)).unwrap().tls.unwrap().identity;
    let cases = [
        (identity(&cluster, 1), "its certificate is not that of s2"),
        (identity(&Cluster::write("https"), 2), "invalid peer certificate"),
    ];
    for (identity, refusal) in cases {
        cluster.edit_server(2, |file| file.tls.as_mut().unwrap().identity = identity);
        cluster.restart(2);
        let address = &cluster.deployment.cluster().servers[2].peer;
        cluster.wait_until_logged(0, &format!("no link to s2 at {address}: invalid peer certificate"));
        cluster.wait_until_logged(0, &format!("refused a link from 127.0.0.1: {refusal}"));
        assert_eq!(cluster.metric(0, r#"link_up{peer="s2"}"#), 0.0);
    }
}
