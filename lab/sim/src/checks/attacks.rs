//! Holds the ledger's attacks against what the judges saw, and against the floods that there were.
//!
//! The audit goes by when verdicts were shown, so it must excuse whatever an outage delays. These checks go by the
//! attacks' own dates, and bind in any weather.

use std::time::Duration;

use floodwatch_audit::{Promise, Span, Truth, UnixUs, Victim};
use floodwatch_judge::Output;
use floodwatch_model::attack::AttackId;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_synth::fits;
use ipnet::IpNet;

use super::Insider;
use crate::plan::Script;
use crate::time::ms;

/// A flood is written within a quarter of a second, and a sound disk takes a few milliseconds.
const KEPT_WITHIN: Duration = ms(260);
/// What was seen this long before most clocks went wrong has a right date.
const DATED_WITHIN: Duration = ms(600);
/// The calm, half a second's wait for a verdict, and as much for the judges' and the members' words.
const ENDED_WITHIN: Duration = ms(3000);
/// A victim's attack that begins this soon after a flood on whole links stands for it.
const COINCIDENCE: Duration = ms(5000);

/// A machine that sees floods, and must remember them until they are recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Observer {
    Server(usize),
    Collector(usize),
}

pub(super) struct Sighting {
    by: Observer,
    region: RegionName,
    victim: Option<IpNet>,
    /// When it was told, and the time of its evidence.
    told: UnixUs,
    seen: UnixUs,
}

struct Attack<'a> {
    id: &'a AttackId,
    victim: Option<IpNet>,
    /// By its own dates.
    span: Span,
    /// When its begin was decided.
    opened: UnixUs,
    /// When its end was decided. None if it was never open.
    closed: Option<UnixUs>,
}

impl Insider {
    pub fn on_output(&mut self, told: UnixUs, server: usize, output: &Output) {
        let Output::Finding(it) = output else { return };
        self.hearings.entry((it.region.clone(), Observer::Server(server))).or_default().push(it.seen.into());
        self.on_told(told, server, &it.region, (it.ruling == Ruling::Attack).then_some((None, it.seen)));
    }

    /// The server has heard of these victims' floods, each with the time of its evidence.
    pub fn on_told(
        &mut self,
        told: UnixUs,
        server: usize,
        region: &RegionName,
        floods: impl IntoIterator<Item = (Option<IpNet>, UnixMs)>,
    ) {
        let by = Observer::Server(server);
        let sighting =
            |(victim, seen)| Sighting { by, region: region.clone(), victim, told, seen: UnixUs::from(seen) };
        // Nothing is owed for a stamp from the future, or from when the time was lost.
        let owed = self.time_lost..told + TICK;
        self.sightings.extend(floods.into_iter().map(sighting).filter(|it| owed.contains(&it.seen)));
    }

    /// What a scripted collector hears in one tick. It is owed a record whether or not any server hears of it then.
    pub fn on_sights(
        &mut self,
        at: UnixUs,
        by: Observer,
        region: &RegionName,
        victims: impl Iterator<Item = IpNet>,
    ) {
        self.hearings.entry((region.clone(), by)).or_default().push(at);
        let sighting =
            |victim| Sighting { by, region: region.clone(), victim: Some(victim), told: at, seen: at };
        self.sightings.extend(victims.map(sighting));
    }

    /// When a judge last told of a flood that is owed a record.
    pub fn last_sighting(&self) -> UnixUs {
        self.sightings.last().map(|it| it.told).unwrap_or_default()
    }

    /// Whether some server saw the victim flooded before `span`, and then heard its region for `length` on end within that.
    fn has_heard(&self, region: &RegionName, victim: Option<IpNet>, span: Span, length: Duration) -> bool {
        let saw = self
            .sightings
            .iter()
            .filter(|it| it.region == *region && it.victim == victim && it.seen <= span.start);
        saw.filter_map(|it| self.hearings.get(&(region.clone(), it.by))).any(|times| {
            let during = times.iter().copied().filter(|&at| span.contains(at)).chain([span.end]);
            let (mut since, mut last) = (span.start, span.start);
            during.into_iter().any(|at| {
                if at.since(std::mem::replace(&mut last, at)) > 3 * TICK {
                    since = at;
                }
                at.since(since) >= length
            })
        })
    }

    /// The observer has lost its memory, and its disk too unless that `was_sound` up to some time.
    pub fn on_amnesia(&mut self, of: Observer, was_sound: Option<UnixUs>) {
        self.sightings
            .retain(|it| it.by != of || was_sound.is_some_and(|until| it.told + KEPT_WITHIN < until));
    }

    pub fn on_time_lost(&mut self, at: UnixUs) {
        let first = *self.first_lost.get_or_insert(at);
        self.sightings.retain(|it| it.told + DATED_WITHIN < first);
        self.time_lost = at;
    }

    /// `slack` is how far a date may be from the truth, unless its flood was seen while the sites' clocks were wrong.
    pub fn on_attacks(
        &mut self,
        at: UnixUs,
        region: &RegionName,
        history: &[Verdict],
        truth: &Truth,
        slack: Duration,
        script: Option<&Script>,
    ) {
        let attacks = read(history);
        let misdated = script.and_then(|script| script.wrong_clock).unwrap_or_default().0;
        let mut floods = truth.all_victims();
        floods.sort_by_key(|flood| (flood.span, flood.net, flood.regions.clone()));
        floods.dedup_by_key(|flood| (flood.span, flood.net, flood.regions.clone()));
        let floods: Vec<_> = floods.iter().filter(|flood| flood.regions.contains(region)).collect();
        let lost = self.first_lost.map(|first| widened(Span::new(first, self.time_lost), slack));
        let mut flaws = Vec::new();
        for (place, attack) in attacks.iter().enumerate() {
            if attack.span.end == UnixUs(u64::MAX) {
                flaws.push((Promise::Progress, format!("{} was never ended", attack.id)));
                continue;
            }
            let own = floods.iter().filter(|flood| attack.victim.is_none_or(|net| fits(&net, &flood.net)));
            let own: Vec<_> = own.copied().collect();
            // Its own dates cannot tell whether it was open while most clocks were wrong.
            let is_undated = |lost: Span| {
                let open =
                    Span::new(attack.span.start, attack.span.end.max(attack.closed.unwrap_or_default()));
                lost.overlaps(open)
                    || own.iter().any(|flood| lost.overlaps(flood.span.extended(ENDED_WITHIN)))
            };
            if lost.is_some_and(is_undated) {
                continue;
            }
            let mut blows = script.iter().flat_map(|script| &script.blows);
            let is_plain = !blows.any(|blow| blow.victim == attack.victim && blow.blind.is_some());
            if own.iter().any(|flood| flood.span.overlaps(misdated)) {
                let is_named = |other: &&Attack| other.victim.is_some() && other.victim == attack.victim;
                let is_repeated = attacks.iter().filter(is_named).count() > own.len();
                flaws.extend(
                    is_repeated
                        .then(|| (Promise::NoFalseAlarm, format!("{} records a flood again", attack.id))),
                );
                continue;
            }
            flaws.extend(
                flaw(
                    &attacks,
                    place,
                    &own,
                    slack,
                    is_plain,
                    |at| script.is_some_and(|it| it.has_return_near(at, slack)),
                    |span, length| self.has_heard(region, attack.victim, span, length),
                )
                .or_else(|| late_end(&attacks, attack, &own, slack, truth, script))
                .map(|(promise, what)| (promise, format!("{} {what}", attack.id))),
            );
        }
        let is_recorded = |sighting: &Sighting| {
            // What a collector sees is owed an attack under its own name.
            let holds = |(attacked, seen): (IpNet, IpNet)| match sighting.by {
                Observer::Server(_) => attacked.contains(&seen),
                Observer::Collector(_) => attacked == seen,
            };
            let names = |attack: &&Attack| {
                sighting.victim.is_none() || attack.victim.zip(sighting.victim).is_some_and(holds)
            };
            // An attack stands for a flood on whole links for as long as it is open. So it does for its own flood in an
            // outage, which those who date its end may not have heard.
            let is_unheard = truth.outages.iter().any(|outage| outage.contains(sighting.told));
            let until = |attack: &Attack| {
                attack
                    .closed
                    .filter(|_| sighting.victim.is_none() || is_unheard && sighting.victim == attack.victim)
                    .unwrap_or_default()
            };
            let reach = |attack: &Attack| {
                let reach = widened(attack.span, CALM_BEFORE_CLEAR + slack);
                let explains = sighting.victim.is_none() && attack.victim.is_some();
                let is_wider = sighting.victim.is_some() && sighting.victim != attack.victim;
                let start = match () {
                    () if explains => attack.span.start - COINCIDENCE,
                    () if is_wider => attack.span.start - slack,
                    () => reach.start,
                };
                Span::new(start.min(attack.opened), reach.end.max(until(attack) + slack))
            };
            // An attack that begins just after a flood on its own victim has stopped stands for both. A wider one must
            // have begun when it was seen.
            let own =
                floods.iter().filter(|it| Some(it.net) == sighting.victim && it.span.contains(sighting.seen));
            // A flood whose end is not in the ledger when most clocks go wrong is recorded, but under their time.
            let awaits = |flood: Span, lost: Span| {
                let wait = Span::new(flood.start, lost.end);
                lost.overlaps(flood.extended(ENDED_WITHIN))
                    || flood.start < lost.end && truth.outages.iter().any(|outage| outage.overlaps(wait))
            };
            let is_undated = matches!(sighting.by, Observer::Collector(_))
                && lost.is_some_and(|lost| own.clone().any(|flood| awaits(flood.span, lost)));
            let last = own.map(|flood| flood.span.end).fold(sighting.seen, UnixUs::max);
            attacks.iter().filter(names).any(|attack| {
                let by = if attack.victim == sighting.victim { last } else { sighting.seen };
                is_undated || reach(attack).start <= by && sighting.seen < reach(attack).end
            })
        };
        if let Some(it) = self.sightings.iter().find(|it| it.region == *region && !is_recorded(it)) {
            let what = format!(
                "{:?} saw {:?} flooded in {region} at {:?}, which was never recorded",
                it.by,
                it.victim,
                it.told.since(crate::time::T0)
            );
            flaws.push((Promise::Deadline, what));
        }
        flaws.into_iter().for_each(|(promise, what)| self.breach(promise, at, format_args!("{what}")));
    }
}

fn widened(span: Span, by: Duration) -> Span {
    Span::new(span.start - by, span.end + by)
}

fn read(history: &[Verdict]) -> Vec<Attack<'_>> {
    let mut attacks = Vec::new();
    for verdict in history {
        let open = |began| Span::new(began, UnixUs(u64::MAX));
        attacks.extend(verdict.began.iter().map(|it| Attack {
            id: &it.id,
            victim: it.victim,
            span: open(it.began_ms),
            opened: verdict.epoch.start().into(),
            closed: None,
        }));
        for end in &verdict.ended {
            // The audit reports an end with no begin.
            if let Some(attack) = attacks.iter_mut().find(|it| *it.id == end.id && it.victim == end.victim) {
                attack.span.start = end.began_ms.map_or(attack.span.start, Into::into);
                attack.span.end = end.ended_ms.into();
                attack.closed = (end.id.seq != verdict.seq).then(|| verdict.epoch.start().into());
            }
        }
    }
    attacks
}

/// `own` are all the floods that there were on its victim. It `is_plain` if every judge could see them.
fn flaw(
    attacks: &[Attack],
    place: usize,
    own: &[&Victim],
    slack: Duration,
    is_plain: bool,
    is_return: impl Fn(UnixUs) -> bool,
    was_heard: impl Fn(Span, Duration) -> bool,
) -> Option<(Promise, &'static str)> {
    let (attack, earlier) = (&attacks[place], &attacks[..place]);
    let floods: Vec<_> = own.iter().map(|flood| flood.span).collect();
    let flood_at =
        |time| floods.iter().filter(|flood| widened(**flood, slack).contains(time)).min_by_key(|it| it.end);
    let Some(first) = flood_at(attack.span.start) else {
        return Some((Promise::NoFalseAlarm, "is dated to a time with no flood"));
    };
    let victim = attack.victim?;
    let is_same =
        |other: &&Attack| other.victim == attack.victim && flood_at(other.span.start) == Some(first);
    // Of two parts that different servers kept, one may be recorded before the other is known.
    let repeats = |other: &Attack| {
        // A collector that has just started cannot know the onset. What its twin tells of that later is another attack.
        let is_onset =
            attack.closed.is_none() && attack.span.end == other.span.start && is_return(other.span.start);
        !is_onset
            && (other.closed.is_some() || widened(other.span, LEASE).overlaps(attack.span.extended(TICK)))
    };
    let is_alone =
        floods.iter().filter(|flood| widened(**flood, slack).contains(attack.span.start)).count() == 1;
    if is_alone && earlier.iter().filter(is_same).any(repeats) {
        return Some((Promise::NoFalseAlarm, "records a flood again"));
    }
    let Some(closed) = attack.closed else {
        if is_plain
            && is_alone
            && first.contains(attack.opened + slack)
            && earlier.iter().filter(is_same).count() == 0
        {
            return Some((Promise::NoFalseClear, "was recorded as over in mid-flood"));
        }
        let mut starts = floods
            .iter()
            .map(|flood| flood.start)
            .filter(|&start| start > first.end && start < attack.span.end);
        let is_after_calm = |start: UnixUs| {
            let calm = Span::new(start - CALM_BEFORE_CLEAR - slack, start);
            let ends = floods.iter().filter(|flood| flood.start < start).map(|flood| flood.end);
            let lull = Span::new(ends.fold(first.end, UnixUs::max), start);
            // Silence ends nothing, so calm that no judge could hear parts no floods.
            !floods.iter().any(|flood| flood.overlaps(calm)) && was_heard(lull, calm.length())
        };
        return starts.any(is_after_calm).then_some((Promise::Records, "merges two floods"));
    };
    // Its calm may be a lease old, and so may the reports of that. A later flood may come through another cell, whose
    // judges hold an end back only while they see it.
    let is_hasty = |flood: Span| match is_plain && flood == *first {
        true => closed + slack < flood.end + CALM_BEFORE_CLEAR,
        false => flood.start + 2 * LEASE < closed && closed < flood.end,
    };
    let takes_over = |other: &Attack| {
        other.victim.is_some_and(|net| net.contains(&victim))
            && other.span.start < closed
            && other.closed > Some(closed)
    };
    (own.iter().any(|flood| flood.net.contains(&victim) && is_hasty(flood.span))
        && !attacks.iter().any(takes_over))
    .then_some((Promise::NoFalseClear, "was ended without calm"))
}

/// A victim's attack is dated by its flood's end for as long as anyone remembers that, and ends on time unless
/// reports or the quorum are lost. `own` are all the floods that there were on its victim.
fn late_end(
    attacks: &[Attack],
    attack: &Attack,
    own: &[&Victim],
    slack: Duration,
    truth: &Truth,
    script: Option<&Script>,
) -> Option<(Promise, &'static str)> {
    let closed = attack.closed.unwrap_or(attack.span.end);
    let ends = own.iter().filter(|flood| flood.span.start < closed + LEASE).map(|flood| flood.span.end);
    // A carpet speaks for the attacks inside it.
    let victim = attack.victim?;
    let is_around = |other: &&Attack| {
        other.victim.is_some_and(|net| net != victim && net.contains(&victim)) && other.opened < closed
    };
    let last = ends.chain(attacks.iter().filter(is_around).map(|other| other.span.end.min(closed))).max()?;
    // Lone vantages confirm nothing, and so remember nothing.
    let is_remembered = truth.outages.is_empty() && truth.hindered.is_empty()
        || script.is_some_and(|script| own.iter().all(|flood| !script.forgets(flood.span.end, closed)));
    if is_remembered && attack.span.end > last + slack {
        return Some((Promise::Described, "is dated to end after its flood"));
    }
    // The last attack waits for the links.
    let wait = Span::new(last + LEASE, closed);
    let is_hindered = !truth.outages.is_empty()
        || !truth.hindered.is_empty()
        || truth.floods.iter().any(|flood| flood.span.extended(LEASE).overlaps(wait));
    (!is_hindered && closed > last + ENDED_WITHIN + truth.network_delay + script?.wait_for_twin(attack.span))
        .then_some((Promise::Progress, "was ended late"))
}
