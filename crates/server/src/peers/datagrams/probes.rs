//! Whether full datagrams reach a peer. Each end sends the other a full one every 100 ms, which also says how
//! the other's arrive. It leaves with the node's news, so that neither end wakes for it alone.

use std::time::{Duration, Instant};

/// Two ticks, less what they may be apart.
const PROBE_EVERY: Duration = Duration::from_millis(85);
/// Probes arrive well if this many came within `RECENT`, which allows for one or two lost.
const ENOUGH: usize = 3;
const RECENT: Duration = Duration::from_millis(480);
/// How long a peer's good word holds. It is well under a lease, so a path that fails costs none.
const WORD_LASTS: Duration = Duration::from_millis(330);

#[derive(Default)]
pub struct Probes {
    /// Newest first.
    arrivals: [Option<Instant>; ENOUGH],
    is_heard: bool,
    sent: Option<Instant>,
}

impl Probes {
    pub fn on_probe(&mut self, now: Instant, is_heard: bool) {
        self.arrivals.rotate_right(1);
        (self.arrivals[0], self.is_heard) = (Some(now), is_heard);
    }

    /// Whether one should go now.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        self.sent.take_if(|sent| now >= *sent + PROBE_EVERY);
        self.sent.is_none() && self.sent.replace(now).is_none()
    }

    /// What the next probe tells the peer.
    pub fn hears_well(&self, now: Instant) -> bool {
        self.arrivals[ENOUGH - 1].is_some_and(|at| now < at + RECENT)
    }

    pub fn is_heard_well(&self, now: Instant) -> bool {
        self.is_heard && self.arrivals[0].is_some_and(|at| now < at + WORD_LASTS)
    }
}

#[test]
fn a_path_is_good_only_while_probes_pass_both_ways() {
    let (mut probes, start) = (Probes::default(), Instant::now());
    let mut at = |ms, word: Option<bool>| {
        let now = start + Duration::from_millis(ms);
        word.into_iter().for_each(|is_heard| probes.on_probe(now, is_heard));
        (probes.hears_well(now), probes.is_heard_well(now))
    };
    assert_eq!(
        [at(0, None), at(100, Some(false)), at(200, Some(true))],
        [(false, false), (false, false), (false, true)]
    );
    assert_eq!(
        [at(400, Some(true)), at(500, Some(false)), at(600, Some(true))],
        [(true, true), (true, false), (true, true)]
    );
    assert_eq!(at(940, None), (false, false));
}
