//! The shipped ledger, driven as the server drives it.

use std::sync::{Arc, Mutex};

use floodwatch_ledger::{Action, Ledger, MemoryStore, Message, Roles};
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};

use crate::world::{Contender, MEMBERS, Record, World, ms};

enum Input {
    Propose(Record),
    Message(usize, Message),
    Synced,
}

type Inboxes = Arc<Mutex<[Option<UnboundedSender<Input>>; 3]>>;

pub struct Ours {
    world: Arc<World>,
    inboxes: Inboxes,
    disks: [Arc<Mutex<MemoryStore>>; 3],
    tasks: [JoinSet<()>; 3],
}

impl Ours {
    pub fn new(world: &Arc<World>) -> Self {
        let (inboxes, disks, tasks) = Default::default();
        Self { world: world.clone(), inboxes, disks, tasks }
    }
}

impl Contender for Ours {
    type Disk = MemoryStore;

    async fn start(&mut self, me: usize, disk: MemoryStore, _: bool) {
        let roles = Roles { me: name(me), members: MEMBERS.map(name).into(), learners: Vec::new() };
        let mut ledger = Ledger::new(roles, disk.stored(), self.world.random().to_bits());
        let (sender, mut inbox) = unbounded_channel();
        self.inboxes.lock().unwrap()[me] = Some(sender.clone());
        self.disks[me] = Arc::new(Mutex::new(disk));
        let (world, inboxes, disk) = (self.world.clone(), self.inboxes.clone(), self.disks[me].clone());
        let shell = Shell { me, world, inboxes, disk, sender };
        let mut ticks = interval_at(Instant::now() + ms(50.0 * self.world.random()), ms(50.0));
        self.tasks[me].spawn(async move {
            // As in the server, a wish is made again whenever the head moves.
            let mut wish = None;
            loop {
                tokio::select! {
                    biased;
                    Some(input) = inbox.recv() => match input {
                        Input::Propose(record) => wish = Some(record),
                        Input::Message(from, message) => ledger.on_message(&name(from), message),
                        Input::Synced => ledger.on_synced(),
                    },
                    _ = ticks.tick() => ledger.on_tick(),
                }
                wish.into_iter().for_each(|record| ledger.propose(verdict(record)));
                std::iter::from_fn(|| ledger.poll()).for_each(|action| shell.act(action));
            }
        });
    }

    async fn kill(&mut self, member: usize) {
        self.tasks[member].shutdown().await;
    }

    fn disk(&self, member: usize) -> MemoryStore {
        self.disks[member].lock().unwrap().clone()
    }

    fn propose(&self, member: usize, record: Record) {
        deliver(&self.inboxes, member, Input::Propose(record));
    }

    /// All are alike, but for whose proposal outbids whose.
    fn leader(&self) -> usize {
        (3.0 * self.world.random()) as usize
    }

    fn elections(&self) -> u64 {
        0
    }
}

struct Shell {
    me: usize,
    world: Arc<World>,
    inboxes: Inboxes,
    disk: Arc<Mutex<MemoryStore>>,
    sender: UnboundedSender<Input>,
}

impl Shell {
    fn act(&self, action: Action) {
        match action {
            Action::Send { to, message } => self.send(&to, message),
            Action::SendHistory { to, region, after, limit } => {
                self.send(&to, Message::history(self.disk.lock().unwrap().page(&region, after, limit)));
            }
            Action::Write(batch) => {
                let (me, world, disk, sender) =
                    (self.me, self.world.clone(), self.disk.clone(), self.sender.clone());
                tokio::spawn(async move {
                    world.sync(me).await;
                    disk.lock().unwrap().write(&batch);
                    _ = sender.send(Input::Synced);
                });
            }
            Action::Chosen(chosen) => {
                for verdict in chosen.iter() {
                    self.world.learn(self.me, Record { seq: verdict.seq, mark: verdict.evidence.pps });
                }
            }
            Action::ReadDone(_) => {}
        }
    }

    fn send(&self, to: &ServerName, message: Message) {
        let to = MEMBERS.into_iter().find(|&member| name(member) == *to).expect("there are no learners");
        let (me, inboxes, arrives) = (self.me, self.inboxes.clone(), self.world.carry(self.me, to));
        tokio::spawn(async move {
            if arrives.await {
                deliver(&inboxes, to, Input::Message(me, message));
            }
        });
    }
}

fn deliver(inboxes: &Inboxes, member: usize, input: Input) {
    if let Some(inbox) = &inboxes.lock().unwrap()[member] {
        _ = inbox.send(input);
    }
}

fn name(member: usize) -> ServerName {
    ["s0", "s1", "s2"][member].parse().expect("it is a valid name")
}

fn verdict(Record { seq, mark }: Record) -> Verdict {
    let region = "r0".parse().expect("it is a valid name");
    let evidence = Evidence { pps: mark, ..Evidence::default() };
    Verdict { region, seq, epoch: Epoch(seq), status: Ruling::Attack, evidence }
}
