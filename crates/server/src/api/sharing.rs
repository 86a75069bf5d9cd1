//! Makes one answer for all who ask for the same list at about the same time, and only a few answers at once.
//!
//! A request takes only an answer whose round began after it came, so it is as fresh as one of its own would be. Until
//! its round has a turn it holds nothing, and a round ends when its last request is dropped.
//! `journal/one-answer-for-a-crowd.md` has the figures.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodwatch_config::Role;
use floodwatch_copies::compression::{self, CODING};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use super::access::{FromPortal, Permit};
use super::computing::Computing;
use super::distant::accepts_compression;
use super::error::Refusal;
use super::portal::FOR_CUSTOMER;
use super::serve::claims_reserve;
use super::spelling::EXACT_NAME;
use super::{customer_report, replica};

/// Their answers depend on nothing but a [`Question`]. So do the pages of a region's verdicts.
const LISTS: [&str; 9] = [
    "/v1/attacks",
    "/v1/coverage",
    "/v1/customers",
    "/v1/diversions",
    "/v1/release-preview",
    "/v1/top",
    "/v1/unconfirmed",
    "/v1/vantages",
    replica::SIZES,
];
const REPORTS: [&str; 2] = ["/v1/report", customer_report::FOR_HUBS];
/// Most of a list's turn is spent waiting, for a quorum or a distant zone. A report holds up to 40 MB throughout.
const LIST_TURNS: usize = 32;
const REPORT_TURNS: usize = 2;
/// The rounds of one question. The second need not wait while the first crosses an ocean.
const MOST_UNDER_WAY: usize = 2;
/// A crowd's rounds take one part in so many of the time, as far as the longest gap between their starts allows.
const ROUNDS_PART: u32 = 4;
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// Those who were answered together ask again together. So after a crowd's round, the first of them waits for the others, for
/// one part in so many of that round's gap.
const GATHERING_PART: u32 = 5;
/// Less fits in TCP's first window.
const LEAST_COMPRESSED_BYTES: usize = 12 << 10;

pub struct Sharing {
    questions: Mutex<HashMap<Question, Arc<Rounds>>>,
    list_turns: Arc<Semaphore>,
    report_turns: Arc<Semaphore>,
    /// No crowd of readers can take these.
    controllers_turns: Arc<Semaphore>,
    computing: Computing,
}

#[derive(PartialEq, Eq, Hash)]
struct Question {
    /// A digest, since the text would keep its request's whole buffer.
    path_and_query: blake3::Hash,
    is_for_customer: bool,
    has_exact_name: bool,
    is_from_portal: bool,
    is_controllers: bool,
}

type Making = BoxFuture<'static, Arc<Made>>;

struct Rounds {
    /// The round that has not begun, and how many have joined it.
    next: Mutex<Option<(WeakShared<Making>, usize)>>,
    not_before: watch::Sender<Instant>,
    gathering: Mutex<Duration>,
    under_way: Semaphore,
}

struct Made {
    status: StatusCode,
    headers: HeaderMap,
    body: Bytes,
    compressed: OnceCell<Option<Bytes>>,
}

/// It belongs behind the check of each request's token.
pub async fn share(State(sharing): State<Arc<Sharing>>, request: Request, next: Next) -> Response {
    let (path, asked) = (request.uri().path(), request.headers());
    let is_report = REPORTS.contains(&path);
    let is_list = LISTS.contains(&path) || path.starts_with("/v1/regions/") && path.ends_with("/verdicts");
    if request.method() != Method::GET || !(is_list || is_report) {
        return next.run(request).await;
    }
    let question = Question::of(&request);
    let turns = match question.is_controllers {
        _ if is_report => &sharing.report_turns,
        true => &sharing.controllers_turns,
        false => &sharing.list_turns,
    };
    let (may_compress, mut own) = (accepts_compression(asked), Some(next.run(request)));
    let made = sharing.rounds_of(question).join(turns, || own.take().expect("it is taken once")).await;
    match (made.status, own) {
        // A hub's zone has refused the token of the request that made the round.
        (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, Some(own)) => own.await,
        _ => made.to_response(may_compress.then_some(&sharing.computing)).await,
    }
}

impl Question {
    fn of(request: &Request) -> Self {
        let asked = request.headers();
        let caller = || request.extensions().get::<Permit>()?.caller().ok();
        Self {
            path_and_query: blake3::hash(
                request.uri().path_and_query().map_or("", |it| it.as_str()).as_bytes(),
            ),
            is_for_customer: asked.contains_key(FOR_CUSTOMER),
            has_exact_name: asked.contains_key(EXACT_NAME),
            is_from_portal: request.extensions().get::<FromPortal>().is_some(),
            is_controllers: claims_reserve(asked)
                && caller().is_some_and(|it| it.role.includes(Role::Controller)),
        }
    }
}

impl Sharing {
    pub fn new(computing: Computing) -> Arc<Self> {
        let [list_turns, report_turns, controllers_turns] =
            [LIST_TURNS, REPORT_TURNS, LIST_TURNS].map(|turns| Semaphore::new(turns).into());
        Arc::new(Self { questions: Mutex::default(), list_turns, report_turns, controllers_turns, computing })
    }

    fn rounds_of(&self, question: Question) -> Arc<Rounds> {
        let (mut questions, now) = (self.questions.lock(), Instant::now());
        // Before the table would grow.
        if questions.len() == questions.capacity() {
            questions.retain(|_, rounds| Arc::strong_count(rounds) > 1 || *rounds.not_before.borrow() > now);
        }
        let new = || {
            let (not_before, under_way) = (watch::Sender::new(now), Semaphore::new(MOST_UNDER_WAY));
            Arc::new(Rounds { next: Mutex::default(), gathering: Mutex::default(), not_before, under_way })
        };
        questions.entry(question).or_insert_with(new).clone()
    }
}

impl Rounds {
    /// `own` is called only if this request is the first of its round.
    fn join<F>(self: Arc<Self>, turns: &Arc<Semaphore>, own: impl FnOnce() -> F) -> Shared<Making>
    where
        F: Future<Output = Response> + Send + 'static,
    {
        let mut next = self.next.lock();
        if let Some((round, joined)) = &mut *next
            && let Some(round) = round.upgrade()
        {
            *joined += 1;
            return round;
        }
        let round = self.clone().make(turns.clone(), own()).boxed().shared();
        *next = round.downgrade().map(|round| (round, 1));
        round
    }

    async fn make(
        self: Arc<Self>,
        turns: Arc<Semaphore>,
        answer: impl Future<Output = Response>,
    ) -> Arc<Made> {
        let gathered = Instant::now() + *self.gathering.lock();
        let (_place, mut not_before) = (self.under_way.acquire().await, self.not_before.subscribe());
        while let Some(at) =
            { Some(gathered.max(*not_before.borrow_and_update())).filter(|&at| Instant::now() < at) }
        {
            _ = timeout_at(at, not_before.changed()).await;
        }
        let (_turn, began) = (turns.acquire().await, Instant::now());
        self.not_before.send_replace(began + LONGEST_GAP);
        let joined = self.next.lock().take().map_or(0, |(_, joined)| joined);
        let made = Made::of(answer.await).await;
        let is_crowd = joined > 1 || self.next.lock().is_some();
        let gap = if is_crowd { LONGEST_GAP.min(ROUNDS_PART * began.elapsed()) } else { Duration::ZERO };
        *self.gathering.lock() = gap / GATHERING_PART;
        self.not_before.send_modify(|at| {
            // Unless a later round has begun.
            if *at == began + LONGEST_GAP {
                *at = began + gap;
            }
        });
        made.into()
    }
}

impl Made {
    async fn of(answer: Response) -> Self {
        let (head, body) = answer.into_parts();
        match to_bytes(body, usize::MAX).await {
            Ok(body) => {
                Self { status: head.status, headers: head.headers, body, compressed: OnceCell::new() }
            }
            Err(why) => Box::pin(Self::of(Refusal::unavailable(why).into_response())).await,
        }
    }

    async fn to_response(&self, compressor: Option<&Computing>) -> Response {
        let (mut headers, mut body) = (self.headers.clone(), self.body.clone());
        if let Some(computing) = compressor.filter(|_| body.len() >= LEAST_COMPRESSED_BYTES) {
            let plain = body.clone();
            let compress = async || computing.run(move || compression::compressed(&plain).ok()).await.ok()?;
            if let Some(compressed) = self.compressed.get_or_init(compress).await {
                body = compressed.clone();
                headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(CODING));
                headers.remove(header::CONTENT_LENGTH);
            }
        }
        (self.status, headers, Body::from(body)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::Router;
    use axum::middleware::from_fn_with_state;
    use axum::routing::get;
    use futures_util::future::join_all;
    use futures_util::{TryStreamExt, stream};
    use tokio::time::{sleep, timeout};
    use tower::ServiceExt;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Its answers say in which millisecond they were begun, and are padded to the length that the request names.
    struct Bench {
        router: Router,
        start: Instant,
        /// Each answer under way has a reference to it.
        begun: Arc<AtomicUsize>,
    }

    impl Bench {
        fn new(takes: Duration) -> Self {
            let (start, begun) = (Instant::now(), Arc::<AtomicUsize>::default());
            let weak = Arc::downgrade(&begun);
            let answer = async move |asked: HeaderMap| {
                let (begun, at) = (weak.upgrade().unwrap(), start.elapsed().as_millis());
                begun.fetch_add(1, Relaxed);
                sleep(takes).await;
                let status =
                    if asked.contains_key("revoked") { StatusCode::UNAUTHORIZED } else { StatusCode::OK };
                (status, format!("{at:width$}", width = if asked.contains_key("long") { 50_000 } else { 0 }))
            };
            let router = Router::new().route("/v1/{list}", get(answer));
            let sharing = Sharing::new(Computing::new(1));
            Self { router: router.route_layer(from_fn_with_state(sharing, share)), start, begun }
        }

        async fn ask(&self, path: &str, headers: &[(&str, &str)]) -> Response {
            let request =
                headers.iter().fold(Request::get(path), |it, (name, value)| it.header(*name, *value));
            self.router.clone().oneshot(request.body(Body::empty()).unwrap()).await.unwrap()
        }

        /// Gives the wait for an answer, which must not be older than the request.
        async fn wait_for(&self, path: &str) -> Duration {
            let asked = self.start.elapsed();
            let text = to_bytes(self.ask(path, &[]).await.into_body(), usize::MAX).await.unwrap();
            assert!(str::from_utf8(&text).unwrap().parse::<u128>().unwrap() >= asked.as_millis());
            self.start.elapsed() - asked
        }

        fn under_way(&self) -> usize {
            Arc::strong_count(&self.begun) - 1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_shares_a_few_rounds_a_second_and_no_answer_is_older_than_its_request() {
        for (takes, most_rounds) in [(20 * MS, 130), (100 * MS, 44), (600 * MS, 36)] {
            let bench = Bench::new(takes);
            let poll = async |reader: u32| {
                while bench.start.elapsed() < 10_000 * MS {
                    sleep(reader * 7 * MS).await;
                    assert!(bench.wait_for("/v1/attacks").await <= takes + LONGEST_GAP.max(takes));
                }
            };
            join_all((0..40).map(poll)).await;
            assert!(bench.begun.load(Relaxed) <= most_rounds, "{:?} of {takes:?}", bench.begun);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_comes_back_together_needs_one_round() {
        let bench = Bench::new(200 * MS);
        let ask = async |reader: u32| {
            sleep(1000 * MS + reader * MS).await;
            bench.wait_for("/v1/attacks").await
        };
        for rounds in [2, 1, 1] {
            join_all((0..40).map(ask)).await;
            assert_eq!(bench.begun.swap(0, Relaxed), rounds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_reader_never_waits() {
        let bench = Bench::new(50 * MS);
        for _ in 0..5 {
            assert_eq!(bench.wait_for("/v1/attacks").await, 50 * MS);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn few_reports_are_gathered_at_once_they_hold_up_no_list_and_they_end_with_their_readers() {
        let bench = Bench::new(1000 * MS);
        let report = async |customer| bench.wait_for(&format!("/v1/report?customer={customer}")).await;
        let list = async {
            sleep(100 * MS).await;
            assert_eq!(bench.under_way(), REPORT_TURNS);
            assert_eq!(bench.wait_for("/v1/attacks").await, 1000 * MS);
        };
        assert!(tokio::join!(timeout(1500 * MS, join_all((0..300).map(report))), list).0.is_err());
        assert_eq!((bench.under_way(), bench.begun.load(Relaxed)), (0, 2 * REPORT_TURNS + 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_outlasts_its_first_reader_and_is_shared_with_no_other_question_or_refusal() {
        let bench = Bench::new(100 * MS);
        let ask = async |headers| {
            sleep(LONGEST_GAP / GATHERING_PART + MS).await;
            bench.ask("/v1/attacks", headers).await.status().as_u16()
        };
        let first = || bench.ask("/v1/attacks", &[]);
        let (_, left, stayed) = tokio::join!(biased; first(), timeout(80 * MS, ask(&[])), ask(&[]));
        assert_eq!((left.is_err(), stayed, bench.begun.swap(0, Relaxed)), (true, 200, 2));

        let [revoked, for_customer] = [[("revoked", "1")], [("floodwatch-for-customer", "1")]];
        sleep(LONGEST_GAP).await;
        let (_, refused, other, customer) =
            tokio::join!(biased; first(), ask(&revoked), ask(&[]), ask(&for_customer));
        assert_eq!(([refused, other, customer], bench.begun.load(Relaxed)), ([401, 200, 200], 4));
    }

    #[tokio::test]
    async fn only_a_long_answer_is_compressed_and_only_on_request() {
        let (bench, long, zstd) =
            (Bench::new(Duration::ZERO), ("long", "1"), ("accept-encoding", "gzip, zstd"));
        for headers in [[long], [zstd]] {
            assert!(
                !bench.ask("/v1/attacks", &headers).await.headers().contains_key(header::CONTENT_ENCODING)
            );
        }
        let (head, body) = bench.ask("/v1/attacks", &[long, zstd]).await.into_parts();
        let sent = to_bytes(body, 1000).await.unwrap();
        assert_eq!(head.headers[header::CONTENT_ENCODING], CODING);
        assert_eq!(head.headers[header::CONTENT_LENGTH], sent.len().to_string());
        let text: Vec<_> =
            compression::decompressed(stream::iter([Ok(sent)])).unwrap().try_collect().await.unwrap();
        assert_eq!(text.concat().len(), 50_000);
    }
}
