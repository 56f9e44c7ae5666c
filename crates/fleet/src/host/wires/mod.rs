//! Distance, link rates and splits between nodes that are all on this machine.
//!
//! Each plant advertises a *door*: a port of this process, which passes every connection on to the plant. The nodes
//! are the ordinary program on ordinary sockets. A door asks the kernel which node has called, and then carries the
//! bytes each way as the link between those two would.

mod callers;
mod pipe;

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener as Door};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

use self::callers::Callers;
use self::pipe::{Cap, Route};
use super::clock::{Clock, NEVER_US};
use crate::days::SLOW_SITE_MBIT_S;
use crate::plan::Plan;
use crate::rig::{Rig, SLOW_LINE_MBIT_S, span_us};
use crate::workload::{Node, Workload};

const PLANTS_A_THREAD: usize = 6;
/// Connections that wait at a door. In a storm every tablet calls at once.
const BACKLOG: i32 = 4_096;

pub struct Wires {
    doors: Vec<SocketAddr>,
    network: Arc<Network>,
    /// Its own threads, so that bytes in flight and the timing of requests do not wait for each other.
    threads: Option<Runtime>,
}

struct Network {
    rig: Rig,
    places: BTreeMap<Node, Place>,
    /// The rough day's slow site, with its links out and in.
    slow_site: Option<(u32, [Arc<Cap>; 2])>,
    /// Plant 0's line to the other plants while that is slow, out and in.
    slow_line: [Arc<Cap>; 2],
    callers: Callers,
    /// Where each plant really listens.
    plants: Mutex<BTreeMap<u32, String>>,
    clock: Arc<OnceLock<Clock>>,
}

struct Place {
    site: u32,
    /// When the node is destroyed.
    doom_us: Option<i64>,
    up: Arc<Cap>,
    down: Arc<Cap>,
}

impl Wires {
    pub fn lay(plan: &Plan, workload: &Workload) -> Result<Wires> {
        callers::try_out()?;
        let (rig, plants) = (plan.rig.clone(), plan.shape.plants);
        let place = |node: Node| {
            let (plant, mbit_s) = match node {
                Node::Plant(plant) => (plant, rig.caps_mbit_s().0),
                Node::Tablet(tablet) => (workload.home(tablet), rig.caps_mbit_s().1),
            };
            let doom_us = plan.shape.doom_us(plant).filter(|_| node == Node::Plant(plant));
            (node, Place { site: rig.site(plant, plants), doom_us, up: Cap::new(mbit_s), down: Cap::new(mbit_s) })
        };
        let places = plan.hosts[0].nodes().map(place).collect();
        let slow_site = plan.rough().map(|rough| rig.site(rough.at_slow_site[0], plants));
        let network = Arc::new(Network {
            slow_site: slow_site.map(|site| (site, [SLOW_SITE_MBIT_S; 2].map(Cap::new))),
            slow_line: [SLOW_LINE_MBIT_S; 2].map(Cap::new),
            rig,
            places,
            callers: Callers::default(),
            plants: Mutex::default(),
            clock: Arc::default(),
        });
        let count = (plants as usize).div_ceil(PLANTS_A_THREAD).min(super::cores());
        let threads = Builder::new_multi_thread().worker_threads(count).thread_name("wires").enable_all().build()?;
        let mut doors = Vec::new();
        for plant in 0..plants {
            let door = Door::bind("127.0.0.1:0").context("cannot listen for a plant")?;
            rustix::net::listen(&door, BACKLOG)?;
            door.set_nonblocking(true)?;
            doors.push(door.local_addr()?);
            let _inside = threads.enter();
            threads.spawn(network.clone().attend(TcpListener::from_std(door)?, plant));
        }
        Ok(Wires { doors, network, threads: Some(threads) })
    }

    pub fn door(&self, plant: u32) -> String {
        self.doors[plant as usize].to_string()
    }

    /// Says that a node is running, and is about to call. `listen` is a plant's real address.
    pub fn expect(&self, node: Node, pid: u32, listen: Option<&str>) {
        self.network.callers.expect(node, pid);
        if let (Node::Plant(plant), Some(listen)) = (node, listen) {
            self.network.plants.lock().insert(plant, listen.into());
        }
    }

    /// Faults are timed by this clock.
    pub fn start(&self, clock: Clock) {
        self.network.clock.get_or_init(|| clock);
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Network {
    async fn attend(self: Arc<Self>, door: TcpListener, plant: u32) {
        loop {
            match door.accept().await {
                // The nodes see a connection that fails, and report it as they would any other.
                Ok((caller, _)) => drop(tokio::spawn(self.clone().carry(caller, plant))),
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
    }

    async fn carry(self: Arc<Self>, caller: TcpStream, plant: u32) -> Result<()> {
        let (network, from, to) = (self.clone(), caller.peer_addr()?, caller.local_addr()?);
        let node = tokio::task::spawn_blocking(move || network.callers.identify(from, to)).await??;
        let (out, back) = (self.route(node, Node::Plant(plant)), self.route(Node::Plant(plant), node));
        // TCP's own handshake, which loopback has already answered.
        out.cross().await;
        back.cross().await;
        let address = self.plants.lock().get(&plant).cloned().context("the plant has not started")?;
        let called = TcpStream::connect(address).await?;
        Ok(pipe::join(caller, called, out, back).await?)
    }

    fn route(&self, from: Node, to: Node) -> Route {
        let (sender, receiver, rig) = (&self.places[&from], &self.places[&to], &self.rig);
        let split = span_us(&rig.split_s).filter(|_| rig.is_split_off(sender.site) != rig.is_split_off(receiver.site));
        // A machine without power does not close its connections, so its peers hear nothing until it is back.
        let dark = span_us(&rig.kill_s).filter(|_| [from, to].contains(&Node::Plant(0)));
        let ended = sender.doom_us.or(receiver.doom_us).map(|doom_us| (doom_us, NEVER_US));
        let between_sites = self.slow_site.as_ref().and_then(|(site, [out, inward])| {
            match (sender.site == *site, receiver.site == *site) {
                (true, false) => Some(out.clone()),
                (false, true) => Some(inward.clone()),
                _ => None,
            }
        });
        let slow_line = match (from, to) {
            (Node::Plant(0), Node::Plant(_)) => Some(self.slow_line[0].clone()),
            (Node::Plant(_), Node::Plant(0)) => Some(self.slow_line[1].clone()),
            _ => None,
        };
        Route {
            slow_line: slow_line.zip(span_us(&rig.slow_line_s)),
            between_sites,
            up: sender.up.clone(),
            delay: Duration::from_micros(rig.round_trip_ms(sender.site, receiver.site) * 500),
            down: receiver.down.clone(),
            outages_us: split.into_iter().chain(dark).chain(ended).collect(),
            clock: self.clock.clone(),
        }
    }
}
