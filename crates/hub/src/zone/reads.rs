//! Asks the zone where its ledger ends, for every request that must not be behind. Concurrent requests share a round.
//!
//! Each round asks all members, and the first answer counts. So a dead member or a lost packet costs no time. Rounds go on
//! while nobody asks, which keeps the connections open: a new one takes three round trips.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::clock;
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_server::shared::{Head, replica};
use reqwest::Method;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Zone;
use super::driver::Input;
use super::route::Route;
use crate::merge::{Ticket, View};

const IDLE_ROUND_EVERY: Duration = Duration::from_millis(500);
/// A busy hub starts this many rounds in each round trip, so that no request waits long for one to begin.
const ROUNDS_PER_TRIP: u32 = 8;
const LONGEST_GAP: Duration = Duration::from_millis(30);
pub const MOST_UNANSWERED: usize = 16;
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

/// How the zone's servers have answered.
pub struct Contact {
    answered_at: Vec<Option<Mono>>,
    round_trips: Vec<Duration>,
    /// When each last replied, even with a refusal.
    heard_at: Vec<Option<Mono>>,
}

impl Contact {
    pub fn new(servers: usize) -> Self {
        Self {
            answered_at: vec![None; servers],
            round_trips: vec![Duration::ZERO; servers],
            heard_at: vec![None; servers],
        }
    }

    /// Those with a quorum come first. The order changes only with a failure, so that one caller stays with one server.
    pub fn in_turn(&self, now: Mono) -> Vec<usize> {
        let mut servers: Vec<_> = (0..self.answered_at.len()).collect();
        servers.sort_by_key(|&server| self.answered_at[server].is_none_or(|at| now.since(at) > LEASE));
        servers
    }

    pub fn is_heard(&self, server: usize, now: Mono) -> bool {
        self.heard_at[server].is_some_and(|at| now.since(at) <= LEASE)
    }

    pub fn round_trip(&self, now: Mono) -> Duration {
        self.round_trips[self.in_turn(now)[0]]
    }
}

impl Zone {
    /// Returns once the newest view has all that the zone had shown at `began`. It may never.
    pub async fn until_fresh(&self, began: Mono) {
        self.is_read_wanted.notify_one();
        _ = self.fresh_as_of.clone().wait_for(|fresh| *fresh >= Some(began)).await;
    }

    /// Whether some server answers at all. Many lists need no quorum.
    pub fn is_answering(&self) -> bool {
        let route = self.route();
        (0..route.rooms.len()).any(|server| route.contact.lock().is_heard(server, clock::now().mono))
    }

    pub fn has_quorum(&self) -> bool {
        let (route, now) = (self.route(), clock::now().mono);
        route.contact.lock().answered_at.iter().flatten().any(|&at| now.since(at) <= LEASE)
    }

    pub fn is_fresh(&self, began: Mono) -> bool {
        *self.fresh_as_of.borrow() >= Some(began)
    }

    pub(super) async fn keep_reading(self: Arc<Self>, views: watch::Receiver<Arc<View>>) {
        loop {
            let copied = views.borrow().zones[self.index].feed.last_slot();
            let ticket = Ticket { began: clock::now().mono, copied };
            let route = self.route();
            for (server, room) in route.rooms.iter().enumerate() {
                if let Ok(place) = room.clone().try_acquire_owned() {
                    let (zone, route) = (self.clone(), route.clone());
                    tokio::spawn(async move { (zone.read_from(&route, server, ticket).await, place) });
                }
            }
            let gap = LONGEST_GAP.min(route.contact.lock().round_trip(ticket.began) / ROUNDS_PER_TRIP);
            sleep(gap).await;
            _ = timeout(IDLE_ROUND_EVERY, self.is_read_wanted.notified()).await;
        }
    }

    async fn read_from(&self, route: &Route, server: usize, ticket: Ticket) {
        let tokens_of = self.heard_tokens.borrow().as_ref().map_or(0, |heard| heard.1.version);
        let path = format!("{}?tokens_of={tokens_of}", replica::HEAD);
        let request = route.client.request(server, Method::GET, &path).bearer_auth(route.token());
        let ask = async {
            let response = request.timeout(GIVE_UP_AFTER).send().await?;
            route.contact.lock().heard_at[server] = Some(clock::now().mono);
            response.error_for_status()?.json::<Head>().await
        };
        let answer = ask.await;
        {
            let (mut contact, now) = (route.contact.lock(), clock::now().mono);
            contact.answered_at[server] = answer.is_ok().then_some(now);
            contact.round_trips[server] = now.since(ticket.began);
        }
        if let Ok(mut head) = answer {
            self.on_tokens(head.ledger, head.tokens.take());
            self.on_version(head.ledger, head.version);
            _ = self.inputs.send(Input::Read(clock::now(), ticket, head)).await;
        }
    }
}
