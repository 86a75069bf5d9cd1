//! What readers were told, and when.
//!
//! A thousand readers hear the same few bodies, so a body is kept once and events refer to it.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_model::verdict::Verdict;
use serde::{Deserialize, Serialize};

use crate::time::UnixUs;

/// One subscription, which lasts through reconnections (to any server) by its cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StreamId {
    /// One of a reader's (usually two) streams. Readers set the time to alarm and the availability.
    Reader { reader: u32, lane: u8 },
    /// A stream that only has to be right and complete, such as one that roams between servers.
    Probe(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictId(pub(crate) usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusesId(pub(crate) usize);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Told {
    Verdict(VerdictId),
    Statuses(StatusesId),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Event {
    pub at: UnixUs,
    pub server: usize,
    pub told: Told,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Poll {
    pub server: usize,
    pub asked: UnixUs,
    pub at: UnixUs,
    pub answer: Option<StatusesId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    pub server: usize,
    pub region: RegionName,
    pub asked: UnixUs,
    #[serde(with = "as_json")]
    pub verdicts: Option<Vec<Verdict>>,
}

/// Servers are numbered as in the topology. Times are true times, not a server's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "as_json")]
    pub(crate) verdicts: Vec<Verdict>,
    pub(crate) statuses: Vec<Statuses>,
    pub(crate) streams: BTreeMap<StreamId, Vec<Event>>,
    pub(crate) polls: Vec<Poll>,
    pub(crate) histories: Vec<History>,
}

/// A verdict leaves out the fields that it lacks, so only a format that names its fields can hold one.
mod as_json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl Record {
    /// Keeps a body, for any number of events.
    pub fn keep_verdict(&mut self, verdict: Verdict) -> VerdictId {
        self.verdicts.push(verdict);
        VerdictId(self.verdicts.len() - 1)
    }

    /// Keeps a body, for any number of events and polls.
    pub fn keep_statuses(&mut self, statuses: Statuses) -> StatusesId {
        self.statuses.push(statuses);
        StatusesId(self.statuses.len() - 1)
    }

    /// Declares a stream, so that it is missed if it never hears anything.
    pub fn subscribed(&mut self, stream: StreamId) {
        self.streams.entry(stream).or_default();
    }

    /// A `verdict` event arrived.
    pub fn heard_verdict(&mut self, stream: StreamId, server: usize, at: UnixUs, verdict: VerdictId) {
        self.streams.entry(stream).or_default().push(Event { at, server, told: Told::Verdict(verdict) });
    }

    /// A `status` event arrived.
    pub fn heard_statuses(&mut self, stream: StreamId, server: usize, at: UnixUs, statuses: StatusesId) {
        self.streams.entry(stream).or_default().push(Event { at, server, told: Told::Statuses(statuses) });
    }

    /// A `GET /v1/regions` that began at `asked` was answered, or failed, at `at`.
    pub fn polled(&mut self, server: usize, asked: UnixUs, at: UnixUs, answer: Option<StatusesId>) {
        self.polls.push(Poll { server, asked, at, answer });
    }

    /// A region's history to its end, from before the first verdict that any stream heard.
    /// `None` means that a server that should have had it would not give it.
    pub fn read_history(
        &mut self,
        server: usize,
        region: RegionName,
        asked: UnixUs,
        verdicts: Option<Vec<Verdict>>,
    ) {
        self.histories.push(History { server, region, asked, verdicts });
    }

    pub fn has_histories(&self) -> bool {
        !self.histories.is_empty()
    }

    /// How many readers it holds.
    pub fn readers(&self) -> usize {
        self.streams.keys().filter(|stream| matches!(stream, StreamId::Reader { lane: 0, .. })).count()
    }

    /// Adds what other readers recorded. Returns false, and adds nothing, if `other` has a stream of
    /// this record or refers to a body that it does not hold, as a record from a file may.
    #[must_use]
    pub fn merge(&mut self, mut other: Self) -> bool {
        if other.streams.keys().any(|stream| self.streams.contains_key(stream)) || !other.is_whole() {
            return false;
        }
        for event in other.streams.values_mut().flatten() {
            match &mut event.told {
                Told::Verdict(id) => id.0 += self.verdicts.len(),
                Told::Statuses(id) => id.0 += self.statuses.len(),
            }
        }
        for id in other.polls.iter_mut().filter_map(|poll| poll.answer.as_mut()) {
            id.0 += self.statuses.len();
        }
        self.verdicts.append(&mut other.verdicts);
        self.statuses.append(&mut other.statuses);
        self.streams.append(&mut other.streams);
        self.polls.append(&mut other.polls);
        self.histories.append(&mut other.histories);
        true
    }

    fn is_whole(&self) -> bool {
        let answers = self.polls.iter().filter_map(|poll| poll.answer.map(Told::Statuses));
        self.streams.values().flatten().map(|event| event.told).chain(answers).all(|told| match told {
            Told::Verdict(id) => id.0 < self.verdicts.len(),
            Told::Statuses(id) => id.0 < self.statuses.len(),
        })
    }
}
