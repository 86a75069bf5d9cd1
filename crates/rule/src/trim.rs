//! Sums that f liars cannot raise.

use floodwatch_model::shape::Size;

/// Where too few routers carry a flood for a sure size, one may carry this many times as much as the honest ones.
const UNEVEN: f32 = 4.0;

/// As `collect`, but with room for all that a filter may pass. A list that grows is moved again and again, which took a
/// third of the time that ends a campaign.
#[inline]
pub fn listed<T>(items: impl Iterator<Item = T>) -> Vec<T> {
    let (least, most) = items.size_hint();
    let mut list = Vec::with_capacity(most.unwrap_or(least));
    list.extend(items);
    list
}

/// The sum without the `liars` largest. It is never more than the honest values' sum, and never less than
/// that sum without its own `liars` largest.
pub fn trimmed(values: impl Iterator<Item = f32>, liars: usize) -> f32 {
    if liars == 0 {
        return values.sum();
    }
    excess(values, liars, 0, 0.0)
}

/// The sum of values that may be negative, without the `loudest` largest, and with the `liars` lowest raised
/// to `-least`. So a liar can take no more than `least` away, whatever normal it claims.
pub fn excess(values: impl Iterator<Item = f32>, loudest: usize, liars: usize, least: f32) -> f32 {
    let mut values = listed(values);
    let mut split = 0;
    for at in 0..values.len() {
        let is_above = values[at] > 0.0;
        values.swap(split, at);
        split += usize::from(is_above);
    }
    let (above, below) = values.split_at_mut(split);
    let kept = above.len().saturating_sub(loudest);
    if kept < above.len() {
        above.select_nth_unstable_by(kept, f32::total_cmp);
    }
    let raised = liars.min(below.len());
    if 0 < raised && raised < below.len() {
        below.select_nth_unstable_by(raised, f32::total_cmp);
    }
    below[..raised].iter_mut().for_each(|value| *value = value.max(-least));
    above[..kept].iter().chain(&*below).sum()
}

/// The largest value that more than `liars` of them reach.
pub fn honest_most<T: Ord + Copy>(values: impl Iterator<Item = T>, liars: usize) -> Option<T> {
    let mut values = listed(values);
    let place = values.len().checked_sub(liars + 1)?;
    Some(*values.select_nth_unstable(place).1)
}

/// Leaves each item in only one of the lists, which take turns to pick.
///
/// Then the lists' trimmed lengths count distinct items that honest routers saw. A liar that repeats the
/// others' items gets only as many turns as they do.
pub fn share_out(lists: &mut [&mut Vec<u16>]) {
    let mut is_taken = [0u64; 1 << 10];
    let mut turns: Vec<_> = (0..lists.len()).map(|list| (list, 0, 0)).collect();
    while !turns.is_empty() {
        turns.retain_mut(|(list, read, kept)| {
            let list = &mut *lists[*list];
            while let Some(&item) = list.get(*read) {
                *read += 1;
                let (word, bit) = (&mut is_taken[usize::from(item >> 6)], 1 << (item & 63));
                if *word & bit == 0 {
                    *word |= bit;
                    list[*kept] = item;
                    *kept += 1;
                    return true;
                }
            }
            list.truncate(*kept);
            false
        });
    }
}

/// A flood's size from the figures of the routers that carry the victim's traffic. The f largest and the f
/// smallest count as the nearest that remains, so with `a` routers sharing evenly it is within f/a of the truth.
///
/// Each figure says whether it is of the victim's guard. A packet passes an entrance and then the guard, so the
/// two kinds are added up apart, and the larger sum stands.
pub fn size(sizes: impl Iterator<Item = (bool, Size)> + Clone, liars: usize) -> Size {
    let sum = |figure: fn(Size) -> f32| {
        let mut values: Vec<f32> = sizes.clone().map(|size| figure(size.1).max(0.0)).collect();
        values.sort_unstable_by(f32::total_cmp);
        let (least, most) = match values.len().checked_sub(liars + 1) {
            Some(place) if place >= liars => (values[liars], values[place]),
            place => (0.0, place.map_or(f32::MAX, |place| UNEVEN * values[place])),
        };
        let sum = |is_guard| {
            let own = sizes.clone().filter(|size| size.0 == is_guard);
            own.map(|size| figure(size.1).max(least).min(most)).sum()
        };
        f32::max(sum(false), sum(true))
    };
    Size { pps: sum(|size| size.pps), bps: sum(|size| size.bps) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Whole numbers, so that sums are exact in any order.
    fn figures(
        range: std::ops::Range<i32>,
        count: std::ops::Range<usize>,
    ) -> impl Strategy<Value = Vec<f32>> {
        vec(range.prop_map(|figure| figure as f32), count)
    }

    proptest! {
        #[test]
        fn liars_keep_a_trimmed_sum_between_the_honest_sum_and_its_own_trimming(
            honest in figures(0..100, 0..20),
            lies in figures(0..100_000, 0..5),
        ) {
            let (liars, honest_values) = (lies.len(), || honest.iter().copied());
            let sum = trimmed(honest_values().chain(lies), liars);
            prop_assert!((trimmed(honest_values(), liars)..=honest_values().sum()).contains(&sum));
        }

        #[test]
        fn a_poisoned_normal_takes_away_one_sample_and_an_echo_adds_none(
            honest in figures(0..100, 0..20),
            lies in figures(-100_000..100_000, 0..5),
        ) {
            let (liars, honest_values) = (lies.len(), || honest.iter().copied());
            let sum = excess(honest_values().chain(lies), liars, liars, 1.0);
            let least = trimmed(honest_values(), liars) - liars as f32;
            prop_assert!((least..=honest_values().sum()).contains(&sum));
        }

        #[test]
        fn liars_invent_no_source(honest in vec(vec(0..6u16, 0..9), 0..9), lies in vec(vec(0..999u16, 0..40), 0..4)) {
            let distinct = |lists: &[Vec<u16>]| lists.iter().flatten().collect::<BTreeSet<_>>().len();
            let mut lists = [&lies[..], &honest].concat();
            let all = distinct(&lists);
            share_out(&mut lists.iter_mut().collect::<Vec<_>>());
            prop_assert_eq!(lists.iter().map(Vec::len).sum::<usize>(), all);
            prop_assert!(trimmed(lists.iter().map(|list| list.len() as f32), lies.len()) as usize <= distinct(&honest));
        }
    }

    #[test]
    fn a_liar_that_repeats_every_source_takes_only_its_turns() {
        let mut lists: Vec<Vec<u16>> =
            [(0..10).collect()].into_iter().chain((0..10).map(|source| vec![source])).collect();
        share_out(&mut lists.iter_mut().collect::<Vec<_>>());
        assert_eq!(trimmed(lists.iter().map(|list| list.len() as f32), 1), 9.0);
    }

    #[test]
    fn a_size_counts_a_hider_and_an_inflater_as_their_neighbours() {
        let pps = |each: &[f32]| size(each.iter().map(|&pps| (false, Size { pps, bps: 0.0 })), 1).pps;
        assert_eq!(
            [pps(&[0.0, 10.0, 10.0, 10.0]), pps(&[1e9, 10.0, 10.0, 10.0]), pps(&[30.0, 10.0])],
            [40.0; 3]
        );
        assert_eq!(pps(&[1e9, 10.0]), 50.0);
    }
}
