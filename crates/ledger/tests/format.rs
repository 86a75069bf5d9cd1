//! Hashes depend on a slot's bytes, so those never change. `lab/modelcheck` tests the log's behaviour.

use bytes::Bytes;
use floodwatch_ledger::{BadSlot, Hash, LedgerId, Link, Slot, Write};

#[test]
fn a_slot_is_encoded_as_it_always_was() {
    let voters = ["s1", "s0"].map(|name| name.parse().unwrap());
    let founding = Write::found(LedgerId([7; 16]), voters, Default::default(), &[]).slots.remove(0);
    let expected = [&[0; 33][..], &[1], &[7; 16], &[1], b"\x02\x02s0\x02s1", &[0, 0]].concat();
    assert_eq!(founding.bytes(), &expected);

    let hash = Hash(blake3::hash(&expected).into());
    let next = Slot::after(founding.link(), None, &[Bytes::from("ab"), Bytes::new()]);
    assert_eq!(next.bytes(), &[&[1][..], &hash.0, b"\x00\x02\x02ab\x00"].concat());
    assert_eq!((next.number(), next.prev()), (2, Link { number: 1, hash }));
}

#[test]
fn damage_to_a_slot_changes_its_hash_or_is_refused() {
    let slot =
        Slot::after(Link { number: u64::MAX - 1, hash: Hash([3; 32]) }, None, &[Bytes::from("verdict")]);
    for bit in 0..slot.bytes().len() * 8 {
        let mut bytes = slot.bytes().to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(Slot::decode(bytes.into()), Ok(slot.clone()));
        assert_eq!(Slot::decode(slot.bytes().slice(..bit / 8)), Err(BadSlot));
    }
}
