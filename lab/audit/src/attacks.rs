//! Holds recorded attacks against the floods that there really were.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::{Rate, Vector};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::LEASE;
use floodwatch_synth::fits;
use ipnet::IpNet;

use crate::report::Promise::{self, Deadline, Described, NoFalseAlarm, NoFalseClear, Progress};
use crate::time::{Span, UnixUs, stretched};
use crate::truth::{RECOVERY, Truth, Victim, spans_of};

/// How long after its end a flood still counts as caught.
pub const GRACE: Duration = Duration::from_secs(2);

/// What the ledger says about one attack.
#[derive(Clone, Debug)]
pub struct Attack {
    pub region: RegionName,
    pub victim: Option<IpNet>,
    /// All that it has used.
    pub vectors: Vec<Vector>,
    /// As it is dated.
    pub began: UnixUs,
    /// When its begin was first shown, and its end.
    pub shown: UnixUs,
    pub ended: Option<UnixUs>,
    pub peak: Rate,
    /// That any verdict has shown. Policies act on it, even if the end takes it back.
    pub highest_pps: u64,
}

#[derive(Clone, Debug)]
pub struct Flaw {
    pub promise: Promise,
    /// A place in the attacks.
    pub attack: usize,
    pub what: String,
}

#[derive(Debug, Default)]
pub struct Review {
    /// For each of [`Truth::all_victims`], the attacks that name it, earliest first.
    pub named: Vec<Vec<usize>>,
    pub flaws: Vec<Flaw>,
}

pub fn review(attacks: &[Attack], truth: &Truth) -> Review {
    let victims = truth.all_victims();
    let mut by_region = BTreeMap::<_, Vec<_>>::new();
    for (k, victim) in victims.iter().enumerate() {
        victim.regions.iter().for_each(|region| by_region.entry(region).or_default().push(k));
    }
    let mut review = Review { named: vec![Vec::new(); victims.len()], flaws: Vec::new() };
    for (place, attack) in attacks.iter().enumerate() {
        let in_region = by_region.get(&attack.region).into_iter().flatten().copied();
        let fitting: Vec<_> =
            in_region.filter(|&k| attack.victim.is_none_or(|net| fits(&net, &victims[k].net))).collect();
        let causes: Vec<_> =
            fitting.iter().copied().filter(|&k| explains(&victims[k], attack, truth)).collect();
        let mut flaw =
            |promise, what: &str| review.flaws.push(Flaw { promise, attack: place, what: what.into() });
        let Some(&cause) = causes.first() else {
            let of_any = |holds: &dyn Fn(&Victim) -> bool| fitting.iter().any(|&k| holds(&victims[k]));
            if of_any(&|victim| is_only_late(victim, attack, truth)) {
                flaw(Deadline, "was recorded after its flood");
            } else if of_any(&|victim| victim.span.extended(RECOVERY * 10).contains(attack.shown)) {
                flaw(NoFalseAlarm, "began after its flood");
            } else {
                flaw(NoFalseAlarm, "had no flood");
            }
            continue;
        };
        let fitting: Vec<_> = fitting.iter().map(|&k| &victims[k]).collect();
        let due = end_due(&victims[cause], &fitting, attack, truth);
        if attack.ended.unwrap_or(truth.run.end) > due + truth.reader_skew {
            flaw(Progress, "was not ended in time");
        }
        if attack.victim.is_some() {
            let open = Span::new(attack.began, attack.ended.unwrap_or(UnixUs(u64::MAX)));
            let during: Vec<_> = fitting.into_iter().filter(|it| it.lasting().overlaps(open)).collect();
            misdescribed(attack, &during, truth).into_iter().for_each(|what| flaw(Described, &what));
            causes.into_iter().for_each(|k| review.named[k].push(place));
        }
    }
    for (victim, named) in victims.iter().zip(&mut review.named) {
        named.sort_by_key(|&k| attacks[k].shown);
        let Some(place) = ended_in_mid_flood(victim, named, attacks) else { continue };
        review.flaws.push(Flaw {
            promise: NoFalseClear,
            attack: place,
            what: "was ended in mid-flood".into(),
        });
    }
    review
}

/// An outage may hold an attack back, and so may any fault of the one judge that saw it. Either way it must
/// be dated to the flood.
fn explains(victim: &Victim, attack: &Attack, truth: &Truth) -> bool {
    let lasting = if victim.is_plain { victim.span.extended(RECOVERY) } else { victim.lasting() };
    let shown = attack.shown + truth.reader_skew;
    // Liars' reports from just before the onset count among the witnesses, and may date it.
    let is_dated = Span { start: lasting.start - LEASE, ..lasting }.contains(attack.began);
    let was_never_open = attack.ended == Some(attack.shown);
    let faults = truth.faulty.iter().filter(|_| was_never_open).map(|fault| fault.extended(RECOVERY));
    lasting.contains(shown) || is_dated && stretched(lasting, truth.excuses().chain(faults)).contains(shown)
}

/// Whether an attack that `explains` refuses is still true, since the traffic or an outage's end came late.
fn is_only_late(victim: &Victim, attack: &Attack, truth: &Truth) -> bool {
    let sent = Victim { span: victim.span.extended(truth.traffic_lag), ..victim.clone() };
    let on_time = attack.shown - truth.fault_lag - truth.traffic_lag;
    let is_dated = Span { start: sent.span.start - LEASE, ..sent.span }.contains(attack.began);
    explains(&sent, attack, truth)
        || is_dated && explains(victim, &Attack { shown: on_time, ..attack.clone() }, truth)
}

/// One flood may run into the next, and silence ends nothing.
fn end_due(cause: &Victim, fitting: &[&Victim], attack: &Attack, truth: &Truth) -> UnixUs {
    let hindered = spans_of(&truth.hindered, &attack.region).chain(truth.outages.iter().copied());
    let waits = hindered.map(|span| span.extended(cause.linger));
    let due = stretched(cause.lasting(), fitting.iter().map(|it| it.lasting()).chain(waits)).end;
    due.max(attack.shown)
}

/// What is wrong with an attack's date, vectors or size, given the floods on its victim while it was open.
fn misdescribed(attack: &Attack, floods: &[&Victim], truth: &Truth) -> Vec<String> {
    if floods.is_empty() || !floods.iter().all(|flood| flood.is_plain) {
        return Vec::new();
    }
    let is_foreign = |vector: &&Vector| !floods.iter().any(|flood| may_be_called(&flood.vectors, **vector));
    let mut wrong: Vec<_> = attack
        .vectors
        .iter()
        .find(is_foreign)
        .map(|vector| format!("names {vector:?}"))
        .into_iter()
        .collect();
    let earliest = floods.iter().map(|flood| flood.span.start).min().unwrap_or_default();
    if attack.began + LEASE + truth.clock_error() < earliest {
        wrong.push(format!("is dated {:.1?} before its flood", earliest.since(attack.began)));
    }
    let most: f64 = floods.iter().map(|flood| flood.peak_pps.end()).sum();
    let is_whole = |flood: &&&Victim| attack.ended.is_some() && attack.victim == Some(flood.net);
    let least = floods.iter().filter(is_whole).map(|flood| *flood.peak_pps.start()).fold(0.0, f64::max);
    if !(least..=most).contains(&(attack.peak.pps as f64)) {
        wrong.push(format!("peaks at {} packets a second, not {least:.0} to {most:.0}", attack.peak.pps));
    } else if attack.highest_pps as f64 > most {
        wrong.push(format!("has shown {} packets a second, and not at most {most:.0}", attack.highest_pps));
    }
    wrong
}

/// Besides a flood's own vectors, the names of the packets that come with them.
pub fn may_be_called(vectors: &[Vector], name: Vector) -> bool {
    let also = |vector: &Vector| match vector {
        Vector::Volume => true,
        Vector::SynAck => matches!(name, Vector::Rst | Vector::Reflection),
        Vector::Ack => name == Vector::Tcp,
        Vector::Dns | Vector::Cldap | Vector::Chargen | Vector::Snmp => name == Vector::Fragment,
        _ => false,
    };
    vectors.contains(&name) || vectors.iter().any(also)
}

/// The attack whose end left a plain flood with none open in its region.
fn ended_in_mid_flood(victim: &Victim, named: &[usize], attacks: &[Attack]) -> Option<usize> {
    let full = victim.span.without_first(victim.ramp + LEASE);
    let leaves_none = |ended: &Attack| {
        // An earlier flood that was kept through an outage may be recorded at any time.
        let is_earlier = ended.ended == Some(ended.shown) && ended.began + LEASE < victim.span.start;
        let Some(end) = ended.ended.filter(|&end| full.contains(end) && !is_earlier) else { return false };
        let others = named.iter().map(|&k| &attacks[k]).filter(|other| other.region == ended.region);
        !others.into_iter().any(|other| other.shown <= end && other.ended.is_none_or(|later| later > end))
    };
    named.iter().copied().find(|&k| victim.is_plain && leaves_none(&attacks[k]))
}
