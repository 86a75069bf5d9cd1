//! Floods that too few routers show.

use floodwatch_model::unconfirmed::UnconfirmedPage;
use serde_json::json;

use super::*;
use crate::notify::unconfirmed::update;

fn through(rig: &Rig, router: &str, host: u32, peak_bps: u64) -> Flood {
    Flood { id: None, routers: vec![router.into()], ..rig.flood(host, peak_bps) }
}

fn is_named(rig: &Rig, router: &str) -> bool {
    rig.told.iter().flat_map(|notice| &notice.floods).any(|flood| flood.routers == [router])
}

#[test]
fn a_large_one_is_told_by_default_with_its_router_and_its_end_but_not_to_customers() {
    let settings =
        [("", 1), ("unconfirmed = true", 2), ("unconfirmed = false", 0), ("customers = ['c1']", 0)];
    for (keys, told) in settings {
        let mut rig = Rig::new(keys);
        let floods = [through(&rig, "edge3", 1, 40 * GIGA), through(&rig, "edge4", 11, GIGA / 2)];
        floods.iter().for_each(|flood| rig.set(flood));
        assert_eq!(rig.wait(10), vec!["Unconfirmed flood"; told], "{keys}");
        floods.iter().for_each(|flood| rig.end(flood));
        assert_eq!(rig.wait(10), vec!["Unconfirmed flood has ended"; told], "{keys}");
        if let Some(Message { title, lines, .. }) = rig.told.first().map(|own| Message::new(own.clone(), ""))
        {
            assert!(title.contains("ntp on 10.0.0.1/32 (c1) in test through edge3, "), "{title}");
            assert!(lines[1].ends_with("floodwatch divert 10.0.0.1/32 --for 2h"), "{lines:?}");
        }
    }
}

#[test]
fn a_liar_gets_few_messages_at_any_pace_and_delays_no_other_routers_flood() {
    for every_s in [4, 70, 590, 620] {
        let mut rig = Rig::new("");
        for host in 0..3600 / every_s {
            let forged = through(&rig, "liar", host, (u64::from(host) + 1).pow(3) * GIGA);
            rig.set(&forged);
            rig.wait(3);
            rig.set(&Flood { peak_bps: 11 * forged.peak_bps, ..forged.clone() });
            rig.end(&forged);
            rig.wait(every_s - 3);
        }
        assert!(rig.told.len() <= 16, "{} messages with a flood every {every_s} s", rig.told.len());
        rig.set(&through(&rig, "honest", 5000, GIGA));
        assert!(rig.wait(4).contains(&"Unconfirmed flood".into()) && is_named(&rig, "honest"));
    }
}

#[test]
fn many_liars_delay_another_routers_flood_by_a_minute_or_two() {
    let mut rig = Rig::new("");
    for round in 0..40 {
        let forged =
            (0..160).map(|k| through(&rig, &format!("liar{}", k % 16), 1000 * round + k, 900 * GIGA));
        Vec::from_iter(forged).iter().for_each(|flood| rig.set(flood));
        if round > 0 {
            rig.set(&through(&rig, "honest", 999, GIGA));
        }
        rig.wait(2);
    }
    assert!(is_named(&rig, "honest") && rig.told.len() <= 10, "{}", rig.told.len());
}

#[test]
fn one_that_becomes_an_attack_is_not_said_to_have_ended() {
    let mut rig = Rig::new("");
    let listed = json!({"unconfirmed": [{"victim": "10.0.0.1/32", "region": "test", "began_ms": 0,
        "entrances": [1], "peak_reported_pps": 1, "peak_reported_bps": GIGA}]});
    let listed: UnconfirmedPage = serde_json::from_value(listed).unwrap();
    let read = |rig: &mut Rig, page: &UnconfirmedPage, unheard: &[&str]| {
        let ([attacks, open], now) = (&mut rig.open, UnixMs(rig.now.0.as_millis() as u64));
        let unheard = unheard.iter().map(|name| name.parse().unwrap()).collect();
        let floods = update(open, page.clone(), false, attacks, &unheard, now);
        let change = Change { lane: Lane::Unconfirmed, floods, is_replaced: true };
        rig.notifier.on_change(&change, open, &rig.unread, &rig.keys, rig.now);
        rig.wait(5)
    };
    assert!(read(&mut rig, &listed, &[]).is_empty(), "it may be an attack's first moment");
    assert_eq!(read(&mut rig, &listed, &[]), ["Unconfirmed flood"]);
    assert!(read(&mut rig, &UnconfirmedPage::default(), &["test"]).is_empty(), "its zone is out of reach");
    rig.begin(1, GIGA);
    assert_eq!(read(&mut rig, &listed, &[]), ["Unconfirmed flood is now an attack", "Attack"]);
    assert!(read(&mut rig, &listed, &[]).is_empty());
}

#[test]
fn a_list_that_lacks_a_zone_ends_only_the_floods_that_it_lists_as_ended() {
    let page = |ended_ms: Option<u64>| {
        let listed = json!({"unconfirmed": [{"victim": "10.0.0.1/32", "region": "test", "began_ms": 0, "ended_ms": ended_ms,
            "entrances": [1], "peak_reported_pps": 1, "peak_reported_bps": GIGA}]});
        serde_json::from_value::<UnconfirmedPage>(listed).unwrap()
    };
    let mut open = Open::new();
    for (page, expected) in [(page(None), 1), (UnconfirmedPage::default(), 1), (page(Some(9)), 0)] {
        update(&mut open, page, true, &Open::new(), &BTreeSet::new(), UnixMs(60_000));
        assert_eq!(open.len(), expected);
    }
}
