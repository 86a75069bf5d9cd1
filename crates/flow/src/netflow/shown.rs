//! Whether a zero in a flow record is a fact about its packets.
//!
//! No TCP flags are a null flood, and no ports a later fragment. But many exporters lack those elements, or always
//! leave them zero. So a zero counts only once the exporter has shown that it fills the element in.

use serde::{Deserialize, Serialize};

/// By so many more records with the element filled in than without. Some fill it in only for the few packets
/// that their processor forwards.
const PROOF: u8 = 16;

#[derive(Clone, Copy)]
pub enum Element {
    TcpFlags,
    TcpPorts,
    OtherPorts,
}

/// For IPv4 and for IPv6, which different hardware may export.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Shown([[u8; 3]; 2]);

impl Shown {
    /// Whether the element can be believed in this record.
    #[inline(always)]
    pub fn is_true(&mut self, element: Element, is_v6: bool, is_filled: bool) -> bool {
        let lead = &mut self.0[usize::from(is_v6)][element as usize];
        if *lead < PROOF {
            *lead = if is_filled { *lead + 1 } else { lead.saturating_sub(1) };
        }
        is_filled | (*lead >= PROOF)
    }
}
