//! When to ask whom for the slots after our head. No server keeps many of them before a checkpoint, so one
//! request at a time is enough.

use floodwatch_model::names::ServerName;

/// The wait for an answer doubles up to this, since a large page may be on its way.
const MAX_WAIT_TICKS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    after: u64,
    tries: u32,
    ticks_to_wait: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CatchUp {
    request: Option<Request>,
    /// Our head at the last tick, if a peer was ahead of it.
    behind: Option<u64>,
    /// The same, if it was so at the tick before too.
    stuck: Option<u64>,
}

impl CatchUp {
    pub fn on_tick(&mut self, behind: Option<u64>) {
        (self.stuck, self.behind) = (behind.filter(|_| behind == self.behind), behind);
        if let Some(request) = &mut self.request {
            request.ticks_to_wait = request.ticks_to_wait.saturating_sub(1);
        }
    }

    pub fn is_stuck(&self, head: u64) -> bool {
        self.stuck == Some(head)
    }

    /// `sources` are ahead of `head`, with the likeliest first.
    pub fn take_source(&mut self, head: u64, sources: &[&ServerName]) -> Option<ServerName> {
        self.request.take_if(|request| sources.is_empty() || request.after != head);
        if sources.is_empty() || self.request.is_some_and(|request| request.ticks_to_wait > 0) {
            return None;
        }
        let tries = self.request.map_or(0, |request| request.tries.wrapping_add(1));
        let ticks_to_wait = MAX_WAIT_TICKS.min(1 << (tries / 2).min(8));
        self.request = Some(Request { after: head, tries, ticks_to_wait });
        Some(sources[tries as usize % sources.len()].clone())
    }
}
