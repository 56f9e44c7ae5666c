//! A refused file stops its failing parts until it is loaded.

use super::*;
use twinlaw_runtime::Roles;

const ODD: &str = "Serial,Char,Upper,Value,Odd\nS1,C1,11,10.01,x\nS1,C2,5,6,x\nS2,C1,11,10.01,x\n";

impl Shop {
    /// Has the file refused twice, and returns how many entries that adds.
    #[track_caller]
    fn adds_by_refusing(&self, text: &str) -> u64 {
        let before = self.tablet.entries();
        let [first, second] = [(); 2]
            .map(|()| (self.try_load("a", text, Mode::Plain).expect_err(text).to_string(), self.tablet.entries()));
        assert_eq!(first, second);
        first.1 - before
    }

    fn stand_ins(&self, part: &str) -> usize {
        self.reading(part)["open_findings"].as_array().unwrap().iter().filter(|it| it["code"] == "refused-file").count()
    }
}

#[test]
fn each_kind_of_failure_in_a_refused_file_stops_its_part_and_leaves_nothing_once_the_file_loads() {
    let failed = qif("S1", "<Name>G</Name>", "<Odd>1</Odd>", "PASS", "").replace("Enum>PASS</Char", "Enum>FAIL</Char");
    for file in [
        ODD,
        "Serial,Char,Value,Odd\nS2,C1,10.00,x\nS1,C1,10.20,x\n",
        "Serial,Char,Value,Comment,Odd\nS1,C1,10.00,cracked,x\nS2,C1,10.00,no burrs,x\n",
        "Serial: S2\nChar,Result\nLeak,PASS\n\nOdd: x\nSerial: S1\nChar,Result\nLeak,FAIL\n",
        "Odd: x\nSerial: S1\nResult: FAIL\nChar,Value\nC1,10.00\n",
        "K0100 1\nK9999 x\nK2001/1 C2\nK2111/1 5\nK0001/1 4\nK0014/1 S2\nK0001/1 6\nK0014/1 S1\n",
        &failed,
        &qif("S1", "<Name>G</Name>", "<Odd>1</Odd>", "FAIL", ""),
    ] {
        let mut shop = Shop::with_plans(&["S1", "S2"]);
        shop.record(json!({"kind": "measure", "part": "S1", "characteristic": "C1", "value": "10.02"}));
        assert!(shop.adds_by_refusing(file) > 0, "{file}");
        assert_eq!((shop.order(release("S1")), shop.open_findings("S2")), ("open-finding", 0), "{file}");
        shop.options.ignore = vec!["Odd".into(), "K9999".into()];
        shop.load("a", file);
        assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1), "{file}");
        shop.dispose("S1", "use-as-is");
        shop.accept(release("S1"));

        shop.options.ignore.clear();
        assert_eq!(shop.adds_by_refusing(file), 0, "{file}");
        shop.change_tablet();
        shop.sync();
        assert_eq!(shop.adds_by_refusing(&file.replace('\n', " \n")), 0, "{file}");
    }
}

#[test]
fn a_mended_file_answers_a_stand_in_only_by_saving_its_failure() {
    let shop = Shop::with_plans(&["S1", "S2"]);
    assert_eq!([ODD, &format!("{ODD}S1,C3,5,4,x\n")].map(|it| shop.adds_by_refusing(it)), [3, 1]);
    assert_eq!(["S1", "S2"].map(|part| shop.open_findings(part)), [1, 0]);
    for (value, left) in [("4", 1), ("5.1", 1), ("6.0", 0)] {
        shop.load_with("a", &format!("Serial,Char,Upper,Value\nS1,C2,5,{value}\n"), Mode::Again);
        assert_eq!(shop.stand_ins("S1"), left, "{value}");
    }
}

#[test]
fn a_part_that_only_seemed_to_fail_is_as_it_was_once_any_tablet_loads_the_file() {
    let (mut shop, file) = (Shop::with_plans(&["S1"]), "Serial,Char,Value,Odd\nS1,C1,10.00,NOK\n");
    let other = shop.site.tablet();
    send(&shop.plant, &other);
    assert_eq!(shop.adds_by_refusing(file), 1);
    shop.sync();
    let first = std::mem::replace(&mut shop.tablet, other);
    assert_eq!(shop.adds_by_refusing(file), 1);
    shop.sync();
    assert_eq!(shop.stand_ins("S1"), 1);
    (shop.tablet, shop.options.ignore) = (first, vec!["Odd".into()]);
    shop.load("a", file);
    shop.accept(release("S1"));
}

#[test]
fn a_file_that_may_be_recorded_already_stops_a_part_only_for_a_new_failure() {
    let shop = Shop::with_plans(&["S1"]);
    shop.load("a", &text(VALUES, "S1,C1,10.20"));
    assert_eq!(shop.adds_by_refusing(&text(VALUES, "S1,C1,10.01;S1,C1,10.20")), 1);
    assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1));
    assert_eq!(shop.adds_by_refusing(&text(VALUES, "S1,C1,10.30")), 1);
    shop.load_with("a", &text(VALUES, "S1,C1,10.30"), Mode::Again);
    assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 2));
}

#[test]
fn nothing_is_flagged_where_the_part_or_the_failure_is_in_doubt() {
    let mut shop = Shop::with_plans(&["S1"]);
    for file in [
        "Serial,Char,Value,Gauge\nS1,C1,1",
        "Serial,Char,Value,Gauge\nS1,C1,9,99,G\n",
        "Char,Upper,Value\nC2,5,4\nSerial: S1\nChar,Upper,Value\nC2,5,6\nSerial: S2\n",
    ] {
        assert_eq!(shop.adds_by_refusing(file), 0, "{file}");
    }
    for (part, file) in [
        (None, "Serial,Char,Upper,Value,Odd\nS8/S9,C2,5,6,x\n"),
        (None, "Serial,Char,Upper,Value\nS8/S9,C2,5,6\n"),
        (Some("S1".to_owned()), "Serial,Char,Upper,Value,Odd\nS9,C2,5,6,x\n"),
    ] {
        shop.options.part = part;
        assert_eq!(shop.adds_by_refusing(file), 0);
        // The lines after the first are the options that the file needs.
        let refusal = shop.try_load("a", file, Mode::Plain).unwrap_err();
        assert!(refusal.detail().lines().next().unwrap().ends_with("has not stopped: a:2"), "{refusal}");
    }
}

#[test]
fn a_file_in_another_encoding_stops_its_part_until_that_is_named() {
    let mut shop = Shop::with_plans(&["S1"]);
    for (encoding, stand_ins) in [(None, 1), (Some("windows-1252".to_owned()), 0)] {
        shop.options.encoding = encoding;
        let bytes = b"Serial,Char,Upper,Value\nS1,L\xe4nge,5,6\n";
        let file = RawFile { name: "a", bytes, options: &shop.options, beside: &|_| unreachable!() };
        assert_eq!(shop.tablet.as_tablet().load_file(&file, &Load::default(), shop.tick()).is_err(), stand_ins == 1);
        assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (stand_ins, 1));
    }
}

#[test]
fn a_failure_is_neither_old_nor_answered_because_another_resembles_it() {
    let log = "Serial,Char,Result,Timestamp\nS1,Leak,Fail,2026-03-05 08:00\n";
    for (slight, grave) in [
        (log, &*format!("{log}S1,Leak,Fail,2026-03-08 10:30\n")),
        ("Serial,Char,Result,Comment\nS1,Look,Fail,scratched\n", "Serial,Char,Result,Comment\nS1,Look,Fail,cracked\n"),
        ("Serial,Char,Upper,Value\nS1,C2,5,5.01\n", "Serial,Char,Result\nS1,C2,Fail\n"),
        ("Comment,label smudged\nSerial,Char,Value\nS1,C1,10\n", "Comment,cracked\nSerial,Char,Value\nS1,C1,10\n"),
        ("Serial,Char,Result\nS1,外径,Fail\n", "Serial,Char,Result\nS1,内径,Fail\n"),
        ("Serial,Char,Sample,Value\nS1,C1,B,11\n", "Serial,Char,Sample,Value\nS1,C1,A,11\n"),
    ] {
        for is_refused_first in [false, true] {
            let shop = Shop::with_plans(&["S1"]);
            let refuse = || shop.adds_by_refusing(&format!("Odd: x\n{grave}"));
            is_refused_first.then(refuse);
            shop.load("a", slight);
            (!is_refused_first).then(refuse);
            assert_eq!(shop.stand_ins("S1"), 1, "{is_refused_first} {grave}");
        }
    }
}

#[test]
fn a_text_that_was_loaded_for_one_part_still_stops_another() {
    let (mut shop, file) = (Shop::with_plans(&["S1", "S2"]), "Char,Result,Odd\nLeak,Fail,x\n");
    (shop.options.part, shop.options.ignore) = (Some("S2".into()), vec!["Odd".into()]);
    shop.load("a", file);
    (shop.options.part, shop.options.ignore) = (Some("S1".into()), Vec::new());
    assert_eq!(shop.adds_by_refusing(file), 1);
}

#[test]
fn a_file_that_is_mended_above_its_failures_leaves_no_stand_in_and_gives_none_later() {
    for file in [
        "Serial,Char,Value,Gauge,Comment\nS1,C1,11,\"G-3, G-7\",cracked\nS1,C1,11,G-3,\n",
        "Serial,Char,Feature,Value\nS1,C1,hole A,11\nS1,C1,hole A,11\nS1,C1,hole B,11\n",
        "Serial,Char,Measured 1,Measured 2,Pass/Fail\nS1,C1,10.01,10.02,Fail\n",
        "Serial: S1\nResult: FAIL\nStatus: FAIL\nComment: cracked\nChar,Value\nC1,10\n",
    ] {
        let shop = Shop::with_plans(&["S1"]);
        assert!(["x", "y"].iter().all(|odd| shop.adds_by_refusing(&format!("Odd: {odd}\n{file}")) > 0));
        shop.load("a", file);
        assert_eq!((shop.stand_ins("S1"), shop.adds_by_refusing(&format!("Odd: z\n{file}"))), (0, 0), "{file}");
    }
}

#[test]
fn a_part_that_the_tablet_does_not_know_is_stopped_too() {
    let mut shop = Shop::new();
    assert_eq!((shop.adds_by_refusing(ODD), shop.stand_ins("S1")), (3, 1));
    assert_eq!(["S1", "S2"].map(|part| shop.open_findings(part)), [1, 0]);
    shop.options.ignore = vec!["Odd".into()];
    shop.load("a", ODD);
    assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1));
}

#[test]
fn only_an_equal_failure_of_the_same_time_accounts_for_a_refused_one() {
    let (stamp, job) = (
        "<TimeStamp>2026-03-DAYT08:00:00Z</TimeStamp>",
        "<InspectionTraceability><InspectionStart>2026-03-DAYT08:00:00Z</InspectionStart></InspectionTraceability>",
    );
    for (file, odd) in [
        ("ODDSerial,Char,Value,Date\nS2,C1,10,2026-03-01 23:00\nS1,C1,11,2026-03-DAY 08:00\n", "Odd: x\n"),
        ("ODDSerial,Char,Value,Date\nS1,C1,11,2026-03-DAYT08:00:00Z\n", "Odd: x\n"),
        ("ODDInspection Date: 2026-03-DAY\nSerial,Char,Value,Time\nS1,C1,11,08:00\n", "Odd: 2026-03-01\n"),
        ("ODDSerial: S1\nResult: FAIL\nChar,Value,Date\nC1,10,2026-03-DAY\n", "Odd: x\n"),
        (
            "K0100 1\nODDK2001/1 C2\nK2111/1 5\nK0001/1 6\nK0004/1 DAY.03.2026/08:00:00\nK0014/1 S1\n",
            "K9999 01.03.2026/08:00:00\n",
        ),
        (
            &qif("S1", "<Name>G</Name>", &format!("ODD{stamp}"), "PASS", "")
                .replace("Enum>PASS</Char", "Enum>FAIL</Char"),
            "<Odd>1</Odd>",
        ),
        (&qif("S1", "<Name>G</Name>", "ODD", "FAIL", job), "<Odd>1</Odd>"),
    ] {
        for (day, is_refused_first) in [("01", false), ("01", true), ("02", false), ("02", true)] {
            let shop = Shop::with_plans(&["S1", "S2"]);
            let refuse = || shop.adds_by_refusing(&file.replace("DAY", day).replace("ODD", odd));
            is_refused_first.then(refuse);
            shop.load("a", &file.replace("DAY", "01").replace("ODD", ""));
            (!is_refused_first).then(refuse);
            // An overall fail has no time, and the load has saved one as a finding.
            let is_answered = day == "01" || (is_refused_first && file.contains("Result: FAIL"));
            assert_eq!(shop.stand_ins("S1"), usize::from(!is_answered), "{day} {is_refused_first} {file}");
        }
    }
}

#[test]
fn a_file_whose_times_were_respelled_or_mended_answers_its_stand_ins() {
    for refused in ["2026-03-22 08:00:17", "46103.33", "2099-03-22 08:00"] {
        let mut shop = Shop::with_plans(&["S1"]);
        shop.options.loading = Some(twinlaw_files::Loading::here_and_now());
        assert_eq!(shop.adds_by_refusing(&format!("Odd: x\n{TIMED_VALUES}S1,C1,11,{refused}\n")), 1);
        shop.load("a", &text(TIMED_VALUES, "S1,C1,11,3/22/2026 8:00"));
        assert_eq!(shop.stand_ins("S1"), 0, "{refused}");
    }
}

#[test]
fn each_refused_retest_stops_its_part_once_if_it_is_said_to_be_new() {
    let mut shop = Shop::with_plans(&["S1", "S2"]);
    let first = Load { written_at_ns: Some(1), ..Load::default() };
    shop.options.ignore = vec!["Odd".into()];
    shop.load_as("a", ODD, &first).unwrap();
    for is_loaded in [false, true, false] {
        shop.dispose("S1", "use-as-is");
        let ignored = std::mem::take(&mut shop.options.ignore);
        assert!((0..2).all(|_| shop.try_load("a", ODD, Mode::Again).is_err()));
        shop.options.ignore = ignored;
        shop.load_as("a", ODD, &first).unwrap();
        assert_eq!(shop.stand_ins("S1"), 1);
        if is_loaded {
            shop.load_with("a", ODD, Mode::Again);
            assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1));
        }
    }
}

#[test]
fn a_wiped_tablets_flag_is_no_copy_of_one_that_its_earlier_life_withdrew() {
    let mut shop = Shop::with_plans(&["S1", "S2"]);
    let wiped = shop.site.copy(&shop.tablet);
    assert_eq!((shop.adds_by_refusing(ODD), shop.stand_ins("S1")), (3, 1));
    shop.options.ignore = vec!["Odd".into()];
    shop.load("a", ODD);
    shop.dispose("S1", "use-as-is");
    wiped.as_tablet().forget_past(shop.tick()).unwrap();
    shop.tablet = wiped;
    assert_eq!((shop.adds_by_refusing(ODD), shop.stand_ins("S1")), (3, 1));
    shop.sync();
    assert_eq!(shop.stand_ins("S1"), 1);
}

#[test]
fn a_value_whose_plan_the_tablet_lacks_stops_its_part_only_if_that_plan_fails_it() {
    let file = "Serial,Char,Upper,Value\nS1,C1,12,11.0\nS2,C1,12,10.01\n";
    let line = json!({"characteristic": "C1", "upper": "10.05"});
    let revise = |part| json!({"kind": "revise", "part": part, "revision": "A", "characteristics": [line]});
    for (is_mended, is_planned_first) in [(false, false), (false, true), (true, false)] {
        let (mut shop, refused) = (Shop::new(), format!("Odd: x\n{file}"));
        let blind = shop.site.tablet();
        is_planned_first.then(|| ["S1", "S2"].map(|part| shop.accept(revise(part))));
        shop.tablet = blind;
        assert_eq!((shop.adds_by_refusing(&refused), shop.open_findings("S1")), (2, 0));
        shop.sync();
        (!is_planned_first).then(|| ["S1", "S2"].map(|part| shop.accept(revise(part))));
        assert_eq!((["S1", "S2"].map(|part| shop.open_findings(part)), shop.adds_by_refusing(&refused)), ([1, 0], 0));
        shop.options.ignore = vec!["Odd".into()];
        shop.load("a", if is_mended { file } else { &refused });
        assert_eq!(
            ["S1", "S2"].map(|it| (shop.open_findings(it), shop.entries(it, "correct").len())),
            [(1, 1), (0, 1)]
        );
        shop.accept(release("S2"));
    }
}

#[test]
fn a_file_that_is_refused_for_its_key_stops_its_failing_part() {
    let (shop, keyed) = (Shop::with_plans(&["S1", "S2"]), Load { key: Some("k".into()), ..Load::default() });
    shop.load_as("a", &text(VALUES, "S2,C1,10.00"), &keyed).unwrap();
    assert_eq!(shop.load_as("a", &text(VALUES, "S1,C1,11"), &keyed).unwrap_err().kind(), Code::KeyReused);
    assert_eq!(shop.stand_ins("S1"), 1);
    shop.load("a", &text(VALUES, "S1,C1,11"));
    assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1));
}

#[test]
fn a_value_in_a_comment_of_a_refused_file_stops_its_part_if_a_load_would_flag_it() {
    let in_qif = qif("S1", "<Name>G</Name>", "<Description>actual 10.5</Description><Odd>1</Odd>", "PASS", "");
    for file in [
        "Serial,Char,Value,Lower,Upper,Comment,Odd\nS1,C1,10.01,9.9,10.1,actual 10.5,x\n",
        "Serial,Char,Value,Comment,Odd\nS1,C1,10.01,actual 10.5,x\n",
        "Serial: S1\nComment: C1 actual 10.5\nChar,Value,Odd\nC1,10.01,x\n",
        "K0100 1\nK9999 x\nK2001/1 C1\nK2111/1 10.1\nK0001/1 10.01\nK0009/1 actual 10.5\nK0014/1 S1\n",
        &in_qif,
    ] {
        let mut shop = Shop::with_plans(&["S1"]);
        shop.adds_by_refusing(file);
        assert_eq!(shop.stand_ins("S1"), 1, "{file}");
        shop.options.ignore = vec!["Odd".into(), "K9999".into()];
        shop.load("a", file);
        assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1), "{file}");

        if !file.contains("C1 actual") {
            let shop = Shop::with_plans(&["S1"]);
            shop.adds_by_refusing(&file.replace("10.5", "10.01"));
            assert_eq!(shop.open_findings("S1"), 0, "{file}");
        }
    }
}

#[test]
fn a_value_that_fails_only_a_later_plan_stops_its_part_once_until_its_file_is_loaded() {
    let (mut shop, file) = (Shop::with_plans(&["S1", "S2"]), "Serial,Char,Value,Odd\nS1,C1,10.04,x\nS2,C1,10.01,x\n");
    assert_eq!((shop.adds_by_refusing(file), shop.open_findings("S1")), (2, 0));
    let line = json!({"characteristic": "C1", "upper": "10.02"});
    for part in ["S1", "S2"] {
        shop.accept(json!({"kind": "revise", "part": part, "revision": "B", "characteristics": [line]}));
    }
    assert_eq!((["S1", "S2"].map(|part| shop.open_findings(part)), shop.adds_by_refusing(file)), ([1, 0], 0));
    shop.options.ignore = vec!["Odd".into()];
    shop.load("a", file);
    assert_eq!(["S1", "S2"].map(|it| (shop.open_findings(it), shop.entries(it, "correct").len())), [(1, 1), (0, 1)]);
    shop.accept(release("S2"));
}

#[test]
fn a_mended_file_answers_the_stand_in_for_an_extreme_of_a_sample() {
    for (heading, cells) in [("Measured Max", "10.0,10.5"), ("Measured Min", "10.0,9.5")] {
        let (shop, head) = (Shop::with_plans(&["S1"]), format!("Serial,Char,Sample,Lower,Upper,Value,{heading}"));
        assert!(shop.adds_by_refusing(&format!("{head},Odd\nS1,C9,hole A,9.9,10.1,{cells},x\n")) > 0);
        assert_eq!(shop.stand_ins("S1"), 1);
        shop.load("a", &format!("{head}\nS1,C9,hole A,9.9,10.1,{cells}\n"));
        assert_eq!((shop.stand_ins("S1"), shop.open_findings("S1")), (0, 1), "{heading}");
    }
}

#[test]
fn a_recorded_invalid_value_accounts_for_one_equal_value() {
    for (limit, time) in [("", ""), ("K2111/1 11\n", ""), ("K2111/1 11\n", "K0004/1 12.03.2020/10:00:05\n")] {
        let (shop, invalid) = (Shop::with_plans(&["S1"]), format!("K0001/1 99\nK0002/1 290\n{time}K0014/1 S1\n"));
        let file = |odd: &str, count| format!("K0100 1\n{odd}K2001/1 C1\n{limit}{}", invalid.repeat(count));
        shop.load("a", &file("", 1));
        assert_eq!([1, 2].map(|count| shop.adds_by_refusing(&file("K9999 x\n", count))), [0, 1], "{limit}{time}");
    }
}

impl Shop {
    /// Goes on in `earlier`, which is given the file before it has its loads back. Returns the stand-ins that are left then.
    fn left_after_regaining(&mut self, earlier: Node, file: &str) -> usize {
        self.sync();
        self.tablet = earlier;
        self.tablet.as_tablet().forget_past(self.tick()).unwrap();
        self.try_load("a", file, Mode::OnlyNew).expect_err(file);
        self.sync();
        self.tablet.as_tablet().withdraw_flags_of_regained_loads(self.tick()).unwrap();
        let open = self.reading("S1")["open_findings"].clone();
        open.as_array()
            .unwrap()
            .iter()
            .filter(|it| it["code"].as_str().is_some_and(|it| it.starts_with("refused")))
            .count()
    }
}

#[test]
fn a_tablet_that_gets_its_loads_back_withdraws_only_the_flags_that_those_account_for() {
    let (local, zoned) = ("S1,C1,10.07,2020-03-02 07:00:05", "S1,C1,10.07,2020-03-02T07:00:05Z");
    for (head, loaded, refused, left) in [
        (TIMED_VALUES, local, local.to_owned(), 0),
        (TIMED_VALUES, zoned, zoned.to_owned(), 0),
        (TIMED_VALUES, local, format!("{local};S1,C1,10.07,2020-03-02 07:00:45"), 1),
        (TIMED_VALUES, local, format!("{local};{local}"), 1),
        (VALUES, "S1,C1,10.07", "S1,C1,10.07;S1,C1,10.08".into(), 1),
        (VERDICTS, "S1,Leak,FAIL", "S1,Leak,FAIL".into(), 0),
        (VALUES, "S1,Leak,FAIL;S1,C1,10.01", "S1,Leak,FAIL;S1,C1,10.02".into(), 1),
    ] {
        let mut shop = Shop::with_plans(&["S1"]);
        let empty = shop.site.copy(&shop.tablet);
        shop.load("a", &text(head, loaded));
        assert_eq!(shop.left_after_regaining(empty, &text(head, &refused)), left, "{refused}");
    }
}

#[test]
fn a_failure_that_a_restored_tablet_still_held_does_not_account_for_a_second() {
    let mut shop = Shop::with_plans(&["S1"]);
    shop.load("a", &text(VALUES, "S1,C1,10.07"));
    shop.sync();
    let backup = shop.site.copy(&shop.tablet);
    assert_eq!(shop.left_after_regaining(backup, &text(VALUES, "S1,C1,10.07;S1,C1,10.07")), 1);
}
