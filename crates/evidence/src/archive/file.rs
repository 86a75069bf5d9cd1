//! The form of one attack's file: a head that can be read by itself, and the profile.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::version_1;
use crate::profile::Profile;

/// The last byte is the version.
const MAGIC: [u8; 8] = *b"FWPROFL\x02";
const MAGIC_1: [u8; 8] = *b"FWPROFL\x01";
/// The magic, the rank, whether addresses are masked, the body's length, and a checksum of those and the body.
const HEAD_WORDS: usize = 5;

#[derive(Clone, Copy)]
pub(super) struct Head {
    pub rank: u64,
    pub is_masked: bool,
}

pub(super) fn encode(profile: &Profile, is_masked: bool) -> Vec<u8> {
    let body = postcard::to_stdvec(profile).expect("it is plain data");
    let [rank, is_masked, length] =
        [profile.rank(), is_masked.into(), body.len() as u64].map(u64::to_le_bytes);
    let head = [MAGIC, rank, is_masked, length];
    [head.as_flattened(), &checksum(head.as_flattened(), &body), &body].concat()
}

/// None unless the file is whole.
pub(super) fn decode(bytes: &[u8]) -> Option<Profile> {
    let (head, body) = bytes.split_at_checked(8 * HEAD_WORDS)?;
    let (covered, sum) = head.split_at(8 * (HEAD_WORDS - 1));
    match *head.first_chunk().filter(|_| sum == checksum(covered, body))? {
        MAGIC => postcard::from_bytes(body).ok(),
        MAGIC_1 => postcard::from_bytes::<version_1::Body>(body).ok().map(Profile::from),
        _ => None,
    }
}

/// None if the file is missing or cut short.
pub(super) fn read_head(path: &Path) -> Option<Head> {
    let (file, mut head) = (File::open(path).ok()?, [[0; 8]; HEAD_WORDS]);
    file.read_exact_at(head.as_flattened_mut(), 0).ok()?;
    let [_, rank, is_masked, length, _] = head.map(u64::from_le_bytes);
    let is_whole = file.metadata().ok()?.len().checked_sub(8 * HEAD_WORDS as u64) == Some(length);
    ([MAGIC, MAGIC_1].contains(&head[0]) && is_whole).then_some(Head { rank, is_masked: is_masked != 0 })
}

pub(crate) fn checksum(head: &[u8], body: &[u8]) -> [u8; 8] {
    let hash = blake3::Hasher::new().update(head).update(body).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}
