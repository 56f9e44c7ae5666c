//! Whole runtimes, with their threads and disks, joined in memory where a node has TLS and sockets.

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;
use twinlaw_history::Identity;
use twinlaw_runtime::{Channel, Config, LinkId, Network, Options, Runtime, Synced};
use twinlaw_store::RealDisk;

#[derive(Default)]
pub struct Wires {
    /// A node's address is its name.
    nodes: BTreeMap<String, Runtime>,
    /// The far end of each end.
    ends: BTreeMap<(String, LinkId), (String, LinkId)>,
}

struct Port(String, Arc<Mutex<Wires>>);

impl Network for Port {
    fn dial(&self, link: LinkId, address: &str) {
        let Wires { nodes, ends } = &mut *self.1.lock();
        let (near, far) = (&nodes[&self.0], &nodes[address]);
        let theirs = far.new_link();
        ends.insert((self.0.clone(), link), (address.to_owned(), theirs));
        ends.insert((address.to_owned(), theirs), (self.0.clone(), link));
        far.link_up(theirs, near.replica().identity().enrolment().clone(), Default::default());
        near.link_up(link, far.replica().identity().enrolment().clone(), Default::default());
    }

    fn send(&self, link: LinkId, _: Channel, message: Bytes) {
        let wires = self.1.lock();
        if let Some((far, link)) = wires.ends.get(&(self.0.clone(), link)) {
            wires.nodes[far].received(*link, message, Box::new(()));
        }
    }

    fn close(&self, link: LinkId) {
        let mut wires = self.1.lock();
        if let Some(far) = wires.ends.remove(&(self.0.clone(), link)) {
            wires.ends.remove(&far);
            wires.nodes[&far.0].link_down(far.1, "closed".to_owned());
        }
    }
}

pub struct Node {
    pub runtime: Runtime,
    folder: PathBuf,
    wires: Arc<Mutex<Wires>>,
}

impl Node {
    pub fn start(wires: &Arc<Mutex<Wires>>, folder: &Path, identity: Identity) -> Result<Node> {
        let (name, seed) = (identity.enrolment().name().to_owned(), fastrand::u64(..));
        // Cataloguing the earlier history would be counted as the cost of whichever sync was under way.
        let options = Options { catalogue_ahead: false, ..Options::new(&identity, seed) };
        let replica = twinlaw_runtime::open_replica(Arc::new(RealDisk::open(folder)?), identity, seed, options)?;
        let config = Config { start_alone: true, ..Config::default() };
        let runtime = Runtime::start(Arc::new(replica), config, Arc::new(Port(name.clone(), wires.clone())));
        wires.lock().nodes.insert(name, runtime.clone());
        Ok(Node { runtime, folder: folder.to_owned(), wires: wires.clone() })
    }

    pub fn name(&self) -> &str {
        self.runtime.replica().identity().enrolment().name()
    }

    pub fn restart(self) -> Result<Node> {
        let (wires, folder) = (self.wires.clone(), self.folder.clone());
        let identity = self.runtime.replica().identity().clone();
        drop(self);
        Node::start(&wires, &folder, identity)
    }

    pub fn sync(&self, peer: &Node) -> Result<Synced> {
        let (sender, answer) = channel();
        self.runtime.sync(Some(peer.name().to_owned()), Box::new(move |synced| _ = sender.send(synced)));
        Ok(answer.recv()??)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.runtime.stop();
        self.wires.lock().nodes.remove(self.name());
    }
}
