//! The recent changes of the prefix list, so that a sender or a reader fetches only the rows that differ from its copy.

use std::collections::{HashMap, VecDeque};

use floodwatch_daemon::parts::Step;
use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_tables::{Blob, Digest, Patch};

/// Some 8 MB, or seven hours of ten rows a second. A sender that is further behind fetches the whole list.
const MOST_ROWS: usize = 250_000;
/// Senders that keep up have one of the last few lists.
const MOST_ENCODED: usize = 16;

pub struct Lists {
    current: PrefixList,
    /// The digest of each earlier list, and the patch that made the next one of it. The oldest comes first.
    changes: VecDeque<(Digest, Patch<Terms>)>,
    rows: usize,
    /// The patches from some of those lists to the current one, as they are sent.
    encoded: HashMap<Digest, Blob>,
    /// The digest of a whole list, and that list as it is sent. It serves for as long as patches lead on from it.
    whole: Option<(Digest, Blob)>,
}

impl Lists {
    pub fn new(current: PrefixList) -> Self {
        Self { current, changes: VecDeque::new(), rows: 0, encoded: HashMap::new(), whole: None }
    }

    /// Call it for every version, since a sender may have got its list from another server.
    pub fn go_on_to(&mut self, next: &PrefixList) {
        if *next == self.current {
            return;
        }
        let patch = Patch::from_iter(self.current.diff(next));
        self.rows += patch.edits().len();
        self.changes.push_back((self.current.digest(), patch));
        while let Some((_, oldest)) = self.changes.pop_front_if(|_| self.rows > MOST_ROWS) {
            self.rows -= oldest.edits().len();
        }
        self.current = next.clone();
        self.encoded.clear();
    }

    /// What a sender that has the list `held` should fetch next.
    pub fn step_between(&mut self, held: Digest, wanted: &PrefixList) -> Step<Blob> {
        self.go_on_to(wanted);
        if held == self.current.digest() {
            return Step::Nothing;
        }
        if let Some(encoded) = self.encoded.get(&held) {
            return Step::Patch(encoded.clone());
        }
        let Some(patch) = self.patch_from(held) else { return Step::Whole(self.whole()) };
        let encoded = Blob::encode(&patch);
        if self.encoded.len() < MOST_ENCODED {
            self.encoded.insert(held, encoded.clone());
        }
        Step::Patch(encoded)
    }

    /// What makes the current list of that one. None if that one is unknown, or too old.
    pub fn patch_from(&self, held: Digest) -> Option<Patch<Terms>> {
        let first = if held == self.current.digest() { self.changes.len() } else { self.place_of(held)? };
        Some(self.changes.range(first..).flat_map(|(_, patch)| patch.edits()).cloned().collect())
    }

    fn place_of(&self, list: Digest) -> Option<usize> {
        self.changes.iter().rposition(|&(from, _)| from == list)
    }

    fn whole(&mut self) -> Blob {
        let leads_on =
            |&(list, _): &(Digest, Blob)| list == self.current.digest() || self.place_of(list).is_some();
        let whole = self.whole.clone().filter(leads_on);
        let whole = whole.unwrap_or_else(|| (self.current.digest(), Blob::encode(&self.current.to_patch())));
        self.whole.insert(whole).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::groups::Listing;

    use super::*;

    fn list(blocks: std::ops::Range<u32>) -> PrefixList {
        let net = |k: u32| ipnet::Ipv4Net::new_assert((k << 8).into(), 24).into();
        PrefixList::new(blocks.map(|k| Listing { net: net(k), ..Listing::default() }).collect()).unwrap()
    }

    /// Takes the steps as a sender does, and returns the bytes of each.
    fn catch_up(lists: &mut Lists, mut own: PrefixList) -> Vec<usize> {
        let mut sizes = Vec::new();
        loop {
            let (from, text) = match lists.step_between(own.digest(), &lists.current.clone()) {
                Step::Nothing => return sizes,
                Step::Patch(text) => (own, text),
                Step::Whole(text) => (PrefixList::default(), text),
            };
            own = PrefixList(from.patched(&text.decode().unwrap()));
            sizes.push(text.bytes().len());
            assert!(sizes.len() <= 2);
        }
    }

    #[test]
    fn a_sender_fetches_what_it_has_missed_and_a_new_one_the_whole_list_once() {
        let mut lists = Lists::new(list(0..5000));
        let whole = catch_up(&mut lists, PrefixList::default())[0];
        for first in 1..=20 {
            lists.go_on_to(&list(first..5000 + first));
        }
        let [one, twenty] = [19, 0].map(|first| catch_up(&mut lists, list(first..5000 + first)));
        assert!(one[0] < 40 && twenty[0] < 400, "{one:?} {twenty:?}");
        assert_eq!(catch_up(&mut lists, list(9000..9001)), [whole, twenty[0]]);
    }
}
