//! Says why an address is a victim, or is none.
//!
//! It does not run the detector again. It reports what that has found, and otherwise the first of the detector's
//! conditions that the address's traffic fails.

use std::cmp::Reverse;
use std::net::IpAddr;

use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::groups::{Limits, PrefixList};
use floodwatch_model::shape::{Class, Size};
use floodwatch_model::traffic::{AddressFinding, Explanation, PacketKind};
use floodwatch_rule::tiers;
use floodwatch_tracker::RISE;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::survey::Survey;
use crate::wire::Subject;

/// What one zone knows of an address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddressFacts {
    address: IpAddr,
    is_protected: bool,
    prefix: Option<IpNet>,
    customer: Option<String>,
    limits: Limits,
    survey: Survey,
    pub attacks: Vec<AttackId>,
    pub is_unconfirmed: bool,
}

impl AddressFacts {
    pub fn new(address: IpAddr, prefixes: &PrefixList, survey: Survey) -> Self {
        let row = prefixes.longest(address.into());
        Self {
            address,
            is_protected: row.is_some() || prefixes.is_empty(),
            prefix: row.map(|row| row.net),
            customer: row.and_then(|row| row.customer.as_deref()).map(String::from),
            limits: row.map(|row| row.limits).unwrap_or_default(),
            survey,
            attacks: Vec::new(),
            is_unconfirmed: false,
        }
    }

    /// Adds another zone's.
    pub fn add(&mut self, mut other: Self) {
        if !self.is_protected {
            std::mem::swap(self, &mut other);
        }
        self.survey.add(other.survey);
        self.attacks.extend(other.attacks);
        self.is_unconfirmed |= other.is_unconfirmed;
    }

    pub fn explain(self) -> Explanation {
        let rate = |Size { pps, bps }| Rate { pps: pps as u64, bps: bps as u64 };
        let [floor, ceiling] =
            [tiers::floor, tiers::ceiling].map(|limit| rate(limit(self.address.into(), &self.limits)));
        let kinds = self.kinds();
        let finding = self.finding(&kinds, floor);
        Explanation {
            address: self.address,
            prefix: self.prefix,
            finding,
            reason: reason(finding).into(),
            pps: kinds.iter().map(|kind| kind.pps).fold(0, u64::saturating_add),
            bps: kinds.iter().map(|kind| kind.bps).fold(0, u64::saturating_add),
            baseline_pps: kinds.iter().filter_map(|kind| kind.baseline_pps).reduce(u64::saturating_add),
            floor,
            ceiling,
            routers: self.survey.rows.iter().filter(|row| matches!(row.0, Subject::Router(_))).count(),
            kinds,
            missing_routers: self.survey.missing_routers,
            customer: self.customer,
            attacks: self.attacks,
        }
    }

    fn kinds(&self) -> Vec<PacketKind> {
        let rows = &self.survey.rows;
        let rate =
            |subject| rows.iter().find(|row| row.0 == subject).map(|row| row.2.rate()).unwrap_or_default();
        let has_baseline = rows.iter().any(|row| matches!(row.0, Subject::Baseline(_)));
        let mut kinds = Vec::from(Class::ALL.map(|class| {
            let Rate { pps, bps } = rate(Subject::Class(class));
            let baseline_pps = has_baseline.then(|| rate(Subject::Baseline(class)).pps);
            PacketKind { kind: name(class).into(), pps, bps, baseline_pps }
        }));
        kinds.retain(|kind| kind.pps > 0 || kind.baseline_pps > Some(0));
        kinds.sort_by_key(|kind| Reverse(kind.pps));
        kinds
    }

    fn finding(&self, kinds: &[PacketKind], floor: Rate) -> AddressFinding {
        let reaches_floor = |kinds: &mut dyn Iterator<Item = &PacketKind>| {
            let (pps, bps) =
                kinds.fold((0.0, 0.0), |(pps, bps), it| (pps + it.pps as f64, bps + it.bps as f64));
            pps >= floor.pps as f64 || bps >= floor.bps as f64
        };
        let has_risen = |kind: &&PacketKind| kind.pps as f32 >= RISE * kind.baseline_pps.unwrap_or(0) as f32;
        let findings = [
            (!self.attacks.is_empty(), AddressFinding::Attack),
            (!self.is_protected, AddressFinding::Unlisted),
            (self.limits.is_exempt, AddressFinding::Exempt),
            (self.is_unconfirmed, AddressFinding::Unconfirmed),
            (kinds.iter().all(|kind| kind.pps == 0), AddressFinding::NoTraffic),
            (!reaches_floor(&mut kinds.iter()), AddressFinding::BelowFloor),
            (!reaches_floor(&mut kinds.iter().filter(has_risen)), AddressFinding::WithinBaseline),
        ];
        findings
            .into_iter()
            .find(|(holds, _)| *holds)
            .map_or(AddressFinding::NoFloodShape, |(_, finding)| finding)
    }
}

fn reason(finding: AddressFinding) -> &'static str {
    match finding {
        AddressFinding::Attack => "The address is under attack.",
        AddressFinding::Unlisted => "No prefix in the list holds the address, so no flood on it is reported.",
        AddressFinding::Exempt => "The address's prefix is exempt, so no flood on it is reported.",
        AddressFinding::Unconfirmed => {
            "The address has a flood, but too few routers show it to rule out a lie."
        }
        AddressFinding::NoTraffic => {
            "No router has sampled a packet for the address in the last few seconds."
        }
        AddressFinding::BelowFloor => "The address's traffic is below its floor, so it is no attack.",
        AddressFinding::WithinBaseline => {
            "The address's traffic is usual for it. An attack needs a kind of packet at three times its baseline, \
             and above the floor."
        }
        AddressFinding::NoFloodShape => {
            "The address's traffic has risen above its floor, but its samples do not show a flood so far: the mix of \
             packets, or the small number of sources, fits a service. Such traffic is an attack only above the ceiling."
        }
    }
}

fn name(class: Class) -> &'static str {
    match class {
        Class::Syn => "tcp-syn",
        Class::SynAck => "tcp-syn-ack",
        Class::Rst => "tcp-rst",
        Class::OddFlags => "tcp-odd-flags",
        Class::Ack => "tcp-ack",
        Class::Bulk => "tcp-upload",
        Class::Request => "tcp-request",
        Class::Download => "tcp-download",
        Class::Quic => "quic-download",
        Class::Amplified => "udp-amplified",
        Class::Head => "first-fragment",
        Class::Tail => "later-fragment",
        Class::Service => "udp-service",
        Class::Udp => "udp",
        Class::Icmp => "icmp",
        Class::Gre => "gre",
        Class::Other => "other",
    }
}
