//! Floods, services and liars against the trackers and the judge. Router 0 is the one that lies.

mod bounds;
mod caches;
mod carpets;
mod cuts;
mod ends;
mod faults;
mod flags;
mod floods;
mod learning;
mod liars;
mod moves;
mod network;
mod open;
mod packets;
mod pauses;
mod peaks;
mod rates;
mod restarts;
mod revisions;
mod services;
mod silence;
mod sizes;
mod split;
mod twins;
mod visibility;
