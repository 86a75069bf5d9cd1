//! Tells a block's carpets from each other, and from its loud hosts.
//!
//! The rule names one carpet, from a few dozen destinations that louder traffic can crowd out. So each carpet that
//! is found is set aside, as are the loudest hosts, and the rest is weighed again.

use std::ops::RangeInclusive;

use floodwatch_judge::victims::carpet::{self, block_lengths};
use floodwatch_judge::victims::rule::add_vectors;
use floodwatch_model::claim::{Finding, Part, Size};
use ipnet::IpNet;

use super::{Assessor, Team};
use crate::key::Key;
use crate::watch::{Entry, Watch};

/// What is this many times as loud as the median is no even part of a carpet.
pub(super) const LOUD: usize = 8;

type Hosts = RangeInclusive<u16>;

impl Assessor<'_> {
    /// A part for each carpet, in the order of their addresses. `whole` is what all of the block's `entries` show.
    pub(super) fn carpets(
        &self,
        watch: &Watch,
        team: &Team,
        candidates: &[u32],
        whole: Option<Part>,
        entries: &[Entry],
    ) -> Vec<Part> {
        let key = watch.key.net();
        let gather = |wanted: &dyn Fn(u16) -> bool| {
            let is_guard = |router: usize| self.is_guard(watch, self.routers[router].vantage);
            let mut entries = self.gather(watch, candidates.len(), 0, &is_guard, wanted).unwrap_or_default();
            self.backdate(&mut entries);
            entries
        };
        let weigh = |entries: &[Entry], inside: Option<&Finding>| {
            let all = inside.map(|_| self.candidates(watch, candidates.len(), false));
            let candidates = all.as_ref().map_or(candidates, |all| &all[..candidates.len()]);
            self.part(watch, team, &self.strands(watch, entries), candidates, inside)
        };
        // Where the team is spread, only the judges can confirm one.
        let name = |part: &Part| {
            Some(part.finding.as_ref().filter(|it| it.is_confirmed || team.here < team.roster)?.victim)
        };

        let (mut found, mut loud) = (Vec::<(IpNet, Part)>::new(), Vec::new());
        let (mut next, mut rest, mut unnamed) = (whole, None, None);
        for _ in 0..carpet::MOST {
            match next.take().map(|part| (name(&part), part)) {
                Some((Some(victim), part)) => {
                    unnamed = None;
                    found.retain(|narrower| !victim.contains(&narrower.0));
                    found.push((victim, part));
                    if victim == key {
                        break;
                    }
                }
                other => {
                    unnamed = other.map(|it| it.1).or(unnamed);
                    let more = if loud.is_empty() {
                        loudest(key, rest.as_deref().unwrap_or(entries))
                    } else {
                        Vec::new()
                    };
                    if more.is_empty() {
                        break;
                    }
                    loud = more;
                }
            }
            let aside: Vec<_> = found.iter().map(|it| carpet::hosts(key, it.0)).chain(loud.clone()).collect();
            next = weigh(rest.insert(gather(&|host| aside.iter().all(|it| !it.contains(&host)))), None);
        }

        // Other traffic in the block can explain a flood that it has nothing to do with. So the carpets that were
        // there lately are sought among their own addresses.
        let lately = watch.lately_named(self.now).map(Key::net).filter(|it| *it != key && key.contains(it));
        for hosts in lately.map(|victim| carpet::hosts(key, victim)) {
            let overlaps = |it: &(IpNet, Part)| {
                let taken = carpet::hosts(key, it.0);
                taken.start() <= hosts.end() && hosts.start() <= taken.end()
            };
            let is_confirmed = |it: &(IpNet, Part)| it.1.finding.iter().any(|it| it.is_confirmed);
            if found.len() >= carpet::MOST || found.iter().any(|it| overlaps(it) && is_confirmed(it)) {
                continue;
            }
            let own = weigh(&gather(&|host| hosts.contains(&host)), None);
            let own = own.and_then(|part| Some((name(&part)?, part)));
            if let Some(own) = own.filter(|own| is_confirmed(own) || !found.iter().any(overlaps)) {
                found.retain(|it| !overlaps(it));
                found.push(own);
            }
        }

        // Each is weighed by itself too, with whatever else hits its hosts.
        let is_alone = found.len() == 1;
        found.sort_by_key(|it| it.0);
        let by_itself = |(victim, part): (IpNet, Part)| {
            let hosts = carpet::hosts(key, victim);
            let own = weigh(&gather(&|host| hosts.contains(&host)), part.finding.as_ref());
            let is_as_sure = |own: &Part| {
                own.finding
                    .as_ref()
                    .zip(part.finding.as_ref())
                    .is_some_and(|it| it.0.is_confirmed >= it.1.is_confirmed)
            };
            match own.filter(is_as_sure) {
                Some(own) => {
                    Some(refined(part, own, is_alone, loud.iter().any(|it| hosts.contains(it.start()))))
                }
                None => is_alone.then_some(part),
            }
        };
        let without_later_hosts = |part: Part| {
            let Some(finding) = &part.finding else { return part };
            let later = self.later_hosts(watch, entries, finding);
            if later.is_empty() {
                return part;
            }
            let hosts = carpet::hosts(key, finding.victim);
            let own = gather(&|host| hosts.contains(&host) && later.binary_search(&host).is_err());
            match weigh(&own, Some(finding)) {
                Some(Part { size, routers, entrances, .. }) => Part { size, routers, entrances, ..part },
                None => Part { size: Size::default(), routers: 0, entrances: Vec::new(), ..part },
            }
        };
        found.into_iter().filter_map(by_itself).map(without_later_hosts).chain(unnamed).collect()
    }
}

/// The `part` that named a carpet, with what its `own` addresses show.
fn refined(mut part: Part, mut own: Part, is_alone: bool, has_loud_hosts: bool) -> Part {
    if let Some((named, own)) = part.finding.as_mut().zip(own.finding.take()) {
        let is_as_sure = own.is_confirmed == named.is_confirmed;
        if !is_alone {
            (named.first_ms, named.latest_ms) =
                (named.first_ms.min(own.first_ms), named.latest_ms.max(own.latest_ms));
            (named.vectors, named.source_ports) =
                if is_as_sure { (own.vectors, own.source_ports) } else { Default::default() };
        } else if is_as_sure {
            add_vectors(named, &own);
        }
    }
    if has_loud_hosts {
        // With those, the judges would not see how wide it is.
        own.tables.retain(|table| part.tables.iter().all(|known| known.shape != table.shape));
        own.tables.append(&mut part.tables);
    }
    Part { finding: part.finding, ..own }
}

/// The hosts of the block `key`, or its narrower blocks, that are far louder than the others.
fn loudest(key: IpNet, entries: &[Entry]) -> Vec<Hosts> {
    let narrower = block_lengths(key).iter().rev().find(|&&length| length > key.prefix_len());
    let depth = narrower.unwrap_or(&key.max_prefix_len()) - key.prefix_len();
    let low = u16::MAX.checked_shr(depth.into()).unwrap_or(0);
    let mut firsts: Vec<_> = entries.iter().map(|entry| entry.host & !low).collect();
    firsts.sort_unstable();
    let mut counts: Vec<_> = firsts.chunk_by(|a, b| a == b).map(|same| (same.len(), same[0])).collect();
    counts.sort_unstable();
    let usual = counts.get(counts.len().saturating_sub(1) / 2).map_or(0, |count| count.0);
    // Together they must have a good share of the samples, or they crowd out nothing.
    let loud = &counts[counts.partition_point(|count| count.0 < LOUD * usual.max(2))..];
    let is_crowding = 4 * loud.iter().map(|count| count.0).sum::<usize>() >= entries.len();
    loud.iter().filter(|_| is_crowding).map(|count| count.1..=count.1 | low).collect()
}
