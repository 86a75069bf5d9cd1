//! Tells what the routers drop of the largest open attacks, as the servers have measured it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use floodwatch_client::{Client, words};
use floodwatch_model::attack::{Attack, AttackPage};
use floodwatch_model::effect::{Effect, Leak};

const ASK_EVERY: Duration = Duration::from_millis(500);
const LARGEST: usize = 3;

/// An attack gets a line when most of it comes to be dropped, and again when its leaking routers change.
pub async fn keep_telling(client: Client, lines: mpsc::Sender<String>) {
    let mut told = BTreeMap::new();
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        let Ok(AttackPage { mut attacks, .. }) = client.fetch::<AttackPage>("/v1/attacks?open=true").await
        else {
            continue;
        };
        told.retain(|id, _| attacks.iter().any(|attack| attack.id == *id));
        attacks.sort_by_key(|attack| Reverse(attack.peak_bps));
        for attack in attacks.iter().take(LARGEST) {
            let Ok(effect) = client.fetch::<Effect>(&format!("/v1/attacks/{}/effect", attack.id)).await
            else {
                continue;
            };
            let leaking = Vec::from_iter(effect.leaking.iter().map(|leak| leak.vantage));
            if let Some(line) = line_of(attack, &effect)
                && told.get(&attack.id).is_none_or(|former| *former != leaking && !leaking.is_empty())
            {
                told.insert(attack.id.clone(), leaking);
                _ = lines.send(line);
            }
        }
    }
}

fn line_of(attack: &Attack, effect: &Effect) -> Option<String> {
    // The flood began somewhere in its first step.
    let (offered, discarded) = effect.offered_bps.iter().zip(&effect.discarded_bps).skip(1).next_back()?;
    let (offered, discarded) = offered.zip(*discarded)?;
    let leak = |Leak { vantage, router, bps, .. }: &Leak| {
        format!("; {} LEAKS {}", router.clone().unwrap_or(format!("router {vantage}")), words::bit_rate(*bps))
    };
    let (victim, leaks) = (words::victim(attack.victim), String::from_iter(effect.leaking.iter().map(leak)));
    let [dropped, all] = [discarded, offered].map(words::bit_rate);
    (2 * discarded > offered)
        .then(|| format!("{}: routers DROP {dropped} of {all} on {victim}{leaks}", attack.region))
}
