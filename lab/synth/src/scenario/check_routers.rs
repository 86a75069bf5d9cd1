//! The checks of the tables that go with `[routers]`.

use std::ops::RangeInclusive;

use ipnet::IpNet;

use super::check::{Checked, SHARE, SPAN_S, Table, each};
use super::{Attack, Change, Mix, Routers, Scenario};

const GBPS: RangeInclusive<f64> = 1e-6..=10_000.0;
/// Each customer has a /16 of 10.0.0.0/8.
const MAX_CUSTOMERS: usize = 256;
/// Each router has an address in 127.1.0.0/16.
const MAX_ROUTERS: usize = 60_000;
const MAX_EVENTS: usize = 100_000;

pub(super) fn check(scenario: &Scenario) -> Checked {
    let (top, fleet, until_s) = (Table::named(""), &scenario.fleet, scenario.duration_s);
    let Some(routers) = &scenario.routers else {
        let tables = [
            ("attack", scenario.attacks.is_empty()),
            ("service", scenario.services.is_empty()),
            ("reroute", scenario.reroutes.is_empty()),
            ("forgery", scenario.forgeries.is_empty()),
            ("mix", scenario.mix == Mix::default()),
        ];
        return tables
            .into_iter()
            .try_for_each(|(key, none)| top.require(none, key, "needs a [routers] table"));
    };
    let tables = [
        ("flood", scenario.floods.is_empty(), "[[attack]]"),
        ("surge", scenario.surges.is_empty(), "[[service]]"),
        ("liars", scenario.liars.is_empty(), "liars in [routers]"),
        ("traffic", scenario.traffic == Default::default(), "the keys of [routers]"),
    ];
    for (key, none, other) in tables {
        top.require(none, key, format_args!("does not go with [routers]: use {other}"))?;
    }
    check_table(routers, scenario)?;
    check_mix(&scenario.mix)?;
    each("attack", &scenario.attacks, |at, attack| check_attack(at, attack, scenario))?;
    each("service", &scenario.services, |at, service| {
        at.regions(&service.regions, fleet)?;
        at.schedule(service.schedule(until_s))?;
        at.within("ramp_s", service.ramp_s, SPAN_S)?;
        service.gbps.map_or(Ok(()), |gbps| at.within("gbps", gbps, GBPS))?;
        let fits = service.host.is_none() || service.change == Change::Start;
        at.require(fits, "host", "goes only with change = \"start\"")?;
        check_address(at, "host", service.host, scenario)
    })?;
    each("reroute", &scenario.reroutes, |at, reroute| {
        at.regions(&reroute.regions, fleet)?;
        at.schedule(reroute.schedule(until_s))?;
        at.within("fraction", reroute.fraction, 0.0..=0.5)?;
        at.within("part", reroute.part, SHARE)
    })?;
    each("forgery", &scenario.forgeries, |at, forgery| {
        at.regions(&forgery.regions, fleet)?;
        at.schedule(forgery.schedule(until_s))?;
        at.within("gbps", forgery.gbps, GBPS)?;
        check_address(at, "victim", forgery.victim, scenario)
    })
}

fn check_table(routers: &Routers, scenario: &Scenario) -> Checked {
    let (at, fleet) = (Table::named("routers"), &scenario.fleet);
    at.within("median_gbps", routers.median_gbps, 0.001..=10_000.0)?;
    at.within("size_sigma", routers.size_sigma, 0.0..=3.0)?;
    at.within("roughness", routers.roughness, 0.0..=0.5)?;
    at.within("elephants_per_s", routers.elephants_per_s, 0.0..=10.0)?;
    at.within("busy_hosts", routers.busy_hosts, 0..=1000)?;
    at.within("samples_per_s", routers.samples_per_s, 1.0..=100_000.0)?;
    at.within("sampling", routers.sampling.unwrap_or(64), 64..=1 << 20)?;
    at.within("limit", routers.limit, 10.0..=1e6)?;
    at.within("flush_ms", routers.flush_ms, 0.0..=10_000.0)?;
    at.require(!routers.formats.is_empty(), "formats", "is empty: list at least one")?;
    at.within("timeout_s", routers.timeout_s, 1.0..=300.0)?;
    routers.timeouts_s.iter().try_for_each(|&timeout_s| at.within("timeouts_s", timeout_s, 1.0..=300.0))?;
    at.within("customers", routers.customers, 1..=MAX_CUSTOMERS / fleet.regions)?;
    at.within("guards", routers.guards, 0..=64)?;
    at.within("standby", routers.standby, 0..=routers.guards.saturating_sub(1))?;
    at.within("guard_skew", routers.guard_skew, 0.0..=3.0)?;
    at.within("liars", routers.liars, 0.0..=0.5)?;
    at.within("collectors", routers.collectors, 1..=2 * fleet.regions)?;
    at.within("warm_up_s", routers.warm_up_s, 0.0..=86_400.0)?;
    let guards = fleet.regions * routers.customers * routers.guards;
    Table::named("fleet").within("vantages", fleet.vantages, 1..=MAX_ROUTERS - guards)
}

fn check_mix(mix: &Mix) -> Checked {
    let at = Table::named("mix");
    at.within("attacks", mix.attacks, 0..=MAX_EVENTS)?;
    at.within("services", mix.services, 0..=MAX_EVENTS)?;
    at.within("reroutes", mix.reroutes, 0..=1000)?;
    at.within("forgeries", mix.forgeries, 0..=MAX_EVENTS)?;
    at.within("gbps", mix.gbps[1], GBPS)?;
    at.within("gbps", mix.gbps[0], *GBPS.start()..=mix.gbps[1])?;
    at.within("for_s", mix.for_s, 1.0..=3600.0)
}

fn check_attack(at: Table, attack: &Attack, scenario: &Scenario) -> Checked {
    at.regions(&attack.regions, &scenario.fleet)?;
    at.schedule(attack.schedule(scenario.duration_s))?;
    at.within("ramp_s", attack.ramp_s, SPAN_S)?;
    at.within("within_ms", attack.within_ms.unwrap_or(0.0), 0.0..=3_600_000.0)?;
    at.require(!attack.vectors.is_empty(), "vectors", "is empty: list at least one")?;
    at.within("gbps", attack.gbps, GBPS)?;
    check_address(at, "victim", attack.victim, scenario)?;
    let length = attack.prefix_len.unwrap_or(32);
    let fix = format_args!("is {length}: use 16 to 32, or 48 to 128 for IPv6");
    at.require(matches!(length, 16..=32 | 48..=128), "prefix_len", fix)?;
    let is_drawn = attack.prefix_len.is_some() || attack.victims > 1 || attack.hop_s.is_some();
    let ways = [attack.victim.is_some(), attack.busy.is_some(), is_drawn];
    let fix = "has two ways to choose its victim: use victim, or busy, or prefix_len, victims and hop_s";
    at.require(ways.into_iter().filter(|&way| way).count() <= 1, "victim", fix)?;
    at.within("victims", attack.victims, 1..=10_000)?;
    let for_s = attack.for_s.min(scenario.duration_s);
    let step_s = (for_s / 1000.0).max(0.01)..=*SPAN_S.end();
    attack.hop_s.map_or(Ok(()), |hop_s| at.within("hop_s", hop_s, step_s.clone()))?;
    attack.pulse_s.iter().flatten().try_for_each(|&pulse_s| at.within("pulse_s", pulse_s, step_s.clone()))?;
    let floods =
        f64::from(attack.victims) * f64::from(attack.repeat) * attack.hop_s.map_or(1.0, |s| for_s / s);
    at.require(floods <= MAX_EVENTS as f64, "victims", format_args!("makes over {MAX_EVENTS} floods"))?;
    at.within("entrances", attack.entrances.unwrap_or(1), 1..=scenario.fleet.vantages)?;
    at.within("skew", attack.skew, 0.0..=5.0)?;
    if let Some([least, most]) = attack.packet_bytes {
        at.within("packet_bytes", most, 28..=9000)?;
        at.within("packet_bytes", least, 28..=most)?;
    }
    at.within("sources", attack.sources.unwrap_or(1), 1..=u32::MAX)?;
    at.within("loss", attack.loss, SHARE)?;
    at.delay(attack.delay_ms)?;
    at.within("scrubbed_after_s", attack.scrubbed_after_s.unwrap_or(0.0), SPAN_S)?;
    at.within("discarded_after_s", attack.discarded_after_s.unwrap_or(0.0), SPAN_S)
}

fn check_address(at: Table, key: &'static str, net: Option<IpNet>, scenario: &Scenario) -> Checked {
    let Some(net) = net else { return Ok(()) };
    at.require(net == net.trunc(), key, format_args!("has host bits set: write {}", net.trunc()))?;
    let customers = scenario.fleet.regions * scenario.routers.as_ref().map_or(0, |routers| routers.customers);
    let is_ours = (0..customers).flat_map(super::customer_prefixes).any(|prefix| prefix.contains(&net));
    let fix = format_args!("is {net}: use addresses from 10.0.0.0/16 to 10.{}.0.0/16", customers - 1);
    at.require(is_ours, key, fix)
}
