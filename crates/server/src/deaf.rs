//! Says when this server hears nothing from a cell that it judges. While another judge hears it, no status
//! shows that.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use floodwatch_model::link::Abstention;
use floodwatch_model::names::CellName;
use floodwatch_model::view::CellView;
use tracing::{info, warn};

/// Longer than a restart of a collector takes.
const FIRST_AFTER: Duration = Duration::from_secs(10);
const AGAIN_EVERY: Duration = Duration::from_secs(600);

/// For each cell that is unheard: when to say so next, and whether that has been said.
#[derive(Default)]
pub struct DeafCells(HashMap<CellName, (Instant, bool)>);

impl DeafCells {
    /// Returns whether the cell has been unheard for long enough to say so.
    pub fn on_view(&mut self, now: Instant, view: &CellView) -> bool {
        let CellView { cell, roster, silent, late, abstaining, .. } = view;
        // Those that abstain count as silent, though their exports may arrive.
        let is_exporting = abstaining.as_ref().is_some_and(|it| it.why != Abstention::NoSamples);
        if silent + late < *roster || is_exporting {
            if let Some((_, true)) = self.0.remove(cell) {
                info!("this server hears cell {cell} again");
            }
            return false;
        }
        let (due, is_said) = self.0.entry(cell.clone()).or_insert((now + FIRST_AFTER, false));
        if now >= *due {
            warn!(
                "this server judges cell {cell}, but hears none of its {roster} vantages in time ({late} are late): \
                 check that its collectors run, and can reach this server's reports port"
            );
            (*due, *is_said) = (now + AGAIN_EVERY, true);
        }
        *is_said
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::names::VantageId;
    use floodwatch_model::view::Abstaining;

    use super::*;

    #[test]
    fn a_cell_whose_vantages_abstain_is_heard_unless_they_send_nothing() {
        let silent = r#"{"region": "r0", "cell": "c0", "roster": 4, "calm": 0, "anomalous": 0, "late": 0, "silent": 4,
            "witnesses": 0, "witnesses_needed": 2, "clear_quorum": 3, "distance": 0, "suspect_count": 0, "suspects": []}"#;
        let silent: CellView = serde_json::from_str(silent).unwrap();
        let with = |why| CellView {
            abstaining: Some(Abstaining { why, count: 4, vantage: VantageId(1) }),
            ..silent.clone()
        };
        for (view, is_deaf) in
            [(with(Abstention::Slow), false), (with(Abstention::NoSamples), true), (silent.clone(), true)]
        {
            let (mut cells, now) = (DeafCells::default(), Instant::now());
            cells.on_view(now, &view);
            assert_eq!(cells.on_view(now + FIRST_AFTER, &view), is_deaf);
        }
    }
}
