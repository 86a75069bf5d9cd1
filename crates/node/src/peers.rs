//! What the other servers last said about themselves, and what their clocks say about ours.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};

/// A peer sends news each tick, so this much silence is no accident.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);
/// How long a silent peer's clock still sets ours forward. It must outlast the quorum that the peer gave us.
const REMEMBERED_FOR: Duration = LEASE.saturating_mul(2);
/// How long our clock must look ahead before it is believed to be.
const AHEAD_FOR: Duration = Duration::from_millis(500);
/// How long a new stamp backs a clock. Short of [`AHEAD_FOR`], so that one alone sets no clock back.
const BACKING: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct Peer {
    pub heard: Mono,
    pub ready: bool,
    /// Its wall clock when it spoke.
    pub clock: UnixMs,
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    peers: BTreeMap<ServerName, Peer>,
    /// Of all reachable clocks, ours included, at the last comparison. The later of two in the middle.
    median: Now,
    /// The same with the peers that have lately fallen silent, at the same moment.
    remembered_median: UnixMs,
    ahead_since: Option<Mono>,
    /// The newest `seen` of each server's findings, this one's included, and until when it backs its clock.
    findings: BTreeMap<ServerName, (UnixMs, Mono)>,
}

impl Peer {
    fn is_reachable(&self, now: Mono) -> bool {
        now.since(self.heard) < UNREACHABLE_AFTER
    }
}

impl Peers {
    pub(crate) fn insert(&mut self, name: &ServerName, peer: Peer) {
        self.peers.insert(name.clone(), peer);
    }

    pub(crate) fn on_finding(&mut self, now: Mono, judge: &ServerName, seen: UnixMs) {
        let (last, backs_until) = self.findings.entry(judge.clone()).or_insert((seen, now));
        // A clock that steps back makes old reports look fresh, but their stamps stand still.
        if seen > *last || last.since(seen) >= LEASE {
            (*last, *backs_until) = (seen, now + BACKING);
        }
    }

    /// None for a peer that cannot be reached.
    pub(crate) fn readiness(&self, now: Mono, name: &ServerName) -> Option<bool> {
        self.peers.get(name).filter(|peer| peer.is_reachable(now)).map(|peer| peer.ready)
    }

    /// Holds our wall clock against the peers'. Call it each tick. A clock that vantages agree with
    /// counts twice, which settles a tie between two servers.
    ///
    /// A clock that is behind is set to the median, at once: too late a time only ends leases early.
    /// One that is a lease ahead voids every lease, but delay makes any clock look ahead. So it is set
    /// back only once it has been ahead of every peer, by two votes at least, for longer than a backlog
    /// takes to drain.
    pub(crate) fn compare_clocks(&mut self, now: Now, me: &ServerName) {
        let is_backed = |server: &ServerName, clock: UnixMs| {
            self.findings.get(server).is_some_and(|&(seen, until)| {
                now.mono < until && clock.since(seen).max(seen.since(clock)) < LEASE
            })
        };
        let votes = |clock, is_backed: bool| std::iter::repeat_n(clock, 1 + usize::from(is_backed));
        let (mut clocks, mut remembered) = (Vec::new(), Vec::new());
        for (name, peer) in &self.peers {
            let silence = now.mono.since(peer.heard);
            let clock = peer.clock + silence;
            if peer.is_reachable(now.mono) {
                clocks.extend(votes(clock, is_backed(name, clock)));
            }
            if silence < REMEMBERED_FOR {
                // A silent peer cannot show that vantages agree with it, so it has the benefit of the doubt.
                remembered.extend(votes(clock, silence >= BACKING || is_backed(name, clock)));
            }
        }
        let median_with_ours = |mut clocks: Vec<_>| {
            clocks.extend(votes(now.wall, is_backed(me, now.wall)));
            clocks.sort_unstable();
            clocks[clocks.len() / 2]
        };
        let outvoted = clocks.len() >= 2 && clocks.iter().all(|&clock| now.wall > clock + LEASE);
        self.ahead_since = outvoted.then(|| self.ahead_since.unwrap_or(now.mono));
        self.median = Now { wall: median_with_ours(clocks), ..now };
        self.remembered_median = median_with_ours(remembered);
    }

    pub(crate) fn correct(&self, now: Now) -> Now {
        let passed = now.mono.since(self.median.mono);
        let (median, remembered) = (self.median.wall + passed, self.remembered_median + passed);
        let is_ahead = self.ahead_since.is_some_and(|since| now.mono.since(since) >= AHEAD_FOR);
        Now { wall: if is_ahead { median } else { now.wall.max(median).max(remembered) }, ..now }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::time::TICK;

    use super::*;

    /// Whether a second of news sets our clock back, from the only peer, whose clock is 2 s behind ours.
    fn is_set_back(seen_at: impl Fn(UnixMs) -> UnixMs) -> bool {
        let (me, peer, mut peers) = ("s0".parse().unwrap(), "s1".parse().unwrap(), Peers::default());
        (0..20).any(|tick| {
            let now = Now { wall: UnixMs(10_000) + tick * TICK, mono: Mono(tick * TICK) };
            let clock = now.wall - 2 * LEASE;
            peers.insert(&peer, Peer { heard: now.mono, ready: true, clock });
            peers.on_finding(now.mono, &peer, seen_at(clock));
            peers.compare_clocks(now, &me);
            peers.correct(now).wall < now.wall
        })
    }

    #[test]
    fn a_clock_that_is_behind_stays_corrected_for_a_lease_after_its_peer_falls_silent() {
        let (me, mut peers) = ("s0".parse().unwrap(), Peers::default());
        let clock = UnixMs(12_000);
        peers.insert(&"s1".parse().unwrap(), Peer { heard: Mono::default(), ready: true, clock });
        let now = Now { wall: UnixMs(10_000) + LEASE, mono: Mono(LEASE) };
        // Reports that are as late as our clock is slow seem to back it.
        for seen in [now.wall - TICK, now.wall] {
            peers.on_finding(now.mono, &me, seen);
        }
        peers.compare_clocks(now, &me);
        assert_eq!(peers.correct(now).wall, UnixMs(12_000) + LEASE);
    }

    #[test]
    fn only_reports_that_keep_coming_back_a_peers_clock() {
        assert!(is_set_back(|clock| clock - TICK));
        assert!(!is_set_back(|_| UnixMs(8_200)));
    }
}
