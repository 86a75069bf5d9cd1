//! The templates that one router has announced, in bounded room.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::message::Domain;
use super::rates::Found;
use super::template::{FIRST_ID, Template};
use crate::health::Refused;
use crate::prefetch::prefetch;
use crate::timing::{Micros, SECOND};

const MAX_TEMPLATES: usize = 512;
/// When there is no room, a template that has been neither used nor announced for this long makes way.
const MEMORY: Micros = 60 * SECOND;
/// An exporter that has given no sign of sampling for this long, or for a round of its templates, does not sample.
const RATE_WAIT: Micros = 20 * SECOND;

pub type Key = (Domain, u16);

#[derive(Default)]
pub struct Templates {
    /// Sorted, each with its place in `known`.
    index: SmallVec<[(Key, u16); 4]>,
    /// A router that sends packet sections has one for them and one for options, and few records in a datagram
    /// to share the cost of a cache miss.
    known: SmallVec<[Known; 2]>,
    swept: Micros,
}

pub struct Known {
    key: Key,
    pub template: Template,
    /// As it was announced.
    bytes: Box<[u8]>,
    used: Micros,
    pub unsampled_from: Micros,
    /// For its latest record.
    pub rate: Found,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTemplate {
    key: Key,
    is_options: bool,
    bytes: Box<[u8]>,
}

impl Templates {
    #[inline]
    fn search(&self, key: Key) -> Result<usize, usize> {
        self.index.binary_search_by_key(&key, |entry| entry.0)
    }

    #[inline]
    pub fn for_use(&mut self, now: Micros, key: Key) -> Option<&mut Known> {
        let place = self.index[self.search(key).ok()?].1;
        let known = &mut self.known[usize::from(place)];
        prefetch(known);
        known.used = now;
        Some(known)
    }

    /// Takes one template record, after its number.
    pub fn learn(
        &mut self,
        now: Micros,
        key: Key,
        is_options: bool,
        set: &mut &[u8],
    ) -> Result<&Template, Refused> {
        // Whatever the new one is, the old one no longer holds.
        let (old, whole) = (self.remove(key), *set);
        let template = Template::parse(key.0.format, is_options, set).ok_or(Refused::BadTemplate)?;
        if self.known.len() == MAX_TEMPLATES && now > self.swept + SECOND {
            let stale = self.known.iter().filter(|known| now > known.used + MEMORY).map(|known| known.key);
            stale.collect::<Vec<_>>().into_iter().for_each(|key| _ = self.remove(key));
            self.swept = now;
        }
        if key.1 < FIRST_ID || self.known.len() == MAX_TEMPLATES {
            return Err(Refused::BadTemplate);
        }
        let unsampled_from = match old {
            None => now + RATE_WAIT,
            // Exporters announce a template several times as they start, which is not yet a round.
            Some(old) if now + RATE_WAIT <= old.unsampled_from + SECOND => old.unsampled_from,
            Some(_) => 0,
        };
        let bytes = whole[..whole.len() - set.len()].into();
        self.index.insert(self.search(key).unwrap_or_else(|place| place), (key, self.known.len() as u16));
        let known = Known { key, template, bytes, used: now, unsampled_from, rate: Found::default() };
        self.known.push(known);
        Ok(&self.known[self.known.len() - 1].template)
    }

    fn remove(&mut self, key: Key) -> Option<Known> {
        let (_, place) = self.index.remove(self.search(key).ok()?);
        let removed = self.known.swap_remove(place.into());
        if let Some(Ok(moved)) = self.known.get(usize::from(place)).map(|moved| self.search(moved.key)) {
            self.index[moved].1 = place;
        }
        Some(removed)
    }

    pub fn save(&self) -> Vec<SavedTemplate> {
        let saved = |Known { key, template, bytes, .. }: &Known| SavedTemplate {
            key: *key,
            is_options: template.is_options,
            bytes: bytes.clone(),
        };
        self.known.iter().map(saved).collect()
    }

    pub fn restore(saved: Vec<SavedTemplate>) -> Result<Self, Refused> {
        let mut templates = Self::default();
        for SavedTemplate { key, is_options, bytes } in saved {
            templates.learn(0, key, is_options, &mut &bytes[..])?;
        }
        templates.known.iter_mut().for_each(|known| known.unsampled_from = 0);
        Ok(templates)
    }
}
