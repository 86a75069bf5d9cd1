//! Signs from the machine itself that it was paused, or restored from a snapshot with its memory.
//!
//! Peers cannot tell if their own machines stood still as long, so this is the only guard against that
//! (journal/restored-machines.md). A hypervisor leaves two signs that a process can read. Its hardware clock runs on
//! while the guest's own stand still. And it changes the VM generation ID at a restore, which Linux only logs.

use std::fs::{File, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Duration;

use nix::fcntl::OFlag;
use nix::time::ClockId;
use tracing::{info, warn};

const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";
const KERNEL_LOG: &str = "/dev/kmsg";
/// Since Linux 5.18, in drivers/char/random.c.
const NEW_GENERATION: &[u8] = b"crng reseeded due to virtual machine fork";
/// The kernel refuses a read that has no room for a whole record.
const MAX_RECORD_BYTES: usize = 8192;
/// Each vote and read waits for the clock. One that is slower than this is a chip on a serial bus, and no hypervisor's.
const SLOWEST_READ: Duration = Duration::from_micros(500);
/// The kernel sets the hardware clock every 11 minutes, which moves it a little.
const SLACK_MS: i64 = 250;
/// Two crystals part by less than one millisecond in this many.
const DRIFT_ONE_IN: i64 = 1000;

pub struct Wakes {
    clock: Option<File>,
    lead: Lead,
    log: Option<File>,
}

impl Wakes {
    pub fn open() -> Self {
        let clock = File::open(HARDWARE_CLOCK).ok().filter(|clock| {
            (0..20).any(|_| read_clock(clock).is_some_and(|it| it.after - it.before < SLOWEST_READ))
        });
        let log = OpenOptions::new().read(true).custom_flags(OFlag::O_NONBLOCK.bits()).open(KERNEL_LOG);
        let log = log.and_then(|mut log| log.seek(SeekFrom::End(0)).map(|_| log)).ok();
        info!(
            hardware_clock = clock.is_some(),
            kernel_log = log.is_some(),
            "watching for a restore of this machine"
        );
        Self { clock, lead: Lead::default(), log }
    }

    /// If the machine has woken since the last call, a number that differs each time that one snapshot is restored.
    pub fn check(&mut self) -> Option<u64> {
        let has_lost_time =
            self.clock.as_ref().and_then(read_clock).is_some_and(|it| self.lead.has_grown(it));
        let is_restored = self.log.as_ref().is_some_and(tells_of_a_restore);
        (has_lost_time || is_restored).then(|| {
            warn!(
                has_lost_time,
                is_restored, "this machine was paused or restored: recovering as after a restart"
            );
            // Random numbers are restored with the rest.
            unslewed().as_nanos() as u64
        })
    }
}

/// The hardware clock's whole seconds, at some moment between two readings of our own.
#[derive(Clone, Copy)]
struct Reading {
    before: Duration,
    seconds: u32,
    after: Duration,
}

fn unslewed() -> Duration {
    ClockId::CLOCK_MONOTONIC_RAW.now().expect("Linux has had this clock since 2.6.28").into()
}

fn read_clock(clock: &File) -> Option<Reading> {
    let (mut text, before) = ([0; 24], unslewed());
    let length = clock.read_at(&mut text, 0).ok()?;
    let seconds = str::from_utf8(&text[..length]).ok()?.trim().parse().ok()?;
    Some(Reading { before, seconds, after: unslewed() })
}

fn tells_of_a_restore(mut log: &File) -> bool {
    let (mut record, mut is_restored) = ([0; MAX_RECORD_BYTES], false);
    while let Ok(length @ 1..) = log.read(&mut record) {
        is_restored |= record[..length].windows(NEW_GENERATION.len()).any(|text| text == NEW_GENERATION);
    }
    is_restored
}

/// The most by which the hardware clock can be ahead of ours, in milliseconds, and when that was found.
#[derive(Default)]
struct Lead(Option<(i64, i64)>);

impl Lead {
    /// Heartbeats bring a reading every tick, so the bound is tight to a tick. A loss of 1.3 s then shows in the first reading
    /// after it, and one of 0.35 s within a second.
    fn has_grown(&mut self, Reading { before, seconds, after }: Reading) -> bool {
        let (before, after, clock) =
            (before.as_millis() as i64, after.as_millis() as i64, i64::from(seconds) * 1000);
        let (least, most) = (clock - after, clock + 1000 - before);
        let bound = self.0.map_or(i64::MAX, |(most, found)| most + (after - found) / DRIFT_ONE_IN);
        let has_grown = least - SLACK_MS > bound;
        if has_grown || most <= bound {
            self.0 = Some((most, after));
        }
        has_grown
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixDatagram;

    use super::*;

    /// The moments at which a loss is found, if the hardware clock has run `true_ms(ms)` by our `ms`.
    fn losses(ticks: impl Iterator<Item = u64>, true_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut lead = Lead::default();
        let read = |ms| {
            let (before, seconds) = (Duration::from_millis(ms), 1_800_000_000 + (true_ms(ms) / 1000) as u32);
            Reading { before, seconds, after: before + SLOWEST_READ }
        };
        ticks.filter(|&ms| lead.has_grown(read(ms))).collect()
    }

    fn every_tick() -> impl Iterator<Item = u64> {
        (0..60_000).step_by(50)
    }

    #[test]
    fn a_loss_of_time_is_found_once_and_a_long_one_before_any_input() {
        for phase in (0..1000).step_by(7) {
            let lose = |lost| losses(every_tick(), |ms| ms + phase + if ms < 10_000 { 0 } else { lost });
            assert_eq!(lose(1300), [10_000], "{phase}");
            assert_eq!(lose(3_600_000), [10_000], "{phase}");
            assert!(matches!(lose(360)[..], [10_000..=11_000]), "{phase}");
        }
    }

    #[test]
    fn drift_a_stopped_process_and_a_clock_that_is_set_back_are_no_loss() {
        assert_eq!(losses((0..86_400_000).step_by(50), |ms| ms + ms / 2000), [0; 0]);
        assert_eq!(losses(every_tick().filter(|ms| !(10_000..50_000).contains(ms)), |ms| ms + 400), [0; 0]);
        assert_eq!(losses(every_tick(), |ms| if ms < 10_000 { ms + 5000 } else { ms }), [0; 0]);
    }

    #[test]
    fn either_sign_gives_a_new_salt_once() {
        let (kernel, log) = UnixDatagram::pair().unwrap();
        log.set_nonblocking(true).unwrap();
        let mut clock = tempfile::tempfile().unwrap();
        clock.write_all(b"1800000000\n").unwrap();
        let mut wakes = Wakes {
            clock: clock.try_clone().ok(),
            lead: Lead::default(),
            log: Some(OwnedFd::from(log).into()),
        };
        kernel.send(b"6,701,9000,-;eth0: link becomes ready\n").unwrap();
        assert_eq!(wakes.check(), None);

        kernel.send(b"5,702,9100,-;random: crng reseeded due to virtual machine fork\n").unwrap();
        kernel.send(b"6,703,9200,-;eth0: link becomes ready\n").unwrap();
        let first = wakes.check().unwrap();
        assert_eq!(wakes.check(), None);

        clock.write_all_at(b"1800003600\n", 0).unwrap();
        assert_ne!(wakes.check().unwrap(), first);
        assert_eq!(wakes.check(), None);
    }
}
