//! A key that a sender forwards, and when each router's excerpt of it is repeated.

use std::collections::BTreeMap;

use super::excerpt::Draft;
use super::page::Compact;
use super::thinning::Lack;
use crate::chance::Dice;
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::routers::RouterIndex;
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms};

/// Samples that are no news gather for this long. An excerpt that waits for its answer is repeated as often.
pub const REPEAT_MS: Ms = 120;
/// How often one is repeated while no judge has answered its first pages, and while pages are being lost. With 95%
/// lost, one of the first 50 repeats reaches one of three judges 9,995 times in 10,000.
const FIRST_REPEAT_MS: Ms = 8;
const FIRST_REPEATS: Ms = 50;
pub const UNANSWERED_REPEAT_MS: Ms = 24;
/// Repeats for fear of loss take no more than some 3% of a core. A collector has an excerpt of each key for each of its
/// routers, and one that fell behind with those would be answered by no judge, and so never catch up.
const REPEATS_PER_MS: usize = 16;
/// How often an excerpt asks for an answer, and for how long that counts.
pub const ASK_MS: Ms = 480;
pub const ANSWER_LASTS_MS: Ms = 2000;
pub const IN_VAIN_AFTER_MS: Ms = ANSWER_LASTS_MS - ASK_MS;
/// A judge that is still busy has said so again by then.
pub const BUSY_LASTS_MS: Ms = 2 * ASK_MS;
/// An excerpt goes whole after this long, so that its baseline stays fresh and no judge forgets it.
pub const WHOLE_AFTER_MS: Ms = LONGEST_WINDOW_MS * 3 / 4;

/// It is kept until its samples have left the key's log, or they would be forwarded again.
pub struct Rise {
    pub classes: ClassSet,
    pub since: Ms,
    /// When it last rose in another class, or doubled.
    pub news_at: Ms,
    /// How long the sender's tape was when it last rose in another class.
    pub earlier_tape_bytes: usize,
    pub live_until: Ms,
    pub flooded_until: Ms,
    /// Whether it has risen above a baseline. With none, every busy key has risen.
    pub is_warm: bool,
    /// Whether its key had a baseline at the last sweep.
    pub was_key_warm: bool,
    /// The packets of its risen classes since the last sweep, and how many those were when it last made news.
    pub packets: f32,
    pub most_packets: f32,
    pub routers: BTreeMap<RouterIndex, Forwarded>,
    /// The router whose excerpt is repeated to learn what the judges have made of the key.
    pub asker: Option<RouterIndex>,
    /// When it last sent new samples of a risen class.
    pub evidence_at: Ms,
    pub answered_at: Ms,
    /// When it first asked since then.
    pub asked_at: Option<Ms>,
}

/// One router's part of a rise.
pub struct Forwarded {
    pub draft: Draft,
    /// While a tape is written: when it was last put on that, and the samples since.
    pub untaped: Option<(Ms, Box<Draft>)>,
    pub sent_whole_at: Ms,
    pub answered_at: Ms,
}

impl Default for Forwarded {
    fn default() -> Self {
        Self { draft: Draft::default(), untaped: None, sent_whole_at: LONG_AGO, answered_at: LONG_AGO }
    }
}

impl Forwarded {
    /// None unless it must be put on the tape. Earlier tapes have the samples that came by `taped_until`.
    pub fn take_untaped(
        &mut self,
        now: Ms,
        taped_until: Ms,
        key: Prefix,
        most: usize,
        dice: &mut Dice,
    ) -> Option<Vec<Compact>> {
        let (taped_at, draft) =
            self.untaped.get_or_insert_with(|| (LONG_AGO, self.draft.unsent_copy(taped_until).into()));
        let fresh = draft.thin_for_sending(now, key, most, Lack::Nothing, dice);
        (fresh > 0 || now >= *taped_at + WHOLE_AFTER_MS).then(|| {
            *taped_at = now;
            draft.latest(now, key, fresh)
        })
    }
}

impl Rise {
    pub fn over() -> Self {
        Self {
            classes: ClassSet::default(),
            since: LONG_AGO,
            news_at: LONG_AGO,
            earlier_tape_bytes: 0,
            live_until: LONG_AGO,
            flooded_until: LONG_AGO,
            is_warm: false,
            was_key_warm: false,
            packets: 0.0,
            most_packets: 0.0,
            routers: BTreeMap::new(),
            asker: None,
            evidence_at: LONG_AGO,
            answered_at: LONG_AGO,
            asked_at: None,
        }
    }

    /// It keeps only its samples.
    pub fn begin_anew(&mut self, now: Ms, is_key_warm: bool) {
        let anew = |(router, Forwarded { draft, untaped, .. })| {
            (router, Forwarded { draft, untaped, ..Forwarded::default() })
        };
        let routers = std::mem::take(&mut self.routers).into_iter().map(anew).collect();
        *self = Self { since: now, was_key_warm: is_key_warm, routers, ..Self::over() };
    }

    pub fn has_asked_in_vain(&self, now: Ms) -> bool {
        self.asked_at.is_some_and(|at| now >= at + IN_VAIN_AFTER_MS)
    }

    pub fn lack(&self, now: Ms, is_lossy: bool) -> Lack {
        match self.answered_at {
            LONG_AGO if now >= self.since + ASK_MS => Lack::Everything,
            _ if self.has_asked_in_vain(now) => Lack::Everything,
            _ if is_lossy => Lack::SomePages,
            _ => Lack::Nothing,
        }
    }

    /// A judge that hears the sender says what it lacks.
    pub fn is_heard(&self, now: Ms) -> bool {
        self.answered_at > LONG_AGO && !self.has_asked_in_vain(now)
    }

    /// When a router's excerpt is repeated, if the rise is heard and no judge lacks it.
    pub fn next_question_at(&self, now: Ms, router: RouterIndex) -> Ms {
        if self.asker != Some(router) {
            Ms::MAX
        } else if self.asked_at.is_some() {
            next_multiple(now + REPEAT_MS / 2, REPEAT_MS)
        } else if now < self.flooded_until || self.answered_at < self.evidence_at + ASK_MS {
            next_multiple(now.max(self.answered_at + ASK_MS), REPEAT_MS)
        } else {
            Ms::MAX
        }
    }
}

/// When an excerpt is repeated if no judge may have it. Its key has `own` excerpts, and the sender about `all`.
pub fn next_blind_repeat_at(now: Ms, news_at: Ms, own: usize, all: usize) -> Ms {
    let is_first = now < news_at + FIRST_REPEATS * FIRST_REPEAT_MS;
    next_multiple(
        now,
        if is_first { affordable(FIRST_REPEAT_MS, own) } else { affordable(UNANSWERED_REPEAT_MS, all) },
    )
}

/// Stretches the period at which so many items are repeated.
pub fn affordable(period_ms: Ms, items: usize) -> Ms {
    period_ms * items.div_ceil(period_ms as usize * REPEATS_PER_MS).max(1) as Ms
}

/// Repeats fall due together, so that they share pages.
pub fn next_multiple(time: Ms, step_ms: Ms) -> Ms {
    time - time.rem_euclid(step_ms) + step_ms
}
