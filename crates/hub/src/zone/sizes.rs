//! The sizes now of the zone's open attacks. They are no part of its ledger.
//!
//! All requests share one sample at a time, so that no number of readers fills the long link. In a campaign a sample may
//! take longer than a request can wait, and the one before it then serves.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::clock;
use floodwatch_model::attack::{Attack, AttackId, Entrance, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::Size;
use floodwatch_model::time::Mono;
use floodwatch_server::shared::replica::{self, LiveSize};
use floodwatch_tables::Blob;
use reqwest::Method;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Zone;

/// A sample that began this long before a request serves it at once. A long one costs the zone more, and is new for
/// longer, up to the time in which owners repeat their sizes.
const NEW_FOR: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(1);
const NEW_FOR_EACH_ATTACK: Duration = Duration::from_micros(250);
/// That leaves time to send the answer within the page's 1.5 s.
const WAIT: Duration = Duration::from_millis(800);
const USABLE_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Sizes {
    began: Mono,
    by_id: HashMap<AttackId, (Size, Rate, Vec<Entrance>)>,
    /// The highest `seq` among each region's attacks.
    newest: BTreeMap<RegionName, u64>,
}

impl Sizes {
    fn of(began: Mono, rows: Vec<LiveSize>) -> Self {
        let mut sizes = Self { began, by_id: HashMap::new(), newest: BTreeMap::new() };
        for LiveSize { id, size, trimmed, entrances } in rows {
            let newest = sizes.newest.entry(id.region.clone()).or_default();
            *newest = id.seq.max(*newest);
            sizes.by_id.insert(id, (size, trimmed, entrances));
        }
        sizes
    }

    fn new_for(&self) -> Duration {
        (NEW_FOR_EACH_ATTACK * self.by_id.len() as u32).clamp(*NEW_FOR.start(), *NEW_FOR.end())
    }

    /// No size above the recorded peak is shown. An attack that has begun since the sample has its first size.
    pub fn add_to(&self, attack: &mut Attack) {
        let (size, trimmed, entrances) = match self.by_id.get(&attack.id) {
            Some(live) => live.clone(),
            None if self.newest.get(&attack.region) < Some(&attack.id.seq) => {
                (attack.peak(), Rate::default(), Vec::new())
            }
            None => return,
        };
        let Size { sure, reported } = size.zip(attack.peak(), u64::min);
        (attack.pps, attack.bps, attack.entrance_rates) = (sure.pps, sure.bps, entrances);
        (attack.reported_pps, attack.reported_bps) = (reported.pps, reported.bps);
        (attack.trimmed, attack.measured_bps) = (trimmed, size.reported.bps);
    }
}

impl Zone {
    /// None if the zone has given none lately.
    pub async fn sizes(&self) -> Option<Arc<Sizes>> {
        let (now, mut samples) = (clock::now().mono, self.sizes.subscribe());
        let is_new =
            |it: &Option<Arc<Sizes>>| it.as_ref().is_some_and(|it| now.since(it.began) <= it.new_for());
        if !is_new(&samples.borrow()) {
            self.are_sizes_wanted.notify_one();
            _ = timeout(WAIT, samples.wait_for(is_new)).await;
        }
        samples.borrow().clone().filter(|it| now.since(it.began) <= USABLE_FOR)
    }

    pub(super) async fn keep_sampling(self: Arc<Self>) {
        loop {
            self.are_sizes_wanted.notified().await;
            let (began, request) =
                (clock::now().mono, self.own_request(Method::GET, replica::SIZES, Default::default()));
            let reply = self.ask_any(&request, USABLE_FOR).await.filter(|reply| reply.status.is_success());
            let read = move || Some(Arc::new(Sizes::of(began, Blob::from(reply?.body).decode().ok()?)));
            if let Some(sizes) = spawn_blocking(read).await.expect("a panic aborts") {
                self.sizes.send_replace(Some(sizes));
            }
            let new_for = self.sizes.borrow().as_ref().map_or(*NEW_FOR.start(), |it| it.new_for());
            sleep(new_for.saturating_sub(clock::now().mono.since(began))).await;
        }
    }
}
