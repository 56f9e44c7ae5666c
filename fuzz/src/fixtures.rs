//! One small fleet with a little of everything in its history. It is the same in every process.

use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};
use twinlaw_history::*;
use twinlaw_runtime::{Admit, Contents, LaneRequest, Options, Replica, Roles, TickInput, WaitingOrder, WorkList};
use twinlaw_store::{MemoryDisk, Source, Spool};

pub const NOW_MS: i64 = 1_800_000_000_000;
pub const PARTS: [&str; 2] = ["P", "A"];

pub static ROOT: LazyLock<Identity> = LazyLock::new(|| Identity::found(SecretKey::from_seed([1; 32])));
pub static PLANTS: LazyLock<[Identity; 2]> = LazyLock::new(|| [2, 3].map(|seed| enrol(seed, Role::Plant)));
/// No node has its packs.
pub static LOST_PLANT: LazyLock<Identity> = LazyLock::new(|| enrol(6, Role::Plant));
pub static TABLETS: LazyLock<[Identity; 2]> = LazyLock::new(|| [4, 5].map(|seed| enrol(seed, Role::Tablet)));

fn enrol(seed: u8, role: Role) -> Identity {
    ROOT.enrol_with_secret(SecretKey::from_seed([seed; 32]), &format!("{role}-{seed}"), role).unwrap()
}

pub fn writers() -> [&'static Identity; 5] {
    [&PLANTS[0], &PLANTS[1], &TABLETS[0], &TABLETS[1], &ROOT]
}

/// With thresholds so low that small inputs reach checkpoints, merges and spilled spools.
pub fn open(disk: &MemoryDisk, identity: &Identity) -> Option<Arc<Replica>> {
    let mut options = Options::new(identity, 1);
    (options.store.checkpoint_bytes, options.store.large_suffix_bytes) = (2 << 10, 4 << 10);
    options.store.inline_suffix_bytes = 0;
    let replica = twinlaw_runtime::open_replica(Arc::new(disk.clone()), identity.clone(), 1, options).ok()?;
    replica.set_ready(true);
    Some(Arc::new(replica))
}

pub fn empty(identity: &Identity) -> Arc<Replica> {
    open(&MemoryDisk::new(1), identity).unwrap()
}

pub fn spool(replica: &Replica, suffix: &[u8]) -> Spool {
    let mut spool = replica.store().spool();
    spool.append(suffix).unwrap();
    spool
}

pub fn admit(replica: &Replica, spool: Spool) -> Option<()> {
    let suffix = replica.store().verify(spool, Source::Peer).ok()?;
    matches!(replica.admit(&[suffix.into()]).unwrap().outcomes[0], Admit::Admitted { .. } | Admit::Known).then_some(())
}

pub fn everything(replica: &Arc<Replica>) -> Vec<u8> {
    let mut suffix = Vec::new();
    twinlaw_runtime::write_suffix(replica, &Contents::Everything, &mut suffix).unwrap();
    suffix
}

pub fn lanes(replica: &Replica) -> Spool {
    let lanes = PARTS.map(|part| LaneRequest { part: part.into(), ..LaneRequest::default() });
    replica.excerpt(&replica.store().snapshot(), &lanes).unwrap().spool
}

pub fn maintain(replica: &Replica) {
    while replica.store().needs_maintenance() && replica.store().maintain().is_ok() {}
}

pub fn patches() -> Vec<String> {
    let photo = json!({ "name": "a.png", "type": "image/png", "base64": "AAEC" });
    let patches = [
        json!({ "kind": "measure", "characteristic": "bore", "value": "10.20", "unit": "mm", "gauge": "G", "sample": 2 }),
        json!({ "kind": "measure", "characteristic": "face", "verdict": "pass", "at": "2027-01-02T03:04:05.678+01:00" }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "+10", "lower": "-9.9", "upper": "10.1" }),
        json!({ "kind": "flag", "code": "burr", "text": "é\n", "ref": "F-1", "severity": "minor", "by": "ann" }),
        json!({ "kind": "note", "text": "see", "attachment": photo, "source": "a.csv:2" }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "10", "gauge": "G", "at": "unknown" }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "10", "at": "after-rework" }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "10", "gauge": "H", "further": "gauge" }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "10", "fields": { "operation": 20, "lot": "é" } }),
        json!({ "kind": "measure", "characteristic": "bore", "value": "10.1", "sample": "max", "further": "value" }),
        json!({ "kind": "tag", "tag": "rush" }),
        json!({ "kind": "untag", "tag": "rush" }),
        json!({ "kind": "count", "counter": "n", "delta": -3 }),
        json!({ "kind": "correct", "target": "0".repeat(64), "text": "typo", "value": "10.0" }),
    ];
    patches.map(|patch| about("P", patch).to_string() + "\n").into()
}

pub fn orders() -> Vec<String> {
    let plan = json!([
        { "characteristic": "bore", "nominal": "10", "lower": "9.9", "upper": "10.1", "unit": "mm", "demands": { "operation": "60" } },
        { "characteristic": "face", "requirement": "no burrs", "required": false, "fields": { "zone": "B4" } },
    ]);
    let steps = [
        json!({ "kind": "revise", "revision": "A", "characteristics": plan, "demands": { "part_number": "PN-1" } }),
        json!({ "kind": "hold", "ref": "H-1", "text": "wait", "fields": { "heat": "H-9" } }),
        json!({ "kind": "lift", "hold": "H-1" }),
        json!({ "kind": "dispose", "finding": "F-1", "verdict": "rework", "text": "deburr" }),
        json!({ "kind": "void", "gauge": "G", "text": "dropped" }),
        json!({ "kind": "release", "certificate": "C-1" }),
        json!({ "kind": "install", "assembly": "A" }),
        json!({ "kind": "remove", "assembly": "A", "expect": Basis::default().to_string() }),
    ];
    let order = |(key, step)| json!({ "key": format!("k{key}"), "by": "quality", "steps": [about("P", step)] });
    let recalls = ["recall", "end-recall"].map(
        |kind| json!({ "key": kind, "by": "quality", "steps": [{ "kind": kind, "gauge": "G", "text": "drifted" }] }),
    );
    steps.into_iter().enumerate().map(order).chain(recalls).map(|order| order.to_string()).collect()
}

fn about(part: &str, mut fields: Value) -> Value {
    fields["part"] = part.into();
    fields
}

pub fn tick(plant: &Replica, orders: &[String], extras: Vec<Item>) {
    let orders = orders.iter().map(|order| WaitingOrder::parse(order.as_bytes(), "api").unwrap()).collect();
    plant.as_plant().tick(TickInput { orders, extras, now_ms: NOW_MS, ..TickInput::default() }).unwrap();
}

/// The disks of the first plant and the first tablet, after they have worked together. The plant has an index and a
/// deferred suffix, and the tablet has a work list and a journal.
pub static DISKS: LazyLock<[MemoryDisk; 2]> = LazyLock::new(|| {
    let disks = [MemoryDisk::new(1), MemoryDisk::new(2)];
    let (plant, tablet) = (open(&disks[0], &PLANTS[0]).unwrap(), open(&disks[1], &TABLETS[0]).unwrap());
    let (orders, patches) = (orders(), patches().concat());
    let decrees = seal_suffix(&ROOT, None, [Item::Decree(Decree::Schema(1))], false).unwrap();
    plant.admit(&[plant.store().verify_packs(&decrees, Source::Peer).unwrap().into()]).unwrap();
    tick(&plant, &orders[..2], vec![Item::Keepers(twinlaw_history::Keepers::new(vec![PLANTS[1].id()]))]);
    tablet.as_tablet().set_work_list(WorkList::Parts(PARTS.map(String::from).into())).unwrap();
    admit(&tablet, lanes(&plant)).unwrap();
    tablet.as_tablet().record(patches.as_bytes(), Some("first"), NOW_MS).unwrap();
    admit(&plant, spool(&plant, &everything(&tablet))).unwrap();
    maintain(&plant);
    let (writer, snapshot) = (TABLETS[0].id(), plant.store().snapshot());
    let witness = Witness::Suffix { writer, tip: snapshot.tips(writer)[0], at_ms: NOW_MS };
    tick(&plant, &orders[2..], vec![Item::Witness(witness)]);
    let after_a_gap = seal_suffix(&TABLETS[0], Some(Tip { number: SealNumber(7), id: SealId([7; 32]) }), [], false);
    plant.store().shelf().put(&[&plant.store().verify_packs(&after_a_gap.unwrap(), Source::Peer).unwrap()]).unwrap();
    admit(&tablet, lanes(&plant)).unwrap();
    maintain(&tablet);
    tablet.set_note("a note", Some(b"its value")).unwrap();
    for key in ["second", "third"] {
        tablet.as_tablet().record(patches.as_bytes(), Some(key), NOW_MS).unwrap();
    }
    disks
});

/// A copy of the first plant, as [`DISKS`] left it.
pub fn plant() -> Arc<Replica> {
    open(&DISKS[0].snapshot(), &PLANTS[0]).unwrap()
}

pub fn tablet() -> Arc<Replica> {
    open(&DISKS[1].snapshot(), &TABLETS[0]).unwrap()
}

/// Every item of every pack in a node's log.
pub fn items(replica: &Replica) -> Vec<Item> {
    let packs = replica.store().snapshot().scan().map(|pack| Pack::parse(pack.unwrap().1, ROOT.fleet()).unwrap());
    packs.flat_map(|pack| pack.items().unwrap()).collect()
}
