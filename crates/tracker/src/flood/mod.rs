//! A flood that has been named: one victim and vector, with a [`track`] for each of the victim's groups.
//!
//! From its beginning on, a flood takes the samples that its [`Selector`] picks, and no log sees them. Each costs one
//! [`tallies`] entry. About once a second the tracks take in the time that has become complete: the test of
//! [`ending`] decides whether the flood is still there, [`sizes`] measures it if its [`drift`] calls for that, and the
//! [`account`] reports what has changed.

mod account;
mod adoption;
mod arrears;
pub mod baseline;
mod drift;
pub mod ending;
mod excuse;
mod explain;
mod latest_samples;
mod likeness;
mod limits;
mod sizes;
mod stretch;
mod tallies;
mod track;
mod witnesses;

use std::cell::Cell;
use std::ops::Range;

use branches::prefetch_read_data;

use floodwatch_model::attack::{Rate, Vector};
use floodwatch_model::groups::Limits;
use floodwatch_model::run::{MAX_SOURCE_PORTS, SizeNow};
use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::survey::Survey;
use floodwatch_rule::{sieve, tiers};

use self::baseline::Baseline;
use self::ending::Thresholds;
use self::excuse::Excuse;
use self::latest_samples::{LatestSamples, Mix};
use self::limits::{FloodLimits, Limit};
use self::stretch::{Stretch, Trimmed};
use self::track::Track;
use crate::claim::{Mark, Role, Selector};
use crate::group::Group;
use crate::intake::Entry;
use crate::key::Key;
use crate::key::claimed::FormerBaseline;
use crate::listings::Terms;
use crate::onset::finding::{Finding, Kind};
use crate::onset::parts::VictimFloods;
use crate::prefix::Prefix;
use crate::report::Reporter;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::{Breadth, SamplingPolicy};
use crate::thresholds::{CARRIES_BASELINES, LEAST_CALM_MS, SURE_DEVIATIONS};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// How often a steady flood is looked at, and one that is young or fading.
const STEADY_MS: Ms = 1000;
const KEEN_MS: Ms = 250;

/// What all of a flood's tracks share.
pub struct Facts {
    pub kind: Kind,
    pub shape: Shape,
    pub baseline: Baseline,
    /// Whether it was named while another owner may have had newer baselines.
    had_old_baselines: bool,
    /// Whether its limits or its baseline have risen since it was named. It must then reach what a name now takes, before
    /// less keeps it open.
    is_name_outdated: bool,
    /// How much of it is put down to its victim's other traffic, and to the carpets around it.
    excused_pps: f32,
    limits: FloodLimits,
    /// No limit is higher while it is the [fringe](crate::key::naming::Fringe) of a carpet.
    pub fringe_limit_pps: f32,
    /// The share of its limits that it needs, since it is one of the prefixes of a flooded range.
    range_share: f32,
    /// All that the rule counted of it, if this tracker named it.
    named_pps: f32,
    /// A flood of unknown shape takes more than its own kind of packet, whose baseline was at most this.
    most_baseline_pps: f32,
    latest_samples: LatestSamples,
    /// If it may have turned into another flood, that will have been named by then. Its end waits for that.
    pub successor_named_by: Ms,
    /// A part of an attack is followed only as far as the floods that it came with have been seen.
    pub followed_until: Ms,
    /// Its samples up to here have waited in an overfull log, which may have kept none for seconds.
    pub gappy_until: Ms,
    /// The mean length of its packets when it was last seen, in bits.
    pub packet_bits: f32,
    policy: SamplingPolicy,
    /// One for each track.
    groups: Vec<Group>,
    /// The guards' routers that carry the victim's usual traffic.
    carriers: Vec<RouterIndex>,
}

/// What one track is lent while it works.
struct TrackScope<'a> {
    now: Ms,
    routers: &'a Routers,
    facts: &'a Facts,
    group: &'a Group,
    liars: usize,
    is_behind: bool,
    /// How many tallies and routers' sums it has looked at.
    work: Cell<usize>,
}

impl<'a> TrackScope<'a> {
    fn new(now: Ms, routers: &'a Routers, facts: &'a Facts, track: usize) -> Self {
        let group = &facts.groups[track];
        Self { now, routers, facts, group, liars: group.liars(routers), is_behind: false, work: Cell::new(0) }
    }

    /// What one of the router's samples of this flood stands for.
    fn weight_of(&self, router: RouterIndex) -> f32 {
        let class =
            if self.facts.shape == Shape::Volume { Class::Ack } else { sieve::classes(self.facts.shape)[0] };
        self.facts.policy.thinned(class, self.routers[router].weight)
    }

    /// Whether all but f of the group's routers were heard for most of that time.
    fn has_heard_group(&self, span: Range<Ms>) -> bool {
        let members = self.routers.iter().filter(|(_, router)| self.group.counts(router));
        let unheard =
            members.filter(|(_, it)| 2 * it.coverage.heard_ms(span.clone()) <= span.end - span.start);
        unheard.count() <= self.liars
    }

    /// Whether sampling can hardly have put a router so far above its baseline, for so many seconds. A slight rise
    /// over a ceiling shows only in the routers' sum, so any part of that will do.
    fn is_beyond_chance(&self, router: RouterIndex, excess_pps: f32, seconds: f32) -> bool {
        self.facts.carrying_baselines() < CARRIES_BASELINES
            || excess_pps
                > SURE_DEVIATIONS
                    * (self.facts.baseline.pps_of(router) * self.weight_of(router) / seconds).sqrt()
    }
}

/// The evidence on which a run begins, without the loudest routers.
struct Onset {
    seen_at: Ms,
    pps: f32,
    /// How much of the entrances' sizes can be a peak.
    steady_share: f32,
    samples: f32,
    weight: f32,
    entrances: Vec<(RouterIndex, Size)>,
}

impl Onset {
    fn of(stretch: &Stretch, trimmed: Trimmed, seen_at: Ms) -> Self {
        let (pps, samples) = (trimmed.excess_pps, trimmed.excess_samples);
        Self {
            seen_at,
            pps,
            steady_share: 1.0,
            samples,
            weight: stretch.median_weight().max(trimmed.weight),
            entrances: stretch.entrances(),
        }
    }
}

pub struct Flood {
    pub facts: Facts,
    /// The key that holds its claim.
    pub key: Prefix,
    /// Whether that key had no baselines when the flood began to take its samples.
    is_key_cold: bool,
    /// How much of its shape the other traffic of that key explained then.
    explained_before_pps: f32,
    excuse: Excuse,
    /// Whether it began under another owner, which has sought the parts that came with it.
    is_adopted: bool,
    /// Whether it takes newer baselines if they come.
    pub awaits_baselines: bool,
    tracks: Vec<Track>,
}

impl Flood {
    /// A flood with only quiet tracks.
    pub fn new(
        kind: Kind,
        shape: Shape,
        packet_bits: f32,
        key: &Key,
        terms: &Terms,
        routers: &Routers,
    ) -> Self {
        // Tracks get the samples that are kept for hosts.
        let policy = SamplingPolicy { breadth: Breadth::Host, ..key.policy() };
        let weight = policy.thinned(sieve::classes(shape)[0], routers.typical_weight);
        let baseline = Baseline::none(weight);
        let (groups, carriers) = (terms.groups.clone(), Vec::new());
        let facts = Facts {
            latest_samples: LatestSamples::of(&kind.selector, kind.vectors.contains(Vector::Dns)),
            kind,
            shape,
            baseline,
            had_old_baselines: false,
            is_name_outdated: false,
            excused_pps: 0.0,
            followed_until: Ms::MAX,
            gappy_until: LONG_AGO,
            limits: FloodLimits::default(),
            fringe_limit_pps: f32::INFINITY,
            range_share: 1.0,
            named_pps: f32::INFINITY,
            most_baseline_pps: f32::INFINITY,
            successor_named_by: LONG_AGO,
            packet_bits,
            policy,
            groups,
            carriers,
        };
        let mut flood = Self {
            facts,
            key: key.prefix,
            is_key_cold: true,
            explained_before_pps: 0.0,
            excuse: Excuse::default(),
            is_adopted: false,
            awaits_baselines: false,
            tracks: terms.groups.iter().map(|_| Track::quiet()).collect(),
        };
        flood.take_baseline(LONG_AGO, key, &terms.limits, routers);
        flood
    }

    /// A cold flood takes its key's baselines, which count for its runs once it has been seen against them. So does
    /// one that awaits newer baselines, and it ends if they explain it.
    pub fn take_baseline(&mut self, now: Ms, key: &Key, limits: &Limits, routers: &Routers) {
        let is_known = key.has_baselines_of(self.facts.kind.selector.classes, routers);
        let (was_cold, took_pps) = (self.is_cold(), self.facts.pps_for_a_name());
        let holds_from = match was_cold {
            true => now,
            false if self.awaits_baselines && is_known => self.facts.baseline.holds_from,
            false => return,
        };
        self.explained_before_pps = key.usually_explained_pps(self.facts.shape, routers);
        let Facts { kind, shape, baseline, packet_bits, .. } = &mut self.facts;
        *baseline = Baseline {
            holds_from,
            ..Baseline::of(key, &kind.selector, *shape, routers, baseline.shared_weight)
        };
        self.is_key_cold = !is_known;
        let rate_of = |pps: f32| Rate { pps: pps as u64, bps: (pps * *packet_bits) as u64 };
        if !self.is_key_cold {
            let widest = Selector::of_vectors(kind.selector.victim, kind.vectors, &kind.source_ports);
            let pps =
                Baseline::of(key, &widest, *shape, routers, baseline.shared_weight).sure_pps(routers.liars());
            baseline.for_run = Some(rate_of(pps));
        } else if let Some(pps) =
            key.former_pps_of(now, kind.selector.victim, *shape).or(key.rise.naming.most_usual_pps(*shape))
        {
            let none = Baseline::none(baseline.shared_weight);
            *baseline = Baseline { prior_pps: pps, for_run: Some(rate_of(pps)), holds_from: now, ..none };
        }
        // It takes its host's share of a carpet too, which must neither date it nor hold it open.
        if key.prefix.is_host() {
            baseline.prior_pps += key.rise.naming.share_of_carpet_pps(*shape, key.prefix).unwrap_or(0.0);
        }
        self.facts.set_limits(limits, routers);
        if !was_cold && self.facts.pps_for_a_name() > took_pps {
            self.facts.is_name_outdated = true;
            self.tracks.iter_mut().for_each(Track::forget_sure_rate);
        }
    }

    /// Whether it may have kept a service from ever being learned.
    pub fn hid_usual_traffic(&self) -> bool {
        self.is_key_cold
    }

    /// None unless it knows more than its key may.
    pub fn former_baseline(&self, now: Ms, routers: &Routers) -> Option<FormerBaseline> {
        (self.is_key_cold && !self.is_cold() && self.facts.kind.role != Role::Volume).then(|| {
            FormerBaseline {
                victim: self.victim(),
                shape: self.facts.shape,
                pps: self.facts.baseline.trimmed_pps(routers.liars()),
                holds_until: now + 2 * LONGEST_WINDOW_MS,
            }
        })
    }

    /// Another key gets its samples from now on.
    pub fn move_to(&mut self, key: &Key, routers: &Routers) {
        (self.key, self.explained_before_pps) =
            (key.prefix, key.usually_explained_pps(self.facts.shape, routers));
    }

    pub fn victim(&self) -> Prefix {
        self.facts.kind.selector.victim
    }

    /// Of the groups that follow it, the one with the fewest liars.
    pub fn surest_group(&self, routers: &Routers) -> &Group {
        let following = self.tracks.iter().zip(&self.facts.groups).filter(|(track, _)| !track.is_quiet());
        following.map(|(_, group)| group).min_by_key(|group| group.liars(routers)).unwrap_or(&Group::Cell)
    }

    pub fn is_cold(&self) -> bool {
        self.facts.baseline.for_run.is_none()
    }

    pub fn is_over(&self) -> bool {
        self.tracks.iter().all(Track::is_quiet)
    }

    /// How many samples a second it had when it was last seen, without the loudest routers.
    pub fn samples_per_s(&self) -> f32 {
        self.tracks.iter().filter(|it| !it.is_quiet()).map(Track::samples_per_s).fold(0.0, f32::max)
    }

    pub fn last_seen(&self) -> Ms {
        self.tracks.iter().map(|track| track.last_seen).max().unwrap_or(LONG_AGO)
    }

    /// Up to when its witnesses have told of their traffic. Flow caches do so seconds late.
    pub fn complete_until(&self, now: Ms, routers: &Routers) -> Ms {
        let following = self.tracks.iter().enumerate().filter(|(_, track)| !track.is_quiet());
        let marks = following
            .map(|(place, it)| it.complete_until(&TrackScope::new(now, routers, &self.facts, place)));
        marks.max().unwrap_or(now).min(now)
    }

    /// None unless it has a shape, a baseline, and a run.
    pub fn as_attack(&self, now: Ms, routers: &Routers) -> Option<VictimFloods> {
        let (place, account) =
            self.tracks.iter().enumerate().find_map(|(place, it)| Some((place, it.account()?)))?;
        let Rate { pps, bps } = account.peak().sure;
        let rate = Size { pps: pps as f32, bps: bps as f32 };
        (self.facts.kind.role == Role::Shaped && !self.is_cold()).then_some(VictimFloods {
            victim: self.victim(),
            vectors: self.facts.kind.vectors,
            first_seen: if self.is_adopted { LONG_AGO } else { account.first_seen },
            measured_until: account.measured_until,
            rate,
            latest_pps: self.latest_pps(now, routers, place),
        })
    }

    /// What a track has in the shortest window, without the loudest routers.
    fn latest_pps(&self, now: Ms, routers: &Routers, place: usize) -> f32 {
        let (scope, latest) = (TrackScope::new(now, routers, &self.facts, place), now - WINDOWS_MS[0]..now);
        let latest = Stretch::timed(&scope, self.tracks[place].tallies.within(latest), |_| WINDOWS_MS[0]);
        latest.excess_pps(scope.liars)
    }

    /// The most that it can have had in each window. A window that is longer than its last measurement may hold its peak.
    /// One that lies in its calm holds nothing of it, though its end may be waiting for just the rise that is weighed.
    pub fn pps_by_window(&self, now: Ms, routers: &Routers) -> [f32; WINDOWS_MS.len()] {
        let latest = (0..self.tracks.len()).map(|place| self.latest_pps(now, routers, place));
        let latest_pps = latest.fold(0.0, f32::max);
        WINDOWS_MS.map(|length_ms| {
            let recent = self.tracks.iter().filter(|it| it.lull_ms() < length_ms.max(LEAST_CALM_MS));
            let accounts = recent.filter_map(Track::account);
            let sizes =
                accounts.map(|it| if length_ms > STEADY_MS { it.peak() } else { it.last_size().size });
            sizes.map(|it| it.sure.pps as f32).fold(latest_pps, f32::max)
        })
    }

    /// Its victim has had another flood, or another group has had this one, that was last seen then.
    pub fn on_sibling_stopped(&mut self, at: Ms) {
        self.tracks.iter_mut().for_each(|track| track.on_sibling_stopped(at));
    }

    /// Ends a part of an attack, since the last of the floods that it came with is over.
    pub fn close_with(&mut self, now: Ms, ended: &Self, routers: &Routers, reporter: &mut Reporter) {
        for (place, track) in self.tracks.iter_mut().enumerate() {
            track.cut_short(&TrackScope::new(now, routers, &self.facts, place), ended.last_seen(), reporter);
        }
        self.facts.limits.named = Limit::UNREACHABLE;
    }

    /// Other traffic goes on being learned, so its rise is what the key has learned since the flood began, and
    /// `unlearned_pps` more. A key that is wider than the victim has learned others' traffic too.
    pub fn excuse(&mut self, now: Ms, key: &Key, unlearned_pps: f32, carpets_pps: f32, routers: &Routers) {
        let learned_pps = match self.key == self.victim() && !self.is_key_cold {
            true => key.usually_explained_pps(self.facts.shape, routers) - self.explained_before_pps,
            false => 0.0,
        };
        let following = self.tracks.iter().enumerate().filter(|(_, track)| !track.is_quiet());
        let scope = |place| TrackScope::new(now, routers, &self.facts, place);
        let rates = following.map(|(place, it)| (it.recent_rate(&scope(place)), place));
        if let Some((rate, place)) = rates.max_by(|one, other| one.0.sure_pps.total_cmp(&other.0.sure_pps)) {
            let latest = |length_ms| self.tracks[place].latest_mix(&scope(place), length_ms);
            self.excuse.follow(unlearned_pps + learned_pps.max(0.0), rate, self.facts.shape, latest);
        }
        let is_excused = self.excuse.pps > 0.0 && !self.has_other_amplifiers_than_dns(now, routers);
        self.facts.excused_pps = f32::from(is_excused) * self.excuse.pps + carpets_pps;
    }

    pub fn set_carriers(&mut self, carriers: Vec<RouterIndex>) {
        self.facts.carriers = carriers;
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_read_data::<_, 0>(&self.facts.groups);
        prefetch_read_data::<_, 0>(&self.tracks);
    }

    #[inline]
    pub fn prefetch_tracks(&self) {
        prefetch_read_data::<_, 0>(self.facts.groups.as_ptr());
        self.tracks.iter().for_each(|track| prefetch_read_data::<_, 0>(&track.tallies));
    }

    #[inline]
    pub fn prefetch_tallies(&self) {
        self.tracks
            .iter()
            .for_each(|track| prefetch_read_data::<_, 0>(track.tallies.all().as_ptr_range().end));
    }

    #[inline]
    pub fn count(&mut self, entry: &Entry, routers: &Routers) {
        self.facts.latest_samples.add(entry);
        for (track, group) in self.tracks.iter_mut().zip(&self.facts.groups) {
            if group.counts(&routers[entry.router]) {
                track.tallies.push(entry.into());
            }
        }
    }

    /// Begins the track of the group that found it. The samples that it was found in must have been counted.
    pub fn begin(
        &mut self,
        now: Ms,
        finding: Finding,
        has_backlog: bool,
        limits: &Limits,
        routers: &Routers,
        reporter: &mut Reporter,
    ) {
        let Finding { group, age_ms, mut rate, steady_share, samples, weight, mut entrances, .. } = finding;
        self.facts.had_old_baselines = reporter.has_old_baselines;
        self.awaits_baselines = reporter.awaits_baselines;
        // The rule holds all of a host's traffic against its ceiling, but the flood is only the rise.
        if self.facts.shape == Shape::Volume {
            self.facts.named_pps = rate.pps;
            self.facts.set_limits(limits, routers);
            let baseline = &self.facts.baseline;
            rate.pps =
                (rate.pps - baseline.trimmed_pps(routers.liars())).max(self.facts.thresholds().begins_pps);
            entrances.retain_mut(|(router, size)| {
                let usual_share = baseline.pps_of(*router) / size.pps;
                *size = tiers::times(*size, 1.0 - usual_share);
                self.facts.carrying_baselines() * usual_share < 1.0
            });
        }
        let Some(place) = self.facts.groups.iter().position(|own| *own == group) else { return };
        let onset = Onset { seen_at: now - age_ms, pps: rate.pps, steady_share, samples, weight, entrances };
        let begin = if has_backlog { Track::begin_in_backlog } else { Track::begin };
        begin(&mut self.tracks[place], &TrackScope::new(now, routers, &self.facts, place), onset, reporter);
        // A date is recorded once, so it must not depend on whether another group's run is there in time.
        if let Some(first_seen) =
            self.tracks[place].account().map(|it| it.first_seen).filter(|_| !has_backlog)
        {
            self.tracks.iter_mut().filter(|it| it.is_quiet()).for_each(|it| it.forget_until(first_seen - 1));
        }
    }

    /// Lets each track take in the time that has become complete. `is_behind` says that the shard is short of time.
    /// Returns how many tallies and routers' sums that has looked at.
    pub fn advance(&mut self, now: Ms, routers: &Routers, is_behind: bool, reporter: &mut Reporter) -> usize {
        let mut work = 0;
        for place in 0..self.tracks.len() {
            let (may_begin, was_quiet) = (!self.is_covered(place, routers), self.tracks[place].is_quiet());
            let scope = TrackScope { is_behind, ..TrackScope::new(now, routers, &self.facts, place) };
            self.tracks[place].advance(&scope, may_begin, reporter);
            work += scope.work.get();
            if self.tracks[place].is_quiet() && !was_quiet {
                self.on_sibling_stopped(self.tracks[place].last_seen);
            }
            self.facts.packet_bits =
                self.tracks[place].seen_packet_bits.take().unwrap_or(self.facts.packet_bits);
        }
        self.name_reflection(now, routers);
        work
    }

    /// What it consisted of when it was last seen. None unless it has a run.
    fn latest_mix(&self, now: Ms, routers: &Routers) -> Option<Mix> {
        let place = self.tracks.iter().position(|track| track.account().is_some())?;
        Some(self.tracks[place].latest_mix(&TrackScope::new(now, routers, &self.facts, place), LEAST_CALM_MS))
    }

    /// A flood that takes all plain UDP leaves the rule no samples in which to find a reflection that joins it.
    fn name_reflection(&mut self, now: Ms, routers: &Routers) {
        let Selector { classes, mark, .. } = self.facts.kind.selector;
        let Some(limits) =
            self.facts.limits.by_shape.filter(|_| mark == Mark::Any && classes.has(Class::Udp))
        else {
            return;
        };
        let is_enough =
            |it: Size| it.pps >= self.facts.thresholds_of(limits.floor, it.bps / it.pps).begins_pps;
        let port = self.latest_mix(now, routers).and_then(|mix| mix.reflecting_port(is_enough));
        let Kind { vectors, source_ports, .. } = &mut self.facts.kind;
        if let Some(port) = port.filter(|_| source_ports.len() < MAX_SOURCE_PORTS)
            && let Err(place) = source_ports.binary_search(&port)
        {
            source_ports.insert(place, port);
            *vectors |= Vector::Reflection.into();
        }
    }

    /// Of amplifiers' answers, only those of DNS come with a service.
    pub fn can_be_explained(&self) -> bool {
        !self.facts.shape.is_amplified() || self.facts.kind.vectors.contains(Vector::Dns)
    }

    fn has_other_amplifiers_than_dns(&self, now: Ms, routers: &Routers) -> bool {
        let has_others =
            |mix: Mix| mix.count(|it| it.class == Class::Amplified && it.source_port != sieve::DNS) > 0.0;
        self.facts.shape.is_amplified() && self.latest_mix(now, routers).is_none_or(has_others)
    }

    /// For tracks that must wait. A run that said nothing would be taken to have been flooded until just now.
    pub fn report_lag(&mut self, now: Ms, routers: &Routers, reporter: &mut Reporter) {
        for (place, track) in self.tracks.iter_mut().enumerate() {
            track.report(&TrackScope::new(now, routers, &self.facts, place), reporter);
        }
    }

    pub fn abandon(&mut self, now: Ms, routers: &Routers, reporter: &mut Reporter) {
        for (place, track) in self.tracks.iter_mut().enumerate() {
            track.abandon(&TrackScope::new(now, routers, &self.facts, place), reporter);
        }
    }

    /// A cell can add nothing to the guards that follow the flood if those have all of its samples.
    fn is_covered(&self, place: usize, routers: &Routers) -> bool {
        let guards = || {
            self.tracks
                .iter()
                .zip(&self.facts.groups)
                .filter(|(it, group)| group.is_guard() && !it.is_quiet())
        };
        let is_followed = |router: RouterIndex| guards().any(|(_, guard)| guard.counts(&routers[router]));
        !self.facts.groups[place].is_guard()
            && self.tracks[place].tallies.all().iter().all(|it| is_followed(it.router))
    }

    /// The rate that keeps it open.
    pub fn lasting_pps(&self) -> f32 {
        self.facts.thresholds().lasts_pps
    }

    pub fn groups(&self) -> &[Group] {
        &self.facts.groups
    }

    pub fn last_size(&self) -> Option<SizeNow> {
        self.tracks.iter().find_map(Track::last_size)
    }

    /// One that is found in a backlog may be over already, and must not be shown as open.
    pub fn first_due(&self, now: Ms) -> Ms {
        if self.last_seen() + LEAST_CALM_MS <= now { now } else { self.next_due(now) }
    }

    pub fn next_due(&self, now: Ms) -> Ms {
        let is_young =
            |track: &Track| track.account().is_some_and(|account| now < account.first_seen + STEADY_MS);
        now + if self.tracks.iter().any(|track| {
            track.is_fading()
                || track.may_be_overdue_at(now + STEADY_MS)
                || track.is_newly_adopted(now)
                || is_young(track)
        }) {
            KEEN_MS
        } else {
            STEADY_MS
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.tracks.len(), self.facts.groups.len(), "each group has one track");
        assert!(self.key.contains(self.victim()), "a flood's key has all its addresses");
        let Thresholds { begins_pps, lasts_pps, .. } = self.facts.thresholds();
        assert!(lasts_pps <= begins_pps, "what begins a flood keeps it going");
        self.tracks.iter().for_each(Track::check_invariants);
    }
}
