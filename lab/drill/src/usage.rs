//! What a process has cost.

use procfs::process::Process;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub cpu_s: f64,
    /// How long its threads were ready to run, but had no core.
    pub waited_s: f64,
    pub peak_memory_mb: f64,
}

impl Usage {
    /// Zero for a process that has gone.
    pub fn of(pid: u32) -> Self {
        let Ok(process) = Process::new(pid as i32) else { return Self::default() };
        let ticks = process.stat().map_or(0, |stat| stat.utime + stat.stime);
        let threads = process.tasks().into_iter().flatten().flatten();
        let waited_ns: u64 = threads.flat_map(|thread| thread.schedstat()).map(|stat| stat.run_delay).sum();
        let peak_kib = process.status().ok().and_then(|status| status.vmhwm).unwrap_or(0);
        Self {
            cpu_s: ticks as f64 / procfs::ticks_per_second() as f64,
            waited_s: waited_ns as f64 * 1e-9,
            peak_memory_mb: peak_kib as f64 * 1024e-6,
        }
    }

    /// The peak is still that of the whole life.
    pub fn since(self, before: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - before.cpu_s,
            waited_s: (self.waited_s - before.waited_s).max(0.0),
            ..self
        }
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            waited_s: self.waited_s + other.waited_s,
            peak_memory_mb: self.peak_memory_mb.max(other.peak_memory_mb),
        }
    }
}
