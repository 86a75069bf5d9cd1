//! The way back to each collector that sends runs, and which of their batches the ledger holds.

use std::collections::HashMap;
use std::sync::Arc;

use floodwatch_judge::{Reply, Verified};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::Owner;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{self, Kind};
use floodwatch_node::HeldBatches;
use floodwatch_udp::{Origin, Port};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Owners {
    pub held: Mutex<Arc<HeldBatches>>,
    replies: Mutex<HashMap<(RegionName, Owner), (Origin, Reply)>>,
}

impl Owners {
    pub fn on_page(&self, region: &RegionName, page: &Verified, origin: Origin) {
        if let Sender::Collector(id) = page.sender() {
            self.replies.lock().insert((region.clone(), Owner::Collector(id)), (origin, page.reply()));
        }
    }

    /// A receipt goes back the way that its owner's last page came. Returns whether it left.
    pub fn send(&self, port: &Port, page: &ReceiptPage) -> bool {
        let way = self.replies.lock().get(&(page.region.clone(), page.receipt.to.owner)).cloned();
        way.is_some_and(|(origin, reply)| {
            port.answer(&origin, reply.seal(Kind::Receipt, &mut [0; wire::MAX_LEN], |body| page.write(body)))
        })
    }
}
