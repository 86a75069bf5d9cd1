//! What ledgers tell each other. Any message may be lost, repeated or overtaken.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use serde::{Deserialize, Serialize};

use crate::incarnations::Incarnations;
use crate::reads::ReadId;
use crate::slot::Tip;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub(crate) lives: Incarnations,
    pub(crate) body: Body,
}

impl Message {
    /// The reply to [`crate::Action::SendHistory`].
    pub fn history(verdicts: Vec<Verdict>) -> Self {
        Self { lives: Incarnations::default(), body: Body::History(verdicts) }
    }
}

/// What a model checker needs, to bound its search.
#[cfg(feature = "planted")]
impl Message {
    /// Whether it asks about no read, and so only prompts catching up.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Read { id, .. } if id == ReadId::default())
    }

    /// The round that it promises, if any.
    pub fn round(&self) -> Option<u32> {
        let Body::Tip(_, tip) = &self.body else { return None };
        Some(tip.slot.promised.as_ref()?.round)
    }
}

/// A `nonce` is drawn at each start, so that no answer to an earlier process is taken for this one's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// A running member's synced state in one region.
    Tip(RegionName, Tip),
    Read {
        nonce: u64,
        id: ReadId,
    },
    Reach {
        nonce: u64,
        id: ReadId,
        regions: Vec<Reach>,
    },
    Join {
        nonce: u64,
    },
    Welcome {
        nonce: u64,
        welcome: Welcome,
    },
    Fetch {
        region: RegionName,
        after: u64,
        limit: usize,
    },
    History(Vec<Verdict>),
    /// A `Join` whose answer must name its sender's process.
    Roll {
        nonce: u64,
        pass: u64,
    },
    /// `start` is the sender's own nonce.
    Present {
        nonce: u64,
        pass: u64,
        start: u64,
        welcome: Welcome,
    },
}

/// How far a member has got in one region: see [`Tip::seq`] and [`Tip::reach`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reach {
    pub region: RegionName,
    pub seq: u64,
    pub reach: u64,
}

/// A member's whole synced state but its history, for one that is starting.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Welcome {
    pub running: bool,
    pub joined: bool,
    pub regions: BTreeMap<RegionName, Tip>,
}
