//! `floodwatch diversions`.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{
    ControllerStatus, Diversion, DiversionPage, DiversionState, Order, OutputStatus, is_controller_name,
};
use floodwatch_model::names::list;
use floodwatch_model::time::UnixMs;
use futures_util::future::join_all;

use super::{ClusterArgs, write_json_line};
use crate::table::columns;
use crate::words::{some_of, timestamp, word};

#[derive(clap::Args)]
#[group(id = "diversions")]
pub struct Args {
    /// All that was done and ordered for this attack
    #[arg(long, value_name = "ID")]
    attack: Option<AttackId>,
    /// Also what has been withdrawn, and the orders that no longer stand
    #[arg(long)]
    past: bool,
    /// First have the servers forget this retired controller (needs an operator's token)
    #[arg(long, value_name = "NAME")]
    forget: Option<String>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.cluster.client()?;
    if let Some(name) = &args.forget {
        ensure!(is_controller_name(name), "{name:?} is no controller's name");
        let asked = (0..client.servers().len()).map(|server| client.forget_controller(server, name));
        join_all(asked).await.into_iter().collect::<Result<(), _>>()?;
    }
    let query = match &args.attack {
        Some(id) => format!("attack={id}"),
        None => format!("past={}", args.past),
    };
    let print = |answer: DiversionPage| match args.json {
        true => Ok(write_json_line(&mut io::stdout(), &answer)?),
        false => Ok(write!(io::stdout(), "{}", render(&answer, args.attack.is_some()))?),
    };
    match client.diversions(&query, true).await {
        Ok(answer) => print(answer),
        Err(error) if error.is_transient() && args.attack.is_none() => {
            let Ok(routes) = client.diversions(&query, false).await else {
                return Err(error.into());
            };
            print(routes)?;
            Err(error).context("the routes are listed, but which orders stand is not known")
        }
        Err(error) => Err(error.into()),
    }
}

/// A page that is about an order or an attack has only the rows that overlap its prefix, so it `is_narrowed`.
pub(super) fn render(page: &DiversionPage, is_narrowed: bool) -> String {
    let there = if is_narrowed { " there" } else { "" };
    let mut rows = page.diversions.iter().chain(&page.waiting).chain(&page.past).peekable();
    let heading = ["PREFIX", "ACTION", "STATE", "SINCE", "CUSTOMER", "ATTACKS", "BY", "WHERE", "NOTE"];
    let mut parts = vec![match rows.peek() {
        Some(_) => columns(heading, rows.map(|diversion| row(diversion))),
        None if page.controllers.is_empty() => "It is not known what is diverted.\n".into(),
        None if page.controllers.iter().any(|controller| controller.out_of_reach) => {
            format!("Nothing was diverted{there} at the last reports, but a controller is out of reach.\n")
        }
        None if page.controllers.iter().any(|controller| !controller.up) => {
            format!("Nothing was diverted{there} at the last reports, but a controller is down.\n")
        }
        None => format!("Nothing is diverted{there}.\n"),
    }];
    parts.extend((!page.orders.is_empty()).then(|| orders(&page.orders)));
    parts.push(match page.controllers.is_empty() {
        true => "No controller has reported to this server. One that is down withdraws nothing.\n".into(),
        false => columns(
            ["CONTROLLER", "STATE", "OUTPUT", "ROUTES", "RULES", "QUEUED", "SESSION", "TROUBLE"],
            page.controllers.iter().flat_map(|controller| {
                controller.outputs.iter().map(move |output| output_row(controller, output))
            }),
        ),
    });
    parts.join("\n")
}

pub(super) fn orders(orders: &[Order]) -> String {
    let row = |order: &Order| {
        let subject = order.attack.as_ref().map(ToString::to_string).or(order.prefix.map(|p| p.to_string()));
        let missed = (!order.missed.is_empty()).then(|| format!("NOT IN ZONE {}", list(&order.missed)));
        let only = order.only.map(|only| format!("only {only}")).or(order.rule.map(|rule| rule.to_string()));
        [
            order.id.to_string(),
            word(&order.kind),
            subject.unwrap_or("everything".into()),
            order.by.to_string(),
            time(Some(order.given_ms)),
            order.ended_by.map_or_else(|| time(order.expires_ms), |id| format!("order {id}")),
            Vec::from_iter(missed.into_iter().chain(only).chain(order.note.clone())).join("; "),
        ]
    };
    columns(["ORDER", "KIND", "FOR", "BY", "GIVEN", "UNTIL", "NOTE"], orders.iter().map(row))
}

fn row(done: &Diversion) -> [String; 9] {
    let withdrawn = done.withdrawn_ms.map(|at| format!("until {}", time(Some(at))));
    let notes: Vec<_> = [done.rule.clone(), withdrawn, done.reason.clone()].into_iter().flatten().collect();
    // The API also calls a route refused if a person's order holds it back.
    let reason = done.reason.as_deref().filter(|_| done.state == DiversionState::Refused);
    let overruled = reason
        .and_then(|it| it.split(" by ").next())
        .filter(|it| ["released", "paused", "dismissed"].contains(it));
    let attacks = some_of(done.attacks.iter().rev().map(ToString::to_string), done.attacks.len(), 2);
    [
        done.prefix.to_string(),
        done.action.to_string(),
        overruled.map_or(word(&done.state), String::from),
        time(done.since_ms),
        done.other_customers
            .iter()
            .fold(done.customer.as_deref().unwrap_or("-").into(), |all: String, name| all + "," + name),
        if done.attacks.is_empty() { "-".into() } else { attacks },
        done.by.as_deref().unwrap_or("policy").into(),
        done.output
            .as_ref()
            .map_or(done.controller.to_string(), |output| format!("{}/{output}", done.controller)),
        notes.join("; "),
    ]
}

fn output_row(controller: &ControllerStatus, output: &OutputStatus) -> [String; 8] {
    let share = |used, most| if most == 0 { "-".into() } else { format!("{used}/{most}") };
    let silent = if controller.out_of_reach { "NOT KNOWN" } else { "DOWN" };
    let troubles: Vec<_> = [&controller.trouble, &output.error].into_iter().flatten().cloned().collect();
    [
        controller.name.to_string(),
        if controller.up {
            "up".into()
        } else {
            format!("{silent} since {}", time(Some(controller.heard_ms)))
        },
        format!("{} ({})", output.name, output.kind),
        share(output.routes, output.max_routes),
        share(output.rules, output.max_rules),
        output.queued.to_string(),
        output
            .session
            .filter(|_| controller.up)
            .map_or("-", |session| if session.established { "up" } else { "down" })
            .into(),
        troubles.join("; "),
    ]
}

fn time(at: Option<UnixMs>) -> String {
    at.map_or("-".into(), |at| format!("{:.0}", timestamp(at)))
}
