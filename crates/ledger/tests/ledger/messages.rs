//! The wire format, and ledgers fed with damaged messages.

use std::collections::VecDeque;

use floodwatch_ledger::{MemoryStore, Message, Standing};
use floodwatch_model::verdict::Verdict;
use proptest::prelude::*;

use crate::made_up::{history, verdict};
use crate::trio::{Letter, Trio};

/// Every message of a first boot, four commits and the return of a wiped member.
fn recorded() -> Vec<Letter> {
    postcard::from_bytes(include_bytes!("../fixtures/messages-v1.postcard")).unwrap()
}

#[test]
fn the_first_format_is_still_understood() {
    let mut trio = Trio::new();
    trio.disks[1] = MemoryStore::default();
    trio.ledgers[1] = trio.start(1, 1);
    for (from, _, message) in recorded().into_iter().filter(|(_, to, _)| *to == 1) {
        trio.ledgers[1].on_message(&trio.names[from], message);
        trio.poll(1, &mut VecDeque::new());
    }
    assert_eq!(trio.ledgers[1].standing(), Standing::Ready);
    assert!(trio.ledgers[1].heads().eq(&[verdict("r0", 2), verdict("r1", 2)]));
}

/// The fixture is a roll call and its answer, from a member that holds one verdict.
#[test]
fn a_roll_call_is_answered_as_it_first_was() {
    let (call, answer): (Message, Message) =
        postcard::from_bytes(include_bytes!("../fixtures/roll-call-v1.postcard")).unwrap();
    let (mut trio, mut wire) = (Trio::new(), VecDeque::new());
    trio.commit(verdict("r0", 1));
    trio.ledgers[0].on_message(&trio.names[1], call);
    trio.poll(0, &mut wire);
    assert_eq!(wire, [(0, 1, answer)]);
}

#[test]
fn a_wiped_member_fetches_every_region() {
    let mut trio = Trio::new();
    history(2).for_each(|verdict| trio.commit(verdict));
    trio.disks[2] = MemoryStore::default();
    trio.ledgers[2] = trio.start(2, 2);
    trio.settle();
    assert_eq!(trio.ledgers[2].standing(), Standing::Ready);
    let pages = ["r0", "r1"].map(|region| trio.disks[2].page(&region.parse().unwrap(), 0, 9));
    assert!(pages.into_iter().flatten().eq(history(2)));
}

#[test]
fn a_member_that_meets_another_history_stops() {
    let (mut ours, mut theirs) = (Trio::new(), Trio::new());
    ours.commit(verdict("r0", 1));
    theirs.commit(Verdict { evidence: Default::default(), ..verdict("r0", 1) });
    for (from, to, message) in theirs.delivered {
        ours.ledgers[to].on_message(&ours.names[from], message);
    }
    assert_eq!(ours.ledgers[0].standing(), Standing::Diverged("r0".parse().unwrap()));
    ours.commit(verdict("r0", 2));
    assert!(ours.ledgers[0].heads().eq(&[verdict("r0", 1)]));
}

proptest! {
    #[test]
    fn damaged_messages_never_panic_or_leave_a_gap(flips: Vec<(prop::sample::Index, prop::sample::Index, u8)>) {
        let (mut trio, letters) = (Trio::new(), recorded());
        for (letter, at, byte) in flips {
            let (from, to, message) = letter.get(&letters);
            let mut bytes = postcard::to_stdvec(message).unwrap();
            *at.get_mut(&mut bytes) = byte;
            if let Ok(message) = postcard::from_bytes(&bytes) {
                trio.ledgers[*to].on_message(&trio.names[*from], message);
                trio.ledgers[*to].on_tick();
                trio.poll(*to, &mut VecDeque::new());
            }
        }
        for (ledger, disk) in trio.ledgers.iter().zip(&trio.disks) {
            for head in disk.stored().heads() {
                prop_assert!(disk.page(&head.region, 0, usize::MAX).iter().map(|v| v.seq).eq(1..=head.seq));
                prop_assert!(ledger.head(&head.region).is_some_and(|known| known.seq >= head.seq));
            }
        }
    }
}
