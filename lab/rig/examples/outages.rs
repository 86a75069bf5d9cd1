//! `outages FIRST_SEED SCENES FAULTS` lists what is wrong in the record of [pulses](floodwatch_rig::pulses), and counts it
//! by layout and by the scene's first fault.

use std::collections::BTreeMap;

use floodwatch_rig::pulses::{FLAWS, play};
use rayon::prelude::*;

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().expect("a number")));
    let [first, scenes, faults] = numbers[..] else { panic!("usage: outages FIRST_SEED SCENES FAULTS") };
    let played: Vec<_> = (first..first + scenes).into_par_iter().map(|seed| play(seed, faults)).collect();
    let mut rows = BTreeMap::<_, (usize, Vec<_>)>::new();
    for (title, pulses, flaws) in played {
        for title in [title, "all".into()] {
            let row = rows.entry(title).or_default();
            row.0 += pulses;
            row.1.extend(flaws.clone());
        }
    }
    println!("{:28}{:>9}{}", "", "pulses", FLAWS.map(|it| format!("{it:>9}")).concat());
    for (title, (pulses, flaws)) in rows {
        let counts = FLAWS.map(|flaw| format!("{:9}", flaws.iter().filter(|&&it| it == flaw).count()));
        println!("{title:28}{pulses:9}{}", counts.concat());
    }
}
