//! The stories behind the vectors of laws 6, schema 6 and exports of version 6.

use crate::valid::{PART, measure, measured};
use crate::world::*;
use serde_json::json;
use twinlaw_history::{Formats, Item, Run};
use twinlaw_laws::Laws;

/// A fleet is finalised. Its plant then holds a part, in a run of schema 5, since that schema can state a hold.
fn finalised() -> World {
    let mut world = measured();
    world.seal("root", vec![Item::Decree(Formats::FINALISED.decree())], false);
    world.laws = Laws::Six;
    world.order(NORTH, "hold", &[json!({"kind": "hold", "part": PART, "ref": "H-1", "text": "wait"})]);
    world
}

fn in_schema_6(run: &Run) -> Item {
    let mut bytes = run.bytes().to_vec();
    bytes[1] = 6;
    Item::Run(Run::parse(run.writer(), bytes.into()).unwrap())
}

/// Schema 6 can state all that schema 5 can.
fn of_schema_6() -> World {
    let mut world = finalised();
    world.pass(NORTH, ANA);
    let patches = world.run(ANA, PART, &[measure("C18", "0.001")]);
    world.seal(ANA, vec![in_schema_6(&patches)], false);
    world.pass(ANA, NORTH);
    let mut rejected = world.judge(NORTH, "release", &[json!({"kind": "release", "part": PART})]);
    let order = rejected.writes.remove(0).into_run(world.identity(NORTH).id(), world.nodes[NORTH].nonce).unwrap();
    world.seal(NORTH, vec![in_schema_6(&order)], false);
    world
}

fn as_held() -> Vec<u8> {
    finalised().draft(NORTH, &[PART]).with(|draft| draft.claim.is_as_held = true)
}

pub fn valid() -> crate::Files {
    let export = |world: World| world.draft(NORTH, &[PART]).sign();
    vec![
        ("plain-hold", export(finalised())),
        ("plain-hold-as-held", as_held()),
        ("runs-of-schema-6", export(of_schema_6())),
    ]
}

pub fn invalid() -> crate::Files {
    let draft = of_schema_6().draft(NORTH, &[PART]);
    let in_version = |digit: u8| {
        let mut file = draft.sign();
        file["twinlaw export ".len()] = digit;
        file
    };
    vec![
        ("first-line-changed", in_version(b'5')),
        ("mark-taken-off", [b"twinlaw export 6", &as_held()["twinlaw export 6 as held".len()..]].concat()),
        ("unknown-version", in_version(b'7')),
        ("unknown-schema", crate::corrected::in_schema(&draft, 7)),
    ]
}
