//! Announces and withdraws routes through ExaBGP, by way of the relay that ExaBGP runs.
//!
//! The relay lives exactly as long as the ExaBGP that holds the routes, so a connection that ends is the
//! sign to announce everything again.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use ipnet::IpNet;
use serde::Deserialize;
use tokio::net::UnixStream;

use crate::event::Action;
use crate::relay::{Connection, Order, connection};

/// RFC 7999: the BLACKHOLE community, and NO_EXPORT to keep the route from spreading.
const BLACKHOLE: [Community; 2] = [Community::Standard(65_535, 666), Community::Standard(65_535, 65_281)];

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExaBgpEntry {
    socket: PathBuf,
    next_hop_v4: Option<Ipv4Addr>,
    next_hop_v6: Option<Ipv6Addr>,
    #[serde(default)]
    blackhole: bool,
    #[serde(default)]
    communities: Vec<Community>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
enum Community {
    Standard(u16, u16),
    Large(u32, u32, u32),
}

pub struct ExaBgp {
    entry: ExaBgpEntry,
    connection: Option<Connection>,
}

impl ExaBgp {
    pub fn new(mut entry: ExaBgpEntry, folder: &Path, allow: &[IpNet]) -> Result<Self> {
        for &prefix in allow {
            let key = if prefix.addr().is_ipv4() { "next_hop_v4" } else { "next_hop_v6" };
            ensure!(entry.next_hop(prefix).is_some(), "allow holds {prefix}, so set {key}");
        }
        if allow.is_empty() {
            tracing::warn!("allow is empty, so no route will be announced");
        }
        if entry.blackhole {
            entry.communities.extend(BLACKHOLE);
        }
        entry.communities.sort();
        entry.communities.dedup();
        entry.socket = folder.join(entry.socket);
        Ok(Self { entry, connection: None })
    }

    pub async fn deliver(&mut self, action: &Action) -> Result<()> {
        let (Action::Divert(route) | Action::Release(route)) = action else { return Ok(()) };
        let order = Order {
            epoch: route.cause.epoch,
            announce: matches!(action, Action::Divert(_)),
            prefix: route.prefix,
            // With the same attributes, ExaBGP keeps a withdrawal and the next announcement in order.
            attributes: self.entry.attributes(route.prefix),
        };
        let line = order.for_exabgp();
        // Put back only after its answer, so that a late answer is never taken for the next line's.
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        connection.send(order.to_string()).await?;
        let answer = connection.next().await.context("ExaBGP went away")??;
        ensure!(answer == "done", "ExaBGP refused {line:?}: does a neighbor's api section list the relay?");
        self.connection = Some(connection);
        Ok(())
    }

    pub async fn hung_up(&mut self) {
        let Some(connection) = &mut self.connection else { return std::future::pending().await };
        _ = connection.next().await;
        self.connection = None;
    }

    async fn connect(&self) -> Result<Connection> {
        let socket = &self.entry.socket;
        let stream = UnixStream::connect(socket).await;
        stream
            .map(connection)
            .with_context(|| format!("no relay at {}: is ExaBGP running?", socket.display()))
    }
}

impl ExaBgpEntry {
    fn next_hop(&self, prefix: IpNet) -> Option<IpAddr> {
        match prefix {
            IpNet::V4(_) => self.next_hop_v4.map(Into::into),
            IpNet::V6(_) => self.next_hop_v6.map(Into::into),
        }
    }

    fn attributes(&self, prefix: IpNet) -> String {
        // A next hop is missing only when a whole family has left the allow list and is being withdrawn.
        let next_hop = self.next_hop(prefix).unwrap_or(prefix.addr());
        let mut attributes = format!("next-hop {next_hop}");
        let (large, standard): (Vec<&Community>, _) =
            self.communities.iter().partition(|community| matches!(community, Community::Large(..)));
        for (keyword, list) in [("community", standard), ("large-community", large)] {
            if !list.is_empty() {
                let list: Vec<_> = list.iter().map(ToString::to_string).collect();
                attributes += &format!(" {keyword} [ {} ]", list.join(" "));
            }
        }
        attributes
    }
}

impl TryFrom<String> for Community {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let numbers: Result<Vec<u32>, _> = text.split(':').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[a, b]) if let (Ok(a), Ok(b)) = (a.try_into(), b.try_into()) => Ok(Self::Standard(a, b)),
            Ok(&[a, b, c]) => Ok(Self::Large(a, b, c)),
            _ => bail!("{text:?} is not a community like \"64500:10\" (up to 65535) or \"4200000000:1:10\""),
        }
    }
}

impl fmt::Display for Community {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Standard(a, b) => write!(f, "{a}:{b}"),
            Self::Large(a, b, c) => write!(f, "{a}:{b}:{c}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_community_cannot_carry_words_to_exabgp(text in "[0-9+]{0,6}(:[0-9]{0,11}){0,3}(\\PC|\n){0,2}") {
            if let Ok(community) = Community::try_from(text) {
                let sent = community.to_string();
                prop_assert!(sent.bytes().all(|byte| byte.is_ascii_digit() || byte == b':'));
                prop_assert_eq!(Community::try_from(sent).unwrap(), community);
            }
        }
    }
}
