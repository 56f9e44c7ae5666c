//! Admitting a verified suffix, whole or not at all.

mod appended;
mod apply;
mod batch;
mod causes;
mod inside;
mod lanes;
mod pipeline;
mod plan;
mod prepared;
mod sampler;
mod seals;
mod writer;

pub(crate) use appended::Epoch;
pub use appended::{Ahead, Appended};
pub(crate) use apply::register;
pub use batch::Batch;
pub(crate) use pipeline::Pipeline;
pub(crate) use plan::Plan;
pub use prepared::Prepared;
pub use writer::{Admitted, Commit, Writer};
pub(crate) use writer::{CommitLock, Committer};

use std::fmt;
use twinlaw_history::{PlanId, Position, Refusal, Tip, WriterId, cbor_enum};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// Its causes are held. From a [`Writer`], it is now in the batch.
    Ready,
    /// All of it is held already.
    Known,
    /// It names one missing cause. There may be others.
    Deferred(Missing),
    Refused(Refusal),
}

/// A cause that a node does not hold.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Missing {
    Seal {
        writer: WriterId,
        tip: Tip,
    },
    Entry {
        part: String,
        position: Position,
    },
    Plan(PlanId),
    Enrolment(WriterId),
    /// Nothing is known to be lacking, but the causes cannot be checked until some old history has been fetched.
    Unfetched,
}
cbor_enum!(Missing, "a kind of cause" {
    0 => Seal { writer, tip },
    1 => Entry { part, position },
    2 => Plan(plan),
    3 => Enrolment(writer),
    4 => Unfetched,
});

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Missing::Seal { writer, tip } => write!(f, "pack {} of writer {writer:.12}", tip.number),
            Missing::Entry { part, position: Position { height, id } } => {
                write!(f, "entry {id:.12} at height {height} of part {part:?}")
            }
            Missing::Plan(plan) => write!(f, "plan {plan:.12}"),
            Missing::Enrolment(writer) => write!(f, "the enrolment of writer {writer:.12}"),
            Missing::Unfetched => f.write_str("old history that has yet to come from the archive"),
        }
    }
}
