//! Reads the routes that matter from a table dump (RFC 6396).

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::iter::successors;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bgpkit_parser::models::{BgpElem, Community, MetaCommunity, MrtMessage, TableDumpV2Message};
use bgpkit_parser::{Elementor, chunk_mrt_record};
use bytes::{Buf, Bytes};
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
    /// Whether these paths have one of our communities.
    is_tagged: bool,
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
        let listed = || list.iter().map(|prefix| prefix.net);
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
        let is_ours = paths.iter().any(|path| self.is_tagged(path))
            || successors(Some(net), IpNet::supernet).any(|net| self.within.contains(&net));
        if !is_ours && !self.around_listed.contains(&net) {
            return;
        }
        let route = routes.entry(net).or_default();
        for path in paths {
            // A multihomed customer's prefix also comes from peers, without the community, and perhaps in another dump.
            match (route.is_tagged, self.is_tagged(path)) {
                (true, false) => continue,
                (false, true) => *route = Route { is_tagged: true, ..Route::default() },
                _ => {}
            }
            // With none it leaves through some router that is not known.
            route.next_hops.insert(path.next_hop.unwrap_or(Ipv4Addr::UNSPECIFIED.into()));
            route.origins.extend(path.origin_asns.iter().flatten().map(|asn| asn.to_u32()));
        }
        route.is_ours |= is_ours;
    }
}

/// How many paths the body of a prefix's record holds, or None if its lengths do not add up. The parser stops at
/// such damage without an error.
fn paths_in(mut body: Bytes, has_path_ids: bool) -> Option<usize> {
    const HAS_LONG_LENGTH: u8 = 0x10;
    let cut = |bytes: &mut Bytes, len: usize| (len <= bytes.len()).then(|| bytes.split_to(len));
    let prefix_bits = cut(&mut body, 5)?[4];
    cut(&mut body, prefix_bits.div_ceil(8).into())?;
    let count = body.try_get_u16().ok()?;
    for _ in 0..count {
        cut(&mut body, if has_path_ids { 10 } else { 6 })?;
        let len = body.try_get_u16().ok()?;
        let mut attributes = cut(&mut body, len.into())?;
        while !attributes.is_empty() {
            let is_long = cut(&mut attributes, 2)?[0] & HAS_LONG_LENGTH != 0;
            let len = attributes.try_get_uint(if is_long { 2 } else { 1 }).ok()?;
            cut(&mut attributes, len as usize)?;
        }
    }
    body.is_empty().then_some(count.into())
}

pub fn read(path: &Path, selection: &Selection, routes: &mut Routes) -> Result<()> {
    read_each(path, |paths| selection.take(paths, routes))
}

/// Each prefix but the default route, with the AS that its first path begins in. Sorted.
pub fn read_origins(path: &Path) -> Result<Vec<(IpNet, u32)>> {
    let mut origins = Vec::new();
    let origin =
        |path: &BgpElem| Some((path.prefix.prefix.trunc(), path.origin_asns.as_ref()?.first()?.to_u32()));
    read_each(path, |paths| {
        origins.extend(paths.iter().find_map(origin).filter(|it| it.0.prefix_len() > 0))
    })?;
    origins.sort_unstable();
    Ok(origins)
}

/// Gives each prefix's paths. Any damage is an error, since a part of a table would read as drift.
fn read_each(path: &Path, mut take: impl FnMut(&[BgpElem])) -> Result<()> {
    let name = path.display();
    let mut file = BufReader::new(File::open(path).with_context(|| format!("cannot read {name}"))?);
    let (mut elementor, mut paths, mut number) = (Elementor::new(), 0, 0);
    while !file.fill_buf().with_context(|| format!("cannot read {name}"))?.is_empty() {
        number += 1;
        let damaged = || format!("{name} is not a whole MRT dump, or is compressed: record {number}");
        let raw = chunk_mrt_record(&mut file).map_err(|error| error.error).with_context(damaged)?;
        let body = raw.message_bytes.clone();
        let record = raw.parse().with_context(damaged)?;
        let stated = match &record.message {
            MrtMessage::TableDumpV2Message(TableDumpV2Message::RibAfi(rib)) => {
                use bgpkit_parser::models::TableDumpV2Type::*;
                if let RibIpv4Multicast
                | RibIpv4MulticastAddPath
                | RibIpv6Multicast
                | RibIpv6MulticastAddPath = rib.rib_type
                {
                    continue;
                }
                let has_path_ids = rib.rib_entries.first().is_some_and(|entry| entry.path_id.is_some());
                Some(paths_in(body, has_path_ids).with_context(damaged)?)
            }
            MrtMessage::TableDumpMessage(_) | MrtMessage::TableDumpV2Message(_) => None,
            _ => bail!("{name} holds BGP messages: dump the table instead"),
        };
        let of_one_prefix = elementor.record_to_elems(record);
        ensure!(stated.is_none_or(|stated| stated == of_one_prefix.len()), damaged());
        paths += of_one_prefix.len();
        take(&of_one_prefix);
    }
    ensure!(paths > 0, "{name} holds no route");
    Ok(())
}
