//! The readers, and the servers' ends of their connections. All that they are told is recorded.
//!
//! Two readers each merge two streams with the real client's board, one of them with a wrong clock.
//! A fifth stream roams: it hangs up at any event, and carries its cursor to another server.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Record, StreamId, UnixUs};
use floodwatch_client::Board;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::verdict::Verdict;
use floodwatch_node::{Cursor, CursorError, Feed, Step, Subscriber, Ticket};
use rand::Rng;

use crate::disk::Disk;
use crate::time::{draw_ms, wall};

#[derive(Clone, Copy, Debug)]
pub struct Request {
    asked: UnixUs,
    /// The stream and its connection's number, or none for a read of the statuses.
    stream: Option<(usize, u32)>,
}

impl Request {
    pub fn statuses(asked: UnixUs) -> Self {
        Self { asked, stream: None }
    }
}

enum Connection {
    Closed { until: UnixUs },
    Opening,
    Open(Subscriber),
}

struct Stream {
    id: StreamId,
    server: usize,
    cursor: Option<Cursor>,
    /// Of the last event that it was sent.
    last_id: Option<Cursor>,
    connections: u32,
    connection: Connection,
}

pub struct Reader {
    pub board: Board,
    pub clock_error_ms: i64,
    /// When statuses last came, on either stream.
    pub heard: UnixUs,
}

impl Reader {
    pub fn now(&self, at: UnixUs) -> Now {
        Now { wall: wall(at, self.clock_error_ms), mono: Mono(at.since(UnixUs(0))) }
    }
}

pub struct Readers {
    pub record: Record,
    pub readers: Vec<Reader>,
    pub loses_cursors: bool,
    streams: Vec<Stream>,
    /// Requests whose reads a server has begun.
    waiting: Vec<(usize, Ticket, Request)>,
    servers: usize,
    delay: Duration,
}

impl Readers {
    /// They use the first `servers`, each `delay` away.
    pub fn new(servers: usize, delay: Duration, rng: &mut impl Rng) -> Self {
        let first = rng.random_range(0..servers);
        let lanes = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(reader, lane)| {
            (StreamId::Reader { reader, lane }, (first + reader as usize + usize::from(lane)) % servers)
        });
        let mut record = Record::default();
        let streams = lanes.into_iter().chain([(StreamId::Probe(0), first)]).map(|(id, server)| {
            record.subscribed(id);
            Stream {
                id,
                server,
                cursor: None,
                last_id: None,
                connections: 0,
                connection: Connection::Closed { until: UnixUs(0) },
            }
        });
        let streams = streams.collect();
        let readers = [0, rng.random_range(-5000..5000)].map(|clock_error_ms| Reader {
            board: Board::default(),
            clock_error_ms,
            heard: UnixUs(0),
        });
        Self {
            record,
            readers: readers.into(),
            loses_cursors: false,
            streams,
            waiting: Vec::new(),
            servers,
            delay,
        }
    }

    /// The requests of the streams that reconnect now, each with its server.
    pub fn reconnect(&mut self, now: UnixUs) -> Vec<(usize, Request)> {
        let due = |stream: &Stream| matches!(stream.connection, Connection::Closed { until } if until <= now);
        let streams = self.streams.iter_mut().enumerate().filter(|(_, stream)| due(stream));
        let request = |(index, stream): (usize, &mut Stream)| {
            stream.connections += 1;
            stream.connection = Connection::Opening;
            (stream.server, Request { asked: now, stream: Some((index, stream.connections)) })
        };
        streams.map(request).collect()
    }

    pub fn on_read_begun(&mut self, server: usize, ticket: Ticket, request: Request) {
        self.waiting.push((server, ticket, request));
    }

    pub fn on_refused(&mut self, now: UnixUs, server: usize, request: Request) {
        match request.stream {
            None => self.record.polled(server, request.asked, now + self.delay, None),
            Some((index, number)) if self.streams[index].connections == number => self.hang_up(index, now),
            Some(_) => {}
        }
    }

    /// The server died, or can no longer be reached.
    pub fn on_lost(&mut self, now: UnixUs, server: usize) {
        for (.., request) in self.waiting.extract_if(.., |waiting| waiting.0 == server).collect::<Vec<_>>() {
            self.on_refused(now, server, request);
        }
        for index in 0..self.streams.len() {
            if self.streams[index].server == server {
                self.hang_up(index, now);
            }
        }
    }

    fn hang_up(&mut self, index: usize, until: UnixUs) {
        let stream = &mut self.streams[index];
        if let Connection::Open(_) = &stream.connection {
            let id = stream.last_id.map(|id| id.to_string()).filter(|_| !self.loses_cursors);
            stream.cursor = id.map(|id| id.parse().expect("a stream's id is a cursor"));
        }
        stream.connections += 1;
        stream.connection = Connection::Closed { until };
        if let StreamId::Probe(_) = stream.id {
            stream.server = (stream.server + 1) % self.servers;
        }
    }

    /// When the newest of the reads up to this one was asked.
    pub fn last_asked(&self, server: usize, up_to: Ticket) -> Option<UnixUs> {
        self.waiting.iter().filter(|it| it.0 == server && it.1 <= up_to).map(|it| it.2.asked).max()
    }

    /// Streams that open here send nothing until the next `on_feed`.
    pub fn on_answer(
        &mut self,
        now: UnixUs,
        server: usize,
        up_to: Ticket,
        feed: &Arc<Feed>,
    ) -> Result<(), CursorError> {
        for (.., request) in self.waiting.extract_if(.., |waiting| waiting.0 == server && waiting.1 <= up_to)
        {
            let Some((index, number)) = request.stream else {
                let answer = self.record.keep_statuses(Statuses::clone(feed.statuses()));
                self.record.polled(server, request.asked, now + self.delay, Some(answer));
                continue;
            };
            let stream = &mut self.streams[index];
            if stream.connections == number {
                stream.connection = Connection::Open(Subscriber::new(stream.cursor, feed.clone())?);
                if let StreamId::Reader { reader, .. } = stream.id {
                    let reader = &mut self.readers[reader as usize];
                    reader.board.on_connected(server, reader.now(request.asked).mono);
                }
            }
        }
        Ok(())
    }

    /// Sends the server's streams all that is due, as of its last feed. A roaming stream may hang up only if it `roams`.
    pub fn on_feed(
        &mut self,
        now: UnixUs,
        server: usize,
        feed: &Arc<Feed>,
        disk: &mut Disk,
        roams: bool,
        rng: &mut impl Rng,
    ) -> Result<(), CursorError> {
        for index in 0..self.streams.len() {
            while let Stream { id, server: to, connection: Connection::Open(subscriber), last_id, .. } =
                &mut self.streams[index]
                && *to == server
            {
                let id = *id;
                let step = subscriber.step(feed);
                if matches!(step, Step::Verdict(_) | Step::Statuses(_)) {
                    *last_id = subscriber.cursor().or(*last_id);
                }
                match step {
                    Step::Verdict(verdict) => self.hear_verdict(id, server, now + self.delay, &verdict),
                    Step::Statuses(statuses) => self.hear_statuses(id, server, now + self.delay, &statuses),
                    Step::Load { after } => subscriber.on_page(disk.page_after(after)),
                    Step::Close => return Err(CursorError::OtherLedger),
                    Step::Stuck => {
                        self.hang_up(index, now + self.delay);
                        break;
                    }
                    Step::Wait => break,
                }
                if roams && matches!(id, StreamId::Probe(_)) && rng.random_ratio(1, 3) {
                    self.hang_up(index, now + draw_ms(rng, 0..600));
                }
            }
        }
        Ok(())
    }

    fn hear_verdict(&mut self, stream: StreamId, server: usize, at: UnixUs, verdict: &Verdict) {
        let kept = self.record.keep_verdict(verdict.clone());
        self.record.heard_verdict(stream, server, at, kept);
        if let StreamId::Reader { reader, .. } = stream {
            self.readers[reader as usize].board.on_verdict(verdict);
        }
    }

    fn hear_statuses(&mut self, stream: StreamId, server: usize, at: UnixUs, statuses: &Statuses) {
        let kept = self.record.keep_statuses(statuses.clone());
        self.record.heard_statuses(stream, server, at, kept);
        if let StreamId::Reader { reader, .. } = stream {
            let reader = &mut self.readers[reader as usize];
            reader.heard = at;
            reader.board.on_statuses(reader.now(at), server, statuses);
        }
    }

    /// Whether every stream is open, and stands at the feed's end.
    pub fn have_caught_up(&self, feed: &Feed) -> bool {
        self.streams.iter().all(
            |stream| matches!(&stream.connection, Connection::Open(open) if open.cursor() == feed.cursor()),
        )
    }
}
