//! Holds the table against a plain map.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use floodwatch_tables::{Blob, Blobs, LoadError, Patch, Table, Tree};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use proptest::collection::vec;
use proptest::prelude::*;

/// Few bits vary, so that prefixes nest, repeat and tie in rank.
fn prefix() -> impl Strategy<Value = IpNet> {
    let v4 = (any::<u32>(), 0..=32u8).prop_map(|(bits, length)| {
        Ipv4Net::new_assert(Ipv4Addr::from_bits(bits & 0x8181_8183), length).into()
    });
    let mask = 0x8001_0000_0000_0003_8000_0100_0000_0003;
    let v6 = (any::<u128>(), 0..=16u8).prop_map(move |(bits, bytes)| {
        Ipv6Net::new_assert(Ipv6Addr::from_bits(bits & mask), 8 * bytes).into()
    });
    prop_oneof![v4, v6].prop_map(|net: IpNet| net.trunc())
}

fn patch(edits: impl IntoIterator<Item = (IpNet, Option<u8>)>) -> Patch<u8> {
    edits.into_iter().map(|(net, value)| (net, value.map(Arc::new))).collect()
}

fn table_of(rows: &BTreeMap<IpNet, u8>) -> Table<u8> {
    Table::default().patched(&patch(rows.iter().map(|(&net, &value)| (net, Some(value)))))
}

fn blocks(count: u32) -> BTreeMap<IpNet, u8> {
    (0..count).map(|k| (Ipv4Net::new_assert(Ipv4Addr::from_bits(k << 8), 24).into(), 1)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_patches_give_the_table_of_a_plain_map(
        patches in vec(vec((prefix(), proptest::option::of(0..4u8)), 0..3000), 1..5),
        sought in vec(prefix(), 60),
    ) {
        let (mut table, mut map) = (Table::default(), BTreeMap::new());
        for edits in patches {
            for &(net, value) in &edits {
                match value {
                    Some(value) => map.insert(net, value),
                    None => map.remove(&net),
                };
            }
            let next = table.patched(&patch(edits));
            next.check_invariants();
            prop_assert!(next.iter().map(|row| (&row.net, &*row.value)).eq(&map));
            prop_assert!(next == table_of(&map), "the digest does not depend on the history");
            let sent = Blob::encode(&Patch::from_iter(table.diff(&next)));
            prop_assert!(table.patched(&sent.decode().unwrap()) == next);
            prop_assert!(table.load(&next.digest(), &next.blobs().cloned().collect()) == Ok(next.clone()));
            table = next;
        }
        for net in sought {
            let around = map.keys().rev().filter(|wider| wider.contains(&net));
            prop_assert!(table.around(net).map(|row| &row.net).eq(around));
            prop_assert!(table.within(net).map(|row| &row.net).eq(map.keys().filter(|&it| net.contains(it))));
            prop_assert!(table.after(net).map(|row| &row.net).eq(map.keys().filter(|&&it| it > net)));
            prop_assert_eq!(table.get(net).map(|row| &*row.value), map.get(&net));
        }
    }
}

#[test]
fn a_wide_prefix_covers_the_gaps_of_later_chunks() {
    let wide: IpNet = "0.0.0.0/7".parse().unwrap();
    let table = table_of(&blocks(5000)).patched(&patch([(wide, Some(2))]));
    let longest = |text: &str| table.longest(text.parse().unwrap()).map(|row| row.net);
    assert_eq!([longest("1.0.0.1/32"), longest("2.0.0.1/32"), longest("::1/128")], [Some(wide), None, None]);
}

#[test]
fn a_change_of_one_row_needs_a_small_share_of_the_blobs() {
    let old = table_of(&blocks(100_000));
    let new = old.patched(&patch([("0.200.0.0/25".parse().unwrap(), Some(2))]));
    let had: Blobs = old.blobs().cloned().collect();
    let bytes = |blobs: &mut dyn Iterator<Item = &Blob>| blobs.map(|blob| blob.bytes().len()).sum::<usize>();
    let fresh = bytes(&mut new.blobs().filter(|blob| !had.contains(&blob.digest())));
    assert!(fresh * 30 < bytes(&mut had.iter()), "{fresh} bytes");
    assert_eq!(old.load(&new.digest(), &had), Err(LoadError::Missing));
}

#[test]
fn chunks_in_the_wrong_order_are_refused() {
    let table = table_of(&blocks(5000));
    let mut blobs: Blobs = table.blobs().cloned().collect();
    let mut leaves = Tree::leaves(&table.digest(), &blobs).unwrap();
    leaves.reverse();
    let tree = Tree::over(&leaves);
    blobs.extend(tree.blobs().cloned());
    assert_eq!(Table::<u8>::default().load(&tree.digest(), &blobs), Err(LoadError::Malformed));
}
