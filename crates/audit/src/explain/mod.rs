//! A dossier in words, for a person. Programs read the reading and the trail instead.
//!
//! Whatever a user typed is escaped, so no entry can forge a line of a report or drive a terminal.

mod compare;
mod confirm;
mod dating;
mod difference;
mod entries;
mod facts;
mod narrator;
mod originals;
mod stamps;
mod summary;
mod why;

pub use compare::{Comparison, Incomparable};
pub use confirm::Confirmation;

use std::fmt::Display;
use twinlaw_history::entry::Time;

/// The most things in one list. It counts the rest.
const LISTED_MAX: usize = 20;

#[derive(Default)]
struct Report(String);

impl Report {
    fn line(&mut self, line: impl Display) {
        self.0 += &format!("{line}\n");
    }

    /// A heading and its first few items, each of which may have several lines. Nothing, if `total` is 0.
    fn list(&mut self, heading: impl Display, total: u64, items: impl IntoIterator<Item = String>) {
        if total == 0 {
            return;
        }
        self.line(format_args!("\n{heading} ({total}):"));
        let mut listed = 0;
        for item in items.into_iter().take(LISTED_MAX) {
            self.line(format_args!("  {}", item.replace('\n', "\n      ")));
            listed += 1;
        }
        if total > listed {
            self.line(format_args!("  and {} more", total - listed));
        }
    }
}

fn time(at_ms: i64) -> String {
    let instant = jiff::Timestamp::from_millisecond(Time::saturating_from_unix_ms(at_ms).unix_ms());
    format!("{:.0}", instant.expect("a claimed time is within the years 1 to 9998"))
}

fn counted(count: u64, one: &str, many: &str) -> String {
    format!("{count} {}", if count == 1 { one } else { many })
}

fn entry_count(count: u64) -> String {
    counted(count, "entry", "entries")
}

/// `before` and then the text, if there is any.
fn optional(before: &str, text: Option<impl Display>) -> String {
    text.map_or_else(String::new, |text| format!("{before}{}", text.to_string().escape_debug()))
}
