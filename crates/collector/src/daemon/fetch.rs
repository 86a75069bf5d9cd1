//! Asks one server for this sender's part of a later revision, and exchanges baselines with it.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_daemon::parts::{Answer, Edition, Offer, PIECE_LEN, Question, Summary};
use floodwatch_daemon::shelf::{LABELS_PER_PAGE, Label};
use floodwatch_model::wire;
use floodwatch_tables::{Blob, Digest};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::plan::Plan;
use super::uplink::socket_towards;

/// Longer than a round trip across the world.
const PATIENCE: Duration = Duration::from_millis(400);
/// The most questions in flight.
const WINDOW: usize = 32;
const MOST_SILENT_ROUNDS: u32 = 5;

pub(super) struct Fetcher<'a> {
    /// The runtime watches it only while an answer is awaited, or each answer would wake the thread.
    socket: UdpSocket,
    server: SocketAddr,
    plan: &'a Plan,
}

impl<'a> Fetcher<'a> {
    pub(super) fn new(server: SocketAddr, plan: &'a Plan) -> Result<Self> {
        Ok(Self { socket: socket_towards(server, plan.dscp)?, server, plan })
    }

    /// An offer that is not later than `held` has a quorum behind it. An error if the server does not answer.
    pub(super) async fn offer(&self, held: Edition, prefixes: Digest) -> Result<Option<Offer>> {
        match self
            .ask(&[Question::NewerThan { held, prefixes }], None)
            .await
            .remove(0)
            .context("no answer")?
        {
            Answer::Offer(offer) => Ok(Some(offer)),
            _ => Ok(None),
        }
    }

    /// Whether one round of questions fetches that text.
    pub(super) fn is_one_round(&self, summary: Summary) -> bool {
        summary.len as usize <= self.window() * PIECE_LEN
    }

    fn window(&self) -> usize {
        WINDOW.min(self.plan.budget.per_second() as usize)
    }

    /// `on_progress` is called for each round of questions of which most were answered.
    pub(super) async fn text(&self, summary: Summary, on_progress: impl Fn()) -> Result<Blob> {
        let question = |number| Question::Piece { digest: summary.digest, number };
        let answers = self.ask_for_each_piece(summary, question, on_progress);
        let piece = |answer| if let Answer::Piece(piece) = answer { piece } else { Vec::new() };
        let text = Blob::from(answers.await?.into_iter().flat_map(piece).collect::<Vec<_>>());
        ensure!(Summary::of(&text) == summary, "its pieces do not fit together");
        Ok(text)
    }

    /// The newest baselines that the server has of this collector's routers.
    pub(super) async fn labels(&self) -> Result<Vec<Label>> {
        let (mut labels, mut page) = (Vec::new(), 0);
        while labels.len() == page as usize * LABELS_PER_PAGE {
            let answer = self.ask(&[Question::Labels { page }], None).await.remove(0);
            let Some(Answer::Labels(more)) = answer else { bail!("no answer") };
            labels.extend(more);
            page += 1;
        }
        Ok(labels)
    }

    pub(super) async fn leave(&self, deposit: &Blob) -> Result<()> {
        let (of, pieces): (_, Vec<_>) = (Summary::of(deposit), deposit.bytes().chunks(PIECE_LEN).collect());
        let question = |number| Question::Leave { of, number, piece: pieces[number as usize].into() };
        self.ask_for_each_piece(of, question, || {}).await.map(drop)
    }

    /// It asks no faster than the sender's budget, and again for what is lost.
    async fn ask_for_each_piece(
        &self,
        of: Summary,
        question: impl Fn(u32) -> Question,
        on_progress: impl Fn(),
    ) -> Result<Vec<Answer>> {
        let (per_second, count) = (self.plan.budget.per_second(), of.len.div_ceil(PIECE_LEN as u32));
        let (mut answers, mut silent_rounds) = (vec![Answer::Nothing; count as usize], 0);
        let mut missing: Vec<_> = (0..count).collect();
        while !missing.is_empty() {
            let numbers = missing.split_off(missing.len().saturating_sub(self.window()));
            let next_round = Instant::now() + Duration::from_secs(numbers.len() as u64) / per_second;
            let questions: Vec<_> = numbers.iter().copied().map(&question).collect();
            silent_rounds += 1;
            let answered = self.ask(&questions, (!missing.is_empty()).then_some(next_round)).await;
            if 2 * answered.iter().flatten().count() > answered.len() {
                on_progress();
            }
            for (number, answer) in numbers.into_iter().zip(answered) {
                match answer {
                    Some(Answer::Nothing) => bail!("it has gone on to another"),
                    Some(answer) => (answers[number as usize], silent_rounds) = (answer, 0),
                    None => missing.push(number),
                }
            }
            ensure!(silent_rounds < MOST_SILENT_ROUNDS, "it has stopped answering");
            if !missing.is_empty() {
                sleep_until(next_round).await;
            }
        }
        Ok(answers)
    }

    /// Answers that are of no use before `needed_at` gather in the socket until then.
    async fn ask(&self, questions: &[Question], needed_at: Option<Instant>) -> Vec<Option<Answer>> {
        let (first, give_up) = (rand::random::<u32>(), Instant::now() + PATIENCE);
        for (place, question) in (0..).zip(questions) {
            _ = self.socket.send_to(&question.seal(&self.plan.key, first.wrapping_add(place)), self.server);
        }
        if let Some(needed_at) = needed_at {
            sleep_until(needed_at.min(give_up - PATIENCE / 2)).await;
        }
        let (mut answers, mut buffer) = (vec![None; questions.len()], [0; wire::MAX_LEN]);
        while answers.contains(&None)
            && Instant::now() < give_up
            && let Ok(Ok(len)) = timeout_at(give_up, self.receive(&mut buffer)).await
        {
            if let Some((sequence, answer)) = Answer::open(&buffer[..len], &self.plan.key)
                && let Some(place) = answers.get_mut(sequence.wrapping_sub(first) as usize)
            {
                *place = Some(answer);
            }
        }
        answers
    }

    async fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Ok(len) = self.socket.recv(buffer) {
            return Ok(len);
        }
        tokio::net::UdpSocket::from_std(self.socket.try_clone()?)?.recv(buffer).await
    }
}
