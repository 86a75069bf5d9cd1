//! The templates that one router has announced, in bounded room.

use smallvec::SmallVec;

use super::rates::Origin;
use super::template::{FIRST_ID, Template};
use crate::health::{Format, Refused};
use crate::prefetch::prefetch;
use crate::timing::{Micros, SECOND};

const MAX_TEMPLATES: usize = 512;
/// When there is no room, a template that has been neither used nor announced for this long makes way.
const MEMORY: Micros = 60 * SECOND;
/// An exporter that has given no sign of sampling for this long, or for a round of its templates, does not sample.
const RATE_WAIT: Micros = 20 * SECOND;

/// A session, and its number for the template.
pub type Key = (u32, u16);

#[derive(Default)]
pub struct Templates {
    /// Sorted, each with its place in `known`.
    index: SmallVec<[(Key, u16); 4]>,
    /// A router that sends packet sections has one for them and one for options, and few records in a datagram
    /// to share the cost of a cache miss.
    known: SmallVec<[Known; 2]>,
    swept: Micros,
    /// How many have come that were not known.
    pub learned: u64,
}

pub struct Known {
    key: Key,
    pub template: Template,
    /// As it was announced.
    bytes: Box<[u8]>,
    used: Micros,
    pub unsampled_from: Micros,
    /// The decoder's revision and the origin of its latest record, and the rate that was found for those.
    pub rate: Option<((u64, Origin), Option<u32>)>,
}

impl Templates {
    #[inline]
    fn search(&self, key: Key) -> Result<usize, usize> {
        self.index.binary_search_by_key(&key, |entry| entry.0)
    }

    pub fn has(&self, key: Key) -> bool {
        self.search(key).is_ok()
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
        format: Format,
        key: Key,
        is_options: bool,
        set: &mut &[u8],
    ) -> Result<&mut Known, Refused> {
        // Whatever the new one is, the old one no longer holds.
        let (old, whole) = (self.remove(key), *set);
        let template = Template::parse(format, is_options, set).ok_or(Refused::BadTemplate)?;
        if self.known.len() == MAX_TEMPLATES && now > self.swept + SECOND {
            self.remove_if(|known| now > known.used + MEMORY);
            self.swept = now;
        }
        if key.1 < FIRST_ID || self.known.len() == MAX_TEMPLATES {
            return Err(Refused::BadTemplate);
        }
        self.learned += u64::from(old.is_none());
        let unsampled_from = match old {
            None => now + RATE_WAIT,
            // Exporters announce a template several times as they start, which is not yet a round.
            Some(old) if now + RATE_WAIT <= old.unsampled_from + SECOND => old.unsampled_from,
            Some(_) => 0,
        };
        let bytes = whole[..whole.len() - set.len()].into();
        self.index.insert(self.search(key).unwrap_or_else(|place| place), (key, self.known.len() as u16));
        let known = Known { key, template, bytes, used: now, unsampled_from, rate: None };
        let place = self.known.len();
        self.known.push(known);
        Ok(&mut self.known[place])
    }

    fn remove(&mut self, key: Key) -> Option<Known> {
        let (_, place) = self.index.remove(self.search(key).ok()?);
        let removed = self.known.swap_remove(place.into());
        if let Some(Ok(moved)) = self.known.get(usize::from(place)).map(|moved| self.search(moved.key)) {
            self.index[moved].1 = place;
        }
        Some(removed)
    }

    fn remove_if(&mut self, goes: impl Fn(&Known) -> bool) {
        let keys: Vec<_> = self.known.iter().filter(|known| goes(known)).map(|known| known.key).collect();
        keys.into_iter().for_each(|key| _ = self.remove(key));
    }

    /// Keeps those of these sessions.
    #[cold]
    pub fn retain(&mut self, stays: impl Fn(u32) -> bool) {
        self.remove_if(|known| !stays(known.key.0));
    }

    /// Each with its number, whether it is for options, and its bytes.
    pub fn announced_by(&self, session: u32) -> impl Iterator<Item = (u16, bool, Box<[u8]>)> {
        let own = self.known.iter().filter(move |known| known.key.0 == session);
        own.map(|known| (known.key.1, known.template.is_options, known.bytes.clone()))
    }
}
