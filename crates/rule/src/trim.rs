//! Sums that f liars cannot raise.

use floodwatch_model::shape::Size;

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
    excess_by(listed(values), loudest, liars, |&value| (value, least))
}

/// As [`excess`], where each value comes with a `least` of its own.
pub fn excess_of_each(values: impl Iterator<Item = (f32, f32)>, loudest: usize, liars: usize) -> f32 {
    excess_by(listed(values), loudest, liars, |&pair| pair)
}

fn excess_by<T>(mut items: Vec<T>, loudest: usize, liars: usize, read: impl Fn(&T) -> (f32, f32)) -> f32 {
    let order = |one: &T, other: &T| read(one).0.total_cmp(&read(other).0);
    let mut split = 0;
    for at in 0..items.len() {
        let is_above = read(&items[at]).0 > 0.0;
        items.swap(split, at);
        split += usize::from(is_above);
    }
    let (above, below) = items.split_at_mut(split);
    let kept = above.len().saturating_sub(loudest);
    if kept < above.len() {
        above.select_nth_unstable_by(kept, order);
    }
    let raised = liars.min(below.len());
    if 0 < raised && raised < below.len() {
        below.select_nth_unstable_by(raised, order);
    }
    let lowest = below[..raised].iter().map(&read).map(|(value, least)| value.max(-least));
    above[..kept].iter().chain(&below[raised..]).map(|item| read(item).0).chain(lowest).sum()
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

/// [Shares the lists out](share_out), and gives a lower bound on the distinct items that honest routers saw.
///
/// An item that more routers show than can be lying is certain, whichever of them it has fallen to. Only the others
/// are trimmed.
pub fn share_out_and_count(lists: &mut [Vec<u16>], liars: usize) -> f32 {
    let routers =
        lists.iter().zip(0u32..).flat_map(|(list, router)| list.iter().map(move |&it| (it, router)));
    let mut shown = listed(routers);
    shown.sort_unstable();
    shown.dedup();
    let by_item = shown.chunk_by(|one, next| one.0 == next.0);
    let certain = Vec::from_iter(by_item.filter(|same| same.len() > liars).map(|same| same[0].0));
    share_out(&mut Vec::from_iter(&mut *lists));
    let doubtful =
        |list: &Vec<u16>| list.iter().filter(|it| certain.binary_search(it).is_err()).count() as f32;
    certain.len() as f32 + trimmed(lists.iter().map(doubtful), liars)
}

/// How a group's routers share a victim's traffic.
#[derive(Clone, Copy, Debug)]
pub enum Sharing {
    /// Evenly among those that have a figure, as in a guard. So one with a small figure may be hiding the rest.
    Even,
    /// In any way among so many, as in a cell.
    Among(usize),
}

/// A flood's size from its routers' figures.
///
/// The f largest may be lies, so together they count only for what the rest vouch for: f typical routers of the group,
/// or one mean figure if that is more. A flood through all of a group then has its size. Liars that are a quarter of a
/// cell add no more than a third to it, or one honest router's worth.
///
/// Each figure says whether it is of the victim's guard. A packet passes an entrance and then the guard, so the
/// two kinds are added up apart, and the larger sum stands.
pub fn size(sizes: impl Iterator<Item = (bool, Size)> + Clone, liars: usize, sharing: Sharing) -> Size {
    let sum = |figure: fn(Size) -> f32| {
        let mut figures = listed(sizes.clone().map(|(is_guard, size)| (figure(size).max(0.0), is_guard)));
        figures.sort_unstable_by(|one, other| other.0.total_cmp(&one.0));
        let (mut values, kinds): (Vec<_>, Vec<_>) = figures.into_iter().unzip();
        clamp_lies(&mut values, liars, sharing);
        let sum = |kind| values.iter().zip(&kinds).filter(|it| *it.1 == kind).map(|it| it.0).sum();
        f32::max(sum(false), sum(true))
    };
    Size { pps: sum(|size| size.pps), bps: sum(|size| size.bps) }
}

/// The `values` come largest first.
fn clamp_lies(values: &mut [f32], liars: usize, sharing: Sharing) {
    let (loudest, rest) = values.split_at_mut(liars.min(values.len()));
    let others = match sharing {
        Sharing::Among(routers) => routers.saturating_sub(liars).max(rest.len()),
        Sharing::Even => {
            let (middle, smallest) = rest.split_at_mut(rest.len().saturating_sub(liars));
            let showing = listed(middle.iter().chain(&*smallest).copied().filter(|&value| value > 0.0));
            let least = middle.last().map_or(0.0, |&next| next.min(typical(&showing, showing.len())));
            smallest.iter_mut().for_each(|value| *value = value.max(least));
            rest.len()
        }
    };
    let most = typical(rest, others).max(rest.iter().sum::<f32>() / (rest.len() * liars).max(1) as f32);
    loudest.fill(most);
}

/// The median of `count` values or their mean, whichever is less. The largest come first, and missing ones are zero.
fn typical(values: &[f32], count: usize) -> f32 {
    let median = values.get(count.saturating_sub(1) / 2);
    median.map_or(0.0, |median| median.min(values.iter().sum::<f32>() / count as f32))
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
        fn liars_add_a_third_or_one_routers_worth_to_a_size_at_most(
            honest in figures(1..100_000, 1..31),
            lies in figures(0..1_000_000, 0..11),
        ) {
            let truth: f32 = honest.iter().sum();
            let sure = pps(&[&honest[..], &lies].concat(), 10, Sharing::Among(40));
            prop_assert!(sure <= truth * (1.001 + (honest.len().min(3) as f32).recip()));
        }

        #[test]
        fn liars_invent_no_source(honest in vec(vec(0..6u16, 0..9), 0..9), lies in vec(vec(0..999u16, 0..40), 0..4)) {
            let distinct = |lists: &[Vec<u16>]| lists.iter().flatten().collect::<BTreeSet<_>>().len();
            let mut lists = [&lies[..], &honest].concat();
            let all = distinct(&lists);
            let count = share_out_and_count(&mut lists, lies.len());
            prop_assert_eq!(lists.iter().map(Vec::len).sum::<usize>(), all);
            prop_assert!(trimmed(lists.iter().map(|list| list.len() as f32), lies.len()) <= count);
            prop_assert!(count as usize <= distinct(&honest));
        }
    }

    #[test]
    fn a_liar_that_repeats_every_source_takes_only_its_turns() {
        let mut lists: Vec<Vec<u16>> =
            [(0..10).collect()].into_iter().chain((0..10).map(|source| vec![source])).collect();
        share_out(&mut lists.iter_mut().collect::<Vec<_>>());
        assert_eq!(trimmed(lists.iter().map(|list| list.len() as f32), 1), 9.0);
    }

    fn pps(each: &[f32], liars: usize, sharing: Sharing) -> f32 {
        size(each.iter().map(|&pps| (false, Size { pps, bps: 0.0 })), liars, sharing).pps
    }

    #[test]
    fn a_guards_size_counts_a_hider_and_an_inflater_as_their_neighbours() {
        let each = [[0.0, 10.0, 10.0, 10.0], [1e9, 10.0, 10.0, 10.0]];
        assert_eq!(each.map(|figures| pps(&figures, 1, Sharing::Even)), [40.0; 2]);
    }

    #[test]
    #[should_panic = "too small"]
    fn limit_a_flood_through_over_half_of_a_cell_has_under_two_thirds_of_its_size() {
        assert!(pps(&[10.0; 24], 10, Sharing::Among(40)) >= 160.0, "it is too small");
    }

    #[test]
    #[should_panic = "too small"]
    fn limit_an_uneven_flood_through_two_routers_has_half_of_its_size() {
        assert!(pps(&[30.0, 10.0], 1, Sharing::Among(40)) >= 40.0, "it is too small");
    }

    #[test]
    fn an_even_flood_has_its_size_if_it_fills_its_cell_or_one_router_may_lie() {
        assert_eq!(pps(&[10.0; 40], 10, Sharing::Among(40)), 400.0);
        assert_eq!(pps(&[10.0; 2], 1, Sharing::Among(40)), 20.0);
    }
}
