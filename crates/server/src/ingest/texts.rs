//! The texts that senders have been offered lately. A fetch takes many questions, and the configuration may change
//! between any two.

use std::collections::HashMap;

use floodwatch_daemon::parts::{PIECE_LEN, Summary};
use floodwatch_model::keys::Sender;
use floodwatch_tables::{Blob, Digest};

/// A text stays until this many bytes of others have been offered or read since it was last used.
const GENERATION_BYTES: usize = 32 << 20;
/// What an entry costs beside its text.
const ENTRY_BYTES: usize = 256;

/// The one sender that may read the text, if it holds a key, and the text's digest.
type Key = (Option<Sender>, Digest);

#[derive(Default)]
pub struct Texts {
    young: HashMap<Key, Blob>,
    young_bytes: usize,
    old: HashMap<Key, Blob>,
}

impl Texts {
    pub fn offer(&mut self, only_for: Option<Sender>, text: &Blob) -> Summary {
        let key = (only_for, text.digest());
        if !self.young.contains_key(&key) {
            if self.young_bytes > GENERATION_BYTES {
                (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
            }
            self.young_bytes += text.bytes().len() + ENTRY_BYTES;
            self.young.insert(key, text.clone());
        }
        Summary::of(text)
    }

    /// A text that was offered to this sender, or to all.
    pub fn get(&mut self, sender: Sender, digest: Digest) -> Option<Blob> {
        [Some(sender), None].into_iter().find_map(|only_for| {
            let key = (only_for, digest);
            let text = self.young.get(&key).or(self.old.get(&key))?.clone();
            self.offer(only_for, &text);
            Some(text)
        })
    }

    pub fn piece(&mut self, sender: Sender, digest: Digest, number: u32) -> Option<Vec<u8>> {
        self.get(sender, digest)?.bytes().chunks(PIECE_LEN).nth(number as usize).map(Vec::from)
    }
}
