//! One file at several tablets.

use super::*;
use twinlaw_runtime::Roles;

const TIMED: &str = "Serial,Char,Value,Timestamp\nS1,C1,10.01,2026-03-02 07:00:01\n";

impl Shop {
    /// Goes on at a tablet that holds nothing.
    pub(super) fn change_tablet(&mut self) {
        self.sync();
        self.tablet = self.site.tablet();
    }
}

#[test]
fn a_tablet_that_holds_another_tablets_load_refuses_it() {
    let mut shop = Shop::new();
    shop.plan_nothing("S1");
    let file = text(TIMED_VERDICTS, "S1,Leak,FAIL,2026-03-02 07:00:01;S1,Bore,PASS,2026-03-02 07:01:01");
    shop.load("test.csv", &file);
    shop.dispose("S1", "use-as-is");
    shop.accept(release("S1"));
    shop.change_tablet();
    shop.sync();
    shop.refuses("test.csv", &file, &["2 of 2", "--only-new"]);
    assert_eq!(
        (shop.load_with("test.csv", &file, Mode::OnlyNew), &shop.reading("S1")["status"]),
        (0, &json!("released"))
    );
    assert_eq!((shop.load_with("test.csv", &file, Mode::Again), &shop.reading("S1")["status"]), (2, &json!("escape")));
}

#[test]
fn loads_of_one_timed_text_are_copies_and_those_of_an_untimed_one_both_count() {
    for (file, verdict) in [(TIMED.to_owned(), "missing-measurement"), (text(VALUES, "S1,C1,10.01"), "open-hold")] {
        let mut shop = Shop::with_plans(&["S1"]);
        shop.load("test.csv", &file);
        shop.withdraw("S1", "10.01");
        shop.change_tablet();
        assert_eq!(shop.load("copy.csv", &file.replace('\n', "\r\n")), 1);
        assert_eq!(shop.order(release("S1")), verdict);
        assert_eq!(shop.counting("S1", "C1").0, u64::from(file != TIMED));
    }
}

#[test]
fn a_failure_that_two_tablets_load_offline_needs_one_disposition() {
    for mode in [Mode::Plain, Mode::Again] {
        let (mut shop, file) = (Shop::with_plans(&["S1"]), TIMED.replace("10.01", "10.20"));
        shop.load_with("test.csv", &file, mode);
        shop.dispose("S1", "use-as-is");
        shop.accept(release("S1"));
        shop.change_tablet();
        shop.load("test.csv", &file);
        shop.sync();
        assert_eq!(shop.reading("S1")["status"], "released");
    }
}

#[test]
fn the_new_rows_of_a_grown_log_are_copies_of_those_that_another_tablet_loads_with_the_rest() {
    let (mut shop, grown) = (Shop::with_plans(&["S1"]), format!("{TIMED}S1,C2,5,2026-03-02 07:01:01\n"));
    shop.load("log.csv", TIMED);
    shop.load("log.csv", &grown);
    shop.withdraw("S1", "5");
    shop.change_tablet();
    shop.load("log.csv", &grown);
    shop.sync();
    assert_eq!(shop.counting("S1", "C2").0, 0);
}

#[test]
fn a_corrected_file_replaces_the_copies_of_a_load_as_one() {
    let (mut shop, file) = (Shop::with_plans(&["S1"]), format!("{TIMED}S1,C2,5,2026-03-02 07:01:01\n"));
    for _ in 0..2 {
        shop.load("test.csv", &file);
        shop.change_tablet();
    }
    shop.sync();
    shop.load_with("test.csv", &file.replace("10.01", "10.03"), Mode::Replace);
    assert_eq!([shop.counting("S1", "C1"), shop.counting("S1", "C2")], [(1, "10.03".into()), (1, "5".into())]);
}

const ROWS: [&str; 3] =
    ["S1,C1,10.20,2026-03-02 07:00:01", "S1,C1,10.01,2026-03-02 07:01:01", "S1,C1,10.02,2026-03-02 07:02:01"];

#[test]
fn a_timed_row_counts_once_whichever_version_of_its_log_each_tablet_loads() {
    let [failed, withdrawn, new] = ROWS;
    let grown = [failed, withdrawn, new].join(";");
    let newest_first = [new, withdrawn, failed].join(";");
    let (rolled, saved_again) = ([withdrawn, new].join(";"), grown.replace("10.20", "10.2"));
    for version in [format!("{grown};S1,C2,5,"), grown, newest_first, rolled, saved_again] {
        let mut shop = Shop::with_plans(&["S1"]);
        shop.load("log.csv", &text(TIMED_VALUES, &ROWS[..2].join(";")));
        shop.withdraw("S1", "10.01");
        shop.dispose("S1", "use-as-is");
        shop.change_tablet();
        shop.load("other.csv", &text(TIMED_VALUES, &version));
        shop.sync();
        assert_eq!((shop.counting("S1", "C1").0, shop.open_findings("S1")), (2, 0), "{version}");
    }
}

#[test]
fn equal_timed_rows_count_as_often_as_one_version_has_them() {
    let (mut shop, log) = (Shop::with_plans(&["S1"]), |rows| text(TIMED_VALUES, &vec![ROWS[1]; rows].join(";")));
    for versions in [&[1, 3][..], &[2, 4], &[3]] {
        shop.change_tablet();
        versions.iter().for_each(|rows| _ = shop.load("log.csv", &log(*rows)));
    }
    shop.sync();
    assert_eq!(shop.counting("S1", "C1").0, 4);
    shop.load_with("retest.csv", &log(5), Mode::Again);
    assert_eq!(shop.counting("S1", "C1").0, 9);
}

#[test]
fn rows_of_one_time_and_value_are_no_copies_if_their_samples_or_fields_differ() {
    for column in ["Sample", "Operation"] {
        let mut shop = Shop::with_plans(&["S1"]);
        for cell in [1, 2] {
            shop.change_tablet();
            shop.load("log.csv", &format!("Serial,Char,Value,Timestamp,{column}\n{},{cell}\n", ROWS[0]));
        }
        shop.sync();
        assert_eq!(shop.open_findings("S1"), 2);
    }
}

#[test]
fn a_withdrawal_takes_the_further_values_of_each_version() {
    let (mut shop, head) = (Shop::with_plans(&["S1"]), "Serial,Char,Value,Measured Max,Timestamp\n");
    let row = "S1,C1,10.01,10.30,2026-03-02 07:00:01";
    assert_eq!(shop.load("log.csv", &text(head, row)), 2);
    shop.dispose("S1", "no-defect");
    shop.withdraw("S1", "10.01");
    shop.change_tablet();
    shop.load("log.csv", &text(head, &format!("S1,C1,10.02,10.03,2026-03-02 07:05:01;{row}")));
    shop.sync();
    assert_eq!((shop.counting("S1", "C1").0, shop.open_findings("S1")), (2, 0));
    // The other row is from a second load, and is dated before the withdrawal.
    assert_eq!(shop.order(release("S1")), "open-hold");
    shop.accept(lift("S1", twinlaw_laws::STRUCK_HOLD));
    shop.accept(release("S1"));
}

#[test]
fn a_corrected_log_replaces_rows_that_another_tablet_loaded_from_an_earlier_version() {
    for _ in 0..8 {
        let (mut shop, grown) = (Shop::new(), text(TIMED_VALUES, &ROWS[1..].join(";")));
        shop.load("log.csv", &text(TIMED_VALUES, ROWS[1]));
        shop.change_tablet();
        shop.load("log.csv", &grown);
        shop.sync();
        shop.load_with("log.csv", &grown.replace("10.01", "10.03"), Mode::Replace);
        assert_eq!(shop.counting("S1", "C1").0, 2);
    }
}

#[test]
fn a_row_counts_once_in_any_spelling_of_its_time() {
    let mut shop = Shop::with_plans(&["S1"]);
    for day in ["02.03.2026", "2026-03-02"] {
        let file = format!("Serial,Char,Value,Timestamp\nS1,C1,10.01,{day} 08:00:17\nS1,C1,10.01,{day} 19:00:17\n");
        assert_eq!(shop.load("a.csv", &file), 2);
        shop.change_tablet();
    }
    shop.sync();
    assert_eq!(shop.counting("S1", "C1").0, 2);
}

#[test]
fn hourly_rows_count_once_each_when_zones_an_hour_apart_load_them() {
    for (gauges, comment, values, findings) in [("G-3", "", 3, 0), ("G-3", "cracked", 3, 3), ("\"G-3, G-7\"", "", 6, 0)]
    {
        let mut shop = Shop::with_plans(&["S1"]);
        let rows =
            ["11:00 AM", "12:00 PM", "1:00 PM"].map(|time| format!("S1,C1,10.01,{gauges},2026-03-02 {time},{comment}"));
        for offset in ["+01:00", "+02:00", "+01:00", "+13:00"] {
            shop.options.utc_offset = offset.parse().ok();
            shop.load("a.csv", &text("Serial,Char,Value,Gauge,Timestamp,Comment\n", &rows.join(";")));
            shop.sync();
            assert_eq!(
                (shop.counting("S1", "C1").0, shop.open_findings("S1")),
                (values, findings),
                "{gauges} {offset}"
            );
            shop.change_tablet();
        }
    }
}

#[test]
fn a_recall_spares_a_row_that_two_zones_have_loaded_only_if_it_is_older_in_both() {
    for (since, count) in [("2026-03-02T07:00:17Z", 0), ("2026-03-02T07:00:18Z", 1)] {
        for offsets in [["+01:00", "+09:00"], ["+09:00", "+01:00"]] {
            let mut shop = Shop::with_plans(&["S1"]);
            for offset in offsets {
                shop.options.utc_offset = offset.parse().ok();
                shop.load("a.csv", "Serial,Char,Value,Gauge,Timestamp\nS1,C1,10.01,G-3,2026-03-02 08:00:17\n");
                shop.change_tablet();
            }
            shop.accept(json!({"kind": "recall", "gauge": "G-3", "since": since, "text": "dropped"}));
            assert_eq!((shop.order(release("S1")) == "accepted", shop.counting("S1", "C1").0), (count == 1, count));
        }
    }
}

#[test]
fn a_file_that_was_read_in_the_wrong_zone_can_be_replaced() {
    for gauges in ["G-3", "\"G-3, G-7\""] {
        let mut shop = Shop::with_plans(&["S1"]);
        let file = format!("Serial,Char,Value,Gauge,Timestamp\nS1,C1,10.01,{gauges},2026-03-02 08:00:17\n");
        let count = shop.load("a.csv", &file);
        shop.options.utc_offset = "+01:00".parse().ok();
        assert_eq!(shop.load_with("a.csv", &file, Mode::Replace), count);
        assert_eq!(shop.counting("S1", "C1").0, count as u64);
    }
}

#[test]
fn equal_rows_in_the_hour_that_comes_twice_stay_apart_if_they_name_their_zones() {
    let shop = Shop::with_plans(&["S1"]);
    shop.load("a.csv", &text(TIMED_VALUES, "S1,C1,10.20,2026-10-25 02:30 CEST;S1,C1,10.20,2026-10-25 02:30 CET"));
    assert_eq!(shop.open_findings("S1"), 2);
}

#[test]
fn a_revocation_voids_only_the_rows_that_no_trusted_tablet_has_loaded() {
    let mut shop = Shop::with_plans(&["A"]);
    let (lost, row) = (shop.site.tablet(), "A,C1,10.01,2026-01-05T10:00:00Z");
    send(&shop.plant, &lost);
    shop.load("a.csv", &text(TIMED_VALUES, row));
    shop.sync();
    shop.tablet = lost;
    shop.load("a.csv", &text(TIMED_VALUES, &format!("{row};A,C1,10.02,2026-01-05T10:01:00Z")));
    shop.sync();
    let decree = twinlaw_history::Decree::Revoke { writer: shop.tablet.identity().id(), last: None };
    assert_eq!(gists(&tick(&shop.plant, shop.plant.as_plant().revocation_orders(&[decree]).orders)), ["accepted"]);
    let counting = &read(&shop.plant, "A")["measurements"]["C1"];
    assert_eq!((&counting["count"], &counting["value"]), (&json!(1), &json!("10.01")));
}

#[test]
fn a_trusted_copy_that_comes_after_a_revocation_counts_unless_the_row_is_struck_once_more() {
    let sheet = text("Serial,Char,Value,Timestamp,Gauge\n", "A,C1,10.01,2026-01-05T10:00:00Z,\"ring-2, cmm-1\"");
    for (strike, count) in [("nothing", 2), ("void", 0), ("withdrawal", 0), ("revocation", 0)] {
        let mut shop = Shop::with_plans(&["A"]);
        shop.options = serde_json::from_value(json!({"gauge_list": "several"})).unwrap();
        let trusted = shop.site.tablet();
        send(&shop.plant, &trusted);
        shop.load("a.csv", &sheet);
        let revoke = |shop: &Shop| {
            shop.sync();
            let decree = twinlaw_history::Decree::Revoke { writer: shop.tablet.identity().id(), last: None };
            assert_eq!(
                gists(&tick(&shop.plant, shop.plant.as_plant().revocation_orders(&[decree]).orders)),
                ["accepted"]
            );
        };
        revoke(&shop);
        let id = shop.entries("A", "measure")[1]["id"].clone();
        shop.tablet = trusted;
        shop.load("a.csv", &sheet);
        match strike {
            "void" => shop.accept(json!({"kind": "void", "part": "A", "measurements": [id], "text": "wrong"})),
            "withdrawal" => shop.record(json!({"kind": "correct", "part": "A", "target": id, "text": "wrong"})),
            "revocation" => revoke(&shop),
            _ => {}
        }
        shop.sync();
        assert_eq!(shop.counting("A", "C1").0, count, "{strike}");
        assert_eq!(shop.reading("A"), read(&shop.plant, "A"));
        assert_eq!(shop.try_load("a.csv", &sheet, Mode::Replace).unwrap().withdrawn, [], "{strike}");
    }
}

#[test]
fn a_trusted_copy_that_saw_less_counts_but_answers_no_rework_on_a_revoked_tablets_word() {
    let mut shop = Shop::with_plans(&["A"]);
    shop.load("a.csv", &text(TIMED_VALUES, &format!("A,C1,10.30,{}", shop.now())));
    shop.change_tablet();
    shop.sync();
    shop.dispose("A", "rework");
    let retest = text(TIMED_VALUES, &format!("A,C1,10.01,{}", shop.now()));
    shop.load("b.csv", &retest);
    assert_eq!(shop.open_findings("A"), 0);
    let decree = twinlaw_history::Decree::Revoke { writer: shop.tablet.identity().id(), last: None };
    shop.change_tablet();
    shop.load("b.csv", &retest);
    assert_eq!(gists(&tick(&shop.plant, shop.plant.as_plant().revocation_orders(&[decree]).orders)), ["accepted"]);
    shop.sync();
    assert_eq!((shop.counting("A", "C1").0, shop.open_findings("A")), (2, 1));
}

#[test]
fn a_log_that_drops_its_oldest_row_between_two_zones_keeps_each_failure() {
    let mut shop = Shop::with_plans(&["S1"]);
    for (offset, times) in [("+01:00", ["08:00", "08:30"]), ("+02:00", ["08:30", "09:00"])] {
        shop.options.utc_offset = offset.parse().ok();
        shop.load("a.csv", &text(TIMED_VALUES, &times.map(|time| format!("S1,C1,11,2026-03-02 {time}")).join(";")));
        shop.change_tablet();
    }
    shop.sync();
    assert_eq!(shop.open_findings("S1"), 3);
}

const JOB: &str = "Inspection Date:,2026-03-02 08:00:17\nSerial,Char,Value,Gauge\nS1,C1,10.01,G-3\nS1,C1,10.01,G-3\n";

impl Shop {
    /// Loads the job's sheet at a tablet that holds nothing but the decrees.
    fn load_job_apart(&mut self, offset: &str, is_finalised: bool) {
        self.change_tablet();
        if is_finalised {
            let decree = twinlaw_history::Item::Decree(twinlaw_history::Formats::FINALISED.decree());
            let packs = twinlaw_history::seal_suffix(&self.site.root, None, vec![decree], false).unwrap();
            let mut spool = self.tablet.store().spool();
            packs.iter().for_each(|pack| spool.append_pack(pack.bytes()).unwrap());
            admit(&self.tablet, verified(&self.tablet, spool));
        }
        self.options.utc_offset = offset.parse().ok();
        assert_eq!(self.load("a.csv", JOB), 2);
        self.sync();
    }
}

#[test]
fn a_sheet_with_its_time_in_its_head_counts_once_in_two_zones_and_a_recall_of_either_time_voids_it() {
    for offsets in [["+01:00", "+09:00"], ["+09:00", "+01:00"]] {
        let mut shop = Shop::with_plans(&["S1"]);
        offsets.into_iter().for_each(|offset| shop.load_job_apart(offset, true));
        assert_eq!(shop.counting("S1", "C1").0, 2);
        shop.accept(json!({"kind": "recall", "gauge": "G-3", "since": "2026-03-02T05:00:00Z", "text": "dropped"}));
        assert_eq!((shop.order(release("S1")), shop.counting("S1", "C1").0), ("missing-measurement", 0));
    }
}

#[test]
fn a_correction_of_such_a_sheets_zone_is_no_copy_of_the_values_that_it_withdraws() {
    let mut shop = Shop::with_plans(&["S1"]);
    shop.load_job_apart("+09:00", true);
    shop.options.utc_offset = "+01:00".parse().ok();
    assert_eq!((shop.load_with("a.csv", JOB, Mode::Replace), shop.counting("S1", "C1").0), (2, 2));
}

#[test]
fn such_a_sheet_counts_once_across_the_finalising() {
    for loads in [
        &[("+00:00", false), ("+00:00", true)][..],
        &[("+01:00", false), ("+01:00", true)],
        &[("+01:00", false), ("+09:00", true), ("+01:00", true)],
    ] {
        let mut shop = Shop::with_plans(&["S1"]);
        loads.iter().for_each(|(offset, is_finalised)| shop.load_job_apart(offset, *is_finalised));
        assert_eq!(shop.counting("S1", "C1").0, 2, "{loads:?}");
    }
}

#[test]
fn equal_sheets_an_hour_apart_both_count_across_the_finalising() {
    let mut shop = Shop::with_plans(&["S1"]);
    shop.options.utc_offset = "+01:00".parse().ok();
    shop.load("later.csv", &JOB.replace("08:00", "09:00"));
    shop.load_job_apart("+01:00", true);
    assert_eq!(shop.counting("S1", "C1").0, 4);
}

#[test]
fn only_a_part_with_such_a_sheet_of_two_zones_has_its_receipts_in_schema_6() {
    for (second, schema, count_by_laws_5) in [("+01:00", 5, 2), ("+09:00", 6, 4)] {
        let mut shop = Shop::with_plans(&["S1"]);
        ["+01:00", second].into_iter().for_each(|offset| shop.load_job_apart(offset, true));
        assert_eq!(shop.order(release("S1")), "accepted");
        let lane = shop.plant.reader().lane("S1", None).unwrap();
        assert_eq!(lane.runs().iter().map(|held| held.run.schema()).max(), Some(schema));
        let reading = shop.plant.reading_by(twinlaw_laws::Laws::Five, "S1", &twinlaw_runtime::At::Latest).unwrap();
        let reading: Value = serde_json::from_slice(&reading).unwrap();
        assert_eq!(reading["measurements"]["C1"]["count"], count_by_laws_5);
    }
}
