//! Tempting shortcuts that are wrong. Only a build with the `planted` feature can take one.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// A vote merged in recovery counts as proof of a choice.
    MergedVoteCounts,
    /// The first member owns ballot 0, and skips phase 1 with it.
    OwnedBallot,
    /// A starting member takes its disk's incarnation plus one, without asking its peers.
    IncarnationFromDisk,
    /// Late messages from a former life are dropped, but those already counted stay.
    NoPurge,
    /// A starting member's answer counts like a running member's.
    StartersVouch,
    /// Starting members' answers count even if they were given at different moments.
    NoRollCall,
    /// A write counts as synced as soon as it is issued.
    ShowBeforeSync,
}

#[cfg(feature = "planted")]
impl Bug {
    pub const ALL: [Self; 7] = [
        Self::MergedVoteCounts,
        Self::OwnedBallot,
        Self::IncarnationFromDisk,
        Self::NoPurge,
        Self::StartersVouch,
        Self::NoRollCall,
        Self::ShowBeforeSync,
    ];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Planted(#[cfg(feature = "planted")] pub Option<Bug>);

impl Planted {
    #[cfg(feature = "planted")]
    pub fn has(self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    #[cfg(not(feature = "planted"))]
    pub const fn has(self, _: Bug) -> bool {
        false
    }
}
