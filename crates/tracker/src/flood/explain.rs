//! What an open flood is held against, for an operator's question.

use floodwatch_model::explain::{Reason, Trial};
use floodwatch_model::shape::Size;

use super::{Flood, STEADY_MS};
use crate::group::Group;
use crate::report::rate_of;
use crate::routers::Routers;

impl Flood {
    /// None unless that group follows it.
    pub fn explain(&self, group: &Group, routers: &Routers) -> Option<Trial> {
        let facts = &self.facts;
        let account = self.tracks[facts.groups.iter().position(|own| own == group)?].account()?;
        let rows = facts.baseline.rows.iter().filter(|row| group.has(&routers[row.router]));
        let baseline_pps = floodwatch_rule::trim::trimmed(rows.map(|row| row.pps), group.liars(routers));
        let thresholds = facts.thresholds();
        let limit = Size { pps: thresholds.begins_pps, bps: thresholds.begins_pps * facts.packet_bits };
        Some(Trial {
            victim: self.victim().into(),
            shape: facts.shape,
            reflectors: facts.kind.source_ports.iter().copied().take(Trial::MOST_PORTS).collect(),
            window_ms: STEADY_MS as u32,
            with_loudest: false,
            rate: account.last_size().size.sure,
            baseline_pps: (baseline_pps + facts.baseline.shared_pps(group)) as u64,
            limit: Some(rate_of(limit)),
            reason: Reason::Attack { ends_under_pps: thresholds.lasts_pps as u64 },
        })
    }
}
