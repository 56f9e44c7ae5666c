//! One suffix that waits for a cause, and the names by which it is known.

use super::Stage;
use crate::held::ahead::Start;
use crate::intake::Origin;
use crate::link::Link;
use crate::message::ChainTip;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::{Hash, Role};
use twinlaw_store::{Missing, Verified};

#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub at_ms: u64,
    /// At a plant, the digest of the tablet's loose lanes, if it gave all that it had. It states any run that its log gets
    /// later, so no sync need ask it again until that digest changes.
    pub gave: Option<u64>,
    /// How many answers in a row before this one had all that the tablet had, with the same digest.
    repeats: u32,
}

/// The rest before a connected tablet is asked again doubles with each answer that tells nothing new, this many times.
const DOUBLINGS_MAX: u32 = 8;

impl Asked {
    pub(super) fn after(earlier: Option<&Asked>, at_ms: u64, gave: Option<u64>) -> Asked {
        let repeated = earlier.filter(|it| gave.is_some() && it.gave == gave);
        Asked { at_ms, gave, repeats: repeated.map_or(0, |it| DOUBLINGS_MAX.min(it.repeats + 1)) }
    }
}

pub(crate) struct Waiting {
    pub(super) suffix: Arc<Verified>,
    pub(super) missing: Missing,
    pub(super) stage: Stage,
    /// The starts of tablets that were asked for its causes, and how. A clone may have what its twin lacks.
    pub(super) asked: BTreeMap<Start, Asked>,
    /// The latest starts of tablets that were asked for the packs of a gap before it, and did not have them.
    pub unfilled_by: Vec<u64>,
    pub origin: Origin,
    pub since_ms: u64,
    /// When to ask for its cause.
    pub ask_ms: u64,
    /// It is to be tried again, whatever the log has.
    pub is_stirred: bool,
    /// The floor for whose rise it was last tried again. Its cause may have come and been dropped.
    pub floor: twinlaw_store::LogPosition,
}

impl Waiting {
    /// A few compressed bytes can stand for many runs, and what is known of each stays in memory.
    pub(super) fn size_bytes(&self) -> u64 {
        self.suffix.size_bytes() + self.suffix.fact_bytes()
    }

    pub fn suffix(&self) -> &Arc<Verified> {
        &self.suffix
    }

    pub fn missing(&self) -> &Missing {
        &self.missing
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Whether the tablet on this link has yet to be asked for its causes, or was last asked before `since_ms`.
    pub fn is_unasked(&self, link: &Link, since_ms: u64) -> bool {
        self.asked.get(&(link.peer.id(), link.peer_start)).is_none_or(|asked| {
            asked.at_ms < since_ms.max(link.opened_ms) && !(link.once && asked.gave == Some(link.peer_loose))
        })
    }

    /// Whether that is so once the tablet has had its rest, which is at least `rest_ms`.
    pub fn is_due(&self, link: &Link, now_ms: u64, rest_ms: u64) -> bool {
        let asked = self.asked.get(&(link.peer.id(), link.peer_start)).filter(|it| it.gave == Some(link.peer_loose));
        self.is_unasked(link, now_ms.saturating_sub(rest_ms << asked.map_or(0, |it| it.repeats)))
    }

    /// It is durable, and a tablet may have a cause of it that this node does not.
    pub fn lacks_support(&self) -> bool {
        matches!(self.stage, Stage::Shelved | Stage::Stranded) && !self.is_cold()
    }

    /// It waits only for the archive, as far as is known.
    pub fn is_cold(&self) -> bool {
        self.missing == Missing::Unfetched
    }

    /// No wait will make more of it readable.
    pub fn is_given_up(&self) -> bool {
        matches!(self.stage, Stage::Stranded | Stage::Adopted)
    }

    pub fn is_shelved(&self) -> bool {
        self.stage != Stage::InMemory
    }

    pub fn is_adopted(&self) -> bool {
        self.stage == Stage::Adopted
    }

    /// It is durable, and has yet to be read.
    pub fn is_open(&self) -> bool {
        self.is_shelved() && !self.is_adopted()
    }

    /// Another waiting tick may have what such a one lacks.
    pub fn is_tick_lacking_entry(&self) -> bool {
        !self.is_adopted()
            && self.awaited().is_none()
            && self.suffix.seals().iter().all(|seal| seal.role == Role::Plant)
    }

    /// The seal that it waits for, if that is what it lacks.
    pub fn awaited(&self) -> Option<ChainTip> {
        match self.missing {
            Missing::Seal { writer, tip } => Some((writer, tip)),
            _ => None,
        }
    }
}

/// A suffix's last seal, so that a chain's suffixes lie together and in order. Each is one shift or tick.
pub(crate) fn key_of(suffix: &Verified) -> Option<ChainTip> {
    suffix.seals().last().map(|seal| (seal.writer, seal.tip))
}

/// What every plant calls a held suffix: the id of its last seal, since its copies differ in what comes with the packs.
/// Loose lanes go by their own id.
pub fn name_of(suffix: &Verified) -> Hash {
    suffix.seals().last().map_or(suffix.id(), |seal| Hash(seal.tip.id.0))
}
