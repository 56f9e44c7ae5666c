mod accounted;
mod belonging;
mod callouts;
mod columns;
mod csv;
mod csv_doubts;
mod csv_exports;
mod damage;
mod dates;
mod dfq;
mod dfq_doubts;
mod every_cell;
mod form3;
mod free_text;
mod json_lines;
mod merged;
mod names;
mod nothing_dropped;
mod options;
mod pieces;
mod plans;
mod qif;
mod qif_2;
mod qif_doubts;
mod readings;
mod recalls;
mod refusals;
mod releases;
mod remarks;
mod resaved;
mod saved;
mod shop;
mod skimmed;
mod sorting;
mod spans;
mod ties;
mod tracing;
mod understood;

use serde_json::Value;
use twinlaw_files::{Options, Patches};
use twinlaw_history::entry::Decimal;

fn alone(_: &str) -> std::io::Result<Vec<u8>> {
    Err(std::io::ErrorKind::NotFound.into())
}

fn pick<T: Copy>(rng: &mut fastrand::Rng, all: &[T]) -> T {
    all[rng.usize(..all.len())]
}

fn for_part(part: &str) -> Options {
    Options { part: Some(part.into()), ..Options::default() }
}

#[track_caller]
fn convert(name: &str, bytes: impl AsRef<[u8]>, options: &Options) -> Patches {
    let patches = twinlaw_files::patches(name, bytes.as_ref(), options, &alone).unwrap();
    assert_eq!(twinlaw_laws::parse_patches(patches.json_lines.as_bytes()).unwrap().len(), patches.count);
    patches
}

#[track_caller]
fn assert_refused(name: &str, bytes: impl AsRef<[u8]>, options: &Options, message: &str) {
    let error = twinlaw_files::patches(name, bytes.as_ref(), options, &alone).unwrap_err().to_string();
    assert!(error.contains(message), "{error:?} lacks {message:?}");
}

fn ignoring(name: &str, options: Options) -> Options {
    Options { ignore: vec![name.into()], ..options }
}

fn with_columns(columns: &[&str]) -> Options {
    Options { columns: columns.iter().map(|it| it.parse().unwrap()).collect(), ..Options::default() }
}

/// Whether a file stops its part with no help from a plan: by a flag, a fail, or a value outside its own limits.
fn stops(patches: &Patches) -> bool {
    patches.json_lines.lines().any(|line| {
        let patch: Value = serde_json::from_str(line).unwrap();
        let number = |name: &str| patch[name].as_str().map(|text| text.parse::<Decimal>().unwrap());
        let is_outside = number("value").is_some_and(|value| value.is_outside((number("lower"), number("upper"))));
        patch["kind"] == "flag" || patch["verdict"] == "fail" || is_outside
    })
}

/// With `bad` in place of `@`, the file stops its part. With `good`, it does not.
#[track_caller]
fn assert_twins(name: &str, text: &str, bad: &str, good: &str) {
    for (filling, is_bad) in [(bad, true), (good, false)] {
        let text = text.replace('@', filling);
        let patches = twinlaw_files::patches(name, text.as_bytes(), &for_part("S1"), &alone);
        let patches = patches.unwrap_or_else(|error| panic!("{error}\n{text}"));
        assert_eq!(stops(&patches), is_bad, "{text}\n{}", patches.json_lines);
    }
}

/// The named fields of each patch, with `_` for one that is absent.
fn fields(patches: &Patches, names: &str) -> Vec<String> {
    let row = |line| {
        let patch: Value = serde_json::from_str(line).unwrap();
        names.split(' ').map(|name| patch[name].as_str().unwrap_or("_")).collect::<Vec<_>>().join(" ")
    };
    patches.json_lines.lines().map(row).collect()
}
