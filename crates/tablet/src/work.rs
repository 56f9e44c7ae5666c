//! The work list.

use crate::{Result, ShownNeed, Tablet, TabletError};
use std::collections::BTreeSet;
pub use twinlaw_laws::{Ground, Status as PartStatus};
pub use twinlaw_runtime::{Component, Lack, ToDo, Work};
use twinlaw_runtime::{WorkList, WorkQuery};

/// From the worst to the best.
#[uniffi::remote(Enum)]
pub enum PartStatus {
    /// It was released, although what is known now counts against that.
    Escape,
    Scrapped,
    /// Orders about it clash, until a later one settles that.
    Contested,
    Held,
    /// It has an open finding.
    Nonconforming,
    InWork,
    Released,
}

/// What stands against an escape, or a scrapped, contested or held part, that its status does not say.
#[uniffi::remote(Enum)]
pub enum Ground {
    OpenFinding,
    /// The hold of a lot's recall is open.
    RecalledLot,
    /// A void or the recall of a gauge has struck some of an escape's values.
    VoidedValues,
    /// It is held because a person's stamps were withdrawn.
    WithdrawnStamp,
}

#[uniffi::remote(Record)]
pub struct Component {
    pub part: String,
    /// None if the tablet does not hold it, or if its release may be out of date.
    pub status: Option<PartStatus>,
    /// The worst component that has an open finding. It is left out if `status` is nonconforming, which says as much.
    #[uniffi(default)]
    pub open_finding_in: Option<String>,
}

/// Why a value is wanted.
#[uniffi::remote(Enum)]
pub enum Lack {
    /// A rework or a repair waits for a value that passes.
    Rework,
    /// A void has struck what was measured.
    Voided,
    /// What was measured states another text for a field than the plan demands.
    Mismatched,
    Unmeasured,
    /// A value has neither limits nor a verdict. A correction can give it a verdict.
    Unjudged,
}

#[uniffi::remote(Record)]
pub struct ToDo {
    pub characteristic: String,
    /// The sample that the new value must state.
    pub sample: Option<String>,
    pub why: Lack,
}

#[uniffi::remote(Record)]
pub struct Work {
    pub part: String,
    /// None if the tablet holds nothing of the part, or withholds it until the next sync.
    pub status: Option<PartStatus>,
    /// Show these with the status.
    #[uniffi(default)]
    pub grounds: Vec<Ground>,
    /// A bad component at any depth. Show it with the status.
    pub unreleased_component: Option<Component>,
    /// The part is not followed, or has joined the list since the last sync. So what is shown may be of any age.
    pub stale: bool,
    /// The names of those in force. With none, the tablet does not know what to measure.
    pub revisions: Vec<String>,
    /// In the plan's order: by the field `sequence` of its lines, and else by name, with C2 before C10.
    pub to_do: Vec<ToDo>,
    /// The stamps that its release needs. With none, no stamp is required.
    #[uniffi(default)]
    pub needs: Vec<ShownNeed>,
    /// The part's entries and photos that no plant is known to have saved.
    pub unsent: u64,
}

impl Tablet {
    fn show_work(&self, query: &WorkQuery) -> Result<Vec<Work>> {
        let mut parts = self.host.read(|open| open.runtime.work(query))?.parts;
        for work in &mut parts {
            if let Some(status) = work.status.filter(|_| !work.stale) {
                work.stale = self.note_as_current(&work.part, status, &work.unreleased_component)?;
            }
        }
        Ok(parts)
    }
}

#[uniffi::export]
impl Tablet {
    /// Adds parts to the work list. The next sync brings their history.
    pub fn follow(&self, parts: Vec<String>) -> Result<(), TabletError> {
        self.host.call(|open| open.runtime.change_work_list(BTreeSet::from_iter(parts), &BTreeSet::new()).map(drop))
    }

    /// Takes parts off the work list. What was recorded about them is still sent.
    pub fn unfollow(&self, parts: Vec<String>) -> Result<(), TabletError> {
        self.host.call(|open| open.runtime.change_work_list(BTreeSet::new(), &BTreeSet::from_iter(parts)).map(drop))
    }

    /// Replaces the work list.
    pub fn follow_only(&self, parts: Vec<String>) -> Result<(), TabletError> {
        self.host.call(|open| open.runtime.follow(WorkList::Parts(BTreeSet::from_iter(parts))))
    }

    /// The parts on the work list, and any other with something unsent, by name. `after` and `limit` give one page.
    #[uniffi::method(default(after = None, limit = None))]
    pub fn work_list(&self, after: Option<String>, limit: Option<u32>) -> Result<Vec<Work>, TabletError> {
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let query = WorkQuery { parts: None, after: after.unwrap_or_default(), limit };
        self.show_work(&query)
    }

    /// The same for one part, whether or not it is on the list.
    pub fn work(&self, part: String) -> Result<Work, TabletError> {
        let query = WorkQuery { parts: Some([part].into()), after: String::new(), limit: 1 };
        let found = self.show_work(&query)?.pop();
        found.ok_or_else(|| TabletError::BadInput("a part's name is not empty".into()))
    }
}
