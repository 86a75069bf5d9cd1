//! Lists of attacks follow the recorder, which can be behind the verdicts that its server has shown.

use std::time::Duration;

use floodwatch_node::OpenAttacks;
use tokio::sync::watch;
use tokio::time::timeout;

use super::error::{Answer, Refusal};

/// The recorder has a slot within one round, unless it is catching up on a campaign.
const RECORDER_WAIT: Duration = Duration::from_secs(5);

/// The first of the recorder's `lists` that has this slot.
pub(super) async fn list_as_of(
    mut lists: watch::Receiver<Option<OpenAttacks>>,
    slot: u64,
) -> Answer<OpenAttacks> {
    let newest = lists.wait_for(|open| open.as_ref().map_or(slot == 0, |open| open.last_slot() >= slot));
    timeout(RECORDER_WAIT, newest)
        .await
        .map_err(|_| Refusal::unavailable("this server is behind with its attacks: ask another"))?
        .ok()
        .and_then(|open| open.clone())
        .ok_or_else(|| Refusal::unavailable("this server holds no ledger yet: ask another"))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::response::IntoResponse;
    use floodwatch_ledger::{LedgerId, Link};
    use floodwatch_node::Cursor;
    use tokio::time::{Instant, sleep};

    use super::*;

    fn list(number: u64) -> Option<OpenAttacks> {
        let cursor = Cursor::after(LedgerId([7; 16]), Link { number, ..Link::default() });
        Some(OpenAttacks::of(cursor, &Default::default()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_whose_recorder_is_stuck_refuses_and_gives_no_old_list() {
        let ((_recorder, lists), asked) = (watch::channel(list(6)), Instant::now());
        let refusal = list_as_of(lists, 7).await.unwrap_err();
        assert_eq!(asked.elapsed(), RECORDER_WAIT);
        assert!(format!("{refusal:?}").contains("behind with its attacks"), "{refusal:?}");
        assert_eq!(refusal.into_response().status(), StatusCode::SERVICE_UNAVAILABLE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_recorder_is_waited_for() {
        let (recorder, lists) = watch::channel(list(5));
        let catch_up = async {
            for number in [6, 7] {
                sleep(RECORDER_WAIT / 3).await;
                recorder.send_replace(list(number));
            }
        };
        assert_eq!(tokio::join!(list_as_of(lists, 7), catch_up).0.unwrap().last_slot(), 7);
    }
}
