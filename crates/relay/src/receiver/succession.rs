//! What a receiver takes over when a revision changes its group. Without that, it would count its senders' repeats again,
//! and forget what it had missed of them.

use super::router::Router;
use super::{Output, Receiver};

impl Receiver {
    /// Takes over from `old`, whose stream must have been emptied. `former_place` gives a source's place there.
    pub fn succeed(&mut self, mut old: Self, former_place: impl Fn(usize) -> Option<usize>) {
        let mut new_places = vec![None; old.inflows.len()];
        for (source, former) in (0..self.inflows.len()).filter_map(|it| Some((it, former_place(it)?))) {
            new_places[former] = Some(source);
            self.inflows[source].succeed(&mut old.inflows[former]);
            self.debts.accounts[source] = old.debts.accounts[former].clone();
        }
        for (router, vantage) in self.routers.iter_mut().zip(&self.vantages) {
            let Ok(former) = old.vantages.binary_search(vantage) else { continue };
            let former: Router = std::mem::take(&mut old.routers[former]);
            let sender = former.reading.and_then(|(sender, _)| new_places[sender]);
            let reading = router.twins.iter().copied().find(|twin| Some(twin.0) == sender);
            router.succeed(former, reading);
        }
        let Output { dice, .. } = old.output;
        (self.output.dice, self.hearing) = (dice, old.hearing);
        (self.round_at, self.played_until) = (old.round_at, old.played_until);
    }

    /// What has come since the last poll that gave a stream.
    pub fn stream(&mut self) -> &mut floodwatch_stream::Stream {
        &mut self.output.stream
    }
}
