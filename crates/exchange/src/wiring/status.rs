//! Gathers the status from the parts.

use crate::held::HeldStatus;
use crate::{Exchange, PeerStatus, Status};
use twinlaw_history::{Role, WriterId};

const PEERS_MAX: usize = 1_000;

impl Exchange {
    /// A peer that is not connected, with what it lacks if both it and this node are plants.
    fn absent_peer(&self, writer: Option<WriterId>) -> PeerStatus {
        let enrolment = writer.and_then(|writer| self.node.view.enrolment(writer));
        let plant = writer.filter(|writer| self.arrears.is_some() && self.plant_name(*writer).is_some());
        let name = writer.and_then(|writer| self.plant_name(writer)).or(enrolment.as_ref().map(|it| it.name()));
        let mut peer = PeerStatus {
            name: name.map(str::to_owned),
            role: plant.map(|_| Role::Plant).or(enrolment.as_ref().map(|it| it.role())),
            ..PeerStatus::default()
        };
        if let Some(lack) = plant.filter(|plant| !self.is_gone(*plant)).map(|plant| self.lack_of(plant)) {
            let since_ms = lack.map(|lack| self.node.now.wall_ms - lack.age_ms as i64);
            peer.set_behind(since_ms, Some(lack.map_or(0, |lack| lack.entries)), self.node.now.wall_ms);
        }
        peer
    }

    /// Why the disk did not take history that a peer has, while this node still lacks that.
    pub fn unsaved_history(&self) -> Option<&crate::Deferral> {
        self.rests.lack_of_packs(self.node.now.steady_ms)
    }

    /// Whether a plant has any of that.
    pub fn lags_for_its_disk(&self) -> bool {
        self.rests.lag_behind_plants(self.node.now.steady_ms).is_some()
    }

    /// The time now, and when this node started.
    pub fn wall_times_ms(&self) -> (i64, i64) {
        (self.node.now.wall_ms, self.wall_ms_at(self.started_ms))
    }

    fn wall_ms_at(&self, steady_ms: u64) -> i64 {
        self.node.now.wall_ms - (self.node.now.steady_ms - steady_ms) as i64
    }

    fn peer_statuses(&self) -> Vec<PeerStatus> {
        let now_ms = self.node.now.steady_ms;
        let mut links: Vec<_> = self.node.links.iter().filter(|(_, link)| link.greeted).collect();
        links.sort_by_key(|(_, link)| (link.peer.role(), link.peer.name()));
        let lacks_packs = self.node.role == Role::Tablet && self.node.is_whole() && self.unsaved_history().is_some();
        let linked = links.iter().take(PEERS_MAX).map(|(id, link)| {
            let mut peer = self.absent_peer(Some(link.peer.id()));
            if !link.peer_whole {
                let since_ms = link.unserved.since_ms().map(|since_ms| self.wall_ms_at(since_ms));
                peer.set_behind(since_ms, None, self.node.now.wall_ms);
            }
            PeerStatus {
                name: Some(link.peer.name().to_owned()),
                role: Some(link.peer.role()),
                address: link.address.clone().or_else(|| link.ends.remote_ip.clone()),
                connected: true,
                level: link.opening.level_sent
                    && !link.is_stale
                    && link.lack().is_none()
                    && !(lacks_packs || self.follower.has_failed_on(**id))
                    && link.is_responsive(now_ms)
                    && (link.mesh || link.peer_ready)
                    && peer.behind_since_ms.is_none(),
                round_trip_ms: link.pulse.round_trip_ms(),
                silent_ms: Some(now_ms - link.pulse.heard_ms()),
                problem: (link.unfit.map(|cause| cause.to_string()))
                    .or_else(|| link.lack().as_ref().or(link.opening.problem.as_ref()).map(ToString::to_string)),
                ..peer
            }
        });
        let answers =
            |writer: WriterId| writer == self.node.me || links.iter().any(|(_, link)| link.peer.id() == writer);
        let silent = self.dialler.targets().filter(|(_, writer, _)| !writer.is_some_and(answers));
        let silent = silent.map(|(address, writer, error)| PeerStatus {
            address: Some(address.clone()),
            problem: error.cloned(),
            ..self.absent_peer(writer)
        });
        let is_dialled = |plant: WriterId| self.dialler.targets().any(|(_, writer, _)| writer == Some(plant));
        let undialled = self.other_plants().keys().copied().filter(|plant| !answers(*plant) && !is_dialled(*plant));
        linked.chain(silent).chain(undialled.map(|plant| self.absent_peer(Some(plant)))).collect()
    }

    /// Ticks do not wait for a plant that is out of reach, but an operator should see what it lacks.
    fn spreading(&self) -> usize {
        let is_in_reach = |plant: &WriterId| {
            self.plants().any(|it| it.enrolment.id() == *plant && it.responsive && it.unfit.is_none())
        };
        let lacks = self.other_plants().keys().filter(|it| !is_in_reach(it)).filter_map(|it| self.lack_of(*it));
        lacks.map(|lack| lack.suffixes as usize).fold(self.spread.holders().len(), usize::max)
    }

    pub fn status(&self) -> Status {
        let HeldStatus { deferred, stranded, adopted, adopted_parts, shelved } =
            self.held.held_status(&self.node, &self.roster);
        Status {
            protocol: crate::message::PROTOCOL_VERSION,
            peers: self.peer_statuses(),
            refusals: self.refusals.status(),
            refusals_total: self.refusals.total,
            deferred,
            stranded,
            adopted,
            adopted_parts,
            shelved,
            queued: self.fetch.wants.len(),
            spreading: self.spreading(),
            catch_up: self.catch_ups.status(),
            at_plant: self.carrier.saved(),
            at_two_plants: self.carrier.safe(self.node.me).max(),
            delivered: self.carrier.delivered().clone(),
            problem: self.carrier.problem().map(ToString::to_string),
        }
    }
}
