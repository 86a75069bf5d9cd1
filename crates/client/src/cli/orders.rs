//! The commands that give an order to the controllers.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::groups::prefix_or_address;
use floodwatch_model::mitigation::{
    Action, DOWN_AFTER, Diversion, DiversionPage, DiversionState, NewOrder, Order, OrderKind,
};
use floodwatch_model::route::Treatment;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use tokio::time::sleep;

use super::admin::in_turn;
use super::{ClusterArgs, diversions, losses, proposals, write_json_line};
use crate::Client;

/// Controllers obey at once, but may report only once a second.
const OBEYED_WITHIN: Duration = Duration::from_millis(1_200);
/// The exit code of an order that stands, but that nothing can carry out at present.
const NOT_CARRIED_OUT: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Order every controller to divert a prefix (needs an operator's token)
    #[command(after_help = "\
It shows what the controllers have done. It exits 2 if they all refuse the order, and 3 if the order stands but every
controller is down or cannot reach its outputs.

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
        /// Do not ask before a blackhole that is wider than a /24 or /48
        #[arg(long, requires = "blackhole")]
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
It first names the open attacks, but for one on just that prefix, that would lose their protection. At a terminal
it then asks.

Examples:
  floodwatch release --config admin.toml 203.0.113.0/24
  floodwatch release --config admin.toml 203.0.113.77 --only 'discard udp fragments over 900 bytes'
  floodwatch release --config admin.toml --all --for 10m")]
    Release {
        /// A prefix or an address
        #[arg(value_parser = prefix, required_unless_present = "all")]
        prefix: Option<IpNet>,
        /// Withdraw everything, and let no policy act until `resume` or the order's end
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
release of the attack.

Example:
  floodwatch confirm --config admin.toml r3-8-1")]
    Confirm {
        /// An open attack's id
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
    /// To send an order again that has missed a zone: the key that its error gave
    #[arg(long, value_name = "TEXT")]
    key: Option<String>,
    /// Print the API's answer, and do not wait for the controllers
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl Giver {
    /// A script is never asked: it gives no terminal, or takes what is printed.
    fn is_a_person(&self) -> bool {
        !self.json && io::stdin().is_terminal() && io::stderr().is_terminal()
    }
}

pub async fn run(command: Command) -> Result<ExitCode> {
    let (mut up_to, mut only, mut proposals) = (None, None, None);
    let (kind, prefix, attack, for_s, giver) = match command {
        Command::Diversions(args) => return diversions::run(args).await.map(|()| ExitCode::SUCCESS),
        Command::Divert { prefix, blackhole, yes, for_s, giver } => {
            if blackhole && !yes {
                confirm_width(prefix, giver.is_a_person())?;
            }
            (
                if blackhole { OrderKind::Blackhole } else { OrderKind::Divert },
                Some(prefix),
                None,
                for_s,
                giver,
            )
        }
        Command::Release { prefix, all, only: route, yes, for_s, giver } => {
            only = route;
            if let Some(prefix) = prefix {
                up_to =
                    losses::warn(&giver.cluster.client()?, prefix, only, !yes && giver.is_a_person()).await?;
            }
            (if all { OrderKind::Pause } else { OrderKind::Release }, prefix, None, for_s, giver)
        }
        Command::Resume(giver) => (OrderKind::Resume, None, None, None, giver),
        Command::Confirm { attack, yes, giver } => {
            proposals =
                Some(proposals::show(&giver.cluster.client()?, &attack, !yes && giver.is_a_person()).await?);
            (OrderKind::Confirm, None, Some(attack), None, giver)
        }
        Command::Acknowledge { attack, giver } => (OrderKind::Acknowledge, None, Some(attack), None, giver),
    };
    let (client, by) = (giver.cluster.client()?, giver.by.filter(|by| !by.is_empty()));
    let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let key = giver.key.or(Some(format!("{now_ns:x}-{}", std::process::id())));
    let order = NewOrder { kind, prefix, attack, for_s, by, note: giver.note, key, up_to, only, proposals };
    let order = give(&client, order).await?;
    if giver.json {
        write_json_line(&mut io::stdout(), &order)?;
        return Ok(ExitCode::SUCCESS);
    }
    write!(io::stdout(), "{}", diversions::orders(std::slice::from_ref(&order)))?;
    if kind == OrderKind::Acknowledge {
        return Ok(ExitCode::SUCCESS);
    }
    let (before, page) = match outcome(&client, &order).await {
        Ok(pages) => pages,
        Err(error) => {
            writeln!(io::stdout(), "\n{error:#}")?;
            return Ok(ExitCode::SUCCESS);
        }
    };
    write!(io::stdout(), "\n{}", diversions::render(&page))?;
    ensure!(!is_refused(&order, &page), "every controller's rules refuse the order, so it does nothing");
    if are_all_outputs_down(&page, last_heard(&before, &order)) {
        writeln!(io::stderr(), "The order stands, but no controller can carry it out at present.")?;
    }
    Ok(if was_given_to_none(&before, &page) { NOT_CARRIED_OUT.into() } else { ExitCode::SUCCESS })
}

/// The pages are from just after the order, and from the end of the wait. A controller that still counted as up at
/// the first may only be restarting, which must not fail a script.
fn was_given_to_none(before: &DiversionPage, after: &DiversionPage) -> bool {
    let mut controllers = after.controllers.clone();
    for own in &mut controllers {
        own.up |= before.controllers.iter().any(|then| then.up && then.name == own.name);
    }
    are_all_outputs_down(&DiversionPage { controllers, ..Default::default() }, UnixMs(0))
}

/// A controller that has just died still reads as up, so only a later report shows that it has lived to obey.
fn last_heard(page: &DiversionPage, order: &Order) -> UnixMs {
    page.controllers.iter().map(|own| own.heard_ms).fold(order.given_ms, UnixMs::max)
}

/// The next hub may not have copied any zone that took the first try, so it gets that try's rank.
async fn give(client: &Client, order: NewOrder) -> Result<Order> {
    let (first_try, unanswered) = (OnceLock::new(), OnceLock::new());
    let ask = async |server| {
        let key = first_try.get().or(order.key.as_ref()).cloned();
        let outcome = client.give(server, &NewOrder { key, ..order.clone() }).await;
        if let Err(crate::Error::ZonesMissed { resend_key, .. }) = &outcome {
            first_try.get_or_init(|| resend_key.clone());
        } else if let (Err(crate::Error::Unavailable { .. }), Some(key)) = (&outcome, &order.key) {
            unanswered.get_or_init(|| key.clone());
        }
        Ok(outcome?)
    };
    let outcome = in_turn(client, ask).await.map(|(_, order)| order);
    // A hub's own refusal names a better key.
    match unanswered.get().filter(|_| first_try.get().is_none()) {
        Some(key) => outcome
            .map_err(|why| why.context(format!("the order may stand, so send it again with --key {key}"))),
        None => outcome,
    }
}

fn confirm_width(prefix: IpNet, asks: bool) -> Result<()> {
    let widest = if prefix.addr().is_ipv4() { 24 } else { 48 };
    ensure!(
        prefix.prefix_len() >= widest || (asks && agrees(&format!("Discard all traffic to {prefix}?"))?),
        "nothing was ordered: a blackhole that is wider than a /{widest} needs --yes"
    );
    Ok(())
}

pub(super) fn agrees(question: &str) -> Result<bool> {
    write!(io::stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

/// Whether there are outputs that take routes or rules, and each is failing or has a controller that is down, or was
/// not heard `after` that time.
fn are_all_outputs_down(page: &DiversionPage, after: UnixMs) -> bool {
    let works = page.controllers.iter().flat_map(|controller| {
        let outputs = controller.outputs.iter().filter(|output| output.max_routes.max(output.max_rules) > 0);
        outputs.map(|output| {
            controller.out_of_reach
                || controller.up
                    && controller.heard_ms > after
                    && output.session.map_or(output.error.is_none(), |own| own.established)
        })
    });
    works.max() == Some(false)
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
async fn outcome(client: &Client, order: &Order) -> Result<(DiversionPage, DiversionPage)> {
    let read = async || client.diversions("past=false", false).await;
    let mut page = read().await.context("the order stands, but its outcome is not known")?;
    // An output gets as long to come back as a silent controller does.
    let gives_up_at = Instant::now() + DOWN_AFTER;
    let (before, last_heard) = (page.clone(), last_heard(&page, order));
    while page.controllers.iter().any(|controller| controller.up) && Instant::now() < gives_up_at {
        sleep(OBEYED_WITHIN).await;
        page = read().await.unwrap_or(page);
        if !are_all_outputs_down(&page, last_heard) {
            break;
        }
    }
    let touches = |done: &Arc<Diversion>| {
        order.prefix.is_none_or(|prefix| prefix.contains(&done.prefix) || done.prefix.contains(&prefix))
    };
    page.diversions.retain(touches);
    page.waiting.retain(touches);
    Ok((before, page))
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
    fn an_order_is_not_carried_out_by_a_dead_controller_or_speaker() {
        let is_down = |(up, established, heard_ms)| {
            let output = json!({"name": "edge", "kind": "bgp", "routes": 0, "max_routes": 1, "rules": 0, "max_rules": 0,
                "queued": 0, "session": {"established": established}});
            let controller = json!({"name": "ams", "up": up, "heard_ms": heard_ms, "outputs": [output]});
            let page = json!({"controllers": [controller], "diversions": [], "waiting": [], "past": [], "orders": []});
            are_all_outputs_down(&from_value(page).unwrap(), UnixMs(1))
        };
        assert_eq!(
            [(true, true, 2), (true, false, 2), (false, true, 2), (true, true, 1)].map(is_down),
            [false, true, true, true]
        );
    }

    #[test]
    fn an_order_fails_a_script_only_if_its_controller_was_down_before_and_after() {
        let page = |up| {
            let output = json!({"name": "o", "kind": "command", "routes": 0, "max_routes": 1, "rules": 0, "max_rules": 0, "queued": 0});
            let controller = json!({"name": "ams", "up": up, "heard_ms": 1, "outputs": [output]});
            DiversionPage { controllers: vec![from_value(controller).unwrap()], ..Default::default() }
        };
        let fails = |(before, after)| was_given_to_none(&page(before), &page(after));
        assert_eq!([(false, false), (true, false), (false, true)].map(fails), [true, false, false]);
    }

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
