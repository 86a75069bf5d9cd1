//! How a sender fetches its part of the configuration: by question and answer, on the report port.
//!
//! That is the one way to the servers which every sender already has, and its key is the one credential. A question
//! is padded to the length of its answer, so nobody can replay one to aim a larger stream at a third party.

use floodwatch_model::keys::SenderKey;
use floodwatch_model::wire::{self, Envelope, Kind};
use floodwatch_tables::{Blob, Digest};
use serde::{Deserialize, Serialize};

use crate::sealed;
use crate::shelf::Label;

pub const PIECE_LEN: usize = 1280;
/// Room for an [`Offer`].
const OFFER_LEN: usize = 160;

/// Orders configurations. A sender's own file has the version 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// Of `cluster.toml`.
    pub revision: u64,
    /// As the ledger numbers it.
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// A server with a quorum offers the version in force whatever its number. `prefixes` is the digest of the last
    /// prefix list that the sender has fetched.
    NewerThan { held: Edition, prefixes: Digest },
    /// A piece of a text that was offered.
    Piece { digest: Digest, number: u32 },
    /// A page of the newest baselines of a collector's routers.
    Labels { page: u32 },
    /// A collector leaves a piece of its baselines.
    Leave {
        of: Summary,
        number: u32,
        #[serde(with = "serde_bytes")]
        piece: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The server has nothing newer, or no longer that text.
    Nothing,
    Offer(Offer),
    Piece(#[serde(with = "serde_bytes")] Vec<u8>),
    Labels(Vec<Label>),
    Taken,
    /// It follows no question. A server that a sender has not asked lately sends it to the sender's port for
    /// routers, with its own address for reports: the sender may know only servers that are gone.
    Invitation(String),
}

/// A part is the sender's own text and the prefix list, which is the same for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub edition: Edition,
    pub own: Summary,
    /// The digest of the prefix list.
    pub prefixes: Digest,
    pub step: Step<Summary>,
    /// The list that the sender has gives every address that it protects the limits of the one that is offered.
    pub keeps_limits: bool,
}

/// The text that takes a sender from its own prefix list towards the one that is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step<Text> {
    /// The lists are equal.
    Nothing,
    /// It may give an earlier list than the one offered, from which the next offer leads on.
    Patch(Text),
    /// Likewise, but from an empty list.
    Whole(Text),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub len: u32,
    pub digest: Digest,
}

impl Summary {
    pub fn of(text: &Blob) -> Self {
        Self { len: text.bytes().len() as u32, digest: text.digest() }
    }
}

impl<Text> Step<Text> {
    pub fn map<T>(self, convert: impl FnOnce(Text) -> T) -> Step<T> {
        match self {
            Self::Nothing => Step::Nothing,
            Self::Patch(text) => Step::Patch(convert(text)),
            Self::Whole(text) => Step::Whole(convert(text)),
        }
    }
}

impl Question {
    /// The answer repeats `sequence`.
    pub fn seal(&self, key: &SenderKey, sequence: u32) -> Vec<u8> {
        let write = |room: &mut [u8]| {
            postcard::to_slice(self, room).expect("it fits a datagram");
            self.padded_len()
        };
        sealed::header(Kind::Fetch, Default::default(), sequence).seal(key, &mut [0; _], write).to_vec()
    }

    pub fn open(envelope: &Envelope, key: &SenderKey) -> Option<Self> {
        let room = &mut [0; _];
        let body = envelope.open(key, room).ok().filter(|_| envelope.header.kind == Kind::Fetch)?;
        postcard::from_bytes(body).ok().filter(|question: &Self| body.len() == question.padded_len())
    }

    fn padded_len(&self) -> usize {
        match self {
            Self::NewerThan { .. } => OFFER_LEN,
            Self::Piece { .. } | Self::Labels { .. } | Self::Leave { .. } => wire::MAX_BODY,
        }
    }
}

impl Answer {
    pub fn seal(&self, key: &SenderKey, sequence: u32) -> Vec<u8> {
        sealed::seal(sealed::header(Kind::Part, Default::default(), sequence), key, self)
    }

    /// With the sequence number of its question.
    pub fn open(datagram: &[u8], key: &SenderKey) -> Option<(u32, Self)> {
        let envelope = Envelope::parse(datagram).ok()?;
        Some((envelope.header.sequence, sealed::open(&envelope, Kind::Part, key)?))
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::keys::FleetSecret;
    use floodwatch_model::names::VantageId;
    use floodwatch_model::time::UnixMs;

    use super::*;
    use crate::shelf::LABELS_PER_PAGE;

    #[test]
    fn an_answer_is_secret_and_no_longer_than_its_question() {
        let [key, other]: [SenderKey; 2] = [0, 1].map(|it| FleetSecret([7; 32]).key(VantageId(1), it).into());
        let largest = Summary { len: u32::MAX, digest: [1; 32] };
        let edition = Edition { revision: u64::MAX, version: u64::MAX };
        let offer = Answer::Offer(Offer {
            edition,
            own: largest,
            prefixes: [1; 32],
            step: Step::Whole(largest),
            keeps_limits: true,
        });
        let poll = Question::NewerThan { held: edition, prefixes: [2; 32] };
        let piece = Question::Piece { digest: [2; 32], number: 0 };
        let labels = vec![Label { learned_until: UnixMs(u64::MAX), text: largest }; LABELS_PER_PAGE];
        let leave = Question::Leave { of: largest, number: u32::MAX, piece: vec![1; PIECE_LEN] };
        for (question, answer) in [
            (poll, offer),
            (piece, Answer::Piece(vec![1; PIECE_LEN])),
            (Question::Labels { page: 0 }, Answer::Labels(labels)),
            (leave, Answer::Taken),
        ] {
            let (asked, answered) = (question.seal(&key, 5), answer.seal(&key, 5));
            assert!(answered.len() <= asked.len() && !answered.windows(32).any(|run| run == [1; 32]));
            let open = |datagram, key| Question::open(&Envelope::parse(datagram).unwrap(), key);
            assert_eq!(
                [open(&asked, &key), open(&asked, &other), open(&answered, &key)],
                [Some(question), None, None]
            );
            assert_eq!(
                (Answer::open(&answered, &key), Answer::open(&answered, &other)),
                (Some((5, answer)), None)
            );
        }
    }
}
