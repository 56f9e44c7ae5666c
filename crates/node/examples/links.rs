//! Measures links on loopback, with both ends on one thread: handshakes, memory, small messages and bulk.
//!
//! `cargo run --release -p twinlaw-node --example links`

use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use twinlaw_history::{Enrolment, Identity, Role, SecretKey};
use twinlaw_node::transport::{Events, Transport};
use twinlaw_runtime::{Channel, Ends, LinkId, Network};

const LINKS: u64 = 400;

/// Adds a permit for each link that comes up and each message.
struct Counter(AtomicU64, Arc<Semaphore>);

impl Events for Counter {
    fn new_link(&self) -> LinkId {
        LinkId(self.0.fetch_add(1, Ordering::Relaxed))
    }

    fn link_up(&self, _: LinkId, _: Enrolment, _: Ends) {
        self.1.add_permits(1);
    }

    fn received(&self, _: LinkId, _: Bytes, _: Box<dyn Send>) {
        self.1.add_permits(1);
    }

    fn receiving(&self, _: LinkId) {}

    fn link_down(&self, _: LinkId, reason: String) {
        panic!("a link went down: {reason}");
    }
}

fn memory_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse().ok())
        .unwrap_or(0)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (root, events) = (Identity::found(SecretKey::from_seed([0; 32])), Arc::new(Semaphore::new(0)));
    let start = |role: Role, listener| {
        let identity = root.enrol_with_secret(SecretKey::from_seed([role as u8; 32]), "node", role);
        let (transport, driver) = Transport::new(&identity.expect("a valid name"));
        tokio::spawn(driver.run(Counter(0.into(), events.clone()), listener));
        transport
    };
    let await_events = async |count| events.acquire_many(count).await.expect("never closed").forget();
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let (_plant, tablet) = (start(Role::Plant, Some(listener)), start(Role::Tablet, None));

    for (what, links) in [("the first link", 0..1), ("each further link", 1..LINKS)] {
        let (started, before_kib, count) = (Instant::now(), memory_kib(), links.end - links.start);
        for link in links {
            tablet.dial(LinkId(link), &address);
            await_events(2).await;
        }
        println!("{what}: {:.0?}, {} KiB", started.elapsed() / count as u32, (memory_kib() - before_kib) / count);
    }
    for (bytes, together, rounds) in [(300, 1, 20_000), (300, 20, 20_000), (256 << 10, 16, 250)] {
        let (started, message) = (Instant::now(), Bytes::from(vec![7; bytes]));
        for _ in 0..rounds {
            (0..together).for_each(|_| tablet.send(LinkId(0), Channel::Bulk, message.clone()));
            await_events(together).await;
        }
        let each = started.elapsed() / (together * rounds);
        println!(
            "{bytes} B, {together} at a time: {each:.1?} each, {:.0} MB/s",
            bytes as f64 / each.as_secs_f64() / 1e6
        );
    }
    Ok(())
}
