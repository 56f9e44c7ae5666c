//! The processes of one host's nodes, and their addresses.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::process::{Launch, Process};
use super::{Share, cores};
use crate::workload::Node;

#[derive(Default)]
pub struct Nodes {
    running: Mutex<BTreeMap<Node, Process>>,
    /// The pauses that no sample has counted yet.
    paused_us: Mutex<BTreeMap<Node, u64>>,
}

impl Nodes {
    /// The node must be running on this host.
    pub fn with<T>(&self, node: Node, look: impl FnOnce(&Process) -> T) -> T {
        look(self.running.lock().get(&node).unwrap_or_else(|| panic!("{node} is not running on this host")))
    }

    /// `None` while the node is down.
    pub fn rss_anon_bytes(&self, node: Node) -> Option<u64> {
        self.running.lock().get(&node)?.rss_anon_bytes()
    }

    /// `None` while the node is down.
    pub fn pid(&self, node: Node) -> Option<u32> {
        self.running.lock().get(&node).map(Process::pid)
    }

    pub fn add_paused_us(&self, node: Node, paused_us: u64) {
        *self.paused_us.lock().entry(node).or_default() += paused_us;
    }

    pub fn take_paused_us(&self, node: Node) -> u64 {
        self.paused_us.lock().remove(&node).unwrap_or(0)
    }

    pub fn check_alive(&self) -> Result<()> {
        self.running.lock().values().try_for_each(Process::check_alive)
    }

    /// Ends a node with SIGKILL, and says how to start it again.
    pub fn kill(&self, node: Node) -> Launch {
        self.take(node).launch
    }

    /// The node no longer counts as running, so it may end. It is killed when the result is dropped.
    pub fn take(&self, node: Node) -> Process {
        self.running.lock().remove(&node).expect("the node is running")
    }

    pub fn stop(&self) {
        self.running.lock().clear();
    }
}

impl Share {
    /// Where tablets and other plants reach a plant.
    pub fn plant_address(&self, plant: u32) -> String {
        if let Some(wires) = &self.wires {
            return wires.door(plant);
        }
        match self.plan.first_port {
            Some(first) => format!("{}:{}", self.plan.host_of_plant(plant).name, u32::from(first) + plant),
            None => self.nodes.with(Node::Plant(plant), |p| p.launch.listen.clone()).expect("a plant listens"),
        }
    }

    /// Call it from the main thread only, since a node dies with the thread that started it.
    pub(super) async fn start_node(&self, mut launch: Launch) -> Result<()> {
        let node = launch.node;
        if self.wires.is_some() && launch.listen.is_some() {
            // Peers know only its door, and the port that it had may have been taken since.
            launch.listen = Some("127.0.0.1:0".into());
        }
        let spawned = |pid| self.wires.iter().for_each(|wires| wires.expect(node, pid, None));
        let process = Process::start_and_tell(launch, spawned).await?;
        self.nodes.running.lock().insert(node, process);
        self.expect_call(node);
        Ok(())
    }

    pub(super) async fn await_running(&self, node: Node) -> Result<()> {
        self.poll_until(format!("{node} runs"), || async { Ok(self.nodes.running.lock().contains_key(&node)) }).await
    }

    /// Makes it quick for a door to tell that it is this node which calls.
    pub(super) fn expect_call(&self, node: Node) {
        if let Some(wires) = &self.wires {
            self.nodes.with(node, |process| wires.expect(node, process.pid(), process.launch.listen.as_deref()));
        }
    }

    pub(super) async fn start_nodes(&self) -> Result<()> {
        // One after another, since a plant's address may be known only once it listens.
        for &plant in &self.host.plants {
            let mut launch = self.launch(Node::Plant(plant));
            let interface = if self.plan.is_one_host() || self.host.name.starts_with("127.") {
                self.host.name.as_str()
            } else {
                "0.0.0.0"
            };
            let port = self.plan.first_port.map_or(0, |first| u32::from(first) + plant);
            launch.listen = Some(format!("{interface}:{port}"));
            launch.advertise =
                (self.plan.first_port.is_some() || self.wires.is_some()).then(|| self.plant_address(plant));
            launch.cores = self.plant_cores.get(plant as usize).cloned().unwrap_or_default();
            launch.peers = self.first_peers(plant).map(|peer| self.plant_address(peer)).collect();
            launch.options = super::ageing::archive_options(self)?;
            if self.plan.has_several_sites() {
                launch.options.extend(["--site".into(), self.plan.site(plant).into()]);
            }
            if plant == 0 && self.plan.rig.hang_s.is_some() {
                launch.environment = super::hang::environment(self)?;
            }
            launch.start_alone = self.is_copied && plant == 0;
            self.start_node(launch).await?;
        }
        let start_tablet = |&tablet: &u32| {
            let mut launch = self.launch(Node::Tablet(tablet));
            if self.plan.shape.tricklers().contains(&tablet) {
                launch.peers.push(self.plant_address(self.workload.home(tablet)));
            }
            self.start_node(launch)
        };
        stream::iter(&self.host.tablets).map(start_tablet).buffer_unordered(2 * cores()).try_collect().await
    }

    /// Founds the fleet at plant 0, which must be running on this host.
    pub(super) async fn found_fleet(&self) -> Result<()> {
        let is_founded = self.api(Node::Plant(0)).found(self.is_copied).await?;
        if is_founded || self.is_copied || self.start_unix_ms().is_some() {
            return Ok(());
        }
        // An earlier release founds a fleet by one start with `--start-alone`, which a copy has had already.
        self.start_node(Launch { start_alone: true, ..self.nodes.kill(Node::Plant(0)) }).await
    }

    /// A plant learns all others from any one. It is given two, so that it finds its way back with either gone.
    fn first_peers(&self, plant: u32) -> impl Iterator<Item = u32> {
        let known = if self.plan.first_port.is_some() { self.plan.shape.plants } else { plant };
        (0..known).filter(move |&peer| peer != plant).take(2)
    }

    fn launch(&self, node: Node) -> Launch {
        Launch {
            node,
            binary: self.plan.rig.upgrade_from.as_ref().unwrap_or(&self.binary).clone(),
            data: self.data.join(node.to_string()),
            log: self.data.join(format!("{node}.log")),
            listen: None,
            advertise: None,
            peers: Vec::new(),
            options: Vec::new(),
            environment: Vec::new(),
            start_alone: false,
            cores: Vec::new(),
            patience: self.patience(),
        }
    }
}
