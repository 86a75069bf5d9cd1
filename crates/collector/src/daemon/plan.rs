//! What a daemon runs. A lone vantage is a collector with one router, and a key of its own kind.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use floodwatch_config::{Address, CollectorFile, Dscp, RouterEntry, VantageFile};
use floodwatch_daemon::parts::Edition;
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::topology::DEFAULT_TOLERATED_LIARS;
use floodwatch_model::wire::CellTag;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;

use super::Forwarding;

const UNTIL_TOLD: Tolerance = Tolerance { share: DEFAULT_TOLERATED_LIARS, most: None };

#[derive(Clone)]
pub(crate) struct Plan {
    pub(super) revision: u64,
    /// As the ledger numbers it. It is 0 for a file that no server has vouched for.
    pub(super) version: u64,
    pub(super) source: Source,
    pub(super) metrics: Option<SocketAddr>,
    pub(super) dscp: Option<Dscp>,
    pub(super) key: SenderKey,
    pub(super) budget: Budget,
    pub(super) tolerance: Tolerance,
    pub(super) prefixes: Arc<PrefixList>,
    /// There is a list, and it has not come yet. Meanwhile the sender learns what is normal, and reports nothing.
    pub(super) lacks_prefixes: bool,
    pub(super) expected: ExpectedList,
    pub(super) tunnel_ends: Vec<IpNet>,
    pub(super) cells: Vec<CellPlan>,
    pub(super) other_servers: Vec<Address>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Source {
    Port(SocketAddr),
    Interface(String),
}

#[derive(Clone)]
pub(super) struct CellPlan {
    pub(super) id: CellId,
    pub(super) tag: CellTag,
    pub(super) region: Option<RegionName>,
    pub(super) roster: usize,
    pub(super) judges: Vec<Address>,
    pub(super) routers: Vec<RouterEntry>,
}

impl CellPlan {
    pub(super) fn vantages(&self) -> impl Iterator<Item = VantageId> {
        self.routers.iter().map(|router| router.vantage)
    }
}

/// What the command line says. It holds for every revision.
pub(crate) struct Local {
    pub(crate) role: Role,
    pub(crate) state: PathBuf,
    pub(crate) ring_bytes: Option<u64>,
    pub(crate) forwarding: Forwarding,
}

pub(crate) enum Role {
    Collector { listen: Option<SocketAddr> },
    Vantage { source: Source, exporter: Option<IpAddr>, agent: Option<IpAddr> },
}

impl Role {
    /// `text` is the sender's file, or its part of a later revision.
    pub(crate) fn plan(&self, text: &str) -> Result<Plan> {
        match *self {
            Self::Collector { listen } => {
                let file = CollectorFile::parse(text)?;
                Ok(Plan::collector(CollectorFile { listen: listen.unwrap_or(file.listen), ..file }))
            }
            Self::Vantage { ref source, exporter, agent } => {
                let file = VantageFile::parse(text)?;
                let exporter = match (exporter.or(file.exporter), source) {
                    (None, Source::Port(port)) if port.ip().is_loopback() => Some(port.ip()),
                    (None, Source::Port(port)) => {
                        bail!("--sflow {port} is open to the network: name the router with --exporter IP")
                    }
                    (exporter, _) => exporter,
                };
                Ok(Plan::lone(VantageFile { exporter, agent: agent.or(file.agent), ..file }, source.clone()))
            }
        }
    }
}

impl Plan {
    /// False for the seeds in a collector's own file.
    pub(super) fn has_routers(&self) -> bool {
        !self.cells.iter().all(|cell| cell.routers.is_empty())
    }

    /// What it must get from a server before it can report.
    pub(super) fn awaited(&self) -> Option<&'static str> {
        match self.has_routers() {
            false => Some("the routers"),
            true => self.lacks_prefixes.then_some("the prefix list"),
        }
    }

    /// For as long as a file's revision is in force, addresses that were edited there for a NAT stay. Those may as well
    /// be from a revision that a restore has lost, so the judges in force stay too.
    pub(super) fn with_edits_in(self, file: &Self) -> Self {
        if self.revision != file.revision || !self.has_the_key_of(file) {
            return self;
        }
        let plan = self.with_added_judges_of(file).unwrap_or(self);
        Self {
            source: file.source.clone(),
            metrics: file.metrics,
            dscp: file.dscp,
            budget: file.budget,
            ..plan
        }
    }

    /// The same work, under the key of a later file.
    pub(super) fn with_key_of(&self, file: &Self) -> Self {
        Self { revision: file.revision, version: 0, key: file.key.clone(), ..self.clone() }
            .with_edits_in(file)
    }

    /// This plan's cells, under a list that has its limits, until the rest of its own has come. It still counts as the
    /// `running` revision.
    pub(super) fn ahead_of(self, running: &Self, prefixes: Arc<PrefixList>) -> Self {
        Self {
            revision: running.revision,
            budget: running.budget,
            ..self.with_prefixes(running.version, prefixes)
        }
    }

    pub(super) fn edition(&self) -> Edition {
        Edition { revision: self.revision, version: self.version }
    }

    pub(super) fn with_prefixes(self, version: u64, prefixes: Arc<PrefixList>) -> Self {
        Self { version, prefixes, lacks_prefixes: false, ..self }
    }

    /// It tells keys apart, and gives none away.
    pub(super) fn key_mark(&self) -> blake3::Hash {
        self.key.derive("floodwatch kept part v1").into()
    }

    pub(super) fn has_the_key_of(&self, other: &Self) -> bool {
        self.key_mark() == other.key_mark()
    }

    /// Every server that it knows.
    pub(super) fn servers(&self) -> impl Iterator<Item = &Address> {
        self.cells.iter().flat_map(|cell| &cell.judges).chain(&self.other_servers)
    }

    /// Takes from a later file what no revision that is fetched could move: where it listens, and the way to a cell's
    /// judges if all of them have moved. That file may never be applied, so it reports to the old addresses too.
    pub(super) fn take_addresses_of(&mut self, later: &Self) {
        (self.source, self.metrics) = (later.source.clone(), later.metrics);
        for cell in &mut self.cells {
            if !later.servers().any(|server| cell.judges.contains(server)) {
                let twin = later.cells.iter().find(|twin| twin.tag == cell.tag).or(later.cells.first());
                cell.judges.extend(twin.into_iter().flat_map(|twin| &twin.judges).cloned());
            }
        }
    }

    /// Each cell also reports to the judges that it has in `other`. None if it has all of those already.
    pub(super) fn with_added_judges_of(&self, other: &Self) -> Option<Self> {
        let mut plan = self.clone();
        for cell in &mut plan.cells {
            let twins = other.cells.iter().filter(|twin| twin.id == cell.id || twin.tag == cell.tag);
            let judges = twins.flat_map(|twin| &twin.judges);
            let missing: Vec<_> = judges.filter(|it| !cell.judges.contains(it)).cloned().collect();
            cell.judges.extend(missing);
        }
        (plan.servers().count() > self.servers().count()).then_some(plan)
    }

    /// The same work, reported under the names and to the judges that its cells have in `next`. None if it has those already.
    pub(super) fn with_judges_of(&self, next: &Self) -> Option<Self> {
        let (mut plan, mut is_news) = (self.clone(), false);
        let is_new = |twin: &&CellPlan| self.cells.iter().all(|cell| cell.tag != twin.tag);
        for cell in &mut plan.cells {
            let is_renamed = |twin: &&CellPlan| twin.vantages().eq(cell.vantages());
            let named = next.cells.iter().find(|twin| twin.tag == cell.tag);
            if let Some(twin) = named.or_else(|| next.cells.iter().filter(is_new).find(is_renamed)) {
                is_news |= (cell.tag, &cell.judges) != (twin.tag, &twin.judges);
                (cell.tag, cell.judges) = (twin.tag, twin.judges.clone());
            }
        }
        is_news.then_some(plan)
    }

    fn collector(file: CollectorFile) -> Self {
        let cells = file.cells.into_iter().map(|cell| CellPlan {
            id: cell.id.map_or_else(|| CellId::first_named(&cell.name), CellId::from),
            tag: CellTag::of(&cell.name),
            region: cell.region,
            roster: cell.roster.unwrap_or(0),
            judges: cell.judges,
            routers: cell.routers,
        });
        Self {
            revision: file.revision,
            version: 0,
            lacks_prefixes: file.needs_prefixes,
            source: Source::Port(file.listen),
            metrics: file.metrics,
            dscp: file.dscp,
            key: file.key.into(),
            budget: file.budget,
            tolerance: file.tolerance.unwrap_or(UNTIL_TOLD),
            prefixes: file.prefixes,
            expected: file.expected,
            tunnel_ends: file.tunnel_ends,
            cells: cells.collect(),
            other_servers: file.other_servers,
        }
    }

    fn lone(file: VantageFile, source: Source) -> Self {
        let router = RouterEntry {
            lone_vantage_at: None,
            vantage: file.key.vantage,
            name: None,
            exporter: file.exporter,
            agent: file.agent,
            sampling_rate: file.sampling_rate,
            active_timeout_s: file.active_timeout_s,
            direction: file.direction,
            overrule: file.overrule,
            vrfs: file.vrfs,
        };
        // The vantage's own file does not say, and a cell of this size is put forward as readily as any.
        let roster = file.roster.unwrap_or(usize::from(u16::MAX));
        Self {
            revision: file.revision,
            version: 0,
            lacks_prefixes: file.needs_prefixes,
            source,
            metrics: None,
            dscp: None,
            key: file.key.into(),
            budget: file.budget,
            tolerance: file.tolerance.unwrap_or(UNTIL_TOLD),
            prefixes: file.prefixes,
            expected: file.expected,
            tunnel_ends: file.tunnel_ends,
            other_servers: file.other_servers,
            cells: vec![CellPlan {
                id: CellId::default(),
                tag: CellTag::default(),
                region: None,
                roster,
                judges: file.judges,
                routers: vec![router],
            }],
        }
    }
}
