//! Each reader states which values are further ones of a result.

use crate::{convert, fields, for_part, qif};

#[track_caller]
fn ties(file: &str) -> Vec<String> {
    fields(&convert("a", file, &for_part("S1")), "sample further")
}

#[test]
fn extremes_and_further_gauges_are_tied_and_a_sample_of_that_name_is_not() {
    let row = "Char,Value,Measured Max,Gauge\nC1,1.0 - 1.1,1.2,\"G-3, G-7\"\n";
    assert_eq!(ties(row), ["gauge 2 gauge", "_ _", "to/gauge 2 gauge", "to value", "max/gauge 2 gauge", "max value"]);
    assert_eq!(ties("Char,Sample,Value\nC1,,1\nC1,max,2\nC1,gauge 2,2\n"), ["_ _", "max _", "gauge 2 _"]);
    assert_eq!(ties("K0100 1\nK2001/1 C1\nK2401/1 G-3\nK1201 G-7\nK0001/1 1\n"), ["gauge 2 gauge", "_ _"]);
    let measured =
        qif::measurement("PASS", "<Value>0.02</Value><MinValue>0.01</MinValue><MaxFlatness>0.03</MaxFlatness>");
    assert_eq!(
        ties(&qif::file("Flatness", "<ToleranceValue>0.05</ToleranceValue>", &measured)),
        ["_ _", "min value", "overall value"]
    );
}

#[test]
fn the_extremes_of_a_value_that_cannot_be_read_are_not_tied_to_the_row_above() {
    let rows = "Char,Value,Measured Min,Measured Max\nC1,5,,\nC2,ERR,1,2\n";
    assert_eq!(ties(rows), ["_ _", "_ _", "min _", "max value"]);
}
