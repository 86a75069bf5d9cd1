//! What the cells have learned, in the format of 0.5.0.

use std::collections::HashMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_score::Baseline;
use tracing::warn;

use super::Claims;
use crate::daemon::state::Format2;

impl Claims {
    pub fn save(&self, at: UnixMs) -> Format2 {
        let mut saved = Format2 { at, normals: Vec::new(), templates: Vec::new() };
        for cell in &self.cells {
            let state = cell.state.lock();
            saved.normals.push((cell.tag, state.reporter.save()));
            for (&vantage, exporter) in cell.routers.iter().zip(&state.exporters) {
                saved.templates.extend(exporter.router.save().map(|templates| (vantage, templates)));
            }
        }
        saved
    }

    /// Before any traffic.
    pub fn restore(&self, saved: &Format2, now: Now) {
        let away = now.wall.since(saved.at);
        if away > Baseline::SHELF_LIFE {
            for cell in &self.cells {
                saved.normals.iter().for_each(|(_, normals)| cell.state.lock().reporter.recall(normals));
            }
            return warn!("what was saved as normal is hours old, so it is learned afresh");
        }
        for cell in &self.cells {
            let mut state = cell.state.lock();
            state.reporter.on_absence(away);
            let normals = saved.normals.iter().find(|(tag, _)| *tag == cell.tag);
            if let Some(Err(why)) = normals.map(|(_, normals)| state.reporter.restore(now.mono, normals)) {
                warn!("{why}, so they are learned afresh");
            }
        }
        self.restore_templates(&saved.templates);
    }

    pub fn restore_templates(&self, templates: &[(VantageId, Vec<u8>)]) {
        let templates: HashMap<_, _> = templates.iter().cloned().collect();
        for cell in &self.cells {
            for (vantage, exporter) in cell.routers.iter().zip(&mut cell.state.lock().exporters) {
                if let Some(Err(why)) = templates.get(vantage).map(|it| exporter.router.restore(it)) {
                    warn!("vantage {vantage} waits for its router's templates: {why}");
                }
            }
        }
    }
}
