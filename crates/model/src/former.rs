//! Which earlier versions of the configuration are worth keeping, for the floods that are reported late.

use std::time::Duration;

pub const MOST_FORMER: usize = 32;

/// Of over `most` versions, oldest first, it drops the one that was in force most briefly for its age.
pub fn thin<T>(former: &mut Vec<T>, most: usize, replaced_ago: impl Fn(&T) -> Duration) {
    let brevity = |&place: &usize| {
        let (from, until) = (replaced_ago(&former[place - 1]), replaced_ago(&former[place]));
        from.as_micros() / (1 + from.saturating_sub(until).as_millis())
    };
    if let Some(place) = (1..former.len()).max_by_key(brevity).filter(|_| former.len() > most) {
        former.remove(place);
    }
}
