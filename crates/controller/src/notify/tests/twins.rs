//! Two notifiers that tell the same people, and read each other's reports.

use rand::prelude::*;

use super::*;
use crate::listing::Twin;

/// How one notifier sees another.
#[derive(Clone, Copy)]
struct Sight {
    is_up: bool,
    is_older: bool,
    sees_more: bool,
    /// Whether the older sends for both.
    is_shared: bool,
}

const SENIOR: Sight = Sight { is_up: true, is_older: true, sees_more: false, is_shared: true };

impl Rig {
    /// It follows only the region `test`, unless the twin sees no more.
    fn hear_of(&mut self, twin: &Notifier, Sight { is_up, is_older, sees_more, is_shared }: Sight) {
        let incidents = [("noc".into(), serde_json::to_string(&twin.incidents()).unwrap().into())].into();
        let twin = Twin { is_up, is_older, sees_more, incidents, ..Twin::default() };
        let theirs = TwinIncidents::of([twin].iter(), "noc", is_shared, &["test".parse().unwrap()].into());
        self.notifier.on_twins(&theirs, Lane::Attacks, &self.open[0], &self.keys);
    }

    fn incidents_with(&self, step: Step) -> BTreeSet<String> {
        self.told.iter().filter(|own| own.event == step).map(|own| own.incident.to_string()).collect()
    }

    fn far_flood(&self, host: u32) -> Flood {
        Flood {
            id: format!("us-{}-1", host + 1).parse().ok(),
            region: "us".parse().unwrap(),
            ..self.flood(host, GIGA)
        }
    }
}

#[test]
fn a_zones_notifier_ends_no_incident_of_another_zone_whatever_becomes_of_the_hubs_notifier() {
    for (hosts, is_up) in [(1, true), (1, false), (20, false)] {
        let [mut zone, mut world] = [(); 2].map(|()| Rig::new(""));
        (0..hosts).for_each(|host| world.set(&world.far_flood(host)));
        world.wait(9);
        zone.hear_of(&world.notifier, Sight { is_up, sees_more: true, ..SENIOR });
        assert!(zone.wait(100).is_empty());
    }
}

#[test]
fn a_zones_notifier_leaves_an_incident_that_has_spread_to_the_twin_that_sees_all_of_it() {
    for (has_spread, is_older) in [(true, true), (true, false), (false, false)] {
        let [mut zone, mut world] = [(); 2].map(|()| Rig::new(""));
        let near = zone.begin(1, GIGA);
        world.set(&near);
        has_spread.then(|| world.set(&Flood { began_ms: UnixMs(1), ..world.far_flood(1) }));
        _ = [&mut zone, &mut world].map(|rig| rig.wait(9));
        zone.hear_of(&world.notifier, Sight { is_older, sees_more: true, ..SENIOR });
        zone.end(&near);
        assert_eq!(zone.wait(100).is_empty(), has_spread);
        assert!(zone.notifier.incidents().is_empty());
    }
}

#[test]
fn two_that_have_adopted_one_incident_do_not_wait_for_each_other() {
    let [mut lost, mut one, mut other] = [(); 3].map(|()| Rig::new(""));
    lost.begin(1, GIGA);
    lost.wait(9);
    _ = [&mut one, &mut other].map(|rig| rig.notifier.adopt(lost.notifier.incidents()));
    one.hear_of(&other.notifier, Sight { is_shared: false, ..SENIOR });
    assert_eq!(one.wait(9), ["Attack has ended"]);
}

#[test]
fn a_late_twin_goes_on_under_the_name_that_an_incident_of_several_regions_has() {
    let [mut early, mut late] = [(); 2].map(|()| Rig::new(""));
    let first = Flood { id: "ams-1-1".parse().ok(), region: "ams".parse().unwrap(), ..early.flood(1, GIGA) };
    early.set(&first);
    let last = early.begin(1, GIGA);
    early.wait(9);
    early.end(&first);
    early.wait(9);
    late.set(&last);
    late.hear_of(&early.notifier, Sight { is_up: false, ..SENIOR });
    late.wait(9);
    late.end(&last);
    assert_eq!(late.wait(9), ["Attack has ended"]);
    assert!(late.told.iter().all(|notice| notice.incident == early.told[0].incident));
}

/// The older is cut off for a while, and then groups the floods of that time in its own way. The younger may die later.
#[test]
fn every_incident_that_either_twin_opens_is_ended() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let [mut older, mut younger] = [(); 2].map(|()| Rig::new(""));
        let cut = random.random_range(1..10)..random.random_range(10..30);
        let dies_at = if random.random() { random.random_range(45..70) } else { u32::MAX };
        let (mut open, mut unheard) = (Vec::new(), Vec::new());
        for step in 0..150 {
            if step < 40 && random.random_bool(0.5) {
                open.push(older.flood(step, GIGA));
                unheard.extend(open.last().cloned());
                younger.set(&open[open.len() - 1]);
            } else if step > 50
                && random.random_bool(0.8)
                && let Some(flood) = open.pop()
            {
                unheard.push(Flood { ended_ms: Some(flood.began_ms), ..flood.clone() });
                younger.end(&flood);
            }
            let (is_up, lives) = (!cut.contains(&step), step < dies_at);
            if is_up {
                unheard.drain(..).for_each(|flood| older.set(&flood));
                older.hear_of(&younger.notifier, Sight { is_up: lives, is_older: false, ..SENIOR });
            }
            older.wait(3);
            if lives {
                younger.senior = older.notifier.notifying().filter(|_| is_up).map(|own| (own, "test"));
                younger.hear_of(&older.notifier, Sight { is_up, ..SENIOR });
                younger.wait(3);
            }
        }
        let [began, ended] = [Step::Began, Step::Ended]
            .map(|step| &older.incidents_with(step) | &younger.incidents_with(step));
        assert!(began.is_subset(&ended), "seed {seed}: {:?} stay open", &began - &ended);
    }
}
