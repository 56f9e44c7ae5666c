//! What a root says in its own chain.

use crate::{EntryId, SealId, Tip, WriterId, cbor_enum, cbor_struct};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Decree {
    /// Only `last` and the seals before it are trusted; none, if there is no `last`.
    Revoke { writer: WriterId, last: Option<Tip> },
    /// Writers may use this schema from now on.
    Schema(u64),
    /// The revocation of a writer whose trusted history is more than one branch of its chain.
    RevokeBeyond { writer: WriterId, trusted: Trusted },
}
cbor_enum!(Decree, "a kind of decree" {
    0 => Revoke { writer, last },
    1 => Schema(schema),
    2 => RevokeBeyond { writer, trusted },
});

/// What a revocation leaves trusted of its writer's history.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trusted {
    /// Seals that a plant had admitted, so that every plant will. Those before them are trusted too.
    pub tips: Vec<Tip>,
    /// The same for seals that may never be admitted: those of deferred packs, and of runs that came without theirs.
    pub loose_seals: Vec<Tip>,
    /// The last entries of runs that came with neither their packs nor a proof.
    pub loose_runs: Vec<EntryId>,
}
cbor_struct!(Trusted { tips, loose_seals, loose_runs });

impl Trusted {
    pub fn through(tips: impl IntoIterator<Item = Tip>) -> Trusted {
        Trusted { tips: tips.into_iter().collect(), ..Trusted::default() }
    }

    /// Just this seal, if it names it.
    pub fn only(&self, seal: SealId) -> Trusted {
        let among = |seals: &[Tip]| seals.iter().copied().filter(|tip| tip.id == seal).collect();
        Trusted { tips: among(&self.tips), loose_seals: among(&self.loose_seals), loose_runs: Vec::new() }
    }

    /// Every seal that it names.
    pub fn seals(&self) -> impl Iterator<Item = Tip> {
        self.tips.iter().chain(&self.loose_seals).copied()
    }
}

impl Decree {
    /// In the first form if that can say it, since every release reads that one.
    pub fn revoking(writer: WriterId, trusted: Trusted) -> Decree {
        let last = trusted.tips.first().copied();
        match trusted == Trusted::through(last) {
            true => Decree::Revoke { writer, last },
            false => Decree::RevokeBeyond { writer, trusted },
        }
    }

    /// The schema that it switches on.
    pub fn schema(&self) -> Option<u64> {
        if let Decree::Schema(schema) = self { Some(*schema) } else { None }
    }

    /// The writer that it revokes.
    pub fn revoked(&self) -> Option<WriterId> {
        match self {
            Decree::Revoke { writer, .. } | Decree::RevokeBeyond { writer, .. } => Some(*writer),
            Decree::Schema(_) => None,
        }
    }

    /// The same, with what stays trusted.
    pub fn revocation(&self) -> Option<(WriterId, Trusted)> {
        match self {
            Decree::Revoke { writer, last } => Some((*writer, Trusted::through(*last))),
            Decree::RevokeBeyond { writer, trusted } => Some((*writer, trusted.clone())),
            Decree::Schema(_) => None,
        }
    }
}
