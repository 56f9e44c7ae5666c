//! What a roster says of each plant, as it is saved and sent.

use std::collections::BTreeMap;
use twinlaw_history::{WriterId, cbor_struct};

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Member {
    pub id: WriterId,
    /// Empty until some plant can tell it.
    pub name: String,
    /// How often it has been retired or has come back. It is retired while this is odd.
    pub turns: u32,
    /// It is not known to have been ready.
    pub is_joining: bool,
    /// It was retired at a plant that was linked to over half of the fleet.
    pub is_agreed: bool,
}
cbor_struct!(Member { id, name, turns, is_joining, is_agreed });

impl Member {
    pub(super) fn new(id: WriterId, name: &str) -> Member {
        Member { id, name: name.to_owned(), turns: 0, is_joining: false, is_agreed: false }
    }

    pub(super) fn is_retired(&self) -> bool {
        self.turns % 2 == 1
    }

    /// Whether it was retired on a side that may have been only a piece of the fleet.
    pub(super) fn is_forced_out(&self) -> bool {
        self.is_retired() && !self.is_agreed
    }

    pub(super) fn after_turns(&self, turns: u32) -> Member {
        Member { turns: self.turns.saturating_add(turns), is_agreed: false, ..self.clone() }
    }

    pub(super) fn label(&self) -> String {
        if self.name.is_empty() { format!("{:.12}", self.id) } else { self.name.clone() }
    }

    /// The same in either order.
    pub(super) fn merged(&self, other: &Member) -> Member {
        let (turns, is_agreed) = (self.turns, self.is_agreed).max((other.turns, other.is_agreed));
        let (name, is_joining) = ((&self.name).max(&other.name).clone(), self.is_joining && other.is_joining);
        Member { id: self.id, name, turns, is_joining, is_agreed }
    }
}

pub(super) type Members = BTreeMap<WriterId, Member>;

/// The plants that count by a list, without those that are joining and with them.
pub(super) fn sets_of(members: &Members) -> [Vec<WriterId>; 2] {
    let unretired = || members.values().filter(|it| !it.is_retired());
    [unretired().filter(|it| !it.is_joining).map(|it| it.id).collect(), unretired().map(|it| it.id).collect()]
}

/// A plant's whole list, or its latest changes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Listing {
    pub(super) members: Vec<Member>,
    pub(super) earlier: Vec<Vec<WriterId>>,
    /// Whether the plant that has this list may have forgotten plants.
    pub(super) has_forgotten: bool,
}
cbor_struct!(Listing { members, earlier, has_forgotten });

impl From<Vec<Member>> for Listing {
    fn from(members: Vec<Member>) -> Self {
        Listing { members, ..Listing::default() }
    }
}

/// The note that came with peer protocol 2 is a list of these.
pub(super) struct FormerMember {
    id: WriterId,
    name: String,
    turns: u32,
}
cbor_struct!(FormerMember { id, name, turns });

impl From<Vec<FormerMember>> for Listing {
    fn from(members: Vec<FormerMember>) -> Self {
        Vec::from_iter(members.iter().map(|it| Member { turns: it.turns, ..Member::new(it.id, &it.name) })).into()
    }
}
