//! Senders and a server in virtual time, and the archive on a real disk.

mod archive;
mod bench;
mod customers;
mod effect;
mod liars;
mod pcap;
mod profiles;
mod sight;
mod store;
mod traffic;
