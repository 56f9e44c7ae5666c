//! Two pieces never become one part, and a list of pieces never becomes a part.

use twinlaw_files::{Error, Options};

use crate::{assert_refused, convert, fields, for_part, ignoring, qif, with_columns};

const HEAD: &str = "K0100 1\nK1001 CAP-9\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\n";

/// A value for each text, which gives its K-fields.
fn dfq(values: &[&str]) -> String {
    let keyed = |fields: &&str| format!("K0001/1 10.0\n{}\n", fields.replace('=', "/1 ").replace(',', "\n"));
    format!("{HEAD}{}", String::from_iter(values.iter().map(keyed)))
}

#[test]
fn dfq_values_that_differ_in_a_mark_are_refused_whatever_names_their_part() {
    for key in ["K0006", "K0007", "K0014", "K0016", "K0053", "K0054", "K0060"] {
        let file = dfq(&[&format!("K0055=7,{key}=A"), &format!("K0055=7,{key}=B")]);
        let options = with_columns(&["part=K0055"]);
        assert_refused("a.dfq", &file, &options, &format!("--column part={key} too"));
        let both = with_columns(&["part=K0055", &format!("part={key}")]);
        assert_eq!(fields(&convert("a.dfq", &file, &both), "part"), ["7/A", "7/B"]);
        for options in [ignoring(key, options.clone()), Options { same_piece: true, ..options }] {
            assert_eq!(fields(&convert("a.dfq", &file, &options), "part"), ["7", "7"]);
        }
    }
    let refused = |file: String, message| assert_refused("a.dfq", file, &Options::default(), message);
    refused(dfq(&["K0014=S1,K0006=A", "K0014=S1,K0006=B"]), "K0006 is both");
    let second = |rest| format!("K1001/2 {rest}\nK2001/2 C2\nK0001/2 1\n");
    refused(dfq(&["K0007=1", "K0007=2"]) + &second("CAP-10"), "K0007 is both");
    refused(dfq(&["K1014=S1,K1302=A"]) + &second("CAP-9\nK1014/2 S1\nK1302/2 B"), "K1302 is both");
    let pieces = dfq(&["K0014=S1,K0006=#A", "K0014=S1,K0006=A", "K0014=S2,K0006=B"]);
    assert_eq!(fields(&convert("a.dfq", pieces, &Options::default()), "part"), ["S1", "S1", "S2"]);
}

#[test]
fn two_fields_name_a_part_in_the_order_in_which_they_are_given() {
    let line = |(shot, cavity)| format!("10.0\x140\x14\x14\x14#{shot}\x14{cavity}\n");
    let trial = HEAD.to_owned() + &String::from_iter([(1, 1), (1, 2), (2, 1), (2, 2)].map(line));
    assert_refused("a.dfq", &trial, &with_columns(&["part=K0007"]), "K0006 is both \"1\" and \"2\"");
    let columns = "Shot,Cavity,Char,Value\n1,1,C1,5\n1,2,C1,5\n2,1,C1,5\n2,2,C1,5\n";
    let table = "Cavity,Char,Value\n1,C1,5\n2,C1,5\n";
    let labelled = format!("Shot: 1\n{table}Shot: 2\n{table}");
    let (keys, headings) = (["part=K0006", "part=K0007"], ["part=Shot", "part=Cavity"]);
    for (file, given) in [(&*trial, keys), (columns, headings), (&labelled, headings)] {
        let patches = convert("a", file, &with_columns(&given));
        assert_eq!(fields(&patches, "part"), ["1/1", "1/2", "2/1", "2/2"]);
        patches.check_serials(|_| Ok::<_, Error>(false)).unwrap();
    }
    let refused = |rows, message| {
        assert_refused("a.csv", format!("Shot,Cavity,Char,Value\n{rows}"), &with_columns(&headings), message)
    };
    refused("1,,C1,5\n", "names the part by \"Cavity\", which is empty");
    refused("1/2,3,C1,5\n1,2/3,C1,5\n", "give --column part=\"Cavity\" first");
}

#[test]
fn qif_components_of_two_lots_are_two_pieces() {
    let product = "<Product><AsmPaths><AsmPath id='50'/></AsmPaths></Product><Results>";
    let of_lot = |lot| format!("<AsmPathId>50</AsmPathId><Traceability><LotNumber>{lot}</LotNumber></Traceability>");
    let file = |lot| {
        let second = format!(
            "{}</ActualComponent><ActualComponent><SerialNumber>S1</SerialNumber>{}</ActualComponent>",
            of_lot("A"),
            of_lot(lot)
        );
        qif::ordinary().replace("<Results>", product).replace("</ActualComponent>", &second)
    };
    assert_refused("a.qif", file("B"), &Options::default(), "both \"A\" and \"B\" as its LotNumber");
    assert_eq!(convert("a.qif", file("A"), &Options::default()).count, 1);
}

/// The same failure in each format.
fn files_of(serial: &str) -> [String; 4] {
    [
        format!("Serial,Char,Result\n\"{serial}\",A,NOK\n"),
        format!("\"Serial: {serial}\"\nChar No.,Results\nA,NOK\n"),
        format!("{HEAD}K0001/1 11\nK0014/1 {serial}\n"),
        qif::ordinary().replace("S1", &serial.replace('&', "&amp;")).replace("PASS", "FAIL"),
    ]
}

/// The refusal at a tablet that knows one part.
fn refusal(file: &str, options: &Options, known: &str) -> Option<String> {
    convert("a", file, options).check_serials(|part| Ok::<_, Error>(part == known)).err().map(|it| it.to_string())
}

#[test]
fn a_serial_with_a_sign_between_two_numbers_must_name_a_known_part() {
    let lists = "S1, S2|101 to 105|7 & 8|S1/S2|S1-S4|S9 S10|S1+S2|S1..S4|S1/2|S101 – 105|101/102/103|102/101|99-101|\
        100234/100871|SN-001-SN-004|SN 7 / SN 300|2026-001/2026-500|2026-001/002|101A/101B|1A/2A|4711/5822|\
        1001-1250|SN#1234-56789|2026-0012|A1-B2|1.2|7_9";
    for (serial, file) in lists.split('|').flat_map(|serial| files_of(serial).map(|file| (serial, file))) {
        let (plain, pattern) = (Options::default(), Options { rename: true, ..for_part("PN/{serial}") });
        assert!(refusal(&file, &plain, "S1").is_some_and(|it| it.contains("--one-serial")), "{file}");
        assert!(refusal(&file, &pattern, serial).is_some_and(|it| it.contains("several serial")), "{file}");
        assert_eq!(refusal(&file, &plain, serial), None);
        assert_eq!(refusal(&file, &pattern, &format!("PN/{serial}")), None);
        let typed = Options { rename: true, ..for_part(serial) };
        assert!(refusal(&file, &typed, "S1").is_some_and(|it| it.contains("--one-serial")), "{file}");
        assert_eq!(refusal(&file, &typed, serial), None);
        assert_eq!(refusal(&file, &Options { rename: true, ..for_part("X") }, ""), None);
        for options in [plain, typed].map(|options| Options { one_serial: true, ..options }) {
            assert_eq!(refusal(&file, &options, ""), None);
            assert_eq!(fields(&convert("a", &file, &options), "part")[0], serial);
        }
    }
    for file in ["S1", "S1 A", "SN 12", "SN-0012345", "A1B2", "12-A"].into_iter().flat_map(files_of) {
        assert_eq!(refusal(&file, &Options::default(), ""), None, "{file}");
    }
}

#[test]
fn a_serial_that_gets_only_a_note_is_not_in_doubt() {
    let file = |status| qif::file("Diameter", "", "").replace("S1", "12-345").replace("UNDEFINED", status);
    assert_eq!(fields(&convert("a", file("PASS"), &Options::default()), "kind"), ["note"]);
    assert_eq!(refusal(&file("PASS"), &Options::default(), ""), None);
    assert!(refusal(&file("FAIL"), &Options::default(), "").is_some());
}

#[test]
fn a_qif_component_with_no_serial_is_refused_until_it_is_given_one() {
    let (pass, fail) = (qif::measurement("PASS", "<Value>10.2</Value>"), qif::measurement("FAIL", "<Value>11</Value>"));
    let file = |parts: &[_]| qif::document(&(qif::characteristic("Diameter", qif::OFFSETS) + &qif::results(parts)));
    let naming = |serial: &str| Options { missing_serial: Some(serial.into()), ..Options::default() };
    let (named, nameless) = (("S1", "PASS", &*pass), ("", "UNDEFINED", &*fail));
    assert_refused("a", file(&[named, nameless]), &Options::default(), "--missing-serial");
    assert_eq!(fields(&convert("a", file(&[named, nameless]), &naming("S2")), "part verdict"), ["S1 pass", "S2 fail"]);
    assert_refused("a", file(&[named, nameless]), &naming("S1"), "--same-piece");
    let placed = file(&[nameless, nameless])
        .replace("<Results>", "<Product><AsmPaths><AsmPath id='50'/></AsmPaths></Product><Results>")
        .replace("</ActualComponent>", "<AsmPathId>50</AsmPathId></ActualComponent>");
    assert_refused("a", placed, &naming("S2"), "a second component");

    // One inspection names a further component, which has no serial.
    let further = qif::ordinary()
        .replace("<Id>100</Id>", "<Id>100</Id><Id>101</Id>")
        .replace("</ActualComponentSet>", "<ActualComponent id='101'/></ActualComponentSet>");
    assert_refused("a", &further, &Options::default(), "give --missing-serial \"S1\" --same-piece");
    assert_eq!(fields(&convert("a", &further, &Options { same_piece: true, ..naming("S1") }), "part"), ["S1"]);
}

#[test]
fn a_placeholder_names_no_part() {
    let file = |rows| format!("Serial,Char,Value\n{rows}\n");
    for rows in ["0,A,1", "tbd,A,1", "S1,A,1\n000,A,1"] {
        assert_refused("a.csv", file(rows), &Options::default(), "stands in place of a serial");
    }
    assert_eq!(fields(&convert("a.csv", file("0,A,1\n1,A,1"), &Options::default()), "part"), ["0", "1"]);
}
