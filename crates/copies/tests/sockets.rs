//! Both ends on loopback. A channel stands for TCP, so that a test can stall it.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use bytes::Bytes;
use floodwatch_copies::{Port, Tcp, merged};
use futures_util::{StreamExt, stream};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::timeout;

/// TCP brings one chunk and stalls, while the server goes on. Gives the bytes that come meanwhile, up to 20.
async fn during_a_stall(reader: IpAddr, patience: Duration) -> Vec<u8> {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let server = socket.local_addr().unwrap();
    let (key, mut copier) = Port::start(socket).open(reader);
    let (tcp, mut body) = mpsc::unbounded_channel::<Result<Bytes, ()>>();
    let body = stream::poll_fn(move |context| body.poll_recv(context));
    let mut merged = std::pin::pin!(merged(body, key, server).await.unwrap());
    let chunk = |k: u8| Bytes::from(vec![k]);
    copier.copy(&chunk(0), Tcp::default());
    tcp.send(Ok(chunk(0))).unwrap();
    let mut got = merged.next().await.unwrap().unwrap().to_vec();
    // The first acknowledgement is in the server's socket already. Each sleep gives its tasks a turn, however long.
    for _ in 0..5 {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    for k in 1..20 {
        copier.copy(&chunk(k), Tcp::default());
        let Ok(bytes) = timeout(patience, merged.next()).await else { break };
        got.extend(bytes.unwrap().unwrap());
    }
    (1..21).for_each(|k| tcp.send(Ok(chunk(k))).unwrap());
    drop(tcp);
    let rest: Vec<_> = merged.map(Result::unwrap).collect().await;
    assert_eq!(
        [got.clone(), rest.concat()].concat(),
        Vec::from_iter(0..21),
        "each byte comes once, in order"
    );
    got
}

#[tokio::test]
async fn a_stream_goes_on_while_tcp_is_stalled() {
    assert_eq!(during_a_stall(Ipv4Addr::LOCALHOST.into(), Duration::from_secs(9)).await.len(), 20);
}

#[tokio::test]
async fn copies_go_to_no_host_but_the_one_that_asked_by_tcp() {
    assert_eq!(during_a_stall([127, 0, 0, 2].into(), Duration::from_millis(50)).await, [0]);
}
