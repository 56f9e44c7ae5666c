//! Whatever in a DFQ file bears on conformance or identity is read, or refuses the file.

use twinlaw_files::Options;

use crate::dfq::{HEAD, read, refused};
use crate::{assert_refused, assert_twins, convert, fields, for_part, ignoring};

#[test]
fn a_field_for_all_does_not_replace_a_values_own() {
    assert_eq!(read("K0001/2 21\nK0014/2 A\nK0001/1 8\nK0014/0 B\n", "part value"), ["A 21", "B 8"]);
    assert_eq!(read("K0001/2 20\nK0002/2 300\nK0001/1 8\nK0002/0 0\n", "kind"), ["flag", "measure"]);
    assert_eq!(read("8\x140\x0f20\x140\nK0002/0 290\n", "kind"), ["flag", "flag"]);
    refused("K0001/1 8\nK0002/1 290\nK0002/1 0\n", "line 14: the value on line 12 already has another K0002");
    refused("K0001/1 8\nK0014/1 A\nK0014/1 B\n", "already has another K0014");
}

#[test]
fn a_serial_stays_with_its_own_round_of_values() {
    for values in ["8\x0f20\n8.05\nK0014/0 B\n", "K0001/1 8\nK0001/2 20\nK0001/1 8.05\nK0014/0 B\n"] {
        refused(values, "line 12: there is no serial number here, and the one in the file may be another piece's");
        let options = Options { same_piece: true, ..Options::default() };
        assert_eq!(fields(&convert("a.dfq", format!("{HEAD}{values}"), &options), "part"), ["B"; 3]);
    }
}

#[test]
fn values_of_two_batches_or_parts_are_not_one_piece() {
    let text = format!("{HEAD}K0001/1 8\nK0055/1 A\nK0001/2 20\nK0055/2 B\n");
    assert_refused("a.dfq", &text, &for_part("A"), "--column part=K0055");
    let options = Options { columns: vec!["part=K0055".parse().unwrap()], ..Options::default() };
    assert_eq!(fields(&convert("a.dfq", &text, &options), "part"), ["A", "B"]);
    let twice = format!("{HEAD}K0001/1 8\nK1001/2 PN-9\nK2001/3 depth\nK0001/3 20\n");
    assert_refused("a.dfq", twice, &for_part("A"), "a second part with the same number");
}

#[test]
fn other_fields_can_stop_a_part() {
    for (rest, bad, good) in [
        ("K0001/1 8\nK0021/1 @\n", "1", "0"),
        ("K0001/1 8\nK0009/1 @\n", "part damaged", "new probe"),
        ("K1900/1 @\nK0001/1 8\n", "rejected by customer", "first off"),
        ("K2001/3 web\nK2115/3 4\nK0001/3 @\n", "4.5", "3.5"),
        ("K2001/3 web\nK2130/3 1\nK2131/3 9\nK0001/3 @\n", "0", "3.5"),
        ("K2001/3 web\nK2101/3 6\nK2151/3 H7\nK0001/3 @\n", "6.02", "6.01"),
        ("K2001/3 web\nK2002/3 Web 3.0 ±0.1\nK0001/3 @\n", "3.2", "3.1"),
        ("K2802/1 @\nK0001/1 8\n", "NOK", "OK"),
        ("K2900/1 @\nK0001/1 8\n", "cracked", "check for cracks"),
        ("K2001/3 web\nK2900/3 max 3.1\nK0001/3 @\n", "3.2", "3.1"),
        ("K2001/3 web\nK2002/3 @\nK2111/3 0.1\nK0001/3 -0.3\n", "Flatness of face A", "Radial offset"),
        ("K2001/3 web\nK2002/3 Flatness 0.1\nK0001/3 @\n", "-0.3", "-0.1"),
        ("K2001/3 web\nK2900/3 max 3.1\nK2111/3 4\nK0001/3 @\n", "3.2", "3.1"),
        ("K2001/3 web\nK2002/3 @\nK2110/3 9\nK2111/3 11\nK0001/3 10.5\n", "10 H7", "Depth of the 6 H7 bore"),
    ] {
        assert_twins("a.dfq", &format!("{HEAD}{rest}"), bad, good);
    }
}

#[test]
fn a_field_that_cannot_be_worked_out_refuses_the_file_until_it_is_ignored() {
    for (rest, key) in [
        ("K0003/1 7\n", "K0003"),
        ("K3030/1 2\n", "K3030"),
        ("K2118/1 7\n", "K2118"),
        ("K0005/1 12\n", "K0005"),
        ("K0054/1 NOK\n", "K0054"),
        ("K1010/1 Scrap\n", "K1010"),
        ("K2004/1 9\n", "K2004"),
        ("K2101/1 8\nK2113/1 0.05\n", "K2113"),
        ("K2001/3 web\nK2151/3 fine\n", "K2151"),
        ("K2001/3 web\nK2152/3 0.2\n", "K2152"),
        ("K2001/3 place\nK2008/3 2\n", "K2008"),
    ] {
        let rest = format!("K0001/1 8\n{rest}");
        refused(&rest, &format!("--ignore \"{key}\""));
        assert_eq!(convert("a.dfq", format!("{HEAD}{rest}"), &ignoring(key, for_part("S1"))).count, 1);
    }
}

#[test]
fn the_usual_fields_of_an_export_load() {
    let rest = "K1002/1 Hub\nK1004/1 C\nK2005/0 3\nK2022/0 4\nK2101/1 8\nK2112/1 0.1\nK2113/1 0.1\nK2120/1 1\nK2121/1 1\n\
        K2130/1 0\nK2131/1 0\nK8500/1 5\nK5102/1 2\n\
        8.0\x140\x1402.03.2026/07:05:09\x140\x14#L4\x140\x143\x142\x14\x140\x0f20\x140\nK0053/0 WO-1\nK0014/0 S1\n";
    assert_eq!(read(rest, "kind part value"), ["measure S1 8.0", "measure S1 20"]);
}

#[test]
fn a_place_with_no_result_keeps_its_sample() {
    for (attribute, sample) in [("255", "2"), ("2", "2"), ("256", "_")] {
        let text = format!("K0100 1\nK1014 S1\nK2001/1 C1\nK0001/1 0\nK0002/1 {attribute}\nK0001/1 10\n");
        let patches = crate::convert("a.dfq", text, &crate::for_part("S1"));
        assert_eq!(crate::fields(&patches, "sample").last().unwrap(), sample, "{attribute}");
    }
}
