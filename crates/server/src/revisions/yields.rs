//! A server starts no change of its own while another's keeps losing to them.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Until when, for each server that has asked. One whose small change has won thus ends only its own request.
#[derive(Default)]
pub struct Yields(watch::Sender<BTreeMap<ServerName, Instant>>);

impl Yields {
    pub fn grant(&self, to: ServerName, time: Duration) {
        self.0.send_modify(|ends| _ = ends.insert(to, Instant::now() + time));
    }

    pub async fn until_own_turn(&self) {
        let mut ends = self.0.subscribe();
        loop {
            let Some(end) = ends.borrow_and_update().values().max().copied() else { return };
            if end <= Instant::now() || timeout_at(end, ends.changed()).await.is_err() {
                return;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_servers_win_does_not_end_the_turn_of_another() {
    let (yields, began, long) = (Yields::default(), Instant::now(), Duration::from_secs(5));
    yields.grant("s1".parse().unwrap(), long);
    yields.grant("s2".parse().unwrap(), Duration::ZERO);
    yields.until_own_turn().await;
    assert!(began.elapsed() >= long);
}
