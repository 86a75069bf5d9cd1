//! A scene: routers, their traffic, and what fails.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_routers::traffic::Traffic;
use floodwatch_routers::{BackOff, Carrier, Player, SETTLE_S, Script};
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::{Format, Routers};

use crate::cluster::Tape;
use crate::spans::Span;
use crate::{Change, Cluster, Deployment, Fault, Layout, Lockstep, Outcome, Plot};

/// By this second of a [`Scene::new`], every baseline is warm.
pub const WARM: f64 = 30.0;

/// Eight like routers, each with 100 calm samples a second, and nothing that stands out.
const PLAIN: &str = "
seed = 1
duration_s = 1
fleet = { regions = 1, vantages = 8, max_liars = 1 }

[routers]
median_gbps = 0.7
size_sigma = 0
elephants_per_s = 0
busy_hosts = 0
sampling = 1024
limit = 1e6
flush_ms = 20
customers = 1
warm_up_s = 0
";

#[derive(Clone, Debug)]
pub struct Scene {
    scenario: Scenario,
    until_s: f64,
    traffic: Vec<Traffic>,
    settings: Vec<(Range<usize>, Setting)>,
    /// None keeps the scenario's own, here and for the listings.
    layout: Option<Layout>,
    listings: Option<Vec<Listing>>,
    pages_per_router_s: Option<f64>,
    shards: usize,
    lockstep: Option<Lockstep>,
    plot: Plot,
    checked_every: u32,
}

/// How some routers differ from the rest.
#[derive(Clone, Copy, Debug)]
enum Setting {
    Export { format: Format, timeout_s: f64 },
    InactiveTimeout(f64),
    Sampling(u32),
    BackOff(BackOff),
    NoFlags,
    Lying,
}

impl Scene {
    /// One cell of eight sFlow routers, numbered from 0, which sample 1 in 1,024 and of which one may lie. Twin
    /// collectors hear them, and report to three servers. No prefix is listed, so all are protected. The calm
    /// traffic goes to 10.0.0.0/16 and 2001:db8::/40, and thinly to the addresses from 11.0.0.0 on.
    pub fn new(until_s: f64) -> Self {
        let scenario = Scenario { duration_s: until_s, ..Scenario::parse(PLAIN).expect("a valid scenario") };
        let scene = Self::of(scenario).expect("it has routers, and no fault");
        Self { until_s, layout: Some(Layout::Twins), listings: Some(Vec::new()), ..scene }.seed(1)
    }

    /// A scenario's carrier and traffic, and then calm for as long as its last attacks take to end.
    pub fn of(scenario: Scenario) -> Result<Self> {
        ensure!(
            scenario.faults.is_empty() && scenario.junk.is_empty(),
            "only a drill plays [[fault]] and [[junk]]"
        );
        let carrier = Carrier::new(&scenario).ok_or_else(|| anyhow::anyhow!("it has no [routers]"))?;
        Ok(Self {
            until_s: scenario.duration_s + SETTLE_S + 3.0 * carrier.cache_s(),
            scenario,
            traffic: Vec::new(),
            settings: Vec::new(),
            layout: None,
            listings: None,
            pages_per_router_s: None,
            shards: 1,
            lockstep: None,
            plot: Plot::default(),
            checked_every: 1,
        })
    }

    /// `RIG_DRAW=N` gives every scene another seed for each N, to find the tests that pass by luck.
    pub fn seed(self, seed: u64) -> Self {
        let draw = std::env::var("RIG_DRAW").map_or(0, |it| it.parse::<u64>().expect("RIG_DRAW is a number"));
        self.scenario(|scenario| scenario.seed = seed.wrapping_add(draw << 32))
    }

    pub fn routers(self, count: usize) -> Self {
        self.scenario(|scenario| scenario.fleet.vantages = count)
    }

    /// One server makes a long scene about twice as fast.
    pub fn servers(self, count: usize) -> Self {
        self.scenario(|scenario| scenario.fleet.servers = count)
    }

    /// Sets f, which is also at most a quarter of a group.
    pub fn tolerating(self, liars: u32) -> Self {
        self.scenario(|scenario| scenario.fleet.max_liars = Some(liars))
    }

    /// Changes any key of the scenario.
    pub fn scenario(mut self, change: impl FnOnce(&mut Scenario)) -> Self {
        change(&mut self.scenario);
        self
    }

    /// Changes any key of the scenario's `[routers]`, such as `guards`, `busy_hosts` or `flush_ms`.
    pub fn carrier(self, change: impl FnOnce(&mut Routers)) -> Self {
        self.scenario(|scenario| change(scenario.routers.get_or_insert_default()))
    }

    /// These routers sample one packet in `sampling`. Their load stays the same.
    pub fn sampling(self, routers: Range<usize>, sampling: u32) -> Self {
        self.set(routers, Setting::Sampling(sampling))
    }

    /// These routers export in `format`. If that has a flow cache, `timeout_s` is its active timeout.
    pub fn exporting(self, routers: Range<usize>, format: Format, timeout_s: f64) -> Self {
        self.set(routers, Setting::Export { format, timeout_s })
    }

    /// These routers' caches export a flow that has been idle for so long. That is 15 s otherwise.
    pub fn inactive_timeout(self, routers: Range<usize>, timeout_s: f64) -> Self {
        self.set(routers, Setting::InactiveTimeout(timeout_s))
    }

    /// From that time on, these routers sample so many times more coarsely.
    pub fn backing_off(self, routers: Range<usize>, from_s: f64, times: u32) -> Self {
        self.set(routers, Setting::BackOff(BackOff { from_s, times }))
    }

    /// These routers export no TCP flags.
    pub fn without_flags(self, routers: Range<usize>) -> Self {
        self.set(routers, Setting::NoFlags)
    }

    /// These routers leave out every real flood that [`Self::with`] adds.
    pub fn hiding(self, routers: Range<usize>) -> Self {
        self.set(routers, Setting::Lying)
    }

    fn set(mut self, routers: Range<usize>, setting: Setting) -> Self {
        self.settings.push((routers, setting));
        self
    }

    pub fn layout(self, layout: Layout) -> Self {
        Self { layout: Some(layout), ..self }
    }

    /// As in [`Deployment::pages_per_router_s`].
    pub fn budget(self, pages_per_router_s: Option<f64>) -> Self {
        Self { pages_per_router_s, ..self }
    }

    /// As in [`Deployment::shards`].
    pub fn shards(self, shards: usize) -> Self {
        Self { shards, ..self }
    }

    /// It also takes the delay out of the network, and the limit off the senders' budget.
    pub(crate) fn in_lockstep(self, lockstep: Lockstep) -> Self {
        Self { lockstep: Some(lockstep), ..self }.budget(Some(400.0)).scenario(|it| it.network.rtt_ms = 0.0)
    }

    pub fn listing(self, listings: impl IntoIterator<Item = Listing>) -> Self {
        Self { listings: Some(listings.into_iter().collect()), ..self }
    }

    pub fn with(self, traffic: Traffic) -> Self {
        self.with_all([traffic])
    }

    pub fn with_all(mut self, traffic: impl IntoIterator<Item = Traffic>) -> Self {
        self.traffic.extend(traffic);
        self
    }

    /// No fault changes the datagrams that the routers make.
    pub fn fault(mut self, seconds: Span, fault: Fault) -> Self {
        self.plot.faults.push((seconds, fault));
        self
    }

    pub fn change(mut self, at_s: f64, change: Change) -> Self {
        self.plot.changes.push((at_s, change));
        self
    }

    /// The cores' invariants are asserted after every step of 5 ms. That walks all their state, so a long or
    /// large scene may do it only after every so many.
    pub fn checked_every(self, steps: u32) -> Self {
        Self { checked_every: steps, ..self }
    }

    pub fn run(&self) -> Outcome {
        self.run_variants(vec![self.plot.clone()]).remove(0)
    }

    /// Gives the same datagrams to several clusters, each with its own plot in place of the scene's.
    pub fn run_variants(&self, variants: Vec<Plot>) -> Vec<Outcome> {
        self.play(variants, false).into_iter().map(|(outcome, _)| outcome).collect()
    }

    /// With no plot. It also gives all that the servers were sent.
    pub(crate) fn run_taped(&self) -> (Outcome, Tape) {
        let (outcome, tape) = self.play(vec![Plot::default()], true).remove(0);
        (outcome, tape.expect("it was taped"))
    }

    fn play(&self, variants: Vec<Plot>, is_taped: bool) -> Vec<(Outcome, Option<Tape>)> {
        let script = Arc::new(self.script());
        let (deployment, seed) = (self.deployment(&script.carrier), self.scenario.seed);
        let warm_up_s = script.carrier.table.warm_up_s;
        let cluster =
            |plot| Cluster::new(deployment.clone(), plot, warm_up_s, seed).checked_every(self.checked_every);
        let mut clusters: Vec<_> = variants.iter().cloned().map(cluster).collect();
        clusters[0].tape = is_taped.then(|| Tape::new(deployment, seed));
        let mut player = Player::whole(script.clone());
        while player.clock_s() < warm_up_s + self.until_s {
            player.step(|it| {
                clusters.iter_mut().for_each(|cluster| cluster.on_datagram(it.at_s, it.router, it.bytes))
            });
            clusters.iter_mut().for_each(|cluster| cluster.advance(player.clock_s()));
        }
        let outcome = |(mut cluster, plot): (Cluster, _)| {
            let (tape, (history, work)) = (cluster.tape.take(), cluster.finish());
            let layout = self.layout.map_or(String::new(), |layout| format!("{layout:?}, "));
            let title = format!("{layout}seed {}", self.scenario.seed);
            (Outcome { title, script: script.clone(), plot, history, work }, tape)
        };
        clusters.into_iter().zip(variants).map(outcome).collect()
    }

    pub(crate) fn script(&self) -> Script {
        Script::with(&self.scenario, self.build_carrier(), &self.traffic)
    }

    fn build_carrier(&self) -> Carrier {
        let mut carrier = Carrier::new(&self.scenario).expect("a scene has routers");
        for (routers, setting) in &self.settings {
            for router in &mut carrier.routers[routers.clone()] {
                match *setting {
                    Setting::Export { format, timeout_s } => {
                        (router.format, router.timeout_s) = (format, timeout_s)
                    }
                    Setting::Sampling(sampling) => router.sampling = sampling,
                    Setting::InactiveTimeout(timeout_s) => router.inactive_timeout_s = timeout_s,
                    Setting::BackOff(back_off) => router.back_off = Some(back_off),
                    Setting::NoFlags => router.lacks_flags = true,
                    Setting::Lying => router.lies = true,
                }
            }
        }
        carrier
    }

    fn deployment(&self, carrier: &Carrier) -> Deployment {
        let mut deployment = Deployment {
            pages_per_router_s: self.pages_per_router_s,
            lockstep: self.lockstep,
            shards: self.shards,
            ..Deployment::of(&self.scenario, carrier)
        };
        if let Some(layout) = self.layout {
            deployment.lay_out(layout);
        }
        if let Some(listings) = self.listings.clone() {
            deployment.prefixes = PrefixList::new(listings).expect("a valid prefix list").into();
        }
        deployment
    }
}
