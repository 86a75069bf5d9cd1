//! All that a judge holds on one key, and what it has to say about it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::{Calm, Entrance, Flood, Hold, MAX_ENTRANCES, Rate, Unconfirmed, Vector};
use floodwatch_model::claim::Group;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::wire::CellTag;
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::ends::{Hearing, Trace};
use super::groups::{Groups, Members, Owner};
use super::rule::{Case, RECENT_MS};
use super::words::{self, FRESH, Sighting, Word};

/// How often a recorded flood's size is told.
const FLOOD_EVERY: Duration = Duration::from_millis(450);
/// The unrecorded floods that are repeated in each tick. Thousands would take the time that records them.
const REPEATED_AT_ONCE: usize = 64;
const CALM_EVERY: Duration = Duration::from_millis(240);
const WEIGH_EVERY: Duration = Duration::from_millis(200);
const URGENT_FOR: Duration = Duration::from_millis(400);
/// Some five times what a row takes to weigh.
const ROW_REST: Duration = Duration::from_micros(4);
/// Senders repeat their calm on thousands of open attacks in turn.
const CALM_WORD_LIFE: Duration = Duration::from_secs(10);

struct Open {
    trace: Trace,
    began: UnixMs,
    vectors: Vec<Vector>,
    /// As the ledger last listed them, if this judge is newer than the attack.
    entrances: Vec<Entrance>,
    told_calm: Option<Mono>,
    told_hold: Option<Mono>,
}

pub struct Dossier {
    pub owner: Owner,
    /// By sender.
    pub words: BTreeMap<u64, Word>,
    /// Whether a word has come or lapsed since they were added up.
    pub is_stale: bool,
    /// Whether one of those was more than a repeat.
    has_news: bool,
    /// When they were, and how many rows of tables that took.
    weighed: (Mono, u32),
    /// When a sender last joined them, or began to confirm the flood.
    strengthened: Mono,
    /// A block can have several carpets.
    sightings: Vec<Sighting>,
    /// The latest confirmed ones, for an attack that is recorded after its flood.
    traces: Vec<(Mono, Trace)>,
    told: Vec<(Mono, IpNet, Vec<Vector>)>,
    open: Vec<Open>,
    /// The last end at these addresses, and how far the calm behind it reached. Only newer evidence is a new flood.
    ended: Option<(IpNet, UnixMs)>,
    /// The senders with no normal that a twin overrules. After an end, what they go on showing begins no attack.
    mistaken: Vec<u64>,
    /// The cells that a confirmed flood has passed, and whether each has confirmed one itself.
    passed: FxHashMap<CellTag, bool>,
}

impl Dossier {
    pub fn new(owner: Owner) -> Self {
        let (words, weighed, strengthened, sightings, traces, told, open, ended) = Default::default();
        Self {
            owner,
            words,
            is_stale: false,
            has_news: false,
            weighed,
            strengthened,
            sightings,
            traces,
            told,
            open,
            ended,
            mistaken: Vec::new(),
            passed: FxHashMap::default(),
        }
    }

    pub fn insert(&mut self, sender: u64, word: Word) {
        let standing = |word: &Word| {
            word.claim.parts.iter().map(|it| it.finding.as_ref().map(|it| it.is_confirmed)).max()
        };
        let (arrived, stands) = (word.arrived, standing(&word));
        self.has_news |= !self.words.get(&sender).is_some_and(|held| word.repeats(held));
        let held = self.words.insert(sender, word);
        if stands > held.as_ref().and_then(standing) {
            self.strengthened = arrived;
        }
    }

    /// Adds up the words. False if that must wait.
    ///
    /// A thousand lone vantages can speak at once, and liars never stop. So only a flood that may be about to be
    /// confirmed is weighed at once, and even that takes no more than a fifth of the time.
    pub fn weigh(&mut self, now: Mono, key: IpNet, groups: &Groups) -> bool {
        let (since, rows) = (now.since(self.weighed.0), self.weighed.1);
        let is_leisurely = since >= WEIGH_EVERY;
        let is_urgent = rows == 0 && (self.has_news || !self.is_open())
            || now.since(self.strengthened) < URGENT_FOR && self.confirmed().next().is_none();
        if !(is_leisurely || is_urgent && since >= ROW_REST * rows) {
            return false;
        }
        self.find_mistaken(now);
        let is_fresh = |word: &&Word| now.since(word.arrived) < FRESH && !word.claim.parts.is_empty();
        let believed = self.words.iter().filter(|(sender, _)| !self.mistaken.contains(sender));
        let words: Vec<_> = believed.map(|(_, word)| word).filter(is_fresh).collect();
        let all = groups.of(self.owner, words.iter().filter_map(|word| word.routers.first().copied()));
        if !is_leisurely && rows > 0 && !all.iter().any(|members| words::outnumber_liars(&words, members)) {
            self.strengthened = Mono::default();
            return false;
        }
        let limits = groups.limits(self.owner);
        let open: Vec<_> = self.open.iter().map(|open| open.trace.victim).collect();
        let (limits, open, is_ongoing) = (&limits, &open[..], self.is_open());
        let case = Case {
            key,
            limits,
            liars: 0,
            has_whole_group: false,
            selection: 0.0,
            is_ongoing,
            open,
            inside: None,
        };
        self.sightings =
            if limits.is_exempt { Vec::new() } else { Sighting::all(case, &words, &all, &self.sightings) };
        (self.is_stale, self.has_news) = (false, false);
        let tables = words.iter().flat_map(|word| &word.claim.parts).flat_map(|part| &part.tables);
        self.weighed = (now, (tables.map(|table| table.rows.len()).sum::<usize>() + words.len() / 8) as u32);
        let is_heard = |vantage| {
            let hears =
                |word: &Word| word.is_roster_known && word.speaks_for(vantage) && !word.leaves_out(vantage);
            self.words.values().any(|word| now.since(word.arrived) < FRESH && hears(word))
        };
        for sighting in self.sightings.iter().filter(|sighting| sighting.finding.is_confirmed) {
            let victim = sighting.finding.victim;
            for cell in sighting.entrances.iter().filter_map(|entrance| groups.tag(entrance.vantage)) {
                // A guard may have routers in any of them.
                let confirms =
                    |&((group, first), _): &(_, u16)| group != Group::Cell || groups.tag(first) == Some(cell);
                let has_confirmed = self.passed.entry(cell).or_default();
                *has_confirmed = *has_confirmed || sighting.holds_ms.iter().any(confirms);
            }
            for open in self.open.iter_mut().filter(|open| victim.contains(&open.trace.victim)) {
                open.trace.renew(sighting, is_heard);
                open.told_calm = None;
            }
            match self.traces.iter_mut().find(|(_, trace)| trace.victim == victim) {
                Some((at, trace)) => {
                    trace.renew(sighting, |_| true);
                    *at = now;
                }
                None => self.traces.push((now, Trace::seen(victim, sighting))),
            }
        }
        true
    }

    /// A sender with no normal holds no attack against a twin that has one.
    fn find_mistaken(&mut self, now: Mono) {
        let is_fresh = |word: &&Word| now.since(word.arrived) < FRESH;
        let is_mistaken = |sender: &u64, word: &Word| match self.is_open() {
            true => self.words.values().filter(is_fresh).any(|twin| twin.overrules(word)),
            false => self.mistaken.contains(sender),
        };
        // Only collectors have twins, and a thousand lone vantages can be cold at once.
        let is_cold =
            |word: &Word| word.claim.is_cold && !word.claim.parts.is_empty() && word.routers.len() > 1;
        let mistaken = self.words.iter().filter(|(sender, word)| is_cold(word) && is_mistaken(sender, word));
        self.mistaken = mistaken.map(|(&sender, _)| sender).collect();
    }

    /// Drops what has lapsed, and hands over those words with their senders. False if nothing is left.
    pub fn expire(&mut self, now: Mono, mut on_dropped: impl FnMut(u64, &Word)) -> bool {
        let life = if self.open.is_empty() { FRESH } else { CALM_WORD_LIFE };
        self.words.retain(|&sender, word| {
            let age = now.since(word.arrived);
            if age >= FRESH && !word.claim.parts.is_empty() || age >= life {
                self.is_stale |= !word.claim.parts.is_empty();
                self.has_news = true;
                on_dropped(sender, word);
                return false;
            }
            true
        });
        self.traces.retain(|(at, _)| now.since(*at) < CALM_WORD_LIFE);
        self.told.retain(|told| now.since(told.0) < FLOOD_EVERY);
        !self.words.is_empty() || !self.open.is_empty() || !self.traces.is_empty()
    }

    pub fn confirmed(&self) -> impl Iterator<Item = &Sighting> {
        self.sightings.iter().filter(|sighting| sighting.finding.is_confirmed)
    }

    /// With the routers that show it.
    pub fn unconfirmed(&self) -> Option<(Unconfirmed, &[Entrance])> {
        let sighting = self.sightings.iter().find(|sighting| !sighting.finding.is_confirmed)?;
        let victim = sighting.finding.victim;
        let unconfirmed = Unconfirmed { victim, vantages: sighting.routers, bps: sighting.size.bps as u64 };
        // The loudest routers, or those that export late, can still show the flood whose attack has ended.
        let latest = sighting.stamp - Duration::from_millis(sighting.finding.latest_ms.into());
        let has_ended = self.ended.is_some_and(|ended| ended.0.contains(&victim) && latest <= ended.1);
        (!self.covers(victim) && !has_ended).then_some((unconfirmed, &sighting.entrances))
    }

    /// The flood that [`Self::unconfirmed`] gives, in full.
    pub fn unconfirmed_sighting(&self, groups: &Groups) -> Option<UnconfirmedSighting> {
        let Sighting { finding, entrances, stamp, .. } =
            self.sightings.iter().find(|sighting| !sighting.finding.is_confirmed)?;
        let is_guard = |vantage| groups.prefix(self.owner).is_some_and(|prefix| prefix.is_guard(vantage));
        let ago = |ms: u32| *stamp - Duration::from_millis(ms.into());
        Some(UnconfirmedSighting {
            victim: finding.victim,
            entrances: entrances.iter().take(MAX_ENTRANCES).map(|entrance| entrance.vantage).collect(),
            reported: Rate::reported(entrances.iter().map(|it| (it.rate(), is_guard(it.vantage)))),
            first_seen_at: ago(finding.first_ms.max(finding.latest_ms.into())),
            last_seen_at: ago(finding.latest_ms.into()),
        })
    }

    pub fn is_weighed_at(&self, now: Mono) -> bool {
        self.weighed.0 == now
    }

    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Whether an open attack does.
    pub fn covers(&self, victim: IpNet) -> bool {
        self.open.iter().any(|open| open.trace.victim.contains(&victim))
    }

    /// The confirmed flood on `victim`, if it is time to tell it. `waiting` floods are not recorded yet.
    pub fn flood(&mut self, clocks: Now, victim: IpNet, groups: &Groups, waiting: usize) -> Option<Flood> {
        let Now { wall, mono: now } = clocks;
        let sighting = self.sightings.iter().find(|sighting| sighting.finding.victim == victim)?;
        let finding = &sighting.finding;
        let are_among = |known: &[Vector]| finding.vectors.iter().all(|vector| known.contains(vector));
        let is_recorded =
            self.open.iter().any(|open| open.trace.victim == finding.victim && are_among(&open.vectors));
        let turn = TICK * 4 / 5 * waiting.div_ceil(REPEATED_AT_ONCE).max(1) as u32;
        let pause = if is_recorded { FLOOD_EVERY } else { turn.min(FLOOD_EVERY) };
        let was_told = |told: &(Mono, IpNet, Vec<Vector>)| {
            now.since(told.0) < pause && told.1 == finding.victim && are_among(&told.2)
        };
        let ago = |ms: u32| sighting.stamp - Duration::from_millis(ms.into());
        let latest = ago(finding.latest_ms.into());
        let ended = self.ended.filter(|ended| ended.0.contains(&finding.victim)).map(|ended| ended.1);
        // A sender saw it as recent, but its page may have been long on the way, and then held here.
        let is_over = !sighting.is_slow && latest + Duration::from_millis(RECENT_MS.into()) < wall;
        if self.told.iter().any(was_told)
            || is_over && !self.covers(finding.victim)
            || ended.is_some_and(|ended| latest <= ended)
        {
            return None;
        }
        self.told.retain(|told| told.1 != victim);
        self.told.push((now, victim, finding.vectors.clone()));
        // A long window can reach back to the flood that ended, and then says nothing of this one's start.
        let first = ago(finding.first_ms.max(finding.latest_ms.into()));
        Some(Flood {
            victim: Some(finding.victim),
            customer: groups.prefix(self.owner).and_then(|prefix| prefix.customer.clone()),
            vectors: finding.vectors.clone(),
            source_ports: finding.source_ports.clone(),
            basis: sighting.basis,
            routers: sighting.routers,
            entrances: listed(sighting, groups),
            rate: Rate { pps: sighting.size.pps as u64, bps: sighting.size.bps as u64 },
            cells: sighting.cells.clone(),
            is_slow: sighting.is_slow,
            since: if ended.is_some_and(|ended| first <= ended) { latest } else { first },
            seen: latest,
        })
    }

    /// The open attacks that may end and those that must not, if it is time to tell them.
    pub fn calms(&mut self, now: Mono, groups: &Groups, calms: &mut Vec<Calm>, holds: &mut Vec<Hold>) {
        let is_due = |told: Option<Mono>| told.is_none_or(|told| now.since(told) >= CALM_EVERY);
        for open in self.open.iter_mut().filter(|open| is_due(open.told_calm)) {
            let hearing = Hearing { now, groups, owner: self.owner, began: open.began };
            let sighting = self.sightings.iter().find(|it| it.finding.victim.contains(&open.trace.victim));
            if !sighting.is_some_and(|sighting| sighting.finding.is_confirmed) {
                // What has not been added up yet may show the flood.
                let is_weighed = |word: &&Word| word.claim.parts.is_empty() || !self.is_stale;
                let words: Vec<_> = self.words.values().filter(is_weighed).collect();
                let live = sighting.map_or(&[][..], |sighting| &sighting.entrances);
                if let Some(calm) = open.trace.calm(hearing, &words, live) {
                    open.told_calm = Some(now);
                    calms.push(calm);
                    continue;
                }
            }
            let held = if is_due(open.told_hold) { open.trace.holds(hearing) } else { Vec::new() };
            open.told_hold = if held.is_empty() { open.told_hold } else { Some(now) };
            // Where the flood was never confirmed, the other judges cannot answer that this one is only deaf.
            let is_told = |hold: &Hold| !self.words.is_empty() || self.passed.get(&hold.cell) != Some(&false);
            holds.extend(held.into_iter().filter(is_told));
        }
    }

    /// Those of its open attacks.
    pub fn traces(&self) -> impl Iterator<Item = &Trace> {
        self.open.iter().map(|open| &open.trace)
    }

    /// Takes what another judge has seen of the same open attacks. The `gainers` have routers of other cells now,
    /// which may have confirmed a flood there.
    pub fn succeed(&mut self, before: &FxHashMap<IpNet, &Self>, gainers: &FxHashSet<CellTag>) {
        for open in &mut self.open {
            let Some(old) = before.get(&open.trace.victim) else { continue };
            if let Some(same) = old.traces().find(|it| it.victim == open.trace.victim) {
                open.trace = same.handed_over();
            }
            for (&cell, &has_confirmed) in &old.passed {
                *self.passed.entry(cell).or_default() |= has_confirmed || gainers.contains(&cell);
            }
        }
    }

    /// A judge that `is_late` started after the attack, and takes from the ledger who else has carried its flood.
    pub fn on_open(&mut self, victim: IpNet, flood: &Flood, is_late: bool) {
        let place = self.open.iter().position(|open| open.trace.victim == victim).unwrap_or_else(|| {
            let seen = self.traces.extract_if(.., |(_, trace)| trace.is_of(victim, flood.since)).next();
            let trace = seen.map_or_else(|| Trace::recorded(victim, flood), |seen| seen.1);
            let (vectors, entrances, told_calm, told_hold) = Default::default();
            self.open.push(Open { trace, began: flood.since, vectors, entrances, told_calm, told_hold });
            self.open.len() - 1
        });
        let open = &mut self.open[place];
        (open.began, open.vectors) = (flood.since, flood.vectors.clone());
        if is_late {
            let before = std::mem::replace(&mut open.entrances, flood.entrances.clone());
            flood
                .entrances
                .iter()
                .filter(|it| !before.contains(it))
                .for_each(|it| open.trace.add_witness(it));
        }
    }

    pub fn on_ended(&mut self, victim: IpNet, at: UnixMs) {
        self.open.retain(|open| open.trace.victim != victim);
        self.ended = Some((victim, at));
        self.told.clear();
    }
}

/// The loudest entrances, with room for more than f of each cell that confirms the flood. After a restart the judges
/// know only from these whose silence holds its attack.
fn listed(sighting: &Sighting, groups: &Groups) -> Vec<Entrance> {
    let all = &sighting.entrances;
    if all.len() <= MAX_ENTRANCES {
        return all.clone();
    }
    let firsts = sighting.holds_ms.iter().filter(|it| it.0.0 == Group::Cell).map(|it| it.0.1);
    let cells = groups.of(Owner::NONE, firsts);
    let places = |cell: &Members| {
        let own = (0..all.len()).filter(|&place| cell.has(all[place].vantage));
        own.take((cell.liars + 1).min(MAX_ENTRANCES / cells.len())).collect::<Vec<_>>()
    };
    let mut kept: BTreeSet<_> = cells.iter().flat_map(places).collect();
    let others = (0..all.len()).filter(|place| !kept.contains(place)).take(MAX_ENTRANCES - kept.len());
    kept.extend(others.collect::<Vec<_>>());
    kept.into_iter().map(|place| all[place]).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodwatch_model::claim::{Claim, Finding, Part, Size};
    use floodwatch_model::groups::Tolerance;
    use floodwatch_model::names::VantageId;
    use floodwatch_model::topology::{Cell, Seat};

    use super::*;

    /// Of four routers from `first`. They are calm unless it says whether they confirm a flood.
    fn word(victim: IpNet, now: Mono, first: u32, confirms: Option<bool>) -> Word {
        let (routers, size): (Arc<[_]>, _) =
            ((first..first + 4).map(VantageId).collect(), Size { pps: 1e6, bps: 5e8 });
        let part = |is_confirmed| {
            let (vectors, source_ports) = (vec![Vector::Syn], Vec::new());
            let finding = Some(Finding {
                victim,
                is_confirmed,
                vectors,
                source_ports,
                first_ms: 400,
                latest_ms: 20,
                hold_ms: 2000,
                left_out: 0,
            });
            let entrances = routers.iter().map(|&vantage| (vantage, size)).collect();
            Part {
                group: Group::Cell,
                finding,
                tables: Vec::new(),
                size,
                routers: 4,
                entrances,
                is_slow: false,
            }
        };
        let (calm_ms, flooded_ms) = if confirms.is_some() { (20, Some(20)) } else { (60_000, None) };
        let parts = confirms.map(part).into_iter().collect();
        let claim = Claim { key: victim, calm_ms, flooded_ms, is_cold: false, carpets: Vec::new(), parts };
        Word {
            routers,
            is_roster_known: true,
            unheard: Arc::default(),
            arrived: now,
            stamp: UnixMs(1_000_000) + now.0,
            claim,
            charged: None,
        }
    }

    /// The cells that hold an attack 15 s after its flood through a and b. Since then b is silent.
    fn held_cells(has_b_confirmed: bool, is_a_heard: bool) -> Vec<&'static str> {
        let cells = [("a", 0..4), ("b", 4..8)].map(|(name, routers)| Cell {
            name: name.parse().unwrap(),
            region: "r".parse().unwrap(),
            roster: routers.map(VantageId).map(Seat::new).collect(),
            judges: vec![],
        });
        let groups =
            Groups::new(&[&cells[0], &cells[1]], Tolerance { share: 0.25, most: None }, Arc::default());
        let (victim, mut dossier) = ("192.0.2.1/32".parse().unwrap(), Dossier::new(Owner::NONE));
        let mut holds = Vec::new();
        for tick in 1..=80 {
            let now = Mono(Duration::from_millis(250) * tick);
            if tick <= 20 {
                dossier.insert(0, word(victim, now, 0, Some(true)));
                dossier.insert(1, word(victim, now, 4, Some(has_b_confirmed && tick <= 10)));
            } else if is_a_heard {
                dossier.insert(0, word(victim, now, 0, None));
            }
            dossier.expire(now, |_, _| {});
            dossier.weigh(now, victim, &groups);
            if tick == 1 {
                let flood =
                    dossier.flood(Now { wall: UnixMs(1_000_000) + now.0, mono: now }, victim, &groups, 0);
                dossier.on_open(victim, &flood.unwrap(), false);
            }
            holds.clear();
            dossier.calms(now, &groups, &mut Vec::new(), &mut holds);
        }
        let is_held = |name: &&str| holds.iter().any(|hold| hold.cell == CellTag::of(&name.parse().unwrap()));
        ["a", "b"].into_iter().filter(is_held).collect()
    }

    #[test]
    fn a_judge_that_hears_nothing_holds_an_attack_only_where_it_was_confirmed() {
        assert_eq!(held_cells(false, true), ["b"]);
        assert_eq!(held_cells(true, false), ["a", "b"]);
        assert_eq!(held_cells(false, false), ["a"]);
    }
}
