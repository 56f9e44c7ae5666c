//! How the exchange meets the world: what it asks of the node's data, and what it asks its driver to do.

use crate::{Deferral, Exchange, Problem};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::{ChainFrontier, EntryId, Hash, Identity, PlanId, Position, Refusal, Tip, Witness, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_store::{Disk, LogPosition, Missing, RunPlace, Snapshot, Spool, Store, Verified};

pub use crate::transfer::source::uncited_photos;

/// The largest message that a link must carry.
pub const MESSAGE_BYTES_MAX: usize = 8 << 20;

/// One node's data. The methods that return a `Result` may block, and are called only from jobs.
pub trait Host: Send + Sync {
    fn identity(&self) -> &Identity;
    fn store(&self) -> &Store;
    /// The store's folder.
    fn disk(&self) -> Arc<dyn Disk>;
    fn archive(&self) -> Option<&twinlaw_archive::Archive> {
        None
    }
    /// Makes photos durable at a plant. Each comes with the id of its bytes.
    fn keep_photos(&self, photos: Vec<(twinlaw_history::PhotoId, Bytes)>) -> Result<(), Deferral> {
        Ok(self.store().photos().keep(&photos)?)
    }
    /// Cold until these lanes, and the plans that they cite, can be read.
    fn touch_lanes(&self, snapshot: &Snapshot, parts: &[&str]) -> Result<(), Deferral> {
        Ok(snapshot.touch_lanes(parts.iter().copied())?)
    }
    fn is_ready(&self) -> bool;
    fn work_list(&self) -> Arc<WorkList>;
    /// Whether a part has joined the work list since a whole-history node last brought it up to date.
    fn has_list_grown(&self) -> bool {
        false
    }
    /// One has just done so for this list. True if [`Host::save_list_fetched`], which may block, is due.
    fn on_list_fetched(&self, _list: &Arc<WorkList>) -> bool {
        false
    }
    /// The same for the `rest` of a list, of which a plant has refused some parts.
    fn on_rest_fetched(&self, _list: &Arc<WorkList>, _rest: &WorkList) -> bool {
        false
    }
    /// The same, if that node is a plant which lacks no history that it knows of.
    fn on_served_by_plant(&self, _lanes: &Arc<WorkList>) -> bool {
        false
    }
    fn save_list_fetched(&self) {}
    /// None unless this is a tablet whose folder may have lost work.
    fn past(&self) -> Option<crate::Past> {
        None
    }
    /// The tablet has all of that work back. Returns whether it has saved anything on that account.
    fn on_past_regained(&self, _wall_ms: i64) -> Result<bool, Deferral> {
        Ok(false)
    }
    /// Whether the outcome of a later load of a file can depend on this run.
    fn bears_on_loads(&self, _run: &twinlaw_history::Run) -> bool {
        true
    }
    /// False if it is known to show every part that has been served.
    fn may_withhold(&self) -> bool {
        false
    }
    /// Fails while it does not show some part, because that may lack half of a tick or shift.
    fn require_all_shown(&self) -> Result<(), Deferral> {
        Ok(())
    }
    /// The list without the parts that have joined it, if it [has grown](Host::has_list_grown).
    fn list_before_growth(&self) -> Option<WorkList> {
        None
    }
    /// The places of the runs that a request may get.
    fn wanted(&self, snapshot: &Snapshot, lane: &LaneRequest) -> Result<Vec<RunPlace>, Deferral> {
        Ok(snapshot.lane(&lane.part, lane.after)?)
    }
    fn with_chains(&self, visit: &mut dyn FnMut(&mut ChainFrontier));
    /// Every commit since the last call, in log order, and the snapshot just after the last of them.
    fn take_commits(&self) -> (Vec<Commit>, Snapshot);
    fn admit(&self, suffixes: &[Arc<Verified>]) -> Result<Vec<Admit>, Deferral>;
    /// Fails if the disk has no room to spare for this suffix, which enters the fleet here.
    fn require_room_for_handed(&self, _suffix: &Verified) -> Result<(), Deferral> {
        Ok(())
    }
    /// Whether the suffix in this very spool has been appended, and waits only for the disk.
    fn is_syncing(&self, spool: &Spool) -> bool;
    /// The runs that the requests lack, with proofs, as one suffix. It is empty if they lack nothing. With it come the
    /// parts that it leaves out, since a proof that they need is not held.
    fn excerpt(
        &self,
        snapshot: &Snapshot,
        lanes: &[LaneRequest],
        introduced: &mut Introduced,
    ) -> Result<(Spool, Vec<String>), Deferral>;
    /// Begins the answer to a work list, which ends with the runs in `rest`.
    /// None if what the tablet has `kept` came from another log than this one.
    fn answer(
        &self,
        snapshot: Snapshot,
        lanes: Vec<LaneRequest>,
        kept: Vec<Kept>,
        rest: Vec<twinlaw_history::compact::Proven>,
    ) -> Result<Option<Box<dyn Answer>>, Deferral>;
    /// Does ahead of time some of the work of answering with this lane, if it is busy.
    fn prepare_lane(&self, _part: &str, _with_end: bool) -> Result<(), Deferral> {
        Ok(())
    }
    /// Gets ready for a peer's answer. It goes on from those that broke off, if they had the same `digest` of lanes.
    fn incoming(&self, peer: WriterId, digest: u64) -> Box<dyn Incoming>;
    fn locator(&self, part: &str) -> Result<Vec<Position>, Deferral>;
    /// By part, the heads that a whole-history tablet got without their packs, while it had a work list. Those whose
    /// packs have come since the `earlier` snapshot are among them.
    fn loose_heads(&self, earlier: &Snapshot) -> Result<Vec<(String, Vec<Position>)>, Deferral>;
    /// Whether a tablet has patches that no finished suffix holds yet.
    fn needs_seal(&self) -> bool;
    /// False if all of those are values that are known to pass.
    fn is_seal_pressing(&self) -> bool {
        true
    }
    fn seal(&self, witnesses: Vec<Witness>) -> Result<(), Deferral>;
    /// While a tablet is connected, it must not leave its chain on a seal that says more follows.
    fn set_connected(&self, connected: bool);
    /// Writes a memo into the log, where it can never outlast the history before it.
    fn set_memo(&self, key: &[u8], value: &[u8]) -> Result<(), Deferral>;
    /// Saves when a plant came to hold these orders, for as long as this tablet holds them.
    fn date_orders(&self, _orders: &[(EntryId, Given)]) -> Result<(), Deferral> {
        Ok(())
    }
    fn note(&self, key: &str) -> Option<Bytes>;
    fn set_note(&self, key: &str, value: &[u8]) -> Result<(), Deferral>;
}

/// When a plant came to hold an order, by a tablet's own clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Given {
    pub by_ms: i64,
    /// None if the plant cannot say, as after a restart.
    pub not_before_ms: Option<i64>,
}
twinlaw_history::cbor_struct!(Given { by_ms, not_before_ms });

/// The parts whose lanes a node keeps up to date.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WorkList {
    All,
    Parts(BTreeSet<String>),
}

impl WorkList {
    pub fn follows(&self, part: &str) -> bool {
        match self {
            WorkList::All => true,
            WorkList::Parts(parts) => parts.contains(part),
        }
    }

    /// Whether a tick or shift could be shown on this part and not on another that is followed. The lane of recalls is no
    /// part, and any of it is better than none.
    pub(crate) fn could_halve(&self, part: &str) -> bool {
        let WorkList::Parts(parts) = self else { return false };
        part != RECALLS && parts.contains(part) && parts.iter().any(|other| other != part && other != RECALLS)
    }
}

/// Asks for the runs of one lane that are after a place in the log, and that a holder of `theirs` may lack.
#[derive(Debug, Clone, Default)]
pub struct LaneRequest {
    pub part: String,
    pub after: LogPosition,
    pub theirs: Vec<Position>,
}

/// How far an answer to a work list had come when it broke off. Only the two hosts read it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Kept(pub Bytes);

/// An answer to a work list, which jobs make a few milliseconds at a time.
pub trait Answer: Send {
    fn step(&mut self) -> Result<Step, Deferral>;
    /// Cold until the next step can be taken. Unlike a step, it can be tried again.
    fn touch(&mut self) -> Result<(), Deferral> {
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct Step {
    pub chunks: Vec<Bytes>,
    /// Lanes that are left out, since a proof that they need is not held.
    pub unproven: Vec<String>,
    /// The answer holds runs that it has read and not yet encoded.
    pub is_midway: bool,
    pub is_last: bool,
}

/// An answer to a work list as it arrives. All but `kept` may block.
pub trait Incoming: Send {
    /// How far the earlier answers came, the newest last.
    fn kept(&self) -> &[Kept];
    /// Keeps and verifies the next chunks. No read shows them yet.
    fn take(&mut self, chunks: &[Bytes]) -> Result<(), Problem>;
    /// Admits all that has come in one commit, if anything has. Returns the suffix's id and its new entries.
    fn admit(&mut self) -> Result<Option<(Hash, u64)>, Problem>;
    /// Drops what is kept of this peer's answers, and of all peers' if the tablet `is_level`.
    fn forget(&self, is_level: bool);
}

/// The enrolments and plans that a suffix has so far, and that its later packs need not repeat.
#[derive(Debug, Default)]
pub struct Introduced {
    pub writers: BTreeSet<WriterId>,
    pub plans: BTreeSet<PlanId>,
}

/// A suffix that became durable and visible.
#[derive(Debug, Clone)]
pub struct Commit {
    pub suffix: Arc<Verified>,
    pub range: Range<LogPosition>,
    pub new_entries: u64,
    /// This node has just sealed it. An own seal may also come back, after a restore.
    pub is_fresh: bool,
}

/// What became of one suffix that was given to the store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Admit {
    Admitted { range: Range<LogPosition>, new_entries: u64 },
    Known,
    Deferred(Missing),
    Refused(Refusal),
}

/// Names a link. The exchange numbers those that it dials with odd numbers; its driver gives even ones to the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Messages keep their order only within a channel, so that bulk cannot hold up a tick.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    Urgent,
    Bulk,
}

/// What a job is for. The driver runs the first two at once, and shares the time that they leave among the rest. So only
/// those two may take a lock that a tick needs, for longer than a look-up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Short, with a receipt or a small suffix waiting on it.
    Urgent,
    /// Committing large suffixes. A tick may have to wait for these, so they must not wait for the processor.
    Commit,
    /// A step of one of the few answers to work lists that are under way. A tablet waits for it.
    Listing,
    /// Reading history that a peer has asked for.
    Sending,
    /// Verifying history that other plants' ticks wait behind. Holding it back would make holds late.
    Blocking,
    /// Verifying and committing a suffix so large that other commits must not wait behind it.
    Giant,
    /// Checking and saving photos beside the log, which mostly waits for the disk.
    Photo,
    /// Verifying large suffixes that no plant has saved yet.
    Saving,
    /// Verifying large suffixes that an order or another plant waits for.
    Hurried,
    /// Verifying other large suffixes, and small chores.
    Bulk,
    /// Answering many work lists at once, and anything else that may take long.
    Heavy,
    /// Long merges of the index, which nobody waits for.
    Upkeep,
    /// Waiting for the archive, perhaps for ever. It shares no thread, and a stop does not wait for it.
    Fetch,
    /// Checking what is to be dropped. It is as [`Class::Fetch`], and takes only time that nothing else wants.
    Era,
    /// The same once it is so far behind that the budget is at stake, and making eras. Ticks still go first.
    LateEra,
}

/// What a finished job does to the state machine that started it.
pub type Done<T> = Box<dyn FnOnce(&mut T) + Send>;

/// Work that may block. Run it anywhere, at any later time, and apply its result to the state machine.
pub struct Job<T> {
    pub class: Class,
    pub run: Box<dyn FnOnce() -> Done<T> + Send>,
}

impl<T> Job<T> {
    pub fn new<R: Send + 'static>(
        class: Class,
        work: impl FnOnce() -> R + Send + 'static,
        then: impl FnOnce(&mut T, R) + Send + 'static,
    ) -> Self {
        let run = move || -> Done<T> {
            let result = work();
            Box::new(move |state| then(state, result))
        };
        Job { class, run: Box::new(run) }
    }
}

/// What the network is asked to do.
#[derive(Debug)]
pub enum Command {
    Dial {
        link: LinkId,
        address: String,
    },
    Send {
        link: LinkId,
        channel: Channel,
        message: Bytes,
    },
    Close(LinkId),
    /// Asks for [`Exchange::on_acknowledged`]. A network that cannot tell does nothing.
    Sound(LinkId),
}

pub enum Output {
    Network(Command),
    Job(Job<Exchange>),
    Notice(Notice),
}

/// A plant, and one start of it. A plant and its clone differ only in the second.
pub type PlantStart = (WriterId, u64);

/// News for the runtime.
#[derive(Debug)]
pub enum Notice {
    /// Something became readable.
    Committed(Commit),
    /// A plant has a chain on its disk through `tip`, and would give it to this node at a start. If it has
    /// `admitted` it, it has its causes too.
    Kept { plant: PlantStart, writer: WriterId, tip: Tip, admitted: bool },
    /// A plant that was asked to keep a tick has refused it, or cannot write.
    CannotKeep(PlantStart),
    /// Ticks may now build on a suffix. It has a `start` in the log if it was spreading, and `parts` if a tablet handed
    /// it to this plant.
    Settled { start: Option<LogPosition>, parts: Vec<String> },
    /// What a plant now [says of eras](Exchange::say_of_eras).
    Eras(PlantStart, Bytes),
    /// What a plant has [said](Exchange::say_read_back) of reading an era back.
    ReadBack(twinlaw_archive::EraId, Vec<twinlaw_history::Hash>),
    /// A tablet's question waits for [`Exchange::ask_sureties`].
    SuretiesWanted,
    /// A plant has told this tablet that these would outlive any one site.
    Assured(Vec<crate::Thing>),
    /// A link has opened, and its peer has shown that it holds this enrolment's key.
    Linked(Box<twinlaw_history::Enrolment>),
}

/// Answers one call into the exchange.
pub type Reply<T> = Box<dyn FnOnce(Result<T, Problem>) + Send>;
