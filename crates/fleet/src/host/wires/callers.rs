//! Which node is at the other end of a loopback connection.
//!
//! Every caller has the same address, and says nothing of itself outside TLS. So the kernel is asked for the inode of
//! the caller's socket, which is then looked for among the open files of this run's own nodes.

use std::collections::{HashMap, VecDeque};
use std::fs;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::workload::Node;

#[derive(Default)]
pub struct Callers {
    /// Each node with its process, the likeliest caller first.
    nodes: Mutex<VecDeque<(Node, u32)>>,
    /// Sockets that earlier searches came across, so that a burst of calls costs one search.
    owners: Mutex<HashMap<u32, Node>>,
}

impl Callers {
    pub fn expect(&self, node: Node, pid: u32) {
        let mut nodes = self.nodes.lock();
        nodes.retain(|(other, _)| *other != node);
        nodes.push_front((node, pid));
    }

    pub fn identify(&self, from: SocketAddr, to: SocketAddr) -> Result<Node> {
        let inode = inode(from, to)?;
        let mut owners = self.owners.lock();
        let mut nodes = self.nodes.lock().clone().into_iter();
        while !owners.contains_key(&inode) {
            let (node, pid) = nodes.next().context("the caller is no node of this run, or has hung up")?;
            owners.extend(sockets(pid).map(|inode| (inode, node)));
        }
        Ok(owners[&inode])
    }
}

fn sockets(pid: u32) -> impl Iterator<Item = u32> {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    files.filter_map(|file| {
        fs::read_link(file.path()).ok()?.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

/// One exact question, as `sock_diag(7)` lays it out. `/proc/net/tcp` would list every socket of the machine.
#[cfg(target_os = "linux")]
fn inode(from: SocketAddr, to: SocketAddr) -> Result<u32> {
    use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with};
    const REQUEST_BYTES: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const AF_INET_TCP: [u8; 4] = [2, 6, 0, 0];
    const INODE_AT: usize = 84;

    let (SocketAddr::V4(from), SocketAddr::V4(to)) = (from, to) else { anyhow::bail!("doors take IPv4 only") };
    let header = [&REQUEST_BYTES.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &NLM_F_REQUEST.to_ne_bytes()];
    let (sequence, any_state, padding, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 12], [0; 4], [0xff; 8]);
    let ports = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    let addresses = [&from.ip().octets()[..], &padding, &to.ip().octets(), &padding].concat();
    let request =
        [&header.concat()[..], &sequence, &AF_INET_TCP, &any_state, &ports, &addresses, &any_interface, &no_cookie];
    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG))?;
    send(&kernel, &request.concat(), SendFlags::empty())?;
    let mut answer = [0; 512];
    recv(&kernel, &mut answer[..], RecvFlags::empty())?;
    let inode = u32::from_ne_bytes(answer[INODE_AT..INODE_AT + 4].try_into()?);
    anyhow::ensure!(answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && inode != 0, "the kernel has no such socket");
    Ok(inode)
}

#[cfg(not(target_os = "linux"))]
fn inode(_: SocketAddr, _: SocketAddr) -> Result<u32> {
    anyhow::bail!("only Linux says whose a socket is")
}

/// Fails on a system that cannot tell who calls, where no node could ever reach another.
pub fn try_out() -> Result<()> {
    let door = std::net::TcpListener::bind("127.0.0.1:0")?;
    let (call, callers) = (std::net::TcpStream::connect(door.local_addr()?)?, Callers::default());
    callers.expect(Node::Plant(0), std::process::id());
    let caller = callers.identify(call.local_addr()?, call.peer_addr()?);
    caller.map(drop).context("sites, link rates and faults cannot be imitated on this system")
}
