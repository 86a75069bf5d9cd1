//! Records in the ledger the routes that controllers have withdrawn and the orders that have left the state, and reads
//! them back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::Attack;
use floodwatch_model::mitigation::{Action, Diversion, DiversionState};
use floodwatch_model::time::UnixMs;
use floodwatch_record::{PastAction, PastActions, PastOrder};
use ipnet::IpNet;
use smol_str::SmolStr;
use tokio::time::sleep;

use super::Api;
use super::controllers::Heard;
use super::error::Answer;

/// Some 200 routes. A verdict may wait for the sync of one such entry.
const ENTRY_BYTES: usize = 64 << 10;
const ROUTES_AT_ONCE: usize = 512;
const IDLE_PAUSE: Duration = Duration::from_millis(500);
/// So a campaign's withdrawals take at most every second tick's slot.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
/// Twice the routes that a controller's list can hold.
const MOST_UNRECORDED: usize = 400_000;

/// What tells one withdrawal from another, the oldest first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Withdrawal {
    at: UnixMs,
    since: Option<UnixMs>,
    prefix: IpNet,
    action: Action,
    rule: Option<String>,
    controller: SmolStr,
    output: Option<SmolStr>,
}

impl Withdrawal {
    fn of(route: &Diversion) -> Option<Self> {
        Some(Self {
            at: route.withdrawn_ms.filter(|_| route.state == DiversionState::Withdrawn)?,
            since: route.since_ms,
            prefix: route.prefix,
            action: route.action,
            rule: route.rule.clone(),
            controller: route.controller.clone(),
            output: route.output.clone(),
        })
    }
}

/// One controller's withdrawn routes that the ledger may lack. They stay here after its list has dropped them.
#[derive(Default)]
pub struct Unrecorded(BTreeMap<Withdrawal, Arc<Diversion>>);

impl Unrecorded {
    pub fn add<'a>(&mut self, routes: impl Iterator<Item = &'a Arc<Diversion>>) {
        self.0.extend(routes.filter_map(|route| Some((Withdrawal::of(route)?, route.clone()))));
        while self.0.len() > MOST_UNRECORDED {
            self.0.pop_first();
        }
    }
}

impl Api {
    /// The withdrawn routes that were for the attack, recorded or not, the oldest first. They are stamped.
    pub(super) async fn past_routes(
        &self,
        attack: &Attack,
        heard: &BTreeMap<String, Heard>,
    ) -> Answer<Vec<Arc<Diversion>>> {
        // A route is taken from here only once the store has it, so this must be read first.
        let mut routes = Vec::new();
        for heard in heard.values() {
            routes.extend(heard.unrecorded.lock().0.values().filter(|route| was_for(route, attack)).cloned());
        }
        let (sought, history) = (attack.clone(), self.revisions.prefix_history());
        routes.iter_mut().for_each(|route| history.stamp(route));
        for action in self.stored(move |store| store.past_of(&sought, sought.ended_ms)).await? {
            if let PastAction::Route(mut route) = action
                && was_for(&route, attack)
            {
                history.stamp_if_known(&mut route);
                routes.push(route);
            }
        }
        let once = routes.into_iter().filter_map(|route| Some((Withdrawal::of(&route)?, route)));
        Ok(BTreeMap::from_iter(once).into_values().collect())
    }

    /// Every route, withdrawn or not, that may have been sent for one of these attacks or has touched those prefixes `since`
    /// then, and others. Some come twice. The last of the attacks must be the first that was recorded. The routes are stamped.
    pub(super) async fn routes_around(
        &self,
        attacks: Arc<[Attack]>,
        mut prefixes: Vec<IpNet>,
        since: UnixMs,
    ) -> Answer<Vec<Arc<Diversion>>> {
        let (heard, sought) = (self.controllers.heard.lock().clone(), attacks.clone());
        let history = self.revisions.prefix_history();
        // A route is taken from the unrecorded ones only once the store has it, so they must be read first.
        let present = self.compute(move || {
            prefixes.extend(sought.iter().filter_map(|it| it.victim));
            let victims = IpNet::aggregate(&prefixes);
            let touches = |route: &&Arc<Diversion>| {
                let place = victims.partition_point(|victim| victim.network() < route.prefix.network());
                let mut near = victims[place.saturating_sub(1)..].iter().take(2);
                near.any(|victim| victim.contains(&route.prefix) || route.prefix.contains(victim))
            };
            let mut routes = Vec::new();
            for heard in heard.values() {
                routes.extend(heard.unrecorded.lock().0.values().filter(touches).cloned());
                routes.extend(heard.list.rows().map(|row| &row.diversion).filter(touches).cloned());
            }
            routes.iter_mut().for_each(|route| history.stamp(route));
            (routes, history, victims)
        });
        let (mut routes, history, victims) = present.await?;
        self.stored(move |store| {
            for action in store.past_around(&attacks, &victims, since)? {
                if let PastAction::Route(mut route) = action {
                    history.stamp_if_known(&mut route);
                    routes.push(route);
                }
            }
            Ok(routes)
        })
        .await
    }

    /// Each order that has left the state and may bear on the attack up to that time, and a few others.
    pub(super) async fn past_orders(&self, attack: &Attack, until: Option<UnixMs>) -> Answer<Vec<PastOrder>> {
        let (up_to, mut actions) =
            self.call(|node, _| (node.past_recorded_up_to(), node.retired_orders())).await?;
        self.stored_up_to(up_to).await?;
        let sought = attack.clone();
        actions.extend(self.stored(move |store| store.past_of(&sought, until)).await?);
        let order = |action| if let PastAction::Order(past) = action { Some(*past) } else { None };
        Ok(actions.into_iter().filter_map(order).collect())
    }
}

/// A route that a person ordered names no attack, and counts for those that it met.
pub(super) fn was_for(done: &Diversion, attack: &Attack) -> bool {
    let covers =
        attack.victim.is_some_and(|victim| done.prefix.contains(&victim) || victim.contains(&done.prefix));
    let met = done.withdrawn_ms.is_none_or(|withdrawn| withdrawn >= attack.began_ms)
        && attack.ended_ms.is_none_or(|ended| done.since_ms.is_some_and(|since| since <= ended));
    done.attacks.contains(&attack.id) || (covers && met)
}

pub(super) async fn keep_recording(api: Arc<Api>) {
    loop {
        // A failure is that of the disk or the node, which others report.
        let is_busy = record_some(&api).await.unwrap_or(false);
        sleep(if is_busy { BUSY_PAUSE } else { IDLE_PAUSE }).await;
    }
}

/// Returns whether any action was waiting.
async fn record_some(api: &Api) -> Answer<bool> {
    let (up_to, mut actions) =
        api.call(|node, _| (node.past_recorded_up_to(), node.retired_orders())).await?;
    // A report that may come from a revoked token leaves no lasting trace.
    let heard = api.controllers.heard.lock().clone().into_values().filter(|heard| heard.doubtful.is_none());
    let waiting = Vec::from_iter(heard.map(|heard| heard.unrecorded).filter(|own| !own.lock().0.is_empty()));
    if waiting.is_empty() && actions.is_empty() {
        return Ok(false);
    }
    for unrecorded in waiting {
        api.stored_up_to(up_to).await?;
        let mut oldest = BTreeMap::from_iter(
            unrecorded.lock().0.iter().take(ROUTES_AT_ONCE).map(|(key, route)| (key.clone(), route.clone())),
        );
        let times = Vec::from_iter(oldest.keys().map(|key| key.at));
        for recorded in api.stored(move |store| store.past_that_ended_at(&times)).await? {
            if let PastAction::Route(route) = recorded
                && let Some(key) = Withdrawal::of(&route)
            {
                oldest.remove(&key);
                unrecorded.lock().0.remove(&key);
            }
        }
        let history = api.revisions.prefix_history();
        oldest.values_mut().for_each(|route| history.stamp(route));
        actions.extend(oldest.into_values().map(PastAction::Route));
    }
    let mut batch = PastActions::default();
    for action in actions {
        if batch.bytes() >= ENTRY_BYTES {
            break;
        }
        batch.push(&action);
    }
    if batch.count() > 0 {
        api.call(move |node, _| node.record_past(batch, up_to)).await?;
    }
    Ok(true)
}
