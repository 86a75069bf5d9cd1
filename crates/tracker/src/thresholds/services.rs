//! What harmless traffic can look like, so that it is no flood.

/// A tunnel's other sizes have risen if they are so many samples above their baseline and its swing.
pub const TUNNEL_OTHER_SAMPLES: f32 = 2.0;
/// The baseline of a tunnel's other sizes, or of an upload's pushes, swings by so many deviations.
pub const TUNNEL_DEVIATIONS: f32 = 3.0;
/// An upload has only a few pushes among the segments that would name a flood, so this many show one.
pub const FEWEST_PUSHES: f32 = 1.0;
/// With more pushes than this for each full segment, no run without them is long enough to name a flood.
pub const MOST_PUSHES_SHARE: f32 = 0.125;
/// So many sources are looked at. That is enough for any shape, even if a third of them are calm.
pub const LISTED_SOURCES: usize = 64;
/// Open connections are sought among so many of a router's latest samples.
pub const CONNECTION_SAMPLES: usize = 512;
/// Two samples from one connection explain so many samples, since a flood draws new ports for each packet.
pub const SAMPLES_EXPLAINED_BY_PAIR: f32 = 32.0;
/// One connection explains at most the acknowledgements of a download at 50 Mbit/s.
pub const CONNECTION_PPS: f32 = 2e3;
/// A host that triples a link's packets has two thirds of them. The rest is for uneven links and for sampling.
pub const FILLS_LINK_SHARE: f32 = 0.72;
/// A resolver at the ceiling of packets, with one large answer in ten, gets this share of the ceiling's bits in those.
pub const NEW_RESOLVER_SHARE: f32 = 0.12;
/// A service that has grown by more than this factor is a new one.
pub const MOST_GROWTH_FACTOR: f32 = 32.0;
/// Only this share of an excuse counts against a flood that is open, so that it does not end where it could begin.
pub const COUNTED_EXCUSE_SHARE: f32 = 0.5;
/// If a flood's kind of packet has grown so many times along with its excuse, the flood's own end would not show.
pub const DROWNING_FACTOR: f32 = 2.0;
/// So much of what plain DNS answers explain counts if the flood may have given way to a resolver. That is one large
/// answer for 16 plain ones.
pub const RESOLVERS_SHARE: f32 = 0.5;
/// A flood has lost its common port or length once that has under this part of its former share.
pub const GONE_SHARE: f32 = 0.25;
/// No source is busy with fewer samples.
pub const BUSY_SOURCE_SAMPLES: f32 = 4.0;
/// The shortest connection brings its client so many packets after the SYN-ACK: an acknowledgement, the answer and a FIN.
pub const DOWNLOADS_PER_HANDSHAKE: f32 = 3.0;
/// Such connections seem to lack those packets in one of e^PROXY_NATS windows.
pub const PROXY_NATS: f32 = 10.0;
