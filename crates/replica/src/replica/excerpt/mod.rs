//! Lanes as they leave a node without their packs: runs, with the proofs that they need.
//!
//! | module | job |
//! | --- | --- |
//! | `wanted`, `loading` | which runs a peer may lack, and reading those from the log |
//! | `packs` | lanes as unsealed packs, for exports, files and missing causes |
//! | `answer`, `batch`, `busy`, `blocks`, `chunk` | lanes in compact chunks and slices, as the answer to a work list |
//! | `incoming`, `checkers`, `staging`, `mark` | taking such an answer in, and keeping its start if it breaks off |

mod answer;
mod batch;
mod blocks;
mod busy;
mod checkers;
mod chunk;
mod incoming;
mod loading;
mod mark;
mod packs;
mod staging;
mod wanted;
mod windows;

pub use answer::LaneAnswer;
pub(super) use blocks::Blocks;
pub use incoming::IncomingLanes;
pub use packs::Excerpt;
pub use windows::Windows;

use super::Replica;
use crate::{Error, Result};
use bytes::Bytes;
use twinlaw_history::{Enrolment, PlanId, WriterId};
use twinlaw_store::Snapshot;

fn not_held(what: &str) -> Error {
    Error::unreadable("a lane", format_args!("{what} is not held"))
}

fn enrolment_of(snapshot: &Snapshot, writer: WriterId) -> Result<Enrolment> {
    snapshot.enrolment(writer).cloned().ok_or_else(|| not_held(&format!("the enrolment of writer {writer:.12}")))
}

fn plan_bytes(replica: &Replica, plan: PlanId) -> Result<Bytes> {
    Ok(replica.plan_with_bytes(plan)?.ok_or_else(|| not_held(&format!("plan {plan:.12}")))?.1)
}
