//! Carries the history of each moving region to its new zone, with the caller's token. `floodwatch apply` asks for that.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::request::Parts;
use floodwatch_model::names::RegionName;
use floodwatch_model::view::{MoveStage, MoveView};
use floodwatch_model::wire::runs::encoded_len;
use floodwatch_record::{Copied, Delivery};
use floodwatch_server::shared::{Answer, Refusal, TRANSFER_PATH};
use floodwatch_tables::Blob;
use tokio::time::Instant;

use super::Hub;
use crate::merge::Pending;
use crate::zone::Request;

/// An alarm in the new zone may wait for a slot of this size. A larger verdict goes alone.
const DELIVERY_BYTES: usize = 128 << 10;
const ANSWER_AFTER: Duration = Duration::from_secs(2);

pub async fn advance(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Json<Vec<MoveView>>> {
    let (reading, mut moves) = (hub.read(&hub.all_zones()).await, Vec::new());
    for pending in reading.view.pending_moves() {
        let (region, number) = (pending.delivery.region.clone(), pending.delivery.of.number);
        let to = hub.zones[pending.to].name.clone();
        let stage = if reading.is_fresh[pending.to] {
            hub.carry(&parts, pending).await?
        } else {
            MoveStage::Unreached
        };
        moves.push(MoveView { region, number, to, stage });
    }
    Ok(Json(moves))
}

impl Hub {
    async fn carry(
        &self,
        parts: &Parts,
        Pending { to, from, mut copied, seq, delivery }: Pending,
    ) -> Answer<MoveStage> {
        let (began, region) = (Instant::now(), &delivery.region);
        while began.elapsed() < ANSWER_AFTER {
            let verdicts =
                if copied < seq { self.page_after(from, region, copied).await? } else { Vec::new() };
            let body = Blob::encode(&Delivery { verdicts, ..delivery.clone() }).bytes().clone();
            let request = Request { path: TRANSFER_PATH.into(), ..Request::of_caller(parts, body) };
            let reply = self.change_one(parts, to, request).await?;
            let is_heard = reply.json().ok_or_else(|| Refusal::new(reply.status, reply.complaint()))?;
            let feed = self.read(&[to]).await.feed(to);
            if !feed.is_sealed(region) {
                return Ok(MoveStage::Arrived);
            }
            copied = feed.head(region);
            if copied >= seq && delivery.end.is_none() {
                return Ok(if is_heard { MoveStage::Ready } else { MoveStage::Unheard });
            }
        }
        Ok(MoveStage::Copying)
    }

    async fn page_after(&self, zone: usize, region: &RegionName, after: u64) -> Answer<Vec<Copied>> {
        let own = region.clone();
        let page = self.zones[zone]
            .archive
            .read(move |store| store.verdicts_as(&own, after, usize::MAX, |it| Copied(it.clone())));
        let unread =
            |why| Refusal::unavailable(format!("cannot read the verdicts of {region} after {after}: {why}"));
        let (mut page, mut bytes) = (page.await.map_err(unread)?, 0);
        page.retain(|copied| {
            bytes += encoded_len(copied);
            bytes <= DELIVERY_BYTES || copied.0.seq == after + 1
        });
        Ok(page)
    }
}
