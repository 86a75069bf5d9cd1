//! Works out the version that some requests make of the one in force.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use floodwatch_config::{Configuration, ServerConfig, Tables, TakenBack, Writes};
use floodwatch_model::base::{Base, Write, next_stamp};
use floodwatch_model::names::{RegionName, ServerName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_record::{ConfigChange, ConfigVersion, Revision};
use floodwatch_setup::{Edit, differing, differing_among};

use super::hand_out::Handout;
use super::request::{Request, Wish};
use super::succession::{conflict, describe};
use crate::api::base::Present;
use crate::api::error::{Answer, Refusal};
use crate::api::maintenance::check_service;

/// The API adds none beyond this, so that an export is still a file that `apply` takes.
const MOST_PREFIXES: usize = 2_000_000;
/// What the log keeps of each request's summary.
const SUMMARY_CHARS: usize = 2000;

/// What a draft must fit, besides the version in force.
pub struct Surroundings<'a> {
    pub members: &'a BTreeSet<ServerName>,
    /// The revision by which this server meets its peers.
    pub linked_by: u64,
    /// Its version is the one in force.
    pub present: Present,
    pub now: UnixMs,
    pub is_dry_run: bool,
    pub is_revision_recovered: bool,
    pub in_maintenance: BTreeSet<VantageId>,
}

/// What a request has done, or would do.
#[derive(Clone)]
pub struct Done {
    pub revision: u64,
    pub version: u64,
    pub base: Base,
    pub members: BTreeSet<ServerName>,
    /// For people.
    pub changes: Vec<String>,
    /// Above every write that it has followed.
    pub stamp: u64,
}

pub struct Draft {
    /// For each request.
    pub outcomes: Vec<Answer<Done>>,
    /// None if all were refused, or a dry run changes nothing.
    pub proposal: Option<Proposal>,
}

pub struct Proposal {
    pub entry: ConfigVersion,
    pub handout: Handout,
}

/// The configuration between two requests.
#[derive(Clone)]
pub struct State {
    pub in_force: Tables,
    pub applied: Tables,
    pub taken_back: TakenBack,
    pub writes: Writes,
    pub topology: Topology,
}

impl Draft {
    /// `own` is of the version in force. A request that is refused holds up none of the others.
    pub fn new(own: &ServerConfig, around: &Surroundings, requests: &[Request]) -> Answer<Self> {
        let &Surroundings { members, linked_by, .. } = around;
        let of_own_file = || Configuration::of_file(0, own.cluster.clone()).map_err(conflict);
        let last = own.configuration.clone().map_or_else(of_own_file, Ok)?;
        let (in_force, applied) = (last.in_force().clone(), last.applied().clone());
        let mut state = State {
            in_force,
            applied,
            taken_back: last.taken_back().clone(),
            writes: last.writes(),
            topology: own.topology.clone(),
        };
        let changes: Vec<_> = requests.iter().map(|request| state.take(own, around, request)).collect();

        let is_same = (&state.in_force, &state.applied) == (last.in_force(), last.applied());
        let (revision, wanted) =
            (state.in_force.revision, BTreeSet::from_iter(state.topology.members().cloned()));
        // A request that alters nothing takes a version too, so that no older one can undo what it has confirmed.
        let version = match last.version() {
            _ if changes.iter().all(Result::is_err) => last.version(),
            0 => revision,
            last => last + u64::from(!is_same || !around.is_dry_run),
        };
        let base = if around.is_dry_run { around.present } else { around.present.in_version(version) }.base();
        let done = |change: ConfigChange| Done {
            revision,
            version,
            base: base.clone(),
            members: wanted.clone(),
            changes: change.summary,
            stamp: next_stamp(state.writes.highest_stamp(), around.now, rand::random()),
        };
        let outcomes = changes.iter().cloned().map(|change| change.map(done)).collect();
        if version == last.version() {
            return Ok(Self { outcomes, proposal: None });
        }
        let touched = (state.in_force.tokens == own.cluster.tokens)
            .then(|| with_other_cells(&own.topology, &state.topology));
        let next = state.into_version(version, own, members)?;
        let entry = ConfigVersion {
            number: version,
            revision: Revision { number: revision, digest: next.digest(), members: wanted.clone() },
            changes: changes.into_iter().flatten().map(abridged).collect(),
            touched,
        };
        let handout = Handout::plan(own, next, [members.clone(), wanted], linked_by).map_err(conflict)?;
        Ok(Self { outcomes, proposal: Some(Proposal { entry, handout }) })
    }
}

impl State {
    /// The token is checked against the very version that the change follows, so none outlives its revocation.
    fn take(&mut self, own: &ServerConfig, around: &Surroundings, request: &Request) -> Answer<ConfigChange> {
        let permit = &request.permit;
        let caller = permit.caller_by(&own.file, &self.in_force)?;
        let known = request.known_version(self, around)?;
        let check_base =
            |rows: &_| known.map_or(Ok(()), |known| request.check_base(known, rows, self, around));
        let version = around.present.position.version + 1;
        let write =
            Write { version, stamp: next_stamp(self.writes.highest_stamp(), around.now, rand::random()) };
        let (mut next, mut summary) = match &request.wish {
            Wish::File(file) => {
                let (next, rows, summary) = file.follow(self, write, around.is_revision_recovered)?;
                check_base(&rows)?;
                (next, summary)
            }
            Wish::Edit { edit: edit @ Edit::Expected(rows), by_hub, .. } => {
                check_base(&edit.rows())?;
                let write = Write { stamp: by_hub.map_or(write.stamp, |by| by.stamp), ..write };
                self.with_expected(rows, &caller, write, by_hub.is_some(), around.now)?
            }
            &Wish::Edit { ref edit, may_blank, by_hub } => {
                let rows = edit.rows();
                check_base(&rows)?;
                let next = match by_hub {
                    Some(by) => self.edited_by_hub(edit, may_blank, by, version)?,
                    None => Self { writes: self.writes.with(&rows, write), ..self.edited(edit, may_blank)? },
                };
                (next, Vec::new())
            }
            Wish::Forwarded(zone, rows) => (
                self.with_forwarded(rows, version, around.now)?,
                vec![format!("catches up with zone {zone}")],
            ),
        };
        // The first version is the same whether the members start with its file, or are given that.
        if around.present.position.version == 0 {
            next.writes = Writes::of_file(next.in_force.revision);
        }
        let out = &around.in_maintenance;
        check_service(
            (&self.topology, out),
            (&next.topology, out),
            "end the maintenance of its other routers first",
        )?;
        if permit.caller_by(&own.file, &next.in_force).is_err() {
            return Err(conflict(
                "this revision revokes the token that applies it: use one that stays, so that you are not locked out",
            ));
        }
        summary.extend(describe(self, &next));
        *self = next;
        Ok(ConfigChange { by: caller.name, summary })
    }

    pub(super) fn edited(&self, edit: &Edit, may_blank: bool) -> Answer<Self> {
        if !may_blank {
            edit.check_blanks_nothing(&self.in_force).map_err(conflict)?;
        }
        let (in_force, topology) = edit.apply(&self.in_force, &self.topology).map_err(Refusal::bad_row)?;
        let count = in_force.prefixes.len();
        if count > MOST_PREFIXES.max(self.in_force.prefixes.len()) {
            return Err(conflict(format!(
                "the list would have {count} prefixes: the limit is {MOST_PREFIXES}"
            )));
        }
        Ok(self.with_rows(in_force, topology))
    }

    /// The next state within the same revision.
    pub(super) fn with_rows(&self, in_force: Tables, topology: Topology) -> Self {
        let changed = differing(&self.in_force, &in_force);
        let taken_back =
            self.taken_back.with(&changed.without(&differing_among(&changed, &self.applied, &in_force)));
        Self { in_force, applied: self.applied.clone(), taken_back, writes: self.writes.clone(), topology }
    }

    fn into_version(
        self,
        version: u64,
        own: &ServerConfig,
        members: &BTreeSet<ServerName>,
    ) -> Answer<Configuration> {
        let address = |name| own.cluster.server(name).map(|server| &server.peer).ok().or(own.peers.get(name));
        let leaving = members.iter().filter(|member| self.in_force.server(member).is_err());
        let leaving = leaving.filter_map(|name| Some((name.clone(), address(name)?.clone()))).collect();
        let writes = self.writes.bounded(&self.in_force);
        let next = Configuration::new(version, self.in_force, self.applied, self.taken_back, writes, leaving);
        if next.blobs().map(|blob| blob.bytes().len()).sum::<usize>() > Configuration::MAX_BYTES {
            let why = format!(
                "the configuration would take over {} MiB: shorten the customers' names",
                Configuration::MAX_BYTES >> 20
            );
            return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        Ok(next)
    }
}

fn with_other_cells(old: &Topology, new: &Topology) -> Vec<RegionName> {
    let [old, new] =
        [old, new].map(|it| BTreeSet::from_iter(it.cells().iter().map(|cell| (&cell.region, &cell.name))));
    let mut regions: Vec<_> = old.symmetric_difference(&new).map(|(region, _)| (*region).clone()).collect();
    regions.dedup();
    regions
}

fn abridged(ConfigChange { by, summary }: ConfigChange) -> ConfigChange {
    let share = SUMMARY_CHARS / summary.len().max(1);
    let cut = |line: String| match line.char_indices().nth(share) {
        Some((end, _)) => format!("{}...", &line[..line[..end].rfind(' ').map_or(end, |space| space + 1)]),
        None => line,
    };
    ConfigChange { by, summary: summary.into_iter().map(cut).collect() }
}
