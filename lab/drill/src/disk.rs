//! A disk that can lose power: an ext4 image, mounted where only this drill can see it.
//!
//! A killed process loses nothing, since the kernel still writes out its cache. Shutting the file system
//! down without flushing its log drops that cache, and the next mount replays the log as a reboot would.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::mount::{MntFlags, MsFlags, mount, umount, umount2};
use nix::sched::{CloneFlags, unshare};

/// `EXT4_GOING_FLAGS_NOLOGFLUSH`: write neither the log nor any data.
const NO_LOG_FLUSH: u32 = 2;
/// Images are sparse, so room that is not used costs nothing.
const LEAST_BYTES: u64 = 1 << 30;
/// Enough for a ledger and its copy for `rollback`.
const VERDICT_BYTES: u64 = 1 << 10;

/// Shows that this thread's mounts are its own. They and their loop devices go when its last child does.
pub struct OwnMounts(());

impl OwnMounts {
    pub fn enter() -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNS)
            .and_then(|()| {
                mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)
            })
            .context("power-cut needs root, to mount a disk for each server: run as root, or use kill")?;
        Ok(Self(()))
    }

    /// Mounts a new disk on `folder`, with room for that many verdicts. Its image lies beside the folder.
    pub fn new_disk(&self, folder: &Path, verdicts: u64) -> Result<Disk> {
        let image = folder.with_extension("ext4");
        fs::create_dir_all(folder)?;
        File::create_new(&image)?.set_len(LEAST_BYTES + verdicts * VERDICT_BYTES)?;
        run(Command::new("mkfs.ext4")
            .args(["-q", "-N", "256", "-E", "lazy_journal_init=1", "--"])
            .arg(&image))?;
        let mut disk = Disk { image, folder: folder.into(), root: None };
        disk.mount()?;
        Ok(disk)
    }
}

pub struct Disk {
    image: PathBuf,
    folder: PathBuf,
    /// Open for as long as the disk has power.
    root: Option<File>,
}

impl Disk {
    fn mount(&mut self) -> Result<()> {
        let options = ["--no-mtab", "-t", "ext4", "-o", "loop", "--"];
        run(Command::new("mount").args(options).arg(&self.image).arg(&self.folder))?;
        let root = File::open(&self.folder)?;
        // Otherwise a cut would shut down the file system that holds the run's folder.
        let is_image = root.metadata()?.dev() != fs::metadata(&self.image)?.dev();
        ensure!(is_image, "nothing was mounted on {}", self.folder.display());
        self.root = Some(root);
        Ok(())
    }

    /// For the drill's own writes, which no cut should undo.
    pub fn sync(&self) -> Result<()> {
        Ok(self.root.iter().try_for_each(nix::unistd::syncfs)?)
    }

    #[allow(unsafe_code)]
    pub fn cut_power(&mut self) -> Result<()> {
        nix::ioctl_read!(shut_down, b'X', 125, u32);
        let Some(root) = self.root.take() else { return Ok(()) };
        let mut flags = NO_LOG_FLUSH;
        // SAFETY: `EXT4_IOC_SHUTDOWN` only reads the one `u32` that it is given.
        unsafe { shut_down(root.as_raw_fd(), &mut flags) }.context("cannot cut a disk's power")?;
        Ok(())
    }

    /// Does nothing if it has power. Its server must have ended.
    pub fn restore_power(&mut self) -> Result<()> {
        if self.root.is_none() {
            umount(&self.folder).with_context(|| format!("cannot unmount {}", self.folder.display()))?;
            self.mount()?;
        }
        Ok(())
    }
}

impl Drop for Disk {
    /// A temporary run folder cannot be removed with a mount in it.
    fn drop(&mut self) {
        _ = umount2(&self.folder, MntFlags::MNT_DETACH);
    }
}

fn run(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("power-cut needs {program}"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs root"]
    fn a_cut_loses_just_what_was_not_synced() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("s0");
        let mut disk = OwnMounts::enter().unwrap().new_disk(&folder, 0).unwrap();
        let (old, new) = (folder.join("old"), folder.join("new"));
        for synced in ["first", "again"] {
            fs::write(&old, synced).unwrap();
            disk.sync().unwrap();
            std::io::Write::write_all(&mut File::options().write(true).open(&old).unwrap(), b"later")
                .unwrap();
            fs::write(&new, "later").unwrap();
            disk.cut_power().unwrap();
            disk.restore_power().unwrap();
            assert_eq!(fs::read_to_string(&old).unwrap(), synced);
            assert_eq!(fs::read_to_string(&new).unwrap_or_default(), "");
        }
        drop(disk);
        dir.close().unwrap();
    }
}
