//! When, and how often, a message between two servers arrives.
//!
//! As on the real links, one that fits a datagram may be lost, repeated or overtaken. A larger one goes by a
//! stream, which keeps its order, and makes up for a loss by being late. Each has its own queue where the wait is
//! in the sender's sockets. They share one where it is at a bottleneck on the way.

use std::array;
use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_node::Message;
use rand::Rng;

use crate::fault::Harm;
use crate::machine::Machine;
use crate::time::ms;

/// Faults name servers in sets of this many bits.
const MAX_SERVERS: usize = u8::BITS as usize;
const DATAGRAM_BYTES: usize = 1203;
/// Of the datagrams on a strained link.
const PIECE_BYTES: usize = 256;
/// A gigabit link's.
const BYTES_PER_SECOND: u32 = 125_000_000;
/// A datagram that would wait longer for its link is dropped, and so is a message that finds the stream's queue full.
const QUEUE: Duration = ms(100);
const STREAM_QUEUE: Duration = ms(600);
/// What a lost segment costs a stream.
const RETRANSMIT: Duration = ms(200);

#[derive(Clone, Copy)]
enum Way {
    Datagram,
    Stream,
}

#[derive(Clone, Copy, Default)]
struct Link {
    is_closed: bool,
    /// When it has sent all that is queued, by each `Way`. A shared queue is the first.
    idle: [UnixUs; 2],
    /// The last arrival on its stream.
    last: UnixUs,
}

/// What the faults at both ends make of one direction of a link.
struct Path {
    leaves: UnixUs,
    loss: u32,
    jitter: Option<Duration>,
    bytes_per_second: u32,
    /// What is still queued then goes on at the full rate.
    narrow_until: UnixUs,
    is_strained: bool,
}

pub struct Network {
    delay: Duration,
    shares_queues: bool,
    links: [[Link; MAX_SERVERS]; MAX_SERVERS],
}

impl Network {
    pub fn new(delay: Duration, shares_queues: bool) -> Self {
        Self { delay, shares_queues, links: Default::default() }
    }

    pub fn open_only(&mut self, is_open: impl Fn(usize, usize) -> bool) {
        let link = |from: usize, to: usize| Link { is_closed: !is_open(from, to), ..self.links[from][to] };
        self.links = array::from_fn(|from| array::from_fn(|to| link(from, to)));
    }

    /// One way, between any two machines. Never above the scenario's.
    pub fn draw_delay(&self, rng: &mut impl Rng) -> Duration {
        let longest = self.delay.as_micros() as u64;
        Duration::from_micros(rng.random_range(longest * 3 / 4..=longest))
    }

    /// Gives each arrival of a message that is sent at `now`.
    pub fn carry(
        &mut self,
        now: UnixUs,
        machines: &[Machine],
        ends: [usize; 2],
        message: Message,
        rng: &mut impl Rng,
        mut arrive: impl FnMut(UnixUs, Message),
    ) {
        let Some(path) = self.path(now, machines, ends) else { return };
        let (bytes, mut datagrams) = (size(&message), Vec::new());
        if path.is_strained && message.may_repeat() {
            datagrams.extend(message.split(PIECE_BYTES).into_iter().map(|piece| (size(&piece), piece)));
        }
        if bytes <= DATAGRAM_BYTES && message.may_repeat() && !path.is_strained {
            datagrams.push((bytes, message));
        } else if let Some(mut at) = self.queue(now, ends, &path, bytes, Way::Stream, rng) {
            let losses = (0..bytes.div_ceil(DATAGRAM_BYTES)).filter(|_| rng.random_ratio(path.loss, 100));
            at = at + RETRANSMIT * losses.count().min(2) as u32;
            let last = &mut self.links[ends[0]][ends[1]].last;
            *last = at.max(*last);
            let wire = postcard::to_stdvec(&message).expect("a message can be encoded");
            arrive(*last, postcard::from_bytes(&wire).expect("and decoded"));
        }
        for (bytes, datagram) in datagrams {
            let Some(at) = self.queue(now, ends, &path, bytes, Way::Datagram, rng) else { continue };
            let Some(jitter) = path.jitter else {
                arrive(at, datagram);
                continue;
            };
            for percent in [100 - path.loss, 5] {
                if rng.random_ratio(percent, 100) {
                    arrive(at + jitter.mul_f64(rng.random::<f64>().powi(2)), datagram.clone());
                }
            }
        }
    }

    /// When so many bytes arrive. None if they would wait too long.
    fn queue(
        &mut self,
        now: UnixUs,
        [from, to]: [usize; 2],
        path: &Path,
        bytes: usize,
        way: Way,
        rng: &mut impl Rng,
    ) -> Option<UnixUs> {
        let most = if let Way::Stream = way { STREAM_QUEUE } else { QUEUE };
        let idle = &mut self.links[from][to].idle[if self.shares_queues { 0 } else { way as usize }];
        (idle.since(now) <= most).then_some(())?;
        let (start, at_rate) = (now.max(*idle), |rate| Duration::from_secs(bytes as u64) / rate);
        *idle = (start + at_rate(path.bytes_per_second))
            .min(start.max(path.narrow_until) + at_rate(BYTES_PER_SECOND));
        Some(path.leaves.max(*idle) + self.draw_delay(rng))
    }

    /// None if it is cut.
    fn path(&self, now: UnixUs, machines: &[Machine], [from, to]: [usize; 2]) -> Option<Path> {
        let mut path = Path {
            leaves: now,
            loss: 0,
            jitter: None,
            bytes_per_second: BYTES_PER_SECOND,
            narrow_until: now,
            is_strained: false,
        };
        for fault in machines[from].faults.iter().chain(&machines[to].faults) {
            let sends = fault.server == from;
            match fault.harm {
                Harm::Isolate => return None,
                Harm::Cut { to: outward, from: inward, stalls }
                    if (if sends { outward >> to } else { inward >> from }) & 1 == 1 =>
                {
                    path.leaves = stalls.then(|| path.leaves.max(fault.span.end))?;
                }
                Harm::Rough { loss, delay } if sends => (path.loss, path.jitter) = (loss, Some(delay)),
                Harm::Narrow(rate) if sends => {
                    (path.bytes_per_second, path.narrow_until) = (rate, path.narrow_until.max(fault.span.end))
                }
                Harm::Strained if sends => path.is_strained = true,
                _ => {}
            }
        }
        (!self.links[from][to].is_closed).then_some(path)
    }
}

fn size(message: &Message) -> usize {
    postcard::experimental::serialized_size(message).expect("a message can be encoded")
}
