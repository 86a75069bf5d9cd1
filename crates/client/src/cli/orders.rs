//! The commands that give an order to the controllers.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::groups::prefix_or_address;
use floodwatch_model::mitigation::{
    Action, Diversion, DiversionPage, DiversionState, NewOrder, Order, OrderKind,
};
use ipnet::IpNet;
use tokio::time::sleep;

use super::admin::in_turn;
use super::{ClusterArgs, diversions, losses, write_json_line};
use crate::Client;

/// Controllers obey at once, but may report only once a second.
const OBEYED_WITHIN: Duration = Duration::from_millis(1_200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Order every controller to divert a prefix (needs an operator's token)
    #[command(after_help = "\
It shows what the controllers have done, and exits 0 if the order is durable and they do not all refuse it.

Examples:
  floodwatch divert --config admin.toml 203.0.113.0/24 --for 2h --note 'ticket 4711'
  floodwatch divert --config admin.toml 203.0.113.77 --blackhole")]
    Divert {
        /// A prefix or an address
        #[arg(value_parser = prefix)]
        prefix: IpNet,
        /// Discard its traffic instead
        #[arg(long)]
        blackhole: bool,
        /// Such as 90s, 30m, 2h or 7d [default: until it is released]
        #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
        for_s: Option<u32>,
        #[command(flatten)]
        giver: Giver,
    },
    /// Order every controller to withdraw a prefix's routes and rules (needs an operator's token)
    #[command(after_help = "\
A later attack on the prefix is mitigated as usual. So is one that is still open when the order expires.
It first names the open attacks, but for one on just that prefix, that would lose their protection. At a terminal
it then asks.

Examples:
  floodwatch release --config admin.toml 203.0.113.0/24
  floodwatch release --config admin.toml --all --for 10m")]
    Release {
        /// A prefix or an address
        #[arg(value_parser = prefix, required_unless_present = "all")]
        prefix: Option<IpNet>,
        /// Withdraw everything, and let no policy act until `resume` or the order's end
        #[arg(long, conflicts_with = "prefix")]
        all: bool,
        /// Do not ask, whichever attacks would lose their protection
        #[arg(long)]
        yes: bool,
        /// Such as 90s, 30m, 2h or 7d [default: 1h]
        #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
        for_s: Option<u32>,
        #[command(flatten)]
        giver: Giver,
    },
    /// Let policies act again after `release --all` (needs an operator's token)
    #[command(after_help = "Example:\n  floodwatch resume --config admin.toml")]
    Resume(Giver),
    /// Carry out what a policy proposes for an attack (needs an operator's token)
    #[command(after_help = "Example:\n  floodwatch confirm --config admin.toml r3-8-1")]
    Confirm {
        /// An open attack's id
        attack: AttackId,
        #[command(flatten)]
        giver: Giver,
    },
    /// Tell the floor that you are looking at an attack (needs an operator's token)
    #[command(
        after_help = "Example:\n  floodwatch acknowledge --config admin.toml r3-8-1 --note 'calling acme'"
    )]
    Acknowledge {
        /// An open attack's id
        attack: AttackId,
        #[command(flatten)]
        giver: Giver,
    },
    /// List what is diverted, what waits, the orders and the controllers
    #[command(after_help = "\
Examples:
  floodwatch diversions --config reader.toml
  floodwatch diversions --config reader.toml --attack r3-8-1")]
    Diversions(diversions::Args),
}

#[derive(clap::Args)]
pub struct Giver {
    /// Who gives the order
    #[arg(long, value_name = "NAME", env = "USER")]
    by: Option<String>,
    /// Why, in a line
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// To send an order again that has missed a zone: the key that its error gave
    #[arg(long, value_name = "TEXT")]
    key: Option<String>,
    /// Print the API's answer, and do not wait for the controllers
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(command: Command) -> Result<()> {
    let mut up_to = None;
    let (kind, prefix, attack, for_s, giver) = match command {
        Command::Diversions(args) => return diversions::run(args).await,
        Command::Divert { prefix, blackhole, for_s, giver } => (
            if blackhole { OrderKind::Blackhole } else { OrderKind::Divert },
            Some(prefix),
            None,
            for_s,
            giver,
        ),
        Command::Release { prefix, all, yes, for_s, giver } => {
            if let Some(prefix) = prefix {
                // A script is never asked: it gives no terminal, or takes what is printed.
                let asks = !yes && !giver.json && io::stdin().is_terminal() && io::stderr().is_terminal();
                up_to = losses::warn(&giver.cluster.client()?, prefix, asks).await?;
            }
            (if all { OrderKind::Pause } else { OrderKind::Release }, prefix, None, for_s, giver)
        }
        Command::Resume(giver) => (OrderKind::Resume, None, None, None, giver),
        Command::Confirm { attack, giver } => (OrderKind::Confirm, None, Some(attack), None, giver),
        Command::Acknowledge { attack, giver } => (OrderKind::Acknowledge, None, Some(attack), None, giver),
    };
    let (client, by) = (giver.cluster.client()?, giver.by.filter(|by| !by.is_empty()));
    let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let key = giver.key.or(Some(format!("{now_ns:x}-{}", std::process::id())));
    let order = NewOrder { kind, prefix, attack, for_s, by, note: giver.note, key, up_to };
    let (_, order) = in_turn(&client, async |server| Ok(client.give(server, &order).await?)).await?;
    if giver.json {
        return Ok(write_json_line(&mut io::stdout(), &order)?);
    }
    write!(io::stdout(), "{}", diversions::orders(std::slice::from_ref(&order)))?;
    if kind == OrderKind::Acknowledge {
        return Ok(());
    }
    let page = match outcome(&client, &order).await {
        Ok(page) => page,
        Err(error) => return Ok(writeln!(io::stdout(), "\n{error:#}")?),
    };
    write!(io::stdout(), "\n{}", diversions::render(&page))?;
    ensure!(
        !is_refused(&order, &page),
        "every controller's rules refuse the order, which stands until it is released"
    );
    Ok(())
}

/// A controller that has not answered may yet obey it.
fn is_refused(order: &Order, page: &DiversionPage) -> bool {
    let action = match order.kind {
        OrderKind::Divert => Action::Divert,
        OrderKind::Blackhole => Action::Blackhole,
        _ => return false,
    };
    let is_for_it = |row: &&Arc<Diversion>| {
        Some(row.prefix) == order.prefix && row.action == action && row.by.as_ref() == Some(&order.by)
    };
    let rows = || page.diversions.iter().chain(&page.waiting).filter(is_for_it);
    !page.controllers.is_empty()
        && page.controllers.iter().all(|controller| rows().any(|row| row.controller == controller.name))
        && rows().all(|row| row.state == DiversionState::Refused)
}

/// The rules may forbid what was ordered, and a controller may be down.
async fn outcome(client: &Client, order: &Order) -> Result<DiversionPage> {
    let read = async || client.diversions("past=false", false).await;
    let mut page = read().await.context("the order stands, but its outcome is not known")?;
    if page.controllers.iter().any(|controller| controller.up) {
        sleep(OBEYED_WITHIN).await;
        page = read().await.unwrap_or(page);
    }
    let touches = |done: &Arc<Diversion>| {
        order.prefix.is_none_or(|prefix| prefix.contains(&done.prefix) || done.prefix.contains(&prefix))
    };
    page.diversions.retain(touches);
    page.waiting.retain(touches);
    Ok(page)
}

fn prefix(text: &str) -> Result<IpNet> {
    prefix_or_address(text).context("write a prefix like 203.0.113.0/24, or an address")
}

pub(super) fn seconds(text: &str) -> Result<u32> {
    let units = [('s', 1), ('m', 60), ('h', 3_600), ('d', 86_400)];
    let read = |(unit, seconds)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds);
    let seconds = units.into_iter().find_map(read).context("write a time like 90s, 30m, 2h or 7d")?;
    ensure!(seconds > 0, "an order must stand for a second at least");
    Ok(seconds)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn an_earlier_diversion_is_no_obedience_to_a_blackhole() {
        let prefix = "203.0.113.0/24";
        let row = |action, state| json!({"prefix": prefix, "action": action, "state": state, "controller": "ams", "attacks": [], "by": "noc"});
        let page = from_value(json!({
            "controllers": [{"name": "ams", "up": true, "heard_ms": 1, "outputs": []}],
            "diversions": [row("divert", "announced")],
            "waiting": [row("blackhole", "refused")],
            "past": [],
            "orders": [],
        }))
        .unwrap();
        let order = |kind| {
            from_value(
                json!({"id": 1, "kind": kind, "prefix": prefix, "by": "noc", "given_ms": 1, "up_to": {}}),
            )
        };
        assert_eq!(
            ["divert", "blackhole"].map(|kind| is_refused(&order(kind).unwrap(), &page)),
            [false, true]
        );
    }
}
