//! Suffixes that come as files. One that is past the limits of a suffix is imported in halves, each of whole shifts and ticks.

use super::Imported;
use crate::{Host, Problem, Reply};
use std::collections::BTreeSet;
use twinlaw_store::{Error, Spool};

/// A call that waits for a file.
pub(super) struct File {
    reply: Reply<Imported>,
    /// How many of its suffixes have no fate yet.
    waiting: usize,
    so_far: Option<Result<Imported, Problem>>,
}

impl File {
    pub fn new(reply: Reply<Imported>) -> File {
        File { reply, waiting: 1, so_far: None }
    }

    pub fn on_halved(&mut self) {
        self.waiting += 1;
    }

    /// Answers the call after the last of its suffixes, and otherwise gives it back. The first problem stands for all.
    pub fn on_imported(mut self, next: Result<Imported, Problem>) -> Option<File> {
        let result = match (self.so_far.take(), next) {
            (None, next) => next,
            (Some(Ok(first)), Ok(next)) => {
                let outcome = if first.outcome == "known" { next.outcome } else { first.outcome };
                Ok(Imported { outcome, entries: first.entries + next.entries })
            }
            (Some(Err(problem)), _) | (Some(Ok(_)), Err(problem)) => Err(problem),
        };
        if self.waiting > 1 {
            return Some(File { waiting: self.waiting - 1, so_far: Some(result), ..self });
        }
        (self.reply)(result);
        None
    }
}

/// Cuts a file as near to its middle as no shift is open. None if there is no such place, or if it repeats a pack, which
/// no file from `send` does.
pub(super) fn halve(host: &dyn Host, file: &Spool) -> Result<Option<[Spool; 2]>, Error> {
    let (mut seals, mut open, mut ends) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (index, head) in file.heads(host.identity().fleet()).enumerate() {
        let head = head?;
        let Some(seal) = head.seal() else { continue };
        if !seals.insert(seal.id()) {
            return Ok(None);
        }
        seal.previous_tip().inspect(|previous| _ = open.remove(&previous.id));
        open.extend(seal.more.then(|| seal.id()));
        ends.extend(open.is_empty().then_some(index));
    }
    let Some(middle) = (ends.len() / 2).checked_sub(1).map(|middle| ends[middle]) else { return Ok(None) };
    let mut halves = [host.store().spool(), host.store().spool()];
    for (index, pack) in file.packs().enumerate() {
        halves[usize::from(index > middle)].append_pack(&pack?)?;
    }
    Ok(Some(halves))
}
