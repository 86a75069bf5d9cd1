//! Commands by which an operator vouches for what the ledger cannot check. Each first says what that is.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use floodwatch_config::ServerConfig;
use floodwatch_ledger::{Offline, StoreError, overlap};
use floodwatch_model::names::{ServerName, list};

use crate::history::print_heads;

/// Fewer members need fewer disks that have held the history, so they would not notice this one's loss.
const UNREADY: &str = "If the members become fewer, DO NOT GO ON with a staying member that has lost its disk: \
                       verdicts would be lost. Undo the change, and wait until that member is ready";

pub fn start_without(config: &ServerConfig, dead: BTreeSet<ServerName>, accepted: bool) -> Result<ExitCode> {
    let (me, members) = (&config.name, configured(config));
    ensure!(members.contains(me), "{me} is not a ledger member, so its start waits for no one in particular");
    ensure!(
        dead.is_subset(&members) && !dead.contains(me),
        "name only other members: the members are {}, and this server is {me}",
        list(&members)
    );
    ensure!(
        dead.len() < overlap(members.len()),
        "that leaves no majority: bring up new machines, and see `floodwatch ledger recover --help`"
    );
    let mut ledger = Offline::open(&config.data_dir, &config.topology)?;
    ensure!(ledger.joined(), "this disk has never served as a member, so it cannot stand in for the dead");
    print_heads(&ledger);
    let risk = format!(
        "{me} will start once without hearing from {dead}. That is safe if the disks of {me} and of the other \
         live members are the ones that they last ran on. If one is an older copy, such as a restored \
         snapshot, a verdict that only {dead} holds may be lost, and its number used again.",
        dead = list(&dead)
    );
    confirm(&risk, accepted, || ledger.excuse(dead))
}

pub fn replace(config: &ServerConfig, accepted: bool) -> Result<ExitCode> {
    let mut ledger = match Offline::open(&config.data_dir, &config.topology) {
        Err(missing @ StoreError::Missing(_)) => bail!("{missing}. A new member needs no command. {UNREADY}"),
        opened => opened?,
    };
    let (old, new) = (ledger.members().clone(), configured(config));
    if old == new {
        println!("nothing to do: the members of this ledger and of cluster.toml are both {}", list(&new));
        return Ok(ExitCode::SUCCESS);
    }
    let kept = &old & &new;
    ensure!(
        kept.len() >= overlap(old.len()),
        "most of the members {} would go, and a verdict may be held by them alone: change fewer at a time, \
         or see `floodwatch ledger recover --help`",
        list(&old)
    );
    ensure!(
        kept.len() >= overlap(new.len()),
        "most of the members {} would be new, which cannot be told from a lost majority: add fewer at a time, \
         from 1 to 2 to 3 to 5, and start them all after each step",
        list(&new)
    );
    ensure!(
        ledger.joined() || new.len() >= old.len() || !new.contains(&config.name),
        "this disk has not caught up with the ledger. {UNREADY}"
    );
    print_heads(&ledger);
    let risk = format!(
        "The members change from {} to {}. The ledger will start when all of the new members answer. That is \
         safe if the disks of {} are the ones that they last ran on. If one is empty or an older copy, a verdict that \
         only a leaving member holds may be lost, and its number used again.",
        list(&old),
        list(&new),
        list(&kept)
    );
    let joined = ledger.joined() && new.contains(&config.name);
    confirm(&risk, accepted, || ledger.enrol(&config.topology, joined))
}

pub fn recover(config: &ServerConfig, accepted: bool) -> Result<ExitCode> {
    let me = &config.name;
    ensure!(configured(config).contains(me), "{me} is not a ledger member: run this on the members");
    match Offline::open(&config.data_dir, &config.topology) {
        Ok(ledger) => print_heads(&ledger),
        Err(missing @ StoreError::Missing(_)) => println!("{missing}"),
        Err(error) => return Err(error.into()),
    }
    let risk = format!(
        "The disk of {me} will count as if it had lost nothing, and the ledger will go on from the longest \
         history that its members hold. Any later verdict is lost for good, EVEN IF IT WAS SHOWN, and its \
         number will be used again. Before going on, restore the history of any other server that holds more, \
         and afterwards restart every reader that had seen more."
    );
    confirm(&risk, accepted, || {
        Offline::open_or_create(&config.data_dir, &config.topology)?.enrol(&config.topology, true)
    })
}

fn confirm(risk: &str, accepted: bool, change: impl FnOnce() -> Result<(), StoreError>) -> Result<ExitCode> {
    println!("\n{risk}\n");
    if !accepted {
        println!("Nothing was changed. To go ahead, add --accept-risk.");
        return Ok(ExitCode::FAILURE);
    }
    change()?;
    println!("Done. The server can be started.");
    Ok(ExitCode::SUCCESS)
}

fn configured(config: &ServerConfig) -> BTreeSet<ServerName> {
    config.topology.members().cloned().collect()
}
