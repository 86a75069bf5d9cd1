//! Slow and stalled clients cost the others nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::cluster::Cluster;

/// Returns once the answer has begun with that status.
fn begin(cluster: &Cluster, request: &str, headers: &str, status: u16) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.api_address(0)).unwrap();
    write!(socket, "{request} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n{headers}\r\n").unwrap();
    let mut head = [0; 12];
    socket.read_exact(&mut head).unwrap();
    assert_eq!(String::from_utf8_lossy(&head), format!("HTTP/1.1 {status}"));
    socket
}

fn rest_of(mut socket: TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).unwrap();
    text
}

fn report(routes: usize) -> Value {
    let row = |k: usize| {
        json!({"prefix": format!("10.{}.{}.0/24", k >> 8, k & 255), "action": "divert", "state": "announced",
            "controller": "k", "attacks": []})
    };
    json!({"revision": 1, "outputs": [], "diversions": Vec::from_iter((0..routes).map(row))})
}

fn send_report(cluster: &Cluster, routes: usize) {
    let request = cluster.http.put(cluster.url(0, "/v1/controllers/k")).json(&report(routes));
    assert_eq!(request.send().unwrap().status(), 204);
}

#[test]
fn forty_readers_of_a_long_list_all_get_it_and_close_no_stream() {
    let cluster = Cluster::running();
    send_report(&cluster, 16_000);
    let _stream = begin(&cluster, "GET /v1/stream", &format!("cookie: {}\r\n", "x".repeat(3000)), 200);
    let readers =
        Vec::from_iter((0..40).map(|_| begin(&cluster, "GET /v1/diversions?orders=false", "", 200)));
    assert_eq!(cluster.metric(0, r#"connections_refused_total{port="api"}"#), 0.0);
    assert!(readers.into_iter().map(rest_of).all(|text| text.len() > 3 << 20 && text.ends_with("]}")));
}

#[test]
fn a_report_does_not_wait_for_those_that_have_stalled() {
    let (cluster, body) = (Cluster::running(), report(0).to_string());
    // The server says 100 once it reads the body.
    let headers = format!("expect: 100-continue\r\ncontent-length: {}\r\n", body.len());
    let stall = |k| begin(&cluster, &format!("PUT /v1/controllers/far{k}"), &headers, 100);
    let stalled = Vec::from_iter((0..8).map(stall));
    send_report(&cluster, 1);
    for mut socket in stalled {
        socket.write_all(body.as_bytes()).unwrap();
        assert!(rest_of(socket).contains("HTTP/1.1 204"));
    }
}
