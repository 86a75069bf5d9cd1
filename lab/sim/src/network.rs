//! When, and how often, a message between two servers arrives.

use std::array;
use std::time::Duration;

use floodwatch_audit::UnixUs;
use rand::Rng;

use crate::fault::Harm;
use crate::machine::Machine;

/// Faults name servers in sets of this many bits.
const MAX_SERVERS: usize = u8::BITS as usize;

pub struct Network {
    delay: Duration,
    /// The last arrival on each directed link, which keeps a sound link in order.
    last: [[UnixUs; MAX_SERVERS]; MAX_SERVERS],
    /// The directed links that a siege has closed.
    closed: [[bool; MAX_SERVERS]; MAX_SERVERS],
}

impl Network {
    pub fn new(delay: Duration) -> Self {
        Self { delay, last: Default::default(), closed: Default::default() }
    }

    pub fn open_only(&mut self, is_open: impl Fn(usize, usize) -> bool) {
        self.closed = array::from_fn(|from| array::from_fn(|to| !is_open(from, to)));
    }

    /// One way, between any two machines. Never above the scenario's.
    pub fn draw_delay(&self, rng: &mut impl Rng) -> Duration {
        let longest = self.delay.as_micros() as u64;
        Duration::from_micros(rng.random_range(longest * 3 / 4..=longest))
    }

    /// The arrivals of a message that is sent at `now`, and of its duplicate.
    pub fn carry(
        &mut self,
        now: UnixUs,
        machines: &[Machine],
        from: usize,
        to: usize,
        rng: &mut impl Rng,
    ) -> [Option<UnixUs>; 2] {
        if self.closed[from][to] {
            return [None; 2];
        }
        let mut leaves = now;
        let mut rough = None;
        for fault in machines[from].faults.iter().chain(&machines[to].faults) {
            let sends = fault.server == from;
            match fault.harm {
                Harm::Isolate => return [None; 2],
                Harm::Cut { to: outward, from: inward, stalls }
                    if (if sends { outward >> to } else { inward >> from }) & 1 == 1 =>
                {
                    if !stalls {
                        return [None; 2];
                    }
                    leaves = leaves.max(fault.span.end);
                }
                Harm::Rough { loss, delay } if sends => rough = Some((loss, delay)),
                _ => {}
            }
        }
        let arrives = leaves + self.draw_delay(rng);
        let Some((loss, delay)) = rough else {
            self.last[from][to] = self.last[from][to].max(arrives);
            return [Some(self.last[from][to]), None];
        };
        [100 - loss, 5].map(|percent| {
            rng.random_ratio(percent, 100).then(|| arrives + delay.mul_f64(rng.random::<f64>().powi(2)))
        })
    }
}
