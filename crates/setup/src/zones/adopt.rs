//! Makes a running deployment the first zone of a new folder. Its own folder stays as it is.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{make_private_folder, replace_durably};
use floodwatch_model::names::ZoneName;

use super::ZonedFolder;
use crate::Deployment;
use crate::deployment::{Revised, Scope};
use crate::turn::take_turn;

/// Besides the folder's own files. Any other folder in it holds the data of daemons.
const FOLDERS: [&str; 3] = ["collectors", "tokens", "vantages"];

impl ZonedFolder {
    pub(super) fn adopt(mut self, zone: &ZoneName, old: &Path) -> Result<()> {
        let (running, _turn) = (Deployment::open(old)?, take_turn(old)?);
        ensure!(
            running.cluster().leaves_loopback() != self.is_on_loopback(),
            "{} and the hubs must be both on loopback or both off it: see --hub-hosts",
            old.display()
        );
        let dir = self.dir.join(zone.as_str());
        make_private_folder(&self.dir)?;
        copy_files(old, &dir, |_| true)?;
        for folder in FOLDERS.iter().filter(|folder| old.join(folder).is_dir()) {
            copy_files(&old.join(folder), &dir.join(folder), |path| {
                path.extension().is_some_and(|it| it == "toml")
            })?;
        }
        let mut tokens = Vec::new();
        let Revised { deployment, .. } = Deployment::revise(&dir, Scope::default(), |cluster, _| {
            tokens = self.admit_hubs(cluster)?;
            Ok(())
        })?;
        self.enter(zone.clone(), &deployment, tokens)?;
        self.issue()?;
        let mut out = io::stdout();
        writeln!(
            out,
            "Copied {} to {}, and wrote the hubs' files. Make all later changes in {}.",
            old.display(),
            dir.display(),
            self.dir.display()
        )?;
        writeln!(out, "Running daemons need no file. Let the hubs in, and then start them:")?;
        writeln!(out, "  {}", deployment.apply_command())?;
        self.hub_paths()
            .try_for_each(|path| writeln!(out, "  floodwatch hub --config {}", path.display()))?;
        Ok(())
    }
}

fn copy_files(from: &Path, to: &Path, is_wanted: fn(&Path) -> bool) -> Result<()> {
    make_private_folder(to)?;
    for entry in fs::read_dir(from)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if path.is_file() && is_wanted(&path) {
            replace_durably(
                &to.join(name),
                &fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?,
            )?;
        }
    }
    Ok(())
}
