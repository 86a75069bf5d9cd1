//! The customers of the open attacks. Only the verdict that begins an attack names its customer.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::attack::AttackId;
use floodwatch_model::verdict::Verdict;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::time::timeout;

/// A line with no customer is better than one that comes much later.
const READ_WITHIN: Duration = Duration::from_secs(1);

pub type ByAttack = HashMap<AttackId, Option<SmolStr>>;

#[derive(Default)]
pub struct Customers(Mutex<ByAttack>);

impl Customers {
    /// Of the attacks that `verdict` changes or ends. It reads the beginnings that came before this run.
    pub async fn of(&self, verdict: &Verdict, client: &Client) -> ByAttack {
        let ids = || verdict.changed.iter().map(|it| &it.id).chain(verdict.ended.iter().map(|it| &it.id));
        self.note(verdict);
        let mut unread =
            BTreeSet::from_iter(ids().filter(|id| !self.0.lock().contains_key(id)).map(|id| id.seq));
        let read = async {
            while let Some(seq) = unread.pop_first() {
                let page = client.verdicts(&verdict.region, seq.saturating_sub(1)).await.ok()?;
                page.verdicts
                    .iter()
                    .filter(|it| it.seq == seq || unread.remove(&it.seq))
                    .for_each(|it| self.note(it));
            }
            Some(())
        };
        _ = timeout(READ_WITHIN, read).await;
        let mut known = self.0.lock();
        let found = ids().filter_map(|id| Some((id.clone(), known.get(id)?.clone()))).collect();
        verdict.ended.iter().for_each(|it| _ = known.remove(&it.id));
        found
    }

    fn note(&self, verdict: &Verdict) {
        self.0.lock().extend(verdict.began.iter().map(|it| (it.id.clone(), it.customer.clone())));
    }
}
