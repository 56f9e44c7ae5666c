//! History as it is admitted: bytes from anyone, and whatever a writer with a real key chooses to sign.

use crate::fixtures::*;
use crate::pieces;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use twinlaw_audit::{Dossier, Fault};
use twinlaw_history::cbor::Codec;
use twinlaw_history::*;
use twinlaw_laws::testing::{History, Site};
use twinlaw_runtime::folder::suffix_file::{FirstLine, holding};
use twinlaw_runtime::{At, ExportRequest, Replica};
use twinlaw_store::{MemoryDisk, Source};

/// A suffix file. Nothing here signs, so no entry may be admitted that the fixtures' writers did not write.
pub fn file(input: &[u8]) -> Option<()> {
    static WRITTEN: LazyLock<Vec<Item>> = LazyLock::new(|| items(&plant()));
    let suffix = &input[FirstLine::of(input)?.size_bytes..];
    let admitted = [&PLANTS[1], &TABLETS[1]].map(|identity| {
        let node = empty(identity);
        // As a node's own, a pack is decoded whatever its signature.
        let _ = node.store().verify(spool(&node, suffix), Source::Own);
        admit(&node, spool(&node, suffix))?;
        let is_written = |run: &Run| WRITTEN.iter().filter_map(Item::run).any(|real| real.last() == run.last());
        assert!(items(&node).iter().filter_map(Item::run).all(is_written), "a forged run was admitted");
        Some(())
    });
    admitted[0].or(admitted[1])
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let (plant, mut whole) = (plant(), Vec::new());
    for pack in plant.store().snapshot().scan() {
        Pack::parse(pack.unwrap().1, ROOT.fleet()).unwrap().append_to(&mut whole);
    }
    let lanes = lanes(&plant).read(0, usize::MAX).unwrap();
    [&whole[..], &lanes, &crate::exports::uncompressed(&lanes)].map(holding).into()
}

/// The kinds of piece. A tag's high four bits choose the writer.
const RUN: u8 = 0;
/// A run whose parents are replaced by its lane's heads, so that it outlives a change to an earlier run.
const RUN_ON_HEADS: u8 = 1;
const PLAN: u8 = 2;
const WITNESS: u8 = 3;
const KEEPERS: u8 = 4;
const DECREE: u8 = 5;
const ADOPTED: u8 = 6;
/// Seals the items so far and admits them. The body is the previous tip, if it is not to be the writer's latest.
const SEAL: u8 = 7;

fn item(node: &Replica, writer: WriterId, kind: u8, body: &[u8]) -> Option<Item> {
    let run = |bytes: &[u8]| Run::parse(writer, bytes.to_vec().into()).ok();
    Some(match kind {
        RUN => Item::Run(run(body)?),
        RUN_ON_HEADS => {
            let run = run(body)?;
            let parents = node.locator(run.part()).unwrap().into_iter().max().into_iter().collect();
            Item::Run(crate::values::rebuilt(&run, &Header { parents, ..run.header().clone() }).finish().ok()?)
        }
        PLAN => Item::Plan(body.to_vec().into()),
        WITNESS => Item::Witness(Codec::from_cbor(body).ok()?),
        KEEPERS => Item::Keepers(Codec::from_cbor(body).ok()?),
        DECREE => Item::Decree(Codec::from_cbor(body).ok()?),
        ADOPTED => {
            let (proof, bytes): (_, bytes::Bytes) = Codec::from_cbor(body).ok()?;
            Item::Foreign { run: run(&bytes)?, proof }
        }
        _ => return None,
    })
}

fn admitted(input: &[u8], disk: &MemoryDisk) -> Arc<Replica> {
    let (node, mut waiting) = (open(disk, &PLANTS[0]).unwrap(), Vec::new());
    for (tag, body) in pieces::split(input) {
        let writer = writers()[usize::from(tag >> 4) % 5];
        if tag & 15 != SEAL {
            waiting.extend(item(&node, writer.id(), tag & 15, body));
            continue;
        }
        let previous = Tip::from_cbor(body).ok().or(node.store().snapshot().tips(writer.id()).pop());
        if let Ok(packs) = seal_suffix(writer, previous, std::mem::take(&mut waiting), false)
            && let Ok(suffix) = node.store().verify_packs(&packs, Source::Peer)
        {
            node.admit(&[suffix.into()]).unwrap();
            maintain(&node);
        }
    }
    node
}

/// Signs whatever the input says. What a plant admits of it must read the same after a restart and in an export, and
/// must not keep the plant from taking orders. A receipt may be false, since admission does not judge it.
pub fn history(input: &[u8]) -> Option<()> {
    let disk = MemoryDisk::new(1);
    let node = admitted(input, &disk);
    let parts: Vec<_> = items(&node).iter().filter_map(Item::run).map(|run| run.part().to_owned()).collect();
    let readings = |node: &Replica| -> BTreeMap<_, _> {
        parts.iter().map(|part| (part, node.reading(part, &At::Latest).unwrap())).collect()
    };
    let (before, restarted) = (readings(&node), open(&disk.snapshot(), &PLANTS[0]).unwrap());
    assert!(readings(&restarted) == before && restarted.entries() == node.entries(), "a restart changed the history");
    let report = node.verify(&mut |_| {}).unwrap();
    assert_eq!(report.fault_count, 0, "{report:?}");
    for (part, reading) in &before {
        check_export(&node, part, reading);
        let release = serde_json::json!({ "key": part, "by": "x", "steps": [{ "kind": "release", "part": part }] });
        if twinlaw_laws::Order::parse(release.to_string().as_bytes()).is_ok() {
            tick(&restarted, &[release.to_string()], Vec::new());
        }
    }
    (!parts.is_empty()).then_some(())
}

fn check_export(node: &Arc<Replica>, part: &str, reading: &[u8]) {
    node.deep_reading(part, &At::Latest).unwrap();
    crate::text::check_part(node, part);
    let request = ExportRequest {
        part: part.into(),
        at: At::Latest,
        photos: true,
        as_held: true,
        known_at: None,
        now_ms: NOW_MS,
    };
    match Dossier::open(node.export(&request).unwrap().into(), Some(ROOT.fleet())) {
        Ok(dossier) => assert!(crate::exports::explain(&dossier) == reading, "an export reads differently"),
        Err(Fault::FalseReceipt { .. }) => {}
        Err(fault) => panic!("a node's own export is refused: {fault}"),
    }
}

pub fn history_seeds() -> Vec<Vec<u8>> {
    let tag = |id, kind| (writers().iter().position(|writer| writer.id() == id).unwrap() as u8) << 4 | kind;
    let seed = |seed: u64| {
        let ids = |writers: &[Identity; 2]| writers.each_ref().map(Identity::id);
        let actions = if seed < 24 { 4 + seed as usize / 2 } else { 60 };
        let History { whole: mut history, sites, .. } =
            History::random_by(seed, actions, &ids(&PLANTS), &ids(&TABLETS));
        // Two lives of a tablet save one keyed call.
        for life in (0..2).filter(|_| seed % 4 < 2) {
            // The patches have fields, which a tablet of an earlier release could not write.
            let mut tablet = Site::new(sites[2].writer);
            tablet.learn(&sites[2]);
            tablet.generation = life;
            tablet.record_call(&patches().concat(), Some([7; 8]));
            tablet.log.into_iter().skip(sites[2].log.len()).for_each(|run| history.admit(run));
        }
        let (plant, root) = (PLANTS[1].id(), ROOT.id());
        let (writer, loose_runs) = (TABLETS[0].id(), history.log.iter().map(|run| run.last().id).take(3).collect());
        let revoke = match seed % 2 {
            0 => Decree::Revoke { writer, last: None },
            _ => Decree::RevokeBeyond { writer, trusted: Trusted { loose_runs, ..Trusted::default() } },
        };
        let witness = Witness::Suffix {
            writer: TABLETS[0].id(),
            tip: Tip { number: SealNumber(1), id: SealId([1; 32]) },
            at_ms: 1,
        };
        let mut pieces = vec![(tag(root, DECREE), revoke.to_cbor()), (tag(root, SEAL), Vec::new())];
        pieces.truncate(if seed.is_multiple_of(3) { 2 } else { 0 });
        pieces.extend(history.plans.values().map(|plan| (tag(plant, PLAN), plan.to_cbor())));
        pieces.extend([(tag(plant, KEEPERS), vec![root].to_cbor()), (tag(plant, WITNESS), witness.to_cbor())]);
        pieces.push((tag(plant, SEAL), Vec::new()));
        for runs in history.log.chunk_by(|a, b| a.writer() == b.writer()) {
            let kind = if seed.is_multiple_of(2) { RUN } else { RUN_ON_HEADS };
            pieces.extend(runs.iter().map(|run| (tag(run.writer(), kind), run.bytes().to_vec())));
            pieces.push((tag(runs[0].writer(), SEAL), Vec::new()));
        }
        pieces::join(pieces)
    };
    // It takes the longer ones to have recalls and reworks.
    (0..36).map(seed).collect()
}

#[test]
fn a_plant_admits_recalls_and_keyed_calls_from_the_seeds() {
    let admit = |seed: &Vec<u8>| items(&admitted(seed, &MemoryDisk::new(1)));
    let runs = Vec::from_iter(history_seeds().iter().flat_map(admit).filter_map(Item::into_run));
    assert!(runs.iter().any(|run| run.part() == twinlaw_laws::RECALLS));
    assert!(runs.iter().any(|run| twinlaw_laws::place_in_call(run).is_some()));
}
