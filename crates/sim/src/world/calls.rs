//! What a user can ask of a node.

use super::{NodeId, PATIENCE_MS, World};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use twinlaw_runtime::Roles;
use twinlaw_runtime::core::Core;
use twinlaw_runtime::{
    Adoption, At, Code, Error, Imported, Load, Loaded, Mode, OrderAnswer, RawFile, Recorded, Reply, Result, Status,
    Synced, WaitingOrder, WorkList,
};
use twinlaw_store::Spool;

/// A call that may not have been answered yet.
pub struct Pending<T>(Receiver<Result<T>>);

fn down() -> Error {
    Error::new(Code::Stopping, "the node is down; the request may or may not have taken effect")
}

impl<T> Pending<T> {
    /// Takes the answer, if it has come.
    pub fn poll(&self) -> Option<Result<T>> {
        match self.0.try_recv() {
            Ok(answer) => Some(answer),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => Some(Err(down())),
        }
    }
}

impl World {
    /// Any call on the node's core.
    pub fn begin<T: Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&mut Core, Reply<T>) + Send + 'static,
    ) -> Pending<T> {
        let (sender, receiver) = channel();
        if let Some(process) = self.process(node) {
            self.input(process, |core| call(core, Box::new(move |answer| _ = sender.send(answer))));
        }
        Pending(receiver)
    }

    /// What `twinlaw found` does.
    pub fn found(&mut self, plant: NodeId, is_forced: bool) -> Result<twinlaw_runtime::Founded> {
        let pending = self.begin(plant, move |core, reply| core.found(is_forced, reply));
        self.wait(pending)
    }

    /// What `GET /v1/photo` does at a plant, but for its last try with any peer.
    pub fn photo(&mut self, plant: NodeId, id: twinlaw_history::PhotoId) -> Result<bytes::Bytes> {
        let pending = self.begin(plant, move |core, reply| core.find_photo(id, reply));
        let found = self.replica(plant).stored_photo(id).transpose().or(self.wait(pending).transpose());
        found.unwrap_or_else(|| self.fetching(plant, |it| it.photo(id)))
    }

    /// Runs until the answer comes.
    pub fn wait<T>(&mut self, pending: Pending<T>) -> Result<T> {
        let mut answer = None;
        let answered = self.run_until(PATIENCE_MS, |_| {
            answer = pending.poll();
            answer.is_some()
        });
        answer.filter(|_| answered).expect("every call is answered")
    }

    /// Does what the threaded runtime does on its caller's thread, and then lets the core see it.
    pub(crate) fn directly<T>(&mut self, node: NodeId, call: impl FnOnce(&World) -> Result<T>) -> Result<T> {
        self.process(node).ok_or_else(down)?;
        let answer = call(self);
        self.advance_at(node, self.now_ms);
        self.fail_if_doomed(node);
        answer
    }

    pub fn record(&mut self, tablet: NodeId, json_lines: &str) -> Result<Recorded> {
        self.record_with_key(tablet, json_lines, None)
    }

    pub fn record_with_key(&mut self, tablet: NodeId, json_lines: &str, key: Option<&str>) -> Result<Recorded> {
        self.directly(tablet, |world| {
            world.replica(tablet).as_tablet().record(json_lines.as_bytes(), key, world.wall_ms(tablet))
        })
    }

    pub fn load(&mut self, tablet: NodeId, name: &str, text: &str, mode: Mode) -> Result<Loaded> {
        let alone = |_: &str| Err(std::io::ErrorKind::NotFound.into());
        let file = RawFile { name, bytes: text.as_bytes(), options: &Default::default(), beside: &alone };
        let load = Load { mode, ..Load::default() };
        self.directly(tablet, |world| world.replica(tablet).as_tablet().load_file(&file, &load, world.wall_ms(tablet)))
    }

    pub fn follow(&mut self, tablet: NodeId, parts: &[&str]) -> Result<()> {
        self.set_work_list(tablet, WorkList::Parts(parts.iter().map(|part| (*part).to_owned()).collect()))
    }

    pub fn set_work_list(&mut self, tablet: NodeId, list: WorkList) -> Result<()> {
        self.directly(tablet, |world| world.replica(tablet).follow(list))
    }

    pub fn begin_order(&mut self, plant: NodeId, json: &str) -> Pending<OrderAnswer> {
        let order = WaitingOrder::parse(json.as_bytes(), "simulator");
        self.begin(plant, |core, reply| match order {
            Ok(order) => core.order(order, reply),
            Err(error) => reply(Err(error)),
        })
    }

    pub fn order(&mut self, plant: NodeId, json: &str) -> Result<OrderAnswer> {
        let pending = self.begin_order(plant, json);
        self.wait(pending)
    }

    pub fn begin_sync(&mut self, node: NodeId, peer: NodeId) -> Pending<Synced> {
        let address = self.address(peer);
        self.begin(node, |core, reply| core.sync(Some(address), reply))
    }

    pub fn sync(&mut self, node: NodeId, peer: NodeId) -> Result<Synced> {
        let pending = self.begin_sync(node, peer);
        self.wait(pending)
    }

    /// Stages a file's bytes at a node.
    pub fn spool(&mut self, node: NodeId, suffix: &[u8]) -> Result<Spool> {
        self.directly(node, |world| {
            let mut spool = world.replica(node).store().spool();
            Ok(spool.append(suffix).map(|()| spool)?)
        })
    }

    pub fn begin_import(&mut self, node: NodeId, suffix: &[u8]) -> Pending<Imported> {
        let spool = self.spool(node, suffix);
        self.begin(node, |core, reply| match spool {
            Ok(spool) => core.import(spool, reply),
            Err(error) => reply(Err(error)),
        })
    }

    pub fn import(&mut self, node: NodeId, suffix: &[u8]) -> Result<Imported> {
        let pending = self.begin_import(node, suffix);
        self.wait(pending)
    }

    pub fn adopt(&mut self, plant: NodeId, adoption: Adoption) -> Result<Imported> {
        let pending = self.begin(plant, |core, reply| core.adopt(adoption, reply));
        self.wait(pending)
    }

    pub fn status(&mut self, node: NodeId) -> Result<Status> {
        let pending = self.begin(node, Core::status);
        self.wait(pending)
    }

    /// A part's latest reading. [`World::replica`] has the other reads.
    pub fn read(&self, node: NodeId, part: &str) -> Result<serde_json::Value> {
        self.process(node).ok_or_else(down)?;
        Ok(serde_json::from_slice(&self.fetching(node, |it| it.reading(part, &At::Latest))?)
            .expect("a reading is JSON"))
    }

    /// The status of each part that a plant lists.
    pub fn statuses(&self, plant: NodeId, filter: &twinlaw_runtime::Filter) -> BTreeMap<String, twinlaw_laws::Status> {
        let page =
            |next: Option<&str>| self.fetching(plant, |it| it.parts(filter, next, 64)).expect("a healthy plant lists");
        let pages = std::iter::successors(Some(page(None)), |last| last.next.as_deref().map(|next| page(Some(next))));
        pages.flat_map(|page| page.parts).map(|listed| (listed.part, listed.status)).collect()
    }
}
