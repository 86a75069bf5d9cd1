//! When to ask whom for the slots after our head. No server keeps many of them before a checkpoint, so one
//! page at a time is enough.

use floodwatch_model::names::ServerName;

/// The wait for an answer doubles up to this, since a large page may be on its way.
const MAX_WAIT_TICKS: u32 = 16;
/// These take 0.7 s.
const PATIENT_TRIES: u32 = 6;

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

    pub fn has_asked_long(&self) -> bool {
        self.request.is_some_and(|request| request.tries >= PATIENT_TRIES)
    }

    pub fn is_stuck(&self, head: u64) -> bool {
        self.stuck == Some(head)
    }

    /// Both lists are ahead of `head`, with the likeliest first. Only voters give out a checkpoint, but they may be
    /// out of reach, so each try after the first asks one of either.
    pub fn take_sources(
        &mut self,
        head: u64,
        voters: &[&ServerName],
        others: &[&ServerName],
    ) -> Vec<ServerName> {
        let is_level = voters.is_empty() && others.is_empty();
        self.request.take_if(|request| is_level || request.after != head);
        if is_level || self.request.is_some_and(|request| request.ticks_to_wait > 0) {
            return Vec::new();
        }
        let tries = self.request.map_or(0, |request| request.tries.wrapping_add(1));
        let ticks_to_wait = MAX_WAIT_TICKS.min(1 << (tries / 2).min(8));
        self.request = Some(Request { after: head, tries, ticks_to_wait });
        let in_turn =
            [voters, others].into_iter().filter_map(|list| list.get(tries as usize % list.len().max(1)));
        in_turn.take(if tries == 0 { 1 } else { 2 }).map(|&source| source.clone()).collect()
    }
}
