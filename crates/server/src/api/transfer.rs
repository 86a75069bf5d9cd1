//! Takes the history of a region that is moving here. A hub brings it, with an administrator's token.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use floodwatch_ledger::MAX_BATCH;
use floodwatch_record::Delivery;
use floodwatch_tables::Blob;
use tokio::time::{sleep, timeout};

use super::Api;
use super::access::{Permit, large_body};
use super::error::{Answer, Refusal};

pub const PATH: &str = "/v1/replica/transfer";
const COMMIT_WAIT: Duration = Duration::from_secs(3);
const COMMIT_POLL: Duration = Duration::from_millis(10);

/// It answers once the log has all of it that it can use, and says whether the region is heard.
pub async fn take(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<Json<bool>> {
    let delivery: Delivery = Blob::from(large_body(body, 2 * MAX_BATCH).await?)
        .decode()
        .map_err(|why| Refusal::new(StatusCode::BAD_REQUEST, why))?;
    permit.caller_in(&*api.confirmed_read().await?).await?;
    let region = delivery.region.clone();
    api.call(|node, now| node.deliver(now, delivery)).await?;
    let committed = async {
        while api.call(|node, _| node.is_delivering()).await? {
            sleep(COMMIT_POLL).await;
        }
        api.call(move |node, now| Json(node.hears(now, &region))).await
    };
    timeout(COMMIT_WAIT, committed)
        .await
        .map_err(|_| Refusal::unavailable("the ledger has not taken it yet"))?
}
