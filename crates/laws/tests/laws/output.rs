//! The exact bytes of readings and trails.

use crate::*;
use twinlaw_laws::{Archive, trail};

fn trail_of(site: &Site) -> String {
    String::from_utf8(trail(&site.lane(P).unwrap())).unwrap()
}

#[test]
fn the_documented_example_keeps_its_bytes() {
    let (mut plant, mut tablet) = (revised(), site(2));
    tablet.learn(&plant);
    tablet.patch(with(with(measure("2.010"), "gauge", "G-3"), "by", "ana"));
    plant.learn(&tablet);
    plant.reject(release(), Reason::OpenFinding);
    let docs = include_str!("../../../../spec/laws.md");
    for block in [format!("{}\n", String::from_utf8(plant.reading_bytes(P)).unwrap()), trail_of(&plant)] {
        assert!(docs.contains(&format!("```json\n{block}```")), "spec/laws.md lacks:\n{block}");
    }
}

#[test]
fn keys_sort_by_utf16_and_text_is_escaped_as_rfc_8785_says() {
    let mut site = site(1);
    for name in ["\u{ff21}", "\u{1f4cf}", "a\u{1}\u{8}\t\n\u{c}\r\u{1f}\"\\/\u{7f}\u{2028}"] {
        site.patch(json!({"kind": "count", "counter": name, "delta": -1}));
    }
    let expected = "\"counters\":{\"a\\u0001\\b\\t\\n\\f\\r\\u001f\\\"\\\\/\u{7f}\u{2028}\":\"-1\",\"\u{1f4cf}\":\"-1\",\"\u{ff21}\":\"-1\"}";
    assert!(String::from_utf8(site.reading_bytes(P)).unwrap().contains(expected));
}

#[test]
fn times_are_shown_in_utc_to_the_millisecond() {
    for (typed, shown) in [
        ("2027-01-05T15:30:00+01:00", "2027-01-05T14:30:00Z"),
        ("2027-01-05t14:30:00.1209z", "2027-01-05T14:30:00.120Z"),
        ("1969-12-31T23:59:59.9995Z", "1969-12-31T23:59:59.999Z"),
        ("0001-01-01T00:00:00Z", "0001-01-01T00:00:00Z"),
        ("9998-12-31T23:59:59.999Z", "9998-12-31T23:59:59.999Z"),
    ] {
        let mut site = site(1);
        site.patch(with(measure("1"), "at", typed));
        assert!(trail_of(&site).starts_with(&format!("{{\"at\":\"{shown}\"")), "{}", trail_of(&site));
    }
}
