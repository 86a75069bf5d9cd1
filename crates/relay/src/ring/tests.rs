use floodwatch_model::names::VantageId;
use floodwatch_model::shape::Class;
use floodwatch_stream::time::mono;

use super::*;
use crate::page::Head;
use crate::recall::{Recall, Recalled};
use crate::record::{self, Record};
use crate::{Sender, SenderSettings};

const CELL: CellId = CellId([1; 8]);
const OTHER: CellId = CellId([2; 8]);
const SIZE: u64 = 1 << 20;
/// The true date at which the first boot's clock read zero.
const ORIGIN: u64 = 1_800_000_000_000;

/// A sender that spools a page of 1,000 bytes for each of two cells in each second. A page begins with its number.
struct Machine {
    ring: Ring,
    files: BTreeMap<u64, Vec<u8>>,
    now: Now,
    pages: u16,
    has_disk: bool,
}

impl Machine {
    fn new(wall_ms: u64) -> Self {
        let now = Now { wall: UnixMs(wall_ms), mono: mono(0) };
        Self {
            ring: Ring::new(now, MachineBoot(1), SIZE),
            files: BTreeMap::new(),
            now,
            pages: 0,
            has_disk: true,
        }
    }

    fn restart(&mut self, boot: u64) {
        self.ring = Ring::new(self.now, MachineBoot(boot), SIZE);
        self.ring.restore_from(&self.files);
    }

    fn run(&mut self, seconds: u16) {
        for _ in 0..seconds {
            (self.now, self.pages) = (self.now + Duration::from_secs(1), self.pages + 1);
            self.ring.push(CELL, self.now.mono, &self.pages.to_le_bytes().repeat(500));
            self.ring.push(OTHER, self.now.mono, &[0; 1000]);
            self.do_chores();
        }
    }

    fn do_chores(&mut self) {
        if self.has_disk {
            self.ring.do_chores_in(self.now.mono, &mut self.files);
        }
    }

    /// The pages of those seconds after the origin. It takes three at a time, as a small budget would.
    fn recall(&mut self, seconds: Range<u64>) -> Vec<u16> {
        let time = UnixMs(ORIGIN + 1000 * seconds.start)..UnixMs(ORIGIN + 1000 * seconds.end);
        let (mut pages, mut cursor) = (Vec::new(), 0);
        for _ in 0..1000 {
            let flow = self.ring.read(self.now.mono, (CELL, time.clone()), cursor, |next, _, page| {
                cursor = next;
                pages.push(u16::from_le_bytes([page[0], page[1]]));
                if pages.len() % 3 == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            if flow.is_continue() {
                return pages;
            }
            self.do_chores();
        }
        panic!("no end after {pages:?}");
    }
}

#[test]
fn it_keeps_the_newest_pages_within_its_size_and_across_a_restart() {
    let mut machine = Machine::new(ORIGIN);
    assert_eq!((machine.ring.reaches_back_to(), machine.recall(0..9999)), (None, vec![]));
    machine.run(2000);
    machine.restart(1);
    machine.run(5);
    let bytes: usize = machine.files.values().map(Vec::len).sum();
    assert!((SIZE * 19 / 20..SIZE * 21 / 20).contains(&(bytes as u64)), "{bytes}");
    let all = machine.recall(0..9999);
    assert_eq!(all, Vec::from_iter(all[0]..=2005));
    assert!(machine.ring.reaches_back_to().unwrap() <= UnixMs(ORIGIN + 1000 * u64::from(all[0])));
    assert_eq!(machine.recall(1700..1725), Vec::from_iter(1700..=1726));
    machine.run(10);
    assert!(machine.ring.segments.values().filter(|it| it.pages.is_some()).count() <= 2);
}

#[test]
fn damage_costs_only_its_own_page_and_a_strange_file_makes_way() {
    let mut machine = Machine::new(ORIGIN);
    machine.run(20);
    machine.files.get_mut(&1).unwrap()[2500] ^= 1;
    machine.files.get_mut(&5).unwrap().pop();
    machine.files.insert(2, b"FWG\x02 of a later release".to_vec());
    machine.restart(1);
    assert_eq!(machine.recall(0..99), Vec::from_iter((1..20).filter(|&page| page != 3)));
    machine.run(600);
    assert!(!machine.files.contains_key(&2));
}

#[test]
fn without_its_disk_it_answers_for_the_newest_pages_and_writes_them_later() {
    let mut machine = Machine::new(ORIGIN);
    machine.run(100);
    machine.has_disk = false;
    machine.run(300);
    assert_eq!(machine.recall(380..999), Vec::from_iter(380..=400));
    let held = machine.ring.segments.values().flat_map(|it| &it.pages).flatten().count();
    assert!(1000 * held as u64 <= SIZE / 10, "{held}");
    machine.has_disk = true;
    machine.run(1);
    machine.restart(1);
    assert_eq!((machine.recall(1..50).len(), machine.recall(380..999).len()), (51, 22));
}

#[test]
fn it_leaves_half_of_a_small_disk_free() {
    let mut machine = Machine::new(ORIGIN);
    for _ in 0..100 {
        let used: usize = machine.files.values().map(Vec::len).sum();
        machine.ring.set_free_bytes(400_000 - used as u64);
        machine.run(5);
    }
    let used: usize = machine.files.values().map(Vec::len).sum();
    assert!((170_000..230_000).contains(&used), "{used}");
}

#[test]
fn a_clock_that_is_borne_out_later_dates_all_pages_of_its_boot_also_after_a_reboot() {
    let mut machine = Machine::new(ORIGIN - 3_600_000);
    machine.run(20);
    machine.restart(1);
    machine.now.wall = UnixMs(ORIGIN + 20_000);
    machine.ring.on_true_time(machine.now);
    machine.run(1);
    assert_eq!(machine.recall(5..8), [5, 6, 7, 8, 9]);
    machine.now = Now { wall: UnixMs(0), mono: mono(0) };
    machine.restart(2);
    assert_eq!(machine.recall(5..8), [5, 6, 7, 8, 9]);
}

#[test]
fn a_fast_clock_that_nobody_bore_out_dates_no_page_after_the_reboot() {
    let mut machine = Machine::new(ORIGIN + 3_600_000);
    machine.run(20);
    machine.now = Now { wall: UnixMs(ORIGIN + 25_000), mono: mono(0) };
    machine.restart(2);
    machine.ring.on_true_time(machine.now);
    assert_eq!((machine.recall(0..30).len(), machine.recall(3600..3630).len()), (20, 0));
}

#[test]
fn time_before_the_first_owner_is_unweighed_until_it_is_recalled() {
    let mut machine = Machine::new(ORIGIN);
    machine.run(2);
    machine.ring.on_ack(machine.now.mono, OTHER);
    machine.run(58);
    machine.restart(1);
    machine.ring.on_ack(machine.now.mono, CELL);
    machine.ring.on_recall(machine.now.mono, CELL, UnixMs(ORIGIN + 30_000));
    let ages = |it: &Machine| [CELL, OTHER].map(|cell| it.ring.unweighed_age(it.now.mono, cell));
    assert_eq!(ages(&machine), [Some(Duration::from_secs(59)), None]);
    machine.ring.on_recall(machine.now.mono, CELL, UnixMs(ORIGIN));
    machine.run(1);
    machine.restart(1);
    assert_eq!(ages(&machine), [None; 2]);
}

#[test]
fn a_recall_is_also_given_the_page_that_is_still_filling() {
    let Machine { mut ring, now, .. } = Machine::new(ORIGIN);
    let settings =
        SenderSettings { routers: vec![VantageId(1)], owners: 1, pages_per_s: 100.0, boot: 1, seed: 1 };
    let (mut sender, mut dates) = (Sender::new(now.mono, settings), Vec::new());
    for at in (100..=1600).step_by(100) {
        sender.take(mono(at), &mut Default::default(), |at, page| ring.push(CELL, at, page));
    }
    let recall = Recall { time: now.wall..UnixMs(ORIGIN + 3000), cursor: 0, pages: 8, is_urgent: false };
    sender.on_recall(0, postcard::to_slice(&recall, &mut [0; 64]).unwrap()).unwrap();
    sender.answer_recalls(mono(1600), &mut ring, CELL, |_, answer| {
        dates.push(postcard::take_from_bytes::<Recalled>(answer).unwrap().0.date.0 - ORIGIN)
    });
    assert_eq!(dates, [1100, 1600, 1600]);
}

#[test]
fn pages_of_over_two_days_ago_are_deleted() {
    let mut machine = Machine::new(ORIGIN);
    machine.run(20);
    for (hours, files) in [(47, 6), (2, 0)] {
        machine.now = machine.now + Duration::from_secs(hours * 3600);
        (0..10).for_each(|_| machine.ring.on_true_time(machine.now));
        machine.do_chores();
        assert_eq!(machine.files.len(), files);
    }
}

/// A lone vantage wrote it. Its router samples one packet in 2,048, and had SYNs to 10.4.4.4 from 29 to 33 s.
#[test]
fn a_segment_of_format_1_opens_whole() {
    let (zero_ms, mut machine) = (1_799_556_290_988, Machine::new(ORIGIN));
    machine.files.insert(2, include_bytes!("../../tests/fixtures/v1.ring").to_vec());
    machine.restart(2);
    let (mut flood, mut marks) = (Vec::new(), 0);
    for _ in 0..2 {
        _ = machine.ring.read(mono(0), (CellId::default(), UnixMs(0)..UnixMs(ORIGIN)), 0, |_, date, page| {
            let (head, mut records) = Head::read(page).unwrap();
            while let Some(bytes) = record::split_off(&mut records) {
                match Record::read(bytes, date.0 as Ms - zero_ms - record::age_ms(bytes, head.sent_at()))
                    .unwrap()
                {
                    Record::Delivery { samples, .. } => flood
                        .extend(samples.map(|it| it.entry).filter(|it| it.destination as u32 == 0x0a04_0404)),
                    Record::Mark { routers, .. } => marks += routers.count(),
                    _ => {}
                }
            }
            ControlFlow::Continue(())
        });
        machine.do_chores();
    }
    assert!(flood.len() == 206 && marks > 50, "{} samples and {marks} marks", flood.len());
    assert!(
        flood
            .iter()
            .all(|it| (it.class, it.weight) == (Class::Syn, 2048.0) && (29_000..33_200).contains(&it.at))
    );
}
