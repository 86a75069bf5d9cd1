//! True time, which every part of a run shares.

use std::time::SystemTime;

use floodwatch_audit::UnixUs;

pub fn now() -> UnixUs {
    SystemTime::now().into()
}

pub async fn sleep_until(time: UnixUs) {
    while now() < time {
        tokio::time::sleep(time.since(now())).await;
    }
}

pub fn block_until(time: UnixUs) {
    std::thread::sleep(time.since(now()));
}
