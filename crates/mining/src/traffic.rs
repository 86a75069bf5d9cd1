//! A victim's headers as rates, and sums of them that f routers cannot raise.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use floodwatch_model::flowspec::Match;
use floodwatch_model::header::{AttackHeaders, Header};
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use floodwatch_model::time::UnixMs;

use crate::caution::{Caution, SAMPLES_AGAINST_FIXED};
use crate::fields::{Field, Span};
use crate::services::services;
use crate::transfers::{Transfers, share_of_bots_left, streams};
use crate::{InDoubt, Maturity, expected};

/// Traffic at one router is the victim's own while it is under this many times what it was.
const ORDINARY_GROWTH: f64 = 3.0;
/// Fewer samples may be alike by chance.
pub(crate) const FEWEST_SAMPLES: f64 = 3.0;
/// Rules that match less of a flood have not mitigated it.
const ENOUGH_MATCHED: f64 = 0.9;
/// A difference counts from this many standard deviations of the sampling.
const SIGNIFICANCE: f64 = 2.0;
/// A flood harms by its packets as well as by its bits. So each packet counts as this many bytes, and its own.
const BYTES_FOR_A_PACKET: f64 = 200.0;

#[derive(Clone, Copy)]
pub(crate) struct Point {
    /// The place of its router's cell or guard.
    pub group: usize,
    pub header: Header,
    /// Whether it is of a vector that detection has named.
    pub is_named: bool,
    /// Whether it is an ordinary packet whose source and one of whose ports recur.
    pub is_stream: bool,
}

/// Each list is sorted by group and router.
#[derive(Clone, Default)]
pub struct Traffic {
    /// By the groups' places.
    pub(crate) liars: Vec<usize>,
    /// How many of each group's routers may have their calm overruled.
    pub(crate) overrulable: Vec<usize>,
    /// Whether the policy diverts what the rules miss.
    pub(crate) may_divert: bool,
    pub(crate) is_ipv6: bool,
    pub(crate) recent: Vec<Point>,
    /// Those of `recent` that their own router's calm traffic does not explain.
    pub(crate) risen: Vec<Point>,
    /// Those of `risen` that the fixed rules leave.
    pub(crate) flood: Vec<Point>,
    /// The sure load of the others.
    pub(crate) fixed_load: f64,
    /// The sure count of `risen`.
    pub(crate) flood_count: f64,
    pub(crate) calm: Vec<Point>,
    /// By group and router, the middle of the calm's period.
    pub(crate) calm_middles: BTreeMap<(usize, u32), UnixMs>,
    /// Whether the calm is of every group. Until it is, rules spare ordinary traffic of any kind.
    pub(crate) is_calm_heard: bool,
    /// For each field, the calm traffic's values right beside which a rule may end.
    pub(crate) common_values: [CommonValues; 3],
    pub(crate) services: Vec<Match>,
    /// The packets that operators expect, as far as the calm does not show them yet.
    pub(crate) expected: Vec<Match>,
    /// The ports to which the calm surely has established TCP.
    served_ports: BTreeSet<u16>,
    /// The sure count of the calm SYNs to those ports.
    pub(crate) opening_count: f64,
    /// Whether rules keep clear of QUIC servers' packets, whatever the calm shows.
    pub(crate) spares_quic: bool,
}

impl Traffic {
    /// Rules are mined only for what the `fixed` ones do not match.
    pub fn new(headers: &AttackHeaders, fixed: &[Match], in_doubt: InDoubt) -> Self {
        let (mut recent, mut calm, mut calm_middles) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (group, own) in headers.groups.values().enumerate() {
            let points = |headers: &[Header], is_named| {
                let sound = headers.iter().filter(|header| header.weight > 0.0 && header.weight.is_finite());
                Vec::from_iter(sound.map(|&header| Point { group, header, is_named, is_stream: false }))
            };
            recent.extend([points(&own.flood, true), points(&own.other, false)].concat());
            calm.extend(points(&own.calm, false));
            calm_middles.extend(own.calm_middles_ms.iter().map(|(router, &at)| ((group, router.0), at)));
        }
        for points in [&mut recent, &mut calm] {
            points.sort_by_key(Point::router);
        }
        let may_divert = in_doubt == InDoubt::Divert;
        let liars = Vec::from_iter(headers.groups.values().map(|group| group.liars));
        let mut traffic = Self {
            overrulable: if may_divert { vec![0; liars.len()] } else { liars.clone() },
            liars,
            may_divert,
            is_ipv6: recent.first().is_some_and(|own| own.header.destination.is_ipv6()),
            recent,
            calm,
            calm_middles,
            is_calm_heard: headers.is_calm_heard(),
            ..Self::default()
        };
        for (is_stream, point) in streams(&traffic).into_iter().zip(&mut traffic.recent) {
            point.is_stream = is_stream;
        }
        let Self { recent, calm, .. } = &traffic;
        let calm_at = |router| {
            let first = calm.partition_point(|own| own.router() < router);
            &calm[first..calm.partition_point(|own| own.router() <= router)]
        };
        let risen = recent.chunk_by(same_router).flat_map(|own| unexplained(own, calm_at(own[0].router())));
        traffic.risen = risen.collect();
        let covered: Vec<Point>;
        (covered, traffic.flood) = traffic.risen.iter().partition(|own| own.is_matched_by(fixed));
        (traffic.fixed_load, traffic.flood_count) =
            (traffic.sure_load(&covered), traffic.sure_count(&traffic.risen));
        traffic.common_values = Field::ALL.map(|field| traffic.common_values(field));
        traffic.services = services(&Self {
            liars: traffic.overrulable.clone(),
            calm: traffic.calm.clone(),
            may_divert,
            ..Self::default()
        });
        let is_unseen = |&packets: &Match| {
            traffic.sure_count(traffic.calm.iter().filter(|own| own.is_matched_by(&[packets])))
                < SAMPLES_AGAINST_FIXED
        };
        traffic.expected = headers
            .expected
            .iter()
            .map(|row| expected::packets_of(row, traffic.is_ipv6))
            .filter(is_unseen)
            .collect();
        let established = traffic
            .calm
            .iter()
            .filter(|own| own.header.tcp_flags.is_some_and(|flags| flags & Sample::ACK != 0));
        let served = recurring(established, Field::DestinationPort)
            .filter(|(_, own)| traffic.sure_count(own.iter().copied()) > 0.0);
        traffic.served_ports = served.map(|(port, _)| port).collect();
        traffic.opening_count = traffic.sure_count(traffic.calm.iter().filter(|own| traffic.is_opening(own)));
        traffic
    }

    /// The same traffic, with no transfer that the `rules` pass counted as flood.
    pub(crate) fn without_transfers(&self, rules: &[Match], maturity: Maturity) -> Self {
        let transfers = Transfers::new(self, rules, maturity);
        let flood = self.flood.iter().filter(|own| !transfers.have(own)).copied().collect();
        let flood_count = self.sure_count(self.risen.iter().filter(|own| !transfers.have(own)));
        Self { flood, flood_count, spares_quic: transfers.has_quic, ..self.clone() }
    }

    /// Whether some router that cannot be lying has sent samples.
    pub fn is_heard(&self) -> bool {
        self.sure_count(&self.recent) > 0.0
    }

    /// Whether the rule matches a part of the flood, whatever f routers say.
    pub fn needs(&self, rule: Match) -> bool {
        self.sure_count(self.risen.iter().filter(|own| own.is_matched_by(&[rule]))) >= FEWEST_SAMPLES
    }

    /// Whether a fixed rule would drop over 1% of the victim's own traffic. Say whether the flood has ever needed it.
    ///
    /// Packets whose ports the export hides may match. Unless the policy may divert, they are taken to be like the
    /// others, as far as those explain them.
    pub fn objects_to(&self, rule: Match, is_needed: bool) -> bool {
        let is_blind = |own: &Point| own.header.may_hide_ports() && own.header.passes(rule).is_none();
        if self.may_divert || !self.calm.iter().any(is_blind) || !self.explains_portless(rule) {
            return Caution::forbids_fixed(self, rule, is_needed);
        }
        let calm = self.calm.iter().filter(|own| !is_blind(own)).copied().collect();
        Caution::forbids_fixed(&Self { calm, ..self.clone() }, rule, is_needed)
    }

    /// Whether the packets with the rule's protocol and lengths are about as common where ports are exported as where they
    /// are not. Otherwise some service enters only by the routers that export none.
    fn explains_portless(&self, rule: Match) -> bool {
        let but_for_ports = Match { source_port: None, destination_port: None, fragment: false, ..rule };
        let is_alike = |own: &&Point| own.header.passes(but_for_ports) != Some(false);
        let (hidden, shown): (Vec<&Point>, Vec<_>) =
            self.calm.iter().partition(|own| own.header.may_hide_ports());
        // Each side leaves out the f routers of each group that speak most for such a service, but keeps the `fewest`.
        let share = |points: &[&Point], sign: f64, fewest: usize| {
            let rates = |own: &[&Point]| {
                let alike = own.iter().copied().filter(is_alike).map(Point::pps).sum::<f64>();
                (alike, own.iter().map(|point| point.pps()).sum::<f64>())
            };
            let (mut alike, mut all) = (0.0, f64::MIN_POSITIVE);
            for group in points.chunk_by(|a, b| same_group(a, b)) {
                let mut routers = Vec::from_iter(group.chunk_by(|a, b| same_router(a, b)).map(rates));
                routers.sort_by(|a, b| (sign * b.0 / b.1).total_cmp(&(sign * a.0 / a.1)));
                for own in routers.iter().skip(self.liars[group[0].group].min(routers.len() - fewest)) {
                    (alike, all) = (alike + own.0, all + own.1);
                }
            }
            alike / all
        };
        // Among 2f routers or fewer, liars could veto the rule by showing no such packets.
        let are_few = shown.chunk_by(|a, b| same_router(a, b)).count() <= 2 * self.most_liars();
        let witnesses = Vec::from_iter(shown.iter().copied().filter(is_alike));
        ((are_few && !witnesses.is_empty()) || self.sure_count(witnesses) > 0.0)
            && share(&hidden, 1.0, 0) <= ORDINARY_GROWTH * share(&shown, -1.0, 1)
    }

    /// The same as [`Self::objects_to`] for a mined rule, of which fewer samples are enough, whatever f routers say.
    pub fn forbids(&self, rule: Match) -> bool {
        Caution::forbids(self, rule)
    }

    /// Whether the rule would drop expected traffic that the calm does not show yet.
    pub fn expects_packets_of(&self, rule: Match) -> bool {
        expected::harmed_by(&self.expected, rule).is_some()
    }

    /// Whether it is a client's SYN. Those to ports with no connections are scans.
    pub(crate) fn is_opening(&self, point: &Point) -> bool {
        point.header.tcp_flags == Some(Sample::SYN)
            && self.served_ports.contains(&point.header.destination_port)
    }

    /// Whether the rules match enough of the flood that the rest is not worth a service that enters by one router.
    pub(crate) fn is_mitigated_by(&self, rules: &[Match]) -> bool {
        let tolerated = 1.0 - ENOUGH_MATCHED;
        // Liars can have each rule end where the flood's samples happen to be few.
        let lengths = BTreeSet::from_iter(rules.iter().map(|rule| (rule.longer_than, rule.shorter_than)));
        let overfit = lengths.len().saturating_sub(1) as f64 * self.overfit();
        self.unmatched_share(rules) + overfit + self.noise_of(tolerated).min(tolerated / 2.0) <= tolerated
    }

    pub fn shows_a_flood(&self) -> bool {
        self.flood_count >= FEWEST_SAMPLES
    }

    /// Whether a flood is seen, and these and the fixed rules match nine tenths of it.
    pub fn is_covered_by(&self, rules: &[Match]) -> bool {
        self.shows_a_flood() && self.unmatched_share(rules) <= 1.0 - ENOUGH_MATCHED
    }

    /// Whether over a tenth of the named vectors passes the rules, whatever f routers say. The victim's own traffic of
    /// the same classes is taken to go on as it was.
    pub fn falls_short(&self, rules: &[Match]) -> bool {
        let transfers = Transfers::new(self, rules, Maturity::Settled);
        let may_be_a_vector = self.may_divert
            || transfers.may_be_a_vector(self)
            || share_of_bots_left(self, rules) > 1.0 - ENOUGH_MATCHED;
        let is_named = |point: &Point| point.is_named && (may_be_a_vector || !transfers.have(point));
        let named = BTreeSet::from_iter(self.recent.iter().filter(|own| is_named(own)).map(Point::class));
        // Other regions show only their calm, which is no sign that anything has fallen there.
        let present = BTreeSet::from_iter(self.recent.iter().map(|own| own.group));
        let calm = self.calm.iter().filter(|own| present.contains(&own.group));
        let calm = calm.map(|own| (-1.0, named.contains(&own.class()), own));
        let mut groups = BTreeMap::<usize, BTreeMap<_, (f64, f64)>>::new();
        for (sign, is_named, point) in self.recent.iter().map(|own| (1.0, is_named(own), own)).chain(calm) {
            let excess = match point.is_matched_by(rules) {
                true => (ENOUGH_MATCHED - 1.0) * point.load(),
                false => ENOUGH_MATCHED * f64::from(is_named) * point.load(),
            };
            let (sum, variance) = groups.entry(point.group).or_default().entry(point.router()).or_default();
            (*sum, *variance) = (*sum + sign * excess, *variance + excess * excess);
        }
        let (mut excess, mut variance) = (0.0, 0.0);
        for (group, routers) in groups {
            let (liars, (mut sums, mut variances)) =
                (self.liars[group], routers.into_values().unzip::<_, _, Vec<_>, Vec<_>>());
            sums.sort_by(|a, b| b.total_cmp(a));
            // Liars can claim a flood that passes, or hide one behind a flood that is matched.
            excess += sums.iter().skip(liars).take(sums.len().saturating_sub(2 * liars).max(1)).sum::<f64>();
            variance += smallest(&mut variances, liars).iter().sum::<f64>();
        }
        excess > SIGNIFICANCE * variance.sqrt()
    }

    pub(crate) fn most_liars(&self) -> usize {
        self.liars.iter().copied().max().unwrap_or(0)
    }

    /// The sum of `value` at each router, without the f largest of each group. The points must be in their lists' order.
    pub(crate) fn sure<'a>(
        &self,
        points: impl IntoIterator<Item = &'a Point>,
        value: impl Fn(&Point) -> f64,
    ) -> Vec<f64> {
        let (mut sums, mut group_start, mut points) = (Vec::new(), 0, points.into_iter().peekable());
        while let Some(first) = points.next() {
            let others = std::iter::from_fn(|| points.next_if(|own| same_router(own, first)));
            sums.push(value(first) + others.map(&value).sum::<f64>());
            if points.peek().is_none_or(|next| !same_group(next, first)) {
                group_start += smallest(&mut sums[group_start..], self.liars[first.group]).len();
                sums.truncate(group_start);
            }
        }
        sums
    }

    pub(crate) fn sure_load<'a>(&self, points: impl IntoIterator<Item = &'a Point>) -> f64 {
        self.sure(points, Point::load).iter().sum()
    }

    pub(crate) fn sure_count<'a>(&self, points: impl IntoIterator<Item = &'a Point>) -> f64 {
        self.sure(points, |_| 1.0).iter().sum()
    }

    /// Each part is trimmed by itself, so what only liars show is in neither.
    pub(crate) fn unmatched_share(&self, rules: &[Match]) -> f64 {
        let (matched, unmatched): (Vec<_>, Vec<_>) =
            self.flood.iter().partition(|own| own.is_matched_by(rules));
        let (matched, unmatched) = (self.fixed_load + self.sure_load(matched), self.sure_load(unmatched));
        if unmatched > 0.0 { unmatched / (matched + unmatched) } else { 0.0 }
    }

    /// From the lowest value that over f routers reach, to the highest.
    pub(crate) fn shown_span(&self, field: Field, points: &[&Point]) -> Option<Span> {
        let ends_in = |group: &[&Point]| {
            let ends = group.chunk_by(|a, b| same_router(a, b)).filter_map(|own| {
                let values = own.iter().filter_map(|point| field.value(&point.header));
                values.clone().min().zip(values.max().map(Reverse))
            });
            let (mut lows, mut highs): (Vec<_>, Vec<_>) = ends.unzip();
            lows.sort_unstable();
            highs.sort_unstable();
            let liars = self.liars[group[0].group];
            lows.get(liars).zip(highs.get(liars)).map(|(&low, &Reverse(high))| [low, high])
        };
        let ends = Vec::from_iter(points.chunk_by(|a, b| same_group(a, b)).filter_map(ends_in).flatten());
        let (&low, &high) = ends.iter().min().zip(ends.iter().max())?;
        Some(if low == high { field.exactly(low) } else { field.cells(low, high) })
    }

    /// The share by which a rule fits the flood's samples better than it fits the flood.
    pub(crate) fn overfit(&self) -> f64 {
        (self.most_liars() + 1) as f64 / self.flood_count.max(1.0)
    }

    /// By how much chance may raise such a share of the flood's samples.
    pub(crate) fn noise_of(&self, share: f64) -> f64 {
        SIGNIFICANCE * (share / self.flood_count.max(1.0)).sqrt()
    }

    fn common_values(&self, field: Field) -> CommonValues {
        let (sure, mut others): (Vec<_>, Vec<_>) = recurring(&self.calm, field)
            .partition(|(_, own)| self.sure_count(own.iter().copied()) >= FEWEST_SAMPLES);
        let pps = |(_, points): &(u16, Vec<&Point>)| points.iter().map(|own| own.pps()).sum::<f64>();
        others.sort_by(|a, b| pps(a).total_cmp(&pps(b)));
        let doubtful = others.into_iter().rev().map(|(value, _)| value).collect();
        CommonValues { sure: sure.into_iter().map(|(value, _)| value).collect(), doubtful }
    }
}

impl Point {
    pub fn router(&self) -> (usize, u32) {
        (self.group, self.header.vantage.0)
    }

    pub fn class(&self) -> Class {
        Class::of(&self.header.to_sample())
    }

    pub fn pps(&self) -> f64 {
        self.header.weight.into()
    }

    pub fn load(&self) -> f64 {
        self.pps() * (f64::from(self.header.length) + BYTES_FOR_A_PACKET)
    }

    pub fn is_matched_by(&self, rules: &[Match]) -> bool {
        rules.iter().any(|&rule| self.header.passes(rule) == Some(true))
    }
}

pub(crate) fn same_router(one: &Point, other: &Point) -> bool {
    one.router() == other.router()
}

pub(crate) fn same_group(one: &Point, other: &Point) -> bool {
    one.group == other.group
}

/// A packet is explained if its class has not risen at one of its ports. With ports that do not recur, it is enough that
/// the class has not risen. Without this, a liar that echoed one honest router's own traffic would make a flood of it.
fn unexplained(recent: &[Point], calm: &[Point]) -> Vec<Point> {
    #[derive(Default)]
    struct Service {
        room_pps: f64,
        recent_samples: usize,
    }
    let keys = |point @ Point { header, .. }: &Point| {
        let class = point.class();
        [
            (class, None, None),
            (class, Some(header.source_port), None),
            (class, None, Some(header.destination_port)),
        ]
    };
    let mut services = HashMap::<_, Service>::new();
    for (points, factor, samples) in [(calm, ORDINARY_GROWTH, 0), (recent, -1.0, 1)] {
        for (point, key) in points.iter().flat_map(|point| keys(point).map(|key| (point, key))) {
            let service = services.entry(key).or_default();
            service.room_pps += factor * point.pps();
            service.recent_samples += samples;
        }
    }
    let has_risen = |point: &&Point| {
        let [class, ports @ ..] = keys(point).map(|key| &services[&key]);
        ports.iter().all(|own| own.room_pps < 0.0)
            && (class.room_pps < 0.0 || ports.iter().any(|own| own.recent_samples > 1))
    };
    recent.iter().filter(has_risen).copied().collect()
}

/// The values of one field that the calm traffic has often.
#[derive(Clone, Default)]
pub(crate) struct CommonValues {
    /// Those that recur without f routers.
    pub sure: Vec<u16>,
    /// The others that recur, for services that enter by one router. The heaviest comes first.
    pub doubtful: Vec<u16>,
}

/// Each value that several points have, with those points in their order.
pub(crate) fn recurring<'a>(
    points: impl IntoIterator<Item = &'a Point>,
    field: Field,
) -> impl Iterator<Item = (u16, Vec<&'a Point>)> {
    let mut valued =
        Vec::from_iter(points.into_iter().filter_map(|own| Some((field.value(&own.header)?, own))));
    valued.sort_by_key(|&(value, _)| value);
    let alike = valued.chunk_by(|a, b| a.0 == b.0).filter(|own| own.len() as f64 >= FEWEST_SAMPLES);
    Vec::from_iter(alike.map(|own| (own[0].0, own.iter().map(|&(_, point)| point).collect()))).into_iter()
}

/// Moves all but the `largest` values to the front, and returns them.
pub(crate) fn smallest(values: &mut [f64], largest: usize) -> &[f64] {
    let kept = values.len().saturating_sub(largest);
    if kept < values.len() {
        values.select_nth_unstable_by(kept, f64::total_cmp);
    }
    &values[..kept]
}
