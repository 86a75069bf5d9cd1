//! Until when the routers with flow caches have shown calm. It is only shown to people, and changes no vote.

use floodwatch_model::time::{LEASE, UnixMs};

/// One router's, at one of its senders.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CachedCalm {
    until: Option<UnixMs>,
    /// A page's stamp, and what the cache had exported by then. It counts once the tracker has looked at all of that.
    waiting: Option<(UnixMs, UnixMs)>,
}

impl CachedCalm {
    pub fn on_page(&mut self, stamp: UnixMs, exported_until: UnixMs, looked_until: UnixMs) {
        if self.waiting.is_some_and(|(since, _)| since > stamp + LEASE) {
            // The clocks have been set back.
            *self = Self::default();
        }
        if let Some((_, until)) = self.waiting.take_if(|(since, _)| *since <= looked_until) {
            self.until = Some(until);
        }
        self.waiting.get_or_insert((stamp, exported_until));
    }

    pub fn until(&self) -> Option<UnixMs> {
        self.until
    }
}
