//! Tells each group's owners, in turn, of the runs that need one, and of those that they may have learned as normal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Handover, Incarnation, JudgeId, Owner, Run};
use floodwatch_model::time::Mono;
use floodwatch_record::folded::{Admission, FoldState, HeldRun, Victim, VictimState};
use floodwatch_runs::Roster;

/// About eight datagrams for each owner. A dead collector's 10,000 victims are then handed over in 4 s.
const VICTIMS_PER_TICK: usize = 128;
/// The pause between two turns through all of them.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub(super) struct Handovers {
    /// Through the legs that nobody follows, or only a cold owner.
    unowned: Turn<(GroupId, Victim)>,
    /// Through all victims, for the owners that have no run of a flood that another follows. One that started in that
    /// flood takes it for a service, and only its tracker can tell whether it has.
    followed: Turn<Victim>,
}

#[derive(Clone, Debug)]
struct Turn<T> {
    /// Where it goes on.
    next: Option<T>,
    paused_until: Mono,
}

impl<T> Default for Turn<T> {
    fn default() -> Self {
        Self { next: None, paused_until: Mono::default() }
    }
}

impl<T: Copy> Turn<T> {
    /// This tick's part of the items. `from` lists them from one on, or from the first.
    fn take<I: Iterator<Item = T>>(&mut self, now: Mono, from: impl FnOnce(Option<T>) -> I) -> Vec<T> {
        if now < self.paused_until {
            return Vec::new();
        }
        let mut items = from(self.next);
        let part = Vec::from_iter(items.by_ref().take(VICTIMS_PER_TICK));
        self.next = items.next();
        if self.next.is_none() && !part.is_empty() {
            self.paused_until = now + PAUSE;
        }
        part
    }
}

impl Handovers {
    /// This tick's part of the turns. Of a flood on whole links, only this server's judges are told.
    pub(super) fn take(
        &mut self,
        now: Mono,
        region: &RegionName,
        state: &FoldState,
        roster: &Roster,
        me: Incarnation,
    ) -> BTreeMap<Incarnation, Vec<Handover>> {
        let (mut parts, mut owners) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut tell = |run: &Run, is_followed: bool, needs_it: &dyn Fn(Incarnation) -> bool| {
            let moved = roster.after_move(region, run);
            let run = moved.as_ref().unwrap_or(run);
            let kind = (run.group, run.victim.is_some());
            let owners = owners.entry(kind).or_insert_with(|| owners_of(state, roster, run, me));
            for &owner in owners.iter().filter(|&&owner| needs_it(owner)) {
                parts.entry(owner).or_default().push(Handover { is_followed, ..run.to_handover() });
            }
        };
        for (group, victim) in self.unowned.take(now, |first| state.unowned_legs(first)) {
            for run in state.handovers(group, victim).take_while(|run| run.victim == victim) {
                tell(run, false, &|_| true);
            }
        }
        let victims = |first: Option<Victim>| state.victims().range(first.flatten()..).map(|(&it, _)| it);
        for victim in self.followed.take(now, victims).iter().filter(|it| it.is_some()) {
            let VictimState { runs, progress } = &*state.victims()[victim];
            let is_followed = |held: &&Arc<HeldRun>| {
                held.run.is_active()
                    && held.admission != Admission::Refused
                    && !progress.handovers.contains(&held.run.id)
            };
            for run in runs.iter().filter(is_followed).map(|held| &held.run).filter(|run| !run.is_cold()) {
                let has_run =
                    |owner| runs.iter().any(|it| it.run.id.by == owner && it.run.group == run.group);
                tell(run, true, &|owner| !has_run(owner));
            }
        }
        parts
    }
}

/// The newest boot of each collector of the run's group, and this server if it is one of its judges.
fn owners_of(state: &FoldState, roster: &Roster, run: &Run, me: Incarnation) -> Vec<Incarnation> {
    let is_judge = roster.judges(run).iter().any(|judge| Owner::Judge(JudgeId::of(judge)) == me.owner);
    let owners = roster.collectors(run).into_iter().filter(|_| run.victim.is_some()).map(Owner::Collector);
    let newest_boot = |owner| {
        let boots = state.senders().iter().filter(|(sender, _)| sender.owner == owner);
        boots.max_by_key(|(_, sender)| sender.current_at).map(|(&sender, _)| sender)
    };
    owners.filter_map(newest_boot).chain(is_judge.then_some(me)).collect()
}
