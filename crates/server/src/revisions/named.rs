//! The last versions that the log has named. The newest alone does not tell a server whether its own draft has won.

use std::collections::VecDeque;

use floodwatch_tables::Digest;

/// Some seconds of changes.
const REMEMBERED: usize = 64;

#[derive(Default)]
pub struct Named {
    /// Newest first.
    digests: VecDeque<Digest>,
    newest: u64,
    /// How many digests have come since `newest` was told.
    unnumbered: u64,
    /// The first version from which none was skipped, as it is when a server catches up from a checkpoint.
    whole_from: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    Won,
    Lost,
    /// To draft the change again might make it twice, and so undo a later one.
    Unknown,
}

impl Named {
    pub fn on_digest(&mut self, digest: Digest) {
        self.digests.push_front(digest);
        self.digests.truncate(REMEMBERED);
        self.unnumbered += 1;
    }

    /// Call it after the digests of all versions up to this one.
    pub fn on_newest(&mut self, version: u64) {
        if self.newest + std::mem::take(&mut self.unnumbered) < version {
            self.whole_from = version;
        }
        self.newest = version;
    }

    /// Of a draft whose number the log has reached.
    pub fn fate_of(&self, version: u64, digest: &Digest) -> Fate {
        match self.digests.contains(digest) {
            true => Fate::Won,
            false if version >= self.whole_from && version + REMEMBERED as u64 > self.newest => Fate::Lost,
            false => Fate::Unknown,
        }
    }
}

#[test]
fn a_draft_has_won_though_others_followed_at_once_and_has_lost_only_if_its_rival_was_seen() {
    let mut named = Named::default();
    (1..=3).for_each(|version| named.on_digest([version; 32]));
    named.on_newest(3);
    assert_eq!([named.fate_of(2, &[2; 32]), named.fate_of(2, &[0; 32])], [Fate::Won, Fate::Lost]);

    named.on_digest([9; 32]);
    named.on_newest(9);
    assert_eq!([named.fate_of(4, &[4; 32]), named.fate_of(9, &[0; 32])], [Fate::Unknown, Fate::Lost]);

    (10..=99).for_each(|version| named.on_digest([version; 32]));
    named.on_newest(99);
    assert_eq!(named.fate_of(10, &[10; 32]), Fate::Unknown);
}
