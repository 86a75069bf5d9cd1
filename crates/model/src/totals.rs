//! One row for a victim that several regions see at once, since people want the total.

use std::collections::BTreeMap;

use crate::attack::{Attack, Basis, Rate};
use crate::run::Size;
use crate::time::UnixMs;

/// Each row is one flood: the attacks on one victim that overlap in time with one of its attacks in another region. Rows
/// and their attacks stay in the given order.
pub fn rows<'a>(attacks: impl IntoIterator<Item = &'a Attack>) -> Vec<Vec<&'a Attack>> {
    let attacks = Vec::from_iter(attacks);
    let mut places = Vec::from_iter(0..attacks.len());
    places.sort_by_key(|&place| (attacks[place].victim, attacks[place].began_ms));
    // When the last row's flood ends in each of its regions.
    let (mut rows, mut ends) = (Vec::<Vec<usize>>::new(), BTreeMap::new());
    for place in places {
        let attack = attacks[place];
        let goes_on = ends.iter().any(|(&region, &end)| region != &attack.region && attack.began_ms <= end);
        match rows.last_mut() {
            Some(row) if goes_on && attack.victim.is_some() && attack.victim == attacks[row[0]].victim => {
                row.push(place)
            }
            _ => {
                ends.clear();
                rows.push(vec![place]);
            }
        }
        let last = ends.entry(&attack.region).or_insert(UnixMs(0));
        *last = end(attack).max(*last);
    }
    rows.iter_mut().for_each(|row| row.sort_unstable());
    rows.sort_unstable();
    rows.into_iter().map(|row| row.into_iter().map(|place| attacks[place]).collect()).collect()
}

/// The sum of one flood's sizes. What has passed both an entrance and a guard counts once.
pub fn sum(parts: &[&Attack], size: fn(&Attack) -> Size) -> Size {
    let sum = |figure: fn(Size) -> Rate| {
        Rate::reported(parts.iter().map(|part| (figure(size(part)), part.basis == Basis::Guard)))
    };
    Size { sure: sum(|it| it.sure), reported: sum(|it| it.reported) }
}

/// The largest sum of the peaks of those parts that were on at the same time.
pub fn peak(parts: &[&Attack]) -> Size {
    let (mut parts, mut on, mut peak) = (parts.to_vec(), Vec::<&Attack>::new(), Size::default());
    parts.sort_by_key(|part| part.began_ms);
    for part in parts {
        on.retain(|other| other.region != part.region && part.began_ms <= end(other));
        on.push(part);
        peak = peak.max(sum(&on, Attack::peak));
    }
    peak
}

fn end(attack: &Attack) -> UnixMs {
    attack.ended_ms.unwrap_or(UnixMs(u64::MAX))
}

#[test]
fn pulses_through_a_second_region_are_one_flood_whose_peak_has_only_one_of_them() {
    let attack = |(id, began, ended, peak_bps, basis)| Attack {
        peak_bps,
        basis,
        ..crate::customer::tests::attack(id, "10.0.0.1/32", began, Some(ended))
    };
    let all = [
        ("r1-4-1", 200, 210, 1, Basis::Cell),
        ("r1-3-1", 90, 150, 4, Basis::Cell),
        ("r1-2-1", 50, 60, 8, Basis::Cell),
        ("r2-1-1", 40, 70, 12, Basis::Guard),
        ("r1-1-1", 20, 30, 4, Basis::Cell),
        ("r0-1-1", 10, 100, 8, Basis::Cell),
        ("r0-2-1", 140, 160, 2, Basis::Cell),
    ];
    let all = all.map(attack);
    let rows = rows(&all);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| (row.len(), peak(row).reported.bps))), [(1, 1), (6, 16)]);
}
