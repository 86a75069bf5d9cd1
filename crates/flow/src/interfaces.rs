//! The names that a router exports for its interfaces.

use std::collections::BTreeMap;

const MOST_NAMES: usize = 1024;
const LONGEST_NAME: usize = 64;

#[derive(Default)]
pub struct InterfaceNames(BTreeMap<u32, Box<[u8]>>);

impl InterfaceNames {
    /// A name in a field of fixed length is padded with zeros. An empty one says nothing.
    #[inline(never)]
    pub fn learn(&mut self, ifindex: u32, name: &[u8]) {
        let name = name[..name.len().min(LONGEST_NAME)].split(|&byte| byte == 0).next().unwrap_or_default();
        let is_news = self.0.get(&ifindex).map_or(self.0.len() < MOST_NAMES, |known| **known != *name);
        if is_news && !name.is_empty() {
            self.0.insert(ifindex, name.into());
        }
    }

    pub fn get(&self, ifindex: u32) -> Option<String> {
        Some(String::from_utf8_lossy(self.0.get(&ifindex)?).trim().into())
    }
}
