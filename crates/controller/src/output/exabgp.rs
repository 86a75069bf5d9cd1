//! Announces and withdraws routes and Flowspec rules through ExaBGP, by way of the relay that ExaBGP runs.
//!
//! The relay hangs up when ExaBGP ends or a session starts afresh. That is the sign to announce everything again.

use std::collections::BTreeSet;
use std::future::pending;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use floodwatch_model::mitigation::Action;
use floodwatch_routes::{Community, Match, TcpFlags};
use futures_util::{SinkExt, StreamExt};
use ipnet::IpNet;
use tokio::sync::{mpsc, oneshot};

use super::{Down, Kept, Refused};
use crate::event::{Event, News, Route};
use crate::relay::{Connection, DONE, DOWN, ERROR, HERE, Identity, KEPT, Line, NAMED_BLACKHOLE, connect};
use crate::rules::Peering;

type Request = (Line, oneshot::Sender<Result<String>>);

pub struct ExaBgp {
    pub identity: Identity,
    peering: Peering,
    requests: mpsc::Sender<Request>,
}

impl ExaBgp {
    /// Needs a Tokio runtime.
    pub fn new(
        peering: &Peering,
        folder: &Path,
        identity: Identity,
        on_reset: impl Fn() + Send + 'static,
    ) -> Self {
        let (requests, queue) = mpsc::channel(1);
        tokio::spawn(converse(folder.join(&peering.socket), identity, queue, on_reset));
        Self { identity, peering: peering.clone(), requests }
    }

    pub async fn deliver(&self, Event { news, yields, .. }: &Event) -> Result<()> {
        let (News::Announce(route) | News::Withdraw(route, _)) = news else { return Ok(()) };
        let is_announcement = matches!(news, News::Announce(_));
        let line = Line { yields: *yields, ..self.line(route, is_announcement) };
        let (text, (reply, answer)) = (line.for_exabgp(), oneshot::channel());
        _ = self.requests.send((line, reply)).await;
        match answer.await??.as_str() {
            DONE => Ok(()),
            // It refuses only what it cannot read or has no neighbor for, and so cannot have announced.
            ERROR if !is_announcement => Ok(()),
            ERROR => bail!(Refused(format!(
                "ExaBGP refused {text:?}: does the neighbor's api section list the relay?"
            ))),
            DOWN => bail!(Down("ExaBGP has it, but no BGP session that can carry it is up".into())),
            KEPT => bail!(Kept),
            other => bail!("the relay said {other:?}"),
        }
    }

    /// A withdrawal has the same attributes, for then ExaBGP keeps it and the next announcement in order.
    fn line(&self, Route { target, measure, cause, .. }: &Route, announce: bool) -> Line {
        let (prefix, table) =
            (target.prefix, self.peering.attributes.get(&measure.action).cloned().unwrap_or_default());
        let (what, mut attributes) = match (target.filter, measure.rate_bps) {
            (Some(filter), Some(bps)) => (flow(prefix, filter), vec![format!("rate-limit {}", bps / 8)]),
            (Some(filter), None) => (flow(prefix, filter), vec!["discard".into()]),
            // A next hop is missing only when it has left the rules, and its routes are being withdrawn.
            (None, _) => (
                format!("route {prefix}"),
                vec![format!("next-hop {}", table.next_hop(prefix).unwrap_or(prefix.addr()))],
            ),
        };
        attributes.extend(table.local_preference.map(|preference| format!("local-preference {preference}")));
        let communities = BTreeSet::from_iter(table.communities.into_iter().flatten());
        let (large, standard): (Vec<_>, _) =
            communities.iter().partition(|own| matches!(own, Community::Large(..)));
        for (keyword, list) in [("community", standard), ("large-community", large)] {
            let list: Vec<_> = list.into_iter().map(Community::to_string).collect();
            attributes.extend((!list.is_empty()).then(|| format!("{keyword} [ {} ]", list.join(" "))));
        }
        let mut line = Line {
            epoch: cause.epoch,
            yields: false,
            neighbor: self.peering.neighbor,
            announce,
            what,
            attributes: attributes.join(" "),
        };
        if measure.action == Action::Blackhole && !line.is_blackhole() {
            line.attributes += NAMED_BLACKHOLE;
        }
        line
    }
}

fn flow(prefix: IpNet, filter: Match) -> String {
    let Match { protocol, source_port, longer_than, tcp_flags, fragment, first_fragment } = filter;
    let is_v4 = prefix.addr().is_ipv4();
    let flags = |flags| match flags {
        TcpFlags::Syn => "syn&!ack",
        TcpFlags::SynAck => "syn&ack",
        TcpFlags::Ack => "ack&!syn&!rst",
        TcpFlags::Rst => "rst",
        TcpFlags::Odd => "push&syn push&rst syn&fin syn&rst",
    };
    let words = [
        Some(format!("flow route destination {prefix}")),
        protocol
            .map(|own| format!("{} {}", if is_v4 { "protocol" } else { "next-header" }, own.number(prefix))),
        source_port.map(|port| format!("source-port ={port}")),
        tcp_flags.map(|own| format!("tcp-flags [ {} ]", flags(own))),
        longer_than.map(|bytes| format!("packet-length >{bytes}")),
        fragment.then(|| "fragment [ is-fragment ]".into()),
        first_fragment.then(|| "fragment [ first-fragment ]".into()),
    ];
    words.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

/// Keeps the connection, and watches it between requests. It ends with the output.
async fn converse(
    socket: PathBuf,
    identity: Identity,
    mut requests: mpsc::Receiver<Request>,
    on_reset: impl Fn(),
) {
    let mut relay: Option<Connection> = None;
    loop {
        let unprompted = async {
            match &mut relay {
                Some(relay) => relay.next().await.and_then(Result::ok),
                None => pending().await,
            }
        };
        let is_lost = tokio::select! {
            text = unprompted => match &mut relay {
                Some(relay) if text.as_deref() == Some(HERE) => relay.send(HERE).await.is_err(),
                _ => true,
            },
            request = requests.recv() => {
                let Some((line, mut reply)) = request else { return };
                let was_connected = relay.is_some();
                let answer = tokio::select! {
                    answer = ask(&socket, identity, &mut relay, &line) => answer,
                    () = reply.closed() => Err(anyhow!("it took too long")),
                };
                let has_failed = answer.is_err();
                _ = reply.send(answer);
                // A late answer must never be taken for the next line's.
                relay.take_if(|_| has_failed).is_some() && was_connected
            }
        };
        if is_lost {
            relay = None;
            on_reset();
        }
    }
}

async fn ask(
    socket: &Path,
    identity: Identity,
    relay: &mut Option<Connection>,
    line: &Line,
) -> Result<String> {
    let relay = match relay {
        Some(relay) => relay,
        None => {
            let stream = connect(socket, identity).await.map_err(|error| {
                let absent = format!("no relay at {}", socket.display());
                anyhow!(Down(format!("is ExaBGP running?: {error}"))).context(Refused(absent))
            });
            relay.insert(stream?)
        }
    };
    relay.send(line.to_string()).await?;
    loop {
        let text =
            relay.next().await.context("the relay hung up: if it is from before 0.4, restart ExaBGP")??;
        if text != HERE {
            return Ok(text);
        }
    }
}
