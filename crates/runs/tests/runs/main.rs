mod bench;
mod parts;
mod rules;
