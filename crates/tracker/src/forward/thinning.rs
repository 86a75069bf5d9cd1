//! Thins samples without changing any class's count of packets.
//!
//! Neighbours of one class are merged: one of them is kept, with a chance in proportion to its weight, and gets the
//! weight of all. So every class keeps its exact total, and any part of a class keeps its mean. Old samples are merged
//! in larger groups than new ones, so each of the rule's windows keeps about as many.
//!
//! Each flood that a judge has named is thinned apart, like a class. So a loud one leaves a quiet neighbour its samples.

use floodwatch_model::shape::CLASSES;

use crate::chance::Dice;
use crate::intake::Entry;
use crate::time::{LATEST_MS, Ms, WINDOWS_MS};

/// So many floods of one key are told apart.
const FLOODS: usize = 7;
/// A window that nobody has heard keeps one more sample for each stretch of this length.
const EVEN_STEP_MS: Ms = WINDOWS_MS[1];

/// A sample that a sender holds for an excerpt.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub entry: Entry,
    pub is_late: bool,
    /// When it was first sent. Until then, when it came.
    pub since: Ms,
    /// How many samples have been merged into it, with itself.
    pub merged: f32,
    /// Tells the floods that have been named apart, if it is of one.
    pub flood: Option<u8>,
}

impl Held {
    fn stratum(&self) -> usize {
        self.flood.map_or(self.entry.class as usize, |flood| CLASSES + usize::from(flood) % FLOODS)
    }

    /// A late sample is as fresh as its arrival.
    fn importance(&self, now: Ms, lack: Lack) -> f32 {
        let age_ms = now - if self.is_late { self.since } else { self.entry.at };
        let most_ms = if lack == Lack::Everything { EVEN_STEP_MS } else { LATEST_MS };
        self.merged / (age_ms.clamp(0, most_ms) + WINDOWS_MS[0]) as f32
    }
}

/// How much of a window a judge may come to lack. It then has only the thinned samples to date and size a flood by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    Nothing,
    SomePages,
    /// No judge has heard of the key yet, or none does any longer.
    Everything,
}

/// One class's samples, while they are merged.
#[derive(Clone, Copy, Default)]
struct Merger {
    /// Of the samples that are still to come.
    samples: usize,
    importance: f32,
    /// How many more may be kept.
    places: usize,
    /// The last that was kept, and how much more importance its group takes.
    kept: usize,
    room: f32,
}

/// Leaves `most` samples, or one of each class if that is more. A rare class is thinned last.
///
/// A judge that has lost a few pages takes only the newest samples, and one that stood for much more time than its age would
/// make a false peak. So for a lossy line each flood keeps two samples for each doubling of age, even beyond `most`.
pub fn thin(samples: &mut Vec<Held>, most: usize, lack: Lack, now: Ms, dice: &mut Dice) {
    if samples.len() <= most {
        return;
    }
    let mut mergers = [Merger::default(); CLASSES + FLOODS];
    for held in samples.iter() {
        let merger = &mut mergers[held.stratum()];
        merger.samples += 1;
        merger.importance += held.importance(now, lack);
    }
    let fits = |&each: &usize| mergers.iter().map(|it| it.samples.min(each)).sum::<usize>() <= most;
    let each = (1..=most).rfind(fits).unwrap_or(1);
    mergers.iter_mut().for_each(|merger| merger.places = each);
    if lack != Lack::Nothing {
        let oldest_ms = samples.iter().map(|held| now - held.since).max().unwrap_or(0);
        let doublings = (1 + oldest_ms.max(0) / WINDOWS_MS[0]).ilog2() as usize;
        mergers[CLASSES..].iter_mut().for_each(|merger| merger.places = each.max(2 * doublings));
        let heaviest = mergers.iter_mut().max_by(|one, other| one.importance.total_cmp(&other.importance));
        if let Some(merger) = heaviest.filter(|_| lack == Lack::Everything) {
            merger.places = each.max(2 * doublings + (oldest_ms / EVEN_STEP_MS) as usize);
        }
    }

    let mut kept = Vec::<Held>::with_capacity(most);
    for held in samples.drain(..).rev() {
        let (merger, importance) = (&mut mergers[held.stratum()], held.importance(now, lack));
        if merger.places > 0 && (merger.room < importance / 2.0 || merger.samples <= merger.places) {
            (merger.kept, merger.room) = (kept.len(), merger.importance / merger.places as f32);
            merger.places -= 1;
            kept.push(held);
        } else {
            let group = &mut kept[merger.kept];
            let (weight, merged) = (group.entry.weight + held.entry.weight, group.merged + held.merged);
            if dice.roll() * weight < held.entry.weight {
                *group = held;
            }
            (group.entry.weight, group.merged) = (weight, merged);
        }
        merger.samples -= 1;
        merger.importance -= importance;
        merger.room -= importance;
    }
    samples.extend(kept.into_iter().rev());
}
