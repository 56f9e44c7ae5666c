//! Reaching the methods of one role.

use crate::{Code, Error, InRole, Plant, Replica, Result, Tablet, WorkList};

pub(crate) const NO_WORK_LIST: &str = "a plant holds every part: only a tablet has a work list";

pub trait Roles {
    /// None at a tablet.
    fn plant(&self) -> Option<&Plant>;

    /// None at a plant.
    fn tablet(&self) -> Option<&Tablet>;

    /// A tablet fails with [`Code::WrongRole`] and this sentence.
    fn plant_or(&self, refusal: &str) -> Result<&Plant> {
        self.plant().ok_or_else(|| Error::new(Code::WrongRole, refusal))
    }

    /// A plant fails with [`Code::WrongRole`] and this sentence.
    fn tablet_or(&self, refusal: &str) -> Result<&Tablet> {
        self.tablet().ok_or_else(|| Error::new(Code::WrongRole, refusal))
    }

    /// As [`Tablet::set_work_list`]. A plant follows everything already, and refuses any other list.
    fn follow(&self, list: WorkList) -> Result<()> {
        match self.plant() {
            Some(_) if list == WorkList::All => Ok(()),
            _ => self.tablet_or(NO_WORK_LIST)?.set_work_list(list),
        }
    }

    /// For a caller that knows the role. The call panics at a tablet.
    #[track_caller]
    fn as_plant(&self) -> &Plant {
        self.plant().expect("the caller knows the role")
    }

    /// For a caller that knows the role. The call panics at a plant.
    #[track_caller]
    fn as_tablet(&self) -> &Tablet {
        self.tablet().expect("the caller knows the role")
    }
}

impl Roles for Replica {
    fn plant(&self) -> Option<&Plant> {
        Plant::of(self)
    }

    fn tablet(&self) -> Option<&Tablet> {
        Tablet::of(self)
    }
}
