//! What clients type: patches, orders, and the strings and files that name a place in the history.

use crate::fixtures::{self, *};
use serde_json::Value;
use std::sync::{Arc, LazyLock};
use twinlaw_history::entry::Decimal;
use twinlaw_history::{Basis, EntryId};
use twinlaw_runtime::{At, FrontierFile, Replica, Roles, TickInput, WaitingOrder};

/// A reading and a trail are JSON whatever they hold.
pub fn check_output(reading: &[u8], trail: &[u8]) {
    let (reading, trail) = (str::from_utf8(reading).unwrap(), str::from_utf8(trail).unwrap());
    trail.lines().chain([reading]).for_each(|json| _ = serde_json::from_str::<Value>(json).unwrap());
}

/// So are the values that count, and Form 3 is made from all three or refused.
pub fn check_output_and_form(reading: &[u8], trail: &[u8], values: &[u8]) {
    check_output(reading, trail);
    serde_json::from_slice::<Value>(values).unwrap();
    let [reading, trail, values] = [reading, trail, values].map(|bytes| str::from_utf8(bytes).unwrap());
    let _ = twinlaw_files::form3(reading, trail, values, None);
}

pub fn check_part(replica: &Replica, part: &str) {
    let [reading, trail, values] = [Replica::reading, Replica::trail, Replica::counting_values]
        .map(|read| read(replica, part, &At::Latest).unwrap());
    check_output_and_form(&reading, &trail, &values);
}

/// What a tablet takes, it must be able to read and to seal. Sealing checks each run as a plant would.
pub fn patches(input: &[u8]) -> Option<()> {
    let drafts = twinlaw_laws::parse_patches(input).ok()?;
    let tablet = tablet();
    tablet.as_tablet().record(input, None, NOW_MS).ok()?;
    drafts.iter().for_each(|draft| check_part(&tablet, &draft.part));
    tablet.as_tablet().seal(Vec::new()).unwrap();
    Some(())
}

pub fn patch_seeds() -> Vec<Vec<u8>> {
    let patches = fixtures::patches();
    // A further value is valid only after its result's first, so it is in the first seed alone.
    let singles = patches.iter().filter(|patch| !patch.contains("further")).cloned();
    [patches.concat()].into_iter().chain(singles).map(String::into_bytes).collect()
}

/// An order that parses must not fail its tick, which others share, and its receipt must be judged true again.
pub fn order(input: &[u8]) -> Option<()> {
    let orders = vec![WaitingOrder::parse(input, "api").ok()?];
    let plant = plant();
    plant.as_plant().tick(TickInput { orders, now_ms: NOW_MS, ..TickInput::default() }).unwrap();
    check_part(&plant, "P");
    let report = plant.verify(&mut |_| {}).unwrap();
    assert!(report.is_sound(), "{report:?}");
    Some(())
}

/// The first byte is the size of the pieces in which the rest arrives. That must make no difference to its lines.
pub fn order_lines(input: &[u8]) -> Option<()> {
    let (piece_bytes, text) = input.split_first()?;
    let (mut lines, mut found) = (twinlaw_runtime::OrderLines::default(), Vec::new());
    for piece in text.chunks(usize::from(*piece_bytes) + 1).map(bytes::Bytes::copy_from_slice).map(Some).chain([None]) {
        lines.feed(piece);
        found.extend(std::iter::from_fn(|| lines.take()));
    }
    let expected = (1..).zip(text.split(|byte| *byte == b'\n')).filter(|(_, line)| !line.trim_ascii().is_empty());
    let expected =
        expected.map(|(number, line)| (number, (line.len() <= twinlaw_runtime::ORDER_BYTES_MAX).then_some(line)));
    assert!(found.iter().map(|(number, line)| (*number, line.as_deref().ok())).eq(expected));
    found.iter().all(|(_, line)| line.as_ref().is_ok_and(|it| WaitingOrder::parse(it, "api").is_ok())).then_some(())
}

pub fn order_lines_seeds() -> Vec<Vec<u8>> {
    let lines = Vec::from_iter(orders().iter().map(|order| order.replace('\n', " ")));
    [("\0", "\n"), ("a", "\r\n\r\n")].map(|(size, end)| (size.to_owned() + &lines.join(end)).into_bytes()).into()
}

pub fn order_seeds() -> Vec<Vec<u8>> {
    orders()
        .iter()
        .map(|order| order.replace(r#""key":"k"#, r#""min_copies":1,"key":"new"#).into_bytes())
        .chain(crate::stamps::order_seeds())
        .collect()
}

static PLANT: LazyLock<Arc<Replica>> = LazyLock::new(plant);

fn round_trip<T: std::str::FromStr + ToString + PartialEq>(text: &str) -> Option<T> {
    let value = text.parse::<T>().ok()?;
    assert!(value.to_string().parse().ok().as_ref() == Some(&value), "it does not read back as it was written");
    Some(value)
}

/// Bases, ids, decimals, cursors and frontier files. None of them may make a node think itself damaged.
pub fn strings(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    let frontier = serde_json::from_str::<FrontierFile>(text).ok();
    let accepted = [
        round_trip::<EntryId>(text).is_some(),
        round_trip::<Decimal>(text).is_some(),
        round_trip::<Basis>(text).is_some_and(|basis| PLANT.reading("P", &At::Basis(basis)).is_ok()),
        frontier.is_some_and(|frontier| PLANT.reading("P", &At::Frontier(frontier)).is_ok()),
        PLANT.changes(Some(text), 10).is_ok(),
    ];
    assert_eq!(PLANT.store().damage(), []);
    accepted.contains(&true).then_some(())
}

pub fn string_seeds() -> Vec<Vec<u8>> {
    let reading: Value = serde_json::from_slice(&PLANT.reading("P", &At::Latest).unwrap()).unwrap();
    let mut seeds = vec![reading["basis"].as_str().unwrap().to_owned(), ROOT.id().to_string(), "-1.50".to_owned()];
    seeds.extend([1, 100].map(|limit| PLANT.changes(None, limit).unwrap().cursor));
    seeds.push(serde_json::to_string(&PLANT.frontier().unwrap()).unwrap());
    seeds.into_iter().map(String::into_bytes).collect()
}
