//! Commands by which an operator vouches for what the ledger cannot check. Each first says what that is.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::ServerConfig;
use floodwatch_ledger::Write;
use floodwatch_model::mitigation::{Order, OrderPage};
use floodwatch_model::names::{ServerName, list};
use floodwatch_model::time::UnixMs;
use floodwatch_record::{ConfigChange, ConfigVersion, Entry, RECOVERED_AT, Revision, State, Window};
use floodwatch_server::backup::restore_files;
use floodwatch_store::{Backup, Founding, SavedVersions, Store, StoreError, Upkeep};

use crate::configuration::{Known, print_tokens};
use crate::disk::{Disk, Holds};
use crate::history::{
    open_backup, print_heads, print_holes, print_lacks, print_old_heads, print_skipped, print_what_is_left,
};

const NEXT: &str = "Stop the controllers. In the data folder of every other server, delete any `ledger.redb` and all \
                    in `log` but `kept` and `kept-sequel`, which hold the outage's floods. Then start all the members. \
                    If the deployment's folder has a later revision, apply it at once. Later changes by the API \
                    are lost: make them again. Later orders are lost: give them again, releases too, \
                    before you start the controllers.";

pub fn start_without(config: &ServerConfig, dead: BTreeSet<ServerName>, accepted: bool) -> Result<ExitCode> {
    let disk = if accepted { Disk::write(config) } else { Disk::read(config) }?;
    let meta = if let Holds::New(stored) = disk.holds { stored.meta } else { None };
    let (members, mut meta) = (meta.and_then(|meta| Some((meta.members()?.clone(), meta))))
        .context("this disk has not served this release's ledger, so it cannot stand in for the dead")?;
    let me = &config.name;
    ensure!(members.voters.contains(me), "{me} has no vote in the ledger: run this on a member that waits");
    ensure!(
        dead.iter().all(|name| name != me && members.all().any(|member| member == name)),
        "name only other members: the members are {}, and this server is {me}",
        list(members.all())
    );
    ensure!(
        (&members.voters - &dead).len() >= members.majority(),
        "that leaves no majority: bring up new machines, and see `floodwatch ledger recover --help`"
    );
    let risk = format!(
        "{me} will start once without hearing from {dead}. That is safe if the disks of {me} and of the other \
         live members are the ones that they last ran on. If one is an older copy, such as a restored \
         snapshot, a verdict that only {dead} holds may be lost, and its number used again.",
        dead = list(&dead)
    );
    if !confirm(&risk, accepted) {
        return Ok(ExitCode::FAILURE);
    }
    meta.excuse(dead);
    disk.store.write(&Write { meta, checkpoint: None, slots: Vec::new() })?;
    println!("Done. The server can be started.");
    Ok(ExitCode::SUCCESS)
}

pub fn recover(config: &ServerConfig, from_nothing: bool, accepted: bool) -> Result<ExitCode> {
    match Disk::read(config) {
        Ok(Disk { store, holds: Holds::New(stored) }) => print_what_is_left(&store, &stored)?,
        Ok(Disk { holds: Holds::Old(old), .. }) => print_old_heads(&old),
        Err(error) if !matches!(error.downcast_ref(), Some(StoreError::Missing(_))) => return Err(error),
        _ => ensure!(
            from_nothing,
            "there is no ledger in {}. Run this on the one member with the longest history, and start this one \
             empty. If no disk and no backup is left, add --from-nothing",
            config.data_dir.display()
        ),
    }
    let risk = "A new ledger will go on from the history on this disk. Any later verdict is lost for good, EVEN IF \
                IT WAS SHOWN, and its number will be used again. Run this on one member only, after you have \
                restored to it the history of any other server that holds more.";
    if !confirm(risk, accepted) {
        return Ok(ExitCode::FAILURE);
    }
    let Disk { store, holds } = Disk::write(config)?;
    let founding = match holds {
        Holds::New(stored) => Founding::on_what_is_left(&store, &stored)?,
        Holds::Nothing => Founding::anew(&store)?,
        Holds::Old(old) => {
            let mut founding = Founding::anew(&store)?;
            old.verdicts_with(&old.voted()).try_for_each(|verdict| founding.push(&verdict?.into_entry()))?;
            founding
        }
    };
    found(config, &store, founding, Known::on_disk(&store))
}

pub fn restore(config: &ServerConfig, path: &Path) -> Result<ExitCode> {
    let (mut backup, wanted) = (open_backup(path)?, config.topology.cluster().clone());
    ensure!(backup.cluster == wanted, StoreError::OtherCluster { found: backup.cluster, wanted });
    let Disk { store, holds } = Disk::write(config)?;
    let stored = match holds {
        Holds::New(stored) => stored,
        Holds::Old(_) => bail!(
            "{} holds the ledger of an earlier release: start the server to upgrade it, or restore to an empty folder",
            config.data_dir.display()
        ),
        Holds::Nothing => {
            print_holes(&backup.holes);
            let known = Known::in_backup(backup.versions()?);
            add_files(&mut backup, config)?;
            let founding = backup.found(&store)?;
            print_heads(&founding, founding.base().number);
            print_skipped(&founding);
            return found(config, &store, founding, known);
        }
    };
    let (added, last) = backup.mend(&store)?;
    Known::in_backup(backup.versions()?).add_to(&store)?;
    print_holes(&backup.holes);
    for slot in &backup.given_up {
        println!("slot {} is left out: a recovery has given up the numbers of its verdicts", slot.first);
    }
    if let Some(mut meta) = stored.meta {
        meta.fill_up_to(last, &[&backup.holes[..], &backup.given_up].concat());
        store.write(&Write { meta, checkpoint: None, slots: Vec::new() })?;
    }
    println!(
        "added {added} slots to the ledger in {}, and the backup ends at slot {last}",
        config.data_dir.display()
    );
    add_files(&mut backup, config).map(|()| ExitCode::SUCCESS)
}

fn add_files(backup: &mut Backup, config: &ServerConfig) -> Result<()> {
    let count = restore_files(backup, &config.data_dir)?;
    println!("files of customers' traffic and unconfirmed floods in the backup: {count}");
    print_lacks(backup).map(drop)
}

fn found(config: &ServerConfig, store: &Store, mut founding: Founding, known: Known) -> Result<ExitCode> {
    let configuration = known.choose(config, &founding)?;
    let members: BTreeSet<_> = configuration.topology()?.members().cloned().collect();
    let (me, number, names) = (&config.name, configuration.revision(), list(&members));
    ensure!(members.contains(me), "{me} is not a ledger member: do this on one of {names}");
    let mut saved = SavedVersions::open(store);
    saved.hold(&configuration)?;
    let revision = Revision { number, digest: configuration.digest(), members: members.clone() };
    let change =
        ConfigChange { by: format!("a recovery on {me}"), summary: vec!["founds a new ledger".into()] };
    let version =
        ConfigVersion { touched: None, number: configuration.version(), revision, changes: vec![change] };
    founding.end_slot()?;
    // With a date, so that no server's file takes its place.
    founding.push(&Entry::Configured(version, RECOVERED_AT))?;
    print_what_stands(founding.state());
    print_tokens(configuration.in_force());
    founding.finish(members)?;
    saved.put_in_force(&configuration)?;
    store.note_tokens_revision(number)?;
    Upkeep::finish(store)?;
    println!("Founded a new ledger on this history, with revision {number} and the members {names}. {NEXT}");
    Ok(ExitCode::SUCCESS)
}

/// Whatever has ended them since is lost with the rest, and controllers obey them as soon as the servers run.
fn print_what_stands(state: &State) {
    let now = UnixMs(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let OrderPage { orders, replaced, .. } = state.orders().standing(now, |attack| state.is_open(attack));
    let order = |it: &Order| {
        let subject =
            it.prefix.map(|net| format!(" {net}")).or(it.attack.as_ref().map(|id| format!(" {id}")));
        let kind = format!("{:?}", it.kind).to_lowercase();
        format!("order {}: {kind}{}, given at {}", it.id, subject.unwrap_or_default(), it.given_ms.plain())
    };
    let window = |it: &Window| format!("maintenance of {}, until {}", list(&it.vantages), it.until.plain());
    let lines = orders.iter().chain(&replaced).map(order).chain(state.maintenance().open(now).map(window));
    let lines: String = lines.map(|line| format!("\n  {line}")).collect();
    if !lines.is_empty() {
        println!("These stand in this history, even if they have been ended since:{lines}");
    }
}

fn confirm(risk: &str, accepted: bool) -> bool {
    println!("\n{risk}\n");
    if !accepted {
        println!("Nothing was changed. To go ahead, add --accept-risk.");
    }
    accepted
}
