//! All history that a node holds and has not admitted.
//!
//! | module | job |
//! | --- | --- |
//! | `room`, `waiting` | suffixes that lack a cause, and trying them again when it comes |
//! | `shelf` | what is on the shelf: reading it at a start, and letting go |
//! | `answers` | what a peer is told of a suffix that is held |
//! | `causes`, `support`, `leftovers` | lanes that a tablet gave because their packs are missing |
//! | `orphans` | when to adopt those |
//! | `kept` | a plant's own ticks from before it lost its disk |
//! | `report` | the status |

mod answers;
mod causes;
mod kept;
mod leftovers;
mod orphans;
mod report;
mod room;
mod shelf;
mod support;
mod waiting;

pub(crate) use causes::is_causes;
pub use orphans::{Adopted, Orphans};
pub use report::DeferredStatus;
pub(crate) use report::HeldStatus;
pub use room::Deferred;
pub(crate) use room::is_compound;
pub(crate) use support::Lanes;

use crate::{Commit, Exchange, Host, LinkId, Problem};
use twinlaw_history::{Tip, WriterId};
use twinlaw_store::{Missing, Spool};

pub(crate) struct Held {
    room: room::Room,
    retries: waiting::Retries,
    shelf: shelf::Shelf,
    causes: causes::Causes,
    vigil: orphans::Vigil,
    forgone: kept::Forgone,
}

impl Held {
    pub fn new(host: &dyn Host) -> Self {
        let (room, retries, shelf, causes, vigil) = Default::default();
        Held { room, retries, shelf, causes, vigil, forgone: kept::Forgone::new(host) }
    }

    /// Whether no suffix waits for a cause.
    pub fn is_idle(&self) -> bool {
        self.room.is_empty()
    }

    /// Whether a suffix of this writer waits for a cause.
    pub fn has_writer(&self, writer: WriterId) -> bool {
        self.room.of(writer).next().is_some()
    }

    /// What the suffix that ends with `tip` waits for, if it is here.
    pub fn missing(&self, writer: WriterId, tip: Tip) -> Option<&Missing> {
        self.room.missing(writer, tip)
    }

    /// How many suffixes wait in memory only.
    pub fn in_memory(&self) -> usize {
        self.room.unshelved().len()
    }

    /// Whether this tablet's suffixes may take more of the shelf.
    pub fn can_shelve_for(&self, tablet: WriterId) -> bool {
        self.room.can_shelve_for(tablet)
    }

    /// The writer asks over `link` whether its chain is kept here, so those of its ticks that wait should be.
    pub fn keep_all(&mut self, writer: WriterId, link: LinkId) {
        self.room.keep_all(writer, link);
    }

    /// Takes one suffix of a tablet's answer to a want of causes.
    pub fn add_causes(&mut self, link: LinkId, answer: Spool) -> Result<(), Problem> {
        self.causes.add_answer(link, answer)
    }

    pub fn shelf(&self) -> &shelf::Shelf {
        &self.shelf
    }

    /// A carrier lets go of this chain through `safe`, which two plants hold.
    pub fn release(&mut self, writer: WriterId, safe: Tip) {
        self.shelf.release(writer, safe);
    }
}

impl Exchange {
    /// Call this for every commit, in log order.
    pub(crate) fn tell_held(&mut self, commit: &Commit) {
        self.note_other_life(commit);
        if commit.suffix.has_adoptions() {
            self.on_adoption();
        }
        self.held.retries.due = true;
    }

    pub(crate) fn sweep_held(&mut self) {
        self.sweep_waiting();
        self.sweep_shelf();
        self.sweep_kept();
        self.sweep_orphans();
    }

    /// A tablet's work list has changed its kind, so what it carried may now be admitted, or the other way round.
    pub(crate) fn reload_held(&mut self) {
        self.held.room = Default::default();
        self.load_shelf();
    }
}
