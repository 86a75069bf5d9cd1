//! What a router's decoders are told from outside.

use std::sync::Arc;

use floodwatch_model::export::ExportSettings;

use crate::headers::TunnelEnds;

pub struct Settings {
    pub tunnels: Arc<TunnelEnds>,
    pub roster: ExportSettings,
}
