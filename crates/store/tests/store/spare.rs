//! A large checkpoint stays out of the journal, unless a start would need it.

use floodwatch_ledger::{Gap, LedgerId, Link, Slot, Write};
use tempfile::tempdir;

use crate::server::{copy_of, keep_up, open};

#[test]
fn no_write_waits_for_a_large_checkpoint_unless_slots_before_that_are_missing() {
    let first = Slot::after(Link::default(), None, &[]);
    let second = Slot::after(first.link(), None, &[]);
    let write = |head: &Slot, holes: &[Gap], state_bytes| {
        let slots = Vec::from_iter(holes.is_empty().then(|| head.clone()));
        let state = Some((head.link(), vec![0; state_bytes].into()));
        Write::of_copy(LedgerId([7; 16]), (head.link(), holes), slots, state)
    };
    for holes in [&[][..], &[Gap { first: 2, last: second.link() }]] {
        let dir = tempdir().unwrap();
        let after_a_crash = || {
            let (_, stored) = open(copy_of(dir.path()).path());
            (stored.checkpoint.unwrap().link.number, stored.tail.len())
        };
        let (store, _) = open(dir.path());
        store.write(&write(&first, &[], 0)).unwrap();
        store.write(&write(&second, holes, 1 << 20)).unwrap();
        assert_eq!(after_a_crash(), if holes.is_empty() { (1, 1) } else { (2, 0) });
        keep_up(&store).unwrap();
        assert_eq!(after_a_crash(), (2, 0));
    }
}
