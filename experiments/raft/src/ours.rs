//! The shipped ledger, driven as the server drives it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwatch_ledger::{Action, Ledger, LedgerId, MemoryStore, Message, Proposal, Setup};
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::world::{Contender, MEMBERS, Record, World, in_ms, ms};

enum Input {
    Propose(Record),
    Message(usize, Box<Message>),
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

    async fn start(&mut self, me: usize, disk: MemoryStore, first_boot: bool) {
        let (members, token) = (MEMBERS.map(name).to_vec(), first_boot.then_some(LedgerId([1; 16])));
        let nonce = self.world.random().to_bits();
        let setup = Setup { me: name(me), servers: members.clone(), members, token, nonce };
        let mut ledger = Ledger::new(setup, disk.stored(), Mono::default());
        let (sender, mut inbox) = unbounded_channel();
        self.inboxes.lock().unwrap()[me] = Some(sender.clone());
        self.disks[me] = Arc::new(Mutex::new(disk));
        let (world, inboxes, disk) = (self.world.clone(), self.inboxes.clone(), self.disks[me].clone());
        let shell = Shell { me, world, inboxes, disk, sender };
        let started = Instant::now();
        let now = move || Mono(Duration::from_secs_f64(in_ms(started.elapsed()) / 1_000.0));
        self.tasks[me].spawn(async move {
            // As in the server, a wish is made again whenever the head moves.
            let mut wish = None;
            loop {
                let timer = started + ms(ledger.next_timer().0.as_secs_f64() * 1_000.0 + 0.01);
                tokio::select! {
                    biased;
                    Some(input) = inbox.recv() => match input {
                        Input::Propose(record) => wish = Some(record),
                        Input::Message(from, message) => ledger.on_message(now(), &name(from), *message),
                        Input::Synced => ledger.on_synced(),
                    },
                    _ = sleep_until(timer) => {}
                }
                loop {
                    // The founding slot comes first, so a record's number is its slot's less one.
                    if let Some(Record { mark, .. }) = wish.filter(|wish| wish.seq == ledger.head().number) {
                        let entries = vec![mark.to_le_bytes().to_vec().into()];
                        ledger.propose(Proposal { after: ledger.head(), rank: 0, entries });
                    }
                    let Some(action) = ledger.poll(now()) else { break };
                    shell.act(&mut ledger, action);
                }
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
    fn act(&self, ledger: &mut Ledger, action: Action) {
        match action {
            Action::Send { to, message } => self.send(&to, message),
            Action::Load { to, range } => {
                ledger.on_loaded(&to, range.clone(), self.disk.lock().unwrap().load(range))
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
            Action::Chosen(slot) => {
                for entry in slot.entries() {
                    let mark = u64::from_le_bytes(entry[..].try_into().expect("an entry is a mark"));
                    self.world.learn(self.me, Record { seq: slot.number() - 1, mark });
                }
            }
            Action::TakeCheckpoint(link) => ledger.on_checkpoint(link, Default::default()),
            Action::Restore(_) | Action::ReadDone(_) => {}
        }
    }

    fn send(&self, to: &ServerName, message: Message) {
        let to = MEMBERS.into_iter().find(|&member| name(member) == *to).expect("there are no learners");
        let (me, inboxes, arrives) = (self.me, self.inboxes.clone(), self.world.carry(self.me, to));
        tokio::spawn(async move {
            if arrives.await {
                deliver(&inboxes, to, Input::Message(me, message.into()));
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
