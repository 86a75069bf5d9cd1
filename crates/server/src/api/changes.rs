//! Who has changed the configuration, and how. It is read from the log itself.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwatch_model::listed::{ChangePage, ListedChange};
use floodwatch_record::{ConfigChange, ConfigVersion, Entry};
use floodwatch_store::{Store, StoreError};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::access::Permit;
use super::error::{Answer, Refusal};

const PAGE_CHANGES: usize = 200;
/// The log has no index of changes, so a page ends after this much searching, even if it is empty.
const SEARCH_TIME: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The `next` of the page before.
    from: Option<u64>,
}

/// The changes of the configuration, newest first
#[utoipa::path(get, path = "/v1/admin/changes", operation_id = "changes", params(Selection),
    security(("admin" = [])), responses(
        (status = 200, description = "A page", body = ChangePage),
        (status = 503, description = "This server has no quorum, or lacks that part of the history", body = Refusal),
    ))]
pub async fn list(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<ChangePage>> {
    let (Query(Selection { from }), feed) = (query?, api.confirmed_read().await?);
    permit.caller_in(&feed).await?;
    let head = feed.last_slot();
    api.stored_up_to(head).await?;
    let last = from.map_or(head, |from| from.min(head));
    api.archive.read(move |store| page(store, last)).await.map(Json).map_err(Refusal::unavailable)
}

/// Reads backwards from the slot `last`.
fn page(store: &Store, mut last: u64) -> Result<ChangePage, StoreError> {
    let (mut changes, began) = (Vec::new(), Instant::now());
    while last > 0 && changes.len() < PAGE_CHANGES && began.elapsed() < SEARCH_TIME {
        if let Some(lost) = store.lost().iter().find(|gap| (gap.first..=gap.last.number).contains(&last)) {
            last = lost.first - 1;
            continue;
        }
        let slots = store.load(1..=last);
        last = slots.first().ok_or(StoreError::Incomplete)?.number() - 1;
        let entries = slots.iter().flat_map(|slot| slot.entries().iter().map(|entry| (slot.number(), entry)));
        for (slot, entry) in entries.rev() {
            if let Some((ConfigVersion { number, revision, changes: made, .. }, at_ms)) =
                Entry::decode(entry).map_err(|_| StoreError::UnreadableSlot(slot))?.version()
            {
                let listed = |ConfigChange { by, summary }| ListedChange {
                    version: number,
                    revision: revision.number,
                    at_ms,
                    by,
                    changes: summary,
                };
                changes.extend(made.into_iter().rev().map(listed));
            }
        }
    }
    Ok(ChangePage { changes, next: (last > 0).then_some(last) })
}
