//! Measurements as inspection files give them, which are far less regular than the reference shift's.
//!
//! Each part has a file of its own. Even part numbers are measured by a machine that writes QIF, and odd ones at a bench
//! that keeps a timed log.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::inspection::{Inspector, Length, Measurement};
use super::patches::Patch;
use super::random::pick;
use super::{Part, Workload};

const FEATURES: [&str; 6] = ["Pinion bore Ø", "Flange face", "Bearing seat Ø", "Bolt circle", "Root fillet", "Slot"];
const ASPECTS: [&str; 5] = ["diameter", "flatness", "true position", "runout to datum A", "profile of a surface"];

/// A characteristic's name, which ends with its number, and its description.
pub fn names(rng: &mut Rng, number: u32) -> (String, String) {
    let code = String::from_iter((0..8).map(|_| rng.uppercase()));
    let description = format!("{} {} {}", pick(rng, &FEATURES), rng.u32(4..200), pick(rng, &ASPECTS));
    (format!("OP{}0_W1{code}_{}.{number}", rng.u32(1..5), pick(rng, &["X", "Y", "Z", "DIA", "TP"])), description)
}

/// What is added to the usual half second between two rows. It makes that mostly less, often some seconds, and now and then a break.
fn pause_ms(rng: &mut Rng) -> i64 {
    let longest = match rng.u32(..1_000) {
        0 => 600_000,
        1..100 => 8_000,
        _ => 400,
    };
    rng.i64(0..longest) - 400
}

/// With further random digits, which never take it past a limit. Zeros at its end are dropped, as a program prints them.
fn with_digits(rng: &mut Rng, taken: &Measurement<'_>, digits: usize) -> String {
    let mut text = taken.value.to_string();
    if taken.value != taken.characteristic.limits()[1] {
        text.extend((0..digits).map(|_| rng.digit(10)));
    }
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

impl Workload {
    /// Makes `plain` the `index`th row of its part's file.
    pub(super) fn file_row(
        &self,
        inspector: &mut Inspector,
        (part, index): (Part, u32),
        taken: &Measurement<'_>,
        plain: Patch,
    ) -> Patch {
        let (family, rng) = (part.family(), &mut inspector.rng);
        let serial = if let Part::Serial(serial) = part { serial } else { 0 };
        let file = plain.part.replace('/', "_");
        let [lower, upper] = taken.characteristic.limits().map(|limit: Length| Some(limit.to_string()));
        let mut fields = BTreeMap::from([
            ("part_number", format!("PN-{} compressor case, stage {}", 48_200 + family, 1 + family % 9)),
            ("lot", format!("L27-{:06}", serial / 25)),
            ("heat", format!("H{:06}", self.stream("heat", &[serial / 3]).u32(..1_000_000))),
        ]);
        inspector.clock_ms += pause_ms(rng);
        if family % 2 == 0 {
            fields.insert("purchase_order", format!("Forging{}-{}", 100 + family, serial / 200));
            let verdict = Some(if taken.characteristic.admits(taken.value) { "pass" } else { "fail" });
            let (value, source) = (with_digits(rng, taken, 11), format!("{file}.qif:{}", 3_102 + 10 * index));
            let (value, source, gauge) = (Some(value), Some(source), Some("Bridge CMM, cell 2"));
            return Patch { value, source, gauge, verdict, lower, upper, fields, ..plain };
        }
        fields.insert("description", taken.characteristic.description.clone());
        let at = jiff::Timestamp::from_second(taken.at_ms / 1_000).expect("a shift is in this century");
        let source = format!("{file}.dfq:{} ({})", 11 + 2 * index, at.strftime("%d.%m.%Y/%H:%M:%S"));
        let (value, source) = (Some(with_digits(rng, taken, 2)), Some(source));
        Patch { value, source, lower, upper, fields, at_ms: at.as_millisecond(), ..plain }
    }
}
