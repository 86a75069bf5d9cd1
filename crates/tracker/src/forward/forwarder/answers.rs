//! What a sender does with a judge's answer.

use std::collections::hash_map::Entry;

use super::{Forwarder, SWEEP_MS};
use crate::chance::Digest;
use crate::claim::Selector;
use crate::forward::assembler::MOST_WANTED;
use crate::forward::page::{Judgment, WantedKey, WeighedPage};
use crate::forward::rise::{ANSWER_LASTS_MS, BUSY_LASTS_MS, REPEAT_MS, Rise, next_multiple};
use crate::routers::RouterIndex;
use crate::shard::Shard;
use crate::time::{LONG_AGO, Ms};
use crate::tracker::Tracker;

impl Forwarder {
    pub fn on_answer(&mut self, tracker: &mut Tracker, answer: &WeighedPage) {
        let (context, shards) = tracker.shards();
        let now = context.now;
        self.loss.on_answered();
        if answer.is_busy {
            self.judges_busy_until = now + BUSY_LASTS_MS;
        } else if !answer.is_cut_off {
            self.asked_at = None;
            self.recorder.on_answer(now, self.page_number, answer.tape, context.routers);
        }
        self.questions.extend(&answer.questions);
        let written_at = now - Ms::from((now as u32).wrapping_sub(answer.written_at));
        for router in answer.lacking.iter().filter_map(|&vantage| context.routers.index_of(vantage)) {
            let line = self.lines.get_mut(usize::from(router));
            line.into_iter().for_each(|line| line.on_lacked(written_at, next_multiple(now, REPEAT_MS)));
        }
        let is_new = |it: &WantedKey| {
            self.rises.get(&shards.digester.of(it.key.into())).is_none_or(|rise| now >= rise.live_until)
        };
        // A judge asks only for the routers whose progress it is told.
        let is_whole = !(answer.is_busy || answer.is_cut_off)
            && answer.wanted.len() < MOST_WANTED
            && self.start.may_lack_floods(now)
            && context
                .routers
                .iter()
                .all(|(_, it)| it.coverage.complete_until() > LONG_AGO || !it.is_in_service());
        self.start.on_answer(now, !is_whole || answer.wanted.iter().any(is_new));
        for wanted in &answer.wanted {
            shards.of_mut(wanted.key.into()).tap_on_demand(context, wanted.key.into(), wanted.classes);
        }
        for flood in &answer.floods {
            let selector = Selector { victim: flood.victim.into(), classes: flood.classes, mark: flood.mark };
            let shard = shards.of_mut(selector.victim);
            if shard.keep_from_learning(context, selector) && !selector.victim.is_host() {
                self.withdraw_hosts(now, shard, &selector);
            }
        }
        for weighed in &answer.excerpts {
            let key = shards.digester.of(weighed.key.into());
            let Some((rise, router)) =
                self.rises.get_mut(&key).zip(context.routers.index_of(weighed.vantage))
            else {
                continue;
            };
            let live_until = rise.live_until;
            match (weighed.judgment, shards.key_mut(key)) {
                (Judgment::Flooded, _) if now < rise.live_until => {
                    rise.flooded_until = now + ANSWER_LASTS_MS;
                    rise.live_until = rise.live_until.max(next_multiple(rise.flooded_until, SWEEP_MS));
                    self.live_until = self.live_until.max(rise.live_until);
                    self.extended.extend((rise.live_until > live_until).then_some(key));
                }
                (Judgment::Unconfirmed, Some(key)) => key.distrust(router, now),
                _ => {}
            }
            rise.routers.entry(router).and_modify(|forwarded| forwarded.answered_at = now);
            self.on_heard(now, key);
        }
    }

    /// Ends the rises that may only be parts of a carpet.
    fn withdraw_hosts(&mut self, now: Ms, shard: &mut Shard, carpet: &Selector) {
        let is_part =
            |rise: &Rise| rise.classes | carpet.classes == carpet.classes && now >= rise.flooded_until;
        for key in shard.forwarded_hosts_in(carpet.victim) {
            if let Entry::Occupied(rise) = self.rises.entry(key)
                && is_part(rise.get())
            {
                rise.remove().routers.keys().for_each(|&router| self.lines[usize::from(router)].leave(key));
                shard.leave_to_carpet(key, carpet);
            }
        }
    }

    /// Stops the repeats that were only for fear of loss.
    fn on_heard(&mut self, now: Ms, key: Digest) {
        let Some(rise) = self.rises.get_mut(&key).filter(|rise| now < rise.live_until) else { return };
        let was_heard = rise.is_heard(now);
        (rise.answered_at, rise.asked_at) = (now, None);
        let routers = rise.asker.filter(|_| was_heard).map_or(0..=RouterIndex::MAX, |asker| asker..=asker);
        for (&router, _) in rise.routers.range(routers).filter(|_| !self.is_lossy) {
            self.lines[usize::from(router)].repeat_at(key, rise.next_question_at(now, router));
        }
    }
}
