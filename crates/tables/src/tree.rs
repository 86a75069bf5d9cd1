//! Names a long list of blobs by one digest: a root lists branches, and each branch lists leaves.

use std::collections::HashSet;

use crate::blob::{Blob, Blobs, Digest, LoadError};

/// The square root of the 4,000 chunks of a million rows, which makes the root as small as a branch.
const MEAN_LEAVES_IN_A_BRANCH: u8 = 64;

#[derive(Clone, Debug)]
pub struct Tree {
    root: Blob,
    branches: Vec<Blob>,
}

impl Tree {
    /// A leaf's own digest decides whether a branch begins there, so a new leaf shifts no other branch.
    pub fn over(leaves: &[Digest]) -> Self {
        let branches = leaves.chunk_by(|_, next| !next[0].is_multiple_of(MEAN_LEAVES_IN_A_BRANCH));
        let branches: Vec<_> = branches.map(|leaves| Blob::encode(&leaves)).collect();
        let digests: Vec<_> = branches.iter().map(Blob::digest).collect();
        Self { root: Blob::encode(&digests), branches }
    }

    pub fn digest(&self) -> Digest {
        self.root.digest()
    }

    /// The root and the branches.
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.branches.iter().chain([&self.root])
    }

    /// The leaves of a stored tree, in order.
    pub fn leaves(root: &Digest, blobs: &Blobs) -> Result<Vec<Digest>, LoadError> {
        let (mut leaves, mut seen) = (Vec::new(), HashSet::new());
        for branch in children(root, blobs)? {
            // A root that repeated one branch could name far more leaves than its sender has paid for.
            if !seen.insert(branch) {
                return Err(LoadError::Malformed);
            }
            leaves.extend(children(&branch, blobs)?);
        }
        Ok(leaves)
    }

    /// Adds the digests of a stored tree to `found`, as far as its blobs are there. It skips the branches that are in
    /// `found` already, so each further version of a table costs only what differs.
    pub fn mark(root: &Digest, blobs: &Blobs, found: &mut HashSet<Digest>) {
        found.insert(*root);
        for branch in children(root, blobs).unwrap_or_default() {
            if found.insert(branch) {
                found.extend(children(&branch, blobs).unwrap_or_default());
            }
        }
    }
}

fn children(node: &Digest, blobs: &Blobs) -> Result<Vec<Digest>, LoadError> {
    blobs.get(node)?.decode()
}
