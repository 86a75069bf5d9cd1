mod bench;
mod faults;
mod histories;
mod parts;
mod rules;
