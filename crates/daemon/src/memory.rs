//! How much memory the process may take.

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tracing::{info, warn};

/// Half of what the process's control group or else its machine has. The rest is for buffers, rings, lists and answers.
pub fn for_trackers() -> usize {
    let Some(all) = limit_bytes() else {
        warn!("the size of this machine's memory cannot be read, so only each tracker's own limit holds");
        return usize::MAX;
    };
    info!("this process may take {} MiB of memory, and its trackers share {} MiB", all >> 20, all >> 21);
    usize::try_from(all / 2).unwrap_or(usize::MAX)
}

fn limit_bytes() -> Option<u64> {
    let (mut system, own) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let group = system.process(own).and_then(|own| own.cgroup_limits());
    Some(group.map_or(system.total_memory(), |group| group.total_memory)).filter(|&bytes| bytes > 0)
}
