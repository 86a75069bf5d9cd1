//! A feed vouches for calm only once it has carried traffic.
//!
//! A mirror port without a session, or sFlow from the wrong ports, looks just like an idle link. The vantage
//! measures and learns all the same, or it would take a flood that is its first traffic for normal.

use floodwatch_model::counters::Counters;
use floodwatch_model::report::{Report, Stance};

/// A switch sends LLDP and spanning tree to any port, but not so many in one slot.
const MOST_CHATTER: u64 = 16;

#[derive(Default)]
pub struct Proof {
    pub has_had_traffic: bool,
}

impl Proof {
    pub fn on_slot(&mut self, counters: &Counters) {
        let has_ip = counters.top[0].is_some();
        self.has_had_traffic |= has_ip || counters.packets > MOST_CHATTER;
    }

    pub fn qualify(&self, report: &mut Report) {
        if !self.has_had_traffic && report.anomalous.is_empty() {
            report.stance = Stance::Abstaining;
        }
    }
}

#[test]
fn a_switchs_own_frames_prove_nothing() {
    let proves = |counters| {
        let mut proof = Proof::default();
        proof.on_slot(&counters);
        proof.has_had_traffic
    };
    let mut one = Counters { packets: 1, ..Counters::default() };
    assert!(!proves(one) && proves(Counters { packets: 100, ..one }));
    one.top[0] = Some((floodwatch_model::target::Target::of([192, 0, 2, 1].into()), 1));
    assert!(proves(one));
}
