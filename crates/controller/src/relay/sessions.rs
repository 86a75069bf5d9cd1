//! Notices that a BGP session has started afresh, from ExaBGP's answer to `show neighbor summary`.
//!
//! With `adj-rib-out false` ExaBGP then sends nothing again by itself. It reports such changes unasked only if its
//! configuration says so, whereas it always answers this.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

pub const QUESTION: &str = "show neighbor summary";
/// Its times are whole seconds.
const SLACK: Duration = Duration::from_millis(1_500);

/// When each neighbor's session began.
#[derive(Debug, Default)]
pub struct Sessions(BTreeMap<IpAddr, Instant>);

impl Sessions {
    /// Takes a line such as `192.0.2.1  64500  0:00:02 established  4  4`, and returns whether that session is new.
    /// The first sight of one counts as new if it began after `announcing_since`.
    pub fn on_line(&mut self, now: Instant, announcing_since: Instant, line: &str) -> bool {
        let Some((peer, began)) = read(line).and_then(|(peer, age)| Some((peer, now.checked_sub(age)?)))
        else {
            return false;
        };
        let known = self.0.get(&peer).map(|&known| known + SLACK);
        let is_new = began > known.unwrap_or(announcing_since);
        if is_new || known.is_none() {
            self.0.insert(peer, began);
        }
        is_new
    }
}

fn read(line: &str) -> Option<(IpAddr, Duration)> {
    let words: Vec<_> = line.split_whitespace().collect();
    let [peer, _, age @ .., "established", _, _] = &words[..] else { return None };
    let (days, clock) = match age {
        [clock] => (0, clock),
        [days, _, clock] => (days.parse::<u32>().ok()?, clock),
        _ => return None,
    };
    let add = |sum: u64, part: &str| Some(sum.checked_mul(60)? + u64::from(part.parse::<u8>().ok()?));
    let seconds = clock.split(':').try_fold(0, add)?.checked_add(u64::from(days) * 86_400)?;
    Some((peer.parse().ok()?, Duration::from_secs(seconds)))
}

#[cfg(test)]
#[test]
fn a_session_is_new_once_each_time_that_it_starts() {
    let (mut sessions, start) = (Sessions::default(), Instant::now() + Duration::from_secs(200_000));
    for (second, line, is_new) in [
        (1, "Peer            AS        up/down state       |     #sent     #recvd", false),
        (1, "192.0.2.1       64500 1 day, 0:00:02 established           4          4", false),
        (2, "192.0.2.1       64500 1 day, 0:00:02 established           4          4", false),
        (3, "192.0.2.1       64500        down idle                  0          0", false),
        (9, "192.0.2.1       64500     0:00:00 established           4          4", true),
        (10, "192.0.2.1       64500     0:00:00 established           4          4", false),
        (10, "2001:db8::1     64500     0:00:03 established           4          4", true),
    ] {
        assert_eq!(sessions.on_line(start + Duration::from_secs(second), start, line), is_new, "{line}");
    }
}
