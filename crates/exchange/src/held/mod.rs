//! All history that a node holds and has not admitted.
//!
//! | module | job |
//! | --- | --- |
//! | `room`, `waiting` | suffixes that lack a cause, and trying them again when it comes |
//! | `shelf` | what is on the shelf: reading it at a start, and letting go |
//! | `answers` | what a peer is told of a suffix that is held |
//! | `loose` | runs that are held without their packs |
//! | `causes`, `ahead`, `heads` | fetching from a tablet the runs that this node lacks |
//! | `stuck`, `survey` | what has waited too long to be merely late, and what it lacks |
//! | `copies` | getting that onto the shelf of every plant |
//! | `inquiry`, `talk` | finding out whether a missing pack is gone for good |
//! | `orphans` | what to adopt once it is |
//! | `kept` | a plant's own ticks from before it lost its disk |
//! | `orders` | where it may have orders, for echoes |
//! | `report` | the status |

mod ahead;
mod answers;
mod causes;
mod copies;
mod heads;
mod inquiry;
mod kept;
mod loose;
mod orders;
mod orphans;
mod report;
mod room;
mod shelf;
mod stuck;
mod survey;
mod talk;
mod waiting;

pub(crate) use loose::is_causes;
pub use orphans::{Adopted, Orphans};
pub use report::DeferredStatus;
pub(crate) use report::HeldStatus;
pub(crate) use room::is_compound;
pub use room::{Deferred, name_of};
pub(crate) use survey::Lanes;
pub(crate) use talk::Talk;

use crate::{Commit, Exchange, Host, LinkId, Problem};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Tip, WriterId};
use twinlaw_store::{Missing, Snapshot, Spool};

pub(crate) struct Held {
    room: room::Room,
    retries: waiting::Retries,
    shelf: shelf::Shelf,
    loose: loose::Loose,
    causes: causes::Causes,
    ahead: ahead::Ahead,
    stuck: stuck::Stuck,
    copies: copies::Copies,
    inquiry: inquiry::Inquiry,
    /// The links whose question about missing packs is being answered.
    answering: BTreeSet<LinkId>,
    /// The links on which this tablet has stated its loose heads, and whether the plant has noted them.
    stated: BTreeMap<LinkId, bool>,
    /// For the links on which it has yet to, its log when they opened.
    log_at_hello: BTreeMap<LinkId, Snapshot>,
    vigil: orphans::Vigil,
    forgone: kept::Forgone,
}

impl Held {
    pub fn new(host: &dyn Host) -> Self {
        let (room, retries, shelf, loose, causes, ahead, stuck, copies, inquiry, answering, stated, vigil) =
            Default::default();
        Held {
            room,
            retries,
            shelf,
            loose,
            causes,
            ahead,
            stuck,
            copies,
            inquiry,
            answering,
            stated,
            log_at_hello: BTreeMap::new(),
            vigil,
            forgone: kept::Forgone::new(host),
        }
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

    /// Takes one suffix of the answer to a want of causes or of stuck suffixes.
    pub fn add_causes(&mut self, link: LinkId, answer: Spool) -> Result<(), Problem> {
        self.causes.add_answer(link, answer, self.loose.size_bytes())
    }

    /// Whether this plant has all that was stuck at the plant on this link when it opened.
    pub fn has_copied(&self, link: LinkId) -> bool {
        self.copies.has_copied(link)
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
        self.held.stuck.on_commit(commit.suffix.has_adoptions());
        self.held.retries.due = true;
    }

    /// Panics if the indexes of held or wanted history disagree with it. It reads all of it, so it is for tests.
    pub fn check_invariants(&self) {
        self.fetch.wants.check_invariants(|link| self.node.links.contains_key(link));
        self.held.room.check_invariants(self.held.loose.all());
    }

    pub(crate) fn sweep_held(&mut self) {
        self.held.log_at_hello.retain(|id, _| self.node.links.contains_key(id));
        self.sweep_waiting();
        self.sweep_shelf();
        self.sweep_kept();
        self.sweep_askings();
        self.sweep_stuck();
        self.fetch_copies();
    }

    /// A tablet's work list has changed its kind, so what it carried may now be admitted, or the other way round.
    pub(crate) fn reload_held(&mut self) {
        self.held.room = Default::default();
        self.held.loose = Default::default();
        self.load_shelf();
    }
}
