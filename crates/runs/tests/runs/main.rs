mod bench;
mod faults;
mod histories;
mod interleavings;
mod outages;
mod parts;
mod rules;
