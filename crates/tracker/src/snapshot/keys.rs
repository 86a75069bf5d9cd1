//! A snapshot's keys. They are held encoded, since a plain copy would double a tracker's memory at each save.

use serde::{Deserialize, Serialize};

use super::SavedKey;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedKeys(#[serde(with = "serde_bytes")] Vec<u8>);

impl SavedKeys {
    /// It ends with a none if the bytes are damaged.
    pub fn decode(&self) -> impl Iterator<Item = Option<SavedKey>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let bytes = Some(std::mem::take(&mut rest)).filter(|bytes| !bytes.is_empty())?;
            let decoded = postcard::take_from_bytes(bytes).inspect(|&(_, after)| rest = after);
            Some(decoded.ok().map(|(key, _)| key))
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = SavedKey> {
        self.decode().flatten()
    }
}

impl Extend<SavedKey> for SavedKeys {
    fn extend<I: IntoIterator<Item = SavedKey>>(&mut self, keys: I) {
        for key in keys {
            self.0 =
                postcard::to_extend(&key, std::mem::take(&mut self.0)).expect("all of it can be encoded");
        }
    }
}

impl FromIterator<SavedKey> for SavedKeys {
    fn from_iter<I: IntoIterator<Item = SavedKey>>(keys: I) -> Self {
        let mut all = Self::default();
        all.extend(keys);
        all
    }
}
