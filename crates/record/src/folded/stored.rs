//! How a fold is stored. Format 8 has added the owners' watches and debts, and the starts that ends restate. It still
//! reads the folds of the formats before it.

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Owner, Watch};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::verdict::Stored;
use super::{DebtLog, Fold};
use crate::record::Record;

/// The first two variants are the `Option` that earlier formats have in its place.
#[derive(Serialize, Deserialize)]
enum Head<R, W, D> {
    Nothing,
    Verdict(Stored<R>),
    WithWatches(Option<Stored<R>>, W),
    /// Each restated start has the place of its end in the verdict.
    Whole(Option<Stored<R>>, W, D, Vec<(usize, UnixMs)>),
}

type Watches = Vec<(Owner, Watch)>;

impl Head<Record, Watches, DebtLog> {
    fn into_parts(self) -> (Option<Record>, Watches, DebtLog) {
        let (stored, watches, debts, starts) = match self {
            Self::Nothing => Default::default(),
            Self::Verdict(stored) => (Some(stored), Vec::new(), DebtLog::new(), Vec::new()),
            Self::WithWatches(stored, watches) => (stored, watches, DebtLog::new(), Vec::new()),
            Self::Whole(stored, watches, debts, starts) => (stored, watches, debts, starts),
        };
        let mut record = stored.map(Stored::into_record);
        for (place, began) in starts {
            if let Some(end) = record.as_mut().and_then(|it| it.ended.get_mut(place)) {
                end.began = Some(began);
            }
        }
        (record, watches, debts)
    }
}

impl Serialize for Fold {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ends = self.verdict.iter().flat_map(|record| &record.ended).enumerate();
        let starts = Vec::from_iter(ends.filter_map(|(place, end)| Some((place, end.began?))));
        let head = match self.verdict.as_ref().map(Stored::of) {
            verdict if !self.debts.is_empty() || !starts.is_empty() => {
                Head::Whole(verdict, &self.watches, &self.debts, starts)
            }
            verdict if !self.watches.is_empty() => Head::WithWatches(verdict, &self.watches),
            verdict => verdict.map_or(Head::Nothing, Head::Verdict),
        };
        let outline = (
            &self.region,
            head,
            self.position,
            self.set_back_ms,
            &self.senders,
            &self.watched,
            &self.revoked,
        );
        (outline, &self.victims, &self.ended, self.forgotten).serialize(serializer)
    }
}

/// A fold with no edits of victims, and no ended attacks to remember.
struct Outline(Fold);

impl<'de> Deserialize<'de> for Outline {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (region, head, position, set_back_ms, senders, watched, revoked) =
            Deserialize::deserialize(deserializer)?;
        let (verdict, watches, debts) = Head::into_parts(head);
        Ok(Self(Fold {
            verdict,
            set_back_ms,
            senders,
            watched,
            watches,
            debts,
            revoked,
            ..Fold::empty(region, position)
        }))
    }
}

impl<'de> Deserialize<'de> for Fold {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (Outline(outline), victims, ended, forgotten) = Deserialize::deserialize(deserializer)?;
        Ok(Self { victims, ended, forgotten, ..outline })
    }
}

impl Fold {
    /// With no edits of victims, and no ended attacks to remember.
    pub(crate) fn outline_in(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().map(|Outline(fold)| fold)
    }

    pub(crate) fn verdict_in(bytes: &[u8]) -> postcard::Result<Option<Record>> {
        let (_, head): (RegionName, _) = postcard::from_bytes(bytes)?;
        Ok(Head::into_parts(head).0)
    }
}
