//! One controller's list of routes, which its reports change row by row.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::controller_report::{ListChanges, ListRow};
use floodwatch_model::mitigation::Diversion;
use serde::{Deserialize, Serialize};

/// Some 200,000 routes. Servers copy a list in one frame of 128 MiB, and readers take an answer whole.
const MAX_BYTES: usize = 100 << 20;
/// More than a row's JSON has besides its texts and attacks, and more than an attack's id has besides its region.
const ROW_BYTES: usize = 340;
const ID_BYTES: usize = 24;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<ListRow>", into = "Vec<ListRow>")]
pub struct RouteList {
    rows: BTreeMap<u64, ListRow>,
    bytes: usize,
    /// Whether a row has been left out for lack of room.
    pub is_cut: bool,
}

impl RouteList {
    pub fn of(diversions: Vec<Arc<Diversion>>) -> Self {
        let row = |(diversion, number)| ListRow { number, diversion, memo: None };
        Vec::from_iter(diversions.into_iter().zip(0..).map(row)).into()
    }

    pub fn apply(&mut self, ListChanges { rows, removed, .. }: ListChanges) {
        for number in removed.iter().chain(rows.iter().map(|row| &row.number)) {
            self.bytes -= self.rows.remove(number).map_or(0, |old| bytes(&old));
        }
        for row in rows {
            if self.bytes + bytes(&row) > MAX_BYTES {
                self.is_cut = true;
            } else {
                self.bytes += bytes(&row);
                self.bytes -= self.rows.insert(row.number, row).map_or(0, |twin| bytes(&twin));
            }
        }
    }

    /// Whether the rows that were left out would fit now, so that the controller should send the whole list again.
    pub fn wants_renewal(&self) -> bool {
        self.is_cut && self.bytes < MAX_BYTES / 2
    }

    pub fn rows(&self) -> impl Iterator<Item = &ListRow> {
        self.rows.values()
    }

    /// By output and prefix, and then those that were withdrawn, the oldest first.
    pub fn sorted(&self) -> Vec<Arc<Diversion>> {
        let mut all = Vec::from_iter(self.rows().map(|row| row.diversion.clone()));
        fn key(row: &Diversion) -> impl Ord {
            (row.withdrawn_ms, row.output.is_none(), &row.output, row.prefix, row.rule.is_some())
        }
        all.sort_by(|a, b| key(a).cmp(&key(b)));
        all
    }
}

fn bytes(ListRow { diversion, memo, .. }: &ListRow) -> usize {
    let Diversion { rule, reason, controller, output, attacks, customer, by, .. } = &**diversion;
    let texts = [rule.as_deref(), reason.as_deref(), output.as_deref(), customer.as_deref(), by.as_deref()];
    let texts = texts.into_iter().chain([memo.as_deref(), Some(controller)]).flatten().map(str::len);
    ROW_BYTES + texts.chain(attacks.iter().map(|id| ID_BYTES + id.region.as_str().len())).sum::<usize>()
}

impl From<Vec<ListRow>> for RouteList {
    fn from(rows: Vec<ListRow>) -> Self {
        let mut list = Self::default();
        list.apply(ListChanges { rows, ..ListChanges::default() });
        list
    }
}

impl From<RouteList> for Vec<ListRow> {
    fn from(list: RouteList) -> Self {
        list.rows.into_values().collect()
    }
}

#[cfg(test)]
#[test]
fn a_list_that_outgrows_its_room_is_cut_and_asks_to_be_sent_again_once_it_has_shrunk() {
    let row = serde_json::json!({"prefix": "10.0.0.0/24", "action": "divert", "state": "held", "controller": "c", "attacks": []});
    let (diversion, memo) =
        (serde_json::from_value::<Arc<_>>(row).unwrap(), Arc::<str>::from("m".repeat(1 << 20)));
    let row = |number| ListRow { number, diversion: Arc::clone(&diversion), memo: Some(memo.clone()) };
    let mut list = RouteList::from(Vec::from_iter((0..150).map(row)));
    assert_eq!((list.rows().count(), list.is_cut, list.wants_renewal()), (99, true, false));
    list.apply(ListChanges { removed: (40..150).collect(), ..ListChanges::default() });
    assert_eq!((list.rows().count(), list.wants_renewal()), (40, true));
}
