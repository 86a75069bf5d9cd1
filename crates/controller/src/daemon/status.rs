//! How the controller is doing, and the reports that tell every server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_client::cli::ClusterArgs;
use floodwatch_model::controller_report::ControllerReport;
use floodwatch_model::mitigation::DiversionState;
use floodwatch_model::update::LastOrders;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::shared_list::SharedList;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// After a report, the next waits this many times as long as that took, so that a campaign costs a server little.
const REST: u32 = 10;

/// Published several times a second.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// None until the controller has its state folder.
    pub at: Option<Instant>,
    /// Without the list.
    pub report: ControllerReport,
    pub counts: BTreeMap<DiversionState, usize>,
    /// By output, and whether they succeeded.
    pub deliveries: BTreeMap<(SmolStr, bool), u64>,
}

/// Reports to one server.
pub struct Reporter {
    pub args: Arc<ClusterArgs>,
    pub client: Client,
    pub server: usize,
    pub name: SmolStr,
    pub statuses: watch::Receiver<Status>,
    pub list: Arc<Mutex<SharedList>>,
    /// Set when a report has not reached its server.
    pub has_missed: Arc<AtomicBool>,
}

impl Reporter {
    /// Each report waits for a new status, so a controller whose loop is stuck is seen to be down. Only the rows
    /// that have come of an order follow each other at once.
    pub async fn run(mut self) {
        // No report of an earlier run or reload, which may still be on its way, has one of these revisions.
        let mut revision = floodwatch_client::clock::now().wall.0 << 10;
        let (mut taken, mut tried) = (None, None::<Instant>);
        let mut last_orders = LastOrders::new();
        let (mut orders_taken, mut is_awaited) = (LastOrders::new(), false);
        while is_awaited || self.statuses.changed().await.is_ok() {
            let report = self.statuses.borrow_and_update().report.clone();
            let (changes, has_more, given) = {
                let mut list = self.list.lock();
                (
                    list.next_for(self.server, taken),
                    list.has_more_for(self.server),
                    list.given_to(self.server),
                )
            };
            let has_news =
                changes.is_some() || last_orders != report.last_orders || orders_taken != report.orders_taken;
            if !has_news && tried.is_some_and(|tried| tried.elapsed() < REPORT_EVERY) {
                continue;
            }
            // A report names an order only once the server has all the rows that came of it.
            if !has_more {
                last_orders.clone_from(&report.last_orders);
            }
            let is_listing = last_orders != report.last_orders;
            orders_taken.clone_from(&report.orders_taken);
            let report =
                ControllerReport { last_orders: last_orders.clone(), sent_to: self.server, ..report };
            let began = *tried.insert(Instant::now());
            revision += u64::from(changes.is_some());
            let body = serde_json::to_vec(&ControllerReport { revision, changes, ..report });
            let outcome =
                self.client.report(self.server, &self.name, body.expect("it is plain data").into()).await;
            let followed = std::mem::replace(&mut taken, outcome.is_ok().then_some(revision));
            is_awaited = is_listing && outcome.is_ok();
            if outcome.is_ok() {
                let mut list = self.list.lock();
                list.heard = list.heard.max(given);
            }
            match outcome {
                Ok(()) if is_awaited => {}
                Ok(()) => sleep((REST * began.elapsed()).min(REPORT_EVERY)).await,
                // That server has restarted, and needs the whole list.
                Err(error) if followed.is_some() && error.is_refused_with(&[409]) => {}
                Err(error) => self.on_failure(&error).await,
            }
        }
    }

    async fn on_failure(&mut self, error: &floodwatch_client::Error) {
        // The feed tells of servers that are down.
        match error.is_transient() {
            true => self.has_missed.store(true, Ordering::Relaxed),
            false => tracing::warn!("cannot report what is diverted: {error}"),
        }
        sleep(REPORT_EVERY).await;
        // Where reading needs no token, only a report shows that it has been replaced.
        if error.is_refused_with(&[401, 403])
            && let Ok(renewed) = self.args.client()
            && renewed.servers() == self.client.servers()
        {
            self.client = renewed.as_controller();
        }
    }
}
