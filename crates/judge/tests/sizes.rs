//! The size of a flood that several groups see.

use std::sync::Arc;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::Vector;
use floodwatch_model::claim::{Claim, Finding, Group, MAX_PAGE, Part, RosterTag, Size, Writer};
use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};

/// Each of three cells of four routers confirms 2^20 packets a second. Returns how many times that the size is.
/// `pages` are the ticks at which they say so, and how many of the cells do.
fn size_with(guards: Vec<Vec<VantageId>>, pages: &[(u32, usize)]) -> u64 {
    let victim = "192.0.2.1/32".parse().unwrap();
    let rosters = [0, 4, 8].map(|first| Vec::from_iter((first..first + 4).map(VantageId)));
    let cells = rosters.clone().map(|roster| Cell {
        name: format!("c{}", roster[0]).parse().unwrap(),
        region: "r".parse().unwrap(),
        roster: roster.into_iter().map(Seat::new).collect(),
        judges: Vec::new(),
    });
    let list =
        PrefixList::new(vec![Listing { net: "192.0.2.0/24".parse().unwrap(), guards, ..Listing::default() }]);
    let tolerance = Tolerance { share: 0.25, most: None };
    let mut judge =
        Judge::new(cells[0].region.clone(), &cells.each_ref(), tolerance, Arc::new(list.unwrap()));
    let mut told = 0;
    for &(tick, cells) in pages {
        let now = Now { wall: UnixMs(1_000_000) + TICK * tick, mono: Mono(TICK * (100 + tick)) };
        for (routers, sender) in rosters[..cells].iter().zip(0..) {
            let size = |pps: u32| Size { pps: pps as f32, bps: 512.0 * pps as f32 };
            let finding = Finding {
                victim,
                is_confirmed: true,
                vectors: vec![Vector::Syn],
                source_ports: Vec::new(),
                first_ms: 100,
                latest_ms: 20,
                hold_ms: 2000,
                left_out: Default::default(),
            };
            let (finding, entrances) =
                (Some(finding), routers.iter().map(|&it| (it, size(1 << 18))).collect());
            let (size, tables) = (size(1 << 20), Vec::new());
            let parts = vec![Part {
                group: Group::Cell,
                finding,
                tables,
                size,
                routers: 4,
                entrances,
                is_slow: false,
            }];
            let claim = Claim {
                key: victim,
                calm_ms: 20,
                flooded_ms: Some(20),
                is_cold: false,
                carpets: Vec::new(),
                parts,
            };
            let mut page = [0; MAX_PAGE];
            let mut writer = Writer::new(&mut page, RosterTag::of(routers.iter().copied()), &[]).unwrap();
            assert!(writer.push(&claim));
            let length = writer.written();
            judge.on_page(now, sender, routers, now.wall, &page[..length]).unwrap();
        }
        told = judge.poll(now).unwrap().floods[0].rate.pps >> 20;
    }
    told
}

#[test]
fn cells_are_added_but_not_one_that_sees_the_packets_again_at_the_guard() {
    assert_eq!(size_with(Vec::new(), &[(0, 3)]), 3);
    assert_eq!(size_with(vec![(8..12).map(VantageId).collect()], &[(0, 3)]), 2);
}

#[test]
fn a_cell_whose_word_is_newer_is_still_added_to_the_others() {
    assert_eq!(size_with(Vec::new(), &[(0, 3), (8, 3), (16, 1)]), 3);
}
