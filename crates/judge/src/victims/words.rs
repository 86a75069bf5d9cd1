//! Adds up what the senders say about one key.
//!
//! A collector that has more than f members of a group is trusted to apply the rule to them, as it is trusted
//! to count their samples. Where a group is spread over senders, their tables are merged and weighed here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Basis, CellSize, Entrance, Rate};
use floodwatch_model::claim::{
    Claim, Finding, Group, LONGEST_MS, MOST_RUNS, Part, Row, Run, Size, Table, WINDOWS_MS,
};

use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use ipnet::IpNet;

use super::groups::{Members, holds};
use super::rule::{Case, add_vectors, combine};
use super::split::{self, Share};
use super::{carpet, tiers, trim};

/// For how long a claim can show a flood. Senders repeat theirs several times in that.
pub const FRESH: Duration = Duration::from_millis(1500);

/// A sender's latest claim on a key.
pub struct Word {
    /// Sorted.
    pub routers: Arc<[VantageId]>,
    /// If not, its sender may lack any of those routers.
    pub is_roster_known: bool,
    pub unheard: Arc<[Run]>,
    pub arrived: Mono,
    pub stamp: UnixMs,
    pub claim: Claim,
    /// The router whose room it takes, if any.
    pub charged: Option<VantageId>,
}

impl Word {
    pub fn speaks_for(&self, vantage: VantageId) -> bool {
        holds(&self.routers, vantage)
    }

    /// Whether it says nothing for this one of its routers.
    pub fn leaves_out(&self, vantage: VantageId) -> bool {
        self.unheard.iter().any(|run| (run.0..=run.1).contains(&vantage))
    }

    /// Whether it hears all the routers that `other` does, and has the normal that `other` lacks.
    pub fn overrules(&self, other: &Self) -> bool {
        // Lists that are this long go in turns, and cannot be compared.
        let are_partial = self.unheard.len().min(other.unheard.len()) >= MOST_RUNS;
        other.claim.is_cold
            && !self.claim.is_cold
            && self.is_roster_known
            && self.routers == other.routers
            && (are_partial || self.unheard.iter().all(|run| other.unheard.contains(run)))
    }

    /// Whether it finds what `held` did, whatever the figures.
    pub fn repeats(&self, held: &Self) -> bool {
        fn gist(part: &Part) -> impl PartialEq {
            (part.group, part.finding.as_ref().map(|it| (it.victim, it.is_confirmed, &it.vectors)))
        }
        self.claim.parts.iter().map(gist).eq(held.claim.parts.iter().map(gist))
    }

    /// How long ago it last saw each flood that took in all of `victim`.
    pub fn floods_on(&self, victim: IpNet) -> impl Iterator<Item = (IpNet, u32)> {
        let whole = self.claim.flooded_ms.map(|age| (self.claim.key, age));
        self.claim.carpets.iter().copied().chain(whole).filter(move |flood| flood.0.contains(&victim))
    }

    /// The group's members that it speaks for.
    pub fn among<'a>(&'a self, members: &Members<'a>) -> impl Iterator<Item = VantageId> + 'a {
        let mut both = [&self.routers[..], members.vantages];
        both.sort_by_key(|list| list.len());
        both[0].iter().copied().filter(move |vantage| holds(both[1], *vantage))
    }
}

/// What a key's groups show. The finding's ages count back from `at`, which is `stamp` by the senders' clocks.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub finding: Finding,
    pub at: Mono,
    pub stamp: UnixMs,
    pub basis: Basis,
    pub size: Size,
    /// Whether enough routers carry it that liars cannot inflate the size.
    is_size_sure: bool,
    /// The cells that confirm it, but for those with its guard's routers, which see the others' packets again.
    pub cells: Vec<CellSize>,
    /// Each group that confirms it, by its kind and first member, and the calm that would end it there.
    pub holds_ms: Vec<((Group, VantageId), u16)>,
    pub routers: u32,
    /// The loudest first.
    pub entrances: Vec<Entrance>,
    pub is_slow: bool,
}

impl Sighting {
    /// The confirmed floods on a key, and one that is unconfirmed. Each is sought without those before it.
    /// `earlier` are those that these replace.
    pub fn all(case: Case, words: &[&Word], groups: &[Members], earlier: &[Self]) -> Vec<Self> {
        let (mut all, mut taken) = (Vec::<Self>::new(), Vec::new());
        while let Some(next) = Self::next(case, words, groups, &taken, earlier) {
            let Finding { victim, is_confirmed, .. } = next.finding;
            if is_confirmed {
                all.retain(|part| !victim.contains(&part.finding.victim));
            }
            all.push(next);
            taken.push(victim);
            if !is_confirmed || victim == case.key || taken.len() == carpet::MOST {
                break;
            }
        }
        all
    }

    /// A sender's first part may be of another carpet than the others', or of a liar's. So if those confirm nothing,
    /// each carpet is sought by itself.
    fn next(
        case: Case,
        words: &[&Word],
        groups: &[Members],
        taken: &[IpNet],
        earlier: &[Self],
    ) -> Option<Self> {
        let of = |around| Self::of(case, words, groups, Search { taken, around }, earlier);
        let is_confirmed = |sighting: &Self| sighting.finding.is_confirmed;
        let first = of(None);
        if first.as_ref().is_some_and(is_confirmed) {
            return first;
        }
        let mut each = carpets(case, words, taken).into_iter().filter_map(|carpet| of(Some(carpet)));
        each.find(is_confirmed).or(first)
    }

    /// None unless some group shows a flood, confirmed or not. No group overrules another, and each has its own f.
    fn of(case: Case, words: &[&Word], groups: &[Members], search: Search, earlier: &[Self]) -> Option<Self> {
        let is_guard = |vantage| groups.iter().any(|it| it.group != Group::Cell && it.has(vantage));
        let by = |members| Self::by(members, case, words, search, &is_guard);
        let mut each: Vec<_> = groups.iter().filter_map(by).collect();
        each.sort_by_key(|one| (!one.finding.is_confirmed, one.basis, std::cmp::Reverse(one.routers)));
        let victim = each.first()?.finding.victim;
        each.retain(|other| carpet::overlap(victim, other.finding.victim));
        let is_guard_sure =
            each.iter().any(|it| it.basis == Basis::Guard && it.finding.is_confirmed && it.is_size_sure);
        let are_cells_sure = each.iter().all(|it| it.cells.is_empty() || it.is_size_sure);
        let mut each = each.into_iter();
        let mut all = each.next()?;
        for other in each {
            // One packet passes an entrance and a guard, so their sizes are not added.
            if other.finding.is_confirmed == all.finding.is_confirmed {
                all.size = match (all.is_size_sure, other.is_size_sure) {
                    (true, false) => all.size,
                    (false, true) => other.size,
                    _ => larger(all.size, other.size),
                };
                all.is_size_sure |= other.is_size_sure;
                all.is_slow &= other.is_slow;
            }
            all.routers = all.routers.max(other.routers);
            all.entrances.extend(other.entrances);
            all.cells.extend(other.cells);
            all.holds_ms.extend(other.holds_ms);
            all.add(other.finding, other.at);
        }
        all.cells.retain(|_| are_cells_sure || !is_guard_sure);
        // A finding dates a lasting flood by the start of its window, which slides. One that has left a cell and come
        // back is dated anew.
        let earlier = earlier.iter().filter(|it| carpet::overlap(victim, it.finding.victim));
        for known in earlier.flat_map(|it| &it.cells) {
            all.cells
                .iter_mut()
                .filter(|it| it.cell == known.cell && it.since <= known.seen + LEASE / 2)
                .for_each(|it| it.since = it.since.min(known.since));
        }
        let (Rate { pps, bps }, routers) = CellSize::sum(&all.cells);
        (all.size, all.routers) =
            (larger(all.size, Size { pps: pps as f32, bps: bps as f32 }), all.routers.max(routers));
        all.entrances.sort_unstable_by_key(|entrance| (entrance.vantage, std::cmp::Reverse(entrance.pps)));
        all.entrances.dedup_by_key(|entrance| entrance.vantage);
        all.entrances.sort_by_key(|entrance| std::cmp::Reverse(entrance.pps));
        all.routers = all.routers.max(all.entrances.len() as u32);
        Some(all)
    }

    fn add(&mut self, mut finding: Finding, at: Mono) {
        if at > self.at {
            age(&mut self.finding, at.since(self.at));
            (self.stamp, self.at) = (self.stamp + at.since(self.at), at);
        }
        age(&mut finding, self.at.since(at));
        let mut found = Some(self.finding.clone());
        combine(&mut found, finding);
        self.finding = found.expect("combining keeps a finding");
    }

    fn by(
        members: &Members,
        case: Case,
        words: &[&Word],
        search: Search,
        is_guard: &dyn Fn(VantageId) -> bool,
    ) -> Option<Self> {
        let (key, taken) = (case.key, search.taken);
        let mut voices: Vec<_> = words.iter().filter_map(|word| Voice::of(word, members, search)).collect();
        let at = voices.iter().map(|voice| voice.word.arrived).max()?;
        let (mut found, mut shares) = (None, Vec::new());
        for voice in &voices {
            let Some(mut finding) = voice.part.finding.clone() else { continue };
            let is_named_well = key.contains(&finding.victim)
                && finding.victim == finding.victim.trunc()
                && carpet::key_of(finding.victim, key.prefix_len()) == key;
            if is_named_well && !finding.vectors.is_empty() {
                finding.is_confirmed &=
                    voice.members > members.liars && voice.stands_in_service(members, case, finding.victim);
                age(&mut finding, at.since(voice.word.arrived));
                if split::is_needed(members.liars)
                    && (1..voice.members).contains(&(finding.left_out as usize))
                    && voice.stands_in_service(members, case, finding.victim)
                {
                    shares.push(Share {
                        routers: &voice.word.routers,
                        part: voice.part,
                        finding: finding.clone(),
                    });
                }
                combine(&mut found, Finding { left_out: 0, ..finding });
            }
        }
        let (together, split_size, split_routers) = match split::confirm(shares, members.liars) {
            Some((finding, size, routers)) => (Some(finding), size, routers),
            None => Default::default(),
        };
        together.into_iter().for_each(|finding| combine(&mut found, finding));
        let mut tables: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for voice in &voices {
            for table in &voice.part.tables {
                tables.entry((table.shape, table.window)).or_default().push((voice, table));
            }
        }
        let aside: Vec<_> = taken.iter().map(|&victim| carpet::hosts(key, victim)).collect();
        let mut unnamed = Vec::new();
        for tables in tables.into_values() {
            let (mut table, selection) = merge(&tables, members, at);
            if !taken.is_empty() {
                table = carpet::cut(&table, |host| aside.iter().all(|hosts| !hosts.contains(&host)));
            }
            let case = Case { liars: members.liars, selection, ..case };
            // A row that is cut keeps its times. What is left of a carpet must not make all of it look recent.
            let is_long = WINDOWS_MS[usize::from(table.window)] == LONGEST_MS;
            let is_revived = |it: &Finding| is_long && taken.iter().any(|part| it.victim.contains(part));
            let finding = case.weigh(&table).filter(|it| !is_revived(it));
            if !finding.as_ref().is_some_and(|finding| finding.is_confirmed) {
                unnamed.push((case, table));
            }
            finding.into_iter().for_each(|finding| combine(&mut found, finding));
        }
        let mut finding = found?;
        let victim = finding.victim;
        // A flood on a few of a carpet's hosts gets no attack of its own.
        if finding.is_confirmed && victim.prefix_len() < victim.max_prefix_len() {
            let hosts = carpet::hosts(key, victim);
            for (case, table) in unnamed {
                let inside = carpet::cut(&table, |host| hosts.contains(&host));
                if let Some(more) =
                    (Case { inside: Some(victim), ..case }).weigh(&inside).filter(|it| it.is_confirmed)
                {
                    add_vectors(&mut finding, &more);
                }
            }
        }
        let is_its = |voice: &Voice| voice.part.finding.iter().all(|it| carpet::overlap(it.victim, victim));
        if voices.iter().any(is_its) {
            voices.retain(is_its);
        }

        let mut entrances = BTreeMap::new();
        for voice in &voices {
            let share = carpet::share(key, victim, voice.part);
            for &(vantage, size) in
                voice.part.entrances.iter().filter(|entrance| voice.has(entrance.0, members))
            {
                let size = Size { pps: size.pps * share, bps: size.bps * share };
                entrances.entry(vantage).and_modify(|held| *held = larger(*held, size)).or_insert(size);
            }
        }
        // A collector that cannot confirm the flood by itself may have only the liars' figures.
        let is_sure =
            |voice: &&Voice| voice.part.finding.iter().any(|it| it.is_confirmed) || !finding.is_confirmed;
        let trusted = voices.iter().filter(|voice| voice.members > members.liars).filter(is_sure);
        let own_size = trusted.map(|voice| voice.part.size).fold(split_size, larger);
        let is_spread = voices.iter().all(|voice| voice.members < members.vantages.len());
        // As a confirmed flood stops, the liars may be all who are left.
        let is_sized = is_spread && (entrances.len() > members.liars || !finding.is_confirmed);
        let sizes = entrances.iter().map(|(&vantage, &size)| (is_guard(vantage), size));
        let merged = if is_sized { trim::size(sizes, members.liars) } else { Size::default() };
        let entrance =
            |(vantage, size): (_, Size)| Entrance { vantage, pps: size.pps as u64, bps: size.bps as u64 };
        let entrances: Vec<_> =
            entrances.into_iter().map(entrance).filter(|entrance| entrance.pps > 0).collect();
        let routers = voices.iter().map(|voice| voice.part.routers.min(voice.members as u32));
        let routers = routers.fold(split_routers.max(entrances.len() as u32), u32::max);
        let size = larger(merged, own_size);
        let is_added = finding.is_confirmed
            && members.group == Group::Cell
            && !entrances.iter().any(|it| is_guard(it.vantage));
        let rate = Rate { pps: size.pps as u64, bps: size.bps as u64 };
        let stamp = stamp(voices.iter().map(|voice| voice.word), at, members)?;
        Some(Self {
            cells: Vec::from_iter(is_added.then(|| CellSize {
                cell: members.vantages[0],
                division: members.division,
                rate,
                routers,
                since: stamp - Duration::from_millis(finding.first_ms.into()),
                seen: stamp - Duration::from_millis(finding.latest_ms.into()),
            })),
            holds_ms: Vec::from_iter(
                finding.is_confirmed.then(|| ((members.group, members.vantages[0]), finding.hold_ms)),
            ),
            finding,
            at,
            is_size_sure: routers as usize > 2 * members.liars && !(is_spread && split_routers > 0),
            stamp,
            basis: members.basis(),
            size,
            routers,
            entrances,
            is_slow: voices
                .iter()
                .filter(|voice| !voice.part.is_slow)
                .map(|voice| voice.members)
                .sum::<usize>()
                <= members.liars
                && voices.iter().any(|voice| voice.part.is_slow),
        })
    }
}

/// What the senders' clocks read at `at`. Collectors are trusted; of lone vantages, the f latest are not.
pub fn stamp<'a>(
    words: impl Iterator<Item = &'a Word> + Clone,
    at: Mono,
    members: &Members,
) -> Option<UnixMs> {
    let read = |word: &Word| word.stamp + at.since(word.arrived);
    let collectors = words.clone().filter(|word| word.routers.len() > 1).map(read).max();
    collectors
        .or_else(|| trim::honest_most(words.clone().map(read), members.liars))
        .or_else(|| words.map(read).min())
}

/// Whether more of the group's members show something than may lie.
pub fn outnumber_liars(words: &[&Word], members: &Members) -> bool {
    words
        .iter()
        .filter_map(|word| Voice::of(word, members, Search::default()))
        .map(|voice| voice.members)
        .sum::<usize>()
        > members.liars
}

/// The carpets to seek one by one, if any sender tells of several: the open ones first, then those with most routers.
fn carpets(case: Case, words: &[&Word], taken: &[IpNet]) -> Vec<IpNet> {
    let (mut routers, mut has_several) = (BTreeMap::<IpNet, usize>::new(), false);
    for word in words {
        let named = word.claim.parts.iter().filter_map(|part| Some(part.finding.as_ref()?.victim));
        let own: BTreeSet<_> = named.filter(|it| !taken.iter().any(|victim| victim.contains(it))).collect();
        has_several |= own.len() > 1;
        own.into_iter().for_each(|carpet| *routers.entry(carpet).or_default() += word.routers.len());
    }
    let mut carpets: Vec<_> = routers.keys().copied().filter(|_| has_several).collect();
    carpets.sort_by_key(|it| std::cmp::Reverse((case.open.contains(it), routers[it])));
    carpets.truncate(carpet::MOST);
    carpets
}

/// Which of the senders' parts are added up.
#[derive(Clone, Copy, Default)]
struct Search<'a> {
    /// The carpets that have been found.
    taken: &'a [IpNet],
    around: Option<IpNet>,
}

/// What one word says for one group.
struct Voice<'a> {
    word: &'a Word,
    part: &'a Part,
    /// How many of the group's members its sender has.
    members: usize,
}

impl<'a> Voice<'a> {
    /// Its first part that the search allows.
    fn of(word: &'a Word, members: &Members, Search { taken, around }: Search) -> Option<Self> {
        let is_sought = |finding: &Finding| {
            !taken.iter().any(|victim| victim.contains(&finding.victim))
                && around.is_none_or(|carpet| carpet::overlap(carpet, finding.victim))
        };
        let mut parts = word.claim.parts.iter().filter(|part| part.group == members.group);
        let part = parts.find(|part| part.finding.iter().all(is_sought))?;
        // A sender speaks for one cell at a time.
        let count = match members.group {
            Group::Cell => word.routers.len() * usize::from(members.has(*word.routers.first()?)),
            Group::Guard(_) => word.among(members).count(),
        };
        (count > 0).then_some(Self { word, part, members: count })
    }

    fn has(&self, vantage: VantageId, members: &Members) -> bool {
        self.word.speaks_for(vantage) && members.has(vantage) && !members.out.contains(&vantage)
    }

    /// A sender leaves out the routers in maintenance once a note has told it of them. Until then the others
    /// must pass the floor by their own figures.
    fn stands_in_service(&self, members: &Members, case: Case, victim: IpNet) -> bool {
        let serving = || self.part.entrances.iter().filter(|entrance| !members.out.contains(&entrance.0));
        let sum = |figure: fn(Size) -> f32| trim::trimmed(serving().map(|it| figure(it.1)), members.liars);
        let floor = tiers::floor(victim, case.limits);
        serving().count() == self.part.entrances.len()
            || sum(|size| size.pps) >= floor.pps
            || sum(|size| size.bps) >= floor.bps
    }
}

/// One table of all the senders', with the louder of each router's copies, and the nats that selection gave it.
fn merge(tables: &[(&Voice, &Table)], members: &Members, at: Mono) -> (Table, f32) {
    let (mut rows, mut rests) = (BTreeMap::<_, Row>::new(), BTreeMap::new());
    let loudness = |row: &Row| row.samples as f32 - row.normal;
    for (voice, table) in tables {
        let later = millis(at.since(voice.word.arrived));
        for row in table.rows.iter().filter(|row| voice.has(row.vantage, members)) {
            if rows.get(&row.vantage).is_none_or(|held| loudness(held) < loudness(row)) {
                let [first_ms, last_ms, latest_ms] =
                    [row.first_ms, row.last_ms, row.latest_ms].map(|age| age.saturating_add(later));
                rows.insert(row.vantage, Row { first_ms, last_ms, latest_ms, ..row.clone() });
            }
        }
        // Two copies of the same routers have one rest. A lone vantage's could take any amount away.
        let routers = &voice.word.routers;
        let rest = if routers.len() > 1 { (table.normal.max(0.0), table.explained) } else { (0.0, 0.0) };
        rests.insert((routers[0], routers.len()), (rest, voice.members));
    }
    // There are at most (e n / k)^k ways to pick k of n senders, and the luckiest k are those that speak up.
    let luck = |members_here: usize| {
        (members.vantages.len() as f32 / (members_here * rests.len()) as f32).ln() + 1.0
    };
    let selection = rests.values().map(|rest| luck(rest.1).max(0.0)).sum();
    let (normal, explained) =
        rests.values().fold((0.0, 0.0), |sum, (rest, _)| (sum.0 + rest.0, sum.1 + rest.1));
    let Table { shape, window, .. } = *tables[0].1;
    (Table { shape, window, rows: rows.into_values().collect(), normal, explained }, selection)
}

fn larger(one: Size, other: Size) -> Size {
    Size { pps: one.pps.max(other.pps), bps: one.bps.max(other.bps) }
}

fn age(finding: &mut Finding, by: Duration) {
    finding.first_ms = finding.first_ms.saturating_add(millis(by).into());
    finding.latest_ms = finding.latest_ms.saturating_add(millis(by));
}

fn millis(span: Duration) -> u16 {
    span.as_millis().try_into().unwrap_or(u16::MAX)
}
