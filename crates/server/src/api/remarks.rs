//! Notes on an attack, and its dismissal. Both are orders, so they last as long as the attack's own entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::expected::ExpectationOffer;
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::remarks::{AttackNote, MOST_NOTES, NotePage, Seen};
use floodwatch_record::Given;

use super::error::{Answer, Refusal};
use super::{Api, profile};

type Id = Result<Path<AttackId>, PathRejection>;

/// The operators' notes on an attack
///
/// An order of the kind `note` adds one.
#[utoipa::path(get, path = "/v1/attacks/{id}/notes", params(("id" = String, Path)), responses(
    (status = 200, description = "The notes", body = NotePage),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch that the list is complete", body = Refusal),
))]
pub async fn notes(State(api): State<Arc<Api>>, id: Id) -> Answer<Json<NotePage>> {
    Ok(Json(NotePage { notes: api.notes_on(&api.attack_by_id(&id?.0).await?).await? }))
}

/// The row of expected traffic that would excuse an attack
///
/// It follows from the attack's profile and peak, and changes nothing. To put it in force, add it at `/v1/admin/expectations`.
#[utoipa::path(get, path = "/v1/attacks/{id}/expectation", params(("id" = String, Path)), responses(
    (status = 200, description = "The row, if one fits", body = ExpectationOffer),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn expectation(State(api): State<Arc<Api>>, id: Id) -> Answer<Json<ExpectationOffer>> {
    let Path(id) = id?;
    let Json(profile) =
        profile::profile(State(api.clone()), Ok(Path(id.clone())), Default::default()).await?;
    Ok(Json(ExpectationOffer::of(&api.attack_by_id(&id).await?, &profile)))
}

/// Why the dismissal would lapse at once, if it would.
fn outgrown(seen: &Seen, attack: &Attack) -> Option<String> {
    let is_other = attack.vectors.iter().any(|vector| !seen.vectors.contains(vector));
    let change = if is_other { "another vector has joined it" } else { "its peak has more than tripled" };
    (!seen.covers(&attack.vectors, attack.peak().sure))
        .then(|| format!("attack {} is not dismissed, since {change}: look at it again", attack.id))
}

impl Api {
    /// Checks an order against its attack, which may have ended, and gives it that one's victim. A dismissal that names no
    /// vectors and peak gets the attack's.
    pub(super) async fn check_against_attack(&self, given: &mut Given) -> Answer<()> {
        let Some(id) = &given.attack else { return Ok(()) };
        let (attack, nonce) = (self.attack_by_id(id).await?, given.nonce);
        let complaint = match given.kind {
            OrderKind::Note => (self.notes_on(&attack).await?.len() >= MOST_NOTES)
                .then(|| format!("attack {id} has {MOST_NOTES} notes, which is the limit")),
            OrderKind::Dismiss => outgrown(given.seen.get_or_insert_with(|| Seen::of(&attack)), &attack),
            _ => None,
        };
        if let Some(why) = complaint
            && self.call(move |node, _| node.orders().with_nonce(nonce).is_none()).await?
        {
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        }
        given.prefix = attack.victim;
        Ok(())
    }

    async fn notes_on(&self, attack: &Attack) -> Answer<Vec<AttackNote>> {
        let id = attack.id.clone();
        let is_own = move |order: &Order| order.kind == OrderKind::Note && order.attack.as_ref() == Some(&id);
        let test = is_own.clone();
        // An order leaves the state for the past, so that is read last.
        let (mut orders, has_retired) = self
            .call(move |node, _| {
                (Vec::from_iter(node.orders().all().filter(test)), node.orders().has_retired())
            })
            .await?;
        if has_retired {
            let past = self.past_orders(attack, Some(attack.began_ms)).await?;
            orders.extend(past.into_iter().map(|past| past.order).filter(is_own));
        }
        let note = |Order { id, by, given_ms, note, .. }| {
            Some((id, AttackNote { by, at_ms: given_ms, text: note? }))
        };
        Ok(BTreeMap::from_iter(orders.into_iter().filter_map(note)).into_values().collect())
    }
}
