//! Baselines that many routers share, while those are held up at different times.

use std::net::Ipv4Addr;

use crate::cell::{ALWAYS, Cell, Stream, gre};

#[test]
fn routers_that_stall_in_turn_do_not_wear_down_the_baseline_that_they_share() {
    let hubs = Stream { hosts: 20, routers: 0..200, ..gre(Ipv4Addr::new(10, 1, 0, 1), 2e4, ALWAYS) };
    let mut cell = Cell::of(200, 64 << 20, [hubs]);
    cell.is_stalled = |router, at_s| at_s > 30.0 && router % 4 != at_s as usize % 4;
    cell.run(120.0).is_stalled = |_, _| false;
    cell.run(140.0).assert_calm();
}
