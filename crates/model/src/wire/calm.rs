//! The head of a page of link reports, from a sender that reports its victims as runs.
//!
//! Calm links renew a clear, and a flood on one victim may not move them. So they count only as far as the sender has
//! looked for victims, and the ledger holds all that it found.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::run::BatchId;
use crate::widenings::ListStamp;

/// No head is longer.
pub const MAX_HEAD_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Calm {
    /// The sender cannot tell yet, or a new run waits for its batch. What it said before still stands.
    Unknown,
    /// Every flood that it could name by `age_ms` before the page's stamp is in the batch `needs`, or an earlier one.
    /// It protects the addresses of that `list`.
    Tracked { age_ms: u16, needs: BatchId, list: ListStamp },
    /// The sender names no flood. It has relayed all that had arrived by `age_ms` before the page's stamp.
    Relayed { age_ms: u16 },
    /// As `Unknown`, because this block passes the test for a flood and has no name yet.
    Unnamed(IpNet),
}

impl Calm {
    pub fn write(self, head: &mut [u8; MAX_HEAD_BYTES]) -> &[u8] {
        postcard::to_slice(&self, head).expect("the longest head fits")
    }

    /// Gives the rest of the body too.
    pub fn read(body: &[u8]) -> Result<(Self, &[u8]), DropReason> {
        postcard::take_from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}

#[test]
fn the_longest_head_fits_and_is_read_back() {
    use crate::keys::CollectorId;
    use crate::run::{Boot, Incarnation, Lane, Owner};

    let sender = Incarnation { owner: Owner::Collector(CollectorId(u32::MAX)), boot: Boot(u64::MAX) };
    let needs = BatchId { sender, round: u32::MAX, lane: Lane::New, number: u64::MAX };
    let list = ListStamp { version: u64::MAX, digest: [255; 3], is_fetching_next: true };
    let calm = Calm::Tracked { age_ms: u16::MAX, needs, list };
    let body = [calm.write(&mut [0; MAX_HEAD_BYTES]), b"rest"].concat();
    assert_eq!(Calm::read(&body), Ok((calm, &b"rest"[..])));
    let unnamed = Calm::Unnamed("2001:db8::/32".parse().unwrap());
    assert_eq!(Calm::read(unnamed.write(&mut [0; MAX_HEAD_BYTES])), Ok((unnamed, &[][..])));
    assert_eq!(Calm::read(&body[..9]), Err(DropReason::Malformed));
}
