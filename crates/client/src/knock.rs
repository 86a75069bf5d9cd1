//! Finds the end of a cut. TCP resends a lost SYN only after a second or more.
//!
//! A knock is a connection that is closed at once. A server that is only slow accepts the first, so no crowd of readers
//! adds to its load.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

const GAP: Duration = Duration::from_millis(200);

/// Returns when any knock has ended, however it has. The caller sets the time limit.
pub async fn until_answered<F: Future>(knock: impl Fn() -> F) {
    let mut knocks = FuturesUnordered::new();
    loop {
        knocks.push(knock());
        if timeout(GAP, knocks.next()).await.is_ok() {
            return;
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn the_end_of_a_cut_is_found_within_a_gap_and_a_round_trip() {
    use tokio::time::{Instant, sleep};

    for (cut, round_trip) in [(0, 10), (10, 10), (700, 80), (1010, 220), (1500, 600)] {
        let [cut, round_trip] = [cut, round_trip].map(Duration::from_millis);
        let healed = Instant::now() + cut;
        until_answered(|| sleep(if Instant::now() >= healed { round_trip } else { Duration::MAX })).await;
        assert!((round_trip..round_trip + GAP).contains(&healed.elapsed()));
    }
}
