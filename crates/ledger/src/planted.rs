//! Tempting shortcuts that are wrong. Only a build with the `planted` feature can take one.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// A vote merged in recovery counts as proof of a choice.
    MergedVoteCounts,
    /// The first voter owns ballot 0, and skips phase 1 with it.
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
    /// A starting member takes the members from its own disk, though a peer knows of later slots.
    TrustsOwnMembers,
    /// A starting member heeds a change of members only once it is known to be chosen.
    IgnoresVotedChange,
    /// A fenced member's promise and vote count towards its own readmission.
    AnyMajorityReadmits,
    /// A machine's memory is trusted whatever its clock did.
    NoClockCheck,
    /// A machine that was set back notices when it hears a peer, but peers believe it until then.
    BelievesLateMessages,
    /// A server judges a peer's clock only by what it has heard from that peer itself.
    FirstHandClocks,
}

#[cfg(feature = "planted")]
impl Bug {
    pub const ALL: [Self; 13] = [
        Self::MergedVoteCounts,
        Self::OwnedBallot,
        Self::IncarnationFromDisk,
        Self::NoPurge,
        Self::StartersVouch,
        Self::NoRollCall,
        Self::ShowBeforeSync,
        Self::TrustsOwnMembers,
        Self::IgnoresVotedChange,
        Self::AnyMajorityReadmits,
        Self::NoClockCheck,
        Self::BelievesLateMessages,
        Self::FirstHandClocks,
    ];
}

/// A set of bugs, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Planted(#[cfg(feature = "planted")] u16);

impl Planted {
    #[cfg(feature = "planted")]
    pub fn add(&mut self, bug: Bug) {
        self.0 |= 1 << bug as u16;
    }

    #[cfg(feature = "planted")]
    pub fn has(self, bug: Bug) -> bool {
        self.0 & 1 << bug as u16 != 0
    }

    #[cfg(not(feature = "planted"))]
    pub const fn has(self, _: Bug) -> bool {
        false
    }
}
