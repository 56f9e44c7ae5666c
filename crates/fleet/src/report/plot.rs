//! Catch-up and receipt times through a run, as one SVG with a logarithmic axis. A long run's sizes stand below.

use super::ageing::Tenth;
use super::figures::Unit;
use super::targets::STEADY;
use super::text::quantity;
use super::timings::Timings;

const LEFT: f64 = 64.0;
const TOP: f64 = 44.0;
const WIDTH: f64 = 800.0;
const HEIGHT: f64 = 340.0;
const PANEL: f64 = TOP + HEIGHT + 48.0;
/// The axis starts at a millisecond.
const LOWEST_DECADE: i32 = -3;

struct Series {
    name: &'static str,
    colour: &'static str,
    joined: bool,
    /// Seconds into the run, and the delay in seconds.
    points: Vec<(f64, f64)>,
}

fn series(timings: &Timings) -> [Series; 4] {
    let catch_ups = |heavy| {
        let group = timings.catch_ups.iter().filter(|catch_up| catch_up.is_heavy() == heavy);
        group.map(|catch_up| (catch_up.due_us as f64 / 1e6, catch_up.delay_us() as f64 / 1e6)).collect()
    };
    let receipts = |percent| {
        let seconds = timings.seconds.iter();
        seconds
            .filter_map(|(second, all)| Some((f64::from(*second) + 0.5, all.prompt.percentile_s(percent)?)))
            .collect()
    };
    [
        Series { name: "a tablet's catch-up", colour: "#0072b2", joined: false, points: catch_ups(false) },
        Series { name: "with much to fetch", colour: "#cc79a7", joined: false, points: catch_ups(true) },
        Series { name: "receipts each second, p99", colour: "#d55e00", joined: true, points: receipts(99) },
        Series { name: "receipts each second, median", colour: "#009e73", joined: true, points: receipts(50) },
    ]
}

fn text(x: f64, y: f64, anchor: &str, colour: &str, words: &str) -> String {
    format!(r#"<text x="{x:.0}" y="{y:.0}" text-anchor="{anchor}" fill="{colour}">{words}</text>"#)
}

fn rule(y: f64, style: &str) -> String {
    format!(r#"<path d="M{LEFT} {y:.1}h{WIDTH}" {style}/>"#)
}

/// A plant's sizes at the end of each tenth, on a linear axis.
fn sizes(tenths: &[Tenth]) -> Vec<String> {
    let rows = Vec::from_iter(tenths.iter().map(|it| [it.history_bytes, it.disk_bytes, it.memory_bytes]));
    let Some(&most) = rows.iter().flatten().max() else { return Vec::new() };
    let y = |bytes: u64| PANEL + TOP + HEIGHT * (1.0 - bytes as f64 / most.max(1) as f64);
    let mut lines = Vec::new();
    for bytes in (0..=4).map(|quarter| most * quarter / 4) {
        lines.push(rule(y(bytes), r#"stroke="lightgray""#));
        lines.push(text(LEFT - 4.0, y(bytes) + 4.0, "end", "black", &quantity(bytes as f64, Unit::Bytes)));
    }
    let series = [("history taken", "#000000"), ("a plant's disk", "#0072b2"), ("a plant's memory", "#d55e00")];
    for (column, (name, colour)) in series.into_iter().enumerate() {
        lines.push(text(LEFT + column as f64 * WIDTH / 4.0, PANEL + 22.0, "start", colour, name));
        let place = |(tenth, row): (u32, &[u64; 3])| {
            format!("{:.1} {:.1}", LEFT + WIDTH * f64::from(tenth) / 10.0, y(row[column]))
        };
        let points = Vec::from_iter((1..).zip(&rows).map(place)).join(" ");
        lines.push(format!(r#"<polyline points="{points}" fill="none" stroke="{colour}"/>"#));
    }
    lines
}

pub fn svg(timings: &Timings, tenths: &[Tenth]) -> String {
    let series = series(timings);
    let points = || series.iter().flat_map(|series| &series.points);
    let end_s = points().map(|point| point.0).fold(1.0, f64::max).ceil();
    let top_decade = points().map(|point| point.1).fold(10.0, f64::max).log10().ceil();
    let x = |at_s: f64| LEFT + at_s / end_s * WIDTH;
    let lowest = f64::from(LOWEST_DECADE);
    let y = |delay_s: f64| TOP + HEIGHT * (top_decade - delay_s.log10().max(lowest)) / (top_decade - lowest);

    let size = format!("0 0 {} {}", LEFT + WIDTH + 24.0, if tenths.is_empty() { PANEL } else { 2.0 * PANEL });
    let mut lines = vec![
        format!(r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="{size}" font-family="sans-serif" font-size="13">"#),
        r#"<rect width="100%" height="100%" fill="white"/>"#.to_owned(),
        text(LEFT + WIDTH / 2.0, TOP + HEIGHT + 40.0, "middle", "black", "seconds after the start"),
    ];
    for delay_s in (LOWEST_DECADE..=top_decade as i32).map(|decade| 10_f64.powi(decade)) {
        lines.push(rule(y(delay_s), r#"stroke="lightgray""#));
        lines.push(text(LEFT - 8.0, y(delay_s) + 4.0, "end", "black", &quantity(delay_s, Unit::Seconds)));
    }
    let step_s = [1, 2, 5, 10, 30, 60, 300, 600].into_iter().find(|step| end_s / *step as f64 <= 12.0).unwrap_or(3_600);
    for at_s in (0..=end_s as u32).step_by(step_s) {
        lines.push(text(x(f64::from(at_s)), TOP + HEIGHT + 20.0, "middle", "black", &at_s.to_string()));
    }
    for (column, Series { name, colour, joined, points }) in (0..).zip(&series) {
        lines.push(text(LEFT + f64::from(column) * WIDTH / 4.0, 22.0, "start", colour, name));
        let places = points.iter().map(|&(at_s, delay_s)| format!("{:.1} {:.1}", x(at_s), y(delay_s)));
        lines.push(if *joined {
            format!(r#"<polyline points="{}" fill="none" stroke="{colour}"/>"#, Vec::from_iter(places).join(" "))
        } else {
            let dots: String = places.map(|place| format!("M{place}h0")).collect();
            format!(r#"<path d="{dots}" stroke="{colour}" stroke-width="4" stroke-linecap="round" opacity="0.7"/>"#)
        });
    }
    for (target, colour, name) in [
        (STEADY.all_plants.catch_up, series[0].colour, "catch-up"),
        (STEADY.all_plants.receipt, series[2].colour, "receipt"),
    ] {
        let Some(target_s) = target.must else { continue };
        lines.push(rule(y(target_s), &format!(r#"stroke="{colour}" stroke-dasharray="6 4""#)));
        lines.push(text(LEFT + WIDTH, y(target_s) - 5.0, "end", colour, &format!("{name} target, p99")));
    }
    lines.extend(sizes(tenths));
    lines.join("\n") + "\n</svg>\n"
}
