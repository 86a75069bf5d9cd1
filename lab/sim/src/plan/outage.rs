//! One long loss of quorum, and the floods that are hardest to keep through it.

use std::net::Ipv4Addr;
use std::time::Duration;

use floodwatch_audit::Span;
use floodwatch_model::attack::Vector;
use ipnet::IpNet;
use rand::Rng;

use super::{Blow, Plan};
use crate::fault::{Damage, Harm};
use crate::time::{T0, draw_ms, ms, pick};

pub(super) const OUTAGE_TAKES: Duration = ms(12_000);

impl Plan {
    pub(super) fn add_outage(&mut self, rng: &mut impl Rng) {
        let outage = Span::new(T0 + draw_ms(rng, 800..1200), T0 + draw_ms(rng, 8500..9500));
        let servers = self.topology.servers().len();
        let cells = self.topology.cells().len();
        let (cell, lag) = (rng.random_range(0..cells), draw_ms(rng, 10..60));
        let blow = |host: u32, length, vector, from_ms, to_ms| {
            let victim = IpNet::new_assert(Ipv4Addr::from_bits(0x0a09_0000 + host).into(), length);
            Blow::untimed(cell, victim, Span::new(T0 + ms(from_ms), T0 + ms(to_ms)), vector, lag)
        };
        let (start, end) = (rng.random_range(4500..6000), rng.random_range(6300..8000));
        let blows = match rng.random_range(0..5) {
            // A carpet comes and goes around a host that has an attack.
            0 => vec![
                blow(1, 32, Vector::Syn, 200, pick(rng, &[8200, 11_000])),
                blow(0, 24, Vector::Ntp, start, end),
            ],
            // A host is flooded inside a carpet that has stopped, but is still open.
            1 => vec![blow(0, 24, Vector::Ntp, 200, 1500), blow(1, 32, Vector::Syn, start, end)],
            // Long floods beside more short ones than a verdict or a repetition holds.
            2 => {
                let long = (0..10).map(|k| blow(k, 32, Vector::Syn, 1500, end));
                let short = (0..120u32).map(|k| (256 + k, 2000 + 30 * u64::from(k)));
                long.chain(short.map(|(k, at)| blow(k, 32, Vector::Udp, at, at + 300))).collect()
            }
            // The reports stop too, and come back before the links do, or after them.
            _ => {
                let silence =
                    Span::new(T0 + draw_ms(rng, 2500..4000), outage.end - ms(1500) + draw_ms(rng, 0..3000));
                self.add_to_all(Harm::Deaf, silence);
                vec![blow(1, 32, Vector::Syn, 1800, pick(rng, &[end, 11_800]))]
            }
        };
        self.script.iter_mut().for_each(|script| script.blows.extend(&blows));
        self.add_to_all(Harm::SPLIT, outage);
        for server in (0..servers).filter(|_| rng.random_ratio(1, 3)).collect::<Vec<_>>() {
            let at = outage.start + outage.length().mul_f64(rng.random());
            let down = Span::new(at, at + draw_ms(rng, 1..3000)).overlap(outage);
            self.faults.push(self.fault(server, Harm::Crash(Damage::None), down));
        }
    }
}
