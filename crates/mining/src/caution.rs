//! What a set of rules must spare.

use floodwatch_model::flowspec::{Match, TcpFlags};

use crate::fields::{ANY, Field, Span};
use crate::traffic::{FEWEST_SAMPLES, Point, Traffic, same_group, same_router, smallest};
use crate::{expected, ordinary};

/// Rules may match 1% of the victim's traffic. Half of that is left for what the samples happen to miss.
const MOST_CALM_MATCHED: f64 = 0.005;
/// Among so many calm samples, one is expected of a kind that makes up that 1%.
const SAMPLES_FOR_ONE_SIGHT: f64 = 100.0;
/// Few hosts want what a fixed rule matches, so fewer calm samples than this are taken for the flood's own beginning.
pub(crate) const SAMPLES_AGAINST_FIXED: f64 = 10.0;
/// Each port that is left out may cost a rule.
const MOST_DOUBTFUL_PORTS: usize = 4;

/// Fewer calm samples than this take no rule from its victim.
pub fn fewest_objections(is_fixed: bool) -> usize {
    (if is_fixed { SAMPLES_AGAINST_FIXED } else { FEWEST_SAMPLES }) as usize
}

#[derive(Clone, Copy, Debug)]
pub struct Caution {
    /// Whether rules spare ordinary traffic of any kind too, and not just its vital kinds.
    pub spares_ordinary: bool,
    /// How much of each such kind they may then match.
    ordinary_allowance: f64,
    /// Whether they spare the whole of each service that the calm samples outline.
    spares_services: bool,
    /// The share of the calm samples' packets that they may match.
    allowance: f64,
    /// How many routers' calm samples do not count: those of which they match most.
    overruled: usize,
}

/// For each of [`Field::ALL`], values that a rule can leave out to spare something.
pub type Obstacle = [Span; 3];

impl Caution {
    pub const UTMOST: Self = Self {
        spares_ordinary: true,
        ordinary_allowance: ordinary::MOST_MATCHED,
        spares_services: false,
        allowance: 0.0,
        overruled: 0,
    };

    /// Ever bolder ones. A service may enter by one honest router, so as few are overruled as will do.
    pub fn ladder(traffic: &Traffic) -> impl Iterator<Item = Self> {
        let groups = traffic.calm.chunk_by(same_group);
        let liars = groups.map(|own| traffic.overrulable[own[0].group]).sum::<usize>();
        let counts =
            std::iter::successors(Some(0), move |&count| (count < liars).then(|| liars.min(2 * count + 1)));
        let bolder = counts.flat_map(|overruled| {
            let sparing = Self { allowance: MOST_CALM_MATCHED, overruled, ..Self::UTMOST };
            let by_calm = Self::by_calm_alone(traffic, overruled);
            // No liar can outline a service. Overruling routers to cut into one would only discard its true sights.
            let cutting = by_calm.filter(|_| overruled == 0 && !traffic.may_divert);
            [Some(sparing), by_calm.map(|own| Self { spares_services: true, ..own }), cutting]
        });
        std::iter::once(Self::UTMOST).chain(bolder.flatten().filter(|_| !traffic.calm.is_empty()))
    }

    /// None unless every group has been heard, and a hundredth of the victim's traffic would have shown at an honest router
    /// that is not overruled.
    fn by_calm_alone(traffic: &Traffic, overruled: usize) -> Option<Self> {
        // A record of several packets shows neither their lengths nor their flags.
        let mut counts = traffic.sure(&traffic.calm, |own| f64::from(!own.header.is_merged));
        let [honest, heard] = [0, overruled].map(|more| smallest(&mut counts, more).iter().sum::<f64>());
        // Each overruled router may be honest, and have had one true sight. One more is left to chance.
        let allowance = (MOST_CALM_MATCHED - (overruled + 1) as f64 / honest).max(0.0);
        // Those that are overruled are chosen for having the sights, so any few routers could have had them all.
        let is_known = traffic.is_calm_heard && heard >= SAMPLES_FOR_ONE_SIGHT * (2 + overruled) as f64;
        is_known.then_some(Self { spares_ordinary: false, allowance, overruled, ..Self::UTMOST })
    }

    /// For what gains nothing now, and so should leave the allowances to rules that do. It overrules as many routers.
    pub fn without_risk(self) -> Self {
        Self { overruled: self.overruled, ordinary_allowance: ordinary::MOST_MATCHED / 10.0, ..Self::UTMOST }
    }

    /// Whether old rules may stay. Liars must not be able to have one withdrawn.
    pub fn lets_stand(self, traffic: &Traffic, rules: &[Match]) -> bool {
        Self { allowance: MOST_CALM_MATCHED, overruled: traffic.overrulable.iter().sum(), ..self }
            .victims(traffic, rules)
            .is_empty()
    }

    /// Whether the rule matches over 1% of the calm, whatever f routers say. A sample or two may be of a thin flood
    /// that began before its attack's date.
    pub fn forbids(traffic: &Traffic, rule: Match) -> bool {
        Self::objections(traffic, rule, traffic.overrulable.iter().sum()) >= FEWEST_SAMPLES
            || traffic.expects_packets_of(rule)
    }

    /// Whether a fixed rule would drop a service. A router's calm is overruled only for a rule that the flood has needed.
    pub fn forbids_fixed(traffic: &Traffic, rule: Match, is_needed: bool) -> bool {
        let overruled = if is_needed { traffic.overrulable.iter().sum() } else { 0 };
        let is_the_flood = || is_needed && !traffic.may_divert && has_begun_lately(traffic, rule);
        (Self::objections(traffic, rule, overruled) >= SAMPLES_AGAINST_FIXED && !is_the_flood())
            || traffic.expects_packets_of(rule)
    }

    /// How many calm samples the rule matches, or none if they are under 1% of the calm.
    fn objections(traffic: &Traffic, rule: Match, overruled: usize) -> f64 {
        let lenient = Self { allowance: 2.0 * MOST_CALM_MATCHED, overruled, ..Self::UTMOST };
        lenient.victims(traffic, &[rule]).len() as f64
    }

    pub fn overrules(self) -> bool {
        self.overruled > 0
    }

    /// What forbids adding `rule` to the `others`.
    pub fn obstacle(self, traffic: &Traffic, others: &[Match], rule: Match) -> Option<Obstacle> {
        let only_vital = !self.spares_ordinary;
        let kind = ordinary::harmed_by(rule, others, self.ordinary_allowance, traffic.is_ipv6, only_vital);
        let kind = kind.or_else(|| ordinary::quic_harmed_by(rule).filter(|_| traffic.spares_quic));
        if let Some(kind) = kind.or_else(|| expected::harmed_by(&traffic.expected, rule)) {
            return Some(Field::ALL.map(|field| field.span(kind)));
        }
        let is_hit =
            |&&service: &&Match| self.spares_services && ordinary::share_matched(service, &[], rule) > 0.0;
        if let Some(&service) = traffic.services.iter().find(is_hit) {
            return Some(Field::ALL.map(|field| field.span(service)));
        }
        let mut victims = self.victims(traffic, &[&[rule], others].concat());
        victims.first()?;
        victims.retain(|own| may_match(traffic, rule, own));
        Some(Field::ALL.map(|field| {
            let median = weighted_median(&victims, field);
            let common = &traffic.common_values[field as usize];
            // Liars could use several values to fit a rule between honest samples, unless it spares ordinary traffic anyway.
            let most = if self.spares_ordinary && field != Field::Length { MOST_DOUBTFUL_PORTS } else { 1 };
            let is_doubtful = common.doubtful.iter().take(most).any(|&own| own == median);
            let is_well_known = field != Field::Length && ordinary::SERVER_PORTS.contains(&median);
            let is_common = is_well_known
                || common.sure.contains(&median)
                || (is_doubtful && self.overruled < traffic.most_liars());
            if is_common { field.exactly(median) } else { field.cell(median) }
        }))
    }

    /// The calm samples that count against the rules, or none if they are within the allowance.
    fn victims<'a>(self, traffic: &'a Traffic, rules: &[Match]) -> Vec<&'a Point> {
        let matched = Vec::from_iter(
            traffic.calm.iter().filter(|own| rules.iter().any(|&rule| may_match(traffic, rule, own))),
        );
        let pps = |points: &[&Point]| points.iter().map(|own| own.pps()).sum::<f64>();
        let mut routers =
            Vec::from_iter(matched.chunk_by(|a, b| same_router(a, b)).map(|own| (pps(own), own)));
        routers.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut left, mut left_in_group) = (self.overruled, traffic.overrulable.clone());
        routers.retain(|(_, own)| {
            let in_group = &mut left_in_group[own[0].group];
            let overruled = left.min(*in_group).min(1);
            (left, *in_group) = (left - overruled, *in_group - overruled);
            overruled == 0
        });
        let counted = Vec::from_iter(routers.iter().flat_map(|(_, own)| *own).copied());
        if counted.is_empty() {
            return counted;
        }
        // Liars could dilute the share with calm traffic that no rule matches.
        let exceeds = |size: fn(&Point) -> f64| {
            let whole = smallest(&mut traffic.sure(&traffic.calm, size), self.overruled).iter().sum::<f64>();
            counted.iter().map(|own| size(own)).sum::<f64>() > self.allowance * whole
        };
        // A busy router's few samples may miss by chance what the quiet routers' many have shown.
        // A quiet region or a small customer has few of the packets, but its own share of the samples.
        let counts_samples = !self.spares_ordinary || counted.len() as f64 >= SAMPLES_AGAINST_FIXED;
        let is_too_much = exceeds(Point::pps) || (counts_samples && exceeds(|_| 1.0));
        // SYNs are few among a service's packets, but it has no client without them.
        let openings = counted.iter().filter(|own| traffic.is_opening(own)).count() as f64;
        let shuts_out = openings >= FEWEST_SAMPLES && openings > self.allowance * traffic.opening_count;
        if is_too_much || shuts_out { counted } else { Vec::new() }
    }
}

/// Whether the rule's packets are only in the later half of the calm, as those of a flood are that began too thin to be
/// noticed. Each router's calm is halved by itself, so that no liar moves another's middle. The victim's other packets halve
/// it, or if it has none, the middle that the router's collector gives.
fn has_begun_lately(traffic: &Traffic, rule: Match) -> bool {
    let early = traffic.calm.chunk_by(same_router).flat_map(|own| {
        let (matched, mut others): (Vec<&Point>, Vec<_>) =
            own.iter().partition(|it| may_match(traffic, rule, it));
        others.sort_by_key(|it| it.header.at_ms);
        let middle = others.get(others.len() / 2).map(|it| it.header.at_ms);
        let middle = middle.or_else(|| traffic.calm_middles.get(&own[0].router()).copied());
        matched.into_iter().filter(move |it| middle.is_none_or(|middle| it.header.at_ms <= middle))
    });
    traffic.sure_count(early) == 0.0
}

/// By weight, since a liar that is not overruled has no more of that than an honest router, but may have more samples.
fn weighted_median(points: &[&Point], field: Field) -> u16 {
    let mut values =
        Vec::from_iter(points.iter().map(|own| (field.value(&own.header).unwrap_or(0), own.pps())));
    values.sort_by_key(|&(value, _)| value);
    let mut half = values.iter().map(|(_, pps)| pps).sum::<f64>() / 2.0;
    let is_middle = |&(_, pps): &(u16, f64)| {
        half -= pps;
        half <= 0.0
    };
    values.into_iter().find(is_middle).map_or(0, |(value, _)| value)
}

/// A packet whose flags the export does not give may have had any. A client's next SYN comes from another port, so
/// a wide range of source ports that misses this one does not spare it.
pub(crate) fn may_match(traffic: &Traffic, mut rule: Match, point: &Point) -> bool {
    let is_wide = Field::SourcePort.span(rule).len() as f64 > ordinary::MOST_MATCHED * ANY.len() as f64;
    if is_wide && traffic.is_opening(point) {
        rule.source_port = None;
    }
    // A connection's record does not show how long its SYN was, so only lone SYNs can speak for the clients.
    let hides_syn = point.header.is_merged && point.header.sure_length().is_none();
    if traffic.may_divert
        && hides_syn
        && rule.tcp_flags == Some(TcpFlags::Syn)
        && traffic.opening_count < FEWEST_SAMPLES
    {
        rule = rule.with_lengths(ANY);
    }
    point.header.passes(rule) != Some(false)
}
