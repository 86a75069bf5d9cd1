//! Chooses each cell's judges: rendezvous hashing with bounded loads.
//!
//! Plain rendezvous hashing balances the number of cells, but a server's cost follows its rosters,
//! which are uneven. So the largest cells choose first, and pass over a server that is full.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::parts::{Cell, JUDGES_PER_CELL, Server, TopologyError};
use crate::names::ServerName;

/// A server is full at this multiple of the mean load. Nearer 1, more cells move when a server joins.
const FULL: f64 = 1.2;

/// Fills `judges` of every cell that names none. Cells with equal `labels` get the same judges.
pub fn place(servers: &[Server], cells: &mut [Cell], labels: &[usize]) -> Result<(), TopologyError> {
    let wanted = JUDGES_PER_CELL.min(servers.len());
    let seats: usize = cells.iter().map(|cell| cell.roster.len() * wanted).sum();
    let full = (FULL * seats as f64 / servers.len() as f64).ceil() as usize;
    let mut loads = vec![0; servers.len()];
    let mut groups = groups(cells, labels)?;
    groups.sort_by_key(|group| {
        (group.judges.is_empty(), Reverse(group.seats), cells[group.cells[0]].name.clone())
    });
    for Group { cells: members, seats, mut judges } in groups {
        if judges.is_empty() {
            let Cell { name, region, .. } = &cells[members[0]];
            let draw =
                |server: &Server| *blake3::hash(format!("{name} {}", server.name).as_bytes()).as_bytes();
            let mut candidates: Vec<_> =
                servers.iter().zip(&loads).map(|(s, load)| (s, load, draw(s))).collect();
            let mut domains = Vec::new();
            while judges.len() < wanted {
                let (index, _) = (candidates.iter().enumerate())
                    .min_by_key(|&(_, (server, load, draw))| {
                        let shares_fate = domains.contains(&&server.domain);
                        let inside_region = server.domain == region.as_str();
                        (shares_fate, inside_region, (*load + seats).saturating_sub(full), draw)
                    })
                    .expect("no more judges are wanted than there are servers");
                let (server, ..) = candidates.swap_remove(index);
                domains.push(&server.domain);
                judges.push(server.name.clone());
            }
        }
        for (_, load) in servers.iter().zip(&mut loads).filter(|(server, _)| judges.contains(&server.name)) {
            *load += seats;
        }
        for cell in members {
            cells[cell].judges.clone_from(&judges);
        }
    }
    Ok(())
}

/// Cells that are placed as one.
#[derive(Default)]
struct Group {
    /// In the order of their names.
    cells: Vec<usize>,
    seats: usize,
    /// Those to which any of its cells is pinned.
    judges: Vec<ServerName>,
}

/// Labels the cells so that the two of each of `joins` are equal.
pub fn label(cells: usize, joins: &[(usize, usize)]) -> Vec<usize> {
    let mut labels: Vec<usize> = (0..cells).collect();
    for &(a, b) in joins {
        // At most one merge for each cell, so relabelling all is quick enough.
        let (kept, merged) = (labels[a], labels[b]);
        if kept != merged {
            labels.iter_mut().filter(|label| **label == merged).for_each(|label| *label = kept);
        }
    }
    labels
}

fn groups(cells: &[Cell], labels: &[usize]) -> Result<Vec<Group>, TopologyError> {
    let mut by_name: Vec<_> = cells.iter().enumerate().collect();
    by_name.sort_by_key(|(_, cell)| &cell.name);
    let mut groups = BTreeMap::<usize, Group>::new();
    for (index, cell) in by_name {
        let group = groups.entry(labels[index]).or_default();
        let pinned = group.cells.iter().map(|&other| &cells[other]).find(|other| !other.judges.is_empty());
        let set = |cell: &Cell| cell.judges.iter().cloned().collect::<BTreeSet<_>>();
        match pinned {
            None => group.judges.clone_from(&cell.judges),
            Some(other) if cell.judges.is_empty() || set(other) == set(cell) => {}
            Some(other) => return Err(TopologyError::JoinedJudges(other.name.clone(), cell.name.clone())),
        }
        group.cells.push(index);
        group.seats += cell.roster.len();
    }
    Ok(groups.into_values().collect())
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
        place(&servers, &mut cells, &label(64, &[])).unwrap();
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
    fn joined_cells_share_their_judges_or_those_that_one_is_pinned_to() {
        let (servers, apart) = placed(15);
        let unpinned = |keep: &[usize]| {
            let mut cells = apart.clone();
            (0..cells.len()).filter(|k| !keep.contains(k)).for_each(|k| cells[k].judges.clear());
            cells
        };
        let (joins, mut cells) = (label(64, &[(1, 2), (40, 9), (9, 2)]), unpinned(&[40]));
        place(&servers, &mut cells, &joins).unwrap();
        assert!([1, 2, 9].iter().all(|&k| cells[k].judges == apart[40].judges));
        let refusal = place(&servers, &mut unpinned(&[1, 40]), &joins);
        assert_eq!(refusal, Err(TopologyError::JoinedJudges(apart[1].name.clone(), apart[40].name.clone())));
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
