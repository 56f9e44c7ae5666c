//! The stories behind the valid vectors.

use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::*;

pub const PART: &str = "PN-48213/SN-0012345";
const ASSEMBLY: &str = "PN-90000/SN-0000007";

pub fn measure(characteristic: &str, value: &str) -> Value {
    json!({"kind": "measure", "characteristic": characteristic, "value": value, "unit": "mm", "gauge": "G-3", "by": "inspector-7"})
}

pub fn note(text: &str) -> Value {
    json!({"kind": "note", "text": text})
}

pub fn release(part: &str) -> Value {
    json!({"kind": "release", "part": part, "certificate": "CoC-881"})
}

fn revise(revision: &str, upper: &str) -> Value {
    json!({"kind": "revise", "part": PART, "revision": revision, "characteristics": [
        {"characteristic": "C17", "nominal": "12.700", "lower": "12.690", "upper": upper, "unit": "mm"},
        {"characteristic": "C18", "lower": "-0.5", "upper": "0.500", "unit": "mm"},
        {"characteristic": "finish", "requirement": "no burrs", "required": false},
    ]})
}

fn dispose(finding: &str, verdict: &str) -> Value {
    json!({"kind": "dispose", "part": PART, "finding": finding, "verdict": verdict})
}

/// A part with a plan that all nodes know, and passing measurements that the north plant holds.
pub fn measured() -> World {
    let mut world = World::new();
    world.order(NORTH, "plan-a", &[revise("A", "12.710")]);
    [SOUTH, ANA, BO].into_iter().for_each(|node| world.pass(NORTH, node));
    world.record(ANA, PART, &[measure("C17", "12.7010"), measure("C17", "12.710")]);
    world.record(ANA, PART, &[measure("C18", "-0.120")]);
    world.pass(ANA, NORTH);
    world
}

/// The second tablet is still offline, with a failure.
fn released() -> World {
    let mut world = measured();
    world.record(BO, PART, &[measure("C17", "12.7420")]);
    world.order(NORTH, "ship-1", &[release(PART)]);
    world
}

/// A failure that was measured offline reaches the plant after the release.
pub fn escaped() -> World {
    let mut world = released();
    world.pass(BO, NORTH);
    world
}

/// A tablet goes on writing after its last trusted seal, and a successor root enrols another.
pub fn revoked() -> World {
    let mut world = measured();
    let last = world.nodes[ANA].tip;
    world.record(ANA, PART, &[measure("C18", "0.001")]);
    world.pass(ANA, NORTH);
    world.seal("root", vec![Item::Decree(Decree::Schema(1))], true);
    world.revoke(ANA, last);
    world.enrol("root", "root-2", Role::Root);
    world.enrol("root-2", "tablet-3", Role::Tablet);
    world.seal("root-2", vec![Item::Decree(Decree::Revoke { writer: world.identity(BO).id(), last: None })], false);
    world.record("tablet-3", PART, &[note("new tablet")]);
    world.pass("tablet-3", NORTH);
    world.order(NORTH, "hold-1", &[json!({"kind": "hold", "part": PART, "ref": "H-12", "text": "tablet lost"})]);
    world
}

/// A tablet is restored twice with its run still open, so it seals a prefix and a twin of that run, on a forked chain.
/// Its last run has a parent in the middle of the longest.
pub fn restored() -> World {
    let mut world = World::new();
    let count =
        |delta: i64| json!({"kind": "count", "counter": "cycles", "delta": delta, "at": "2027-01-01T06:00:00Z"});
    let backup = world.nodes[ANA].clone();
    for patches in [&[count(1), count(2), count(4)][..], &[count(1), count(8)], &[count(1), count(2)]] {
        *world.node(ANA) = backup.clone();
        world.record(ANA, PART, patches);
        world.pass(ANA, NORTH);
    }
    world.node(ANA).nonce = [99; 8];
    world.record(ANA, PART, &[count(16)]);
    world.pass(ANA, NORTH);
    world
}

fn reworked() -> World {
    let mut world = measured();
    let finding = world.record(ANA, PART, &[measure("C17", "12.6899")]);
    world.pass(ANA, NORTH);
    let rejected = world.judge(NORTH, "ship-early", &[release(PART)]);
    world.commit(NORTH, rejected);
    world.order(NORTH, "mrb-1", &[dispose(&finding, "rework")]);
    world.pass(NORTH, ANA);
    world.record(ANA, PART, &[measure("C17", "12.690")]);
    world.pass(ANA, NORTH);
    world.order(NORTH, "ship-1", &[release(PART)]);
    world
}

/// Two plants revise the part differently, both take one retried hold, and one joins the heads.
fn contested() -> World {
    let mut world = measured();
    let hold = json!({"kind": "hold", "part": PART, "ref": "H-12", "text": "gauge G-3 out of calibration"});
    for (plant, key, upper) in [(NORTH, "plan-b", "12.705"), (SOUTH, "plan-c", "12.720")] {
        world.order(plant, key, &[revise(&key[5..].to_uppercase(), upper)]);
        world.order(plant, "hold-1", std::slice::from_ref(&hold));
    }
    world.pass(SOUTH, NORTH);
    world.join(NORTH, PART);
    world
}

/// Two clones of a running plant take one order at different times. It is read at their common submission.
fn twin_receipts(swapped: bool) -> Vec<u8> {
    let mut world = measured();
    let original = world.nodes[NORTH].clone();
    for _ in 0..2 {
        *world.node(NORTH) = original.clone();
        world.order(NORTH, "ship-1", &[release(PART)]);
        world.pass(NORTH, SOUTH);
    }
    world.draft(SOUTH, &[PART]).with(|draft| {
        draft.claim.basis = draft.runs[3].0.entries().take(1).map(|(position, _)| position).collect();
        draft.runs[3..].rotate_left(swapped.into());
    })
}

fn scrapped() -> World {
    let mut world = measured();
    world.record(BO, PART, &[json!({"kind": "flag", "code": "crack", "text": "at the root", "ref": "NCR-4"})]);
    [NORTH, SOUTH].into_iter().for_each(|plant| world.pass(BO, plant));
    world.order(NORTH, "mrb-1", &[dispose("NCR-4", "use-as-is")]);
    world.order(SOUTH, "mrb-2", &[dispose("NCR-4", "scrap")]);
    world.pass(SOUTH, NORTH);
    world
}

fn voided() -> World {
    let mut world = released();
    world.order(NORTH, "recall", &[json!({"kind": "void", "part": PART, "gauge": "G-3", "text": "drifted"})]);
    world
}

fn assembled() -> World {
    let mut world = released();
    let plan = json!({"kind": "revise", "part": ASSEMBLY, "revision": "A", "characteristics": []});
    world.order(NORTH, "build-7", &[plan, json!({"kind": "install", "part": PART, "assembly": ASSEMBLY})]);
    world.order(NORTH, "ship-7", &[release(ASSEMBLY)]);
    world
}

/// Text and numbers on which implementations tend to differ.
fn awkward(part: &str) -> World {
    let mut world = World::new();
    // These sort one way in UTF-8 and the other in UTF-16, and the last two are equal only when normalised.
    let names = ["\u{fb33}", "\u{1f600}", "\"\\/\u{7f}\u{1b}[2J\n\t\u{2028}", "\u{e9}", "e\u{301}"];
    let mut patches: Vec<_> = names.iter().map(|name| json!({"kind": "tag", "tag": name})).collect();
    patches.extend(names.iter().map(|name| measure(name, "0.50")));
    let huge = ["0.5", "-0.000", "99999999999999999999999999999999999999", &format!("-0.{}1", "0".repeat(63))];
    patches.extend(huge.iter().map(|value| measure(names[0], value)));
    patches.extend(vec![json!({"kind": "count", "counter": names[1], "delta": (1_i64 << 53) - 1}); 3]);
    let photo = json!({"name": "../crack.png", "type": "image/png", "base64": "bm90IHJlYWxseSBhIHBob3Rv"});
    patches.push(json!({"kind": "flag", "code": names[2], "text": names[2], "attachment": photo, "at": "1969-12-31T23:59:59.999Z"}));
    patches.push(json!({"kind": "measure", "characteristic": "visual", "verdict": "fail", "sample": "2"}));
    let failed = world.record(ANA, part, &patches);
    world.pass(ANA, BO);
    let correct = json!({"kind": "correct", "target": failed, "verdict": "pass", "text": "wrong button"});
    let untag = |tag| json!({"kind": "untag", "tag": tag});
    world.record(BO, part, &[untag(names[0]), untag(names[1]), correct]);
    world.record(ANA, part, &[json!({"kind": "tag", "tag": names[0]})]);
    world.pass(BO, ANA);
    world
}

pub fn all() -> Vec<(&'static str, Vec<u8>)> {
    let plain = |world: World| world.draft(NORTH, &[PART]).sign();
    let escape = escaped().draft(NORTH, &[PART]);
    let position = |run: usize, entry: usize| escape.runs[run].0.entries().nth(entry).unwrap().0;
    let at = |positions: &[Position]| escape.with(|draft| draft.claim.basis = positions.iter().copied().collect());
    let odd_part = "Teil \u{2300}12/\u{1f527}";
    let mut one_patch = World::new();
    one_patch.record(ANA, PART, &[note("first")]);
    vec![
        ("one-patch", one_patch.draft(ANA, &[PART]).with(|draft| draft.others.retain(is_of(&one_patch, ANA)))),
        ("released", released().draft(NORTH, &[PART]).vouched(&[]).sign()),
        ("escape", escape.sign()),
        ("escape-at-the-release", at(&[position(3, 1)])),
        ("escape-at-a-submission", at(&[position(3, 0)])),
        ("escape-inside-a-run", at(&[position(0, 1), position(1, 0)])),
        ("reworked", reworked().draft(NORTH, &[PART]).vouched(&[]).sign()),
        ("contested", plain(contested())),
        ("twin-receipts", twin_receipts(false)),
        ("twin-receipts-swapped", twin_receipts(true)),
        ("scrapped", plain(scrapped())),
        ("voided", plain(voided())),
        ("restored", plain(restored())),
        ("revoked", plain(revoked())),
        ("revoked-writer-vouches", revoked().draft(NORTH, &[PART]).vouched(&[]).sign()),
        ("bare-pack", crate::invalid::with_bare_pack(|_| {})),
        ("assembly", assembled().draft(NORTH, &[ASSEMBLY, PART]).sign()),
        ("assembly-without-its-component", assembled().draft(NORTH, &[ASSEMBLY]).sign()),
        ("photo-by-another-compressor", crate::invalid::photo_in_frames(&escape, false)),
        ("largest-window", crate::invalid::photo_with_window(&escape, 0x88)),
        ("awkward-text", awkward(odd_part).draft(ANA, &[odd_part]).sign()),
    ]
}

/// Picks out one node's enrolment.
pub fn is_of(world: &World, node: &str) -> impl Fn(&Item) -> bool + use<> {
    let id = world.identity(node).id();
    move |item| matches!(item, Item::Enrolment(enrolment) if enrolment.id() == id)
}

#[test]
fn an_entry_that_is_also_under_a_trusted_seal_is_not_doubted_whichever_run_comes_first() {
    for (trusted, doubted) in [(&[0][..], "1 entry"), (&[1], "1 entry"), (&[0, 1], "3 entries")] {
        let mut world = World::new();
        let (backup, shared) =
            (world.nodes[ANA].clone(), json!({"kind": "note", "text": "a", "at": "2027-01-01T06:00:00Z"}));
        let tips = ["one life", "another"].map(|text| {
            *world.node(ANA) = backup.clone();
            world.record(ANA, PART, &[shared.clone(), note(text)]);
            world.pass(ANA, NORTH);
            world.nodes[ANA].tip
        });
        trusted.iter().for_each(|life| world.revoke(ANA, tips[*life]));
        let dossier = twinlaw_audit::Dossier::open(world.draft(NORTH, &[PART]).sign().into(), None).unwrap();
        assert!(dossier.as_exported().summary().contains(&format!("  {doubted} in part")), "{trusted:?}");
    }
}
