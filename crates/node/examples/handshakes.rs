//! Measures how long a running plant's other work waits while many tablets make their handshakes at once.
//!
//! `cargo run --release -p twinlaw-node --example handshakes -- FLEET_FOLDER PLANT_FOLDER`
//!
//! It enrols a few tablets in that fleet. `/health` shows the wait for the network's thread, which ticks share.

use bytes::Bytes;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use twinlaw_history::{Enrolment, Role, SecretKey};
use twinlaw_node::Running;
use twinlaw_node::transport::{Events, Transport};
use twinlaw_runtime::folder::{FleetFolder, random_bytes};
use twinlaw_runtime::{Ends, LinkId, Network};

const TABLETS: u64 = 6;
const LINKS_EACH: u64 = 100;
const PROBING_TIME: Duration = Duration::from_secs(1);

struct Ups(Arc<Semaphore>);

impl Events for Ups {
    fn new_link(&self) -> LinkId {
        unreachable!("these tablets do not listen")
    }

    fn link_up(&self, _: LinkId, _: Enrolment, _: Ends) {
        self.0.add_permits(1);
    }

    fn received(&self, _: LinkId, _: Bytes, _: Box<dyn Send>) {}

    fn receiving(&self, _: LinkId) {}

    fn link_down(&self, _: LinkId, reason: String) {
        panic!("a link went down: {reason}");
    }
}

/// Sends one request after another, and says how long the answers took.
fn probe(api: TcpStream, request: impl Fn() -> String) -> std::io::Result<String> {
    let (mut api, began, mut waits) = (BufReader::new(api), Instant::now(), Vec::new());
    while began.elapsed() < PROBING_TIME {
        let asked = Instant::now();
        api.get_mut().write_all(request().as_bytes())?;
        let head = api.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect::<Vec<_>>();
        assert!(head[0].contains("200"), "{head:?}");
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        api.read_exact(&mut vec![0; length.unwrap_or(0)])?;
        waits.push(asked.elapsed());
        std::thread::sleep(Duration::from_millis(1));
    }
    waits.sort();
    Ok(format!("median {:.1?}, longest {:.1?}", waits[waits.len() / 2], waits[waits.len() - 1]))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folders: Vec<_> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [fleet, plant] = &folders[..] else { return Err("name the fleet's folder and the plant's".into()) };
    let (fleet, running) = (FleetFolder::open(fleet)?, Running::find(plant)?.ok_or("the plant is not running")?);
    let (token, scratch) = (std::fs::read_to_string(plant.join("api-token"))?, tempfile::tempdir()?);
    let (ups, mut tablets) = (Arc::new(Semaphore::new(0)), Vec::new());
    for _ in 0..TABLETS {
        let (name, key) = (format!("storm-{}", fastrand::u64(..)), SecretKey::from_seed(random_bytes()));
        let folder = fleet.enrol_node(&scratch.path().join(&name), key, &name, Role::Tablet)?;
        let (transport, driver) = Transport::new(&folder.identity()?);
        tokio::spawn(driver.run(Ups(ups.clone()), None));
        tablets.push(transport);
    }
    let order = move || {
        let (token, key) = (token.trim(), fastrand::u64(..));
        let step = format!(r#"{{"kind":"hold","part":"{key}","ref":"H","text":"wait"}}"#);
        let body = format!(r#"{{"key":"{key}","by":"probe","steps":[{step}]}}"#);
        format!(
            "POST /v1/orders HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    let (for_health, for_orders) = (TcpStream::connect(running.api)?, TcpStream::connect(running.api)?);
    let health = std::thread::spawn(|| probe(for_health, || "GET /health HTTP/1.1\r\n\r\n".to_owned()));
    let orders = std::thread::spawn(|| probe(for_orders, order));

    tokio::time::sleep(PROBING_TIME / 10).await;
    let (address, began) = (running.listen.ok_or("the plant does not listen")?.to_string(), Instant::now());
    tablets.iter().for_each(|tablet| (0..LINKS_EACH).for_each(|link| tablet.dial(LinkId(link), &address)));
    ups.acquire_many((TABLETS * LINKS_EACH) as u32).await?.forget();
    println!("{} handshakes: {:.0?}", TABLETS * LINKS_EACH, began.elapsed());
    for (what, probe) in [("/health", health), ("orders", orders)] {
        println!("{what}: {}", probe.join().expect("a probe is answered")?);
    }
    Ok(())
}
