//! Fetches a victim's traffic from the senders, for a reader that mines or tries rules.

use std::sync::Arc;

use floodwatch_evidence::header::AttackHeaders;
use floodwatch_evidence::subscriber::Subscriber;
use floodwatch_evidence::wire::{AttackKey, Subject};
use floodwatch_model::attack::Attack;
use floodwatch_model::time::Now;
use tokio::time::timeout;

use super::{ANSWER_WAIT, Profiles};

impl Profiles {
    pub async fn traffic(self: &Arc<Self>, attack: Attack, has_calm: bool) -> AttackHeaders {
        let config = self.config();
        let Some(victim) =
            attack.victim.filter(|_| attack.ended_ms.is_none() && config.cluster.profiles.days > 0)
        else {
            return AttackHeaders::default();
        };
        let subjects: &[_] = if has_calm { &[Subject::Recent, Subject::Calm] } else { &[Subject::Recent] };
        let (attack, key) = (Arc::new(attack.clone()), Arc::new(AttackKey::of(&attack)));
        let asked = attack.clone();
        self.with_subscriber(move |it, now| {
            subjects.iter().for_each(|&own| it.ask_for_traffic(now, &asked, own))
        })
        .await;
        self.inlet.wake();
        let answers = async {
            loop {
                let (news, key) = (self.answered.notified(), key.clone());
                let longest = move |it: &mut Subscriber, now: Now| {
                    let waits = subjects.iter().map(|&own| it.traffic_wait(now.mono, &key, own));
                    waits.map(|wait| wait.unwrap_or(ANSWER_WAIT)).max().unwrap_or_default()
                };
                let wait = self.with_subscriber(longest).await;
                if wait.is_zero() || timeout(wait, news).await.is_err() {
                    return;
                }
            }
        };
        _ = timeout(ANSWER_WAIT, answers).await;
        let mut headers = self.with_subscriber(move |it, now| it.traffic(now, &attack, has_calm)).await;
        if config.cluster.profiles.mask_addresses {
            headers.all_mut().for_each(|header| header.mask(victim.prefix_len()));
        }
        headers
    }
}
