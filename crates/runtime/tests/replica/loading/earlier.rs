//! Files that an earlier release loaded, and read otherwise.

use super::*;

const TIME: &str = "2026-03-02 07:01:11";

/// A value as 0.1.0 saved it: dated at the load, and with no limits.
fn record_as_earlier(shop: &Shop, part: &str, value: &str, place: &str) {
    let mut old = measure(part, value);
    old["source"] = format!("log.csv:{place}").into();
    shop.record(old);
}

#[test]
fn a_row_that_was_dated_at_its_load_is_old_and_one_with_another_time_is_new() {
    // Some times were not even kept as text.
    for place in [format!("2 ({TIME})"), "2".into()] {
        let shop = Shop::with_plans(&["P", "Q"]);
        record_as_earlier(&shop, "P", "10.20", &place);
        shop.dispose("P", "use-as-is");
        shop.accept(release("P"));
        let log = text(TIMED_VALUES, &format!("P,C1,10.20,{TIME}"));
        shop.refuses("log.csv", &log, &["1 of 1", "--only-new"]);
        assert_eq!(shop.load_with("log.csv", &log, Mode::OnlyNew), 0);
        assert_eq!(shop.load("log.csv", &(log + "Q,C1,10.01,2026-03-02 08:00\n")), 1);
        assert_eq!(shop.reading("P")["status"], "released");
        let retest = text(TIMED_VALUES, &format!("P,C1,10.20,{}", shop.now()));
        assert_eq!(shop.load_with("retest.csv", &retest, Mode::OnlyNew), 1);
    }
}

#[test]
fn a_withdrawn_value_comes_back_under_no_option_but_again_unless_it_now_fails() {
    let head = "Serial,Char,Value,Upper,Timestamp\n";
    for mode in [Mode::OnlyNew, Mode::Replace] {
        for (upper, saved) in [("", 0), ("10.05", 0), ("10.00", 1)] {
            let shop = Shop::with_plans(&["P"]);
            record_as_earlier(&shop, "P", "10.01", &format!("2 ({TIME})"));
            shop.withdraw("P", "10.01");
            let log = text(head, &format!("P,C1,10.010,{upper},{TIME}"));
            assert_eq!([shop.load_with("log.csv", &log, mode), shop.load("log.csv", &log)], [saved, 0]);
            assert_eq!(shop.order(release("P")), ["missing-measurement", "open-hold"][saved]);
            assert_eq!(shop.open_findings("P"), saved);
        }
    }
}
