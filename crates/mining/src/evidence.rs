//! The headers as rates, and sums of them that f routers cannot raise.

use std::collections::HashMap;

use floodwatch_model::flowspec::Match;
use floodwatch_model::headers::{AttackHeaders, Header};
use floodwatch_model::shape::Class;

use crate::fields::Field;

/// Traffic at one router is the victim's own while it is under this many times what it was.
const ORDINARY_GROWTH: f64 = 3.0;
/// Fewer samples may be alike by chance.
pub(crate) const FEWEST_SAMPLES: f64 = 3.0;
/// Rules that match less of a flood have not mitigated it.
const ENOUGH_MATCHED: f64 = 0.9;
/// A difference counts from this many standard deviations of the sampling.
const SIGNIFICANCE: f64 = 2.0;

#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub router: usize,
    pub pps: f64,
    pub header: Header,
    /// Whether it is of a vector that detection has named.
    pub is_named: bool,
}

/// Each list is sorted by router.
pub struct Evidence {
    pub(crate) liars: usize,
    pub(crate) is_ipv6: bool,
    recent: Vec<Point>,
    /// Those of `recent` that their own router's calm traffic does not explain.
    pub(crate) flood: Vec<Point>,
    pub(crate) calm: Vec<Point>,
    /// For each field, the calm traffic's values right beside which a rule may end.
    pub(crate) common_values: [CommonValues; 3],
}

/// By which of an attack's two sizes too much of its flood passes the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// By the plain sum. It is true whenever `is_sure` is.
    pub is_reported: bool,
    /// Whatever f routers say.
    pub is_sure: bool,
}

impl Evidence {
    /// `is_named` tells whether a header is of one of the attack's vectors.
    pub fn new(headers: &AttackHeaders, is_named: impl Fn(&Header) -> bool) -> Self {
        let (mut recent, mut flood, mut calm) = (Vec::new(), Vec::new(), Vec::new());
        for (router, own) in headers.routers.iter().enumerate() {
            let points = |headers: &[Header], pps: f32| {
                let scale = f64::from(pps) / headers.iter().map(|own| f64::from(own.weight)).sum::<f64>();
                let point = |&header: &Header| Point {
                    router,
                    pps: scale * f64::from(header.weight),
                    header,
                    is_named: is_named(&header),
                };
                Vec::from_iter(headers.iter().map(point).filter(|own| own.pps > 0.0 && own.pps.is_finite()))
            };
            let (now, before) = (points(&own.recent, own.recent_pps), points(&own.calm, own.calm_pps));
            flood.extend(unexplained(&now, &before));
            recent.extend(now);
            calm.extend(before);
        }
        let is_ipv6 = recent.first().is_some_and(|own| own.header.destination.is_ipv6());
        let common_values = Field::ALL.map(|field| common_values(&calm, field, headers.liars));
        Self { liars: headers.liars, is_ipv6, recent, flood, calm, common_values }
    }

    /// The victim's own traffic of the same vectors is taken to go on as it was.
    pub fn shortfall(&self, rules: &[Match]) -> Shortfall {
        let routers = self.recent.iter().chain(&self.calm).map(|own| own.router + 1).max().unwrap_or(0);
        let (mut leaks, mut variances) = (vec![0.0; routers], vec![0.0; routers]);
        for (points, sign) in [(&self.recent, 1.0), (&self.calm, -1.0)] {
            for point in points {
                let factor = match point.is_matched_by(rules) {
                    true => ENOUGH_MATCHED - 1.0,
                    false => ENOUGH_MATCHED * f64::from(point.is_named),
                };
                leaks[point.router] += sign * factor * point.pps;
                variances[point.router] += (factor * point.pps).powi(2);
            }
        }
        leaks.sort_by(|a: &f64, b| b.total_cmp(a));
        let is_shown_despite = |liars: usize| {
            let middle = leaks.iter().skip(liars).take(routers.saturating_sub(2 * liars).max(1));
            middle.sum::<f64>() > SIGNIFICANCE * without_largest(variances.clone(), liars).sqrt()
        };
        let is_sure = is_shown_despite(self.liars);
        Shortfall { is_sure, is_reported: is_sure || is_shown_despite(0) }
    }

    pub(crate) fn sure_pps<'a>(&self, points: impl IntoIterator<Item = &'a Point>) -> f64 {
        without_largest(by_router(points, |own| own.pps), self.liars)
    }

    pub(crate) fn sure_count<'a>(&self, points: impl IntoIterator<Item = &'a Point>) -> f64 {
        without_largest(by_router(points, |_| 1.0), self.liars)
    }

    /// Each part is trimmed by itself, so what only liars show is in neither.
    pub(crate) fn unmatched_share(&self, rules: &[Match]) -> f64 {
        let (matched, unmatched): (Vec<_>, Vec<_>) =
            self.flood.iter().partition(|own| own.is_matched_by(rules));
        let (matched, unmatched) = (self.sure_pps(matched), self.sure_pps(unmatched));
        if unmatched > 0.0 { unmatched / (matched + unmatched) } else { 0.0 }
    }

    /// By how much chance may raise such a share of the flood's samples.
    pub(crate) fn noise_of(&self, share: f64) -> f64 {
        SIGNIFICANCE * (share / self.sure_count(&self.flood).max(1.0)).sqrt()
    }
}

impl Point {
    pub fn is_matched_by(&self, rules: &[Match]) -> bool {
        rules.iter().any(|rule| rule.matches(&self.header))
    }
}

/// A packet is explained if its class has not risen at one of its ports. With ports that do not recur, it is enough that
/// the class has not risen. Without this, a liar that echoed one honest router's own traffic would make a flood of it.
fn unexplained(recent: &[Point], calm: &[Point]) -> impl Iterator<Item = Point> {
    #[derive(Default)]
    struct Service {
        room_pps: f64,
        recent_samples: usize,
    }
    let keys = |Point { header, .. }: &Point| {
        let class = Class::of(&header.to_sample());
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
            service.room_pps += factor * point.pps;
            service.recent_samples += samples;
        }
    }
    recent.iter().copied().filter(move |point| {
        let [class, ports @ ..] = keys(point).map(|key| &services[&key]);
        ports.iter().all(|own| own.room_pps < 0.0)
            && (class.room_pps < 0.0 || ports.iter().any(|own| own.recent_samples > 1))
    })
}

/// The values of one field that the calm traffic has often.
pub(crate) struct CommonValues {
    /// Those that recur without f routers.
    pub sure: Vec<u16>,
    /// The heaviest other that recurs, for a service that enters by one router. With more values of their own, liars could
    /// fit rules into the gaps between honest samples.
    pub doubtful: Option<u16>,
}

fn common_values(calm: &[Point], field: Field, liars: usize) -> CommonValues {
    let (sure, others): (Vec<_>, Vec<_>) = recurring(calm, field).partition(|(_, own)| {
        without_largest(by_router(own.iter().copied(), |_| 1.0), liars) >= FEWEST_SAMPLES
    });
    let pps = |(_, points): &(u16, Vec<&Point>)| points.iter().map(|own| own.pps).sum::<f64>();
    let doubtful = others.into_iter().max_by(|a, b| pps(a).total_cmp(&pps(b))).map(|(value, _)| value);
    CommonValues { sure: sure.into_iter().map(|(value, _)| value).collect(), doubtful }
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

/// One sum for each router that has points, which must be sorted by router.
pub(crate) fn by_router<'a>(
    points: impl IntoIterator<Item = &'a Point>,
    value: impl Fn(&Point) -> f64,
) -> Vec<f64> {
    let (mut sums, mut router) = (Vec::new(), None);
    for point in points {
        match sums.last_mut().filter(|_| router == Some(point.router)) {
            Some(sum) => *sum += value(point),
            None => sums.push(value(point)),
        }
        router = Some(point.router);
    }
    sums
}

pub(crate) fn without_largest(mut values: Vec<f64>, count: usize) -> f64 {
    if count >= values.len() {
        return 0.0;
    }
    values.select_nth_unstable_by(count, |a, b| b.total_cmp(a));
    values[count..].iter().sum()
}
