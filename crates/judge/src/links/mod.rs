//! The judge of links.
