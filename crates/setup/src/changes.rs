//! What one revision adds to another, and what it removes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use floodwatch_config::{ClusterFile, TokenEntry, VantageIds};
use floodwatch_model::groups::{Limits, Terms};
use floodwatch_model::names::{VantageId, list};
use floodwatch_model::topology::{Cell, Seat, Topology};

/// A line names this many things, and counts the rest.
const NAMED: usize = 12;

/// One line for each kind of change, removals first.
pub fn changes(old: &Topology, new: &Topology) -> Vec<String> {
    let mut lines = Vec::new();
    // Most versions change only prefixes, and looking up each of 10,000 routers would take most of their time.
    let is_same_roster = (old.cells(), old.collectors()) == (new.cells(), new.collectors());
    let seats = |topology| seats(topology).take_while(move |_| !is_same_roster);
    let copies = |topology| if is_same_roster { BTreeMap::new() } else { copies(topology) };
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
        let differences = from.prefixes().diff(to.prefixes());
        let gone = differences.iter().filter(|it| it.new.is_none());
        say("prefixes", gone.map(|it| it.net.to_string()).collect());
        let differ = |differs: &dyn Fn(&Terms, &Terms) -> bool| {
            let both = differences.iter().filter(|it| it.old.zip(it.new).is_some_and(|(a, b)| differs(a, b)));
            both.map(|it| it.net.to_string()).collect()
        };
        say("a guard of", differ(&|a, b| a.guards.iter().any(|guard| !b.guards.contains(guard))));
        let left = differences.iter().filter_map(|it| {
            let (name, other) = (it.old?.customer.as_ref()?, it.new?.customer.as_ref());
            (Some(name) != other).then(|| format!("{} ({name})", it.net))
        });
        say("the customer of", left.collect());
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
    let cells = pairs(old.cells(), new.cells(), |cell| cell.name.clone());
    let judges = |cell: &Cell| BTreeSet::from_iter(cell.judges.clone());
    lines.extend(altered("the region of cells", &cells, |cell| cell.region.clone()));
    lines.extend(altered("the judges of cells", &cells, judges));
    let both: Vec<_> = seats(new).filter_map(|seat| Some((old.seat(seat.vantage)?.1, seat))).collect();
    // One that only the old or only the new has is named above.
    let mut say = |what: &str, differs: fn(&Seat, &Seat) -> Option<bool>| {
        let named = ranges(both.iter().filter(|(a, b)| differs(a, b) == Some(true)).map(|it| it.0.vantage));
        lines.extend(
            (!named.is_empty()).then(|| format!("changes the {what} of vantages: {}", some_of(&named))),
        );
    };
    say("names", |a, b| Some(a.name.as_ref()? != b.name.as_ref()?));
    say("exporters", |a, b| Some(a.exporter? != b.exporter?));
    say("agents", |a, b| Some(a.agent? != b.agent?));
    say("export settings", |a, b| Some(a.export != b.export));
    say("keys", |a, b| a.keys.first().and(b.keys.first()).map(|_| a.keys != b.keys));
    let collectors = pairs(old.collectors(), new.collectors(), |collector| collector.address);
    lines.extend(altered("the routers of collectors", &collectors, |it| it.vantages.clone()));
    lines.extend(altered("the keys of collectors", &collectors, |it| it.keys.clone()));
    lines
        .extend(altered("the id, so that they need their new files, of collectors", &collectors, |it| it.id));
    let servers = pairs(old.servers(), new.servers(), |server| server.name.clone());
    lines.extend(altered("the failure domain of servers", &servers, |server| server.domain.clone()));
    if old.prefixes().is_empty() && !new.prefixes().is_empty() {
        lines.push("removes the protection of every address outside the new prefix list".into());
    }
    if new.prefixes().is_empty() && !old.prefixes().is_empty() {
        lines.push("leaves no prefix list, so every address is protected, and none has a customer".into());
    }
    if !is_same_roster || old.tolerance() != new.tolerance() {
        let trusts = |topology: &Topology, cell: &Cell| topology.tolerance().liars(cell.roster.len()) == 0;
        let trusting = cells.iter().filter(|(_, was, is)| trusts(new, is) && !trusts(old, was));
        let trusting: Vec<_> = trusting.map(|(name, ..)| name).collect();
        let line = || format!("lets any one router get something diverted, in cells: {}", some_of(&trusting));
        lines.extend((!trusting.is_empty()).then(line));
    }
    if old.tolerance() != new.tolerance() {
        lines.push("changes how many liars are tolerated".into());
    }
    lines
}

/// The same, for what a topology does not hold.
pub fn changes_of_credentials(old: &ClusterFile, new: &ClusterFile) -> Vec<String> {
    let [before, after] =
        if old.tokens == new.tokens { Default::default() } else { [old, new].map(ClusterFile::all_tokens) };
    let mut lines = Vec::new();
    for (verb, from, to) in [("revokes", &before, &after), ("adds", &after, &before)] {
        let by_name = BTreeMap::from_iter(to.iter().map(|twin| (&twin.name, twin)));
        let has_more = |entry: &&TokenEntry| {
            let twin = by_name.get(&entry.name).filter(|twin| twin.role == entry.role);
            entry.digests.iter().any(|digest| twin.is_none_or(|twin| !twin.digests.contains(digest)))
                || entry.initial && twin.is_none_or(|twin| !twin.initial)
        };
        let names: Vec<_> =
            from.iter().filter(has_more).map(|it| format!("{} ({})", it.name, it.rights())).collect();
        lines.extend((!names.is_empty()).then(|| format!("{verb} a token of: {}", some_of(&names))));
    }
    for (verb, from, to) in [("retires", old, new), ("adds", new, old)] {
        let only = from.secret_generations.iter().filter(|number| !to.secret_generations.contains(number));
        lines.extend(
            only.map(|number| format!("{verb} generation {number} of the fleet secret and the authority")),
        );
    }
    lines.extend((old.ca != new.ca).then(|| "changes the company's authorities".into()));
    let tokens = pairs(&before, &after, |token| token.name.clone());
    lines.extend(altered("the identity header of", &tokens, |token| token.identity_header.clone()));
    let same = Vec::from_iter(tokens.into_iter().filter(|(_, old, new)| old.digests == new.digests));
    lines.extend(altered("the expiry of", &same, |token| token.expires.clone()));
    lines.extend((old.profiles != new.profiles).then(|| "changes the settings of profiles".into()));
    lines.extend((old.tunnel_ends != new.tunnel_ends).then(|| "changes the tunnel ends".into()));
    let working =
        |file: &ClusterFile| Vec::from_iter(file.collectors.iter().filter(|it| !it.is_retired()).cloned());
    let (had, has) = (working(old), working(new));
    let collectors = pairs(&had, &has, |collector| collector.address);
    lines.extend(altered("`listen` of collectors", &collectors, |it| it.listen));
    lines.extend(altered("`metrics` of collectors", &collectors, |it| it.metrics));
    lines.extend(altered("`dscp` of collectors", &collectors, |it| it.dscp));
    lines.extend(altered("`state` of collectors", &collectors, |it| it.state.clone()));
    lines
}

/// What both have, by its name.
fn pairs<'a, T, N: Ord>(old: &'a [T], new: &'a [T], name: impl Fn(&T) -> N) -> Vec<(N, &'a T, &'a T)> {
    let old: BTreeMap<_, _> = old.iter().map(|item| (name(item), item)).collect();
    new.iter().filter_map(|item| Some((name(item), *old.get(&name(item))?, item))).collect()
}

fn altered<T, P: PartialEq>(
    what: &str,
    pairs: &[(impl Display, &T, &T)],
    part: impl Fn(&T) -> P,
) -> Option<String> {
    let names: Vec<_> = pairs.iter().filter(|(_, a, b)| part(a) != part(b)).map(|pair| &pair.0).collect();
    (!names.is_empty()).then(|| format!("changes {what}: {}", some_of(&names)))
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
