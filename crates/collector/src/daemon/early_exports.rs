//! The datagrams that reach a collector before a server has told it its routers.
//!
//! With an empty disk that takes until an outage of the servers is over. The exports are kept as they came, and are then
//! played to the collector at their own times. It thus finds what it would have found with its routers known all along.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_flow::Scratch;
use floodwatch_model::time::{Mono, Now};
use tracing::{info, warn};

use crate::Arrival;
use crate::directory::Directory;
use crate::tracking::Collector;

/// Some 190,000 full datagrams, which take a few seconds to play. The oldest make way.
const MOST_BYTES: usize = 256 << 20;
/// Each step takes time to play, even if nothing came in it.
const LONGEST_KEPT: Duration = Duration::from_secs(3600);
/// How often a collector must be polled.
const STEP: Duration = Duration::from_millis(10);

pub(super) struct Export {
    pub exporter: IpAddr,
    pub port: u16,
    pub at: Mono,
    pub bytes: Box<[u8]>,
}

#[derive(Default)]
pub(super) struct EarlyExports {
    /// In the order in which they were read.
    kept: VecDeque<Export>,
    bytes: usize,
    dropped: u64,
}

impl Export {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

impl EarlyExports {
    pub fn push(&mut self, export: Export) {
        let now = export.at;
        self.bytes += export.size();
        self.kept.push_back(export);
        self.make_way(now);
    }

    fn make_way(&mut self, now: Mono) {
        while let Some(oldest) =
            self.kept.front().filter(|it| self.bytes > MOST_BYTES || now.since(it.at) > LONGEST_KEPT)
        {
            self.bytes -= oldest.size();
            self.kept.pop_front();
            self.dropped += 1;
        }
    }

    pub fn len(&self) -> usize {
        self.kept.len()
    }

    /// Gives the time from which they must be played.
    pub fn begin_playing(&mut self, now: Mono) -> Mono {
        self.make_way(now);
        let from = self.kept.iter().map(|export| export.at).fold(now, Mono::min);
        if self.dropped > 0 {
            warn!("{} datagrams came too long before the roster, so their floods are lost", self.dropped);
        }
        if !self.kept.is_empty() {
            info!(
                "reading the {} datagrams of the last {:.1?}, which came before the roster",
                self.len(),
                now.since(from)
            );
        }
        from
    }

    /// Takes the collector from the time `from` to `until`. It sends nothing, so its runs stay in its outboxes.
    pub fn play(mut self, collector: &Collector, directory: &Directory, from: Mono, until: Now) {
        self.kept.make_contiguous().sort_by_key(|export| export.at);
        let (mut rest, mut scratch, mut mono) = (self.kept.as_slices().0, Scratch::default(), from);
        while mono < until.mono {
            mono = (mono + STEP).min(until.mono);
            let now = Now { mono, wall: until.wall - until.mono.since(mono) };
            let due;
            (due, rest) = rest.split_at(rest.partition_point(|export| export.at <= mono));
            for &Export { exporter, port, at, ref bytes } in due {
                if let Some(place) = directory.find(exporter, bytes) {
                    let arrival =
                        Arrival { router: place.router as usize, at, port, bytes, is_crowded: false };
                    collector.on_datagrams(now, place.cell as usize, &[arrival], &mut scratch, |_| {});
                }
            }
            collector.poll(now, |_: &[usize], _: &[u8]| {});
        }
    }
}

#[test]
fn the_oldest_make_way_beyond_the_room_and_after_an_hour() {
    let at = |seconds| Mono(Duration::from_secs(seconds));
    let export = |seconds, bytes| Export {
        exporter: [192, 0, 2, 1].into(),
        port: 6343,
        at: at(seconds),
        bytes: vec![0; bytes].into(),
    };
    let mut early = EarlyExports::default();
    (1..=5).for_each(|second| early.push(export(second, MOST_BYTES / 4)));
    assert_eq!((early.begin_playing(at(5)), early.len()), (at(3), 3));
    early.push(export(3605, 100));
    assert_eq!((early.begin_playing(at(3605)), early.len()), (at(5), 2));
    // Also if nothing more comes.
    assert_eq!((early.begin_playing(at(9000)), early.len()), (at(9000), 0));
}
