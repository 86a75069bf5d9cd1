//! Fetches a victim's traffic from the senders, for a reader that mines or tries rules.

use std::sync::Arc;

use floodwatch_evidence::header::AttackHeaders;
use floodwatch_evidence::subscriber::traffic_of;
use floodwatch_evidence::wire::Subject;
use floodwatch_model::attack::Attack;

use super::Profiles;

impl Profiles {
    pub async fn traffic(self: &Arc<Self>, attack: Attack, subjects: &[Subject]) -> AttackHeaders {
        let config = self.config();
        let Some(victim) = attack.victim.filter(|_| attack.ended_ms.is_none()) else {
            return AttackHeaders::default();
        };
        let reading = self.ask_senders([attack.clone()].into(), subjects).await.remove(0);
        let own = config.clone();
        let mut headers = self.blocking(move |_| traffic_of(reading, &attack, &own.topology)).await;
        if config.cluster.profiles.mask_addresses {
            headers.all_mut().for_each(|header| header.mask(victim.prefix_len()));
        }
        headers
    }
}
