//! Which lists of keepers a start must believe, when the plant has had other lives.
//!
//! Nothing in two branches of a chain shows which was written later, and a replacement has its predecessor's orders to
//! find. So the last declaration of each counts, until this disk has caught up with it and has a list that follows it.

use super::PlantCore;
use crate::Plant;
use std::collections::BTreeSet;
use twinlaw_exchange::Class;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Decree, Keepers, Tip, WriterId};

/// The seals of the declarations that no longer count. It is believed only of a disk that has lost nothing.
const CLOSED_NOTE: &str = "closed-declarations";

pub(in crate::core) struct Declared {
    pub plant: WriterId,
    pub tip: Tip,
    pub lists: Vec<Keepers>,
    pub is_open: bool,
}

impl PlantCore {
    /// The last on each branch of this plant's chain, and of those that it replaces. Each chain's highest comes last.
    pub(in crate::core) fn own_declarations(&self) -> Vec<Declared> {
        let (snapshot, me) = (self.replica.store().snapshot(), self.replica.identity().enrolment());
        let note = self.replica.note(CLOSED_NOTE).filter(|_| self.exchange.is_established());
        let mut closed = note.and_then(|note| Vec::<Tip>::from_cbor(&note).ok()).unwrap_or_default();
        let highest = snapshot.declarations(me.id()).last().map(|(tip, _)| tip);
        closed.retain(|tip| Some(*tip) != highest);
        let lives = snapshot.enrolled_plants().filter(|it| it.name() == me.name());
        let declarations = lives.flat_map(|it| snapshot.declarations(it.id()).map(|declared| (it.id(), declared)));
        let declared = |(plant, (tip, lists)): (_, (_, &[Keepers]))| Declared {
            plant,
            tip,
            lists: lists.iter().map(|list| Keepers { site: None, ..list.clone() }).collect(),
            is_open: !(closed.contains(&tip)
                || (highest.is_some() && plant != me.id() && self.holds_all_of_revoked(plant))),
        };
        declarations.map(declared).collect()
    }

    /// Whether a revocation says where the plant's chain ends, and this disk has the chain to just there.
    fn holds_all_of_revoked(&self, plant: WriterId) -> bool {
        let snapshot = self.replica.store().snapshot();
        let mut revocations = snapshot.decrees().iter().filter_map(Decree::revocation).filter(|(of, _)| *of == plant);
        revocations
            .any(|(_, trusted)| BTreeSet::from_iter(trusted.seals()) == BTreeSet::from_iter(snapshot.tips(plant)))
    }

    /// Once this start's own list is in force, closes the declarations that the start knew of and that are still there.
    pub(super) fn close_other_lives(&mut self) {
        let lists = &mut self.plant.keepers.lists;
        if lists.inherited.is_empty() || lists.declared_in.is_none() || !lists.now.outgoing.is_empty() {
            return;
        }
        let mut closed = std::mem::take(&mut lists.inherited);
        let left = self.own_declarations();
        closed.retain(|tip| left.iter().any(|it| it.tip == *tip));
        if !closed.is_empty() {
            // If this fails, the next start only waits for more than it has to.
            let save = move |replica: &Plant| drop(replica.set_note(CLOSED_NOTE, Some(&closed.to_cbor())));
            self.job(Class::Urgent, save, |_, ()| {});
        }
    }
}
