//! Whether a node shows a part as current, as stale, or not at all.

use super::{Following, Reader};
use crate::{Replica, Result};
use std::collections::BTreeSet;
use std::ops::Deref;
use twinlaw_laws::Status;

/// How a node shows a part. Every view goes by this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    /// This is a plant, or one has served the part since it last joined the work list.
    Current,
    /// What is held may be of any age, so it is never shown as plainly good.
    Stale,
    /// What is held may be a piece, so it is shown neither as whole nor as absent.
    Withheld,
}

/// The parts that a tablet does not show, as of one snapshot. The defaults are those of a node that shows every part.
pub trait Withholding: Send + Sync {
    fn has(&self, _part: &str) -> Result<bool> {
        Ok(false)
    }

    /// Whether the part is withheld because the tablet has let go of it.
    fn is_let_go(&self, _part: &str) -> Result<bool> {
        Ok(false)
    }

    /// Fails if the part is withheld, and says what ends that.
    fn refuse(&self, _part: &str) -> Result<()> {
        Ok(())
    }

    /// The parts that a listing of this prefix leaves out and names, ascending.
    fn left_out(&self, _prefix: &str) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// While some parts wait for a sync, the parts that are known to agree with each other.
    fn settled(&self) -> Option<&BTreeSet<String>> {
        None
    }

    /// Whether the wait is for every part that has joined.
    fn is_of_all_joined(&self) -> bool {
        false
    }
}

struct ShowsAll;

impl Withholding for ShowsAll {}

/// As of one snapshot.
pub struct Withheld {
    pub parts: Box<dyn Withholding>,
    /// None at a plant.
    pub following: Option<Following>,
}

impl Default for Withheld {
    fn default() -> Self {
        Withheld { parts: Box::new(ShowsAll), following: None }
    }
}

impl Deref for Withheld {
    type Target = dyn Withholding;

    fn deref(&self) -> &Self::Target {
        &*self.parts
    }
}

impl Withheld {
    pub fn showing(&self, part: &str) -> Result<Showing> {
        Ok(match (self.has(part)?, self.is_stale(part)) {
            (true, _) => Showing::Withheld,
            (false, true) => Showing::Stale,
            (false, false) => Showing::Current,
        })
    }

    /// Of a part that is not withheld.
    pub fn is_stale(&self, part: &str) -> bool {
        self.following.as_ref().is_some_and(|following| following.is_stale(part))
    }

    /// No sync has brought a later hold on a stale part. So as a component it counts as not held, unless what is held of it
    /// already counts against it.
    pub fn is_stale_release(&self, part: &str, status: Status) -> bool {
        status == Status::Released && self.is_stale(part)
    }

    /// The only ones of these that a frontier can name, unless it can name all.
    pub fn only_shown<'a>(&self, parts: impl Iterator<Item = &'a String>) -> Result<Option<BTreeSet<String>>> {
        let (mut shown, mut gone) = (BTreeSet::new(), BTreeSet::new());
        for part in parts {
            if self.is_let_go(part)? { &mut gone } else { &mut shown }.insert(part.clone());
        }
        // While it waits, only the settled parts are known to agree with each other.
        Ok(self.settled().map(|settled| settled - &gone).or((!gone.is_empty()).then_some(shown)))
    }

    pub fn is_waiting(&self) -> bool {
        self.settled().is_some()
    }
}

impl Reader<'_> {
    pub fn withheld(&self) -> Result<Withheld> {
        self.withheld_among(None)
    }

    /// Fails if the node withholds this part. That costs no more for a long list of parts that have joined.
    pub fn refuse_withheld(&self, part: &str) -> Result<()> {
        self.withheld_among(Some(part))?.refuse(part)
    }

    fn withheld_among(&self, only: Option<&str>) -> Result<Withheld> {
        self.replica.offline().map_or_else(|| Ok(Withheld::default()), |tablet| tablet.withheld(self, only))
    }
}

impl Replica {
    pub fn showing(&self, part: &str) -> Result<Showing> {
        self.reader().withheld_among(Some(part))?.showing(part)
    }

    /// Ask before reading the part, since a sync may end meanwhile.
    pub fn is_stale(&self, part: &str) -> bool {
        self.offline().is_some_and(|tablet| tablet.following(self).is_stale(part))
    }

    /// A digest that changes whenever a part may have become stale, current or readable. A plant has none.
    pub fn turn(&self) -> Option<u64> {
        self.offline().map(|tablet| tablet.turn_of(&tablet.following(self)))
    }

    /// Whether a tablet has let go of this part for its disk budget, and has not been served the part since.
    pub fn has_let_go_of(&self, part: &str) -> Result<bool> {
        self.offline().map_or(Ok(false), |tablet| tablet.has_let_go_of(&self.reader(), part))
    }
}
