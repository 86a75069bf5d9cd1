//! The recent changes of the prefix list, so that a sender or a reader fetches only the rows that differ from its copy.

use std::cell::OnceCell;
use std::collections::{HashMap, VecDeque};

use floodwatch_daemon::parts::Step;
use floodwatch_model::groups::{Limits, PrefixList, Terms};
use floodwatch_tables::{Blob, Difference, Digest, Patch};
use ipnet::IpNet;

/// Some 8 MB, or seven hours of ten rows a second, beyond the length of the list itself. A sender that is further behind
/// fetches the whole list.
const SPARE_ROWS: usize = 250_000;
/// Fewer rows than this reach any sender within a second or so.
const LONG_PATCH_ROWS: usize = 1000;
/// Looking for more than these would hold up the version.
const MOST_EARLY_ROWS: usize = 20_000;
/// Senders that keep up have one of the last few lists.
const MOST_ENCODED: usize = 16;

pub struct Lists {
    current: PrefixList,
    /// The oldest comes first.
    changes: VecDeque<Change>,
    rows: usize,
    /// The next step from some of those lists, as it is sent.
    encoded: HashMap<Digest, Blob>,
    /// The digest of a whole list, and that list as it is sent. It serves for as long as patches lead on from it.
    whole: Option<(Digest, Blob)>,
}

struct Change {
    from: Digest,
    patch: Patch<Terms>,
    /// For an address that both lists protect.
    alters_limits: bool,
    /// A long patch is a step of its own, and is encoded once.
    long: Option<OnceCell<Blob>>,
}

impl Lists {
    pub fn new(current: PrefixList) -> Self {
        Self { current, changes: VecDeque::new(), rows: 0, encoded: HashMap::new(), whole: None }
    }

    /// Call it for every version, since a sender may have got its list from another server. A long change is noted in two
    /// parts, since a sender can regroup its routers as soon as it has the first.
    pub fn go_on_to(&mut self, next: &PrefixList) {
        let old = self.current.clone();
        let mut edits = old.diff(next);
        if edits.len() <= LONG_PATCH_ROWS {
            let is_altered =
                |net| limits(&old, net).zip(limits(next, net)).is_some_and(|(old, new)| old != new);
            let alters_limits = edits.iter().any(|it| is_altered(it.net));
            return self.note(edits.into_iter().collect(), next, alters_limits);
        }
        match with_limits_of(&old, next, &mut edits) {
            Some(halfway) => {
                self.note(old.diff(&halfway).into_iter().collect(), &halfway, true);
                self.note(edits.into_iter().collect(), next, false);
            }
            None => self.note(old.diff(next).into_iter().collect(), next, true),
        }
    }

    fn note(&mut self, patch: Patch<Terms>, next: &PrefixList, alters_limits: bool) {
        if *next == self.current {
            return;
        }
        let long = (patch.edits().len() > LONG_PATCH_ROWS).then(OnceCell::new);
        self.rows += patch.edits().len();
        self.changes.push_back(Change { from: self.current.digest(), patch, alters_limits, long });
        while let Some(oldest) = self.changes.pop_front_if(|_| self.rows > next.len() + SPARE_ROWS) {
            self.rows -= oldest.patch.edits().len();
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
        let Some(first) = self.place_of(held) else { return Step::Whole(self.whole()) };
        if let Change { patch, long: Some(encoded), .. } = &self.changes[first] {
            return Step::Patch(encoded.get_or_init(|| Blob::encode(patch)).clone());
        }
        let encoded = Blob::encode(&joined(self.changes.range(first..).take_while(|it| it.long.is_none())));
        if self.encoded.len() < MOST_ENCODED {
            self.encoded.insert(held, encoded.clone());
        }
        Step::Patch(encoded)
    }

    /// Whether all that is left to fetch is long, and changes the limits of no address that stays protected.
    pub fn keeps_limits_of(&self, held: Digest) -> bool {
        self.place_of(held).is_some_and(|first| {
            self.changes[first].long.is_some() && !self.changes.range(first..).any(|it| it.alters_limits)
        })
    }

    /// What makes the current list of that one. None if that one is unknown, or too old.
    pub fn patch_from(&self, held: Digest) -> Option<Patch<Terms>> {
        let first = if held == self.current.digest() { self.changes.len() } else { self.place_of(held)? };
        Some(joined(self.changes.range(first..)))
    }

    fn place_of(&self, list: Digest) -> Option<usize> {
        self.changes.iter().rposition(|change| change.from == list)
    }

    fn whole(&mut self) -> Blob {
        let leads_on =
            |&(list, _): &(Digest, Blob)| list == self.current.digest() || self.place_of(list).is_some();
        let whole = self.whole.clone().filter(leads_on);
        let whole = whole.unwrap_or_else(|| (self.current.digest(), Blob::encode(&self.current.to_patch())));
        self.whole.insert(whole).1.clone()
    }
}

fn joined<'a>(changes: impl Iterator<Item = &'a Change>) -> Patch<Terms> {
    changes.flat_map(|change| change.patch.edits()).cloned().collect()
}

/// None where the list protects nothing.
fn limits(list: &PrefixList, net: IpNet) -> Option<Limits> {
    list.longest(net).map(|row| row.limits).or(list.is_empty().then(Limits::default))
}

/// `old`, with just enough of the `edits` that each address which it protects has the limits of `new`. It leaves the
/// others. None if those would be long too, or if either list is empty, which stands for all addresses.
fn with_limits_of(
    old: &PrefixList,
    new: &PrefixList,
    edits: &mut Vec<Difference<Terms>>,
) -> Option<PrefixList> {
    let (mut list, mut room) = (old.clone(), MOST_EARLY_ROWS);
    // A row that is taken changes what those inside it inherit.
    while !list.is_empty() {
        let is_needed = |it: &mut Difference<Terms>| match limits(&list, it.net) {
            None => list != *old && limits(old, it.net).is_some() && limits(new, it.net).is_some(),
            own => own != limits(new, it.net),
        };
        let needed = Patch::from_iter(edits.extract_if(.., is_needed).take(room + 1));
        if needed.edits().is_empty() {
            return Some(list);
        }
        room = room.checked_sub(needed.edits().len())?;
        list = PrefixList(list.patched(&needed));
    }
    None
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

    #[test]
    fn the_rows_that_change_limits_come_before_a_long_rest() {
        let row = |net: &str, ceiling_pps| Listing {
            net: net.parse().unwrap(),
            limits: Limits { ceiling_pps, ..Limits::default() },
            ..Listing::default()
        };
        let old = PrefixList::new(vec![row("10.0.0.0/8", None), row("11.0.0.0/8", None)]).unwrap();
        let first = vec![row("10.0.0.0/8", Some(9)), row("10.1.0.0/16", None), row("11.1.0.0/16", None)];
        let rest = list(0..5000);
        let new = PrefixList::new(rest.iter().map(Listing::from).chain(first.clone()).collect()).unwrap();
        let mut lists = Lists::new(old.clone());
        let Step::Patch(patch) = lists.step_between(old.digest(), &new) else { panic!("it knows that list") };
        let halfway = PrefixList(old.patched(&patch.decode().unwrap()));
        assert_eq!(halfway, PrefixList::new(first).unwrap());
        assert!(!lists.keeps_limits_of(old.digest()) && lists.keeps_limits_of(halfway.digest()));
        assert_eq!(catch_up(&mut lists, halfway).len(), 1);
    }
}
