//! `floodwatch rotate`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use floodwatch_config::{ClusterVersion, read_toml, replace_durably};

use crate::deployment::SECRETS;
use crate::secrets::Secrets;
use crate::turn::take_turn;
use crate::{Deployment, Scope, ZonedFolder};

#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  floodwatch rotate start prod     # then copy each server its file, apply, and hand out the clients' files
  floodwatch rotate finish prod    # then apply")]
pub enum Command {
    /// Make a new fleet secret and authority, which count beside the old
    Start {
        /// The deployment's folder
        dir: PathBuf,
    },
    /// Retire the old ones
    Finish {
        /// The deployment's folder
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    let (Command::Start { dir } | Command::Finish { dir }) = &command;
    ZonedFolder::refuse(dir)?;
    let _turn = take_turn(dir)?;
    let is_start = matches!(command, Command::Start { .. });
    let revised = Deployment::revise(dir, Scope::default(), |cluster, in_force| {
        let (newest, is_under_way) = (cluster.newest_generation(), cluster.secret_generations.len() > 1);
        if !is_start {
            ensure!(is_under_way, "no rotation is under way: begin with `floodwatch rotate start`");
            cluster.secret_generations = vec![newest];
            return Ok(());
        }
        ensure!(!is_under_way, "a rotation is under way: end it with `floodwatch rotate finish`");
        // The next step forgets the retired authority, whose certificates the servers show until then.
        ensure!(
            in_force.secret_generations == [newest],
            "the end of the last rotation is not in force: run `floodwatch apply` first"
        );
        let mut secrets: Secrets = read_toml(&dir.join(SECRETS))?;
        cluster.secret_mark = Some(secrets.add_generation(cluster)?);
        cluster.version = cluster.version.max(ClusterVersion::WithSecretMark);
        cluster.secret_generations.push(newest + 1);
        replace_durably(&dir.join(SECRETS), toml::to_string(&secrets)?.as_bytes())
    });
    let deployment = revised?.write()?;
    if is_start {
        deployment.write_all()?;
    } else {
        // The clients' files trust the old authority until an update after this is applied.
        deployment.write_servers()?;
    }
    let zoned = std::path::absolute(dir)?.parent().map(ZonedFolder::open).transpose()?.flatten();
    let update =
        zoned.map(|folder| format!("`{}` and `{}`", folder.update_command(), folder.apply_command()));
    let (hubs, zones) = update.map_or(Default::default(), |update| {
        (
            format!("\n   Run {update}, and reload each hub with its new file."),
            format!("\nThen have the other zones drop the old key, with {update}."),
        )
    });
    let (apply, dir) = (deployment.apply_command(), dir.display());
    let steps = match is_start {
        true => format!(
            "Wrote new secrets beside the old. Back up secrets.toml, and then:\n\
             1. Copy each server its server-NAME.toml, and reload it.\n\
             2. {apply}\n\
             3. Hand out reader.toml, ca.pem and the files in tokens/, which trust both authorities.{hubs}\n\
             4. Once every collector and vantage has run with this revision: floodwatch rotate finish {dir}"
        ),
        false => format!("Retired the old secrets. Put that in force with:\n  {apply}{zones}"),
    };
    Ok(writeln!(io::stdout(), "{steps}")?)
}
