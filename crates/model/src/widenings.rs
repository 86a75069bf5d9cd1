//! The versions of the configuration that protected more than the one before.
//!
//! A sender drops the samples of addresses that its prefix list lacks. So once it has had the time to take such a version,
//! and has not, its calm says nothing. A long list takes as long as its pieces keep coming.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::former::{MOST_FORMER, thin};
use crate::groups::{Limits, PrefixList, Terms};
use crate::time::{REVISION_TAKES, UnixMs};

/// Names the prefix list by which a sender keeps samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListStamp {
    /// That of the configuration. It is zero for a list from the sender's own file.
    pub version: u64,
    /// The start of the list's digest.
    pub digest: [u8; 3],
    /// Whether pieces of the sender's next list are arriving. Its calm then counts, even if this one is stale.
    pub is_fetching_next: bool,
}

impl ListStamp {
    pub fn of(version: u64, list: &PrefixList) -> Self {
        let [a, b, c, ..] = list.digest();
        Self { version, digest: [a, b, c], is_fetching_next: false }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Widenings {
    /// The last version that it was given.
    latest: Option<(u64, Arc<PrefixList>)>,
    /// Oldest first.
    all: Vec<Widening>,
}

#[derive(Clone, Copy, Debug)]
struct Widening {
    version: u64,
    /// From then on every sender must have it.
    due_at: UnixMs,
}

impl Widenings {
    /// For one who trusts all versions before this one. The default presumes that its first version is a widening.
    pub fn after(version: u64, list: &Arc<PrefixList>) -> Self {
        Self { latest: Some((version, list.clone())), all: Vec::new() }
    }

    /// That version is in force from `now` on. A repeat costs nothing.
    pub fn follow(&mut self, now: UnixMs, version: u64, list: &Arc<PrefixList>) {
        if self.latest.as_ref().is_some_and(|&(latest, _)| latest == version) {
            return;
        }
        let before = self.latest.replace((version, list.clone()));
        // A restored ledger gives its numbers out again.
        self.all.retain(|it| it.version < version);
        if before.as_ref().is_none_or(|(_, before)| protects_more(list, before)) {
            self.all.push(Widening { version, due_at: now + REVISION_TAKES });
            thin(&mut self.all, MOST_FORMER, |it| (now + REVISION_TAKES).since(it.due_at));
        }
    }

    /// From when on a sender with that version is stale. None if its list lacks nothing.
    pub fn stale_from(&self, version: u64) -> Option<UnixMs> {
        self.all.iter().find(|it| version < it.version).map(|it| it.due_at)
    }

    /// A sender that has the latest list lacks nothing, whatever its version. Nor does one with an empty list, which keeps
    /// every sample, unless a prefix has limits or guards.
    pub fn is_stale(&self, stamp: ListStamp, at: UnixMs) -> bool {
        let has = |list: &PrefixList| ListStamp::of(stamp.version, list).digest == stamp.digest;
        let is_plain = |terms: &Terms| terms.guards.is_empty() && terms.limits == Limits::default();
        let lacks_nothing = |(_, list): &(_, Arc<PrefixList>)| {
            has(list) || has(&PrefixList::default()) && list.values().all(is_plain)
        };
        self.stale_from(stamp.version).is_some_and(|from| from <= at)
            && !self.latest.as_ref().is_some_and(lacks_nothing)
    }
}

/// Whether an address may be protected that was not, or under other limits or guards.
fn protects_more(new: &PrefixList, old: &PrefixList) -> bool {
    let differs_at = |net| {
        let [old, new] = [old, new].map(|list| list.longest(net).filter(|row| !row.limits.is_exempt));
        new.is_some_and(|new| old.is_none_or(|old| (old.limits, &old.guards) != (new.limits, &new.guards)))
    };
    // An empty list protects every address.
    new.is_empty() && !old.is_empty() || old.diff(new).iter().any(|it| differs_at(it.net))
}

#[test]
fn a_sender_is_stale_two_seconds_after_the_first_addition_that_it_lacks() {
    let list = |nets: &[&str]| {
        let row = |net: &&str| crate::groups::Listing { net: net.parse().unwrap(), ..Default::default() };
        Arc::new(PrefixList::new(nets.iter().map(row).collect()).unwrap())
    };
    let lists = [
        list(&["10.0.0.0/8"]),
        list(&["10.0.0.0/8", "10.1.0.0/16"]),
        list(&["10.0.0.0/8", "11.0.0.0/8"]),
        list(&["11.0.0.0/8"]),
        list(&[]),
    ];
    let mut widenings = Widenings::default();
    let mut stale_from_s = |version: u64| {
        widenings.follow(UnixMs(10_000 * version), version, &lists[version as usize - 2]);
        Vec::from_iter((0..=version).map(|it| widenings.stale_from(it).map_or(0, |at| at.0 / 1000)))
    };
    assert_eq!(stale_from_s(2), [22, 22, 0]);
    assert_eq!(stale_from_s(3), [22, 22, 0, 0]);
    assert_eq!(stale_from_s(4), [22, 22, 42, 42, 0]);
    assert_eq!(stale_from_s(5), [22, 22, 42, 42, 0, 0]);
    assert_eq!(stale_from_s(6), [22, 22, 42, 42, 62, 62, 0]);
    let is_stale = |list| widenings.is_stale(ListStamp::of(0, list), UnixMs(70_000));
    assert!(is_stale(&lists[3]) && !is_stale(&lists[4]));
}

#[test]
fn a_sender_with_no_list_is_stale_only_if_a_prefix_has_terms_of_its_own() {
    let is_stale = |floor_pps| {
        let limits = Limits { floor_pps, ..Limits::default() };
        let row = crate::groups::Listing { net: "10.0.0.0/8".parse().unwrap(), limits, ..Default::default() };
        let mut widenings = Widenings::default();
        widenings.follow(UnixMs(0), 3, &Arc::new(PrefixList::new(vec![row]).unwrap()));
        widenings.is_stale(ListStamp::of(1, &PrefixList::default()), UnixMs(10_000))
    };
    assert_eq!([None, Some(1000)].map(is_stale), [false, true]);
}
