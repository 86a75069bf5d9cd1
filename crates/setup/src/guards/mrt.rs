//! Reads the routes that matter from a table dump (RFC 6396).

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::BufReader;
use std::iter::successors;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bgpkit_parser::models::{BgpElem, Community, MetaCommunity, MrtMessage};
use bgpkit_parser::{BgpkitParser, Elementor};
use floodwatch_model::groups::PrefixList;
use ipnet::IpNet;

pub type Routes = BTreeMap<IpNet, Route>;

/// All the paths to one prefix that were taken.
#[derive(Default)]
pub struct Route {
    pub next_hops: BTreeSet<IpAddr>,
    pub origins: BTreeSet<u32>,
    /// False if it was only kept since it carries a longer prefix of the list.
    pub is_ours: bool,
}

/// The prefix itself, and then each that is around it, but the default route.
pub fn outwards(net: IpNet) -> impl Iterator<Item = IpNet> {
    successors(Some(net), IpNet::supernet).filter(|net| net.prefix_len() > 0)
}

/// A standard or large community, written as [`text_of`] writes it.
pub fn community(text: &str) -> Result<String, &'static str> {
    let parts: Option<Vec<u32>> = text.split(':').map(|part| part.parse().ok()).collect();
    match parts.as_deref() {
        Some([a @ ..=65_535, b @ ..=65_535]) => Ok(format!("{a}:{b}")),
        Some([a, b, c]) => Ok(format!("{a}:{b}:{c}")),
        _ => Err("write a community such as 64500:100, or a large one such as 64500:1:2"),
    }
}

fn text_of(community: &MetaCommunity) -> Option<String> {
    match community {
        MetaCommunity::Plain(Community::Custom(asn, value)) => Some(format!("{}:{value}", asn.to_u32())),
        MetaCommunity::Large(large) => {
            Some(format!("{}:{}:{}", large.global_admin, large.local_data[0], large.local_data[1]))
        }
        _ => None,
    }
}

/// Most of a full table leads out of the network, through routers that guard nothing.
pub struct Selection<'a> {
    communities: &'a [String],
    within: HashSet<IpNet>,
    around_listed: HashSet<IpNet>,
}

impl<'a> Selection<'a> {
    pub fn new(communities: &'a [String], within: &[IpNet], list: &PrefixList) -> Self {
        let listed = || list.prefixes.iter().map(|prefix| prefix.net);
        let within = within.iter().map(IpNet::trunc).chain(listed()).collect();
        Self { communities, within, around_listed: listed().flat_map(outwards).collect() }
    }

    fn is_tagged(&self, path: &BgpElem) -> bool {
        let mut own = path.communities.iter().flatten().filter_map(text_of);
        !self.communities.is_empty() && own.any(|community| self.communities.contains(&community))
    }

    fn take(&self, paths: &[BgpElem], routes: &mut Routes) {
        let Some(net) =
            paths.first().map(|path| path.prefix.prefix.trunc()).filter(|net| net.prefix_len() > 0)
        else {
            return;
        };
        // A multihomed customer's prefix also comes from peers, without the community.
        let tagged: Vec<_> = paths.iter().filter(|path| self.is_tagged(path)).collect();
        let is_ours = !tagged.is_empty()
            || successors(Some(net), IpNet::supernet).any(|net| self.within.contains(&net));
        if !is_ours && !self.around_listed.contains(&net) {
            return;
        }
        let route = routes.entry(net).or_default();
        route.is_ours |= is_ours;
        for path in if tagged.is_empty() { paths.iter().collect() } else { tagged } {
            route.next_hops.extend(path.next_hop);
            route.origins.extend(path.origin_asns.iter().flatten().map(|asn| asn.to_u32()));
        }
    }
}

/// Any damage is an error, since a part of a table would read as drift.
pub fn read(path: &Path, selection: &Selection, routes: &mut Routes) -> Result<()> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let (mut elementor, mut paths) = (Elementor::new(), 0);
    for (record, number) in
        BgpkitParser::from_reader(BufReader::new(file)).into_fallible_record_iter().zip(1..)
    {
        let record = record.map_err(|error| {
            anyhow!("{name} is not a whole MRT dump, or is compressed: record {number}: {}", error.error)
        })?;
        ensure!(
            matches!(record.message, MrtMessage::TableDumpMessage(_) | MrtMessage::TableDumpV2Message(_)),
            "{name} holds BGP messages: dump the table instead"
        );
        let of_one_prefix = elementor.record_to_elems(record);
        paths += of_one_prefix.len();
        selection.take(&of_one_prefix, routes);
    }
    ensure!(paths > 0, "{name} holds no route");
    Ok(())
}
