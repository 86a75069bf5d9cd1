//! One notifier in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::controller_report::Notifying;
use floodwatch_model::growth::Growth;
use floodwatch_model::mitigation::Diversion;
use floodwatch_model::names::RegionName;
use floodwatch_model::protection::RouteIndex;
use floodwatch_model::time::{Mono, UnixMs};

use super::floods::{Change, Lane, Open};
use super::incidents::TwinIncidents;
use super::mitigation::Mitigation;
use super::notice::{Flood, Message, Notice, Severity, Step};
use super::notifier::Notifier;
use super::record::Record;
use super::services::Failure;
use crate::listing::Senior;
use crate::rules::notify::Common;

const GIGA: u64 = 1_000_000_000;

#[derive(Default)]
struct Rig {
    notifier: Notifier,
    keys: Common,
    open: [Open; 2],
    unread: BTreeSet<RegionName>,
    now: Mono,
    failure: Option<Failure>,
    /// With the one region that it hears of.
    senior: Option<(Notifying, &'static str)>,
    tries: usize,
    told: Vec<Notice>,
}

impl Rig {
    fn new(keys: &str) -> Self {
        Self { keys: toml::from_str(keys).unwrap(), ..Self::default() }
    }

    /// An attack on the host with that number, of one of ten customers.
    fn flood(&self, host: u32, peak_bps: u64) -> Flood {
        Flood {
            id: format!("r0-{}-1", host + 1).parse().ok(),
            victim: Some(std::net::IpAddr::from(std::net::Ipv4Addr::from_bits((10 << 24) + host)).into()),
            customer: Some(format!("c{}", host % 10).into()),
            began_ms: UnixMs(self.now.0.as_millis() as u64),
            first_began_ms: None,
            peak_bps,
            ..Message::sample(Step::Began, UnixMs(0), "").notice.floods.remove(0)
        }
    }

    fn set(&mut self, flood: &Flood) {
        let lane = if flood.id.is_some() { Lane::Attacks } else { Lane::Unconfirmed };
        let open = &mut self.open[lane as usize];
        open.remove(&flood.key());
        open.extend(flood.ended_ms.is_none().then(|| (flood.key(), flood.clone())));
        let change = Change { lane, floods: vec![(flood.key(), flood.clone())], is_replaced: false };
        self.notifier.on_change(&change, open, &self.unread, &self.keys, self.now);
    }

    fn begin(&mut self, host: u32, peak_bps: u64) -> Flood {
        let flood = self.flood(host, peak_bps);
        self.set(&flood);
        flood
    }

    fn end(&mut self, flood: &Flood) {
        self.set(&Flood { ended_ms: Some(flood.began_ms), ..flood.clone() });
    }

    fn restart(&mut self) {
        self.notifier = serde_json::from_str(&serde_json::to_string(&self.notifier).unwrap()).unwrap();
        let change = Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: true };
        self.notifier.on_change(&change, &self.open[0], &self.unread, &self.keys, self.now);
    }

    /// Returns the titles of what was told meanwhile, up to their colons.
    fn wait(&mut self, seconds: u32) -> Vec<String> {
        let before = self.told.len();
        for _ in 0..2 * seconds {
            self.now = self.now + Duration::from_millis(500);
            for lane in [Lane::Attacks, Lane::Unconfirmed] {
                self.notifier.poll(
                    lane,
                    &self.open[lane as usize],
                    &self.unread,
                    &self.keys,
                    self.now,
                    UnixMs(self.now.0.as_millis() as u64),
                );
            }
            let senior = self.senior.map(|(notifying, region)| Senior {
                is_working: false,
                notifying: Some((notifying, [region.parse().unwrap()].into())),
                heard_ms: UnixMs(self.now.0.as_secs()),
                routes: None,
            });
            self.notifier.on_senior(senior.as_ref(), &["test".parse().unwrap()].into());
            if let Some(notice) = self.notifier.start(self.now) {
                self.tries += 1;
                self.told.extend(self.failure.is_none().then_some(notice));
                self.notifier.on_outcome(self.failure.clone().map_or(Ok(()), Err), self.now);
            }
        }
        let titles = self.told[before..].iter().map(|notice| Message::new(notice.clone(), "").title);
        titles.map(|title| title.split(':').next().unwrap().into()).collect()
    }
}

#[test]
fn an_end_that_restates_the_start_tells_of_that_and_closes_the_same_incident() {
    let mut rig = Rig::new("");
    rig.wait(60);
    let flood = rig.begin(1, GIGA);
    rig.wait(5);
    let (began_ms, first_began_ms) = (UnixMs(20_000), Some(flood.began_ms));
    rig.set(&Flood { began_ms, first_began_ms, ended_ms: Some(UnixMs(62_000)), ..flood });
    rig.wait(120);
    let [began, ended] = &rig.told[..] else { panic!("{:?}", rig.told) };
    assert_eq!((&ended.incident, ended.floods[0].began_ms), (&began.incident, began_ms));
}

#[test]
fn an_attack_is_told_when_it_begins_turns_critical_grows_tenfold_and_ends() {
    let mut rig = Rig::new("");
    let flood = rig.begin(1, GIGA / 2);
    assert_eq!(rig.wait(2), ["Attack"]);
    for (peak_bps, messages) in [(GIGA - 1, 0), (GIGA, 1), (9 * GIGA, 0), (11 * GIGA, 1)] {
        rig.set(&Flood { peak_bps, ..flood.clone() });
        assert_eq!(rig.wait(2), vec!["Attack has grown"; messages]);
    }
    rig.end(&flood);
    assert_eq!(rig.wait(100), ["Attack has ended"]);
    assert!(rig.told.iter().all(|notice| notice.incident == rig.told[0].incident));
    assert_eq!([rig.told[0].severity, rig.told[3].severity], [Severity::Warning, Severity::Critical]);
}

#[test]
fn only_the_named_customers_floods_are_told_and_only_once_they_are_large_enough() {
    let mut rig = Rig::new("customers = ['c1']\nfrom_bps = 100");
    let [small, _] = [(1, 99), (2, GIGA)].map(|(host, bps)| rig.begin(host, bps));
    rig.set(&Flood { id: None, ..rig.flood(11, GIGA) });
    rig.set(&Flood { victim: None, customer: None, ..rig.flood(21, 0) });
    assert!(rig.wait(10).is_empty());
    rig.set(&Flood { peak_bps: 100, ..small });
    assert_eq!(rig.wait(10), ["Attack"]);
}

#[test]
fn a_campaign_is_one_message_and_its_end_another_but_hides_no_larger_attack() {
    let mut rig = Rig::new("");
    let floods = Vec::from_iter((0..3_000).map(|host| rig.begin(host, GIGA + u64::from(host))));
    assert_eq!(rig.wait(10), ["Campaign"]);
    let Message { title, notice, .. } = Message::new(rig.told[0].clone(), "");
    assert_eq!(
        (title.as_str(), &notice.floods[0]),
        ("Campaign: 3000 floods on 10 customers", &floods[2_999])
    );

    let large = rig.begin(5_000, 3 * GIGA);
    assert_eq!(rig.wait(3), ["Attack"]);
    rig.set(&Flood { peak_bps: 7 * GIGA, ..floods[7].clone() });
    assert_eq!(rig.wait(3), ["Attack"]);
    floods.iter().chain([&large]).for_each(|flood| rig.end(flood));
    assert_eq!(rig.wait(600), ["Attack has ended", "Attack has ended", "Campaign has ended"]);
    rig.begin(6_000, 1);
    assert_eq!(rig.wait(3), ["Attack"]);
}

#[test]
fn a_flood_that_hops_for_an_hour_makes_few_messages_and_each_hop_is_counted() {
    let mut rig = Rig::new("");
    for host in 0..240 {
        let flood = rig.begin(host, GIGA);
        rig.wait(15);
        rig.end(&flood);
    }
    rig.wait(100);
    let ends = rig.told.iter().filter(|notice| notice.event == Step::Ended);
    assert_eq!((rig.told.len(), ends.map(|notice| notice.count).sum::<usize>()), (23, 240));
}

#[test]
fn a_small_attack_that_joins_a_campaign_is_told_when_that_closes() {
    let mut rig = Rig::new("");
    (0..20).for_each(|host| _ = rig.begin(host, GIGA));
    rig.wait(30);
    let small = rig.begin(99, 1);
    assert_eq!(rig.wait(63), ["Campaign has grown"]);
    assert_eq!(rig.told[1].floods, [small]);
}

#[test]
fn a_flood_on_whole_links_is_listed_apart_in_its_campaign_and_makes_it_critical() {
    let mut rig = Rig::new("");
    (0..9).for_each(|host| _ = rig.begin(host, 1_000));
    let links = Flood { victim: None, ..rig.flood(99, 0) };
    rig.set(&links);
    assert_eq!(rig.wait(3), ["Campaign"]);
    assert_eq!((rig.told[0].severity, &rig.told[0].floods[4]), (Severity::Critical, &links));
    let lines = Message::new(rig.told[0].clone(), "").lines;
    assert_eq!([&lines[0], &lines[5]], ["The largest:", "With no victim named:"]);
    rig.restart();
    assert!(rig.wait(100).is_empty());
}

/// The floods of one victim in two regions, each with the sum of both as its size.
fn through_two_regions(rig: &Rig, peak_bps: u64) -> Vec<Flood> {
    let (mut record, peak) = (Record::default(), Rate { pps: 1, bps: peak_bps });
    let grown = ["ams-1-1", "fra-1-1"].map(|id| {
        let id: AttackId = id.parse().unwrap();
        let flood = Flood { id: Some(id.clone()), region: id.region.clone(), ..rig.flood(99, 1) };
        record.open.insert(flood.key(), flood.clone());
        Growth {
            id,
            victim: flood.victim.unwrap(),
            routers: 2,
            peak,
            trimmed_peak: peak,
            reported_peak: peak,
        }
    });
    record.on_growth(&grown).into_iter().map(|(_, flood)| flood).collect()
}

#[test]
fn a_size_of_two_regions_is_told_with_both_and_once() {
    let mut rig = Rig::new("");
    (0..9).for_each(|host| _ = rig.begin(host, 1_000));
    through_two_regions(&rig, GIGA).iter().for_each(|flood| rig.set(flood));
    rig.wait(3);
    let lines = Message::new(rig.told[0].clone(), "").lines;
    assert!(
        lines[1].contains("10.0.0.99/32 (c9) in ams and fra, ") && !lines[2].contains("0.99"),
        "{lines:?}"
    );

    // Only the first stands out of the campaign, which takes in the second.
    let mut rig = Rig::new("");
    (0..9).for_each(|host| _ = rig.begin(host, 1_000));
    rig.wait(3);
    through_two_regions(&rig, GIGA).iter().for_each(|flood| rig.set(flood));
    rig.wait(3);
    let title = Message::new(rig.told[1].clone(), "").title;
    assert!(title.starts_with("Attack: ") && title.contains(" in ams and fra, "), "{title}");
}

#[test]
fn a_campaigns_first_flood_on_whole_links_is_told_at_once_and_lowers_no_mark() {
    for peak_bps in [1_000, 10 * GIGA] {
        let mut rig = Rig::new("");
        (0..9).for_each(|host| _ = rig.begin(host, peak_bps));
        rig.wait(3);
        rig.set(&Flood { victim: None, ..rig.flood(99, 0) });
        assert_eq!(rig.wait(3), ["Attack"]);
        assert_eq!(rig.told[1].severity, Severity::Critical);
        rig.begin(10, peak_bps);
        assert!(rig.wait(3).is_empty());
    }
}

#[test]
fn a_liars_floods_are_never_critical_and_hide_no_attack() {
    let mut rig = Rig::new("unconfirmed = true");
    (0..100).for_each(|host| rig.set(&Flood { id: None, ..rig.flood(host, 1_000 * GIGA) }));
    rig.begin(200, 1);
    assert_eq!(rig.wait(10), ["Attack", "Unconfirmed flood", "Unconfirmed flood", "Unconfirmed campaign"]);
    assert!(rig.told[1..].iter().all(|notice| notice.severity == Severity::Warning));
}

mod customers;
mod twins;
mod unconfirmed;

#[test]
fn a_restart_repeats_nothing_and_ends_what_ended_meanwhile() {
    let mut rig = Rig::new("");
    let [_, ending] = [1, 2].map(|host| rig.begin(host, GIGA));
    rig.wait(10);
    let members = Vec::from_iter((10..30).map(|host| rig.begin(host, GIGA)));
    rig.wait(10);
    rig.open[0].remove(&ending.key());
    let new = rig.flood(50, 1);
    rig.open[0].insert(new.key(), new);
    rig.restart();
    assert_eq!(rig.wait(100), ["Attack has ended", "Attack"]);
    members.iter().for_each(|flood| rig.end(flood));
    assert_eq!(rig.wait(2), ["Campaign has ended"]);
}

#[test]
fn messages_wait_in_order_for_a_service_that_is_down_and_for_new_settings_if_it_rejects_them() {
    let retry_after = Some(Duration::from_secs(200));
    for (failure, tries, expected) in [
        (Failure::default(), 10, &["Attack", "Attack has ended"][..]),
        (Failure { retry_after, ..Failure::default() }, 2, &["Attack", "Attack has ended"]),
        (Failure { is_final: true, ..Failure::default() }, 1, &["Attack", "Attack has ended"]),
    ] {
        let mut rig = Rig { failure: Some(failure), ..Rig::default() };
        let flood = rig.begin(1, GIGA);
        rig.wait(300);
        assert_eq!((rig.tries, rig.notifier.error().is_some()), (tries, true));
        rig.failure = None;
        rig.end(&flood);
        rig.restart();
        assert_eq!(rig.wait(5), expected);
    }
}

#[test]
fn a_junior_controller_sends_only_what_its_senior_may_not_have() {
    for (queued, lives_s, expected) in [(0, 10, 0), (0, 2, 1), (1, 10, 1)] {
        let mut rig = Rig::new("");
        rig.senior = Some((Notifying { since_ms: UnixMs(0), queued }, "test"));
        rig.begin(1, GIGA);
        rig.wait(lives_s + 1);
        assert_eq!(rig.tries, 0);
        rig.senior = None;
        rig.wait(1);
        assert_eq!(rig.tries, expected);
    }
}

#[test]
fn a_flood_that_is_over_before_its_first_message_still_has_a_beginning() {
    let mut rig = Rig::new("");
    let flood = rig.begin(1, GIGA);
    rig.end(&flood);
    rig.restart();
    assert_eq!(rig.wait(5), ["Attack", "Attack has ended"]);
}

#[test]
fn a_campaigns_member_that_turns_critical_is_news_though_a_larger_attack_has_passed() {
    let mut rig = Rig::new("");
    let members = Vec::from_iter((0..10).map(|host| rig.begin(host, GIGA / 5)));
    rig.wait(3);
    let large = rig.begin(11, 3 * GIGA);
    rig.wait(3);
    rig.end(&large);
    rig.wait(3);
    for (member, within_s) in [(1, 1), (2, 61)] {
        let grown = Flood { peak_bps: 4 * GIGA, ..members[member].clone() };
        rig.set(&grown);
        assert_eq!(rig.wait(within_s), ["Campaign has grown"]);
        let last = rig.told.last().unwrap();
        assert_eq!((last.severity, &last.floods[..]), (Severity::Critical, &[grown][..]));
    }
}

#[test]
fn a_flood_that_a_restored_ledger_gives_another_id_stays_one_incident() {
    let mut rig = Rig::new("");
    let [first, second] = [1, 2].map(|host| rig.begin(host, GIGA));
    rig.wait(5);
    let swapped =
        [Flood { id: second.id.clone(), ..first.clone() }, Flood { id: rig.flood(3, 0).id, ..second }];
    rig.open[0] = swapped.iter().map(|flood| (flood.key(), flood.clone())).collect();
    rig.restart();
    assert!(rig.wait(10).is_empty());
    rig.end(&swapped[0]);
    assert_eq!(rig.wait(5), ["Attack has ended"]);
    assert_eq!((&rig.told[2].incident, rig.told[2].floods[0].victim), (&rig.told[0].incident, first.victim));
}

#[test]
fn nothing_is_left_to_a_senior_that_began_too_late_or_follows_other_regions() {
    for (since_ms, region, floods) in [(20_000, "test", 1), (0, "other", 1), (0, "other", 20)] {
        let mut rig = Rig { failure: Some(Failure::default()), ..Rig::default() };
        let floods = Vec::from_iter((0..floods).map(|host| rig.begin(host, GIGA)));
        rig.wait(10);
        floods.iter().for_each(|flood| rig.end(flood));
        rig.wait(20);
        (rig.failure, rig.senior) =
            (None, Some((Notifying { since_ms: UnixMs(since_ms), queued: 0 }, region)));
        rig.restart();
        assert_eq!(rig.wait(10).len(), 2);
    }
}

#[test]
fn a_refused_message_holds_up_no_other_stays_in_sight_and_leaves_no_incident_open() {
    let mut rig = Rig { failure: Some(Failure { is_final: true, ..Failure::default() }), ..Rig::default() };
    let flood = rig.begin(1, GIGA);
    rig.wait(5);
    rig.failure = None;
    rig.end(&flood);
    assert_eq!((rig.wait(5), rig.notifier.error().is_some()), (vec!["Attack has ended".into()], true));
    rig.notifier.retry_now();
    assert_eq!(rig.wait(5), ["Attack", "Attack has ended"]);
    assert_eq!(rig.notifier.error(), None);
}

#[test]
fn the_floods_of_a_long_absence_hide_none_that_runs() {
    let mut rig = Rig::new("");
    for host in 0..50 {
        let flood = rig.begin(host, GIGA);
        rig.end(&flood);
    }
    rig.begin(99, 1);
    assert_eq!(rig.wait(5), ["Attack", "Campaign"]);
}

#[test]
fn a_notifier_that_works_again_after_a_refusal_is_relied_on_for_later_messages() {
    let mut rig = Rig { failure: Some(Failure { is_final: true, ..Failure::default() }), ..Rig::default() };
    let flood = rig.begin(1, GIGA);
    rig.wait(5);
    assert_eq!(rig.notifier.notifying(), None);
    rig.failure = None;
    rig.end(&flood);
    rig.wait(5);
    assert!(rig.notifier.notifying().is_some_and(|own| own.since_ms > UnixMs(5_000)));
}

#[test]
fn a_refused_beginning_keeps_its_end_though_that_was_left_to_a_senior() {
    let mut rig = Rig { failure: Some(Failure { is_final: true, ..Failure::default() }), ..Rig::default() };
    let flood = rig.begin(1, GIGA);
    rig.wait(5);
    (rig.failure, rig.senior) = (None, Some((Notifying { since_ms: UnixMs(0), queued: 0 }, "test")));
    rig.end(&flood);
    assert!(rig.wait(10).is_empty());
    rig.notifier.retry_now();
    assert_eq!(rig.wait(5), ["Attack", "Attack has ended"]);
}

#[test]
fn every_incident_ends_once_though_a_notifier_that_groups_them_otherwise_has_taken_over() {
    let mut rig = Rig::new("");
    let mut floods = Vec::new();
    for hosts in [0..5, 5..11] {
        floods.extend(hosts.map(|host| rig.begin(host, GIGA)));
        rig.wait(9);
    }
    let theirs = std::mem::take(&mut rig.notifier).incidents();
    rig.open[0].remove(&floods.remove(0).key());
    rig.notifier.adopt(theirs);
    rig.restart();
    assert_eq!(rig.wait(100), ["Campaign", "Attack has ended"]);
    floods.iter().for_each(|flood| rig.end(flood));
    rig.wait(100);
    let [began, ended] = [Step::Began, Step::Ended].map(|step| {
        let mut incidents =
            Vec::from_iter(rig.told.iter().filter(|own| own.event == step).map(|own| &own.incident));
        incidents.sort();
        incidents
    });
    assert_eq!(began, ended);
}

#[test]
fn a_new_recipient_is_owed_only_the_floods_of_its_own_customers() {
    for is_final in [false, true] {
        let mut rig = Rig { failure: Some(Failure { is_final, ..Failure::default() }), ..Rig::default() };
        let floods = [1, 2].map(|host| rig.begin(host, GIGA));
        rig.wait(9);
        (rig.failure, rig.keys) = (None, Rig::new("customers = ['c2']").keys);
        rig.notifier.set_destination(&"other".into(), &rig.keys);
        rig.restart();
        floods.iter().for_each(|flood| rig.end(flood));
        assert_eq!(rig.wait(9), ["Attack", "Attack has ended"]);
        assert!(rig.told.iter().all(|notice| notice.floods[0].id == floods[1].id));
    }
}

#[test]
fn whoever_tells_a_beginning_after_the_flood_also_tells_its_end() {
    let mut rig = Rig::new("");
    let flood = rig.begin(1, GIGA);
    rig.end(&flood);
    assert_eq!(rig.wait(2), ["Attack"]);
    rig.restart();
    rig.senior = Some((Notifying { since_ms: UnixMs(0), queued: 0 }, "test"));
    assert_eq!(rig.wait(20), ["Attack has ended"]);
}

#[test]
fn what_a_twin_that_is_down_has_left_open_is_ended_once() {
    let mut rig = Rig::new("");
    let [over, running] = [1, 2].map(|host| rig.begin(host, GIGA));
    rig.wait(9);
    let twins = TwinIncidents { down: std::mem::take(&mut rig.notifier).incidents(), ..Default::default() };
    rig.open[0].remove(&over.key());
    for expected in [&["Attack", "Attack has ended"][..], &["Attack has ended"], &[]] {
        rig.restart();
        rig.notifier.on_twins(&twins, Lane::Attacks, &rig.open[0], &rig.keys);
        assert_eq!(rig.wait(9), expected);
        if rig.open[0].contains_key(&running.key()) {
            rig.end(&running);
        }
    }
}

#[test]
fn a_flood_that_enters_by_several_regions_is_one_incident_until_it_has_left_them_all() {
    let mut rig = Rig::new("");
    let [ams, fra, lon] = ["ams", "fra", "lon"].map(|region| Flood {
        id: format!("{region}-1-1").parse().ok(),
        region: region.parse().unwrap(),
        ..rig.flood(1, GIGA / 2)
    });
    _ = [&fra, &ams].map(|flood| rig.set(flood));
    assert_eq!(rig.wait(9), ["Attack"]);
    rig.set(&lon);
    assert_eq!(rig.wait(9), ["Attack has grown"]);
    _ = [&ams, &fra, &lon].map(|flood| rig.set(&Flood { peak_bps: GIGA, ..flood.clone() }));
    assert_eq!(rig.wait(9), ["Attack has grown"]);
    rig.end(&ams);
    rig.open[0].remove(&fra.key());
    rig.restart();
    assert!(rig.wait(9).is_empty());
    rig.end(&lon);
    assert_eq!(rig.wait(9), ["Attack has ended"]);
    assert!(rig.told.iter().all(|notice| notice.incident == "ams-1-1-0"));
    let Message { title, notice, .. } = Message::new(rig.told.pop().unwrap(), "");
    assert!(title.contains(" in ams and fra and lon, ") && notice.severity == Severity::Critical, "{title}");

    _ = [&ams, &fra].map(|flood| rig.end(flood));
    assert_eq!(rig.wait(9), ["Attack", "Attack has ended"]);
}

#[test]
fn a_lost_runs_incident_stays_open_until_its_regions_have_been_read() {
    for (hosts, is_also_here) in [(1, false), (20, false), (1, true)] {
        let mut rig = Rig::new("");
        let here = Flood { id: "ams-1-1".parse().ok(), region: "ams".parse().unwrap(), ..rig.flood(0, GIGA) };
        let here = Some(here).filter(|_| is_also_here);
        here.iter().for_each(|flood| rig.set(flood));
        (0..hosts).for_each(|host| _ = rig.begin(host, GIGA));
        rig.wait(9);
        let theirs = std::mem::take(&mut rig.notifier).incidents();
        rig.notifier.adopt(theirs);
        rig.unread.insert("test".parse().unwrap());
        rig.open[0].retain(|_, flood| !rig.unread.contains(&flood.region));
        rig.restart();
        rig.wait(9);
        here.iter().for_each(|flood| rig.end(flood));
        let ends = |rig: &Rig| rig.told.iter().filter(|own| own.event == Step::Ended).count();
        for expected in [0, 1] {
            rig.wait(100);
            assert_eq!(ends(&rig), expected);
            rig.unread.clear();
        }
    }
}

#[test]
fn a_junior_with_a_lost_folder_repeats_only_the_ends_that_its_last_run_may_have_owed() {
    for (lost_run_until_ms, expected) in [(9_000, &["Attack has ended"][..]), (1_000, &[])] {
        let mut rig = Rig::new("");
        rig.senior = Some((Notifying { since_ms: UnixMs(0), queued: 0 }, "test"));
        rig.notifier.lost_run_until_ms = Some(UnixMs(lost_run_until_ms));
        rig.wait(5);
        let flood = rig.begin(1, GIGA);
        rig.end(&flood);
        assert_eq!(rig.wait(30), expected);
    }
}

#[test]
fn a_past_flood_is_owed_even_before_it_has_a_message() {
    let mut rig = Rig::new("");
    rig.wait(5);
    let flood = rig.begin(1, GIGA);
    rig.end(&flood);
    assert_eq!(rig.notifier.owes_since(), Some(UnixMs(5_000)));
}

#[test]
fn a_state_with_no_record_keeps_its_incidents_until_their_regions_have_been_read() {
    for (hosts, end) in [(1, "Attack has ended"), (20, "Campaign has ended")] {
        let mut rig = Rig::new("");
        let floods = Vec::from_iter((0..hosts).map(|host| rig.begin(host, GIGA)));
        rig.wait(9);
        let as_of_0_6_0 = serde_json::to_string(&rig.notifier).unwrap().replace("is_on_record", "unknown");
        rig.notifier = serde_json::from_str(&as_of_0_6_0).unwrap();
        let open = std::mem::take(&mut rig.open);
        for (unread, open) in
            [(["test".parse().unwrap()].into(), Default::default()), (BTreeSet::new(), open)]
        {
            (rig.unread, rig.open) = (unread, open);
            rig.restart();
            assert!(rig.wait(100).is_empty());
        }
        floods.iter().for_each(|flood| rig.end(flood));
        assert_eq!(rig.wait(9), [end]);
    }
}

#[test]
fn an_incident_passes_from_region_to_region_and_ends_with_all_its_floods() {
    for pause_s in [0, 5] {
        let mut rig = Rig::new("");
        let floods =
            [("ams-1-1", 0), ("lon-1-1", 10), ("fra-1-1", 20), ("ams-3-1", 30)].map(|(id, began)| Flood {
                id: id.parse().ok(),
                region: id[..3].parse().unwrap(),
                began_ms: UnixMs(began),
                ended_ms: Some(UnixMs(began + 12)),
                ..rig.flood(1, GIGA)
            });
        rig.set(&Flood { ended_ms: None, ..floods[0].clone() });
        rig.wait(5);
        for pair in floods.windows(2) {
            rig.set(&Flood { ended_ms: None, ..pair[1].clone() });
            rig.wait(pause_s);
            rig.set(&pair[0]);
        }
        assert!(rig.wait(9).iter().all(|title| title == "Attack has grown"));
        rig.set(&floods[3]);
        assert_eq!(rig.wait(9), ["Attack has ended"]);
        let Message { title, notice, .. } = Message::new(rig.told.pop().unwrap(), "");
        assert_eq!((notice.incident.as_str(), notice.floods.len()), ("ams-1-1-0", 4));
        assert!(title.contains(" in ams and fra and lon, "), "{title}");
    }
}

#[test]
fn a_campaign_ends_after_a_restart_though_another_region_was_never_read() {
    let mut rig = Rig { unread: ["far".parse().unwrap()].into(), ..Rig::default() };
    let floods = Vec::from_iter((0..20).map(|host| rig.begin(host, GIGA)));
    rig.wait(9);
    rig.restart();
    floods.iter().for_each(|flood| rig.end(flood));
    assert_eq!(rig.wait(9), ["Campaign has ended"]);
}

/// The flood with these rows of the controller's list, each an action and a state.
fn with_rows(flood: &Flood, rows: &[(&str, &str)]) -> Flood {
    let row = |&(action, state): &(&str, &str)| {
        let reason = (state != "announced").then_some("why");
        let row = serde_json::json!({"prefix": flood.victim, "action": action, "state": state, "reason": reason,
            "controller": "one", "attacks": [flood.id]});
        serde_json::from_value::<Diversion>(row).unwrap()
    };
    let rows = Vec::from_iter(rows.iter().map(row));
    Flood { mitigation: Mitigation::of(flood, &RouteIndex::new(&rows, &Default::default())), ..flood.clone() }
}

#[test]
fn a_state_that_lacks_what_was_told_of_mitigation_tells_only_of_a_flood_that_is_unprotected() {
    for (state, messages) in [("announced", 0), ("queued", 1)] {
        let mut rig = Rig::new("");
        let flood = rig.begin(1, GIGA);
        rig.set(&with_rows(&flood, &[("divert", state)]));
        rig.wait(10);
        let saved = serde_json::to_string(&rig.notifier).unwrap();
        rig.notifier = serde_json::from_str(&saved.replace("told_mitigation", "unread")).unwrap();
        rig.restart();
        assert_eq!(rig.wait(10).len(), messages, "{state}");
    }
}

#[test]
fn a_message_says_what_was_done_and_another_follows_each_lasting_turn_for_the_worse() {
    let mut rig = Rig::new("");
    let lines = |rig: &Rig| Message::new(rig.told.last().unwrap().clone(), "").lines.split_off(1);
    let flood = rig.begin(1, GIGA);
    let diverted = with_rows(&flood, &[("divert", "announced")]);
    rig.set(&diverted);
    assert_eq!(rig.wait(10), ["Attack"]);
    assert_eq!(lines(&rig), ["Done: divert 10.0.0.1/32."]);

    rig.set(&with_rows(&flood, &[("divert", "sending")]));
    assert!(rig.wait(2).is_empty());
    rig.set(&diverted);
    rig.restart();
    assert!(rig.wait(10).is_empty());

    rig.set(&with_rows(&flood, &[("divert", "announced"), ("blackhole", "proposed")]));
    assert_eq!(rig.wait(10), ["Attack's mitigation has changed"]);
    assert_eq!(
        lines(&rig),
        ["Awaiting confirmation: blackhole 10.0.0.1/32 (why).", "Done: divert 10.0.0.1/32."]
    );

    rig.set(&with_rows(&flood, &[("divert", "queued")]));
    assert!(rig.wait(30).is_empty());
    assert_eq!(rig.wait(300), ["Attack is unprotected"]);
    assert_eq!(lines(&rig), ["Unprotected: it has no route or rule.", "Queued: divert 10.0.0.1/32 (why)."]);
}

#[test]
fn a_campaign_hides_no_flood_that_is_left_unprotected() {
    let mut rig = Rig::new("");
    let floods = Vec::from_iter((0..100).map(|host| rig.begin(host, 2 * GIGA - u64::from(host))));
    for (number, flood) in floods.iter().enumerate() {
        rig.set(&with_rows(flood, &[("divert", if number < 90 { "announced" } else { "queued" })]));
    }
    assert_eq!(rig.wait(10), ["Campaign", "Campaign is unprotected"]);
    let message = Message::new(rig.told[1].clone(), "");
    assert!(message.title.ends_with(": 10 of 100 floods on 10 customers"), "{}", message.title);
    assert!(
        message.lines[1].contains("10.0.0.90")
            && message.lines[1].ends_with("Queued: divert 10.0.0.90/32 (why).")
    );

    rig.end(&floods[99]);
    rig.set(&with_rows(&floods[3], &[("divert", "refused")]));
    assert_eq!(rig.wait(300), ["Campaign is unprotected"]);
    assert_eq!((rig.told[2].unprotected, &rig.told[2].floods[0].id), (Some(10), &floods[3].id));
}
