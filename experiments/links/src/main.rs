//! Times a vote and its answer between two hosts, beside a tick's routine news, over each transport.
//! `journal/links-between-servers.md` has the figures. Give the path its delay and loss from outside.

mod transports;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use nix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, interval, sleep_until};

use self::transports::{Link, Transport};

const VOTE_BYTES: usize = 120;
const NEWS_BYTES: usize = 1100;

#[derive(Parser)]
struct Options {
    transport: Transport,
    /// The answering end's address
    address: SocketAddr,
    /// Be the answering end. Start it first
    #[arg(long)]
    answer: bool,
    /// Pages of news in each tick, each way: 1 in calm, and about 50 with 5,000 attacks open
    #[arg(long, default_value_t = 1)]
    news: usize,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Options { transport, address, answer, news, seconds } = Options::parse();
    let Link { send, mut received } = transport.open(address, answer).await?;
    let end = Instant::now() + Duration::from_secs(seconds + if answer { 3 } else { 0 });
    let (mut beats, mut beat) = (interval(Duration::from_millis(10)), 0_u32);
    let (mut unanswered, mut times, mut pages) = (BTreeMap::new(), Vec::new(), 0);
    let vote = |number: u32| Bytes::from(number.to_be_bytes().repeat(VOTE_BYTES / 4));
    loop {
        tokio::select! {
            () = sleep_until(end) => break,
            Some(message) = received.recv() => match message.first_chunk() {
                _ if message.len() == NEWS_BYTES => pages += 1,
                _ if answer => send(message),
                number => {
                    let began = number.and_then(|number| unanswered.remove(&u32::from_be_bytes(*number)));
                    times.extend(began.as_ref().map(Instant::elapsed));
                }
            },
            _ = beats.tick() => {
                beat += 1;
                if beat % 5 == 0 {
                    (0..news).for_each(|_| send(Bytes::from_static(&[0; NEWS_BYTES])));
                }
                // As the log does, it says again each 10 ms what has had no answer. TCP needs no such help.
                if transport != Transport::Tcp {
                    unanswered.keys().rev().take(4).for_each(|&number| send(vote(number)));
                }
                if !answer && beat % 5 == 2 && Instant::now() + Duration::from_secs(1) < end {
                    unanswered.insert(beat, Instant::now());
                    send(vote(beat));
                }
            }
        }
    }
    times.sort_unstable();
    let votes = times.len() + unanswered.len();
    let ms = |share: f64| {
        times.get((votes as f64 * share) as usize).map_or(f64::INFINITY, |it| it.as_secs_f64() * 1e3)
    };
    let cpu =
        Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?).as_secs_f64() / seconds as f64;
    let share = f64::from(pages) / (20 * seconds as usize * news) as f64;
    if !answer {
        let (p50, p99, share, cpu) = (ms(0.5), ms(0.99), share * 100.0, cpu * 100.0);
        println!(
            "{transport:?}, {news} pages: p50 {p50:.0} ms, p99 {p99:.0} ms; {share:.0}% of the news; {cpu:.1}% of a core"
        );
    }
    Ok(())
}
