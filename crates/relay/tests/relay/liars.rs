//! A lone vantage holds its own key, and can send anything.

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::wire::DropReason;
use floodwatch_relay::{Receiver, Sender, SenderSettings, Source};
use floodwatch_stream::time::{Ms, mono};
use floodwatch_stream::{Intake, Stream};

use crate::path::*;

/// Three lone vantages, of which one may lie.
pub fn receiver() -> Receiver {
    let sources =
        Vec::from_iter(vantages(3).into_iter().map(|it| Source { routers: vec![it], pages_per_s: 10.0 }));
    Receiver::new(&vantages(3), 1, &sources, 1)
}

/// The pages of a sender that claims this router and a huge budget, in each step of 20 ms.
fn pages(router: u32, boot: u64) -> impl FnMut(Ms, usize) -> Vec<Vec<u8>> {
    let settings =
        SenderSettings { routers: vec![VantageId(router)], owners: 1, pages_per_s: 1e4, boot, seed: 1 };
    let (mut sender, mut intake) = (Sender::new(mono(START), settings), Intake::new(Default::default(), 1));
    move |now, count| {
        let (mut stream, mut pages, samples) = (Stream::default(), Vec::new(), &vec![syn(1); count]);
        stream.push_delivery(
            &mut intake,
            0,
            mono(now),
            &Delivery { from: mono(now), to: mono(now), samples, is_slow: false },
        );
        sender.take(mono(now), &mut stream, |_, _| {});
        sender.poll(mono(now), |page| pages.push(page.body.to_vec()));
        pages
    }
}

fn give(receiver: &mut Receiver, now: Ms, source: usize, page: &[u8]) -> Result<(), DropReason> {
    receiver.on_page(mono(now), source, mono(now), page, |_| {})
}

#[test]
fn it_speaks_for_no_other_router_and_no_louder_than_its_budget() {
    for (claimed, most_samples) in [(2, 0), (1, 12_000)] {
        let (mut receiver, mut pages) = (receiver(), pages(claimed, 1));
        for now in (START..START + 10_000).step_by(20) {
            pages(now, 1000).iter().for_each(|page| _ = give(&mut receiver, now, 0, page));
        }
        let samples = receiver.poll(mono(START + 10_000)).unwrap().samples();
        assert!((most_samples / 2..=most_samples).contains(&samples), "{samples}");
    }
}

#[test]
fn its_silence_and_its_holes_hold_nobody_up() {
    let (mut receiver, mut all) = (receiver(), [1, 2, 3].map(|router| pages(router, 1)));
    for now in (START..START + 20_000).step_by(200) {
        for (source, pages) in all.iter_mut().enumerate() {
            let is_sent = source > 0 || (now / 2000) % 2 == 0;
            pages(now, 1)
                .iter()
                .take(is_sent.into())
                .for_each(|page| give(&mut receiver, now, source, page).unwrap());
        }
        assert!(receiver.poll(mono(now)).is_some());
    }
}

#[test]
fn no_page_counts_twice_even_from_an_earlier_start() {
    let (mut receiver, old, new) = (receiver(), pages(1, 1)(START, 5), pages(1, 2)(START + 100, 5));
    let mut give =
        |written, page| receiver.on_page(mono(START + 200), 0, mono(START + written), page, |_| {});
    let outcomes =
        [give(0, &old[0]), give(0, &old[0]), give(100, &new[0]), give(0, &old[0]), give(100, &new[0])];
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Err(DropReason::Replayed), Ok(())]);
    assert_eq!(receiver.poll(mono(START + 200)).unwrap().samples(), 10);
}
