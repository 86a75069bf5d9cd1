//! Joins a Unix socket to ExaBGP, which talks only to its own children, on their standard streams.
//!
//! The controller is not that child itself, because ExaBGP would end its other outputs with every
//! restart, and ExaBGP exits when a child dies six times in a minute.

mod line;
mod sessions;

use std::cell::{Cell, RefCell};
use std::fs::{self, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, stdin, stdout};
use tokio::net::{UnixListener, UnixSocket, UnixStream};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LinesCodec};

use self::line::{Controller, Fence};
pub use self::line::{Identity, Line, NAMED_BLACKHOLE};
use self::sessions::{ABOUT_FAMILIES, ABOUT_SESSIONS, Sessions};

const MAX_LINE_BYTES: usize = 4_096;
const MAX_CONTROLLERS: usize = 64;
/// ExaBGP answers within milliseconds, or not at all.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// A controller that takes longer to say that it is there is paused, and counts as gone.
const HERE_WITHIN: Duration = Duration::from_secs(3);
/// Its sessions may then end unseen, so no route counts as announced.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A question that gets no answer is put again after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// ExaBGP's own answers.
pub const DONE: &str = "done";
pub const ERROR: &str = "error";
/// ExaBGP has the route, and no session to send it on.
pub const DOWN: &str = "down";
/// Another controller wants the route for a newer attack, so it is not withdrawn.
pub const KEPT: &str = "kept";
/// The relay asks this unprompted. Any line answers it, and an idle controller says the same word.
pub const HERE: &str = "here";

/// A [`Line`] goes one way, and one of those answers comes back.
pub type Connection = Framed<UnixStream, LinesCodec>;

fn connection(stream: UnixStream) -> Connection {
    Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_BYTES))
}

/// The socket's own name tells the relay who it is. A process id does not cross containers, nor outlast a restart.
pub async fn connect(relay: &Path, Identity { controller, output }: Identity) -> io::Result<Connection> {
    let socket = UnixSocket::new_stream()?;
    socket.bind(format!("\0floodwatch {controller} {} {output}", RandomState::new().hash_one(())))?;
    socket.connect(relay).await.map(connection)
}

fn identity_of(stream: &UnixStream) -> Option<Identity> {
    let address = std::os::unix::net::SocketAddr::from(stream.peer_addr().ok()?);
    let words = Vec::from_iter(str::from_utf8(address.as_abstract_name()?).ok()?.split(' '));
    let ["floodwatch", controller, _, output] = words[..] else { return None };
    Some(Identity { controller: controller.parse().ok()?, output: output.parse().ok()? })
}

/// Runs until ExaBGP closes standard input.
pub async fn run(socket: &Path) -> Result<()> {
    let listener = listen(socket).await.with_context(|| format!("cannot listen on {}", socket.display()))?;
    let ((answer, answers), changes) = (mpsc::channel(1), watch::Sender::new(()));
    let (roll_calls, summaries) = (watch::Sender::new(()), watch::Sender::new(()));
    let (sessions, announcing_since) = (RefCell::default(), Cell::new(Instant::now()));
    let (fence, stalls) = (RefCell::default(), watch::Sender::new(()));
    let exabgp = Mutex::new(ExaBgp {
        answers,
        fence: &fence,
        stalls: &stalls,
        acknowledges: true,
        sessions: &sessions,
        announcing_since: &announcing_since,
        asked: None,
        summaries: summaries.subscribe(),
        changes: &changes,
    });
    let accepted =
        stream::unfold(listener, async |listener| Some((listener.accept().await.ok()?.0, listener)));
    let serving =
        accepted.zip(stream::iter(0..)).for_each_concurrent(MAX_CONTROLLERS, async |(stream, number)| {
            let sender = Controller { number, identity: identity_of(&stream) };
            if let Err(error) = serve(
                connection(stream),
                sender,
                &exabgp,
                &fence,
                [&changes, &stalls].map(watch::Sender::subscribe),
                &roll_calls,
            )
            .await
            {
                tracing::warn!("dropped a controller: {error:#}");
            }
            fence.borrow_mut().on_gone(sender);
        });
    tokio::select! {
        () = serving => anyhow::bail!("cannot accept on {}", socket.display()),
        ended = keep_asking(&exabgp) => ended,
        ended = read_answers(answer, &summaries, &sessions, &announcing_since) => ended,
    }
}

async fn listen(socket: &Path) -> Result<UnixListener> {
    if fs::symlink_metadata(socket).is_ok_and(|found| found.file_type().is_socket()) {
        ensure!(UnixStream::connect(socket).await.is_err(), "another relay has it");
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(socket)?;
    fs::set_permissions(socket, Permissions::from_mode(0o660))?;
    Ok(listener)
}

/// Reads all the time, because ExaBGP blocks, BGP sessions and all, on a child that does not.
async fn read_answers(
    answer: mpsc::Sender<String>,
    summaries: &watch::Sender<()>,
    sessions: &RefCell<Sessions>,
    announcing_since: &Cell<Instant>,
) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        if line == DONE || line == ERROR {
            _ = answer.try_send(line);
        } else if sessions.borrow_mut().on_line(Instant::now(), announcing_since.get(), &line) {
            summaries.send_replace(());
        }
    }
    Ok(())
}

async fn keep_asking(exabgp: &Mutex<ExaBgp<'_>>) -> Result<()> {
    loop {
        sleep(ASK_EVERY).await;
        let mut exabgp = exabgp.lock().await;
        if exabgp.fence.borrow().has_routes() {
            exabgp.ask_about_sessions().await?;
        }
    }
}

/// A controller takes the end of its connection as the sign to announce everything again.
async fn serve(
    mut controller: Connection,
    sender: Controller,
    exabgp: &Mutex<ExaBgp<'_>>,
    fence: &RefCell<Fence>,
    [mut changes, mut stalls]: [watch::Receiver<()>; 2],
    roll_calls: &watch::Sender<()>,
) -> Result<()> {
    let mut called = roll_calls.subscribe();
    loop {
        let text = tokio::select! {
            biased;
            _ = changes.changed() => None,
            _ = stalls.changed() => None,
            text = controller.next() => text.transpose()?,
            _ = called.changed() => {
                controller.send(HERE).await?;
                timeout(HERE_WITHIN, controller.next()).await.context("it does not answer")?.transpose()?
            }
        };
        let Some(text) = text else { return Ok(()) };
        if text == HERE {
            continue;
        }
        // Answers do not say what they answer, so one line is in flight at a time.
        let line: Line = text.parse()?;
        // Behind a stall, a line whose sender has given up must neither be sent nor count as a wish.
        let mut exabgp = tokio::select! {
            biased;
            () = until_given_up(&mut controller, &mut stalls) => return Ok(()),
            exabgp = exabgp.lock() => exabgp,
        };
        let answer = {
            let mut obeying = pin!(exabgp.obey(sender, &line));
            tokio::select! {
                biased;
                answer = &mut obeying => answer?,
                () = until_given_up(&mut controller, &mut stalls) => {
                    fence.borrow_mut().on_gone(sender);
                    drop(controller);
                    return obeying.await.map(drop);
                }
            }
        };
        drop(exabgp);
        // A budget or a rule yields only to a controller that is there to change its mind.
        if answer == KEPT && line.yields {
            roll_calls.send_replace(());
            called.mark_unchanged();
        }
        controller.send(answer).await?;
    }
}

/// While its line is in flight, a controller says nothing else that matters.
async fn until_given_up(controller: &mut Connection, stalls: &mut watch::Receiver<()>) {
    tokio::select! {
        _ = stalls.changed() => {}
        () = async { while let Some(Ok(_)) = controller.next().await {} } => {}
    }
}

struct ExaBgp<'a> {
    answers: mpsc::Receiver<String>,
    fence: &'a RefCell<Fence>,
    /// Told when it has not answered for a while.
    stalls: &'a watch::Sender<()>,
    /// False from a missing answer until the next that comes. With `api.ack` off there is none.
    acknowledges: bool,
    sessions: &'a RefCell<Sessions>,
    announcing_since: &'a Cell<Instant>,
    /// When it was last asked about its sessions.
    asked: Option<Instant>,
    /// Changes when it begins an answer to that.
    summaries: watch::Receiver<()>,
    changes: &'a watch::Sender<()>,
}

impl ExaBgp<'_> {
    async fn obey(&mut self, controller: Controller, line: &Line) -> Result<String> {
        let is_stale = self.asked.is_none_or(|asked| asked.elapsed() > 2 * ASK_EVERY);
        if is_stale {
            self.announcing_since.set(Instant::now());
        }
        let (lines, is_kept) = self.fence.borrow_mut().pass(controller, line);
        let mut answer = String::from(if is_kept { KEPT } else { DONE });
        for own in lines {
            let said = self.tell(&own.for_exabgp()).await?;
            answer = if own.neighbor == line.neighbor && !is_kept { said } else { answer };
        }
        if answer == ERROR {
            self.fence.borrow_mut().on_refused(controller, line);
        }
        if answer == KEPT {
            let what = line.what.trim_start_matches("route ");
            tracing::info!("kept {what}: it was announced for a newer attack than its withdrawal names");
        }
        if !line.announce || answer != DONE {
            return Ok(answer);
        }
        if is_stale {
            self.ask_about_sessions().await?;
        }
        let is_carried = self.sessions.borrow().carry(line.neighbor, &line.family());
        Ok(if is_carried == Some(false) { DOWN.into() } else { answer })
    }

    async fn ask_about_sessions(&mut self) -> Result<()> {
        let now = Instant::now();
        let before = self.asked.replace(now);
        self.tell(ABOUT_SESSIONS).await?;
        // With no acknowledgement to end it, only the answer to the question before is sure to be whole.
        if let Some(asked) = if self.acknowledges { Some(now) } else { before } {
            self.sessions.borrow_mut().on_answered(asked);
        }
        if self.sessions.borrow().lack_families() {
            self.tell(ABOUT_FAMILIES).await?;
        }
        if self.sessions.borrow_mut().take_change() {
            tracing::info!(
                "a BGP session has ended or begun, so the controllers will announce their routes again"
            );
            self.changes.send_replace(());
        }
        Ok(())
    }

    /// Returns once ExaBGP has read the line. It sends a backlog in any order, which can pass a peer's limit.
    async fn tell(&mut self, text: &str) -> Result<String> {
        self.acknowledges |= self.answers.try_recv().is_ok();
        self.summaries.mark_unchanged();
        write(text).await?;
        if self.acknowledges {
            match timeout(ANSWER_WITHIN, self.answers.recv()).await {
                Ok(answer) => return answer.context("ExaBGP went away"),
                Err(_) => tracing::warn!("ExaBGP did not acknowledge a line in time"),
            }
        }
        // It answers questions in their turn, whether it acknowledges or not.
        let mut is_asked = text == ABOUT_SESSIONS;
        while self.sessions.borrow().answers {
            if !std::mem::take(&mut is_asked) {
                write(ABOUT_SESSIONS).await?;
            }
            if timeout(STALLED_AFTER, self.summaries.changed()).await.is_ok() {
                break;
            }
            tracing::warn!("ExaBGP does not answer, so the controllers will announce their routes again");
            self.stalls.send_replace(());
            if timeout(ASK_AGAIN_AFTER, self.summaries.changed()).await.is_ok() {
                break;
            }
        }
        let late = if self.acknowledges { self.late_answer().await } else { None };
        self.acknowledges = late.is_some();
        Ok(late.unwrap_or(DONE.into()))
    }

    /// The first that comes. Those to the questions are dropped, lest one be taken for the next line's.
    async fn late_answer(&mut self) -> Option<String> {
        let mut first = None;
        while let Ok(Some(answer)) = timeout(ANSWER_WITHIN, self.answers.recv()).await {
            first.get_or_insert(answer);
        }
        first
    }
}

async fn write(text: &str) -> Result<()> {
    let mut exabgp = stdout();
    exabgp.write_all(format!("{text}\n").as_bytes()).await?;
    Ok(exabgp.flush().await?)
}
