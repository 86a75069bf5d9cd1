//! Which BGP sessions are up, and with which families, from ExaBGP's answers to `show neighbor`.
//!
//! With `adj-rib-out false` ExaBGP sends nothing again by itself when a session starts afresh. It reports such changes
//! unasked only if its configuration says so, whereas it always answers these questions.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use floodwatch_routes::Family;

pub const ABOUT_SESSIONS: &str = "show neighbor summary";
pub const ABOUT_FAMILIES: &str = "show neighbor extensive";
/// Its times are whole seconds.
const SLACK: Duration = Duration::from_millis(1_500);

#[derive(Debug, Default)]
pub struct Sessions {
    up: BTreeMap<IpAddr, Session>,
    /// All that a summary has listed, up or not.
    listed: BTreeSet<IpAddr>,
    /// Whether ExaBGP has ever begun a summary. Until then nothing is known.
    pub answers: bool,
    /// The neighbor that a long answer is about.
    subject: Option<IpAddr>,
    has_new: bool,
}

#[derive(Debug)]
struct Session {
    began: Instant,
    listed: Instant,
    /// Those that both sides have. None until they have been read.
    families: Option<BTreeSet<Family>>,
}

impl Sessions {
    /// Takes any line of an answer, and returns whether it begins a summary.
    pub fn on_line(&mut self, now: Instant, line: &str) -> bool {
        let is_heading = line.split_whitespace().take(2).eq(["Peer", "AS"]);
        self.answers |= is_heading;
        self.take_line(now, line);
        is_heading
    }

    fn take_line(&mut self, now: Instant, line: &str) {
        let words: Vec<_> = line.split_whitespace().collect();
        match words[..] {
            ["Neighbor", peer] => self.subject = peer.parse().ok(),
            [version @ ("ipv4" | "ipv6"), kind, local, remote, ..] => {
                let Some(session) = self.subject.and_then(|peer| self.up.get_mut(&peer)) else { return };
                let family = match (version, kind.trim_end_matches(':')) {
                    ("ipv4", "unicast") => Some(Family::Ipv4Unicast),
                    ("ipv4", "flow") => Some(Family::Ipv4Flowspec),
                    (_, "unicast") => Some(Family::Ipv6Unicast),
                    (_, "flow") => Some(Family::Ipv6Flowspec),
                    _ => None,
                };
                session
                    .families
                    .get_or_insert_default()
                    .extend(family.filter(|_| [local, remote] == ["enabled"; 2]));
            }
            _ => {
                self.listed.extend(words.first().and_then(|peer| peer.parse::<IpAddr>().ok()));
                let Some((peer, began)) =
                    read(&words).and_then(|(peer, age)| Some((peer, now.checked_sub(age)?)))
                else {
                    return;
                };
                match self.up.get_mut(&peer).filter(|known| began <= known.began + SLACK) {
                    Some(known) => known.listed = now,
                    None => {
                        self.up.insert(peer, Session { began, listed: now, families: None });
                        self.has_new = true;
                    }
                }
            }
        }
    }

    /// The sessions that no summary has listed since `asked` are down.
    pub fn on_answered(&mut self, asked: Instant) {
        self.up.retain(|_, session| session.listed >= asked);
    }

    /// Whether a session has started afresh since the last call.
    pub fn take_new(&mut self) -> bool {
        std::mem::take(&mut self.has_new)
    }

    /// Each with whether its session is up.
    pub fn neighbors(&self) -> BTreeMap<IpAddr, bool> {
        self.listed.iter().map(|peer| (*peer, self.up.contains_key(peer))).collect()
    }

    pub fn lack_families(&self) -> bool {
        self.up.values().any(|session| session.families.is_none())
    }

    /// The families that reach `neighbor`, or with none any neighbor. None if no such session is up. What ExaBGP
    /// does not tell is taken to work.
    pub fn families(&self, neighbor: Option<IpAddr>) -> Option<BTreeSet<Family>> {
        if !self.answers {
            return Some(Family::ALL.into());
        }
        let sessions = self.up.iter().filter(|&(&peer, _)| neighbor.is_none_or(|own| own == peer));
        let families = sessions.map(|(_, session)| session.families.clone().unwrap_or(Family::ALL.into()));
        families.reduce(|some, more| &some | &more)
    }
}

/// A line such as `192.0.2.1  64500  0:00:02 established  4  4`.
fn read(words: &[&str]) -> Option<(IpAddr, Duration)> {
    let [peer, _, age @ .., "established", _, _] = words else { return None };
    let (days, clock) = match age {
        // So it gives an age of under a second.
        ["down"] => (0, &"0"),
        [clock] => (0, clock),
        [days, _, clock] => (days.parse::<u32>().ok()?, clock),
        _ => return None,
    };
    let add = |sum: u64, part: &str| Some(sum.checked_mul(60)? + u64::from(part.parse::<u8>().ok()?));
    let seconds = clock.split(':').try_fold(0, add)?.checked_add(u64::from(days) * 86_400)?;
    Some((peer.parse().ok()?, Duration::from_secs(seconds)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADING: &str = "Peer            AS        up/down state       |     #sent     #recvd";

    #[test]
    fn a_session_is_new_once_each_time_that_it_starts() {
        let (mut sessions, start) = (Sessions::default(), Instant::now() + Duration::from_secs(200_000));
        for (second, line, is_new) in [
            (1, HEADING, false),
            (1, "192.0.2.1       64500 1 day, 0:00:02 established           4          4", true),
            (2, "192.0.2.1       64500 1 day, 0:00:02 established           4          4", false),
            (3, "192.0.2.1       64500        down idle                  0          0", false),
            (9, "192.0.2.1       64500     0:00:00 established           4          4", true),
            (10, "192.0.2.1       64500     0:00:00 established           4          4", false),
            (10, "2001:db8::1     64500     0:00:03 established           4          4", true),
        ] {
            sessions.on_line(start + Duration::from_secs(second), line);
            assert_eq!(sessions.take_new(), is_new, "{line}");
        }
    }

    #[test]
    fn a_route_is_carried_only_by_a_session_that_is_up_and_has_its_family() {
        let (mut sessions, now) = (Sessions::default(), Instant::now() + Duration::from_secs(100));
        assert_eq!(sessions.families(None), Some(Family::ALL.into()));
        let families = "Neighbor 192.0.2.1\n ipv4 unicast: enabled enabled disabled\n ipv4 flow: enabled disabled disabled";
        for line in [HEADING, "192.0.2.1 64500 0:00:09 established 4 4"].into_iter().chain(families.lines()) {
            sessions.on_line(now, line);
        }
        sessions.on_answered(now);
        assert_eq!(sessions.families(None), Some([Family::Ipv4Unicast].into()));
        assert_eq!(sessions.families("192.0.2.9".parse().ok()), None);
        sessions.on_answered(now + Duration::from_secs(1));
        assert_eq!(sessions.families(None), None);
    }
}
