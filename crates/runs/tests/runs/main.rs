mod bench;
mod faults;
mod histories;
mod interleavings;
mod parts;
mod rules;
