//! Everyone who sends to the trial's port. Anyone can, from any forged address, so all of it is bounded.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_collector::{Heard, Tap, Templates};
use floodwatch_config::RouterEntry;
use floodwatch_flow::{Scratch, agent_of};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now};
use parking_lot::Mutex;

use crate::PLACEHOLDER;
use crate::exporter::{Carried, Exporter, Standing};
use crate::problems::Problem;

const MOST_ROUTERS: usize = 1000;
/// Senders that are not on the roster.
const MOST_STRANGERS: usize = 256;
/// A stranger keeps its place for this long after its last datagram, or for the shorter time while places are scarce.
const STRANGERS_LAST: Duration = Duration::from_secs(300);
const CROWDED_STRANGERS_LAST: Duration = Duration::from_secs(1);
/// A stray or forged datagram makes no router.
const EXPORTS_TO_ENROL: u64 = 2;
const CHART_SECONDS: usize = 600;

/// A datagram's source address, and for sFlow its agent.
pub type Source = (IpAddr, Option<IpAddr>);

#[derive(Default)]
pub struct Exporters(pub Mutex<Table>);

#[derive(Default)]
pub struct Table {
    pub by_source: BTreeMap<Source, Exporter>,
    /// When each stranger that has lost its place last exported, so that one which does so seldom is still heard twice.
    /// Each second adds no more than there are places.
    displaced: BTreeMap<Source, Mono>,
    /// None until the collector has one.
    roster_len: Option<usize>,
    /// Datagrams from strangers for which there was no place.
    pub ignored_datagrams: u64,
    /// The rates of all routers together in each of the last seconds, oldest first.
    pub chart: VecDeque<Carried>,
    scratch: Scratch,
}

impl Tap for Exporters {
    fn on_datagrams(&self, now: Now, datagrams: &mut dyn Iterator<Item = Heard>) {
        let mut table = self.0.lock();
        datagrams.for_each(|datagram| table.on_datagram(now, &datagram));
    }

    fn on_roster(&self, now: Mono, routers: &[&RouterEntry], saved: &[Templates]) -> Vec<Templates> {
        self.0.lock().on_roster(now, routers, saved)
    }
}

impl Table {
    fn on_datagram(&mut self, now: Now, datagram: &Heard) {
        let whole = self.by_source.get(&(datagram.exporter, None)).filter(|it| it.entry().is_some());
        let source = (datagram.exporter, whole.map_or_else(|| agent_of(datagram.bytes), |_| None));
        if !self.by_source.contains_key(&source) && self.strangers() >= MOST_STRANGERS {
            self.ignored_datagrams += 1;
            return;
        }
        let exporter = self.by_source.entry(source).or_insert_with(|| Exporter::new(now.mono));
        exporter.exports += u64::from(self.displaced.remove(&source).is_some());
        exporter.on_datagram(now, datagram, &mut self.scratch);
    }

    fn strangers(&self) -> usize {
        self.by_source.len() - self.roster_len.unwrap_or(0)
    }

    /// A router sends its templates as it begins, which is before it is on the roster. So the collector is given them.
    fn on_roster(&mut self, now: Mono, routers: &[&RouterEntry], saved: &[Templates]) -> Vec<Templates> {
        let routers = routers.iter().filter(|entry| entry.vantage != PLACEHOLDER);
        let listed: BTreeMap<_, _> = routers.filter_map(|&it| Some(((it.exporter?, it.agent), it))).collect();
        self.by_source.retain(|source, it| it.entry().is_none() || listed.contains_key(source));
        self.roster_len = Some(listed.len());
        let mut templates = Vec::new();
        for (source, entry) in listed {
            let exporter = self.by_source.entry(source).or_insert_with(|| Exporter::new(now));
            if exporter.entry().is_none() {
                templates.extend(exporter.decoder.save().map(|own| (entry.vantage, own)));
            }
            exporter.decoder.set_export(entry.export());
            exporter.standing = Standing::Enrolled(entry.clone());
            for (_, kept) in saved.iter().filter(|(vantage, _)| *vantage == entry.vantage) {
                _ = exporter.decoder.restore(kept);
            }
        }
        templates
    }

    pub fn on_second(&mut self, now: Mono) {
        let lasts =
            if self.strangers() > MOST_STRANGERS / 2 { CROWDED_STRANGERS_LAST } else { STRANGERS_LAST };
        let is_router = |it: &Exporter| matches!(it.standing, Standing::Added | Standing::Enrolled(_));
        let has_left = |_: &Source, it: &mut Exporter| {
            it.entry().is_none()
                && now.since(it.last_heard_at) >= if is_router(it) { STRANGERS_LAST } else { lasts }
        };
        let left = self.by_source.extract_if(.., has_left).filter(|(_, it)| it.exports > 0);
        self.displaced.extend(left.map(|(source, it)| (source, it.last_heard_at)));
        self.displaced.retain(|_, heard_at| now.since(*heard_at) < STRANGERS_LAST);
        let mut total = Carried::default();
        for exporter in self.by_source.values_mut() {
            exporter.on_second(now);
            let Carried { packets, bits } = exporter.entry().map(|_| exporter.rates(now)).unwrap_or_default();
            total = Carried { packets: total.packets + packets, bits: total.bits + bits };
        }
        self.chart.push_back(total);
        self.chart.drain(..self.chart.len().saturating_sub(CHART_SECONDS));
    }

    /// By their numbers.
    pub fn routers(&self) -> Vec<RouterEntry> {
        let mut routers: Vec<_> = self.by_source.values().filter_map(Exporter::entry).cloned().collect();
        routers.sort_by_key(|entry| entry.vantage);
        routers
    }

    /// How many more routers may be added.
    fn room(&self) -> usize {
        let added = self.by_source.values().filter(|it| it.standing == Standing::Added).count();
        self.roster_len.map_or(0, |len| MOST_ROUTERS.saturating_sub(len + added))
    }

    /// The senders to add next, each with the number that it has if it only changes its row. A router that sends IPFIX
    /// beside its sFlow is known by its address alone, so no address has two requests under way.
    pub fn newcomers(&self, most: usize) -> Vec<(Source, Option<VantageId>)> {
        let mut newcomers: Vec<(Source, _)> = Vec::new();
        let waiting = self
            .by_source
            .iter()
            .filter(|(_, it)| it.standing == Standing::Waiting && it.exports >= EXPORTS_TO_ENROL);
        for (&source @ (address, agent), _) in waiting {
            let is_busy = self
                .at(address)
                .any(|(&(_, own), it)| it.standing == Standing::Added && (own.is_none() || agent.is_none()))
                || newcomers.iter().any(|&(other, _)| other == (address, None));
            let agents: Vec<_> = self.at(address).filter_map(|(_, it)| it.entry()).collect();
            let is_covered = agents.iter().any(|entry| entry.agent.is_none());
            let own =
                agents.first().filter(|_| agent.is_none() && agents.len() == 1).map(|entry| entry.vantage);
            if !is_busy && !is_covered && newcomers.len() < most.min(self.room()) {
                newcomers.push((source, own));
            }
        }
        newcomers
    }

    /// What is wrong with its export, and why it is not on the roster.
    pub fn problems_of(&self, exporter: &Exporter, now: Mono) -> Vec<Problem> {
        let mut problems = exporter.problems(now);
        match &exporter.standing {
            Standing::Refused(why) => {
                problems.push(Problem::new("refused", format!("It cannot join the roster: {why}")))
            }
            Standing::Waiting if self.roster_len >= Some(MOST_ROUTERS) => {
                problems.push(Problem::new("full", format!("A trial takes {MOST_ROUTERS} routers at most.")))
            }
            _ => {}
        }
        problems
    }

    fn at(&self, address: IpAddr) -> impl Iterator<Item = (&Source, &Exporter)> {
        self.by_source.range((address, None)..).take_while(move |(source, _)| source.0 == address)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn at(seconds: u64) -> Now {
        Now { wall: Default::default(), mono: Mono(Duration::from_secs(seconds)) }
    }

    /// An sFlow datagram with no sample.
    fn send(table: &mut Table, now: Now, router: u32, number: u32) {
        let bytes: Vec<_> =
            [5, 1, router, 0, number, 1000 * number, 0].into_iter().flat_map(u32::to_be_bytes).collect();
        table.on_datagram(
            now,
            &Heard { exporter: Ipv4Addr::from(router).into(), port: 1, at: now.mono, bytes: &bytes },
        );
    }

    #[test]
    fn forged_sources_take_bounded_room_and_make_no_router_and_keep_no_real_one_out_for_long() {
        let mut table = Table::default();
        table.on_roster(at(0).mono, &[], &[]);
        (1000..100_000).for_each(|forged| send(&mut table, at(1), forged, 1));
        assert_eq!((table.by_source.len(), table.newcomers(16).len()), (MOST_STRANGERS, 0));
        table.on_second(at(3).mono);
        (1..=2).for_each(|number| send(&mut table, at(3), 7, number));
        assert_eq!(table.newcomers(16), [((Ipv4Addr::from(7).into(), Some(Ipv4Addr::from(7).into())), None)]);
    }

    #[test]
    fn a_crowd_of_routers_that_export_seldom_is_taken() {
        let mut table = Table::default();
        table.on_roster(at(0).mono, &[], &[]);
        for number in 1..=2 {
            table.on_second(at(10 * u64::from(number)).mono);
            (1..=200).for_each(|router| send(&mut table, at(10 * u64::from(number)), router, number));
        }
        assert_eq!(table.newcomers(MOST_ROUTERS).len(), 200);
    }

    #[test]
    fn a_full_roster_takes_no_more() {
        let entry =
            |k| RouterEntry { exporter: Some(Ipv4Addr::from(k).into()), ..RouterEntry::new(VantageId(k)) };
        let (mut table, full): (_, Vec<_>) =
            (Table::default(), (1..=MOST_ROUTERS as u32).map(entry).collect());
        (1..=2).for_each(|number| send(&mut table, at(1), 5000, number));
        for (roster, newcomers) in [(&full[..], 0), (&full[1..], 1)] {
            table.on_roster(at(1).mono, &Vec::from_iter(roster), &[]);
            assert_eq!(table.newcomers(16).len(), newcomers);
        }
    }
}
