//! Opens a connection soon after a cut heals.
//!
//! The kernel sends a lost SYN again only after a second, and a link would stay down for all of it.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

/// A peer that starts dials this server, which cuts the wait short. So this only matters after a cut.
pub const REDIAL: Duration = Duration::from_millis(100);

/// Starts another attempt every `REDIAL` until one ends, either way. Earlier ones stay open, so that a
/// distant peer has time to answer. The caller bounds the wait, and with it their number.
pub async fn knock<F: Future>(attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(attempt());
        if let Ok(Some(answer)) = timeout(REDIAL, attempts.next()).await {
            return answer;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// How long it takes to get through a network that loses every attempt until it heals.
    async fn time_to_connect(heals_ms: u64, round_trip_ms: u64) -> Duration {
        let began = Instant::now();
        let attempt = || async {
            if began.elapsed() < Duration::from_millis(heals_ms) {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(round_trip_ms)).await;
        };
        timeout(Duration::from_secs(1), knock(attempt)).await.expect("no attempt got through");
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_attempt_is_not_waited_for() {
        assert_eq!(time_to_connect(250, 20).await, Duration::from_millis(320));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_attempt_is_not_given_up() {
        assert_eq!(time_to_connect(0, 550).await, Duration::from_millis(550));
    }
}
