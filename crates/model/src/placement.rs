//! Chooses each cell's judges: rendezvous hashing with bounded loads.
//!
//! Plain rendezvous hashing balances the number of cells, but a server's cost follows its rosters,
//! which are uneven. So the largest cells choose first, and pass over a server that is full.

use std::cmp::Reverse;

use crate::topology::{Cell, JUDGES_PER_CELL, Server};

/// A server is full at this multiple of the mean load. Nearer 1, more cells move when a server joins.
const FULL: f64 = 1.2;

/// Fills `judges` of every cell that names none.
pub(crate) fn place(servers: &[Server], cells: &mut [Cell]) {
    let wanted = JUDGES_PER_CELL.min(servers.len());
    let seats: usize = cells.iter().map(|cell| cell.roster.len() * wanted).sum();
    let full = (FULL * seats as f64 / servers.len() as f64).ceil() as usize;
    let mut loads: Vec<usize> = servers
        .iter()
        .map(|server| cells.iter().filter(|c| c.judges.contains(&server.name)).map(|c| c.roster.len()).sum())
        .collect();
    let mut unplaced: Vec<_> = cells.iter_mut().filter(|cell| cell.judges.is_empty()).collect();
    unplaced.sort_by_key(|cell| (Reverse(cell.roster.len()), cell.name.clone()));
    for cell in unplaced {
        let mut domains = Vec::new();
        while cell.judges.len() < wanted {
            let (index, server) = (servers.iter().enumerate())
                .filter(|(_, server)| !cell.judges.contains(&server.name))
                .min_by_key(|&(index, server)| {
                    let shares_fate = domains.contains(&&server.domain);
                    let inside_region = server.domain == cell.region.as_str();
                    let overflow = (loads[index] + cell.roster.len()).saturating_sub(full);
                    let draw = blake3::hash(format!("{} {}", cell.name, server.name).as_bytes());
                    (shares_fate, inside_region, overflow, *draw.as_bytes())
                })
                .expect("no more judges are wanted than there are servers");
            loads[index] += cell.roster.len();
            domains.push(&server.domain);
            cell.judges.push(server.name.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::names::VantageId;
    use crate::topology::Seat;

    /// 64 cells of uneven size, on servers that are spread over five domains, r0 to r4.
    fn placed(servers: usize) -> (Vec<Server>, Vec<Cell>) {
        let server = |k| Server {
            name: format!("s{k}").parse().unwrap(),
            domain: format!("r{}", k % 5),
            member: false,
        };
        let cell = |k: usize| Cell {
            name: format!("c{k}").parse().unwrap(),
            region: format!("r{k}").parse().unwrap(),
            roster: vec![Seat::new(VantageId(0)); 3000 / (k + 4)],
            judges: Vec::new(),
        };
        let (servers, mut cells): (Vec<_>, Vec<_>) =
            ((0..servers).map(server).collect(), (0..64).map(cell).collect());
        place(&servers, &mut cells);
        (servers, cells)
    }

    #[test]
    fn judges_are_in_different_domains_outside_their_region() {
        let (servers, cells) = placed(15);
        for cell in &cells {
            let mut domains: Vec<_> =
                servers.iter().filter(|s| cell.judges.contains(&s.name)).map(|s| s.domain.as_str()).collect();
            domains.push(cell.region.as_str());
            domains.sort_unstable();
            domains.dedup();
            assert_eq!(domains.len(), JUDGES_PER_CELL + 1, "{}", cell.name);
        }
    }

    #[test]
    fn any_number_of_servers_shares_the_rosters_evenly() {
        for count in [1, 2, 3, 5, 10, 15] {
            let (servers, cells) = placed(count);
            let load = |s: &Server| {
                cells.iter().filter(|c| c.judges.contains(&s.name)).map(|c| c.roster.len()).sum()
            };
            let loads: Vec<usize> = servers.iter().map(load).collect();
            let mean = loads.iter().sum::<usize>() as f64 / count as f64;
            assert!(loads.iter().all(|&load| load as f64 <= 1.25 * mean), "{loads:?}");
            assert!(cells.iter().all(|cell| cell.judges.len() == count.min(JUDGES_PER_CELL)));
        }
    }

    #[test]
    fn a_new_server_leaves_every_cell_one_of_its_judges() {
        for count in 3..20 {
            for (old, new) in placed(count).1.iter().zip(&placed(count + 1).1) {
                assert!(old.judges.iter().any(|judge| new.judges.contains(judge)), "{count}: {}", old.name);
            }
        }
    }
}
