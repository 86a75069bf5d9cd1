//! Names the prefix that a flood is spread over, if it is spread.
//!
//! Diverting a prefix moves all its hosts, so the name must be as narrow as the flood, and many flooded hosts
//! are not a carpet. Each half of a name must stand without its loudest sixteenth. Where one does not, or both have
//! an empty quarter, the halves are weighed apart. A new name must also pass the tests of [`floodwatch_rule::spread`].

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use floodwatch_model::claim::{Finding, Part, Row, Table};
use floodwatch_rule::spread::{Burden, Candidate, Hit, PART_LENGTH_V4, PART_LENGTH_V6};
use ipnet::IpNet;

use super::rule::Case;
use super::tiers;
use super::trim::trimmed;

/// Fewer addresses than this are hosts.
const LEAST_BITS: u8 = 3;
/// A flood on this share of a prefix is a carpet, however loud each host is.
const DENSITY: f32 = 0.125;
/// So many destinations of an even carpet hardly ever look like a narrower one.
const TELLING: f32 = 24.0;
/// The most carpets that are told apart in one block. More would be spread over it.
pub const MOST: usize = 8;

/// The lengths of the blocks in which carpets are sought, narrowest first. A carpet between two of them is
/// found in the wider.
pub fn block_lengths(net: IpNet) -> &'static [u8] {
    match net {
        IpNet::V4(_) => &[24, 20, 16],
        IpNet::V6(_) => &[64, 48, 32],
    }
}

/// The hosts of one IPv6 network are in no order, so rows name them by a digest, and it is named whole.
fn is_hashed(key: IpNet) -> bool {
    matches!(key, IpNet::V6(_)) && key.prefix_len() >= 64
}

/// The key under which senders speak of `victim`. `listed` is the length of its longest listed prefix.
pub fn key_of(victim: IpNet, listed: u8) -> IpNet {
    if victim.prefix_len() == victim.max_prefix_len() {
        return victim;
    }
    let block = block_lengths(victim).iter().find(|&&length| length <= victim.prefix_len());
    let length = block.map_or(victim.prefix_len(), |&length| length.max(listed));
    IpNet::new(victim.addr(), length).map_or(victim, |key| key.trunc())
}

/// False for most of a carpet's hold, so that what is left of it can show before its attack ends.
pub fn is_going_on(finding: &Finding) -> bool {
    4 * u32::from(finding.latest_ms) < u32::from(finding.hold_ms)
}

/// Whether one sender's part of a group still shows traffic all over `victim`, a carpet in the block `key`.
pub fn is_shown(key: IpNet, victim: IpNet, part: &Part) -> bool {
    let depth = victim.prefix_len().saturating_sub(key.prefix_len()).min(15);
    let is_wide = |table: &Table| {
        let sum = |figure: fn(&Row) -> u32| table.rows.iter().map(figure).sum::<u32>();
        let hosts = || table.rows.iter().flat_map(|row| &row.hosts);
        let upper = hosts().filter(|&host| host >> (15 - depth) & 1 == 1).count();
        sum(|row| row.spread) >= (sum(|row| row.samples) / 2).clamp(4, 32)
            && 8 * upper.min(hosts().count() - upper) >= hosts().count()
    };
    let shortest = part.tables.iter().map(|table| table.window).min();
    part.tables.iter().any(|table| Some(table.window) == shortest && is_wide(table))
        || part.finding.iter().any(|it| it.left_out > 0 && it.victim == victim && is_going_on(it))
}

pub fn overlap(one: IpNet, other: IpNet) -> bool {
    one.contains(&other) || other.contains(&one)
}

/// The `hosts` of a row that lie in `victim`, a carpet in the block `key`.
pub fn hosts(key: IpNet, victim: IpNet) -> RangeInclusive<u16> {
    let bits = |address| match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    };
    let host = |address| (bits(address) << key.prefix_len() >> 112) as u16;
    let depth = victim.prefix_len() - key.prefix_len();
    host(victim.addr())..=host(victim.addr()) | u16::MAX.checked_shr(depth.into()).unwrap_or(0)
}

/// How much of a sender's size belongs to `victim`. One that has named no carpet itself gives the whole block's.
pub(super) fn share(key: IpNet, victim: IpNet, part: &Part) -> f32 {
    let listed = part.tables.iter().flat_map(|table| &table.rows).flat_map(|row| &row.hosts);
    if key.prefix_len() == key.max_prefix_len() || part.finding.is_some() || listed.clone().next().is_none() {
        return 1.0;
    }
    // A sender that shows a single host has that host's flood, and no part of the carpet.
    if listed.clone().count() > 1 && listed.clone().min() == listed.clone().max() {
        return 0.0;
    }
    let own = hosts(key, victim);
    listed.clone().filter(|host| own.contains(host)).count() as f32 / listed.count() as f32
}

/// How many of the destinations that a table lists are in a set, without the loudest rows.
fn listed(table: &Table, loudest: usize, is_in: &dyn Fn(u16) -> bool) -> f32 {
    trimmed(
        table.rows.iter().map(|row| row.hosts.iter().filter(|&&host| is_in(host)).count() as f32),
        loudest,
    )
}

/// The share of a table's samples that went to its commonest host, without the loudest rows.
pub(super) fn share_of_one_host(table: &Table, loudest: usize) -> f32 {
    let count = |is_in: &dyn Fn(u16) -> bool| listed(table, loudest, is_in);
    // Only a host that has most of some row can have most of all, and it is that row's median.
    let median = |row: &Row| {
        let mut hosts = row.hosts.clone();
        hosts.sort_unstable();
        hosts.get(hosts.len() / 2).copied()
    };
    let medians: BTreeSet<_> = table.rows.iter().filter_map(median).take(super::rule::ROWS).collect();
    medians.into_iter().map(|it| count(&|host| host == it)).fold(0.0, f32::max) / count(&|_| true).max(1.0)
}

/// The part of a table that went to some of its hosts. What is normal or explained may all belong to that part.
pub(super) fn cut(table: &Table, is_kept: impl Fn(u16) -> bool) -> Table {
    let distinct = |hosts: &[u16]| hosts.iter().collect::<BTreeSet<_>>().len() as f32;
    let part = |row: &Row| {
        let hosts: Vec<_> = row.hosts.iter().copied().filter(|&host| is_kept(host)).collect();
        let share = hosts.len() as f32 / row.hosts.len().max(1) as f32;
        let samples = (row.samples as f32 * share) as u32;
        Row {
            samples,
            packets: row.packets * share,
            bits: row.bits * share,
            sources: row.sources.iter().copied().take(samples as usize).collect(),
            spread: (row.spread as f32 * distinct(&hosts) / distinct(&row.hosts).max(1.0)) as u32,
            hosts,
            unsent_hosts: row.unsent_hosts.iter().copied().filter(|&host| is_kept(host)).collect(),
            ..*row
        }
    };
    Table { rows: table.rows.iter().map(part).collect(), ..*table }
}

/// The narrowest prefix that has a table's flood in both of its halves.
pub(super) struct Extent {
    pub prefix: IpNet,
    /// Whether the flood is spread over it.
    pub is_carpet: bool,
    /// If it may rather be a flood in each half, those. The louder is first.
    pub halves: Vec<IpNet>,
}

/// `floors` is how many hosts the flood could hold at their floor. The carpets that are `open` keep their names
/// on less, or a flood at the limit of one name would flap.
pub(super) fn extent(
    key: IpNet,
    open: &[IpNet],
    table: &Table,
    loudest: usize,
    floors: f32,
) -> Option<Extent> {
    let count = |is_in: &dyn Fn(u16) -> bool| listed(table, loudest, is_in);
    let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
    let spread = trimmed(table.rows.iter().map(|row| row.spread as f32), loudest);
    let normal = normal(table, loudest);
    // Calm traffic is spread too. This many of the listed destinations in each half may be its.
    let calm = count(&|_| true) * (normal / samples.max(1.0)).min(1.0) / 2.0;
    let stands = |hosts: f32| hosts >= 2.0 + calm + 2.0 * calm.sqrt();

    let bits = host_bits(key);
    let next = block_lengths(key).iter().rev().find(|&&length| length > key.prefix_len());
    let deepest =
        next.map_or(16, |next| next - key.prefix_len() - 1).min(bits.checked_sub(LEAST_BITS)?).min(12);
    let deepest = if is_hashed(key) { 0 } else { deepest };
    let (mut path, mut is_apart) = (0u32, true);
    for depth in 0..=deepest {
        let half_of = |host: u16| u32::from(host) >> (15 - depth);
        let halves = [0, 1].map(|side| count(&|host| half_of(host) == 2 * path + side));
        if !halves.into_iter().all(stands) {
            // A few samples of an even carpet can fall nearly all in one half.
            let strays = halves[0].min(halves[1]) - calm - 2.0 * calm.sqrt();
            is_apart = strays <= 0.0 || halves[0].max(halves[1]) >= TELLING;
            path = 2 * path + u32::from(halves[1] > halves[0]);
            continue;
        }
        let (prefix, part_of) = (within(key, path, depth)?, |host: u16| u32::from(host) >> (12 - depth));
        let parts: Vec<_> =
            (16 * path..16 * path + 16).map(|at| count(&|host| part_of(host) == at)).collect();
        let quiet = [0, 1].map(|side| {
            let own = (0..8).map(|at| 8 * side + at);
            let loudest = own.max_by(|&a, &b| parts[a as usize].total_cmp(&parts[b as usize]));
            count(&|host| half_of(host) == 2 * path + side && Some(part_of(host) % 16) != loudest)
        });
        let is_open = open.contains(&prefix);
        if !(is_apart || is_open) {
            return None;
        }
        let is_wide = if is_open { quiet.into_iter().any(stands) } else { quiet.into_iter().all(stands) };
        let is_lopsided = |side: u32| {
            let [a, b] = [0, 1].map(|at| count(&|host| part_of(host) / 4 == 4 * path + 2 * side + at));
            a.max(b) >= 12.0 && a.max(b) >= 8.0 * a.min(b)
        };
        let is_carpet =
            is_wide && is_spread(samples, normal, spread, (1u32 << (bits - depth)) as f32, floors);
        let may_be_two = match is_carpet {
            true => !is_open && is_lopsided(0) && is_lopsided(1),
            false => {
                halves[0] + halves[1] >= TELLING
                    && (!is_wide || parts.iter().filter(|&&hosts| hosts == 0.0).count() >= 8)
            }
        };
        let louder = u32::from(halves[1] > halves[0]);
        let sides = [louder, 1 - louder].into_iter().filter(|_| may_be_two && depth < deepest);
        let halves = sides.filter_map(|side| within(key, 2 * path + side, depth + 1)).collect();
        return Some(Extent { prefix, is_carpet, halves });
    }
    None
}

/// Whether a table shows a carpet on `prefix`, and not scattered hosts, /24s or /48s.
///
/// Where a group is spread over senders, nobody has all of its destinations, nor would get them by waiting. There only
/// the parts are tested, by what is likelier.
pub(super) fn is_beyond_scatter(
    case: &Case,
    prefix: IpNet,
    table: &Table,
    loudest: usize,
    floors: f32,
) -> bool {
    let key = case.key;
    let part_length = if key.addr().is_ipv4() { PART_LENGTH_V4 } else { PART_LENGTH_V6 };
    let address_bits = host_bits(key) - (prefix.prefix_len() - key.prefix_len());
    let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
    let candidate = Candidate {
        address_bits,
        part_bits: address_bits.saturating_sub(part_length.saturating_sub(prefix.prefix_len())),
        // Twice as many, since the rate reads low at a flood's onset and while datagrams are lost.
        nameable_hosts: (2.0 * floors).into(),
        nameable_parts: (floors / tiers::breadth(IpNet::new_assert(key.addr(), part_length))).into(),
        calm_share: (normal(table, loudest) / samples.max(1.0)).clamp(0.0, 1.0).into(),
    };
    let hosts = hosts(key, prefix);
    // Below the bits that vary, a row has zeros or the rest of a digest.
    let padding = 16 - host_bits(key);
    let mut hits = Vec::new();
    for (router, row) in (0..).zip(&table.rows) {
        let own = row.hosts.iter().chain(&row.unsent_hosts).filter(|host| hosts.contains(host));
        hits.extend(own.map(|host| Hit { address: (host >> padding).into(), router }));
    }
    hits.sort_unstable();
    if !case.has_whole_group {
        return candidate.has_enough_parts(&hits, loudest, Burden::Likely);
    }
    candidate.has_enough_hosts(&hits, loudest, Burden::Sure)
        && candidate.has_enough_parts(&hits, loudest, Burden::Sure)
}

/// How many bits of an address in the block `key` a row tells.
fn host_bits(key: IpNet) -> u8 {
    if is_hashed(key) { 8 } else { 16 }.min(key.max_prefix_len() - key.prefix_len())
}

fn normal(table: &Table, loudest: usize) -> f32 {
    table.normal + trimmed(table.rows.iter().map(|row| row.normal.max(0.0)), loudest)
}

/// The most samples that it can take to tell a carpet from as many hosts as it could hold at their floor.
pub(super) fn samples_needed(floors: f32) -> f32 {
    4.0 * (2.0 * floors).min(DENSITY * 65_536.0).sqrt()
}

/// Whether the flood hits more hosts than could each be named, or else a good share of all `addresses`.
///
/// A few samples are all for different hosts either way. By the birthday problem, 4 √k samples of k hosts repeat
/// one eight times, so that many are waited for.
fn is_spread(samples: f32, normal: f32, spread: f32, addresses: f32, floors: f32) -> bool {
    let hit = |samples: f32, hosts: f32| -hosts * (-samples / hosts).exp_m1();
    let (hosts, rise) = ((2.0 * floors).max(8.0).min(DENSITY * addresses), samples - normal);
    // Calm traffic can be spread too, until the addresses run out.
    rise >= 4.0 * hosts.sqrt() && spread >= (hit(rise, hosts) + normal).min(hit(samples, addresses * 0.6))
}

/// The prefix whose next `depth` bits after `key` are `path`.
fn within(key: IpNet, path: u32, depth: u8) -> Option<IpNet> {
    let length = key.prefix_len() + depth;
    let offset = u128::from(path).checked_shl((key.max_prefix_len() - length).into()).unwrap_or(0);
    let address = match key {
        IpNet::V4(key) => Ipv4Addr::from_bits(key.addr().to_bits() | offset as u32).into(),
        IpNet::V6(key) => Ipv6Addr::from_bits(key.addr().to_bits() | offset).into(),
    };
    IpNet::new(address, length).ok()
}
