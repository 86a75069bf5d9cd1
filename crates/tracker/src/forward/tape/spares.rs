//! The live pages that a judge keeps, to play them beside the tapes of the senders that it does not hear.
//!
//! A sender that is answered writes no tape. Its part of a flood may confirm nothing without the part on another's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::CALM_MS;
use crate::forward::page::{Item, SamplesPage};
use crate::forward::received::{Origin, Source};
use crate::time::Ms;

/// The oldest pages give way beyond this.
const MOST_BYTES: usize = 128 << 20;

pub type Spare = (Origin, Arc<SamplesPage>);

#[derive(Default)]
pub struct Spares {
    /// In the order in which they were taken.
    pages: VecDeque<Spare>,
    bytes: usize,
    /// When each sender last had an excerpt. Its progress matters only for as long as a flood can take to end.
    excerpt_at: BTreeMap<Source, Ms>,
}

impl Spares {
    pub fn keep(&mut self, origin: Origin, page: &SamplesPage) {
        if page.excerpts().next().is_some() {
            self.excerpt_at.insert(origin.source(), origin.at);
        } else if self.excerpt_at.get(&origin.source()).is_none_or(|&at| at + CALM_MS < origin.at) {
            return;
        }
        let items = Vec::from_iter(
            page.items
                .iter()
                .filter(|item| !item.is_about_tapes() && !matches!(item, Item::Service(_)))
                .cloned(),
        )
        .into();
        let page = SamplesPage { items, routers: Vec::new(), ..*page };
        self.bytes += bytes_of(&page);
        self.pages.push_back((origin, page.into()));
        self.forget_until(Ms::MIN);
    }

    pub fn forget_until(&mut self, time: Ms) {
        while let Some((_, page)) =
            self.pages.pop_front_if(|(origin, _)| origin.at < time || self.bytes > MOST_BYTES)
        {
            self.bytes -= bytes_of(&page);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Spare> {
        self.pages.iter()
    }
}

fn bytes_of(page: &SamplesPage) -> usize {
    let samples: usize = page.excerpts().map(|it| size_of_val(&it.samples[..])).sum();
    size_of::<(Spare, SamplesPage)>() + page.items.capacity() * size_of::<Item>() + samples
}
