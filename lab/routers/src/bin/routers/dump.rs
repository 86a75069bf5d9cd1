//! A scenario's traffic as files, for tools that replay it. Times count from the start of warm-up.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use floodwatch_routers::SETTLE_S;
use floodwatch_routers::{Event, EventKind, Player, Script};
use floodwatch_synth::Scenario;
use serde_json::{Value, json};

const FIRST_PORT: u16 = 6343;

pub fn write(scenario: &Scenario, script: Arc<Script>, dir: &Path, has_datagrams: bool) -> Result<()> {
    let (carrier, table) = (&script.carrier, &script.carrier.table);
    let end_s = table.warm_up_s + scenario.duration_s + SETTLE_S;
    let collectors: Vec<_> = (0..table.collectors as u16)
        .map(|k| SocketAddr::from((Ipv4Addr::LOCALHOST, FIRST_PORT + k)))
        .collect();
    let net = json!({
        "seed": scenario.seed, "cells": scenario.fleet.regions, "routers": carrier.entrances(0).len(),
        "fleet": carrier.routers.len(), "guards": table.guards, "collectors": table.collectors,
        "liars": table.liars, "tolerate": carrier.tolerance.share,
        "max_liars": carrier.tolerance.most.map_or(-1, i64::from), "warmup": table.warm_up_s, "secs": end_s,
    });
    let events: Vec<_> = script.events.iter().zip(0..).map(|(it, order)| event(&script, it, order)).collect();
    fs::create_dir_all(dir)?;
    fs::write(dir.join("roster.csv"), carrier.roster_csv(&collectors))?;
    fs::write(dir.join("prefixes.csv"), carrier.prefixes_csv())?;
    fs::write(dir.join("truth.json"), serde_json::to_vec_pretty(&json!({"net": net, "events": events}))?)?;
    if !has_datagrams {
        return Ok(());
    }

    let mut out = BufWriter::with_capacity(1 << 20, File::create(dir.join("sflow"))?);
    let (mut player, mut frame) = (Player::whole(script.clone()), Vec::new());
    while player.clock_s() < end_s {
        player.step(|datagram| {
            frame.extend(datagram.at_s.to_le_bytes());
            frame.extend(carrier.routers[datagram.router].vantage.0.to_le_bytes());
            frame.extend((datagram.bytes.len() as u32).to_le_bytes());
            frame.extend(datagram.bytes);
        });
        out.write_all(&frame)?;
        frame.clear();
    }
    Ok(out.flush()?)
}

fn event(script: &Script, event: &Event, order: usize) -> Value {
    let (carrier, attack) = (&script.carrier, event.attack());
    let kind = match event.kind {
        EventKind::Attack(_) => "attack",
        EventKind::Service => "benign",
        EventKind::Reroute => "reroute",
        EventKind::Forgery => "forge",
    };
    let target =
        event.target.unwrap_or(carrier.customers[event.region * carrier.table.customers].prefixes[0]);
    let vectors = attack.map(|attack| &attack.vectors);
    let entrances = attack.map_or(0, |attack| attack.entrances.len());
    json!({
        "kind": kind, "name": format!("{kind} {}", event.label), "order": order, "weight": 1,
        "cell": event.region, "regions": attack.map(|attack| &attack.regions),
        "at": carrier.table.warm_up_s + event.spell.start_s, "for": event.spell.end_s - event.spell.start_s,
        "ramp": event.ramp_s, "dst": target, "victim": target.prefix_len(),
        "vector": vectors.map_or(json!(kind), |vectors| json!(vectors[0])), "vectors": vectors,
        "pps": event.pps, "bps": event.bps, "cell_pps": carrier.region_pps(event.region),
        "share": entrances as f64 / carrier.entrances(event.region).len() as f64, "loss": 0,
        "cell_samples": attack.map_or(0.0, |attack| attack.cell_samples),
        "believed_pps": attack.map_or(0.0, |attack| event.pps * attack.believed),
        "guard_samples": attack.map_or(0.0, |attack| attack.guard_samples),
        "is_plain": attack.is_some_and(|attack| attack.is_plain()),
    })
}
