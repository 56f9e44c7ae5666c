//! What a plant knows of the other plants, for the runtime and for those plants.

use crate::message::Message;
use crate::{Exchange, KnownPlant, Leavers, NotFounded, NotRetired, Provenance, Quorum, Roll};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Role, Tip, WriterId};

/// How long a plant that may know too little of its fleet waits for others to dial it. It is longer than any plant waits
/// to dial again.
pub const CALLERS_MS: u64 = 3_500;

impl Exchange {
    /// The other plants, with their names: all that have ever been linked to the fleet, less those that are revoked or
    /// retired. Some may not count yet. A plant and its replacement have one name, and are one plant.
    pub fn other_plants(&self) -> &BTreeMap<WriterId, String> {
        self.roster.others()
    }

    /// The plants that count, by each list that this plant goes by. The first is the one that it joins.
    pub fn quorums(&self) -> &[Quorum] {
        self.roster.quorums()
    }

    /// The names of the plants that count in any of those, and are not leaving.
    pub fn counted_plants(&self) -> BTreeSet<String> {
        self.quorums().iter().flat_map(Quorum::names).cloned().collect()
    }

    /// Whether this is a plant that counts.
    pub fn counts(&self) -> bool {
        self.roster.counts()
    }

    /// Why this plant does not count or others still do, and what ends that.
    pub fn counting_trouble(&self) -> Option<String> {
        self.roster.trouble(&self.node).filter(|_| self.node.role() == Role::Plant)
    }

    /// The plants that this one must still hear before it counts.
    pub fn awaited_to_count(&self) -> BTreeSet<String> {
        self.roster.awaited_to_count()
    }

    /// This plant's start waits for nothing but its join, which may now go on.
    pub fn on_nearly_ready(&mut self) {
        self.roster.on_nearly_ready();
    }

    /// Whether a plant is revoked or retired, so that nothing should wait for it.
    pub fn is_gone(&self, id: WriterId) -> bool {
        self.roster.is_gone(id)
    }

    /// The departure of each plant that is out now, and the last lost disk of each plant.
    pub fn losses(&self) -> BTreeSet<crate::Loss> {
        self.roster.losses()
    }

    /// Whether a plant may have left or returned since the last call.
    pub fn take_news_of_losses(&mut self) -> bool {
        self.roster.take_news_of_losses()
    }

    /// Whether a plant counts, or has asked to.
    pub fn counts_or_joins(&self, id: WriterId) -> bool {
        self.roster.counts_or_joins(id)
    }

    /// Whether a plant has had its turn, and another enrolment has its name now.
    pub fn has_successor(&self, id: WriterId) -> bool {
        self.roster.has_successor(id)
    }

    /// Whether a plant has ended a link by saying that this node is revoked.
    pub fn was_told_revoked(&self) -> bool {
        self.told.is_revoked()
    }

    /// The name of a plant that has been linked to the fleet.
    pub fn plant_name(&self, id: WriterId) -> Option<&str> {
        self.roster.name(id)
    }

    /// Whether a plant of this name has been linked to the fleet, as far as this one has heard.
    pub fn knows_plant_named(&self, name: &str) -> bool {
        self.roster.names().any(|known| known == name)
    }

    /// Whether the list of plants that count would be the same after a restart.
    pub fn is_roster_durable(&self) -> bool {
        self.roster.is_durable()
    }

    /// The plants of these names that have yet to leave.
    pub fn leavers(&self, names: &[String]) -> Result<Leavers, NotRetired> {
        let known = Vec::from_iter(self.known_plants().into_iter().filter_map(KnownPlant::writer));
        self.roster.leavers(&self.node, names, self.held.enrolled_plants(&self.node), known)
    }

    /// Asks which plants are in reach. Returns a number for [`Exchange::roll`].
    pub fn call_roll(&mut self) -> u64 {
        self.roster.call_roll(&mut self.node)
    }

    /// Puts a roll call to the plants whose links have opened since.
    pub fn extend_roll(&mut self, roll: u64) {
        self.roster.extend_roll(&mut self.node, roll);
    }

    /// Whether each known plant is linked. A plant that may have forgotten some also leaves them time to dial it.
    pub fn expects_no_more_plants(&self) -> bool {
        let is_linked = |id| self.node.plants().any(|link| link.peer.id() == id);
        let may_be_called =
            self.node.config().provenance != Provenance::New && self.node.now_ms() < self.started_ms + CALLERS_MS;
        !may_be_called && self.known_plants().iter().all(|known| known.writer().is_some_and(is_linked))
    }

    /// Whether each linked plant has answered a roll call.
    pub fn have_all_answered(&self, roll: u64) -> bool {
        let present = self.roster.present(roll);
        self.node.plants().all(|link| present.contains(&link.peer.id()))
    }

    /// Begins a list of this plant and those that have answered a roll call. Without force, no plant may count so far.
    pub fn found(&mut self, roll: u64, is_forced: bool) -> Result<(), NotFounded> {
        let present = self.roster.present(roll);
        if is_forced {
            self.roster.found_by_force(&self.node, &present);
            self.overlook_silent_peers();
            return Ok(());
        }
        let silent = self.known_plants().into_iter().filter_map(|known| match known {
            KnownPlant::Writer(id) if present.contains(&id) => None,
            KnownPlant::Writer(id) => Some(self.plant_name(id).map_or_else(|| format!("{id:.12}"), str::to_owned)),
            KnownPlant::Address(address) => Some(address.to_owned()),
        });
        let silent = silent.collect();
        self.roster.found_first(&self.node, silent)
    }

    /// Whether this plant has just been made to count, and has yet to catch up with the others.
    pub fn has_a_new_seat(&self) -> bool {
        self.roster.is_seated()
    }

    pub fn roll(&self, number: u64, plants: &Leavers) -> Roll {
        self.roster.roll(&self.node, number, plants)
    }

    /// Has these plants leave, until one of them joins again. Without force, that takes a majority and a handover.
    pub fn retire(&mut self, plants: &Leavers, is_forced: bool) {
        self.roster.retire(&self.node, plants, is_forced);
    }

    /// Whether they are all retired, and no release reckons with them.
    pub fn have_left(&self, plants: &Leavers) -> bool {
        self.roster.have_left(plants)
    }

    /// Whether the handover of any of them has yet to end.
    pub fn are_leaving(&self, plants: &Leavers) -> bool {
        self.roster.are_leaving(plants)
    }

    /// The other plants that this one was given, has met or has been told of, and that are not revoked or retired.
    pub fn known_plants(&self) -> BTreeSet<KnownPlant<'_>> {
        self.dialler.known_plants(&self.node, &self.roster)
    }

    /// From now on a `--peer` at which nobody has answered is no known plant. It is still dialled.
    pub fn overlook_silent_peers(&mut self) {
        self.dialler.overlook_silent();
    }

    /// How many other plants have left the fleet, and have no replacement.
    pub fn plants_gone(&self) -> usize {
        let own = self.node.host.identity().enrolment().name();
        let names = BTreeSet::from_iter(self.roster.names().filter(|name| *name != own));
        names.difference(&self.other_plants().values().collect()).count()
    }

    /// Whether some known plant has neither greeted this one nor failed to answer yet.
    pub fn is_dialling(&self) -> bool {
        self.dialler.is_dialling(&self.node)
    }

    /// Adds to a reason to wait which plants this one has no link to and has failed to dial, and what can be done.
    pub fn with_dial_trouble(&self, reason: String) -> String {
        self.dialler.with_trouble(&self.node, &self.roster, reason)
    }

    /// Whether this plant has been ready with its present disk.
    pub fn is_established(&self) -> bool {
        self.vouching.is_established(&self.node)
    }

    /// Whether all that this plant's chain builds on, through `tip`, is known to be in other plants' logs too.
    pub fn has_shared_causes(&self, tip: Tip) -> bool {
        self.lone.has_shared_causes(tip)
    }

    /// Tells this to each plant that is linked, now or later.
    pub fn say_of_eras(&mut self, word: bytes::Bytes) {
        self.node.send_to_plants(self.word_of_eras.insert(Message::Eras(word)));
    }

    /// Call this as the plant becomes ready, so that no answer shows it ready and yet to count.
    pub fn advance_roster(&mut self) {
        if self.node.role() != Role::Plant {
            return;
        }
        if self.roster.is_in_talks() || self.swept_ms == self.node.now_ms() {
            self.settle_accounts();
        }
        self.roster.advance(&mut self.node);
    }

    pub(super) fn advance_vouching(&mut self) {
        if self.vouching.forgets(&self.node) {
            for id in self.node.mesh().to_vec() {
                self.close(id, "this plant has lost something from its disk, and must catch up again");
            }
        }
        let links = self.vouching.open_links();
        // An empty plant cannot name a peer that has not answered, and those that hear it must not take it to know none.
        // It learns who is at an address as the link opens, but passes that on only after the hello.
        let is_named = |known: &KnownPlant<'_>| {
            let KnownPlant::Writer(id) = *known else { return false };
            self.node.plants().any(|it| it.peer.id() == id) || self.dialler.address_of(id).is_some()
        };
        let knows_all = !links.is_empty() && (self.is_established() || self.known_plants().iter().all(is_named));
        for id in links {
            let introduction =
                || [Message::Plants(self.dialler.addresses()), Message::Introduced(self.roster.listing())];
            if let Err(reason) = self.vouching.speak(&mut self.node, id, knows_all.then_some(introduction)) {
                self.close(id, reason);
            }
        }
        if !self.roster.has_unsaved_doubt() {
            self.vouching.save_if_due(&mut self.node);
        }
    }
}
