//! Fills a stopped server's record of traffic to its bound, for timing queries and measuring the disk.
//!
//! `cargo run --release -p floodwatch-evidence --example traffic_preload DATA_DIR 20000` makes up the customers `c0` to `c19999`.

use std::time::SystemTime;

use anyhow::Context;
use floodwatch_evidence::profile::Side;
use floodwatch_evidence::traffic::store::{Store, TIERS};
use floodwatch_evidence::traffic::{Account, Load, Row, STEP_MS};
use floodwatch_model::time::UnixMs;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let store = Store::open(arguments.next().context("give a data folder")?.as_ref());
    let customers: u32 = arguments.next().context("give the number of customers")?.parse()?;
    let load = |k: u32| {
        (Account::of(&format!("c{k}")), Load::new(Side::Entering, 1e6, 8e9) * (k as f32 + 1.0).recip())
    };
    let mut usual = Vec::from_iter((0..customers).map(load));
    let mut all = Load::default();
    usual.iter().for_each(|&(_, load)| all += load);
    usual.push((Account::ALL, all));
    usual.sort_unstable_by_key(|&(account, _)| account);
    let now = UnixMs::from(SystemTime::now());
    for (step_ms, kept) in TIERS {
        let steps = (step_ms / STEP_MS) as u32;
        for number in now.0 / step_ms - kept..now.0 / step_ms {
            let wave = 1.0 + 0.3 * ((number % 1000) as f32 / 20.0).sin();
            let loads = usual.iter().map(|&(account, load)| (account, load * wave)).collect();
            store.save(step_ms, number, &Row { steps, rank: steps.into(), loads })?;
        }
    }
    Ok(())
}
