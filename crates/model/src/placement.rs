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
