//! Puts an operator's question to this server's owners.

use std::net::IpAddr;
use std::thread;
use std::time::Instant;

use floodwatch_model::explain::GroupTrials;

use super::Ingest;

/// An owner weighs nothing while it answers, so questions get one part in so many of its time.
const TIME_PARTS: u32 = 10;

impl Ingest {
    /// It blocks.
    pub fn explain(&self, address: IpAddr) -> Vec<GroupTrials> {
        let mut rests_until = self.0.explains_from.lock();
        thread::sleep(rests_until.duration_since(Instant::now()));
        let (began, owners) = (Instant::now(), self.0.weighers.owners());
        let groups = owners.iter().flat_map(|own| own.explain(self.0.clock.now(), address)).collect();
        *rests_until = began + TIME_PARTS * began.elapsed();
        groups
    }
}
