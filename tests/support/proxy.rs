//! An HTTP proxy that holds changes back, and delivers them long after their clients have gone.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use floodwatch_config::{ClientFile, write_toml};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{eventually, floodwatch};

/// It keeps a copy of every change. It passes on about two in three, and hangs up on the clients of the others.
pub struct Proxy {
    /// Each with its server's address.
    changes: Mutex<Vec<(String, Vec<u8>)>>,
    rng: Mutex<SmallRng>,
}

impl Proxy {
    /// Writes `proxied.toml` beside the folder's `admin.toml`, whose servers it stands in for.
    pub fn start(dir: &Path, seed: u64) -> Arc<Self> {
        let proxy = Arc::new(Self { changes: Mutex::default(), rng: SmallRng::seed_from_u64(seed).into() });
        let mut file = ClientFile::load(&dir.join("admin.toml")).unwrap();
        for url in &mut file.servers {
            let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.authority().to_owned());
            *url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
            let proxy = proxy.clone();
            thread::spawn(move || {
                for client in listener.incoming().flatten() {
                    let (proxy, server) = (proxy.clone(), server.clone());
                    thread::spawn(move || (proxy.carry(&client, &server), client.shutdown(Shutdown::Both)));
                }
            });
        }
        write_toml(&dir.join("proxied.toml"), &file).unwrap();
        proxy
    }

    fn carry(&self, client: &TcpStream, address: &str) -> io::Result<()> {
        let mut server = TcpStream::connect(address)?;
        let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        let mut requests = BufReader::new(client);
        loop {
            let (head, body) = read_request(&mut requests)?;
            let request = [head.as_bytes(), &body].concat();
            if head.starts_with("POST") && !head.contains("dry_run=true") {
                self.changes.lock().unwrap().push((address.into(), request.clone()));
                if self.rng.lock().unwrap().random_ratio(1, 3) {
                    return Ok(());
                }
            }
            server.write_all(&request)?;
        }
    }

    /// Delivers some of the changes so far, and the last few, on connections that stay open. Gives the statuses.
    pub fn deliver_late(&self) -> Vec<u16> {
        let mut changes = self.changes.lock().unwrap().clone();
        let last = changes.split_off(changes.len().saturating_sub(4));
        changes.shuffle(&mut *self.rng.lock().unwrap());
        let deliver = |(address, request): &(String, Vec<u8>)| {
            let mut server = TcpStream::connect(address).ok()?;
            server.write_all(request).ok()?;
            BufReader::new(server).lines().next()?.ok()?.split(' ').nth(1)?.parse().ok()
        };
        changes.iter().take(4).chain(&last).filter_map(deliver).collect()
    }
}

fn read_request(from: &mut impl BufRead) -> io::Result<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = Vec::new();
    from.take(length.unwrap_or(0)).read_to_end(&mut body)?;
    Ok((head, body))
}

/// An operator who changes a few rows and windows at random through a [`Proxy`], each until that is acknowledged.
pub struct Operator<'a> {
    dir: &'a Path,
    /// Those in which a new router may lie.
    regions: &'a [&'a str],
    rng: SmallRng,
    /// For each row or window that should exist, a word that its line in the commands' lists must have.
    wanted: BTreeMap<&'static str, String>,
}

/// For each thing that the operator changes: the command that lists it, and how its line there begins.
const THINGS: [(&str, &str); 5] = [
    ("prefixes list", "10.7.1.0/24 "),
    ("prefixes list", "10.7.2.0/24 "),
    ("vantages", "77 "),
    ("maintenance list", "1 "),
    ("maintenance list", "9 "),
];

impl<'a> Operator<'a> {
    pub fn new(dir: &'a Path, regions: &'a [&'a str], seed: u64) -> Self {
        assert!(fs::exists(dir.join("proxied.toml")).unwrap(), "start the proxy first");
        Self { dir, regions, rng: SmallRng::seed_from_u64(seed), wanted: BTreeMap::new() }
    }

    /// Half of the words are the same as before, so many requests alter nothing.
    pub fn change_something(&mut self) {
        let (list, start) = THINGS[self.rng.random_range(0..THINGS.len())];
        let word = [None, Some("alpha"), Some("beta")][self.rng.random_range(0..3)];
        let region = self.regions[self.rng.random_range(0..self.regions.len())];
        self.insist(&match (list, word) {
            ("prefixes list", Some(word)) => format!("prefixes add {start}customer={word}"),
            ("prefixes list", None) => format!("prefixes remove {start}"),
            ("vantages", Some(word)) => format!("routers add {start}region={region} name={word} --replace"),
            ("vantages", None) => format!("routers remove {start}"),
            (_, Some(word)) => format!("maintenance start {start}--note {word}"),
            (_, None) => format!("maintenance end {start}"),
        });
        self.wanted.remove(start);
        self.wanted.extend(word.map(|word| (start, word.into())));
    }

    /// The folder has none of the operator's rows.
    pub fn replace_all_rows(&mut self) {
        self.insist("apply . --replace");
        THINGS
            .iter()
            .filter(|(list, _)| *list != "maintenance list")
            .for_each(|it| _ = self.wanted.remove(it.1));
    }

    /// Panics unless the lists have just what was last acknowledged.
    pub fn check(&self) {
        for (list, start) in THINGS {
            let wanted = Vec::from_iter(self.wanted.get(start));
            let is_as_wanted = || {
                let text = self.insist(list);
                let lines = Vec::from_iter(text.lines().filter(|line| line.trim_start().starts_with(start)));
                (lines.len() == wanted.len()
                    && lines.iter().zip(&wanted).all(|(line, word)| line.contains(*word)))
                .then_some(())
            };
            match list {
                // That list may be a moment behind.
                "vantages" => eventually(&format!("{wanted:?} for router {start}"), is_as_wanted),
                _ => is_as_wanted()
                    .unwrap_or_else(|| panic!("{start}is not {wanted:?}: {}", self.insist(list))),
            }
        }
    }

    fn insist(&self, arguments: &str) -> String {
        let run = || floodwatch(self.dir, arguments.trim()).env("FLOODWATCH_CONFIG", "proxied.toml").output();
        let output = eventually(arguments, || run().ok().filter(|output| output.status.success()));
        String::from_utf8(output.stdout).unwrap()
    }
}
