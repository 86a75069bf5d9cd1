//! Prints what a table of a million prefixes and 20,000 customers costs: `cargo run --release --example table_cost`.

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

use floodwatch_tables::{Blobs, Patch, Table};
use ipnet::{IpNet, Ipv4Net};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn timed<T>(what: &str, times: u32, mut work: impl FnMut() -> T) {
    let began = Instant::now();
    for _ in 0..times {
        black_box(work());
    }
    println!("{what}: {:.1?}", began.elapsed() / times);
}

fn net(rng: &mut SmallRng, length: u8) -> IpNet {
    Ipv4Net::new_assert(Ipv4Addr::from_bits(rng.random()), length).trunc().into()
}

/// Customers are scattered over the addresses, which is the worst case for a chunk's size.
fn rows(rng: &mut SmallRng, count: usize) -> Patch<String> {
    let row = |_| (net(rng, 26), Some(Arc::new(format!("customer-{}", rng.random_range(0..20_000)))));
    (0..count).map(row).collect()
}

fn main() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let all = rows(rng, 1_000_000);
    let table = Table::default().patched(&all);
    let blobs: Blobs = table.blobs().cloned().collect();
    println!("stored bytes: {}", blobs.iter().map(|blob| blob.bytes().len()).sum::<usize>());
    timed("build", 3, || Table::default().patched(&all));
    timed("load", 3, || Table::<String>::default().load(&table.digest(), &blobs));
    timed("look up a random address", 2_000_000, || table.longest(net(rng, 32)).is_some());
    let busy: Vec<_> = (0..1000).map(|_| net(rng, 32)).collect();
    timed("look up one of 1,000", 2_000_000, || table.longest(busy[rng.random_range(0..1000)]).is_some());
    timed("patch one row", 200, || table.patched(&rows(rng, 1)));
    let next = table.patched(&rows(rng, 1));
    timed("compare with the next version", 200, || table.diff(&next).len());
    let fresh_bytes = |_| {
        let next = table.patched(&rows(rng, 1));
        next.blobs()
            .filter(|blob| !blobs.contains(&blob.digest()))
            .map(|blob| blob.bytes().len())
            .sum::<usize>()
    };
    println!("new bytes for one row: {}", (0..200).map(fresh_bytes).sum::<usize>() / 200);
}
