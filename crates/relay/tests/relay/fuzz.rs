//! Pages and acks that are real but for a few bytes. `PROPTEST_CASES=1000000` searches longer.

use std::sync::LazyLock;

use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_relay::{Gap, Replay};
use floodwatch_stream::time::{Ms, millis, mono};
use floodwatch_stream::{Event, Intake, Stream};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::liars::receiver;
use crate::path::*;

/// They have each kind of record and of sample.
static PAGES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let (mut sender, mut pages) = (sender(-77_777, 2, 10.0, 1), Vec::new());
    let mut intake = Intake::new(Default::default(), 1);
    for step in 1..40 {
        let (now, from, mut stream) = (mono(100 * step), mono(100 * step - 100), Stream::default());
        let samples =
            [syn(1), Sample { destination: 1 << 125, weight: 7, ..syn(0) }].repeat(step as usize % 9 * 9);
        stream.push_delivery(
            &mut intake,
            0,
            now,
            &Delivery { from, to: now, samples: &samples, is_slow: step % 3 == 0 },
        );
        let coverage =
            Coverage { from, complete_until: now, share: 1.0 / step as f32, ..Coverage::default() };
        (0..2).for_each(|router| stream.push(router, now, Event::Coverage(coverage)));
        stream.push(0, now, Event::Grown);
        sender.take(now, &mut stream, |_, _| {});
        sender.poll(now, |page| pages.push(page.body.to_vec()));
    }
    pages
});

fn mutant() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), Just(0), Just(255), Just(128)];
    // Heads and marks are short, and lie near the ends.
    let edit = (prop_oneof![0..40_usize, 0..1400_usize], any::<bool>(), byte, 1..6_usize);
    (any::<Index>(), prop::collection::vec(edit, 0..5)).prop_map(|(index, edits)| {
        let mut page = index.get(&PAGES).clone();
        for (place, is_from_end, byte, count) in edits {
            let place = if is_from_end { page.len() - 1 - place % page.len() } else { place % page.len() };
            page[place..].iter_mut().take(count).for_each(|it| *it = byte);
        }
        page
    })
}

proptest! {
    #[test]
    fn no_page_says_what_its_router_could_not(
        pages in prop::collection::vec((prop_oneof![9 => mutant(), 1 => any::<Vec<u8>>()], 0..700 as Ms, -2000..2000 as Ms), 1..20),
    ) {
        let (mut receiver, mut now, mut watermark) = (receiver(), START, mono(0));
        for (page, later_ms, skew_ms) in pages {
            now += later_ms;
            _ = receiver.on_page(mono(now), 0, mono(now + skew_ms), &page, |_| {});
            let stream = receiver.poll(mono(now)).unwrap();
            for (told, samples) in stream.iter() {
                prop_assert!(told.router == 0 && millis(told.at) <= now + 5);
                if let Event::Coverage(it) = told.event {
                    prop_assert!(watermark <= it.from && it.from < it.complete_until && it.complete_until <= told.at);
                    prop_assert!((0.0..=1.0).contains(&it.share) && it.longest_hole.max(it.inactive_timeout).as_secs() <= 128);
                    watermark = it.complete_until;
                }
                for sample in samples {
                    prop_assert!((1.0..1e12).contains(&sample.packets()) && sample.entry.at <= millis(told.at));
                    prop_assert!(sample.destination() != 0 && sample.entry.lead_ms <= sample.entry.span_ms);
                }
            }
            stream.clear();
        }
    }

    #[test]
    fn no_answer_keeps_a_replay_from_its_end(
        answers in prop::collection::vec((mutant(), prop_oneof![START as u64 - 30_000..START as u64, any::<u64>()]), 0..20),
    ) {
        let (mut live, mut stream) = (receiver(), Stream::default());
        live.on_page(mono(START), 0, mono(START), &PAGES[0], |_| {}).unwrap();
        let now = Now { wall: UnixMs(START as u64), mono: mono(START) };
        let gap = Gap { time: START - 13_000..START - 3000, senders: vec![0], is_urgent: true };
        let mut replay = Replay::new(now, gap, &live, receiver());
        for (cursor, (page, date)) in (0_u64..).zip(answers) {
            let head = postcard::to_stdvec(&((START + 273_000) as u16, cursor, 1_u64, date)).unwrap();
            prop_assert_eq!(replay.on_recalled(0, &[head, page].concat()), Ok(()));
        }
        for now in (START..START + 25_000).step_by(20) {
            replay.poll(mono(now), &live, |_, _| {});
            while !replay.is_done(false) && replay.step(&mut stream) {}
        }
        prop_assert!(replay.is_done(false) && stream.iter().all(|(told, _)| told.router == 0 && told.at <= replay.clock()));
    }

    #[test]
    fn no_ack_stops_a_sender(numbers in prop::collection::vec(prop_oneof![0..40_u8, any::<u8>()], 0..12)) {
        let mut path = Path::new(1, 1, 100.0);
        path.run(100, steady);
        _ = path.ends[0].sender.on_ack(0, &[&1_u64.to_le_bytes(), &numbers[..]].concat(), |_| {});
        path.run(100, steady);
        path.idle(50);
        prop_assert_eq!(path.samples.len(), 40);
    }
}
