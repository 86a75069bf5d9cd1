//! The commands that give an order to the controllers.

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Match;
use floodwatch_model::groups::prefix_or_address;
use floodwatch_model::mitigation::{NewOrder, Order, OrderKind};
use floodwatch_model::route::{ExactRoute, Treatment};
use ipnet::IpNet;

use super::admin::in_turn;
use super::{ClusterArgs, confirm, diversions, filter, losses, outcome, write_json_line};
use crate::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Order every controller to divert a prefix (needs an operator's token)
    #[command(after_help = "\
It shows what the controllers have done. It exits 2 if they all refuse the order, and 3 if the order stands but no
output has taken its route within 5 s.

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
        /// Do not ask before it displaces a route, or blackholes several customers or more than a /24 or /48
        #[arg(long)]
        yes: bool,
        /// Such as 90s, 30m, 2h or 7d [default: until it is released]
        #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
        for_s: Option<u32>,
        #[command(flatten)]
        giver: Giver,
    },
    /// Order every controller to announce a Flowspec rule (needs an operator's token)
    #[command(after_help = "\
It first shows how much of the open floods, and of their victims' calm traffic, the rule would match. At a terminal it
then asks. It exits as `divert` does.

Examples:
  floodwatch filter --config reader.toml 203.0.113.77 --protocol udp --length 1400-1500 --dry-run
  floodwatch filter --config admin.toml 203.0.113.77 --protocol udp --source-port 123 --for 1h")]
    Filter {
        /// A prefix or an address
        #[arg(value_parser = prefix)]
        prefix: IpNet,
        #[command(flatten)]
        rule: filter::Args,
        /// Only show what the rule would match
        #[arg(long)]
        dry_run: bool,
        /// Do not ask
        #[arg(long)]
        yes: bool,
        /// Such as 90s, 30m, 2h or 7d [default: until it is released]
        #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
        for_s: Option<u32>,
        #[command(flatten)]
        giver: Giver,
    },
    /// Order every controller to withdraw a prefix's routes and rules (needs an operator's token)
    #[command(after_help = "\
A later attack on the prefix is mitigated as usual. So is one that is still open when the order expires.
It first names the attacks and unconfirmed floods that would lose their protection, the manual orders that would end,
and the other routes that would go. At a terminal it then asks. `confirm` takes it back for an open attack.

Examples:
  floodwatch release --config admin.toml 203.0.113.0/24
  floodwatch release --config admin.toml 203.0.113.77 --only 'discard udp fragments over 900 bytes'
  floodwatch release --config admin.toml --all --for 10m")]
    Release {
        /// A prefix or an address
        #[arg(value_parser = prefix, required_unless_present = "all")]
        prefix: Option<IpNet>,
        /// Withdraw everything, and let no policy act until `resume` or the order's end. Manual routes do not return
        #[arg(long, conflicts_with = "prefix")]
        all: bool,
        /// Withdraw just this route of the prefix: divert, blackhole, or a rule as `diversions` lists it
        #[arg(long, value_name = "ROUTE", conflicts_with = "all")]
        only: Option<Treatment>,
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
    #[command(after_help = "\
It prints the routes that are proposed, and approves just those. At a terminal it asks first. It also takes back a
release or a dismissal of the attack. It does all that for the same flood in other regions too.

Example:
  floodwatch confirm --config admin.toml r3-8-1")]
    Confirm {
        /// An open or dismissed attack's id
        attack: AttackId,
        /// Do not ask
        #[arg(long)]
        yes: bool,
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
    /// To send an order again whose outcome is in doubt: the key that its error gave
    #[arg(long, value_name = "TEXT")]
    key: Option<String>,
    /// Print the API's answer, and do not wait for the controllers
    #[arg(long)]
    pub(super) json: bool,
    #[command(flatten)]
    pub(super) cluster: ClusterArgs,
}

impl Giver {
    /// With nothing but what the options say.
    pub(super) fn order(&self, kind: OrderKind) -> NewOrder {
        let (by, note, key) =
            (self.by.clone().filter(|by| !by.is_empty()), self.note.clone(), self.key.clone());
        let (prefix, attack, for_s, up_to, only, rule, proposals, seen) = Default::default();
        NewOrder { kind, prefix, attack, for_s, by, note, key, up_to, only, rule, proposals, seen }
    }

    /// A script is never asked: it gives no terminal, or takes what is printed.
    pub(super) fn is_a_person(&self) -> bool {
        !self.json && io::stdin().is_terminal() && io::stderr().is_terminal()
    }
}

pub async fn run(command: Command) -> Result<ExitCode> {
    let (order, yes, giver) = match command {
        Command::Diversions(args) => return diversions::run(args).await.map(|()| ExitCode::SUCCESS),
        Command::Divert { prefix, blackhole, yes, for_s, giver } => {
            let kind = if blackhole { OrderKind::Blackhole } else { OrderKind::Divert };
            (NewOrder { prefix: Some(prefix), for_s, ..giver.order(kind) }, yes, giver)
        }
        Command::Filter { prefix, rule, dry_run, yes, for_s, giver } => {
            let (client, rule) = (giver.cluster.client()?, rule.rule(prefix)?);
            if dry_run {
                return filter::print_preview(&client, prefix, rule, giver.json)
                    .await
                    .map(|()| ExitCode::SUCCESS);
            }
            if !giver.json {
                write!(io::stderr(), "{}", filter::warning(&client, prefix, rule).await)?;
            }
            (
                NewOrder { prefix: Some(prefix), rule: Some(rule), for_s, ..giver.order(OrderKind::Filter) },
                yes,
                giver,
            )
        }
        Command::Release { prefix, all, only, yes, for_s, giver } => {
            let kind = if all { OrderKind::Pause } else { OrderKind::Release };
            (NewOrder { prefix, only, for_s, ..giver.order(kind) }, yes, giver)
        }
        Command::Resume(giver) => (giver.order(OrderKind::Resume), false, giver),
        Command::Confirm { attack, yes, giver } => return confirm::run(&attack, yes, &giver).await,
        Command::Acknowledge { attack, giver } => {
            (NewOrder { attack: Some(attack), ..giver.order(OrderKind::Acknowledge) }, false, giver)
        }
    };
    let (client, kind) = (giver.cluster.client()?, order.kind);
    let order = agreed(&client, order, yes, &giver).await?;
    let order = give(&client, order).await?;
    if giver.json {
        write_json_line(&mut io::stdout(), &order)?;
        return Ok(ExitCode::SUCCESS);
    }
    write!(io::stdout(), "{}", diversions::orders(std::slice::from_ref(&order)))?;
    if kind == OrderKind::Acknowledge {
        return Ok(ExitCode::SUCCESS);
    }
    outcome::report(&client, &order).await
}

/// A hub ranks the order as it issues the key, so every try counts as the first.
pub(super) async fn give(client: &Client, mut order: NewOrder) -> Result<Order> {
    let issue = async |server| Ok(client.order_key(server, &order).await?);
    let (_, key) = in_turn(client, issue).await.context("nothing was ordered")?;
    order.key = Some(key.clone());
    let is_in_doubt = Cell::new(false);
    let ask = async |server| {
        let outcome = client.give(server, &order).await;
        is_in_doubt.update(|was| was || matches!(outcome, Err(crate::Error::Unavailable { .. })));
        Ok(outcome?)
    };
    match in_turn(client, ask).await {
        Err(why) if is_in_doubt.get() => {
            Err(why.context(format!("the order may stand, so send it again with --key {key}")))
        }
        outcome => Ok(outcome?.1),
    }
}

/// Shows what the order takes away, and asks a person. A script is refused a wide blackhole unless it says `yes`.
async fn agreed(client: &Client, mut order: NewOrder, yes: bool, giver: &Giver) -> Result<NewOrder> {
    let (kind, asks) = (order.kind, !yes && giver.is_a_person());
    let matches_all =
        kind == OrderKind::Blackhole || order.rule.is_some_and(|rule| rule.filter == Match::default());
    if let Some(prefix) = order.prefix.filter(|_| matches_all && !yes && !asks) {
        let widest = if prefix.addr().is_ipv4() { 24 } else { 48 };
        ensure!(
            !ExactRoute { prefix, treatment: Treatment::Blackhole }.is_wide(),
            "nothing was ordered: a blackhole that is wider than a /{widest} needs --yes"
        );
    }
    if kind.announces() || matches!(kind, OrderKind::Release | OrderKind::Pause) {
        let has_agreed = losses::warn(client, &mut order, asks).await?;
        ensure!(
            kind != OrderKind::Filter || !asks || has_agreed || agrees("Announce it?")?,
            "nothing was ordered"
        );
    }
    Ok(order)
}

pub(super) fn agrees(question: &str) -> Result<bool> {
    write!(io::stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

pub(super) fn prefix(text: &str) -> Result<IpNet> {
    prefix_or_address(text).context("write a prefix like 203.0.113.0/24, or an address")
}

pub(super) fn seconds(text: &str) -> Result<u32> {
    let seconds =
        floodwatch_model::time::parse_seconds(text).context("write a time like 90s, 30m, 2h or 7d")?;
    ensure!(seconds > 0, "an order must stand for a second at least");
    Ok(seconds)
}
