//! What a spreadsheet, a locale or a form makes of a file must not let a bad part pass, or refuse a plain file.

use twinlaw_files::Options;

use crate::{assert_refused, assert_twins, convert, fields, for_part, stops, with_columns};

#[track_caller]
fn assert_csv_refused(text: &str, message: &str) {
    assert_refused("a.csv", text, &for_part("S1"), message);
}

#[test]
fn a_heading_that_a_spreadsheet_spoilt_refuses_the_file() {
    for spoilt in ["#NAME?", "#REF!", "#NOM?", "Err:509"] {
        let text = format!("Char,Nominal,Upper Tol,{spoilt},Measured\nC1,10,0.01,-0.01,9.5\n");
        assert_csv_refused(&text, "a spreadsheet has changed the heading");
    }
    assert_csv_refused("Char,Requirement,Value,Status\nC1,#NAME?,9.5,OK\n", "has changed the requirement");
    assert_csv_refused("#NAME?,0.01\nChar,Value\nC1,9.5\n", "is not known");
    assert_twins("a.csv", "Char,Nominal,'+Tol,'-Tol,Measured\nC1,10,0.01,-0.01,@\n", "9.5", "10");
}

#[test]
fn a_number_in_a_heading_counts_readings_only_if_it_is_plain() {
    for heading in ["Actual (≤0.5)", "Actual >5", "Actual (0.5)", "Value ×1000", "Value * 10", "Reading (.0001)"] {
        assert_csv_refused(&format!("Char,Status,{heading}\nC1,OK,0.9\n"), "a column that is not known");
    }
    for heading in ["Actual (2)", "Meas.2", "Reading No. 2", "Reading #2*", "Value_2 [mm]", "Value-2", "9. Results"] {
        assert_twins("a.csv", &format!("Char,Upper,{heading}\nC1,0.5,@\n"), "0.9", "0.4");
    }
}

#[test]
fn a_tick_for_no_is_not_taken_for_a_rows_number() {
    assert_csv_refused("Char,Upper,Value\nC1,11,10\n\nConforms:,Yes,,No,X\n", "may be a tick");
    assert_csv_refused("No,Char,Upper,Value\nX,C1,11,10\n", "may be a tick");
    assert_csv_refused("Char,Upper,Value,No,Yes\nC1,11,10,1,\n", "a column that is not known");
    assert_twins("a.csv", "No.,Char,Upper,Value\na,#10-32 thread present?,11,@\nii,C2,11,1\n", "12", "10");
    for headings in ["Yes,No", "OK,NO", "Accept,No"] {
        assert_csv_refused(&format!("Char,Upper,Value,{headings}\nC1,11,10,,1\n"), "a column that is not known");
    }
    for headings in ["OK?,No?", "OK,No.", "Note,#"] {
        assert_csv_refused(&format!("Char,Upper,Value,{headings}\nC1,11,10,,X\n"), "--ignore");
    }
    let ticked = "Serial,Char,Upper,Value,Yes,No\nS1,C1,11,10,,X\n";
    assert!(stops(&convert("a.csv", ticked, &with_columns(&["failed=No"]))));
    assert_twins("a.csv", "No,Char,Upper,Value,OK,No.\n1a,C1,11,@,,7\n", "12", "10");
}

#[test]
fn thousands_do_not_pass_for_a_decimal() {
    for rows in [
        "Lower;Value\nC1;1.200;950",
        "Upper;Value\nC1;950;1.200",
        "Upper;Value\nC1;950;1,200",
        "Spec;Value\nC1;max. 950;9\nC2;max. 950;1.200",
        "Value\nC1;950\nC1;1.200",
    ] {
        assert_csv_refused(&format!("Char;{rows}\n"), "may be a decimal or thousands");
        assert_csv_refused(&format!("Char;{rows}\n").replace(';', "\t"), "may be a decimal or thousands");
    }
    assert_twins("a.csv", "Char;Upper;Value\nC1;10;@\n", "10.012", "9.998");
    assert_twins("a.csv", "Char;Upper;Value\nC1;2;@\nC2;950;0.050\n", "2.012", "1.200");

    assert_twins("a.csv", "Char\tUpper\tValue\nC1\t1.255\t@\nAngle\t46\t45\n", "1.261", "1.251");
    let dfq = |words: &str, value: &str| format!("K0100 1\nK2001/1 C1\nK2002/1 {words}\nK0001/1 {value}\n");
    for (words, value) in [("Load 1,200 lbf MIN", "950.5"), ("Load 1,200 lbf MIN", "950"), ("min. 1.200 N", "950,5")] {
        assert_refused("a.dfq", dfq(words, value), &for_part("S1"), "may be a decimal or thousands");
    }
    assert_refused("a.dfq", "K0100 1\nK2001/1 Load 1,200 MIN\nK0001/1 950\n", &for_part("S1"), "may give limits");
    assert_twins("a.dfq", &dfq("Wall 1.200 MIN", "@"), "1.1", "1.3");
    assert_twins("a.dfq", &dfq("Wand min. 1,200", "@"), "1,1", "1,3");
    assert_twins("a.dfq", &dfq("Bohrung 10,000 ±0,050", "@"), "10.1", "10.0");
}

#[test]
fn limits_under_the_headings_of_tolerances_are_refused() {
    const HEADER: &str = "Serial,Char,Nominal,Upper Tol,Lower Tol,Value";
    for row in ["10,10.1,9.9,15", "10,10.028,10.013,15", "0.250,0.255,0.245,0.4", "50,60,40,90", "10,10.1,,15"] {
        assert_csv_refused(&format!("{HEADER}\nS1,C1,{row}\nS1,Holes,4,4,4,4\n"), "looks like a limit");
    }
    assert_twins("a.csv", &format!("{HEADER}\nS1,C1,0.1,0.1,0.1,@\n"), "0.3", "0.15");
    assert_twins("a.csv", &format!("{HEADER}\nS1,C1,0.2,0.3,-0.2,@\n"), "0.6", "0.45");
    assert_twins("a.csv", &format!("{HEADER}\nS1,C1,.010,.010,.005,@\nS1,C2,5,.1,.1,5\n"), "0.03", "0.015");
    let meant = format!("{HEADER}\nS1,C1,0.2,0.3,0.2,0.45\nS1,C2,5,0.1,0.1,5\n");
    assert!(!stops(&convert("a.csv", meant, &with_columns(&["plus-tolerance=Upper Tol"]))));
}

#[test]
fn a_value_in_percent_does_not_pass_a_bare_share() {
    assert_csv_refused("Char,Lower,Value\nC1,0.95,80%\n", "may be shares of 1");
    assert_twins("a.csv", "Char,Lower,Value\nC1,95,@\n", "80%", "98%");
    assert_twins("a.csv", "Char,Upper,Value\nC1,0.5,@\n", "0.8%", "0.3%");
}

#[test]
fn a_sign_before_a_requirements_number_is_read_or_refused() {
    let file = |requirement: &str| format!("Char,Requirement,Value,Status\nC1,{requirement},@,OK\n");
    for sign in ["≦", "⩽"] {
        assert_twins("a.csv", &file(&format!("{sign}0.5")), "0.9", "0.4");
    }
    for sign in ["≧", "⩾"] {
        assert_twins("a.csv", &file(&format!("{sign}0.5")), "0.4", "0.9");
    }
    for sign in ["?", "=", "＜", "≯", "\u{fffd}", "Depth ?", "Depth =", "£"] {
        assert_csv_refused(&file(&format!("{sign}0.5")).replace('@', "0.9"), "cannot be read");
    }
    for name in ["Runout ?0.5", "Runout ＜0.5"] {
        assert_csv_refused(&format!("Char,Value,Status\n{name},0.9,OK\n"), "may give limits");
    }
    for nominal in ["Depth = 0.9", "⌀0.9", "R0.9 (typ.)", "0.9°", "0.9˚", "0.9 ◆", "D=0.9"] {
        assert!(!stops(&convert("a.csv", file(nominal).replace('@', "0.9"), &for_part("S1"))));
    }
}

#[test]
fn a_recall_finds_a_lot_behind_a_prefix_or_within_a_range() {
    let has = |text: String, field: &str| convert("a.csv", text, &for_part("S1")).json_lines.contains(field);
    let with_lot = |cell: &str| format!("Char,Value,Lot\nC1,10,{cell}\n");
    for cell in [
        "Lot 4711",
        "No. 4711",
        "#4711",
        "Lot # 4711",
        "4710 to 4712",
        "4710-4712",
        "Lots 4709 thru 4713",
        "Lot 4710 to Lot 4712",
    ] {
        assert!(has(with_lot(cell), r#""lot":"4711""#), "{cell}");
    }
    assert!(has(with_lot("H8-H10"), r#""lot":"H9""#) && has(with_lot("998-1002"), r#""lot":"1000""#));
    assert!(
        twinlaw_files::patches(
            "a.csv",
            with_lot(&format!("{}1 to 3", "0".repeat(70_000))).as_bytes(),
            &for_part("S1"),
            &crate::alone
        )
        .is_err()
    );
    assert!(has(with_lot("H-08 to H-11"), r#""lot":"H-09""#));
    for cell in ["AB 4711", "2026-4712"] {
        assert!(!has(with_lot(cell), r#""lot":"4711""#), "{cell}");
    }
    assert_csv_refused(&with_lot("4000 to 5000"), "list each one");
    assert_csv_refused(&with_lot("4710 to 12"), "list each one");
    for (label, field) in [
        ("Material: Ti HT# 4711", "heat"),
        ("Material: Ti Ht. No. 4711", "heat"),
        ("Material: Ti L/N 4711", "lot"),
        ("Material: Ti Charge 4711", "lot"),
        ("Material: Ti lots 4710 to 4712", "lot"),
        ("File: Lot_4711.csv", "lot"),
    ] {
        assert!(has(format!("{label}\nChar,Value\nC1,10\n"), &format!(r#""{field}":"4711""#)), "{label}");
    }
}

#[test]
fn a_recall_finds_a_gauge_by_its_bare_number() {
    for cell in [
        "1042.0",
        "1042.00",
        "Mic No.1042",
        "Mic [1042]",
        "Mic/1042",
        "Mic 1042.",
        "ID=1042",
        "Mic 1042.0",
        "1042.000",
        "Ring 125.00 No.1042",
        "Ring 125.0 [1042]",
    ] {
        let patches = convert("a.csv", format!("Serial,Char,Value,Gauge\nS1,C1,10,{cell}\n"), &Options::default());
        assert!(fields(&patches, "gauge").contains(&"1042".into()), "{cell}");
    }
    for code in ["QC/MIC/07", "QA/1042", "PM.07", "G-7/2"] {
        let text = format!("Serial,Char,Value,Gauge\nS1,C1,10,Micrometer {code}\n");
        assert!(fields(&convert("a.csv", text, &Options::default()), "gauge").contains(&code.into()), "{code}");
    }
}

#[test]
fn a_range_gives_its_middle_or_refuses_the_file() {
    let forms = ["Char,Value,Lot\nC1,10,@", "Char,Value,Lot\nC1,10,Lot @", "Material: Ti lots @\nChar,Value\nC1,10"];
    for form in forms {
        for joint in ["-", " - ", " – ", " to ", " to lot ", " - Lot ", "..", " thru "] {
            let file = |last: u32| form.replace('@', &format!("4710{joint}{last}")) + "\n";
            assert!(
                convert("a.csv", file(4712), &for_part("S1")).json_lines.contains(r#""lot":"4711""#),
                "{}",
                file(4712)
            );
            assert_csv_refused(&file(4750), "list each one");
        }
    }
    for file in [
        "Char,Value,Cavity\nC1,10,1-4\n",
        "Char,Value,Cavity\nC1,10,2 - 12\n",
        "Char,Value,Note\nC1,10,cavities 1 - 4\n",
    ] {
        assert!(convert("a.csv", file, &for_part("S1")).json_lines.contains(r#""cavity":"3""#), "{file}");
    }
}

#[test]
fn a_code_with_a_dash_stays_one_name() {
    let count = |text: &str, options| convert("a.csv", text, options).json_lines.matches(r#""lot":"#).count();
    let plain = for_part("S1");
    for cell in ["26-41", "2026-4712", "4710-12", "2601-0450", "260114-260114"] {
        assert_eq!(count(&format!("Char,Value,Lot\nC1,10,{cell}\n"), &plain), 1, "{cell}");
    }
    for words in
        ["lot 100 - 120 pcs", "lot 100 - 110 mm", "lot 4710 - heat 4712", "lot 4710 to cell 3", "lot 4710 to OP20"]
    {
        assert_eq!(count(&format!("Material: Ti {words}\nChar,Value\nC1,10\n"), &plain), 1, "{words}");
    }
    let told = Options { ignore: vec!["lot range".into()], ..for_part("S1") };
    for cell in ["2601-2745", "2601-2605"] {
        assert_eq!(count(&format!("Char,Value,Lot\nC1,10,{cell}\n"), &told), 1, "{cell}");
    }
}

#[test]
fn a_tolerance_above_its_nominal_is_refused_unless_another_row_shows_what_it_is() {
    for rows in [
        "Value\nC1,10,12,@",
        "Value\nC1,0.8,3.2,3.9",
        "Lower Tol,Value\nC1,10,12,0,@",
        "Value\nC1,10,12,@\nFlat,0,0.1,0",
    ] {
        let file = format!("Char,Nominal,Upper Tol,{rows}\n");
        assert_csv_refused(&file.replace('@', "15"), "looks like a limit");
    }
    assert_twins("a.csv", "Char,Nominal,Upper Tol,Value\nC1,10,12,@\n", "23", "11");
    assert_twins("a.csv", "Char,Nominal,Upper Tol,Lower Tol,Value\nC1,0.1,0.2,0,@\nC2,25,0.1,0,25\n", "0.35", "0.25");
}

#[test]
fn rows_of_one_name_and_two_sizes_are_refused() {
    for rows in ["Lower,Upper\nDia,10,9.9,10.1\nDia,20,19.9,20.1", "Nominal,+/-\nDia,10,10,0.1\nDia,20,20,0.1"] {
        assert_csv_refused(&format!("Char,Value,{rows}\n"), "different features");
    }
}

#[test]
fn words_after_a_range_end_it_only_if_it_has_a_dash() {
    let has = |note: &str, field: &str| {
        convert("a.csv", format!("Char,Value,Note\nC1,10,{note}\n"), &for_part("S1")).json_lines.contains(field)
    };
    assert!(has("heats H8 to H10 of supplier Acme", r#""heat":"H9""#));
    assert!(has("cavities 1 to 4 of mold 7", r#""cavity":"3""#));
    assert!(!has("Machine 3 - 10:30", r#""machine":"4""#));
    assert!(!has("Cavity 2 - 5 Jan 2026", r#""cavity":"3""#));
}
