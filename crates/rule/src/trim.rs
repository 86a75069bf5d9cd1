//! Sums that f liars cannot raise.

use std::cmp::Ordering;

use floodwatch_model::shape::Size;

/// So few of the largest values are picked out as the values pass by. More are picked from a list of all.
const FEW: usize = 4;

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
#[inline]
pub fn trimmed(values: impl Iterator<Item = f32>, liars: usize) -> f32 {
    excess(values, liars, 0, 0.0)
}

/// The sum of values that may be negative, without the `loudest` largest, and with the `liars` lowest raised
/// to `-least`. So a liar can take no more than `least` away, whatever normal it claims.
#[inline]
pub fn excess(values: impl Iterator<Item = f32>, loudest: usize, liars: usize, least: f32) -> f32 {
    excess_by(values, loudest, liars, |&value| (value, least))
}

/// As [`excess`], where each value comes with a `least` of its own.
#[inline]
pub fn excess_of_each(values: impl Iterator<Item = (f32, f32)>, loudest: usize, liars: usize) -> f32 {
    excess_by(values, loudest, liars, |&pair| pair)
}

/// What is left out is never added and taken off again, since a liar's huge value would round the others away.
#[inline]
fn excess_by<T>(
    items: impl Iterator<Item = T>,
    loudest: usize,
    liars: usize,
    read: impl Fn(&T) -> (f32, f32),
) -> f32 {
    if loudest.max(liars) > FEW {
        return excess_of_list(listed(items), loudest, liars, read);
    }
    let (mut highest, mut lowest) = ([0.0; FEW], [(0.0, 0.0); FEW]);
    let bar = |count| if count == 0 { f32::INFINITY } else { 0.0 };
    let (sum, ..) =
        items.fold((0.0, bar(loudest), -bar(liars)), |(sum, high, low), item| match read(&item) {
            (value, _) if value > high => {
                let kept = displace(&mut highest[..loudest], value, |one, other| one > other);
                (sum + kept, highest[loudest - 1], low)
            }
            pair @ (value, _) if value < low => {
                let (kept, _) = displace(&mut lowest[..liars], pair, |one, other| one.0 < other.0);
                (sum + kept, high, lowest[liars - 1].0)
            }
            (value, _) => (sum + value, high, low),
        });
    sum + lowest[..liars].iter().map(|&(value, least)| value.max(-least)).sum::<f32>()
}

/// Puts the item in its place in a ranking, and returns the one that falls off its end.
#[inline]
fn displace<T>(ranking: &mut [T], mut item: T, outranks: impl Fn(&T, &T) -> bool) -> T {
    for held in ranking {
        if outranks(&item, held) {
            std::mem::swap(held, &mut item);
        }
    }
    item
}

#[inline(never)]
fn excess_of_list<T>(
    mut items: Vec<T>,
    loudest: usize,
    liars: usize,
    read: impl Fn(&T) -> (f32, f32),
) -> f32 {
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
#[inline]
pub fn honest_most<T: Ord + Copy>(values: impl Iterator<Item = T>, liars: usize) -> Option<T> {
    if liars > FEW {
        let mut values = listed(values);
        let place = values.len().checked_sub(liars + 1)?;
        return Some(*values.select_nth_unstable(place).1);
    }
    let mut highest = [None; FEW + 1];
    values.map(Some).for_each(|value| {
        if value > highest[liars] {
            displace(&mut highest[..=liars], value, |one, other| one > other);
        }
    });
    highest[liars]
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
        let figures = sizes.clone().map(|(is_guard, size)| (figure(size).max(0.0), is_guard));
        if liars == 0 {
            return larger_sum(figures);
        }
        let mut figures = listed(figures);
        clamp_lies(&mut figures, liars, sharing);
        larger_sum(figures.into_iter())
    };
    Size { pps: sum(|size| size.pps), bps: sum(|size| size.bps) }
}

/// A flood's size without its f loudest routers. Unlike [`size`], it is never more than the honest routers carry.
pub fn trimmed_size(sizes: impl Iterator<Item = (bool, Size)> + Clone, liars: usize) -> Size {
    let sum = |figure: fn(Size) -> f32| {
        let of_kind = |kind| {
            let own = sizes.clone().filter(move |&(is_guard, _)| is_guard == kind);
            trimmed(own.map(|(_, size)| figure(size).max(0.0)), liars)
        };
        of_kind(false).max(of_kind(true))
    };
    Size { pps: sum(|size| size.pps), bps: sum(|size| size.bps) }
}

/// A router's figure, and whether it is of the victim's guard.
type Figure = (f32, bool);

fn larger_sum(figures: impl Iterator<Item = Figure>) -> f32 {
    let add = |(others, guards), (value, is_guard)| match is_guard {
        true => (others, guards + value),
        false => (others + value, guards),
    };
    let (others, guards): (f32, f32) = figures.fold((0.0, 0.0), add);
    others.max(guards)
}

fn largest_first(one: &Figure, other: &Figure) -> Ordering {
    other.0.total_cmp(&one.0)
}

/// There must be a liar.
fn clamp_lies(figures: &mut [Figure], liars: usize, sharing: Sharing) {
    if liars < figures.len() {
        figures.select_nth_unstable_by(liars - 1, largest_first);
    }
    let (loudest, rest) = figures.split_at_mut(liars.min(figures.len()));
    let others = match sharing {
        Sharing::Among(routers) => routers.saturating_sub(liars).max(rest.len()),
        Sharing::Even => {
            rest.sort_unstable_by(largest_first);
            let mut showing = listed(rest.iter().copied().filter(|it| it.0 > 0.0));
            let ((middle, smallest), count) =
                (rest.split_at_mut(rest.len().saturating_sub(liars)), showing.len());
            let least = middle.last().map_or(0.0, |next| next.0.min(typical(&mut showing, count)));
            smallest.iter_mut().for_each(|it| it.0 = it.0.max(least));
            rest.len()
        }
    };
    let mean = rest.iter().map(|it| it.0).sum::<f32>() / (rest.len() * liars).max(1) as f32;
    let most = typical(rest, others).max(mean);
    loudest.iter_mut().for_each(|it| it.0 = most);
}

/// The median of `count` figures or their mean, whichever is less. Missing ones are zero.
fn typical(figures: &mut [Figure], count: usize) -> f32 {
    let middle = count.saturating_sub(1) / 2;
    if middle >= figures.len() {
        return 0.0;
    }
    let median = figures.select_nth_unstable_by(middle, largest_first).1.0;
    median.min(figures.iter().map(|it| it.0).sum::<f32>() / count as f32)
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
        fn few_liars_are_left_out_as_many_are(
            values in figures(-20..20, 0..12),
            (loudest, liars) in (0..=FEW, 0..=FEW),
        ) {
            let of_list = excess_of_list(values.clone(), loudest, liars, |&value| (value, 3.0));
            prop_assert_eq!(excess(values.iter().copied(), loudest, liars, 3.0), of_list);
            let mut sorted = Vec::from_iter(values.iter().map(|&it| it as i32));
            let most = honest_most(sorted.iter().copied(), liars);
            sorted.sort_unstable();
            prop_assert_eq!(most, sorted.into_iter().nth_back(liars));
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
        fn liars_add_nothing_to_a_trimmed_size(
            honest in vec((any::<bool>(), 0..10_000_u32, 0..10_000_u32), 0..20),
            lies in vec((any::<bool>(), 0..100_000_u32, 0..100_000_u32), 0..7),
        ) {
            let figure = |&(is_guard, pps, bps): &(_, u32, u32)| (is_guard, Size { pps: pps as f32, bps: bps as f32 });
            let truth = size(honest.iter().map(figure), 0, Sharing::Even);
            let found = trimmed_size(honest.iter().chain(&lies).map(figure), lies.len());
            prop_assert!(found.pps <= truth.pps && found.bps <= truth.bps);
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
