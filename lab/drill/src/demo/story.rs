//! Puts into words what the generator does, which the servers are not told, and what the servers make of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::status::RegionStatus;
use floodwatch_model::verdict::{Began, Verdict};
use floodwatch_routers::{Event, EventKind, Script};
use floodwatch_synth::scenario::Action;
use floodwatch_synth::{Scenario, World, fits};
use ipnet::IpNet;

/// How many routers or floods a line names.
const NAMED: usize = 3;

pub struct Story {
    script: Arc<Script>,
    t0: UnixUs,
    /// The events before this one have been summed up.
    told: usize,
    /// The victims of verdicts, and of unconfirmed claims, since an event on them was last summed up.
    named: BTreeSet<IpNet>,
    listed: BTreeSet<IpNet>,
}

fn gbps(bps: f64) -> String {
    format!("{:.1} Gbit/s", bps / 1e9)
}

impl Story {
    pub fn new(script: Arc<Script>, t0: UnixUs) -> Self {
        Self { script, t0, told: 0, named: BTreeSet::new(), listed: BTreeSet::new() }
    }

    fn going_on(&self, now: UnixUs) -> impl Iterator<Item = &Event> {
        let spans =
            self.script.events[self.told..].iter().map(|event| (event, Span::of(event.spell, self.t0)));
        spans
            .take_while(move |(_, span)| span.start <= now)
            .filter(move |it| it.1.contains(now))
            .map(|it| it.0)
    }

    fn routers(&self, vantages: impl ExactSizeIterator<Item = VantageId>) -> String {
        let (routers, count) = (&self.script.carrier.routers, vantages.len());
        let name = |vantage| routers.iter().find(|it| it.vantage == vantage).map(|it| it.name.as_str());
        let names: Vec<_> = vantages.take(NAMED).filter_map(name).collect();
        names.join(", ") + &if count > NAMED { format!(" and {} more", count - NAMED) } else { String::new() }
    }

    pub fn truth(&self, scenario: &Scenario, now: UnixUs) -> String {
        let describe = |event: &Event| {
            let (target, size) = (event.target.unwrap_or_default(), gbps(event.bps));
            match &event.kind {
                EventKind::Attack(attack) => {
                    let entrances = attack.entrances.iter().map(|&k| self.script.carrier.routers[k].vantage);
                    format!("a flood of {size} on {target} enters by {}", self.routers(entrances))
                }
                EventKind::Forgery => format!("a lying router claims a flood of {size} on {target}"),
                _ => format!("a new VPN of {size} starts at {target}"),
            }
        };
        let mut parts: Vec<_> = self.going_on(now).map(describe).collect();
        if parts.len() > NAMED {
            let more = parts.drain(1..).count();
            parts.push(format!("{more} more floods"));
        }
        for fault in &scenario.faults {
            if fault.schedule(scenario.duration_s).is_on(now.seconds_from(self.t0)) {
                parts.push(match (fault.action, &fault.servers) {
                    (Action::Isolate, _) => "a zone is cut off from the hubs, and goes on by itself".into(),
                    (_, Some(_)) => "a server is dead".into(),
                    (_, None) => "a collector is dead".into(),
                });
            }
        }
        if parts.is_empty() { "calm".into() } else { parts.join("; ") }
    }

    pub fn on_verdict(&mut self, verdict: &Verdict, now: UnixUs) -> Vec<String> {
        let Verdict { region, seq, began, ended, .. } = verdict;
        let name = |victim: Option<IpNet>| victim.map_or("whole links".into(), |net| net.to_string());
        let begin = |Began { victim, customer, vectors, entrances, bps, .. }: &Began| {
            let customer = customer.as_ref().map_or(String::new(), |name| format!(" ({name})"));
            let vectors = serde_json::to_string(vectors).unwrap_or_default().replace(['[', ']', '"'], "");
            let (size, routers) = (gbps(*bps as f64), self.routers(entrances.iter().copied()));
            let delay = self.onset(region, *victim, now).map(|onset| now.since(onset).as_millis());
            let delay = delay.map_or(String::new(), |ms| format!(", {ms} ms after it began"));
            format!(
                "{region} #{seq}: ATTACK on {}{customer}: {vectors}, {size}, by {routers}{delay}",
                name(*victim)
            )
        };
        let ends = ended.iter().map(|it| {
            format!(
                "{region} #{seq}: the attack on {} has ended; peak {}",
                name(it.victim),
                gbps(it.peak_bps as f64)
            )
        });
        let lines = began.iter().map(begin).chain(ends).collect();
        self.named.extend(began.iter().filter_map(|it| it.victim));
        lines
    }

    fn onset(&self, region: &RegionName, victim: Option<IpNet>, now: UnixUs) -> Option<UnixUs> {
        let is_its = |event: &&Event| {
            let is_on_victim =
                victim.is_none_or(|net| event.target.is_some_and(|target| fits(&net, &target)));
            event.attack().is_some() && World::region_name(event.region) == *region && is_on_victim
        };
        self.going_on(now).find(is_its).map(|event| Span::of(event.spell, self.t0).start)
    }

    /// Tells of new unconfirmed claims, and of each harmless event that has passed with no verdict.
    pub fn on_statuses(&mut self, statuses: &[RegionStatus], now: UnixUs) -> Vec<String> {
        let mut lines = Vec::new();
        for RegionStatus { region, unconfirmed, .. } in statuses {
            for Unconfirmed { victim, vantages, bps } in unconfirmed {
                let is_forged = |event: &Event| event.attack().is_none() && event.target == Some(*victim);
                if self.going_on(now).any(is_forged) && self.listed.insert(*victim) {
                    let size = gbps(*bps as f64);
                    lines.push(format!(
                        "{region}: UNCONFIRMED {size} on {victim}: only {vantages} router(s) show it"
                    ));
                }
            }
        }
        let is_over = |event: &&Event| Span::of(event.spell, self.t0).end <= now;
        while let Some(event) = self.script.events.get(self.told).filter(is_over) {
            self.told += 1;
            let Some(target) = event.target else { continue };
            let was_named = self.named.iter().any(|named| fits(named, &target));
            // A further vector is an event of its own, within the same attack.
            let mut overlapping =
                self.script.events[self.told..].iter().take_while(|it| it.spell.start_s < event.spell.end_s);
            if !overlapping.any(|it| it.target == Some(target)) {
                self.named.retain(|named| !fits(named, &target));
            }
            self.listed.remove(&target);
            lines.extend(match (&event.kind, was_named) {
                (EventKind::Attack(_), true) => None,
                (EventKind::Attack(_), false) => Some(format!("the flood on {target} was MISSED")),
                (_, true) => Some(format!("the attack on {target} was a FALSE ALARM")),
                (EventKind::Forgery, false) => Some(format!("the claim on {target} was left unconfirmed")),
                (_, false) => Some(format!("the new VPN at {target} was left alone")),
            });
        }
        lines
    }
}
