//! The real collector's cores, as one lone vantage or as a pair of collectors that hear the same routers.

mod batch;
mod runs;
mod twin;
mod weigher;

use floodwatch_collector::tracking::Plan;
use floodwatch_model::keys::{FleetSecret, Sender, SenderKey};
use floodwatch_model::link::LinkReport;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::Envelope;
use floodwatch_model::wire::calm::Calm;
use floodwatch_score::Counts;

/// It is given each page with its sender and its judges.
pub(crate) type Uplink<'a> = dyn FnMut(Sender, &[usize], &[u8]) + 'a;

/// A router is named by its place in the plan's one cell.
pub(crate) trait Senders: Send {
    fn on_counts(&mut self, router: usize, delivery: &Delivery, counts: &Counts);
    /// A judge is named by its rank in the cell.
    fn on_answer(&mut self, now: Now, judge: usize, datagram: &[u8]);
    fn poll(&mut self, now: Now, send: &mut Uplink);
    /// From now on they weigh on a thread of their own, and must be polled in every millisecond.
    fn weigh_apart(&mut self);
    fn link_report(&mut self, now: Mono, router: usize) -> LinkReport;
    /// Like the daemon, they come back knowing nothing but what they saved.
    fn restart(&mut self, now: Now, plan: &Plan);
    /// The plan may lack the last routers of the one before.
    fn revise(&mut self, now: Mono, plan: &Plan);
}

/// `twin` is the other collector of a pair.
pub(crate) fn start(plan: &Plan, twin: Option<SenderKey>, now: Now, seed: u64) -> Box<dyn Senders> {
    Box::new(runs::Pair::new(plan, twin, now, seed))
}

/// The body of any sender's page.
pub fn body_of(page: &Envelope, secret: &FleetSecret) -> Vec<u8> {
    let key = secret.sender_key(page.sender, page.generation);
    page.open(&key, &mut [0; _]).map(Vec::from).unwrap_or_default()
}

/// The head of a link page's body, and its reports.
pub fn parts_of_link_page(body: &[u8]) -> (&[u8], &[u8]) {
    let reports = Calm::read(body).map_or(body, |(_, rest)| rest);
    body.split_at(body.len() - reports.len())
}
