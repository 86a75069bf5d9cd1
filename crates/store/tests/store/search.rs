//! A search must find what a look at every attack finds.

use floodwatch_model::attack::Attack;
use floodwatch_model::time::UnixMs;
use floodwatch_record::Entry;
use floodwatch_store::{Founding, Search, Store, Upkeep};
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::tempdir;

use crate::server::{REGIONS, me, open, record, region};

const NETS: [&str; 10] = [
    "0.0.0.0/0",
    "192.0.2.0/24",
    "192.0.2.1/32",
    "192.0.2.2/32",
    "192.0.3.0/24",
    "::/0",
    "c000:201::/32",
    "2001:db8::/48",
    "2001:db8::1/128",
    "2001:db8::2/128",
];

fn net(rng: &mut SmallRng) -> Option<IpNet> {
    NETS.choose(rng).unwrap().parse().ok().filter(|_| rng.random_ratio(4, 5))
}

fn all_pages(store: &Store, search: &Search, limit: usize) -> Vec<Attack> {
    let (mut attacks, mut before) = (Vec::new(), None);
    loop {
        let found = store.search(search, before.as_ref(), limit).unwrap();
        assert!(found.attacks.len() <= limit);
        attacks.extend(found.attacks);
        before = found.next;
        if before.is_none() {
            return attacks;
        }
    }
}

#[test]
fn pages_of_a_search_hold_each_match_once() {
    let (dir, mut rng) = (tempdir().unwrap(), SmallRng::seed_from_u64(1));
    let (store, _) = open(dir.path());
    let (mut founding, mut ids) = (Founding::anew(&store).unwrap(), Vec::new());
    for (seq, name) in (1..=6001).flat_map(|seq| REGIONS.map(|name| (seq, name))) {
        let mut record = record(name, seq);
        for begin in &mut record.began {
            begin.victim = net(&mut rng);
            begin.customer = [None, Some("Acme".into()), Some("aCME".into()), Some("cdn".into())]
                .choose(&mut rng)
                .unwrap()
                .clone();
        }
        record.ended.iter_mut().for_each(|end| end.ended.0 += rng.random_range(0..9000));
        ids.extend(record.begins().map(|(id, _)| id));
        founding.push(&Entry::Verdict(record)).unwrap();
        founding.end_slot().unwrap();
    }
    founding.finish([me()]).unwrap();
    Upkeep::finish(&store).unwrap();
    let every: Vec<_> = ids.iter().rev().map(|id| store.attack(id).unwrap().unwrap()).collect();

    let mut matched = 0;
    for _ in 0..60 {
        let mut time =
            || Some(UnixMs(1_800_000_000_000 + rng.random_range(0..320_000))).filter(|_| rng.random());
        let search = Search {
            since: time(),
            until: time(),
            prefix: net(&mut rng),
            region: rng.random::<bool>().then(|| region("r1")),
            customer: [None, None, Some("aCME".into()), Some("cdn".into())].choose(&mut rng).unwrap().clone(),
        };
        let is_named =
            |it: &&Attack| search.customer.is_none() || it.customer.as_deref() == search.customer.as_deref();
        let for_anybody = Search { customer: None, ..search.clone() };
        let expected: Vec<_> =
            every.iter().filter(is_named).filter(|it| for_anybody.matches(it)).cloned().collect();
        assert!(all_pages(&store, &search, rng.random_range(20..3000)) == expected, "{search:?}");
        matched += usize::from(!expected.is_empty());
    }
    assert!(matched > 40);

    let host = Search { prefix: NETS[2].parse().ok(), ..Search::default() };
    let victims = all_pages(&store, &host, 1000).into_iter().map(|attack| attack.victim.unwrap().to_string());
    assert!(std::collections::BTreeSet::from_iter(victims).iter().eq(&NETS[..3]));
    let later = Search { since: Some(UnixMs(u64::MAX)), ..Search::default() };
    assert_eq!(all_pages(&store, &later, 9), every[..4], "the open ones");
}
