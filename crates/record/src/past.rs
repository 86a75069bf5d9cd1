//! What was done about attacks, and is over: withdrawn routes and rules, and orders that the state no longer holds.
//!
//! No state follows from these. They are in the log so that they last as long as their attacks do.

use std::sync::Arc;

use floodwatch_model::mitigation::{Diversion, Order};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

use crate::entry::BadBytes;

/// Stored as JSON in the API's own form, so a new field of a route or order needs a default, and no new format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PastAction {
    Route(Arc<Diversion>),
    Order(Box<PastOrder>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastOrder {
    pub order: Order,
    /// When the order that ended it was given.
    pub ended_ms: Option<UnixMs>,
}

/// The actions stay text until they are read, so that applying the entry delays no verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastActions {
    /// The ids of the orders among them.
    pub(crate) orders: Vec<u64>,
    texts: Vec<String>,
}

impl PastActions {
    pub fn push(&mut self, action: &PastAction) {
        if let PastAction::Order(past) = action {
            self.orders.push(past.order.id);
        }
        self.texts.push(serde_json::to_string(action).expect("it is plain data"));
    }

    pub fn count(&self) -> usize {
        self.texts.len()
    }

    pub fn bytes(&self) -> usize {
        self.texts.iter().map(String::len).sum()
    }

    pub fn get(&self, place: usize) -> Result<PastAction, BadBytes> {
        serde_json::from_str(self.texts.get(place).ok_or(BadBytes)?).map_err(|_| BadBytes)
    }

    pub fn iter(&self) -> impl Iterator<Item = Result<PastAction, BadBytes>> {
        (0..self.count()).map(|place| self.get(place))
    }
}
