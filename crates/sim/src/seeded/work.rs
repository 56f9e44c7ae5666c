//! What users do, apart from recording patches and sending orders.

use super::Run;
use super::shape::Action;
use crate::NodeId;
use crate::world::Decrees;
use std::collections::BTreeMap;
use twinlaw_history::{Decree, Formats, WriterId};
use twinlaw_runtime::core::Core;
use twinlaw_runtime::{Code, Contents, WorkList};

const RETURN_MS: u64 = 9_000;

/// Each with its weight.
pub(super) const ACTIONS: &[(usize, Action)] = &[
    (14, ("work: record", Run::record)),
    (2, ("work: record a result", Run::record_a_result)),
    (1, ("work: record again", Run::record_again)),
    (4, ("work: record again at another disk", Run::record_at_another_disk)),
    (3, ("work: load a log", Run::load_log)),
    (14, ("work: order", Run::order)),
    (2, ("work: order again", Run::order_again)),
    (2, ("work: release against a failure", Run::race_release)),
    (7, ("work: sync with a plant", Run::sync_with_plant)),
    (1, ("work: all sync at once", Run::change_shift)),
    (3, ("work: sync with any node", Run::sync_with_any)),
    (2, ("work: change a work list", Run::change_work_list)),
    (5, ("work: read", Run::read)),
    (2, ("work: ask for the status", Run::ask_status)),
    (1, ("work: back up", Run::back_up)),
    (1, ("work: carry a file", Run::carry_file)),
    (1, ("work: import an invalid file", Run::import_forgery)),
    (1, ("work: recall a gauge", Run::recall)),
    (1, ("work: recall a lot", Run::recall_a_lot)),
    (1, ("work: more than a batch takes", Run::overflow)),
    (1, ("work: decree", Run::decree)),
    (1, ("work: clear a suffix", Run::clear_suffix)),
    (4, super::followers::FOLLOW),
    (1, super::stamps::STAMP),
    (1, super::stamps::WITHDRAW),
];

#[derive(Default)]
pub(super) struct Work {
    pub calls: Vec<super::patches::Batch>,
    pub measurements: Vec<(String, twinlaw_history::EntryId)>,
    pub logs: BTreeMap<NodeId, super::loads::Log>,
    pub orders: Vec<serde_json::Value>,
    pub unanswered: std::collections::BTreeMap<NodeId, super::orders::Unanswered>,
    pub followers: Vec<crate::check::feed::Follower>,
    pub people: Vec<crate::check::stamps::Person>,
    decrees: Decrees,
    /// The root has sealed the decree that finalises the fleet.
    is_finalised: bool,
}

/// A new part comes into work after this many actions.
const ACTIONS_PER_PART: usize = 15;

impl Run {
    pub(super) fn draw_part(&mut self) -> String {
        let first = if self.one_in(10) { 0 } else { self.progress / ACTIONS_PER_PART };
        format!("P{}", first + self.rng.usize(..self.shape.parts))
    }

    /// Unless it is the tablet's first, a list seldom changes between everything and some parts.
    pub(super) fn draw_work_list(&mut self, tablet: NodeId, is_first: bool) {
        let was_whole = *self.world.replica(tablet).work_list() == WorkList::All;
        let whole = if is_first { self.one_in(4) } else { was_whole != self.one_in(6) };
        let all = 0..self.shape.parts + self.shape.actions / ACTIONS_PER_PART;
        let parts = all.filter(|_| !self.one_in(3)).map(|index| format!("P{index}")).collect();
        let can_be_whole = self.world.replica(tablet).store().snapshot().succeeded_at().is_none();
        let list = if whole && can_be_whole { WorkList::All } else { WorkList::Parts(parts) };
        tracing::info!("{tablet} follows {list:?}");
        if let Err(error) = self.world.set_work_list(tablet, list) {
            self.check.check_error(tablet, &error, &[]);
        }
    }

    /// Adds these to the list of a tablet that is awake.
    pub(super) fn follow_too(&mut self, tablet: NodeId, parts: impl IntoIterator<Item = String>) -> Option<()> {
        let WorkList::Parts(followed) = &*self.world.replica(tablet).work_list() else { return Some(()) };
        let list = WorkList::Parts(followed.iter().cloned().chain(parts).collect());
        self.world.set_work_list(tablet, list).inspect_err(|error| self.check.check_error(tablet, error, &[])).ok()
    }

    fn change_work_list(&mut self) -> Option<()> {
        self.awake(self.tablets.clone()).map(|tablet| self.draw_work_list(tablet, false))
    }

    pub(super) fn sync(&mut self, node: NodeId, peer: NodeId) {
        tracing::info!(ms = self.world.now_ms(), "{node} syncs with {peer}");
        // The peer may refer it to another plant.
        let expect = |plant: &NodeId| Some((*plant, self.check.expect_of_sync(&self.world, node, *plant)?));
        let mut expected: BTreeMap<_, _> = self.plants.iter().filter_map(expect).collect();
        let pending = self.world.begin_sync(node, peer);
        self.when(node, pending, move |run, answer| {
            tracing::info!(ms = run.world.now_ms(), "{node} synced with {peer}: {answer:?}");
            match answer {
                Ok(synced) => {
                    let has_answered = |plant: &NodeId| run.world.identity(*plant).enrolment().name() == synced.peer;
                    let mate = run.plants.iter().copied().find(|it| has_answered(it) && !run.check.has_clone(*it));
                    let plant = if has_answered(&peer) { Some(peer) } else { mate };
                    run.check.tally.add("syncs that ended level", 1);
                    run.check.tally.add("syncs that were referred", (plant != Some(peer)).into());
                    let expected = plant.and_then(|plant| expected.remove(&plant));
                    expected.into_iter().for_each(|expected| run.check.on_synced(&run.world, expected));
                }
                Err(error) => run.check.check_error(node, &error, &[Code::Stopping, Code::Unreachable, Code::Deferred]),
            }
        });
    }

    fn sync_with_plant(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.pick(&self.plants.clone())?);
        self.sync(tablet, plant);
        Some(())
    }

    fn change_shift(&mut self) -> Option<()> {
        let plant = self.pick(&self.plants.clone())?;
        for tablet in self.tablets.clone() {
            let delay_ms = self.rng.u64(..=self.world.timing.latency_ms);
            self.later(delay_ms, move |run| run.sync_if_awake(tablet, plant));
        }
        Some(())
    }

    pub(super) fn sync_if_awake(&mut self, tablet: NodeId, plant: NodeId) {
        self.awake([tablet]).into_iter().for_each(|tablet| self.sync(tablet, plant));
    }

    fn sync_with_any(&mut self) -> Option<()> {
        let node = if self.one_in(6) { self.awake(self.plants.clone())? } else { self.awake(self.tablets.clone())? };
        let peer = if self.one_in(4) { self.any_node() } else { self.pick(&self.tablets.clone())? };
        (peer != node).then(|| self.sync(node, peer))
    }

    fn read(&mut self) -> Option<()> {
        let (node, part) = (self.awake(self.world.nodes())?, self.draw_part());
        self.check.read_earlier(&self.world, node, self.rng.usize(..));
        self.check.read_latest(&self.world, node, &part);
        self.check.check_history_hash(&self.world, node);
        Some(())
    }

    fn ask_status(&mut self) -> Option<()> {
        let tablet = self.awake(self.tablets.clone())?;
        let (saved, pending) = (self.check.saved_at(tablet).to_vec(), self.world.begin(tablet, Core::status));
        self.when(tablet, pending, move |run, answer| match answer {
            Ok(status) => run.check.check_unsent(tablet, &saved, &status),
            Err(error) => run.check.check_error(tablet, &error, &[Code::Stopping]),
        });
        Some(())
    }

    fn back_up(&mut self) -> Option<()> {
        let node = self.awake(self.world.nodes()).filter(|node| self.is_sound(*node))?;
        self.check.check_backup(&self.world, node);
        Some(())
    }

    /// A carrier gives a restored tablet its own shift back, and the tablet is then backed up.
    pub(super) fn back_up_a_returned_shift(&mut self) -> Option<()> {
        let tablet = self.awake(self.tablets.clone()).filter(|it| self.is_sound(*it))?;
        let carrier = self.awake(Vec::from_iter(self.tablets.iter().copied().filter(|it| *it != tablet)))?;
        let plant = self.awake(self.plants.clone())?;
        self.world.follow(carrier, &["shared"]).ok()?;
        self.order_as_is(
            plant,
            serde_json::json!({"steps": [{"kind": "hold", "part": "shared", "ref": "H", "text": "wait"}]}),
        );
        self.finish_calls(1);
        self.converge();
        // So that the shift stays with the carrier.
        self.plants.clone().into_iter().for_each(|plant| self.cut_off(plant, &[tablet, carrier], RETURN_MS));
        // It takes no lanes from a carrier that follows only one of its parts, so the shift will be only on its shelf.
        self.world.follow(tablet, &["shared", "own"]).ok()?;
        self.look_at_all();
        let (put_back, failure) = (self.take_image(tablet), self.failure("returned"));
        self.record_new(tablet, vec![failure], Vec::new());
        self.sync(tablet, carrier);
        self.run_for(RETURN_MS / 3);
        put_back(self);
        self.run_for(RETURN_MS / 3);
        self.sync(tablet, carrier);
        self.run_for(RETURN_MS / 3 - 1);
        self.is_sound(tablet).then(|| self.check.check_backup(&self.world, tablet))
    }

    fn import(&mut self, file: &[u8]) -> Option<()> {
        self.awake(self.world.nodes()).map(|node| self.import_at(node, file))
    }

    pub(super) fn import_at(&mut self, node: NodeId, file: &[u8]) {
        tracing::info!("{node} imports a file");
        let pending = self.world.begin_import(node, file);
        self.when(node, pending, move |run, answer| {
            answer.err().inspect(|error| run.check.check_error(node, error, &[Code::Stopping, Code::Deferred]));
        });
    }

    pub(super) fn write_file(&mut self, node: NodeId, contents: &Contents) -> Option<Vec<u8>> {
        let (node, mut file) = (self.awake([node])?, Vec::new());
        tracing::info!("{node} writes a file");
        let written = self.world.directly(node, |world| {
            world.fetching(node, |replica| {
                file.clear();
                twinlaw_runtime::write_suffix(replica, contents, &mut file)
            })
        });
        self.look_at(node);
        let size_bytes = written.inspect_err(|error| self.check.check_error(node, error, &[])).ok()?;
        (size_bytes > 0).then_some(file)
    }

    fn carry_file(&mut self) -> Option<()> {
        let node = self.awake(self.world.nodes())?;
        let file = self.write_file(node, &Contents::Everything)?;
        self.import(&file)
    }

    /// The root finalises the fleet, or revokes a key that no node has, which only gives its chain something to carry.
    fn decree(&mut self) -> Option<()> {
        let writer = WriterId(std::array::from_fn(|_| self.rng.u8(..)));
        let file = if !self.work.is_finalised && self.rng.bool() {
            self.check.tally.add("seeds that are finalised midway", 1);
            self.finalise()
        } else {
            self.seal_decree(Decree::Revoke { writer, last: None })
        };
        self.import(&file)
    }

    /// Each node gets the decree as it first starts, as in a fleet that `twinlaw init` has made.
    pub(super) fn finalise_from_the_start(&mut self) {
        self.check.tally.add("seeds that start finalised", 1);
        let file = self.finalise();
        self.world.nodes().for_each(|node| self.import_at(node, &file));
    }

    fn finalise(&mut self) -> Vec<u8> {
        self.work.is_finalised = true;
        self.seal_decree(Formats::FINALISED.decree())
    }

    /// Returns the root's whole chain, as a file.
    pub(super) fn seal_decree(&mut self, decree: Decree) -> Vec<u8> {
        self.work.decrees.seal(self.world.root(), decree)
    }
}
