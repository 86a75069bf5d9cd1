//! When a rise is a flood, and what it is called. The floors, and the evidence that each shape needs, are in
//! [`floodwatch_rule::tiers`].

use crate::time::{LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// Traffic that spans no more than this is one burst: 50 ms, and a little for jitter in its delivery.
pub const BURST_MS: Ms = 54;
/// A long window remembers a flood that is over. Only this long after its last samples can it still begin a track.
pub const RECENT_MS: Ms = 2000;
/// Sampling puts a rate this many deviations from its mean once in 30,000 looks. A rate is sure beyond that.
pub const SURE_DEVIATIONS: f32 = 4.0;
/// A shape passes the rule in its luckiest window, whose rate can be so many deviations too high.
pub const LUCKY_WINDOW_DEVIATIONS: f32 = 3.0;
/// No flood with fewer samples a second is ever named, so a few strays hold no flood open for long.
pub const THINNEST_PER_S: f32 = 4e3 / LONGEST_WINDOW_MS as f32;
/// Among fewer samples than this, a single one can decide a name.
pub const THIN_SAMPLES: usize = 64;
/// Up to this many in a window, calm samples come by chance alone. More of them swing with their traffic.
pub const SPARSE_SAMPLES: f32 = 6.0;
/// This share of a flood's samples may be a trickle before or after it.
pub const TRICKLE_SHARE: f32 = 1.0 / 32.0;
/// Before its last few milliseconds, a flood has at least this part of the samples that an even rate would give.
pub const LEAST_OF_EVEN_SHARE: f32 = 1.0 / 8.0;
/// Samples that nearly all lie within this long are one burst, whatever trickle came before them.
pub const BUNCHED_MS: Ms = BURST_MS * 3 / 4;
/// Level traffic seems to have grown in one of e^GROWTH_NATS windows.
pub const GROWTH_NATS: f32 = 11.0;
/// So many unexplained samples are seldom chance, and a wrong guess costs only work.
pub const PROMISING_SAMPLES: f32 = 4.0;
/// Traffic has surely risen once this share of it is new.
pub const RISEN_SHARE: f32 = 0.5;
/// A flood that needs a longer window than this is too thin for any deadline, so it is never waited for.
pub const SUSPECT_WINDOW_MS: Ms = WINDOWS_MS[1];
/// For how long calm waits for a suspect rise to be named. The lease in hand outlasts it, so no status blinks.
pub const SUSPICION_MS: Ms = 500;
/// An unconfirmed flood is first reported when it has stayed so for this long. Most are confirmed sooner.
pub const UNCONFIRMED_AFTER_MS: Ms = 250;
/// A class is a part of a mixed attack if it has this share of the attack's packets or bits.
pub const PART_SHARE: f32 = 0.1;
/// A part must pass its share by so many deviations of sampling.
pub const PART_DEVIATIONS: f32 = 2.0;
/// A part must have begun within this long of its flood. It is sought only after as long again, so that a shape of its
/// own comes first.
pub const TOGETHER_MS: Ms = 500;
/// An amplifier is named if it sends this share of the answers.
pub const NAMED_AMPLIFIER_SHARE: f32 = 1.0 / 16.0;
/// So many samples, each from a source of its own, seldom come from fewer sources than any flood of fragments needs.
pub const FRAGMENT_SOURCES: f32 = 8.0;
/// With so many long NTP packets for each short one, the rule for `ntp` drops nearly all of a flood.
pub const LONG_NTP_FOR_EACH_SHORT: f32 = 8.0;
/// Within this share of [`LONG_NTP_FOR_EACH_SHORT`], the short packets may be named either way.
pub const NTP_RATIO_ERROR_SHARE: f32 = 0.15;
/// A flood that draws its protocol at random gives each other protocol this share of its packets. One that draws its
/// source ports gives each amplifier's port less, if it draws from 256 or more.
pub const CHANCE_SHARE: f32 = 1.0 / 256.0;
/// Overload that thins a router's usual samples by more than this factor can hide floods far above the least that it shows.
pub const BLINDING_THINNING_FACTOR: f32 = 4.0;
