//! The rule that begins a track. It looks at one key's log, and changes nothing.
//!
//! For each group and [`window`], the classes that pass the [`gate`] suggest some [`shapes`]. The [`evidence`] for each goes to the
//! [`trial`], and the first to pass becomes a [`finding`]. In a block, the shape's addresses
//! first choose its names, in the [`division`].

pub mod anchor;
pub mod beside;
mod bursts;
pub mod by_products;
mod company;
mod division;
pub mod evidence;
mod excuses;
mod explain;
pub mod finding;
pub mod gate;
mod loud;
mod moments;
pub mod parts;
mod plenty;
mod ramps;
mod senders;
mod shapes;
pub mod timing;
mod trial;
mod tunnels;
mod unheard;
mod unnamed;
pub mod window;

use floodwatch_model::explain::Trial;
use floodwatch_model::shape::Shape;
use floodwatch_rule::tiers::Demand;

use self::anchor::Anchor;
use self::by_products::NamedFloods;
use self::evidence::{Evidence, Trust};
use self::finding::Finding;
use self::parts::VictimFloods;
use self::trial::Ruling;
use self::window::Window;
use crate::baseline::doubt_per_s;
use crate::claim::Role;
use crate::classes::ClassSet;
use crate::key::Key;
use crate::key::edges::Side;
use crate::key::naming::{Fringe, Undecided};
use crate::listings::Terms;
use crate::routers::{RouterIndex, Routers};
use crate::thresholds::{LEAST_LEARNED_MS, POLL_LAG_MS, SUSPECT_WINDOW_MS};
use crate::time::{Ms, WINDOWS_MS};

/// Twice as many as the most exacting shape needs.
const PLENTY_SAMPLES: usize = 1024;
/// However close a flood is to its name, no sample is looked at more than this many times for that.
const CLOSEST_LOOKS: usize = 256;
/// What a weighing costs before it has looked at any sample, in samples.
const LEAST_WORK: usize = 32;

/// All that the rule knows when it weighs one key.
pub struct Weighing<'a> {
    pub now: Ms,
    pub routers: &'a Routers,
    pub key: &'a Key,
    pub terms: &'a Terms,
    /// The attacks in the key, whose other parts are sought.
    pub attacks: &'a [VictimFloods],
    /// Whether a flood that passes only with the loudest routers is of interest too.
    pub seeks_unconfirmed: bool,
}

#[derive(Default)]
pub struct Outcome {
    /// They are all of one shape. A victim that lies in another comes before it.
    pub confirmed: Vec<Finding>,
    pub unconfirmed: Option<Finding>,
    /// A block that passes as a whole, while no prefix in it does. It is sought together with unconfirmed floods.
    pub unnamed: Option<Finding>,
    /// As [`division::ranges_in`] gives them. They are sought then too.
    pub ranges: Vec<Fringe>,
    /// The carpets that may go on beyond the edge of their /16 or /32. They are sought then too.
    pub sides: Vec<Side>,
    /// The routers whose samples are an unconfirmed flood all by themselves.
    pub flooded_routers: Vec<RouterIndex>,
    /// How much longer a flood must last, if that may be all that it lacks.
    pub unripe_ms: Option<Ms>,
    /// For each window in which something is close to a name, how many more samples could give it one.
    pub lacking: [Option<u32>; WINDOWS_MS.len()],
    /// If only the lack of a baseline keeps a flood from being confirmed, the length of its window.
    pub doubted_ms: Option<Ms>,
    /// Whether that flood has been seen to begin.
    pub has_grown: bool,
    /// Whether a large flood lacks only more samples like those that have come.
    pub is_suspect: bool,
    /// Whether a block's thinning may be all that keeps a flood from being named.
    pub wants_finer_samples: bool,
    /// None if no window of a block has had its carpets named.
    pub undecided: Option<Undecided>,
    /// A size that has turned out to be a tunnel's or an upload's.
    pub tunnel: Option<Shape>,
    /// How many samples were looked at.
    pub work: usize,
    /// None unless the key is weighed to [`explain`] it.
    pub trials: Option<Vec<Trial>>,
}

impl Outcome {
    /// Something in the window would pass if its samples grew by this `share`. Chance may bring it there with fewer, so
    /// half of those are waited for.
    pub fn fall_short(&mut self, window: &Window, share: f32) {
        let samples: usize = window.routers.iter().map(|own| own.entries.len()).sum();
        let least = 1 + samples / CLOSEST_LOOKS;
        let lacking = ((samples as f32 * share / 2.0) as usize).max(least) as u32;
        let place = &mut self.lacking[WINDOWS_MS.partition_point(|&length| length < window.length_ms)];
        *place = Some(place.map_or(lacking, |other| other.min(lacking)));
    }
}

impl Weighing<'_> {
    /// Weighs the key's [`moments`], and then so many of the windows, shortest first. It stops at the first shape that
    /// is confirmed.
    pub fn weigh(&self, windows: usize, named: &impl NamedFloods) -> Outcome {
        if self.is_filled_by_few() && (!self.seeks_unconfirmed || self.is_block_of_one_host()) {
            let work = LEAST_WORK + if self.seeks_unconfirmed { self.key.log.len() } else { 0 };
            return Outcome { work, ..Outcome::default() };
        }
        let moments = self.moments();
        let mut outcome = self.weigh_moments(&moments.times, windows, named);
        outcome.work += LEAST_WORK + self.key.log.late().len();
        let rest = if moments.are_complete { ClassSet::ALL - ClassSet::NEVER_LEARNED } else { ClassSet::ALL };
        for anchor in self.anchors() {
            if outcome.confirmed.is_empty() {
                self.weigh_at(&anchor, windows, rest, named, &mut outcome);
            }
        }
        outcome
    }

    pub fn is_warm(&self) -> bool {
        self.key.is_warm(self.routers)
    }

    /// How far the baselines may be short. A key that was picked as the tracker started has the shorter history.
    fn doubt_per_s(&self) -> f32 {
        let exposure_ms = self.key.baselines.exposure_ms;
        let own = if exposure_ms > 0 { doubt_per_s(exposure_ms) } else { 0.0 };
        self.routers.doubt_per_s().max(own)
    }

    /// Whether all of a host's traffic together could still begin a track.
    fn seeks_volume(&self) -> bool {
        self.key.prefix.is_host()
            && self.key.claims.iter().all(|claim| claim.is_exclusive() || claim.role != Role::Volume)
    }

    /// Whether its log is long, though its routers are too few to confirm anything.
    fn is_filled_by_few(&self) -> bool {
        let are_few = |routers| self.terms.groups.iter().all(|group| routers <= group.liars(self.routers));
        self.key.log.routers().is_some_and(are_few)
    }

    /// Whether all of a block's samples go to one host, whose own key lists their flood.
    fn is_block_of_one_host(&self) -> bool {
        let mut hosts = self.key.log.iter().map(|entry| entry.destination);
        !self.key.prefix.is_host()
            && self.attacks.is_empty()
            && hosts.next().is_some_and(|first| hosts.all(|host| host == first))
    }

    /// Whether a key that few routers fill has given all that it can: a flood to list, and each router as flooded.
    fn is_exhausted(&self, outcome: &Outcome) -> bool {
        outcome.unconfirmed.is_some()
            && self.key.log.routers() == Some(outcome.flooded_routers.len())
            && self.is_filled_by_few()
    }

    /// Few routers can fill the long windows, but short ones then say all there is.
    fn telling_windows(&self, windows: usize) -> usize {
        let log = &self.key.log;
        if !self.is_filled_by_few() || !log.late().is_empty() {
            return windows;
        }
        let has_plenty =
            |&count: &usize| log.since(self.now - WINDOWS_MS[count - 1]).nth(PLENTY_SAMPLES - 1).is_some();
        (2..windows).find(has_plenty).unwrap_or(windows)
    }

    fn weigh_at(
        &self,
        anchor: &Anchor,
        windows: usize,
        classes: ClassSet,
        named: &impl NamedFloods,
        outcome: &mut Outcome,
    ) {
        let has_ceiling =
            classes != ClassSet::NEVER_LEARNED && self.seeks_volume() && self.terms.listed.has_ceiling();
        if (classes & self.key.rise.classes).is_empty() && !has_ceiling
            || self.is_filled_by_few() && (!self.seeks_unconfirmed || self.is_exhausted(outcome))
        {
            return;
        }
        let windows = self.telling_windows(windows);
        let windows_of = |risen: &[ClassSet]| {
            let each = WINDOWS_MS.into_iter().zip(risen.iter().map(|&risen| risen & classes));
            Vec::from_iter(each.take(windows).filter(|(_, risen)| has_ceiling || !risen.is_empty()))
        };
        let candidates = Vec::from_iter(self.candidates(anchor, windows).iter().map(|it| windows_of(it)));
        let Some(longest_ms) = candidates.iter().flatten().map(|&(length_ms, _)| length_ms).max() else {
            return;
        };
        let sift = |(gathered, strides)| (self.without_by_products(gathered, named), strides);
        let all = (!self.has_plenty()).then(|| sift((self.gather(anchor, longest_ms), [1; _])));
        for (group, candidates) in self.terms.groups.iter().zip(&candidates) {
            for &(length_ms, risen) in candidates {
                let &(ref gathered, strides) = match &all {
                    Some(all) => all,
                    None => &sift(self.gather_enough(anchor, length_ms)),
                };
                let window =
                    Window { ends_at: anchor.at, strides, ..self.window(group, gathered, length_ms) };
                weigh_window(&window, risen, outcome);
                if !outcome.confirmed.is_empty() {
                    outcome.confirmed.iter_mut().for_each(|finding| finding.age_ms += self.now - anchor.at);
                    return;
                }
                if self.is_exhausted(outcome) {
                    return;
                }
            }
        }
    }
}

fn weigh_window(window: &Window, risen: ClassSet, outcome: &mut Outcome) {
    let showing = window.routers.iter().filter(|own| !own.entries.is_empty()).count();
    if showing <= if window.of.seeks_unconfirmed { 0 } else { window.liars } {
        return;
    }
    for shape in window.shapes(risen) {
        outcome.work += window.routers.iter().map(|own| own.entries.len() + own.rows.len()).sum::<usize>();
        let (sieve, mut demand) = (window.sieve(shape), Demand::of(shape));
        let suspicion = demand.for_suspicion().filter(|_| window.length_ms <= SUSPECT_WINDOW_MS);
        let evidence = Evidence::new(window, &sieve, window.of.key.prefix).with_least_baseline();
        if evidence.is_of_one_host_in_a_block() {
            continue;
        }
        if window.of.key.rise.tunnel == Some(shape) {
            demand = demand.beyond_luck(shape);
        } else if evidence.is_of_a_tunnel() || evidence.is_of_an_upload() {
            (outcome.tunnel, demand) = (Some(shape), demand.beyond_luck(shape));
        }
        let least = suspicion.as_ref().unwrap_or(&demand);
        let victims = match evidence.victim.is_host() {
            true => Vec::from_iter(
                (evidence.could_stand(least) || outcome.trials.is_some()).then(|| evidence.clone()),
            ),
            false => division::find(&evidence, least, outcome),
        };
        for evidence in victims {
            outcome.wants_finer_samples |= evidence.is_worth_finer_samples(&demand);
            weigh_victim(evidence, &demand, suspicion.as_ref(), outcome);
        }
        if !outcome.confirmed.is_empty() || window.of.is_exhausted(outcome) {
            return;
        }
        let seeks_unnamed = window.of.seeks_unconfirmed && !evidence.victim.is_host();
        if seeks_unnamed && outcome.unnamed.is_none() {
            evidence.seek_unnamed(&demand, outcome);
            outcome.sides.extend(division::sides_at_edges(&evidence, &demand));
        }
    }
    outcome.confirmed.extend(window.of.attacks.iter().find_map(|attack| window.find_part(attack, risen)));
}

fn weigh_victim(mut plain: Evidence, demand: &Demand, suspicion: Option<&Demand>, outcome: &mut Outcome) {
    let Window { of: weighing, liars, length_ms, .. } = *plain.window;
    let trust = Trust { loudest: liars, liars };
    if demand.is_connected {
        plain.explain_by_connections();
    }
    let presuming = plain.with_presumed_baseline();
    let evidence = presuming.as_ref().unwrap_or(&plain);
    let ruling = evidence.judge(trust, demand);
    if let Some(trials) = &mut outcome.trials {
        trials.push(evidence.explain(ruling, demand, presuming.as_ref().map(|_| &plain)));
    }
    match ruling {
        Ruling::Flood(timing) => return outcome.confirmed.extend(evidence.describe(liars, timing)),
        Ruling::Unripe(wait_ms) if length_ms == WINDOWS_MS[0] => {
            let lag_ms = Some(weighing.now - plain.window.ends_at).filter(|&it| it <= POLL_LAG_MS);
            let wait_ms = wait_ms - lag_ms.unwrap_or(0);
            outcome.unripe_ms = Some(outcome.unripe_ms.map_or(wait_ms, |other| other.min(wait_ms)));
        }
        Ruling::Short(share, _) => outcome.fall_short(evidence.window, share),
        Ruling::Unripe(_) | Ruling::NoFlood(_) => {}
    }
    if presuming.is_some() && outcome.doubted_ms.is_none() && plain.judge(trust, demand).is_flood() {
        // What has stood level from the start is becoming its own baseline, so waiting for that tells nothing.
        let has_grown = if weighing.key.rise.has_grown { Some(true) } else { plain.has_grown(liars) };
        outcome.has_grown |= has_grown == Some(true);
        let is_learning = !weighing.routers.is_warm() && weighing.routers.exposure_ms() >= LEAST_LEARNED_MS;
        outcome.doubted_ms = (has_grown != Some(false) || !is_learning).then_some(length_ms);
    }
    // With no baseline, nearly every busy block would be suspect.
    let suspect = if plain.victim.is_host() { &plain } else { evidence };
    outcome.is_suspect |=
        !weighing.key.rise.was_suspect && suspicion.is_some_and(|it| suspect.judge(trust, it).is_flood());
    if weighing.seeks_unconfirmed && liars > 0 {
        weigh_unconfirmed(evidence, demand, outcome);
    }
}

fn weigh_unconfirmed(evidence: &Evidence, demand: &Demand, outcome: &mut Outcome) {
    let Ruling::Flood(timing) = evidence.judge(evidence.full_trust(), demand) else { return };
    if outcome.unconfirmed.is_none() {
        outcome.unconfirmed = evidence.describe(0, timing);
    }
    let known_halves = Some(&Default::default());
    for &router in evidence.routers.iter().filter(|router| router.unexplained() >= demand.samples) {
        let alone = || Evidence {
            routers: vec![router],
            shared_credit: 0.0,
            apart: Vec::new(),
            known_halves,
            ..*evidence
        };
        if !outcome.flooded_routers.contains(&router.own.index)
            && alone().judge(Trust { loudest: 0, liars: 0 }, demand).is_flood()
        {
            outcome.flooded_routers.push(router.own.index);
        }
    }
}
