//! Follows how the open attacks grow. Each read carries only those that have grown since the last.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::attack::AttackId;
use floodwatch_model::growth::{Growth, GrowthPage};
use floodwatch_model::status::RegionStatus;
use tokio::time::sleep;

/// As often as a server looks at the sizes.
const READ_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Sizes {
    mark: String,
    has_more: bool,
    is_reading: bool,
    /// An answer may come before the verdict that began its attack, and is not repeated.
    untaken: BTreeMap<AttackId, Growth>,
    has_news: bool,
}

impl Sizes {
    /// The next read, unless one is under way. Give its outcome to `on_page`.
    pub fn read(&mut self, client: &Client) -> Option<impl Future<Output = Option<GrowthPage>> + use<>> {
        (!std::mem::replace(&mut self.is_reading, true)).then(|| {
            let (client, path) = (client.clone(), format!("/v1/growth?after={}", self.mark));
            let pause = if self.has_more { Duration::ZERO } else { READ_EVERY };
            async move {
                sleep(pause).await;
                client.fetch(&path).await.ok()
            }
        })
    }

    pub fn on_page(&mut self, page: Option<GrowthPage>) {
        (self.is_reading, self.has_more, self.has_news) = (false, false, true);
        if let Some(GrowthPage { attacks, mark, more }) = page {
            (self.mark, self.has_more) = (mark, more);
            self.untaken.extend(attacks.into_iter().map(|growth| (growth.id.clone(), growth)));
        }
    }

    /// Those of the attacks that had begun by `statuses`.
    pub fn take_known(&mut self, statuses: &[RegionStatus]) -> Vec<Growth> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let heads = BTreeMap::from_iter(statuses.iter().map(|status| (&status.region, status.seq)));
        let is_known =
            |id: &AttackId, _: &mut _| heads.get(&id.region).is_some_and(|head| *head >= Some(id.seq));
        self.untaken.extract_if(.., is_known).map(|(_, growth)| growth).collect()
    }
}

#[cfg(test)]
#[test]
fn a_size_that_overtakes_its_verdict_is_kept_for_it() {
    use serde_json::{from_value, json};

    let rate = json!({"pps": 1, "bps": 1});
    let growth =
        json!({"id": "r0-5-1", "victim": "10.0.0.1/32", "routers": 2, "peak": rate, "reported_peak": rate});
    let mut sizes = Sizes::default();
    for (attacks, seq, expected) in [(json!([growth]), 4, 0), (json!([]), 5, 1), (json!([]), 6, 0)] {
        sizes.on_page(from_value(json!({"attacks": attacks, "mark": "m", "more": false})).unwrap());
        let status = from_value(json!({"region": "r0", "status": "attack", "seq": seq})).unwrap();
        assert_eq!(sizes.take_known(&[status]).len(), expected);
    }
}
