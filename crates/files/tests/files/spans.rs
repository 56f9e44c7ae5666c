//! Over generated files: however a file writes a value's time, a recall since that time voids the value.

use fastrand::Rng;
use jiff::{SignedDuration, Timestamp, tz};
use serde_json::json;

use crate::pick;
use crate::shop::{self, Shop};

#[test]
fn a_recall_spares_a_value_only_if_all_the_time_that_its_file_can_mean_is_earlier() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let (hours, taken) = (rng.i8(-11..=12), Timestamp::from_second(1_790_000_000 + rng.i64(0..86_400)).unwrap());
        let [before, after] = [-1, 1].map(|sign| taken + SignedDuration::from_mins(sign * rng.i64(1..600)));
        let local = |time: Timestamp, form: &str| tz::offset(hours).to_datetime(time).strftime(form).to_string();
        let form = pick(rng, &["%F", "%d.%m.%Y", "%F 00:00:00", "%F %H:%M", "%F %T"]);
        let [start, own, end] = [before, taken, after].map(|it| local(it, form));
        let (table, dfq) =
            ("Serial,Char,Value,Gauge\nP,C1,10.01,G-3\n", "K2001/1 C1\nK2401/1 G-3\nK0001/1 10.01\nK0014/1 P\n");
        let qif = |times: String| {
            let trace = format!("<Results><InspectionTraceability>{times}</InspectionTraceability>");
            shop::qif(&shop::device("<Name>G-3</Name>"), "P", "10.01").replace("<Results>", &trace)
        };
        let [from, to] = [before, after].map(|it| local(it, "%H:%M"));
        let (file, has_an_end) = match rng.u8(..8) {
            0 => (format!("Inspection Date,{own}\n{table}"), true),
            1 => (format!("Prepared By,Ana\nDate,2026-01-05\nInspection Date,{own}\n{table}"), true),
            2 => (format!("Serial,Char,Value,Gauge,Date\nP,C1,10.01,G-3,{own}\n"), true),
            3 => (format!("Date,{}\nStart Time,{from}\nEnd Time,{to}\n{table}", local(before, "%F")), true),
            4 => (format!("K0100 1\nK1204 {start}\nK1205 {end}\n{dfq}"), true),
            5 => (format!("K0100 1\nK1204 {start}\n{dfq}"), false),
            6 => (qif(format!("<InspectionStart>{start}</InspectionStart><InspectionEnd>{end}</InspectionEnd>")), true),
            _ => (qif(format!("<InspectionStart>{start}</InspectionStart>")), false),
        };
        for (since, is_spared) in [(taken, false), (after + SignedDuration::from_hours(49), has_an_end)] {
            let mut shop = Shop::of(&["P"]);
            shop.options.utc_offset = format!("{hours:+03}:00").parse().ok();
            shop.record(&file).unwrap();
            assert!(
                shop.order(json!({"kind": "recall", "gauge": "G-3", "since": since.to_string(), "text": "dropped"}))
            );
            assert_eq!(shop.is_released("P"), is_spared, "seed {seed}, since {since} at {hours:+}\n{file}");
        }
    }
}

#[test]
fn a_row_of_a_night_shift_may_be_of_the_next_day_and_one_with_no_time_as_late_as_any() {
    let options = twinlaw_files::Options { utc_offset: "+00:00".parse().ok(), ..crate::for_part("P") };
    for (labels, rows, until) in [
        ("Date: 2026-03-01", "1,5,22:30\n2,5,03:30", "2026-03-02T04:30:59.999Z"),
        ("Date: 2026-03-01 22:00", "1,5,23:00\n2,5,23:30", "2026-03-01T23:30:59.999Z"),
        ("Date: 2026-03-01\nTime: 08:00", "1,5,09:00\n2,5,\n3,5,15:00", "2026-03-01T15:00:59.999Z"),
    ] {
        let file = format!("Gauge: G-3\n{labels}\nChar,Value,Time\n{rows}\n");
        assert_eq!(crate::fields(&crate::convert("a", &file, &options), "until")[1], until, "{file}");
    }
}
