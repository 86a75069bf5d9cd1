//! How the controller is doing, and the reports that tell every server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::{Client, Error};
use floodwatch_model::mitigation::{ControllerReport, Diversion, OutputStatus};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// After a report, the next waits this many times as long as that took, so that long lists cost a server little.
const REST: u32 = 10;

/// Published several times a second.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// None until the controller has its state folder.
    pub at: Option<Instant>,
    pub trouble: Option<String>,
    pub outputs: Vec<OutputStatus>,
    pub revision: u64,
    pub diversions: Arc<Vec<Arc<Diversion>>>,
    /// By output, and whether they succeeded.
    pub deliveries: BTreeMap<(SmolStr, bool), u64>,
}

/// They end with the set.
pub fn start_reports(client: &Client, name: &str, status: &watch::Receiver<Status>) -> JoinSet<()> {
    (0..client.servers().len())
        .map(|server| report(client.clone(), server, name.into(), status.clone()))
        .collect()
}

/// Each report waits for a new status, so a controller whose loop is stuck is seen to be down.
async fn report(client: Client, server: usize, name: String, mut statuses: watch::Receiver<Status>) {
    let (mut taken, mut tried) = (None, None::<Instant>);
    while statuses.changed().await.is_ok() {
        let Status { trouble, outputs, revision, diversions, .. } = statuses.borrow_and_update().clone();
        let is_new = taken != Some(revision);
        if !is_new && tried.is_some_and(|tried| tried.elapsed() < REPORT_EVERY) {
            continue;
        }
        let began = *tried.insert(Instant::now());
        let encode = move || {
            let diversions = is_new.then(|| diversions.to_vec());
            serde_json::to_vec(&ControllerReport { trouble, outputs, revision, diversions })
                .expect("it is plain data")
        };
        let Ok(body) = spawn_blocking(encode).await else { return };
        let outcome = client.report(server, &name, body.into()).await;
        taken = outcome.is_ok().then_some(revision);
        match outcome {
            Ok(()) => sleep((REST * began.elapsed()).min(REPORT_EVERY)).await,
            // That server has restarted, and needs the whole list.
            Err(Error::Refused { .. }) if !is_new => {}
            Err(error) => {
                // The feed tells of servers that are down.
                if !error.is_transient() {
                    tracing::warn!("cannot report what is diverted: {error}");
                }
                sleep(REPORT_EVERY).await;
            }
        }
    }
}
