//! Fetches a prefix's traffic from the senders, for a reader that mines or tries rules.

use std::sync::Arc;

use floodwatch_evidence::header::AttackHeaders;
use floodwatch_evidence::subscriber::{Reading, calm_of, traffic_of};
use floodwatch_evidence::wire::{Search, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;

use super::Profiles;

impl Profiles {
    pub async fn traffic(
        self: &Arc<Self>,
        attack: Attack,
        subjects: &[Subject],
        in_maintenance: Vec<VantageId>,
    ) -> AttackHeaders {
        let config = self.config();
        let Some(victim) = attack.victim.filter(|_| attack.ended_ms.is_none()) else {
            return AttackHeaders::default();
        };
        let reading =
            self.ask_senders([attack.clone()].into(), subjects).await.remove(0).excusing(in_maintenance);
        let headers = self.blocking(move |_| traffic_of(reading, &attack, &config.topology)).await;
        self.masked(headers, victim.prefix_len())
    }

    pub async fn calm(self: &Arc<Self>, search: Search, in_maintenance: Vec<VantageId>) -> AttackHeaders {
        let (config, subjects) = (self.config(), [Subject::Search(search)]);
        let mut reading = Reading::unanswered(&subjects);
        if config.cluster.profiles.days > 0 {
            self.with_subscriber(move |it, now| it.on_search(now, search)).await;
            self.await_answers(move |it| Some(it.progress(None, &subjects))).await;
            reading = self.with_subscriber(move |it, now| it.reading(now, None, &subjects)).await;
        }
        let headers =
            self.blocking(move |_| calm_of(reading.excusing(in_maintenance), search, &config.topology)).await;
        // A rule can leave out only an address that is known in full.
        let kept =
            if search.rule.is_some() { search.prefix.max_prefix_len() } else { search.prefix.prefix_len() };
        self.masked(headers, kept)
    }

    /// Destinations keep at least their first `kept_bits`.
    fn masked(&self, mut headers: AttackHeaders, kept_bits: u8) -> AttackHeaders {
        headers.masked = self.config().cluster.profiles.mask_addresses;
        if headers.masked {
            headers.all_mut().for_each(|header| header.mask(kept_bits));
        }
        headers
    }
}
