//! A date or a zone with two plausible readings is refused until an option says which.

use twinlaw_files::Options;

use crate::{alone, fields};

fn at(time: &str, order: &str, offsets: &str) -> Result<String, String> {
    let options =
        Options { date_order: order.parse().ok(), utc_offset: Some(offsets.parse().unwrap()), ..Options::default() };
    let file = format!("Serial,Char,Value,Timestamp\nS1,C1,5,{time}\n");
    let patches = twinlaw_files::patches("a.csv", file.as_bytes(), &options, &alone).map_err(|it| it.to_string())?;
    Ok(fields(&patches, "at").remove(0))
}

#[test]
fn a_short_year_may_stand_at_either_end_of_any_form() {
    for date in ["26.12.15", "26/12/15", "26-12-15", "26-Dec-15", "26 Dec 15", "26DEC15", "26. December 15"] {
        let time = format!("{date} 14:05:10");
        assert!(at(&time, "", "+00:00").is_err_and(|it| it.contains("--date-order")), "{date}");
        assert_eq!(at(&time, "year-first", "+00:00").as_deref(), Ok("2026-12-15T14:05:10Z"), "{date}");
        assert_eq!(at(&time, "day-first", "+00:00").as_deref(), Ok("2015-12-26T14:05:10Z"), "{date}");
    }
    assert_eq!(at("14-Mar-26", "month-first", "+00:00").as_deref(), Ok("2026-03-14T00:00:00Z"));
}

#[test]
fn a_date_with_one_plausible_reading_needs_no_option() {
    for date in ["04.03.2026", "4.3.26", "4-Mar-26", "04-Mar-2026", "2026.03.04", "Mar 4 26"] {
        assert_eq!(at(date, "", "+00:00").as_deref(), Ok("2026-03-04T00:00:00Z"), "{date}");
    }
}

#[test]
fn a_name_that_zones_share_takes_the_offset_that_is_given_for_it() {
    for zone in ["PST", "pst", "EST", "EDT", "MST", "CDT", "CST", "IST", "BST", "AEST"] {
        let time = format!("2026-03-02 09:00:00 {zone}");
        for others in ["+08:00", "NST=+08:00"] {
            assert!(at(&time, "", others).is_err_and(|it| it.contains(&format!("--utc-offset {zone}="))), "{zone}");
        }
        assert_eq!(at(&time, "", &format!("+01:00,{zone}=+08:00")).as_deref(), Ok("2026-03-02T01:00:00Z"), "{zone}");
        assert_eq!(at(&format!("{time}+08:00"), "", "+01:00").as_deref(), Ok("2026-03-02T01:00:00Z"), "{zone}");
    }
    assert_eq!(at("2026-07-02 09:00 CEST", "", "+01:00").as_deref(), Ok("2026-07-02T07:00:00Z"));
    for bad in ["CET=+03:00", "Paris=+01:00", "+01:00,+02:00", "EST=-05:00,est=+10:00", "EST="] {
        assert!(bad.parse::<twinlaw_files::UtcOffset>().is_err(), "{bad}");
    }
}
