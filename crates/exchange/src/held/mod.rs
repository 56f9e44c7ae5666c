//! All history that a node holds and has not admitted.
//!
//! | module | job |
//! | --- | --- |
//! | `room`, `waiting` | suffixes that lack a cause, and trying them again when it comes |
//! | `shelf` | what is on the shelf: reading it at a start, and letting go |
//! | `answers` | what a peer is told of a suffix that is held |
//! | `loose` | runs that are held without their packs |
//! | `causes`, `ahead`, `heads` | fetching from a tablet the runs that this node lacks |
//! | `carried` | the same for a carrier, from a whole-history tablet |
//! | `stuck`, `survey`, `resting` | what has waited too long to be merely late, what it lacks, and what it rests on |
//! | `copies` | getting that onto the shelf of every plant |
//! | `inquiry`, `talk` | finding out whether a missing pack is gone for good |
//! | `orphans` | what to adopt once it is |
//! | `kept` | a plant's own ticks from before it lost its disk |
//! | `orders` | where it may have orders, for echoes |
//! | `report` | the status |

mod ahead;
mod answers;
mod carried;
mod causes;
mod copies;
mod heads;
mod inquiry;
mod kept;
mod loose;
mod orders;
mod orphans;
mod report;
mod resting;
mod room;
mod shelf;
mod stuck;
mod survey;
mod talk;
#[cfg(test)]
mod tests;
mod waiting;

pub(crate) use heads::tell_heads;
pub(crate) use loose::is_causes;
pub use orphans::{Adopted, Orphans};
pub use report::DeferredStatus;
pub(crate) use report::HeldStatus;
pub use room::{Deferred, name_of};
pub(crate) use survey::Lanes;
pub(crate) use talk::{Talk, tell};

use crate::intake::{Fate, Origin};
use crate::message::ChainTip;
use crate::transfer::message::Want;
use crate::{Commit, Host, LinkId, Node, Problem};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Tip, WriterId};
use twinlaw_store::{Missing, Snapshot, Spool, Verified};

/// What other parts must hear of. The caller takes these after each call that may have made one.
pub(crate) enum Event {
    /// A suffix has been read from the shelf, and is to go through the intake.
    Read(Spool),
    /// Ticks that the plant on this link has asked to have kept are on the shelf.
    Kept(WriterId, LinkId),
    /// A waiting suffix has been tried again. Give it to [`Held::on_retried`].
    Retried(ChainTip, Fate),
    /// A suffix that was stuck at another plant has come.
    Copied(Fate, Origin),
    /// These waited in memory only, and should now be let go with [`Held::drop_unshelved`].
    Dropping(Vec<ChainTip>),
    /// A held suffix has been lost to damage.
    Ruined,
    /// The plant on this link has a pack that a waiting suffix lacks.
    Lacks(LinkId, ChainTip),
    /// Give its suffixes to [`Held::add_causes`], and its end to [`Held::on_causes_fetched`].
    Want(LinkId, Want),
    /// What is stuck has been looked at, and [`Held::act_on_survey`] is due.
    Surveyed,
    /// The plant on this link has noted the heads that this tablet stated.
    HeadsNoted(LinkId),
    /// The link must end, so that its next opening offers the ticks that were kept for this plant.
    Reopen(LinkId),
}

pub(crate) struct Held {
    events: Vec<Event>,
    room: room::Room,
    retries: waiting::Retries,
    shelf: shelf::Shelf,
    loose: loose::Loose,
    causes: causes::Causes,
    carried: BTreeMap<LinkId, carried::Asking>,
    ahead: ahead::Ahead,
    stuck: stuck::Stuck,
    checklists: survey::Checklists,
    closed_gaps: stuck::ClosedGaps,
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
            events: Vec::new(),
            room,
            retries,
            shelf,
            loose,
            causes,
            carried: BTreeMap::new(),
            ahead,
            stuck,
            checklists: Default::default(),
            closed_gaps: stuck::ClosedGaps::new(host),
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

    /// The suffix that ends with this seal, if the log has all its runs, and those of each that it waits behind.
    pub fn adopted(&self, key: ChainTip) -> Option<&Arc<Verified>> {
        let is_adopted = self.room.is_adopted(key.0, key.1) && self.room.follows_adoption(key);
        self.room.get(&key).filter(|_| is_adopted).map(|waiting| waiting.suffix())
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

    /// Whether some of that is this plant's own, and has yet to come.
    pub fn is_copying_own(&self, node: &Node, link: LinkId) -> bool {
        !self.has_copied(link) && self.copies.lacks_any_by(node.me(), link)
    }

    /// For a tablet's hello.
    pub fn loose_digest(&self) -> u64 {
        self.loose.digest()
    }

    pub fn shelf(&self) -> &shelf::Shelf {
        &self.shelf
    }

    /// A carrier lets go of this chain through `safe`, which two plants hold.
    pub fn release(&mut self, writer: WriterId, safe: Tip) {
        self.shelf.release(writer, safe);
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Panics if the indexes disagree with what is held. It reads all of that, so it is for tests.
    pub fn check_invariants(&self) {
        assert!(self.events.is_empty(), "each event is acted on at once");
        self.room.check_invariants(self.loose.all());
    }

    /// Call this for every commit, in log order.
    pub fn on_commit(&mut self, commit: &Commit) {
        // Only a tablet admits lanes without their packs. They may be all that its loose lanes were kept for.
        let is_fetched = commit.suffix.seals().is_empty();
        let ends_loose = is_fetched && self.loose.all().any(|it| it.parts().any(|part| commit.suffix.touches(part)));
        self.stuck.on_commit(commit.suffix.has_adoptions() || ends_loose);
        self.retries.due = true;
    }

    /// A tablet's work list has changed its kind, so what it carried may now be admitted, or the other way round.
    pub fn reload(&mut self, node: &mut Node) {
        self.room = Default::default();
        self.loose = Default::default();
        self.load_shelf(node);
    }
}
