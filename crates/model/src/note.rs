//! The thin way back: what a judge tells one vantage. See `docs/reports.md`.

use crate::datagram::{self, DropReason, Envelope, OVERHEAD};
use crate::keys::VantageKey;
use crate::names::VantageId;
use crate::time::UnixMs;

/// The first bytes of every note; the last of them is the version.
pub const MAGIC: [u8; 4] = *b"FWN\x01";
/// The length of every note.
pub const LEN: usize = OVERHEAD + 11;

/// Whether a report with this stamp falls in the pause: the first three ticks of every two seconds, in
/// which no vantage repeats. A link then carries one copy of everything, so judges see if that would do.
pub fn is_in_pause(stamp: UnixMs) -> bool {
    stamp.0 % 2000 < 150
}

/// How well the judge hears the vantage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hearing {
    Enough,
    /// Fewer repeats would do.
    Plenty,
    /// Some reports in a row did not come.
    Gaps,
    /// Nothing has come for most of a lease.
    Nothing,
    /// Repeats would do harm: the judge is dropping datagrams itself, or they may be what fills a link.
    Overloaded,
}

/// Whether the vantage may take its present traffic as normal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relearn {
    No,
    /// The cell is quiet and within its budget: yes, if the vantage has long been anomalous.
    IfLasting,
    /// An operator said so.
    Now,
}

const HEARINGS: [Hearing; 5] =
    [Hearing::Enough, Hearing::Plenty, Hearing::Gaps, Hearing::Nothing, Hearing::Overloaded];
const RELEARNS: [Relearn; 3] = [Relearn::No, Relearn::IfLasting, Relearn::Now];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note {
    pub vantage: VantageId,
    /// Of the key that the vantage last used.
    pub generation: u16,
    /// The stamp of the newest report that the judge has. It dates the note by the vantage's own clock.
    pub newest: UnixMs,
    pub hearing: Hearing,
    pub relearn: Relearn,
    /// The cell is clear and has had no alarm lately, so any anomaly was the vantage's own.
    pub cell_is_quiet: bool,
}

impl Note {
    pub(crate) fn seal(&self, key: &VantageKey) -> [u8; LEN] {
        datagram::seal(MAGIC, key, |body| {
            body.put(self.newest.0.to_le_bytes());
            body.put([self.hearing as u8, self.relearn as u8, self.cell_is_quiet.into()]);
        })
    }

    /// Whom a datagram claims to be for, so that a process with many vantages can pick the key.
    pub fn addressee(datagram: &[u8]) -> Result<VantageId, DropReason> {
        Ok(Envelope::parse(datagram, MAGIC, LEN)?.vantage)
    }

    pub fn open(datagram: &[u8], key: &VantageKey) -> Result<Self, DropReason> {
        let envelope = Envelope::parse(datagram, MAGIC, LEN)?;
        if (envelope.vantage, envelope.generation) != (key.vantage, key.generation) {
            return Err(DropReason::UnknownKey);
        }
        let mut body = envelope.open(&key.secret)?;
        Ok(Self {
            vantage: key.vantage,
            generation: key.generation,
            newest: UnixMs(u64::from_le_bytes(body.take())),
            hearing: body.choice(&HEARINGS)?,
            relearn: body.choice(&RELEARNS)?,
            cell_is_quiet: body.choice(&[false, true])?,
        })
    }
}
