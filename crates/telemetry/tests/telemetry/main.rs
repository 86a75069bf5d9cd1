//! Senders and a server, joined in memory and in virtual time, and the archive on a real disk.

mod archive;
mod bench;
mod pcap;
mod profiles;
mod traffic;
