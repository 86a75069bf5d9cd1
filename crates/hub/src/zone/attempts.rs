//! Attempts to reach a server. TCP resends a lost SYN only after a second or more, so one attempt at a time would notice
//! the end of a cut that much later.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

const GAP: Duration = Duration::from_millis(200);

/// Each attempt must give up by itself, which bounds their number.
pub struct Attempts<T, E> {
    under_way: JoinSet<Result<T, E>>,
    gap: Duration,
}

impl<T, E> Default for Attempts<T, E> {
    fn default() -> Self {
        Self { under_way: JoinSet::new(), gap: Duration::MAX }
    }
}

impl<T: Send + 'static, E: Send + 'static> Attempts<T, E> {
    /// Until one succeeds, no attempt waits for the last to end.
    pub fn overlap(&mut self) {
        self.gap = GAP;
    }

    /// The next outcome. After a success the other attempts are dropped, and after a failure they go on.
    pub async fn next<F>(&mut self, begin: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        loop {
            self.under_way.spawn(begin());
            if let Ok(Some(outcome)) = timeout(self.gap, self.under_way.join_next()).await {
                return outcome.expect("a panic aborts").inspect(|_| *self = Self::default());
            }
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn the_end_of_a_cut_is_noticed_within_a_gap_and_a_pause_however_slow_the_handshake() {
    use tokio::time::{Instant, sleep};

    let [pause, handshake, patience] = [100, 660, 2000].map(Duration::from_millis);
    for cut_ms in (3000..9000).step_by(70) {
        let (healed, mut attempts) = (Instant::now() + Duration::from_millis(cut_ms), Attempts::default());
        let connect = || async move {
            let is_heard = Instant::now() >= healed;
            sleep(if is_heard { handshake } else { patience }).await;
            is_heard.then_some(()).ok_or(())
        };
        while attempts.next(connect).await.is_err() {
            assert!(attempts.under_way.len() <= 20);
            attempts.overlap();
            sleep(pause).await;
        }
        assert!(healed.elapsed() <= GAP + 2 * pause + handshake, "{cut_ms}");
        assert!(attempts.under_way.is_empty());
    }
}
