//! The ExaBGP that runs this process, on standard input and output.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwatch_routes::Family;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, stdin, stdout};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::sessions::{ABOUT_FAMILIES, ABOUT_SESSIONS, Sessions};

/// ExaBGP answers within milliseconds, or not at all.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A question that gets no answer is put again after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub struct ExaBgp {
    /// True for `done`, and false for `error`. Answers do not say what they answer, so one line is in flight at a time.
    answers: mpsc::Receiver<bool>,
    /// False from a missing answer until the next that comes. With `api.ack` off there is none.
    acknowledges: bool,
    sessions: Rc<RefCell<Sessions>>,
    /// When it was last asked about its sessions.
    asked_at: Option<Instant>,
    /// Changes when it begins an answer to that.
    summaries: watch::Receiver<()>,
}

impl ExaBgp {
    /// The future must be polled all the time, because ExaBGP blocks, BGP sessions and all, on a child that does not
    /// read. It ends when ExaBGP does.
    pub fn attach() -> (Self, impl Future<Output = Result<()>>) {
        let ((answer, answers), (summary, summaries)) = (mpsc::channel(1), watch::channel(()));
        let sessions = Rc::<RefCell<Sessions>>::default();
        let exabgp =
            Self { answers, acknowledges: true, sessions: sessions.clone(), asked_at: None, summaries };
        let reading = async move {
            let mut lines = BufReader::new(stdin()).lines();
            while let Some(line) = lines.next_line().await? {
                if line == "done" || line == "error" {
                    _ = answer.try_send(line == "done");
                } else if sessions.borrow_mut().on_line(Instant::now(), &line) {
                    summary.send_replace(());
                }
            }
            Ok(())
        };
        (exabgp, reading)
    }

    /// The families that reach `neighbor`, or with none any neighbor. None if no such session is up.
    pub fn families(&self, neighbor: Option<IpAddr>) -> Option<BTreeSet<Family>> {
        self.sessions.borrow().families(neighbor)
    }

    pub fn neighbors(&self) -> BTreeMap<IpAddr, bool> {
        self.sessions.borrow().neighbors()
    }

    /// Returns whether a session has started afresh.
    pub async fn ask_about_sessions(&mut self, mut on_stall: impl FnMut()) -> Result<bool> {
        let now = Instant::now();
        let before = self.asked_at.replace(now);
        self.tell(ABOUT_SESSIONS, &mut on_stall).await?;
        // With no acknowledgement to end it, only the answer to the question before is sure to be whole.
        if let Some(asked_at) = if self.acknowledges { Some(now) } else { before } {
            self.sessions.borrow_mut().on_answered(asked_at);
        }
        if self.sessions.borrow().lack_families() {
            self.tell(ABOUT_FAMILIES, on_stall).await?;
        }
        Ok(self.sessions.borrow_mut().take_new())
    }

    /// Returns once ExaBGP has read the line, since it sends a backlog in any order, which can pass a peer's limit.
    /// The answer is false if it has refused the line.
    pub async fn tell(&mut self, text: &str, mut on_stall: impl FnMut()) -> Result<bool> {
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
            tracing::warn!("ExaBGP does not answer");
            on_stall();
            if timeout(ASK_AGAIN_AFTER, self.summaries.changed()).await.is_ok() {
                break;
            }
        }
        let late = if self.acknowledges { self.late_answer().await } else { None };
        self.acknowledges = late.is_some();
        Ok(late.unwrap_or(true))
    }

    /// The first answer that comes. Those to the questions are dropped, lest one be taken for the next line's.
    async fn late_answer(&mut self) -> Option<bool> {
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
