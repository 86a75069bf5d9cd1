//! What links may do with messages, knowing nothing of their kinds.

use floodwatch_model::verdict::Ruling;
use floodwatch_node::{Backlog, Message};
use proptest::prelude::*;

use crate::cluster::{A, Cluster};
use crate::judge::{flood, net};

fn encode(message: &Message) -> Vec<u8> {
    postcard::to_stdvec(message).unwrap()
}

/// All that the servers say in half a second, while 200 attacks begin.
fn chatter() -> Vec<Message> {
    let mut cluster = Cluster::calm();
    cluster.tap = Some(Vec::new());
    let (now, victim) = (cluster.time(), |k| net(&format!("10.0.0.{k}/32")));
    cluster.hosts[0].judge.floods = (0..200).map(|k| (victim(k), flood(1000, now))).collect();
    cluster.flood(3, A, 100_000);
    cluster.find(3, "e1", Some(Ruling::Attack));
    cluster.run(500);
    cluster.tap.unwrap()
}

#[test]
fn in_a_backlog_only_the_newest_news_stays_and_all_else_goes_ahead() {
    let (messages, mut backlog) = (chatter(), Backlog::default());
    for message in &messages {
        assert_eq!(backlog.offer(encode(message)).is_none(), message.may_wait());
    }
    let news: Vec<_> = messages.iter().filter(|message| message.may_wait()).map(encode).collect();
    let kept: Vec<_> = std::iter::from_fn(|| backlog.pop()).collect();
    assert!(!kept.is_empty() && kept.len() < news.len() / 2 && news.ends_with(&kept));
}

#[test]
fn an_order_is_never_repeated() {
    let mut cluster = Cluster::calm();
    cluster.tap = Some(Vec::new());
    let now = cluster.now(1);
    cluster.hosts[1].node.relearn(now, &"w1".parse().unwrap(), false).unwrap();
    cluster.run(200);
    assert_eq!(
        cluster.tap.unwrap().iter().filter(|message| !message.may_repeat()).count(),
        crate::cluster::JUDGES.len()
    );
}

proptest! {
    #[test]
    fn no_bytes_make_a_backlog_or_a_cursor_panic(bytes in any::<Vec<u8>>()) {
        let mut backlog = Backlog::default();
        let went_ahead = backlog.offer(bytes.clone());
        prop_assert_eq!(went_ahead.or(backlog.pop()), Some(bytes.clone()));
        prop_assert!(String::from_utf8_lossy(&bytes).parse::<floodwatch_node::Cursor>().is_err());
    }
}
