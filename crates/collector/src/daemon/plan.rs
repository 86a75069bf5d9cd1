//! What a daemon runs. A lone vantage is a collector with one router, and a key of its own kind.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use floodwatch_config::{Address, CollectorFile, Dscp, RouterEntry, VantageFile};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::topology::DEFAULT_TOLERATED_LIARS;
use floodwatch_model::wire::CellTag;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;

pub(crate) struct Plan {
    pub(super) source: Source,
    pub(super) state: PathBuf,
    pub(super) metrics: Option<SocketAddr>,
    pub(super) dscp: Option<Dscp>,
    pub(super) key: SenderKey,
    pub(super) budget: Budget,
    pub(super) tolerance: Tolerance,
    pub(super) prefixes: Arc<PrefixList>,
    pub(super) tunnel_ends: Vec<IpNet>,
    pub(super) cells: Vec<CellPlan>,
}

pub(crate) enum Source {
    Port(SocketAddr),
    Interface(String),
}

pub(super) struct CellPlan {
    pub(super) tag: CellTag,
    pub(super) roster: usize,
    pub(super) judges: Vec<Address>,
    pub(super) routers: Vec<RouterEntry>,
}

impl From<CollectorFile> for Plan {
    fn from(file: CollectorFile) -> Self {
        let cells = file.cells.into_iter().map(|cell| CellPlan {
            tag: CellTag::of(&cell.name),
            roster: cell.roster,
            judges: cell.judges,
            routers: cell.routers,
        });
        Self {
            source: Source::Port(file.listen),
            state: file.state,
            metrics: file.metrics,
            dscp: file.dscp,
            key: file.key.into(),
            budget: file.budget,
            tolerance: file.tolerance,
            prefixes: file.prefixes,
            tunnel_ends: file.tunnel_ends,
            cells: cells.collect(),
        }
    }
}

impl Plan {
    pub(crate) fn lone(file: VantageFile, source: Source, state: PathBuf) -> Self {
        let router =
            RouterEntry { vantage: file.key.vantage, name: None, exporter: file.exporter, agent: file.agent };
        // A file of 0.3.0 does not say, and a cell of this size is put forward as readily as any.
        let roster = file.roster.unwrap_or(usize::from(u16::MAX));
        Self {
            source,
            state,
            metrics: None,
            dscp: None,
            key: file.key.into(),
            budget: file.budget,
            tolerance: file.tolerance.unwrap_or(Tolerance { share: DEFAULT_TOLERATED_LIARS, most: None }),
            prefixes: file.prefixes,
            tunnel_ends: file.tunnel_ends,
            cells: vec![CellPlan {
                tag: CellTag::default(),
                roster,
                judges: file.judges,
                routers: vec![router],
            }],
        }
    }
}
