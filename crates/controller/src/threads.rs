//! Threads that share their work with no other.

use anyhow::Result;
use tokio::runtime::{Builder, Handle};

/// It runs until the process ends.
pub fn dedicated(name: &str) -> Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
