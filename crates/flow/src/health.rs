//! What an operator is told about a router's export.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Why a datagram, or a part of it, was not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("not sFlow 5, NetFlow 5 or 9, or IPFIX")]
    UnknownFormat,
    #[error("sFlow version {0}: set the router to version 5")]
    OldSflow(u8),
    #[error("a field is invalid, or runs past the end")]
    Malformed,
    #[error("a copy of a datagram that was counted")]
    Duplicate,
    #[error("more line cards or processes send at once than one router may have")]
    TooManyStreams,
    #[error("records whose template has not come yet")]
    NoTemplate,
    #[error("a template that is invalid, or one more than a router may have")]
    BadTemplate,
}

impl Refused {
    const NAMES: [&str; 7] = [
        "unknown_format",
        "old_sflow",
        "malformed",
        "duplicate",
        "too_many_streams",
        "no_template",
        "bad_template",
    ];

    fn index(self) -> usize {
        match self {
            Self::UnknownFormat => 0,
            Self::OldSflow(_) => 1,
            Self::Malformed => 2,
            Self::Duplicate => 3,
            Self::TooManyStreams => 4,
            Self::NoTemplate => 5,
            Self::BadTemplate => 6,
        }
    }

    /// For a metric's label.
    pub fn name(self) -> &'static str {
        Self::NAMES[self.index()]
    }
}

/// One router's totals since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]

pub struct Counters {
    pub datagrams: u64,
    /// Samples and flow records that were read.
    pub samples: u64,
    /// Samples in datagrams that never came.
    pub lost: u64,
    /// Samples that the router says it had no room for.
    pub dropped: u64,
    /// Samples whose headers gave no destination.
    pub unreadable: u64,
    /// Samples left out for want of a credible sampling rate.
    pub unrated: u64,
    /// Samples left out because the packet was also sampled on its way in.
    pub seen_twice: u64,
    /// Flow records of VRFs that the roster does not list.
    pub other_vrf: u64,
    refused: [u64; Refused::NAMES.len()],
}

impl Counters {
    /// Datagrams that were refused in whole or in part, by [`Refused::name`].
    pub fn refused(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Refused::NAMES.into_iter().zip(self.refused)
    }

    /// Samples that were lost or left out, by reason.
    pub fn missed(&self) -> impl Iterator<Item = (&'static str, u64)> {
        [
            ("lost", self.lost),
            ("dropped", self.dropped),
            ("unreadable", self.unreadable),
            ("unrated", self.unrated),
            ("seen_twice", self.seen_twice),
            ("other_vrf", self.other_vrf),
        ]
        .into_iter()
    }

    pub(crate) fn refuse(&mut self, reason: Refused) {
        self.refused[reason.index()] += 1;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    Sflow,
    Netflow5,
    Netflow9,
    Ipfix,
}

impl Format {
    pub fn name(self) -> &'static str {
        match self {
            Self::Sflow => "sflow",
            Self::Netflow5 => "netflow5",
            Self::Netflow9 => "netflow9",
            Self::Ipfix => "ipfix",
        }
    }
}

/// What a router can see, as measured from its recent export.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Description {
    pub format: Format,
    /// Whether its records come from a flow cache.
    pub is_cached: bool,
    /// It samples one packet in this many.
    pub sampling_rate: u32,
    pub samples_per_second: f64,
    /// How long it holds a sample, however large a flood is.
    pub delay: Duration,
}

impl Description {
    /// The packets a second at which a flood yields `samples` samples here within `time` of its onset.
    /// `None` if the router holds them for longer.
    pub fn smallest_flood_pps(&self, samples: u32, time: Duration) -> Option<f64> {
        let left = time.checked_sub(self.delay).filter(|left| !left.is_zero())?;
        Some(f64::from(samples) * f64::from(self.sampling_rate) / left.as_secs_f64())
    }
}

impl Description {
    pub(crate) fn packets_per_second(self) -> f32 {
        self.samples_per_second as f32 * self.sampling_rate as f32
    }
}
