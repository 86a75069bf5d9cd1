//! openraft's calls, over the same links as the ledger's messages.

use std::io;
use std::sync::{Arc, Mutex};

use futures_util::future::{BoxFuture, ready};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::alias::{SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::sleep;

use super::store::no_snapshots;
use super::{Raft, Types};
use crate::world::{World, ms};

const APPENDS_IN_FLIGHT: usize = 64;

type Answer<T> = Result<T, RPCError<Types>>;

/// The members that are running.
pub type Running = Arc<Mutex<[Option<Raft>; 3]>>;

#[derive(Clone)]
pub struct Link {
    pub world: Arc<World>,
    pub running: Running,
    pub from: usize,
    pub to: usize,
}

impl Link {
    /// The request goes out at once, and travels on even if the caller gives up.
    pub fn call<T, E, F>(
        &self,
        serve: impl FnOnce(Raft) -> F + Send + 'static,
    ) -> BoxFuture<'static, Answer<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, E>> + Send,
    {
        let Self { world, running, from, to } = self.clone();
        let (request, timeout) = (world.carry(from, to), sleep(ms(world.rtt_ms + 10.0)));
        let exchange = tokio::spawn(async move {
            let raft = request.await.then(|| running.lock().unwrap()[to].clone())??;
            let answer = serve(raft).await.ok()?;
            world.carry(to, from).await.then_some(answer)
        });
        Box::pin(async move {
            if let Ok(Some(answer)) = exchange.await {
                return Ok(answer);
            }
            timeout.await;
            Err(Unreachable::new(&io::Error::from(io::ErrorKind::TimedOut)).into())
        })
    }

    fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> BoxFuture<'static, Answer<AppendResult<Types>>> {
        self.call(async move |raft| raft.append_entries(request).await)
    }
}

impl RaftNetworkFactory<Types> for Link {
    type Network = Self;

    async fn new_client(&mut self, to: usize, _: &EmptyNode) -> Self {
        Self { to, ..self.clone() }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Answer<AppendResult<Types>> {
        self.append(request).await
    }

    /// The library's own version waits for each answer before the next request.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Answer<BoxStream<'s, Answer<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        ready(Ok(requests.map(|request| self.append(request)).buffered(APPENDS_IN_FLIGHT).boxed())).boxed()
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Answer<VoteResponse<Types>> {
        self.call(async move |raft| raft.vote(request).await).await
    }

    /// The library's own version grants every pre-vote without asking.
    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Answer<VoteResponse<Types>> {
        self.call(async move |raft| raft.pre_vote(request).await).await
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Err(Unreachable::new(&no_snapshots()).into())
    }
}
