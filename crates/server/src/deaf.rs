//! Says when this server hears nothing from a cell that it judges. While another judge hears it, no status
//! shows that.

use std::collections::HashMap;
use std::time::{Duration, Instant};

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
    pub fn on_view(&mut self, now: Instant, CellView { cell, roster, silent, late, .. }: &CellView) -> bool {
        if silent + late < *roster {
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
