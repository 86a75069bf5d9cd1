//! Plays routers that export realistic traffic.
