//! How a fold stores its verdict: in the layout of the earlier formats, followed by the fields that those lack.

use floodwatch_model::attack::Rate;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::record::{Begin, Key, Record};

#[derive(Serialize, Deserialize)]
pub(crate) struct BeginExtras {
    reported_peak: Option<Rate>,
    within: Option<Key>,
}

impl BeginExtras {
    pub(crate) fn of(begin: &Begin) -> Self {
        Self { reported_peak: begin.profile.reported_peak, within: begin.within }
    }

    pub(crate) fn put_into(self, begin: &mut Begin) {
        begin.profile.reported_peak = self.reported_peak;
        begin.within = self.within;
    }
}

#[derive(Serialize, Deserialize)]
struct Stored<R> {
    record: R,
    begins: Vec<BeginExtras>,
    /// Those of the changes, and then those of the ends.
    reported_peaks: Vec<Option<Rate>>,
}

impl<'a> From<&'a Record> for Stored<&'a Record> {
    fn from(record: &'a Record) -> Self {
        let changes = record.changed.iter().chain(record.ended.iter().map(|end| &end.last));
        Self {
            record,
            begins: record.began.iter().map(BeginExtras::of).collect(),
            reported_peaks: changes.map(|change| change.profile.reported_peak).collect(),
        }
    }
}

impl Stored<Record> {
    fn joined(self) -> Record {
        let Self { mut record, begins, reported_peaks } = self;
        for (begin, extras) in record.began.iter_mut().zip(begins) {
            extras.put_into(begin);
        }
        let changes = record.changed.iter_mut().chain(record.ended.iter_mut().map(|end| &mut end.last));
        for (change, reported_peak) in changes.zip(reported_peaks) {
            change.profile.reported_peak = reported_peak;
        }
        record
    }
}

pub(super) fn serialize<S: Serializer>(verdict: &Option<Record>, serializer: S) -> Result<S::Ok, S::Error> {
    verdict.as_ref().map(Stored::from).serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Record>, D::Error> {
    Ok(Option::<Stored<Record>>::deserialize(deserializer)?.map(Stored::joined))
}

/// For a verdict that is always there.
pub(crate) mod whole {
    use super::*;

    pub fn serialize<S: Serializer>(verdict: &Record, serializer: S) -> Result<S::Ok, S::Error> {
        Stored::from(verdict).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Record, D::Error> {
        Stored::deserialize(deserializer).map(Stored::joined)
    }
}
