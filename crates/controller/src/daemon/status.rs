//! How the controller is doing, and the reports that tell every server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use floodwatch_client::cli::ClusterArgs;
use floodwatch_client::{Client, Error};
use floodwatch_model::mitigation::{ControllerReport, Diversion, MAX_REPORT_BYTES, OutputStatus};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::intake::{Intake, is_refused_with};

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
pub fn start_reports(
    args: &Arc<ClusterArgs>,
    Intake { client, has_missed_a_server, .. }: &Intake,
    name: &str,
    status: &watch::Receiver<Status>,
) -> JoinSet<()> {
    (0..client.servers().len())
        .map(|server| {
            report(
                args.clone(),
                client.clone(),
                server,
                name.into(),
                status.clone(),
                has_missed_a_server.clone(),
            )
        })
        .collect()
}

/// Each report waits for a new status, so a controller whose loop is stuck is seen to be down.
async fn report(
    args: Arc<ClusterArgs>,
    mut client: Client,
    server: usize,
    name: String,
    mut statuses: watch::Receiver<Status>,
    has_missed: Arc<AtomicBool>,
) {
    let (mut taken, mut tried) = (None, None::<Instant>);
    while statuses.changed().await.is_ok() {
        let Status { trouble, outputs, revision, diversions, .. } = statuses.borrow_and_update().clone();
        let is_new = taken != Some(revision);
        if !is_new && tried.is_some_and(|tried| tried.elapsed() < REPORT_EVERY) {
            continue;
        }
        let began = *tried.insert(Instant::now());
        let encode = move || {
            encode(ControllerReport {
                trouble,
                outputs,
                revision,
                diversions: is_new.then(|| diversions.to_vec()),
            })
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
                match error.is_transient() {
                    true => has_missed.store(true, Ordering::Relaxed),
                    false => tracing::warn!("cannot report what is diverted: {error}"),
                }
                sleep(REPORT_EVERY).await;
                // Where reading needs no token, only a report shows that it has been replaced.
                if is_refused_with(&error, &[401, 403])
                    && let Ok(renewed) = args.client()
                    && renewed.servers() == client.servers()
                {
                    client = renewed.as_controller();
                }
            }
        }
    }
}

/// A list that no server would take is cut short, and keeps what is in force for longest.
fn encode(mut report: ControllerReport) -> Vec<u8> {
    loop {
        let body = serde_json::to_vec(&report).expect("it is plain data");
        match &mut report.diversions {
            Some(list) if body.len() > MAX_REPORT_BYTES && !list.is_empty() => {
                list.sort_by_key(|diversion| diversion.state);
                list.truncate(list.len() * (MAX_REPORT_BYTES / 10 * 9) / body.len());
            }
            _ => return body,
        }
    }
}

#[cfg(test)]
#[test]
fn a_report_of_any_size_fits_a_server() {
    use floodwatch_model::mitigation::DiversionState;

    let entry = |state| {
        let json = serde_json::json!({"prefix": "10.0.0.0/24", "action": "divert", "state": state, "controller": "c", "attacks": []});
        Arc::new(serde_json::from_value(json).unwrap())
    };
    let diversions = Some([vec![entry("queued"); 100_000], vec![entry("announced")]].concat());
    let body = encode(ControllerReport { trouble: None, outputs: Vec::new(), revision: 1, diversions });
    let sent: ControllerReport = serde_json::from_slice(&body).unwrap();
    assert!(body.len() <= MAX_REPORT_BYTES && sent.diversions.unwrap()[0].state == DiversionState::Announced);
}
