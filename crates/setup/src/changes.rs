//! What one revision adds to another, and what it removes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use floodwatch_config::{ClusterFile, TokenEntry, VantageIds};
use floodwatch_model::groups::{Limits, Prefix};
use floodwatch_model::names::{VantageId, list};
use floodwatch_model::topology::{Cell, Seat, Topology};

/// A line names this many things, and counts the rest.
const NAMED: usize = 12;

/// One line for each kind of change, removals first.
pub fn changes(old: &Topology, new: &Topology) -> Vec<String> {
    let mut lines = Vec::new();
    for (verb, from, to) in [("removes", old, new), ("adds", new, old)] {
        let mut say = |what: &str, items: Vec<String>| {
            // Each of these is left with no protection, while its region reads clear.
            let is_in_full = (verb, what) == ("removes", "prefixes");
            let named = if is_in_full { list(&items) } else { some_of(&items) };
            lines.extend((!items.is_empty()).then(|| format!("{verb} {what}: {named}")));
        };
        say("servers", missing(from, to, |t| t.servers().iter().map(|s| &s.name).collect()));
        say("ledger members", missing(from, to, |t| t.members().collect()));
        say("regions", missing(from, to, |t| t.regions().iter().collect()));
        say("cells", missing(from, to, |t| t.cells().iter().map(|c| &c.name).collect()));
        say("vantages", ranges(seats(from).map(|seat| seat.vantage).filter(|&v| to.seat(v).is_none())));
        let lacks = |has: fn(&Seat) -> bool| {
            let is_lacking =
                |seat: &&Seat| has(seat) && to.seat(seat.vantage).is_some_and(|(_, twin)| !has(twin));
            ranges(seats(from).filter(is_lacking).map(|seat| seat.vantage))
        };
        say("the names of vantages", lacks(|seat| seat.name.is_some()));
        say("the exporters of vantages", lacks(|seat| seat.exporter.is_some()));
        say("the agents of vantages", lacks(|seat| seat.agent.is_some()));
        say("the keys of vantages", lacks(|seat| !seat.keys.is_empty()));
        say("collectors", missing(from, to, |t| t.collectors().iter().map(|c| c.address).collect()));
        let (had, has) = (copies(from), copies(to));
        let fewer =
            had.iter().filter(|&(v, count)| to.seat(*v).is_some() && has.get(v).unwrap_or(&0) < count);
        say("a collector of vantages", ranges(fewer.map(|(&vantage, _)| vantage)));
        say("prefixes", missing(from, to, |t| t.prefixes().prefixes.iter().map(|p| p.net).collect()));
        let differ = |differs: &dyn Fn(&Prefix, &Prefix) -> bool| {
            twins(from, to).filter(|(a, b)| differs(a, b)).map(|(prefix, _)| prefix.net.to_string()).collect()
        };
        let (before, after) = (from.prefixes(), to.prefixes());
        say("a guard of", differ(&|a, b| before.guards_of(a).any(|g| after.guards_of(b).all(|h| g != h))));
        say("the customer of", differ(&|a, b| a.customer.is_some() && a.customer != b.customer));
        let rates = |l: Limits| [l.floor_pps, l.floor_bps, l.ceiling_pps, l.ceiling_bps];
        let lost = |(a, b): (Option<u64>, Option<u64>)| a.is_some() && a != b;
        say(
            "a floor or ceiling of",
            differ(&|a, b| rates(a.limits).into_iter().zip(rates(b.limits)).any(lost)),
        );
        say("the exemption of", differ(&|a, b| a.limits.is_exempt && !b.limits.is_exempt));
    }
    let has_moved = |&v: &VantageId| old.seat(v).zip(new.seat(v)).is_some_and(|(a, b)| a.0.name != b.0.name);
    let moved = ranges(seats(new).map(|seat| seat.vantage).filter(has_moved));
    lines.extend((!moved.is_empty()).then(|| format!("moves to another cell: vantages {}", some_of(&moved))));
    let judges: BTreeMap<_, _> = old.cells().iter().map(|cell| (&cell.name, &cell.judges)).collect();
    let is_rejudged =
        |cell: &&Cell| judges.get(&cell.name).is_some_and(|had| !cell.judges.iter().all(|j| had.contains(j)));
    let rejudged: Vec<_> = new.cells().iter().filter(is_rejudged).map(|cell| &cell.name).collect();
    lines.extend(
        (!rejudged.is_empty()).then(|| format!("changes the judges of cells: {}", some_of(&rejudged))),
    );
    if old.prefixes().is_empty() && !new.prefixes().is_empty() {
        lines.push("removes the protection of every address outside the new prefix list".into());
    }
    if old.tolerance() != new.tolerance() {
        lines.push("changes how many liars are tolerated".into());
    }
    lines
}

/// The same, for what a topology does not hold.
pub fn changes_of_credentials(old: &ClusterFile, new: &ClusterFile) -> Vec<String> {
    let (before, after, mut lines) = (old.all_tokens(), new.all_tokens(), Vec::new());
    for (verb, from, to) in [("revokes", &before, &after), ("adds", &after, &before)] {
        let has_more = |entry: &&TokenEntry| {
            let twin = to.iter().find(|twin| (&twin.name, twin.role) == (&entry.name, entry.role));
            entry.digests.iter().any(|digest| twin.is_none_or(|twin| !twin.digests.contains(digest)))
                || entry.initial && twin.is_none_or(|twin| !twin.initial)
        };
        let names: Vec<_> =
            from.iter().filter(has_more).map(|it| format!("{} ({})", it.name, it.role)).collect();
        lines.extend((!names.is_empty()).then(|| format!("{verb} a token of: {}", some_of(&names))));
    }
    for (verb, from, to) in [("retires", old, new), ("adds", new, old)] {
        let only = from.secret_generations.iter().filter(|number| !to.secret_generations.contains(number));
        lines.extend(
            only.map(|number| format!("{verb} generation {number} of the fleet secret and the authority")),
        );
    }
    lines.extend((old.ca != new.ca).then(|| "changes the company's authorities".into()));
    lines
}

pub(crate) fn some_of(items: &[impl Display]) -> String {
    match items.len().saturating_sub(NAMED) {
        0 => list(items),
        rest => format!("{} and {rest} more", list(&items[..NAMED])),
    }
}

fn missing<'a, T: Ord + Display>(
    from: &'a Topology,
    to: &'a Topology,
    items: impl Fn(&'a Topology) -> BTreeSet<T>,
) -> Vec<String> {
    items(from).difference(&items(to)).map(T::to_string).collect()
}

pub(crate) fn ranges(vantages: impl IntoIterator<Item = VantageId>) -> Vec<String> {
    VantageIds::from_iter(vantages).to_string().split_terminator(", ").map(String::from).collect()
}

fn seats(topology: &Topology) -> impl Iterator<Item = &Seat> {
    topology.cells().iter().flat_map(|cell| &cell.roster)
}

/// How many collectors each vantage sends to.
fn copies(topology: &Topology) -> BTreeMap<VantageId, usize> {
    let mut copies = BTreeMap::new();
    for &vantage in topology.collectors().iter().flat_map(|collector| &collector.vantages) {
        *copies.entry(vantage).or_default() += 1;
    }
    copies
}

/// The prefixes that both have.
fn twins<'a>(from: &'a Topology, to: &'a Topology) -> impl Iterator<Item = (&'a Prefix, &'a Prefix)> {
    let others = &to.prefixes().prefixes;
    let twin = |prefix: &Prefix| others.binary_search_by_key(&prefix.net, |other| other.net).ok();
    from.prefixes().prefixes.iter().filter_map(move |prefix| Some((prefix, &others[twin(prefix)?])))
}
