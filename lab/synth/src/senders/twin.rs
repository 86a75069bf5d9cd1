//! The second collector of a pair. It hears the same routers as the first, so it repeats the first one's pages as its
//! own, and needs no tracker. To the servers it is another owner, with its own key, runs and marks.
//!
//! The first one's outbox serves both. It is told of a batch only once the ledger holds both copies.
//!
//! Of a relay's acks and recalls, only the first one's are heeded. So the twin's own losses are not repaired, which errs
//! against the servers.

use floodwatch_model::keys::{CollectorId, Sender, SenderKey};
use floodwatch_model::run::{Marks, Owner, Receipt};
use floodwatch_model::wire::calm::{Calm, MAX_HEAD_BYTES};
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_model::wire::{Envelope, Header, Kind, MAX_LEN};

pub(super) struct Twin {
    /// The first collector's, and its own.
    keys: [SenderKey; 2],
    owners: [Owner; 2],
    /// The newest that each has had.
    receipts: [Option<Receipt>; 2],
}

impl Twin {
    pub fn new(keys: [SenderKey; 2]) -> Self {
        let owner = |key: &SenderKey| match key.sender {
            Sender::Collector(id) => Owner::Collector(id),
            Sender::Vantage(_) => Owner::Collector(CollectorId::default()),
        };
        Self { owners: keys.each_ref().map(owner), keys, receipts: [None; 2] }
    }

    pub fn sender(&self) -> Sender {
        self.keys[1].sender
    }

    /// Its copy of a page of the first collector's. It asks for no note, since the first one's notes serve both.
    pub fn copy<'a>(&self, page: &[u8], buffer: &'a mut [u8; MAX_LEN]) -> &'a [u8] {
        let (page, room) = (Envelope::parse(page).expect("a whole page"), &mut [0; _]);
        let header = Header { asks_for_note: false, ..page.header };
        let original = page.open(&self.keys[0], room).expect("the first collector's page");
        header.seal(&self.keys[1], buffer, |body| match header.kind {
            Kind::Runs => self.own(RunsPage::read(original).expect("a page of runs")).write(body),
            Kind::Links => {
                let (mut calm, reports) = Calm::read(original).expect("a page of links");
                if let Calm::Tracked { needs, .. } = &mut calm {
                    needs.sender.owner = self.owners[1];
                }
                let head = fill(body, calm.write(&mut [0; MAX_HEAD_BYTES]));
                head + fill(&mut body[head..], reports)
            }
            _ => fill(body, original),
        })
    }

    fn own(&self, mut page: RunsPage) -> RunsPage {
        match &mut page.news {
            News::Batch(batch) => {
                batch.id.sender.owner = self.owners[1];
                batch.runs.iter_mut().for_each(|run| run.id.by.owner = self.owners[1]);
            }
            News::Sizes { sender, .. } | News::Idle(sender) | News::Unconfirmed { sender, .. } => {
                sender.owner = self.owners[1];
            }
        }
        page
    }

    /// Takes a receipt for either collector, and gives the first one a receipt for what the ledger holds of both.
    pub fn on_receipt<'a>(&mut self, answer: &Envelope, buffer: &'a mut [u8; MAX_LEN]) -> Option<&'a [u8]> {
        let place = usize::from(answer.sender == self.sender());
        let mut page = ReceiptPage::read(answer.open(&self.keys[place], &mut [0; _]).ok()?).ok()?;
        page.receipt.to.owner = self.owners[0];
        let (new, is_alike) =
            (page.receipt, |one: &Receipt, other: &Receipt| (one.to, one.ledger) == (other.to, other.ledger));
        if self.receipts[place].is_some_and(|last| is_alike(&last, &new) && new.folds < last.folds) {
            return None;
        }
        self.receipts[place] = Some(new);
        let other = self.receipts[1 - place].filter(|other| is_alike(other, &new))?;
        page.receipt =
            Receipt { folds: new.folds + other.folds, marks: lower(new.marks, other.marks), ..new };
        Some(answer.header.seal(&self.keys[0], buffer, |body| page.write(body)))
    }
}

fn fill(body: &mut [u8], bytes: &[u8]) -> usize {
    body[..bytes.len()].copy_from_slice(bytes);
    bytes.len()
}

fn lower(one: Marks, other: Marks) -> Marks {
    match one.round == other.round {
        true => Marks { new: one.new.min(other.new), changes: one.changes.min(other.changes), ..one },
        false => std::cmp::min_by_key(one, other, |marks| marks.round),
    }
}
