//! Checks that several of the file's tables share.

use std::time::Duration;

use anyhow::{Result, ensure};
use ipnet::IpNet;

pub const MONTH_S: f64 = 30.0 * 86_400.0;

pub fn seconds(key: &str, value: f64, least: f64, most: f64) -> Result<Duration> {
    ensure!((least..=most).contains(&value), "{key} must be from {least} to {most}");
    Ok(Duration::from_secs_f64(value))
}

pub fn hold(value: f64) -> Result<Duration> {
    seconds("hold_s", value, 0.0, MONTH_S)
}

pub fn check_prefixes(key: &str, prefixes: &[IpNet]) -> Result<()> {
    for prefix in prefixes {
        ensure!(*prefix == prefix.trunc(), "{key} holds {prefix}: did you mean {}?", prefix.trunc());
    }
    Ok(())
}
