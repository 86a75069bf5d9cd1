//! A syslog line for each attack that begins, changes or ends, for each order, and for each thing that another output has done.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_client::{Client, clock, table, words};
use floodwatch_config::Address;
use floodwatch_daemon::dns;
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Order;
use floodwatch_model::verdict::{Ruling, Verdict};
use serde::Serialize;
use serde_json::{Value, json};
use smol_str::SmolStr;
use tokio::net::{UdpSocket, UnixDatagram};
use tokio::sync::Mutex;

use super::customers::{ByAttack, Customers};
use crate::event::{News, Route};
use crate::rules::SyslogTarget;

/// The facility `daemon`, with each severity.
const WARNING: u8 = 3 * 8 + 4;
const NOTICE: u8 = 3 * 8 + 5;
/// What every receiver should take (RFC 5426, section 3.2).
const MAX_BYTES: usize = 2_048;
const ATTACKS_IN_LINE: usize = 8;

pub struct Syslog {
    target: Target,
    is_json: bool,
    customers: Customers,
}

/// What syslog is told beside the verdicts, as well as it can be.
#[allow(clippy::large_enum_variant, reason = "both are large, and each waits only until it is written")]
pub enum Mention {
    /// What an output has done, with the id and the giver of the order that a withdrawal obeys.
    Done {
        output: SmolStr,
        news: News,
        order: Option<(u64, SmolStr)>,
    },
    Order(Order),
}

enum Target {
    /// Lines take turns, so that a daemon which has stopped reading ties up one socket.
    Local(PathBuf, Mutex<()>),
    Remote(Address),
}

impl Syslog {
    /// What is sure to fit a line beside its header.
    pub const MAX_TEXT_BYTES: usize = MAX_BYTES - 150;

    pub fn new(target: &SyslogTarget, is_json: bool, folder: &Path) -> Self {
        let target = match target {
            SyslogTarget::Socket(socket) => Target::Local(folder.join(socket), Mutex::default()),
            SyslogTarget::Server(address) => Target::Remote(address.clone()),
        };
        Self { target, is_json, customers: Customers::default() }
    }

    pub async fn deliver(&self, news: &News, client: &Client) -> Result<()> {
        let News::Verdict(verdict) = news else { return Ok(()) };
        let customers = self.customers.of(verdict, client).await;
        let in_words = || {
            let lines = table::verdict_lines_with(verdict, |id| customers.get(id)?.as_deref());
            lines.into_iter().map(|line| (line.contains(" ATTACK "), line)).collect()
        };
        for (is_warning, line) in if self.is_json { json_lines(verdict, &customers) } else { in_words() } {
            self.send(is_warning, "verdict", &line).await?;
        }
        Ok(())
    }

    pub async fn mention(&self, mention: &Mention) -> Result<()> {
        let (id, line) = match mention {
            Mention::Order(order) => {
                ("order", if self.is_json { order_json(order) } else { order_words(order) })
            }
            Mention::Done { output, news, order } => {
                (news.name(), self.done_line(output, news, order.as_ref()))
            }
        };
        self.send(false, id, &line).await
    }

    fn done_line(&self, output: &str, news: &News, order: Option<&(u64, SmolStr)>) -> String {
        let Some(route) = news.route().filter(|_| self.is_json) else {
            let order = order.map(|(id, by)| format!(", on order {id} from {by}")).unwrap_or_default();
            return format!("{news} at {output}{order}");
        };
        // Only the newest attacks, so that the line is not cut.
        let attacks = route.attacks[route.attacks.len().saturating_sub(ATTACKS_IN_LINE)..].to_vec();
        let order = order.into_iter().flat_map(|(id, by)| [("order", json!(id)), ("by", json!(by))]);
        let about = [("event", json!(news.name())), ("output", json!(output))];
        json_line(&Route { attacks, ..route.clone() }, about.into_iter().chain(order))
    }

    pub async fn send(&self, is_warning: bool, id: &str, text: &str) -> Result<()> {
        let priority = if is_warning { WARNING } else { NOTICE };
        let (pid, text) = (std::process::id(), words::printable(text));
        let cut = |line: &String| line.floor_char_boundary(MAX_BYTES);
        match &self.target {
            // What listens on /dev/log adds the time and the host, and journald reads no other form.
            Target::Local(path, turn) => {
                let line = format!("<{priority}>floodwatch[{pid}]: {text}");
                let (_turn, socket) = (turn.lock().await, UnixDatagram::unbound()?);
                // Only a connected socket can wait for room. Any other always seems to have some.
                socket.connect(path).with_context(|| format!("no syslog at {}", path.display()))?;
                socket.send(&line.as_bytes()[..cut(&line)]).await?;
            }
            // RFC 5424.
            Target::Remote(address) => {
                let (time, host) = (words::timestamp(clock::now().wall), host_name());
                let line = format!("<{priority}>1 {time:.3} {host} floodwatch {pid} {id} - {text}");
                let to = *dns::lookup(address).await?.first().context("the name has no address")?;
                let any =
                    if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                UdpSocket::bind(SocketAddr::new(any, 0))
                    .await?
                    .send_to(&line.as_bytes()[..cut(&line)], to)
                    .await?;
            }
        }
        Ok(())
    }
}

/// Each with whether it is a warning.
fn json_lines(verdict: &Verdict, customers: &ByAttack) -> Vec<(bool, String)> {
    let about =
        |event| [("event", json!(event)), ("region", json!(verdict.region)), ("seq", json!(verdict.seq))];
    let began = verdict.began.iter().map(|attack| (true, json_line(attack, about("began"))));
    let with_customer =
        |event, id: &AttackId| about(event).into_iter().chain([("customer", json!(customers.get(id)))]);
    let changed = verdict.changed.iter().map(|it| (false, json_line(it, with_customer("changed", &it.id))));
    let ended = verdict.ended.iter().map(|it| (false, json_line(it, with_customer("ended", &it.id))));
    let clear = (verdict.status == Ruling::Clear).then(|| (false, json_line(&json!({}), about("clear"))));
    began.chain(changed).chain(ended).chain(clear).collect()
}

fn order_json(
    Order { id, kind, prefix, attack, by, note, given_ms, expires_ms, only, rule, .. }: &Order,
) -> String {
    json!({"event": "order", "id": id, "kind": kind, "prefix": prefix, "only": only, "rule": rule, "attack": attack, "by": by, "note": note,
        "given_ms": given_ms, "expires_ms": expires_ms})
    .to_string()
}

fn order_words(
    Order { id, kind, prefix, attack, by, note, given_ms, expires_ms, only, rule, .. }: &Order,
) -> String {
    let parts = [
        Some(format!("{:.3} order {id}: {}", words::timestamp(*given_ms), words::word(kind))),
        attack.as_ref().map(|attack| format!(" {attack} on")),
        prefix.map(|prefix| format!(" {prefix}")),
        only.as_ref().map(|only| format!(" (only {only})")),
        rule.map(|rule| format!(" ({rule})")),
        Some(format!(", by {by}")),
        expires_ms.map(|end| format!(", until {:.0}", words::timestamp(end))),
        note.as_ref().map(|note| format!(": {note}")),
    ];
    parts.into_iter().flatten().collect()
}

fn json_line(fields: &impl Serialize, more: impl IntoIterator<Item = (&'static str, Value)>) -> String {
    let mut line = json!(fields);
    more.into_iter().for_each(|(key, value)| line[key] = value);
    line.to_string()
}

pub fn host_name() -> String {
    let name = nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into_owned();
    if floodwatch_model::mitigation::is_controller_name(&name) { name } else { "localhost".into() }
}

#[cfg(test)]
#[tokio::test]
async fn a_daemon_that_does_not_read_ties_up_one_socket() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    let _daemon = UnixDatagram::bind(&path).unwrap();
    let syslog = Syslog::new(&SyslogTarget::Socket(path), false, folder.path());
    let files = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let mut lines = Vec::from_iter((0..900).map(|_| Box::pin(syslog.send(false, "id", "text"))));
    let before = files();
    for line in &mut lines {
        _ = futures_util::FutureExt::now_or_never(line);
    }
    // Other tests open a few files meanwhile.
    assert!(files() < before + 200);
}
