//! A sync that really fails. Linux then calls the unwritten pages clean, and goes on serving them from its cache.

use std::process::Command;

use floodwatch_ledger::preload;
use tempfile::{TempDir, tempdir};

use crate::made_up::{history, topology, verdict};
use crate::store::{backup_of, commit, open, preloaded, restore, whole};

/// An ext4 disk in a sparse file. While the room around that file is full, writes to fresh blocks fail.
/// Without `dioread_lock`, some kernels also refuse to read those blocks until the next mount.
struct ThinDisk(TempDir);

impl ThinDisk {
    fn new() -> Self {
        let disk = Self(tempdir().unwrap());
        assert!(disk.run(
            "mkdir room disk && mount -t tmpfs -o size=32m tmpfs room && truncate -s 64M room/image &&
             mkfs.ext4 -q -b 4096 room/image && fallocate -l 8500K room/image &&
             mount -o loop,dioread_lock room/image disk"
        ));
        disk
    }

    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).current_dir(&self.0).output().unwrap().status.success()
    }
}

impl Drop for ThinDisk {
    fn drop(&mut self) {
        self.run("umount disk; umount --lazy room");
    }
}

#[test]
#[ignore = "needs root and loop devices"]
fn what_is_synced_after_a_failed_sync_and_a_restart_is_on_the_disk() {
    let disk = ThinDisk::new();
    let dir = disk.0.path().join("disk");
    preload(&dir, &topology("test", "a"), history(5)).unwrap();
    assert!(!disk.run("cat /dev/zero > room/filler"));
    // In small steps, so that the sync that fails is a commit's, and not the one with which the file grows.
    assert!((1..100).any(|step| restore(&dir, "test", &backup_of(preloaded(200 * step).path())).is_err()));
    assert!(disk.run("rm room/filler"));

    let (store, stored) = open(&dir).unwrap();
    let next = verdict("r1", stored.heads().last().unwrap().seq + 1);
    assert_eq!(commit(&store, stored, next.clone()).unwrap(), [next]);
    let synced = whole(&store);
    drop(store);

    assert!(disk.run("umount disk && mount -o loop room/image disk"));
    let kept = whole(&open(&dir).unwrap().0);
    assert!(kept == synced, "{} of {} verdicts were kept", kept.len(), synced.len());
}
