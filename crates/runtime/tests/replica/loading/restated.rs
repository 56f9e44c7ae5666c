//! A row is left out only if it is surely an old one, and is saved only if it is surely new.

use super::*;

#[test]
fn an_option_does_not_take_a_flag_for_that_of_another_inspection() {
    for mode in [Mode::Replace, Mode::OnlyNew] {
        let shop = Shop::with_plans(&["P"]);
        let sheet = |name, result| text(VALUES, &format!("P,{name},10.01;Overall Result:,{result}"));
        shop.load("first.csv", &sheet("C1", "FAIL"));
        shop.dispose("P", "use-as-is");
        shop.load("final.csv", &sheet("C2", "PASS"));
        for saved in [1, 0] {
            assert_eq!(shop.load_with("final.csv", &sheet("C2", "FAIL"), mode), saved, "{mode:?}");
            assert_eq!(shop.open_findings("P"), 1);
        }
    }
}

#[test]
fn a_corrected_log_keeps_the_flag_of_a_new_unreadable_row() {
    let shop = Shop::with_plans(&["P"]);
    shop.load("a.csv", &text(TIMED_VALUES, "P,C1,ERR,2026-03-02 08:00;P,C1,10.01,2026-03-09 08:00"));
    shop.dispose("P", "no-defect");
    let corrected = text(TIMED_VALUES, "P,C1,10.02,2026-03-02 08:00;P,C1,ERR,2026-03-09 08:00");
    shop.load_with("a.csv", &corrected, Mode::Replace);
    assert_eq!(shop.open_findings("P"), 1);
}

#[test]
fn a_file_that_is_read_in_another_order_of_dates_needs_replace() {
    for time in ["03/04/2026 08:00:00", "03/04/2026"] {
        let (mut shop, sheet) = (Shop::with_plans(&["P"]), text(TIMED_VALUES, &format!("P,C1,10.01,{time}")));
        shop.options.date_order = "month-first".parse().ok();
        shop.load("a.csv", &sheet);
        shop.options.date_order = "day-first".parse().ok();
        [Mode::Plain, Mode::OnlyNew]
            .into_iter()
            .for_each(|mode| shop.refuses_with("a.csv", &sheet, mode, &["--replace"]));
        shop.load_with("a.csv", &sheet, Mode::Replace);
        assert_eq!(shop.counting("P", "C1").0, 1);
    }
}

#[test]
fn only_new_does_not_double_a_row_that_has_gained_a_field_or_lost_its_seconds() {
    let new = "P,C1,10.02,2026-03-09 08:00:00";
    for (head, rows) in [
        ("", format!("P,C1,10.01,2026-03-02 08:00:47;{new};;Lot:,7")),
        ("Shift:,B\n", format!("P,C1,10.01,2026-03-02 08:00:47;{new}")),
        ("", format!("P,C1,10.01,2026-03-02 08:00;{new}")),
    ] {
        let (shop, grown) = (Shop::with_plans(&["P"]), text(&format!("{head}{TIMED_VALUES}"), &rows));
        shop.load("a.csv", &text(TIMED_VALUES, "P,C1,10.01,2026-03-02 08:00:47"));
        shop.refuses_with("a.csv", &grown, Mode::OnlyNew, &["may be that one", "Give --replace"]);
        shop.load_with("a.csv", &grown, Mode::Replace);
        assert_eq!(shop.counting("P", "C1").0, 2);
    }
}

#[test]
fn a_file_that_was_replaced_is_not_said_to_be_recorded() {
    let shop = Shop::with_plans(&["P"]);
    let [first, second] = ["G-7", "G-8"].map(|gauge| format!("Serial,Char,Value,Gauge\nP,C1,10.01,{gauge}\n"));
    shop.load("a.csv", &first);
    shop.load_with("a.csv", &second, Mode::Replace);
    shop.refuses("a.csv", &first, &["has replaced it", "--replace"]);
    assert_eq!([shop.load_with("a.csv", &first, Mode::Replace), shop.load("a.csv", &first)], [1, 0]);
}

#[test]
fn a_corrected_sheet_keeps_a_flag_that_is_all_it_has_for_a_part() {
    let shop = Shop::with_plans(&["P", "Q"]);
    let sheet = |day, rows| text(&format!("Inspection Date: 2026-03-{day}\n{VALUES}"), rows);
    shop.load("first.csv", &sheet("02", "P,C1,ERR"));
    shop.dispose("P", "no-defect");
    shop.load("final.csv", &sheet("09", "Q,C1,10.01"));
    shop.load_with("final.csv", &sheet("09", "P,C1,ERR;Q,C1,10.01"), Mode::Replace);
    assert_eq!(shop.open_findings("P"), 1);
}

#[test]
fn only_new_does_not_double_an_undated_row_below_a_new_label() {
    let (shop, sheet) = (Shop::with_plans(&["P"]), text(VALUES, "P,C1,10.01"));
    shop.load("a.csv", &sheet);
    shop.refuses_with("a.csv", &format!("Lot: 4711\n{sheet}"), Mode::OnlyNew, &["Give --replace"]);
}

#[test]
fn an_untimed_row_that_gains_a_gauge_or_a_limit_is_not_new() {
    for fuller in ["S1,C1,10.00,\"G-3, G-7\",", "S1,C1,10.00,G-3,11"] {
        let (shop, head) = (Shop::with_plans(&["S1"]), "Serial,Char,Value,Gauge,Upper\n");
        shop.load("a.csv", &text(head, "S1,C1,10.00,G-3,"));
        shop.refuses_with("a.csv", &text(head, fuller), Mode::OnlyNew, &["may be that one", "--replace"]);
    }
}

#[test]
fn only_new_does_not_double_an_untimed_row_below_a_changed_label() {
    for (old, new) in [("Page 1 of 1", "Page 1 of 2"), ("Inspector: Ana", "Inspector: Ben"), ("Lot: 7", "")] {
        for (head, day) in [(VALUES, ""), ("Serial,Char,Value,Date\n", ",2026-03-02")] {
            let shop = Shop::with_plans(&["P", "Q"]);
            let sheet = |label, rows: &str| text(&format!("{label}\n{head}"), rows);
            shop.load("a.csv", &sheet(old, &format!("P,C1,10.01{day}")));
            let grown = sheet(new, &format!("P,C1,10.01{day};Q,C1,10.02{day}"));
            shop.refuses_with("a.csv", &grown, Mode::OnlyNew, &["may be that one", "Give --replace"]);
            shop.load_with("a.csv", &grown, Mode::Replace);
            assert_eq!(["P", "Q"].map(|part| shop.counting(part, "C1").0), [1, 1]);
        }
    }
}

#[test]
fn only_new_takes_another_inspectors_equal_value_for_another_sample() {
    let (shop, head) = (Shop::with_plans(&["P"]), "Serial,Char,Sample,Value,Inspector\n");
    shop.load("a.csv", &text(head, "P,C1,left,10.01,Ana"));
    assert_eq!(shop.load_with("b.csv", &text(head, "P,C1,right,10.01,Ben"), Mode::OnlyNew), 1);
}

/// Earlier releases read these times as the first options do.
#[test]
fn a_time_that_now_needs_an_option_counts_once_whichever_reading_is_given() {
    let given = |json: Value| serde_json::from_value::<twinlaw_files::Options>(json).unwrap();
    let order = |order| given(json!({"utc_offset": "+00:00", "date_order": order}));
    let zone = |zone| given(json!({ "utc_offset": zone }));
    for (time, earlier, right) in [
        ("20.12.15 14:05:10", order("year-first"), order("day-first")),
        ("15.12.20 14:05:10", order("year-first"), order("day-first")),
        ("2020-03-02 09:00:00 PST", zone("PST=-08:00"), zone("PST=+08:00")),
    ] {
        let (mut shop, file) = (Shop::with_plans(&["S1"]), text(TIMED_VALUES, &format!("S1,C1,10.07,{time}")));
        let plain = std::mem::replace(&mut shop.options, earlier.clone());
        shop.load("a.csv", &file);
        shop.sync();
        for _ in 0..2 {
            for options in [&plain, &earlier, &right] {
                shop.options = options.clone();
                [Mode::Plain, Mode::OnlyNew].into_iter().for_each(|mode| drop(shop.try_load("a.csv", &file, mode)));
                assert_eq!((shop.values("S1").len(), shop.open_findings("S1")), (1, 1), "{time}");
            }
            shop.change_tablet();
            shop.sync();
        }
        shop.load_with("a.csv", &file, Mode::Replace);
        assert_eq!(shop.counting("S1", "C1").0, 1, "{time}");
    }
}
