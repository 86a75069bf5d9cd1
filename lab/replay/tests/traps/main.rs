//! Floods, services and liars against the trackers and the judge. Router 0 is the one that lies.

mod bench;
mod caches;
mod ends;
mod floods;
mod liars;
mod packets;
mod restarts;
mod services;
mod split;
