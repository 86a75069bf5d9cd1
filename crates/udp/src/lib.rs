//! Takes datagrams off a busy UDP port.
