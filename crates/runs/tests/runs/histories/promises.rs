//! Holds the verdicts of a history against its script. Nothing here knows of runs, legs or the fold's rules.
//!
//! What an owner hears is *evidence* unless its disk is lost soon after. A reader is promised that the record has all
//! flooding of which there is evidence, and none where there is evidence of calm.

use std::collections::BTreeSet;
use std::ops::Range;

use floodwatch_model::run::Run;
use floodwatch_record::folded::Victim;
use floodwatch_runs::DATING_ERROR;

use super::script::{Disk, Fault, Flood, Kind, OWNERS, Script, THINNED_CALM_MS, TRAFFIC_MS};
use super::world::{STEP_MS, World};
use crate::parts::{Attack, date, mono};

/// By how much a date may be off.
const ERROR_MS: u64 = 1000;
/// Floods that lie this close are one attack.
const GAP_MS: u64 = 2000;
/// How long after the last fault everything must have ended.
const HEALING_MS: u64 = 15_000;

macro_rules! promise {
    ($holds:expr, $($broken:tt)*) => {
        if !$holds {
            return Err(format!($($broken)*));
        }
    };
}

/// Plays the script, and names the first promise that is broken.
pub fn check(script: &Script) -> Result<(), String> {
    check_with(script, Script::end_error_ms)
}

#[test]
#[should_panic = "lost: at"]
fn known_bug_a_thin_floods_end_is_dated_early_if_its_only_owner_is_then_cut_off_or_loses_its_disk() {
    for seed in [100710, 101217, 101300, 101782, 104924, 106410, 109081, 115309, 117308, 118949] {
        let script = super::with_thinned_owners(Script::random(seed, 3));
        check_with(&script, |_, _, _| ERROR_MS).unwrap();
    }
}

/// Given an owner and the time of its sight of a flood, how long before that the attack may be dated as ended.
type EndError = fn(&Script, usize, u64) -> u64;

fn check_with(script: &Script, end_error_ms: EndError) -> Result<(), String> {
    let mut world = World::new(script);
    let end_ms =
        script.faults.iter().map(|fault| fault.during_ms.end).fold(TRAFFIC_MS, u64::max) + HEALING_MS;
    let mut play = || {
        while world.now_ms < end_ms {
            world.step();
            alarms_are_raised(&world)?;
        }
        promise!(
            world.ledger.reads_clear() && world.ledger.folds().victims().is_empty(),
            "stuck: the ledger"
        );
        promise!(world.trackers().all(|(_, tracker)| tracker.outbox.runs().len() == 0), "stuck: an outbox");
        if script.has_undatable_runs() {
            return Ok(());
        }
        for victim in BTreeSet::from_iter(script.floods.iter().map(|flood| flood.victim)) {
            let mut attacks =
                Vec::from_iter(world.ledger.attacks.iter().filter(|attack| attack.victim == victim));
            attacks.sort_by_key(|attack| (attack.began_ms, attack.ended_ms));
            History { script, victim, attacks, end_error_ms }.check()?;
        }
        Ok(())
    };
    play().map_err(|broken| format!("{broken}\n{script:?}\n{:?}", world.ledger.attacks))
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

fn around(during_ms: &Range<u64>, margin_ms: u64) -> Range<u64> {
    during_ms.start.saturating_sub(margin_ms)..during_ms.end + margin_ms
}

fn steps(during_ms: Range<u64>) -> impl Iterator<Item = u64> {
    during_ms.step_by(STEP_MS as usize)
}

impl Script {
    fn any(&self, during_ms: &Range<u64>, is_of_kind: impl Fn(Kind) -> bool) -> bool {
        self.faults.iter().any(|fault| is_of_kind(fault.kind) && overlap(&fault.during_ms, during_ms))
    }

    fn hears(&self, owner: usize, during_ms: &Range<u64>) -> bool {
        !self.any(
            during_ms,
            |kind| matches!(kind, Kind::Deaf(of) | Kind::Moved(of) | Kind::Down(of, _) if of == owner),
        )
    }

    fn sees(&self, owner: usize, during_ms: &Range<u64>) -> bool {
        self.hears(owner, during_ms) && !self.any(during_ms, |kind| kind == Kind::Dull(owner))
    }

    fn is_thinned(&self, owner: usize) -> bool {
        self.any(&(0..u64::MAX), |kind| kind == Kind::Thinned(owner))
    }

    /// Whether it is thinned, and its twin wrongly hears calm, for too short a time so far for it to tell.
    fn is_overruled(&self, owner: usize, at_ms: u64) -> bool {
        let is_recent = |fault: &Fault| {
            let Range { start, end } = fault.during_ms;
            (start..end.min(start + THINNED_CALM_MS + 2 * GAP_MS)).contains(&at_ms)
        };
        let mut calms = self.faults.iter().filter(|fault| fault.kind == Kind::Dull(owner ^ 1));
        self.is_thinned(owner) && calms.any(is_recent) && self.hears(owner ^ 1, &(at_ms..at_ms + 1))
    }

    /// How long before this sight the attack may be dated as ended. Until a thinned owner has told of an end, the ledger
    /// can only guess it. If that word comes late, it is taken for the error of dating a thin flood.
    fn end_error_ms(&self, owner: usize, at_ms: u64) -> u64 {
        let until_told_ms = at_ms..at_ms + 2 * THINNED_CALM_MS;
        let loses_disk = |kind| matches!(kind, Kind::Down(of, disk) if of == owner && disk != Disk::Kept);
        match self.is_thinned(owner) {
            true if self.any(&until_told_ms, loses_disk) => THINNED_CALM_MS,
            true if !self.is_in_touch(owner, &until_told_ms) => THINNED_CALM_MS / 2,
            _ => ERROR_MS,
        }
    }

    fn is_in_touch(&self, owner: usize, during_ms: &Range<u64>) -> bool {
        let parts = [Kind::Outage, Kind::BadNetwork, Kind::CutOff(owner), Kind::Unanswered(owner)];
        !self.any(during_ms, |kind| parts.contains(&kind))
    }

    /// An owner with a wrong clock crashed, perhaps before any server had told it the time. Nobody knows its error then.
    fn has_undatable_runs(&self) -> bool {
        (0..OWNERS).any(|owner| {
            let is_wrong = |at_ms: u64| {
                self.any(&(at_ms..at_ms + 1), |kind| matches!(kind, Kind::Clock(of, _) if of == owner))
            };
            let crashes =
                || self.faults.iter().filter(|fault| matches!(fault.kind, Kind::Down(of, _) if of == owner));
            let starts_ms =
                crashes().map(|crash| crash.during_ms.end).chain([0]).filter(|&at_ms| is_wrong(at_ms));
            let written_until_ms = |crash: &Fault| {
                crash.during_ms.start.saturating_sub(if crash.kind == Kind::Down(owner, Disk::Restored) {
                    10_000
                } else {
                    0
                })
            };
            let mut lives_ms =
                starts_ms.flat_map(|from_ms| crashes().map(move |crash| from_ms..written_until_ms(crash)));
            let is_told = |life_ms: &Range<u64>| {
                steps(life_ms.clone())
                    .any(|at_ms| at_ms + 1200 < life_ms.end && self.is_in_touch(owner, &(at_ms..at_ms + 1)))
            };
            lives_ms.any(|life_ms| !life_ms.is_empty() && !is_told(&life_ms))
        })
    }

    /// Whether what the owner knows at this time outlasts it: it is told or written in time, and no disk is lost first.
    fn remembers(&self, owner: usize, at_ms: u64) -> bool {
        let is_up = |during_ms: &Range<u64>| {
            !self.any(during_ms, |kind| matches!(kind, Kind::Down(of, _) if of == owner))
        };
        let loses_disk = |kind| matches!(kind, Kind::Down(of, disk) if of == owner && disk != Disk::Kept);

        let (writing_ms, telling_ms) = (at_ms..at_ms + 1200, at_ms.saturating_sub(500)..at_ms + 2500);
        (is_up(&writing_ms) && !self.any(&(at_ms..u64::MAX), loses_disk))
            || (is_up(&telling_ms) && self.is_in_touch(owner, &telling_ms))
    }
}

fn alarms_are_raised(world: &World) -> Result<(), String> {
    let (script, now_ms) = (world.script, world.now_ms);
    for (owner, tracker) in world.trackers() {
        // Once an attack has ended inside a thinned owner's run, only its next word shows whether the flood is back.
        let is_in_doubt = |run: &Run| {
            let began = date(now_ms) - tracker.age_of(run, mono(now_ms));
            let mut ended = world.ledger.folds().ended().on(run.victim, began - DATING_ERROR);
            tracker.is_thinned && ended.next().is_some()
        };
        let counts_as_calm = tracker
            .outbox
            .calm_needs()
            .is_some_and(|batch| world.ledger.folds().marks(tracker.me).have_passed(batch));
        let reads_clear = counts_as_calm && world.ledger.reads_clear();
        promise!(
            !reads_clear || tracker.active_runs().all(is_in_doubt),
            "clear in a flood: at {now_ms}, owner {owner}"
        );

        let lately_ms = now_ms.saturating_sub(8 * STEP_MS)..now_ms;
        let is_lasting =
            |flood: &&Flood| flood.during_ms.start <= lately_ms.start && now_ms <= flood.during_ms.end;
        for flood in script.floods.iter().filter(|flood| flood.group == owner / 2).filter(is_lasting) {
            let mut runs = tracker.active_runs().filter(|run| run.victim == flood.victim);
            let is_owed = script.sees(owner, &lately_ms)
                && script.is_in_touch(owner, &lately_ms)
                && !runs.any(|run| run.vectors == flood.vector.into() && is_in_doubt(run));
            promise!(
                !is_owed || world.ledger.region().key_of(flood.victim).is_some(),
                "late alarm: at {now_ms}"
            );
        }
    }
    Ok(())
}

struct History<'a> {
    script: &'a Script,
    victim: Victim,
    /// In order, and all ended.
    attacks: Vec<&'a Attack>,
    end_error_ms: EndError,
}

fn dates(attack: &Attack) -> Range<u64> {
    attack.began_ms.max(0) as u64..attack.ended_ms.unwrap().max(0) as u64 + STEP_MS
}

impl History<'_> {
    fn floods(&self, during_ms: Range<u64>) -> impl Iterator<Item = &Flood> {
        self.script
            .floods
            .iter()
            .filter(move |flood| flood.victim == self.victim && overlap(&flood.during_ms, &during_ms))
    }

    /// Cells add up, and the guard sees their packets again.
    fn pps(&self, during_ms: Range<u64>, counts: impl Fn(&Flood) -> bool) -> u64 {
        let mut groups_pps = [0; 3];
        for flood in self.floods(during_ms).filter(|flood| counts(flood)) {
            groups_pps[flood.group] += flood.pps;
        }
        (groups_pps[0] + groups_pps[1]).max(groups_pps[2])
    }

    fn check(&self) -> Result<(), String> {
        self.no_flood_is_lost()?;
        self.no_calm_is_recorded()?;
        self.each_flood_is_recorded_once()?;
        self.attacks.iter().try_for_each(|attack| self.has_its_own_size_and_vectors(attack))
    }

    fn no_flood_is_lost(&self) -> Result<(), String> {
        for flood in self.floods(0..TRAFFIC_MS) {
            for at_ms in steps(flood.during_ms.clone()) {
                let is_witness = |owner| {
                    self.script.sees(owner, &(at_ms..at_ms + 1))
                        && self.script.remembers(owner, at_ms)
                        && !self.script.is_overruled(owner, at_ms)
                };
                let is_recorded = |owner| {
                    let since_ms = at_ms.saturating_sub((self.end_error_ms)(self.script, owner, at_ms));
                    let near_ms =
                        since_ms.max(flood.during_ms.start.saturating_sub(ERROR_MS))..at_ms + ERROR_MS + 1;
                    self.attacks.iter().any(|attack| overlap(&dates(attack), &near_ms))
                };
                let twins = [2 * flood.group, 2 * flood.group + 1];
                promise!(twins.into_iter().all(|it| !is_witness(it) || is_recorded(it)), "lost: at {at_ms}");
            }
        }
        Ok(())
    }

    /// Silence is not calm. So calm is owed only where each group that was flooded has an owner who heard it, and who
    /// could say so in time if its twin fell silent.
    fn no_calm_is_recorded(&self) -> Result<(), String> {
        let ever = self.floods(0..TRAFFIC_MS).map(|flood| around(&flood.during_ms, ERROR_MS));
        let ever = ever.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end)).unwrap();
        for at_ms in self.attacks.iter().flat_map(|attack| steps(dates(attack))) {
            promise!(ever.contains(&at_ms), "misdated: at {at_ms}");
            if self.floods(around(&(at_ms..at_ms + 1), ERROR_MS)).next().is_some() {
                continue;
            }
            let next_ms = self.floods(at_ms..TRAFFIC_MS).map(|flood| flood.during_ms.start).min().unwrap();
            let is_heard_calm = |flood: &Flood| {
                let (before_ms, calm_ms) = (0..next_ms + 1, flood.during_ms.start..next_ms + 1);
                let twins = [2 * flood.group, 2 * flood.group + 1];
                let speaks = |owner| {
                    self.script.hears(owner, &before_ms)
                        && self.script.sees(owner, &calm_ms)
                        && !self.script.is_thinned(owner)
                        && self.script.is_in_touch(owner, &calm_ms)
                };
                let is_sound = |owner| {
                    self.script.hears(owner, &(0..u64::MAX))
                        && !self.is_alone_cut_off(owner)
                        && !self.script.is_thinned(owner)
                };
                twins.into_iter().all(is_sound) || twins.into_iter().any(speaks)
            };
            promise!(!self.floods(0..at_ms).all(is_heard_calm), "joined: at {at_ms}");
        }
        Ok(())
    }

    fn is_alone_cut_off(&self, owner: usize) -> bool {
        let parts = [Kind::CutOff(owner), Kind::Unanswered(owner), Kind::BadNetwork];
        self.script.any(&(0..u64::MAX), |kind| parts.contains(&kind))
    }

    /// Whether each group has an owner that saw everything, and whom only outages of all servers kept from telling.
    fn is_fully_told(&self) -> bool {
        let is_sound = |owner| {
            self.script.sees(owner, &(0..u64::MAX))
                && !self.script.is_thinned(owner)
                && !self.is_alone_cut_off(owner)
        };
        (0..OWNERS / 2).all(|group| is_sound(2 * group) || is_sound(2 * group + 1))
    }

    fn each_flood_is_recorded_once(&self) -> Result<(), String> {
        for pair in self.attacks.windows(2) {
            let (ended_ms, began_ms) = (pair[0].ended_ms.unwrap(), pair[1].began_ms);
            promise!(ended_ms <= began_ms, "twice: at {began_ms}");
            promise!(
                !self.is_fully_told() || ended_ms + (GAP_MS - ERROR_MS) as i64 <= began_ms,
                "split: at {began_ms}"
            );
        }
        Ok(())
    }

    fn has_its_own_size_and_vectors(&self, attack: &Attack) -> Result<(), String> {
        let (at_ms, near_ms) = (attack.began_ms, around(&dates(attack), ERROR_MS));
        promise!(attack.peak_reported_pps == Some(2 * attack.peak_pps), "reported size: at {at_ms}");
        let near_ms = if self.is_fully_told() { near_ms } else { 0..TRAFFIC_MS };
        let is_own = |vector| self.floods(near_ms.clone()).any(|flood| flood.vector == vector);
        promise!(attack.vectors.iter().copied().all(is_own), "another's vector: at {at_ms}");
        // Sizes that lie within the error of dating may count as simultaneous.
        let most_pps =
            steps(near_ms.clone()).map(|from_ms| self.pps(from_ms..from_ms + ERROR_MS, |_| true)).max();
        promise!(Some(attack.peak_pps) <= most_pps.map(|pps| pps + pps / 4), "too large: at {at_ms}");
        let lasting_pps = |from_ms: u64| {
            let lasts =
                |flood: &Flood| flood.during_ms.start <= from_ms && from_ms + ERROR_MS <= flood.during_ms.end;
            self.pps(from_ms..from_ms + 1, lasts)
        };
        let least_pps = steps(dates(attack)).map(lasting_pps).max().filter(|_| self.is_fully_told());
        promise!(Some(attack.peak_pps + attack.peak_pps / 4) >= least_pps, "too small: at {at_ms}");
        Ok(())
    }
}
