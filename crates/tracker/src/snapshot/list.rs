//! The prefix list under which a snapshot was taken.
//!
//! With that, an edit that a tracker has missed is made as if it came just after the restore. A row takes about three
//! bytes, since it has only its limits and its distance from the row before.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::{Limits, PrefixList, Terms};
use ipnet::IpNet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::prefix::Prefix;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Rows", into = "Rows")]
pub enum SavedList {
    /// It is packed only when it is written, which no sample waits for.
    Shared(Arc<PrefixList>),
    Read(Rows),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    limits: Vec<Limits>,
    rows: Vec<PackedRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct PackedRow {
    length: u8,
    /// How many prefixes of that length it lies after the row before.
    step: u128,
    /// The place of its limits.
    limits: usize,
}

impl From<Rows> for SavedList {
    fn from(rows: Rows) -> Self {
        Self::Read(rows)
    }
}

impl From<SavedList> for Rows {
    fn from(saved: SavedList) -> Self {
        match saved {
            SavedList::Shared(list) => Self::of(&list),
            SavedList::Read(rows) => rows,
        }
    }
}

impl PartialEq for SavedList {
    fn eq(&self, other: &Self) -> bool {
        Rows::from(self.clone()) == other.clone().into()
    }
}

impl SavedList {
    /// The present `list`, with the prefixes and limits of that time.
    pub fn revert(&self, list: &PrefixList) -> PrefixList {
        let (mut present, mut patch) = (list.iter().peekable(), BTreeMap::new());
        for (net, limits) in Rows::from(self.clone()).iter() {
            patch.extend(
                std::iter::from_fn(|| present.next_if(|row| row.net < net)).map(|row| (row.net, None)),
            );
            let terms = present.next_if(|row| row.net == net).map(|row| &*row.value);
            if terms.is_none_or(|terms| terms.limits != limits) {
                patch.insert(net, Some(Arc::new(Terms { limits, ..terms.cloned().unwrap_or_default() })));
            }
        }
        patch.extend(present.map(|row| (row.net, None)));
        PrefixList(list.patched(&patch.into_iter().collect()))
    }
}

impl Rows {
    fn of(list: &PrefixList) -> Self {
        let (mut packed, mut places, mut last) = (Self::default(), FxHashMap::default(), 0);
        for row in list.iter() {
            let limits = *places.entry(row.limits).or_insert_with(|| {
                packed.limits.push(row.limits);
                packed.limits.len() - 1
            });
            let prefix = Prefix::from(row.net);
            let distance = prefix.first().wrapping_sub(Prefix::new(last, prefix.length()).first());
            let step = distance.unbounded_shr(128 - u32::from(prefix.length()));
            packed.rows.push(PackedRow { length: prefix.length(), step, limits });
            last = prefix.first();
        }
        packed
    }

    fn iter(&self) -> impl Iterator<Item = (IpNet, Limits)> {
        self.rows.iter().scan(Prefix::default(), |last, row| {
            let distance = row.step.unbounded_shl(128u32.checked_sub(row.length.into())?);
            *last = Prefix::new(last.first().wrapping_add(distance), row.length);
            Some(((*last).into(), *self.limits.get(row.limits)?))
        })
    }
}

#[test]
fn any_list_is_had_back_from_any_other() {
    let list = |nets: &[&str], floor_pps| {
        let row = |net: &&str| floodwatch_model::groups::Listing {
            net: net.parse().unwrap(),
            limits: Limits { floor_pps, is_exempt: net.ends_with("/32"), ..Limits::default() },
            ..Default::default()
        };
        PrefixList::new(nets.iter().map(row).collect()).unwrap()
    };
    let lists = [
        list(&["0.0.0.0/0", "10.0.0.0/8", "10.1.1.0/24", "10.1.1.7/32", "10.4.0.0/14", "::/0"], None),
        list(&["10.0.0.0/8", "10.1.2.0/24", "::1/128", "2001:db8::/29"], None),
        list(&["10.0.0.0/8", "10.1.1.0/24", "255.255.255.255/32"], Some(1000)),
        PrefixList::default(),
    ];
    for former in &lists {
        let bytes = postcard::to_extend(&SavedList::Shared(former.clone().into()), Vec::new()).unwrap();
        let saved: SavedList = postcard::from_bytes(&bytes).unwrap();
        lists.iter().for_each(|present| assert_eq!(saved.revert(present), *former));
    }
}
