//! `seeds.toml`: the part of `cluster.toml` by which a server finds and trusts its peers.
//!
//! It has no router, prefix or named token, so a server that is given it holds no copy of those that could go stale.

use anyhow::{Result, ensure};
use floodwatch_model::topology::Topology;

use crate::{ClusterFile, INITIAL_ADMIN, INITIAL_READER};

impl ClusterFile {
    pub fn seeds(&self) -> Self {
        let mut regions = self.regions.clone();
        for cell in &self.cells {
            if !regions.contains(&cell.region) {
                regions.push(cell.region.clone());
            }
        }
        // The server's own file holds these two tokens, and their tables say whether they still count.
        let mut tokens = self.tokens.clone();
        tokens.retain(|token| [INITIAL_READER, INITIAL_ADMIN].contains(&token.name.as_str()));
        Self {
            revision: self.revision,
            tolerated_liars: self.tolerated_liars,
            max_liars: self.max_liars,
            secret_generations: self.secret_generations.clone(),
            secret_mark: self.secret_mark.clone(),
            ca: self.ca.clone(),
            regions,
            tokens,
            ..Self::new(self.name.clone(), self.servers.clone(), Vec::new())
        }
    }

    pub fn is_seeds(&self) -> bool {
        !self.regions.is_empty()
    }

    /// Whether a server that has this file was given `whole`, or its seeds.
    pub fn stands_for(&self, whole: &Self) -> bool {
        if self.is_seeds() { *self == whole.seeds() } else { self == whole }
    }

    /// Checks the file with which a server starts, which may be either kind.
    pub(crate) fn starting_topology(&self) -> Result<Topology> {
        if !self.is_seeds() {
            return Ok(self.topology()?.with_version(0));
        }
        ensure!(
            *self == self.seeds(),
            "only seeds.toml has the key `regions`, and it has no roster, prefix or named token"
        );
        Ok(Topology::of_seeds(self.parts()?, self.regions.clone())?)
    }
}
