//! Asks one server for this sender's part of a later revision.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_daemon::parts::{Answer, Edition, Offer, PIECE_LEN, Question, Summary};
use floodwatch_model::wire;
use floodwatch_tables::{Blob, Digest};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::plan::Plan;
use super::uplink::socket_towards;

/// Longer than a round trip across the world.
const PATIENCE: Duration = Duration::from_millis(400);
/// The most questions in flight.
const WINDOW: usize = 32;
const MOST_SILENT_ROUNDS: u32 = 5;

pub(super) struct Fetcher<'a> {
    socket: UdpSocket,
    server: SocketAddr,
    plan: &'a Plan,
}

impl<'a> Fetcher<'a> {
    pub(super) fn new(server: SocketAddr, plan: &'a Plan) -> Result<Self> {
        Ok(Self { socket: UdpSocket::from_std(socket_towards(server, plan.dscp)?)?, server, plan })
    }

    /// An offer that is not later than `held` has a quorum behind it. An error if the server does not answer.
    pub(super) async fn offer(&self, held: Edition, prefixes: Digest) -> Result<Option<Offer>> {
        match self.ask(&[Question::NewerThan { held, prefixes }]).await.remove(0).context("no answer")? {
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

    /// It asks no faster than the sender's budget, and again for what is lost.
    pub(super) async fn text(&self, summary: Summary) -> Result<Blob> {
        let (per_second, count) = (self.plan.budget.per_second(), summary.len.div_ceil(PIECE_LEN as u32));
        let (mut pieces, mut silent_rounds) = (vec![Vec::new(); count as usize], 0);
        let mut missing: Vec<_> = (0..count).collect();
        while !missing.is_empty() {
            let numbers = missing.split_off(missing.len().saturating_sub(self.window()));
            let next_round = Instant::now() + Duration::from_secs(numbers.len() as u64) / per_second;
            let questions: Vec<_> =
                numbers.iter().map(|&number| Question::Piece { digest: summary.digest, number }).collect();
            silent_rounds += 1;
            for (number, answer) in numbers.into_iter().zip(self.ask(&questions).await) {
                match answer {
                    Some(Answer::Piece(piece)) => (pieces[number as usize], silent_rounds) = (piece, 0),
                    Some(_) => bail!("it has gone on to another"),
                    None => missing.push(number),
                }
            }
            ensure!(silent_rounds < MOST_SILENT_ROUNDS, "it has stopped answering");
            if !missing.is_empty() {
                sleep_until(next_round).await;
            }
        }
        let text = Some(Blob::from(pieces.concat())).filter(|text| Summary::of(text) == summary);
        text.context("its pieces do not fit together")
    }

    async fn ask(&self, questions: &[Question]) -> Vec<Option<Answer>> {
        let (first, give_up) = (rand::random::<u32>(), Instant::now() + PATIENCE);
        for (place, question) in (0..).zip(questions) {
            _ = self
                .socket
                .send_to(&question.seal(&self.plan.key, first.wrapping_add(place)), self.server)
                .await;
        }
        let (mut answers, mut buffer) = (vec![None; questions.len()], [0; wire::MAX_LEN]);
        while answers.contains(&None)
            && Instant::now() < give_up
            && let Ok(Ok(len)) = timeout_at(give_up, self.socket.recv(&mut buffer)).await
        {
            if let Some((sequence, answer)) = Answer::open(&buffer[..len], &self.plan.key)
                && let Some(place) = answers.get_mut(sequence.wrapping_sub(first) as usize)
            {
                *place = Some(answer);
            }
        }
        answers
    }
}
