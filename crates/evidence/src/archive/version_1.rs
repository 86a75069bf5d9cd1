//! The body of a profile's file of version 1. Its headers, parts and series are copies, so that the present ones may change.
//!
//! It does not say whose its traffic is. So its headers may be to any address, and no step of the customer's own is known.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::Deserialize;

use crate::header::{Fragment, Header};
use crate::profile::{Part, Profile, RouterSet, Side};
use crate::series::{FloodSeries, Series, Step};

#[derive(Deserialize)]
pub(super) struct Body {
    victim_length: u8,
    /// Each has its rank, its period and its headers.
    parts: BTreeMap<RouterSet, (u16, Period, Vec<OldHeader>)>,
    interface_names: BTreeMap<(VantageId, u32), String>,
    series: BTreeMap<(RouterSet, Side), OldSeries>,
}

#[derive(Deserialize)]
struct OldHeader {
    at_ms: UnixMs,
    weight: f32,
    vantage: VantageId,
    ifindex: u32,
    source: IpAddr,
    asn: u32,
    destination: IpAddr,
    protocol: u8,
    source_port: u16,
    destination_port: u16,
    length: u16,
    tcp_flags: Option<u8>,
    fragment: Option<Fragment>,
    is_discarded: Option<bool>,
    is_merged: bool,
}

#[derive(Deserialize)]
struct OldSeries {
    step_s: u32,
    steps: Vec<Option<Step>>,
    has_marks: bool,
}

impl From<Body> for Profile {
    fn from(Body { victim_length, parts, interface_names, series }: Body) -> Self {
        let part = |(set, (rank, period, headers)): (_, (_, _, Vec<OldHeader>))| {
            (set, Part { rank, period, headers: headers.into_iter().map(Header::from).collect() })
        };
        let flood = |(key, OldSeries { step_s, steps, has_marks })| {
            let own = Some(Series { step_s, steps: Vec::new(), has_marks });
            (key, FloodSeries { all: Series { step_s, steps, has_marks }, own })
        };
        Self {
            victim_length,
            destinations: vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())],
            parts: parts.into_iter().map(part).collect(),
            interface_names,
            series: series.into_iter().map(flood).collect(),
        }
    }
}

impl From<OldHeader> for Header {
    fn from(old: OldHeader) -> Self {
        Self {
            at_ms: old.at_ms,
            weight: old.weight,
            vantage: old.vantage,
            ifindex: old.ifindex,
            source: old.source,
            asn: old.asn,
            destination: old.destination,
            protocol: old.protocol,
            source_port: old.source_port,
            destination_port: old.destination_port,
            length: old.length,
            tcp_flags: old.tcp_flags,
            fragment: old.fragment,
            is_discarded: old.is_discarded,
            is_merged: old.is_merged,
            // The first fragment of a protocol with no ports was filed as a later one.
            guesses: Sample::UNSURE_PORTS
                * u8::from(old.fragment.is_some() && !matches!(old.protocol, Sample::TCP | Sample::UDP)),
            samples: 1,
        }
    }
}
