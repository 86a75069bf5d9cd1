//! One cell's senders, and what they share: the script, the weather and the liars' plot.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::budget::Budget;

use crate::common::{Common, Datagram, PAST};
use crate::draw::{Purpose, stream};
use crate::feed::Slot;
use crate::layout::{self, Seats};
use crate::liar::{Forgery, Plot};
use crate::script::Script;
use crate::search::Coalition;
use crate::site::Site;
use crate::station::{Scene, Station};
use crate::traffic::{SLOT_MS, Weather};

/// Stands for the time from t0 while t0 is unknown: long before it.
const WARMING_UP_S: f64 = -1e6;

pub(crate) struct Crew {
    stations: Vec<Station>,
    /// The stations that have slots which end in each millisecond of a slot.
    due: [Vec<usize>; SLOT_MS as usize],
    places: HashMap<Sender, usize>,
    /// The cell's judges, as indices into the topology's servers.
    judges: Vec<usize>,
    script: Script,
    weather: Weather,
    forgery: Forgery,
    slot: Slot,
    coalition: Option<Box<Coalition>>,
    is_relayed: bool,
    pub describes_packets: bool,
}

impl Crew {
    /// None if other fleets play the whole cell.
    pub fn new(
        common: &Common,
        site: &Site,
        cell: &Cell,
        wanted: &Range<usize>,
        start: UnixMs,
    ) -> Option<Self> {
        let Common { world, topology, .. } = common;
        let (script, seed) = (world.script(site), world.scenario().seed);
        let is_wanted = |sender: &Seats| wanted.contains(&(site.vantages.start + sender.first(&script)));
        let posts = layout::senders(site, &script).into_iter().filter(is_wanted);
        let stations: Vec<_> = posts.map(|sender| Station::new(common, site, cell, sender, start)).collect();
        let index = |name: &ServerName| topology.servers().iter().position(|server| server.name == *name);
        let due_at = |phase| (0..stations.len()).filter(|&it| stations[it].is_due(phase)).collect();
        let coalition = || {
            let rng = stream(seed, Purpose::Search, [site.vantages.start, 0]);
            let floods = world.scenario().floods.iter().filter(|flood| site.is_hit_by(flood));
            let kinds = floods.map(|flood| flood.kind.into()).collect();
            Box::new(Coalition::new(cell, topology.tolerance(), common.secret.clone(), kinds, rng))
        };
        (!stations.is_empty()).then_some(())?;
        Some(Self {
            due: std::array::from_fn(due_at),
            places: (0..)
                .zip(&stations)
                .flat_map(|(place, it)| it.senders().map(move |it| (it, place)))
                .collect(),
            stations,
            judges: cell.judges.iter().filter_map(index).collect(),
            weather: Weather::new(world.scenario(), site.region),
            forgery: Forgery::new(&mut stream(seed, Purpose::Forgery, [site.vantages.start, 0])),
            slot: Slot::default(),
            coalition: script.has_search().then(coalition),
            is_relayed: layout::is_relayed(site, &script),
            script,
            describes_packets: true,
        })
    }

    pub fn vantage_count(&self) -> usize {
        self.stations.iter().map(Station::vantage_count).sum()
    }

    pub fn retire(&mut self, time: UnixMs, last: VantageId) {
        self.stations.iter_mut().for_each(|station| station.retire(time, last));
    }

    pub fn weigh_apart(&mut self) {
        self.stations.iter_mut().for_each(Station::weigh_apart);
    }

    pub fn end_past(&mut self, time: UnixMs, budget: Budget) {
        self.stations.iter_mut().for_each(|station| station.end_past(time, budget));
    }

    /// Plays the slots that end at `time`. The servers have had the cell's pages for as long as it was `heard`.
    pub fn step(
        &mut self,
        time: UnixMs,
        t0: Option<UnixMs>,
        heard: Duration,
        send: &mut impl FnMut(Datagram<'_>),
    ) {
        let phase = (time.0 % SLOT_MS) as usize;
        let is_plotting = phase == 0 && self.coalition.is_some();
        if self.due[phase].is_empty() && !is_plotting {
            return;
        }
        self.script.cue(t0.map_or(WARMING_UP_S, |t0| (time.0 as i64 - t0.0 as i64) as f64 / 1000.0));
        self.weather.move_to(time);
        let describes_packets = self.describes_packets;
        let are_owners_learning = self.is_relayed && describes_packets && heard < PAST;
        let Self { stations, script, weather, forgery, judges, slot, coalition, .. } = self;
        let goal = script.goal().filter(|_| !script.down);
        let aim = coalition.as_ref().zip(goal).map(|(coalition, goal)| coalition.aim(goal, time));
        let scene = Scene {
            plot: Plot { time, script, judges: judges.len(), aim },
            weather,
            forgery,
            judges,
            describes_packets,
            are_owners_learning,
        };
        for &station in &self.due[phase] {
            stations[station].play(&scene, slot, &mut |datagram| {
                if let Some(coalition) = coalition.as_mut().filter(|_| datagram.server == judges[0]) {
                    coalition.overhear(datagram.sent + datagram.delay, datagram.bytes);
                }
                send(datagram);
            });
        }
        let Some(coalition) = coalition.as_mut().filter(|_| is_plotting) else { return };
        coalition.follow(time);
        let mut liars: Vec<_> =
            stations.iter_mut().filter_map(|it| Some((it.searching_seat(script)?, it))).collect();
        if let Some(aim) = aim {
            let seats: Vec<_> = liars.iter().map(|(seat, _)| *seat).collect();
            for ((end, report), (_, liar)) in coalition.speak(aim, time, &seats).into_iter().zip(&mut liars) {
                liar.say(&scene, end, report, send);
            }
        }
    }

    pub fn on_note(&mut self, time: UnixMs, server: usize, sender: Sender, bytes: &[u8]) {
        if let Some(&station) = self.places.get(&sender)
            && let Some(judge) = self.judges.iter().position(|&it| it == server)
        {
            self.stations[station].on_note(time, judge, bytes);
        }
    }
}
