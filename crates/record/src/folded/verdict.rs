//! How a fold stores its verdict: in the layout of the earlier formats, followed by the fields that those lack.

use floodwatch_model::attack::Rate;
use serde::{Deserialize, Serialize};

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
pub(super) struct Stored<R> {
    record: R,
    begins: Vec<BeginExtras>,
    /// Those of the changes, and then those of the ends.
    reported_peaks: Vec<Option<Rate>>,
}

impl<'a> Stored<&'a Record> {
    pub(super) fn of(record: &'a Record) -> Self {
        let changes = record.changed.iter().chain(record.ended.iter().map(|end| &end.last));
        Self {
            record,
            begins: record.began.iter().map(BeginExtras::of).collect(),
            reported_peaks: changes.map(|change| change.profile.reported_peak).collect(),
        }
    }
}

impl Stored<Record> {
    pub(super) fn into_record(self) -> Record {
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
