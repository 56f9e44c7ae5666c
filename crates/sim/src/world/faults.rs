//! What can befall a machine. Cuts are the network's, and [`World::disk`] gives the disk's.

use super::node::Task;
use super::{Event, NodeId, World};
use bytes::Bytes;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{NEWEST_SCHEMA, PLAIN_SCHEMA};
use twinlaw_store::MemoryDisk;

impl World {
    fn end_process(&mut self, node: NodeId, killed: bool) {
        if let Some(process) = self.process(node) {
            self.abandon_sockets(process, killed);
        }
        // What a process tidies up as it is dropped must not reach the disk.
        let machine = &mut self.nodes[node.0];
        let as_left = machine.disk.snapshot();
        machine.running = None;
        machine.disk.restore(&as_left);
    }

    /// Ends the process at once. Its connections are reset, and what it wrote stays, synced or not.
    pub fn kill(&mut self, node: NodeId) {
        self.end_process(node, true);
    }

    /// Cuts the power. Peers hear nothing, and unsynced writes are torn, reordered or lost.
    pub fn crash(&mut self, node: NodeId) {
        self.end_process(node, false);
        self.nodes[node.0].doomed_after = None;
        self.disk(node).power_loss();
    }

    /// Cuts the power in the middle of some later job or start, once the disk has done this many more operations.
    pub fn crash_after(&mut self, node: NodeId, operations: u64) {
        self.disk(node).fail_after(operations);
        self.nodes[node.0].doomed_after = Some(self.disk(node).operations() + operations);
    }

    /// Ends the disk's failures and its limit on size, and calls off [`World::crash_after`].
    pub fn heal_disk(&mut self, node: NodeId) {
        self.disk(node).heal();
        self.nodes[node.0].doomed_after = None;
    }

    pub(super) fn fail_if_doomed(&mut self, node: NodeId) {
        if self.nodes[node.0].doomed_after.is_some_and(|last| self.disk(node).operations() > last) {
            self.crash(node);
        }
    }

    /// Cuts the power, and starts the node again.
    pub fn restart(&mut self, node: NodeId) {
        self.crash(node);
        self.start(node).expect("a node starts after a power loss");
    }

    /// Freezes the process and its jobs. Its connections stay open.
    pub fn pause(&mut self, node: NodeId, duration_ms: u64) {
        let Some(process) = self.process(node) else { return };
        let running = self.nodes[node.0].running.as_mut().expect("it has a process");
        running.paused_until_ms = running.paused_until_ms.max(self.now_ms + duration_ms);
        self.schedule(duration_ms, Event::Task(process, Task::Resume));
    }

    /// The next sync that a plant's commit waits for does not return until this time is over, and no later job runs. The core
    /// goes on, and so the plant answers pings.
    pub fn hang_disk(&mut self, plant: NodeId, duration_ms: u64) {
        if let Some(running) = &mut self.nodes[plant.0].running {
            running.hung_until_ms = running.hung_until_ms.max(self.now_ms + duration_ms);
        }
    }

    /// Overloads the node: each job waits up to this much longer, before it runs and after. Its links stay quick.
    pub fn slow_down(&mut self, node: NodeId, by_ms: u64) {
        self.nodes[node.0].slowed_ms = by_ms;
    }

    /// Each sync that a plant's commit waits for takes up to this much longer.
    pub fn slow_syncs(&mut self, node: NodeId, by_ms: u64) {
        self.nodes[node.0].sync_ms = by_ms;
    }

    pub fn is_slowed(&self, node: NodeId) -> bool {
        self.nodes[node.0].slowed_ms > 0
    }

    /// A build that is too old is played by a node to which the patches of one part, if
    /// they come uncompressed, seem to be of the next schema. With no part, it has been upgraded.
    pub fn cannot_read(&mut self, node: NodeId, part: Option<&str>) {
        let start = |schema: u64, part: &str| (schema, part.to_owned()).to_cbor().split_off(1);
        self.nodes[node.0].misreads = part.map(|part| (start(PLAIN_SCHEMA, part), start(NEWEST_SCHEMA + 1, part)));
    }

    pub(super) fn as_read_by(&self, node: NodeId, message: Bytes) -> Bytes {
        let Some((written, read)) = &self.nodes[node.0].misreads else { return message };
        let mut bytes = message.to_vec();
        for (at, _) in message.windows(written.len()).enumerate().filter(|(_, window)| window == written) {
            bytes[at..at + read.len()].copy_from_slice(read);
        }
        bytes.into()
    }

    /// Moves the node's wall clock, either way.
    pub fn jump_clock(&mut self, node: NodeId, by_ms: i64) {
        self.nodes[node.0].skew_ms += by_ms;
    }

    /// An image of the node's disk, as a power loss at this moment would leave it.
    pub fn backup(&self, node: NodeId) -> MemoryDisk {
        let image = self.disk(node).snapshot();
        image.power_loss();
        image
    }

    /// What `twinlaw backup` makes of a running node.
    pub fn run_backup(&self, node: NodeId) -> MemoryDisk {
        let disk = MemoryDisk::new(0);
        self.replica(node).backup(std::sync::Arc::new(disk.clone())).expect("a sound node makes a backup");
        disk
    }

    /// Cuts the power, and replaces the node's data. It keeps its key, and is left down.
    pub fn restore(&mut self, node: NodeId, backup: &MemoryDisk) {
        self.crash(node);
        self.heal_disk(node);
        self.disk(node).restore(backup);
        self.nodes[node.0].is_new = false;
    }

    /// Restores an empty disk.
    pub fn wipe(&mut self, node: NodeId) {
        self.restore(node, &MemoryDisk::new(0));
    }

    /// Adds a node with the same key, peers and data, at an address of its own. It is not started.
    pub fn clone_node(&mut self, node: NodeId) -> NodeId {
        let clone = self.add_machine(self.identity(node).clone());
        self.disk(clone).restore(&self.backup(node));
        self.nodes[clone.0].is_new = self.nodes[node.0].is_new;
        self.config(clone).peers = self.config(node).peers.clone();
        self.config(clone).tuning = self.config(node).tuning;
        self.site(node).inspect(|site| self.place(&[clone], *site));
        self.config(clone).site = self.config(node).site.clone();
        *self.options(clone) = self.options(node).clone();
        self.mount(clone, &self.nodes[node.0].mounts.places.clone());
        self.config(clone).archiving = self.config(node).archiving;
        clone
    }
}
