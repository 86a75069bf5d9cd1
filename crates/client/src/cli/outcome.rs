//! What has come of an order, and so the exit code of the command that gave it.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::iter::successors;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use floodwatch_model::mitigation::{
    ControllerStatus, Diversion, DiversionPage, DiversionState, Order, OutputStatus,
};
use floodwatch_model::route::{ExactRoute, Treatment};
use ipnet::IpNet;
use tokio::time::sleep;

use super::diversions;
use crate::Client;

const REPORTED_WITHIN: Duration = Duration::from_secs(5);
/// For a controller that has taken the order in, and has very many routes to report.
const LISTED_WITHIN: Duration = Duration::from_mins(1);
/// Once one controller has the order, the command waits this long in all for the others and for the outputs, so that it
/// prints the routes as they end up.
const SETTLES_WITHIN: Duration = Duration::from_millis(1_200);
const ASK_EVERY: Duration = Duration::from_millis(100);
/// The exit code of an order that stands, but that is not known to be carried out.
const NOT_CARRIED_OUT: u8 = 3;

/// Waits for the controllers, and prints what they have done.
pub(super) async fn report(client: &Client, order: &Order) -> Result<ExitCode> {
    let began = Instant::now();
    // Every row bears on an order that has no prefix. No server may send so many in time, and none is needed.
    let short = if order.prefix.is_none() { awaited(client, order, began, false).await } else { None };
    let listed = awaited(client, order, began, true).await;
    match &listed {
        Some(page) => write!(io::stdout(), "\n{}", diversions::render(page, order.prefix.is_some()))?,
        None if short.is_some() => {
            writeln!(io::stderr(), "No server lists the routes in time: see `diversions`.")?
        }
        None => {}
    }
    let Some(page) = [short, listed].into_iter().flatten().max_by_key(|page| is_taken(order, page)) else {
        writeln!(io::stderr(), "The order stands, but no server says what has come of it.")?;
        return Ok(NOT_CARRIED_OUT.into());
    };
    ensure!(!is_refused(order, &page), "every controller's rules refuse the order, so it does nothing");
    for ControllerStatus { name, .. } in page.controllers.iter().filter(|own| !has_order(own)) {
        writeln!(io::stderr(), "Controller {name} has not reported the order.")?;
    }
    if is_taken(order, &page) {
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(io::stderr(), "The order stands, but no controller can carry it out at present.")?;
    Ok(NOT_CARRIED_OUT.into())
}

async fn awaited(client: &Client, order: &Order, began: Instant, has_rows: bool) -> Option<DiversionPage> {
    let mut page = None;
    loop {
        let waited = began.elapsed();
        page = client.outcome(order.id, has_rows, SETTLES_WITHIN).await.or(page);
        let is_last = waited >= page.as_ref().map_or(REPORTED_WITHIN, patience);
        let is_done = |page: &DiversionPage| {
            is_taken(order, page) && (is_settled(page) || began.elapsed() >= SETTLES_WITHIN)
        };
        if is_last || page.as_ref().is_some_and(is_done) {
            return page.map(|page| DiversionPage { orders: Vec::new(), ..page });
        }
        sleep(ASK_EVERY).await;
    }
}

fn patience(page: &DiversionPage) -> Duration {
    if page.controllers.iter().any(|own| own.is_reporting_order) { LISTED_WITHIN } else { REPORTED_WITHIN }
}

fn has_order(controller: &ControllerStatus) -> bool {
    controller.has_order == Some(true)
}

/// Whether a controller has the order, and a working output for routes if any controller has such an output. Where none
/// is listed there is nobody to wait for. An order's own route or rule must have reached one of the outputs that it is for.
fn is_taken(order: &Order, page: &DiversionPage) -> bool {
    let takes_routes = |output: &OutputStatus| output.max_routes.max(output.max_rules) > 0;
    let works = |output: &OutputStatus| {
        takes_routes(output) && output.session.map_or(output.error.is_none(), |own| own.established)
    };
    let needs_output = page.controllers.iter().flat_map(|own| &own.outputs).any(takes_routes);
    let has_sent = |controller: &ControllerStatus| {
        let rows = Vec::from_iter(page.rows().filter(|row| row.controller == controller.name));
        match (order.route(), order.approves.as_ref().filter(|own| !own.proposals.is_empty())) {
            (Some(route), _) => {
                is_at_an_output(route, &rows).unwrap_or(!is_refused_by(controller, order, page))
            }
            // A blackhole takes the place of a diversion that was approved with it.
            (None, Some(approval)) => {
                approval.proposals.iter().any(|&own| is_at_an_output(own, &rows) == Some(true))
            }
            (None, None) => true,
        }
    };
    let can_act = |own: &ControllerStatus| {
        has_order(own) && (!needs_output || own.outputs.iter().any(works)) && has_sent(own)
    };
    page.controllers.is_empty() || page.controllers.iter().any(can_act)
}

/// Whether one output has the route, or every piece into which the rules have cut it. None if no output has a row for it.
fn is_at_an_output(route: ExactRoute, rows: &[&Diversion]) -> Option<bool> {
    let carries_it_out = |own: ExactRoute| match route.treatment {
        Treatment::Adaptive { .. } => own.treatment.filter().is_some(),
        treatment => own.treatment == treatment,
    };
    let mut by_output = BTreeMap::<_, BTreeMap<_, _>>::new();
    for row in rows.iter().filter(|row| row.output.is_some() && route.prefix.contains(&row.prefix)) {
        if row.route().is_some_and(carries_it_out) {
            *by_output.entry(&row.output).or_default().entry(row.prefix).or_default() |= row.is_at_output();
        }
    }
    // A policy's route inside a piece says nothing of that piece.
    let has_all = |pieces: &BTreeMap<IpNet, bool>| {
        let is_inside_another = |prefix: &IpNet| {
            successors(prefix.supernet(), IpNet::supernet).any(|wide| pieces.contains_key(&wide))
        };
        pieces.iter().all(|(prefix, &is_taken)| is_taken || is_inside_another(prefix))
    };
    by_output.values().map(has_all).max()
}

fn is_settled(page: &DiversionPage) -> bool {
    let is_under_way =
        |row: &Arc<Diversion>| matches!(row.state, DiversionState::Sending | DiversionState::Withdrawing);
    page.controllers.iter().all(|own| has_order(own) || !own.up)
        && !page.diversions.iter().chain(&page.waiting).any(is_under_way)
}

/// A controller that has not answered may yet obey it.
fn is_refused(order: &Order, page: &DiversionPage) -> bool {
    !page.controllers.is_empty() && page.controllers.iter().all(|own| is_refused_by(own, order, page))
}

fn is_refused_by(controller: &ControllerStatus, order: &Order, page: &DiversionPage) -> bool {
    let Some(route) = order.route() else { return false };
    let is_for_it = |row: &&Diversion| {
        row.controller == controller.name && row.route() == Some(route) && row.by.as_ref() == Some(&order.by)
    };
    let mut rows = page.rows().filter(is_for_it).peekable();
    has_order(controller) && rows.peek().is_some() && rows.all(|row| row.state == DiversionState::Refused)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// Each controller with whether it has the order, and whether its session is up if it has one.
    fn is_taken_by(controllers: &[(bool, Option<bool>)]) -> bool {
        let controller = |&(has_order, established): &(bool, Option<bool>)| {
            let output = established.map(|established| {
                json!({"name": "edge", "kind": "bgp", "routes": 0, "max_routes": 1, "rules": 0, "max_rules": 0,
                    "queued": 0, "session": {"established": established}})
            });
            let outputs = Vec::from_iter(output);
            json!({"name": "ams", "up": true, "has_order": has_order, "heard_ms": 1, "outputs": outputs})
        };
        let controllers = from_value(controllers.iter().map(controller).collect()).unwrap();
        let order = json!({"id": 1, "kind": "resume", "by": "noc", "given_ms": 1, "up_to": {}});
        is_taken(&from_value(order).unwrap(), &DiversionPage { controllers, ..Default::default() })
    }

    #[test]
    fn a_filter_is_taken_only_once_an_output_has_its_rule() {
        let (prefix, rule) = ("203.0.113.0/24", "discard gre");
        let order = json!({"id": 1, "kind": "filter", "prefix": prefix, "rule": rule, "by": "noc", "given_ms": 1,
            "up_to": {}});
        let is_taken_with = |state: &str, taken_ms: Option<u64>| {
            let page = json!({
                "controllers": [{"name": "ams", "up": true, "has_order": true, "heard_ms": 1, "outputs": []}],
                "diversions": [{"prefix": prefix, "action": "divert", "state": "announced", "controller": "ams",
                    "output": "core", "attacks": [], "taken_ms": 1}],
                "waiting": [{"prefix": prefix, "action": "flowspec", "rule": rule, "state": state, "controller": "ams",
                    "output": (state != "refused").then_some("edge"), "attacks": [], "by": "noc", "taken_ms": taken_ms}],
                "past": [], "orders": []});
            is_taken(&from_value(order.clone()).unwrap(), &from_value(page).unwrap())
        };
        assert!(is_taken_with("announced", Some(1)));
        for (state, taken_ms) in
            [("sending", None), ("sending", Some(1)), ("queued", None), ("refused", None)]
        {
            assert!(!is_taken_with(state, taken_ms), "{state}");
        }
    }

    /// Each row is a prefix, an action and a state.
    fn is_taken_among(order: serde_json::Value, rows: &[(&str, &str, &str)]) -> bool {
        let row = |&(prefix, action, state): &(&str, &str, &str)| {
            json!({"prefix": prefix, "action": action, "state": state, "controller": "ams", "attacks": [],
                "output": (state != "refused").then_some("edge")})
        };
        let page = json!({
            "controllers": [{"name": "ams", "up": true, "has_order": true, "heard_ms": 1, "outputs": []}],
            "diversions": Vec::from_iter(rows.iter().map(row)), "waiting": [], "past": [], "orders": []});
        is_taken(&from_value(order).unwrap(), &from_value(page).unwrap())
    }

    #[test]
    fn a_diversion_is_not_taken_while_its_own_route_or_a_piece_of_it_is_queued() {
        let order = json!({"id": 1, "kind": "divert", "prefix": "10.0.0.0/23", "by": "noc", "given_ms": 1, "up_to": {}});
        for (first, second, expected) in [
            (("10.0.0.0/23", "queued"), ("10.0.1.0/24", "announced"), false),
            (("10.0.0.0/25", "queued"), ("10.0.1.0/24", "announced"), false),
            (("10.0.0.0/25", "announced"), ("10.0.1.0/24", "announced"), true),
            (("10.0.0.0/23", "announced"), ("10.0.1.0/24", "queued"), true),
        ] {
            let rows = [first, second].map(|(prefix, state)| (prefix, "divert", state));
            assert_eq!(is_taken_among(order.clone(), &rows), expected, "{rows:?}");
        }
    }

    #[test]
    fn a_confirmation_is_taken_only_once_an_output_has_what_it_approves() {
        let order = json!({"id": 1, "kind": "confirm", "prefix": "10.0.0.7/32", "attack": "r0-1-1", "by": "noc",
            "given_ms": 1, "up_to": {}, "approves": {"proposals": [{"prefix": "10.0.0.0/24", "action": "divert"}]}});
        assert!(!is_taken_among(order.clone(), &[("10.0.0.7/32", "divert", "refused")]));
        assert!(is_taken_among(order, &[("10.0.0.0/24", "divert", "announced")]));
    }

    #[test]
    fn an_order_is_taken_only_by_a_controller_that_reports_it_and_can_act() {
        assert!(is_taken_by(&[]) && is_taken_by(&[(true, None)]));
        assert!(is_taken_by(&[(false, Some(true)), (true, Some(true))]));
        assert!(!is_taken_by(&[(false, Some(true))]) && !is_taken_by(&[(true, Some(false))]));
        assert!(!is_taken_by(&[(true, None), (false, Some(true))]));
    }

    #[tokio::test]
    async fn an_order_on_everything_succeeds_though_no_server_sends_its_rows() {
        use std::io::{BufRead, BufReader};

        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client =
            Client::new(&[format!("http://{}", listener.local_addr().unwrap())], None, None).unwrap();
        let controller = json!({"name": "ams", "up": true, "has_order": true, "heard_ms": 1, "outputs": []});
        let page =
            json!({"controllers": [controller], "diversions": [], "waiting": [], "past": [], "orders": []});
        std::thread::spawn(move || {
            for mut asker in listener.incoming().flatten() {
                let head =
                    BufReader::new(&asker).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
                if String::from_iter(head).contains("rows=false") {
                    _ = write!(asker, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{page}");
                }
            }
        });
        let order = from_value(json!({"id": 1, "kind": "resume", "by": "noc", "given_ms": 1, "up_to": {}}));
        assert_eq!(report(&client, &order.unwrap()).await.unwrap(), ExitCode::SUCCESS);
    }

    #[test]
    fn an_earlier_diversion_is_no_obedience_to_a_blackhole() {
        let prefix = "203.0.113.0/24";
        let row = |action, state| json!({"prefix": prefix, "action": action, "state": state, "controller": "ams", "attacks": [], "by": "noc"});
        let page = from_value(json!({
            "controllers": [{"name": "ams", "up": true, "has_order": true, "heard_ms": 1, "outputs": []}],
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
