//! Which prefixes name a flood that is spread over addresses. The tests of spread are in [`floodwatch_rule::spread`].

use crate::time::{LONGEST_WINDOW_MS, Ms};

/// Fewer addresses than this are hosts, and no carpet.
pub const FEWEST_ADDRESSES: f32 = 8.0;
/// No shape is a flood with fewer samples than this.
pub const FEWEST_NAMING_SAMPLES: f32 = 4.0;
/// An even carpet looks like some narrower names once in e^NAME_NATS tries: 10,000.
pub const NAME_NATS: f64 = 9.2;
/// This share of a flood's samples may lie outside its names.
pub const STRAY_SHARE: f64 = 1.0 / 32.0;
/// No choice is surer than so many samples make it. Otherwise any gap, however small, would break up a loud carpet.
/// So up to four names are worth sparing a quarter of a prefix, and ten are worth sparing half.
pub const SUREST_CHOICE_SAMPLES: f64 = 128.0;
/// A host with less of a carpet's samples than this is left to the carpet's reviews.
pub const LOUD_HOST_SHARE: f32 = 1.0 / 16.0;
/// A node that stands in for floods under their floor must have this share of them in each half.
pub const LEAST_SHARE_OF_HALF: f32 = 0.125;
/// A name with fewer samples for each address than this share of the densest waits for the next round.
pub const SAME_ROUND_DENSITY_SHARE: f64 = 0.25;
/// So much of a young flood can still lie in the datagrams that its routers are filling, on average.
pub const UNSENT_MS: Ms = 500;
/// Unsent datagrams and chance make a young flood's rate read no more than this many times too low.
pub const MOST_RATE_ERROR_FACTOR: f32 = 2.0;
/// A flood's count is taken to lie within so many deviations of its mean.
pub const COUNT_DEVIATIONS: f32 = 2.5;
/// How long a flood's narrow names have to pass the rule, before a wider one may stand in for them.
pub const YOUNG_CARPET_MS: Ms = 4000;
/// The evidence for a carpet grows with the square of its samples, so this share more adds half to it.
pub const UNDECIDED_SHORTFALL_SHARE: f32 = 0.25;
/// Finer samples are not taken for fewer addresses than this. They would name each step of a carpet that sweeps its /24.
pub const MANY_ADDRESSES: u128 = 256;
/// In a site's services that rise together, the proportions change by less than this factor.
pub const MIX_CHANGE_FACTOR: f32 = 8.0;
/// Chance changes the proportions of what rises together by [`MIX_CHANGE_FACTOR`] once in 60,000 times.
pub const APART_NATS: f32 = 9.2;
/// A prefix that is longer than the carpet beside it by more bits than this has only the carpet's strays.
pub const MOST_FRINGE_BITS: u8 = 4;
/// A host or part stands out of a carpet with so many samples beyond [`RISE`](super::RISE) times the usual, since it is
/// picked from among thousands.
pub const STANDING_OUT_SAMPLES: f32 = 6.0;
/// Equal halves differ by so much once in 70 times.
pub const UNLIKE_NATS: f32 = 3.0;
/// A carpet has turned into scattered victims if those leave less than this share of its samples.
pub const SCATTERED_LEFT_SHARE: f32 = 0.25;
/// So many samples of an even carpet fall nearly all in one half once in a hundred million times.
pub const LOPSIDED_SAMPLES: f32 = 48.0;
/// A carpet surges with so many samples beyond [`SURGE_RATES`] times its rate. So a heavy flood on one of its hosts is
/// named about as soon as it would be by itself.
pub const SURGE_SAMPLES: f32 = 64.0;
/// A steady carpet stays under this many times the rate of its last review.
pub const SURGE_RATES: f32 = 2.0;
/// Datagrams bunch samples for up to this long.
pub const DATAGRAM_BUNCH_MS: Ms = 50;
/// A carpet's tracks wait for this long in a surge, so that the new victims' addresses can repeat.
pub const SURGE_MS: Ms = 1000;
/// A carpet that has been seen to move is taken to go on for this long, since a review can have too few samples to show it.
pub const MOVING_MS: Ms = 2500;
/// A flood that stays in place has so many votes once in some hundred tries, and far less often if it has many samples.
pub const FEWEST_MOTION_VOTES: f32 = 4.0;
/// The samples of a part that is flooded throughout lie so close together once in 400 times.
pub const BRIEF_NATS: f32 = 6.0;
/// So many carpets of a second fit in the longest window, one after another.
pub const FEW_IN_TURN: usize = LONGEST_WINDOW_MS as usize / 1000;
/// So many stretches that end one after another, or that begin in the order of their addresses, are one carpet.
pub const ORDERED_ENDS: usize = 6;
/// What is left of a carpet is only strays if it has fewer samples than this.
pub const FEWEST_LEFTOVER_SAMPLES: f32 = 2.0;
/// A carpet's end waits this long for a part that goes on. The part must first stand apart and get a key, and the rule
/// can then take a longest window to name it.
pub const NARROWING_MS: Ms = LONGEST_WINDOW_MS * 3 / 2;
/// A few samples of a flood at its limit can read this low.
pub const LEFT_SHARE_OF_LIMIT: f32 = 0.5;
