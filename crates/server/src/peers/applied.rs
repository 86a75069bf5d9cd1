//! The last revision that the ledger carried out, noted beside the server's file.
//!
//! A member that loses its data folder starts from its `cluster.toml` again, which may list members that have been
//! replaced since. Two of those on old disks would take it for the third of a whole ledger, and fork the history.
//! So the note lies where that file does, and keeps them out.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use floodwatch_config::ServerConfig;
use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

use super::hello::{Conflict, Hello};

#[derive(Serialize, Deserialize)]
struct Note {
    /// Of the files that it corrects. It says nothing about any others.
    #[serde(with = "hex")]
    files: [u8; 32],
    revision: u64,
    servers: BTreeSet<ServerName>,
}

pub struct Applied {
    path: PathBuf,
    files: [u8; 32],
    at_start: Option<Note>,
}

impl Applied {
    pub fn open(from_files: &ServerConfig) -> Self {
        let path = from_files.path.with_extension("applied");
        let files = blake3::keyed_hash(&from_files.fleet_secret.0, &from_files.topology.digest()).into();
        let note = fs::read(&path).ok().and_then(|text| serde_json::from_slice::<Note>(&text).ok());
        Self { path, files, at_start: note.filter(|note| note.files == files) }
    }

    /// Call it once the log names this revision, and has no member outside it. It waits for the disk.
    pub fn note(&self, config: &ServerConfig) -> io::Result<()> {
        let servers = config.topology.servers().iter().map(|server| server.name.clone()).collect();
        let note = Note { files: self.files, revision: config.topology.revision(), servers };
        // In place, since the server owns the file but not the folder.
        let mut file = File::create(&self.path)?;
        file.write_all(&serde_json::to_vec(&note)?).and_then(|()| file.sync_all())
    }

    pub(super) fn check(&self, theirs: &Hello) -> Result<(), Conflict> {
        match &self.at_start {
            Some(note) if theirs.revision < note.revision && !note.servers.contains(&theirs.server) => {
                Err(Conflict::Removed { server: theirs.server.clone(), revision: note.revision })
            }
            _ => Ok(()),
        }
    }
}
