//! The report for people.

use std::fmt;

use super::Report;
use super::figures::Unit;
use super::targets::Target;

const WRONG_LINES_MAX: usize = 20;
const NOTE_LINES_MAX: usize = 16;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shape = &self.shape;
        let (plants, tablets, patches) = (shape.plants, shape.tablets, shape.patches);
        let (rate, duration_s) = (shape.order_rate, shape.duration_s);
        writeln!(
            f,
            "\n{plants} plants, {tablets} tablets with {patches} patches each, {rate} orders a second for {duration_s} s"
        )?;
        let earlier = |each: u32| u64::from(each) * u64::from(shape.parts());
        let (patches, orders) = (earlier(shape.earlier_patches), earlier(shape.earlier_orders));
        writeln!(f, "earlier history: {patches} patches and {orders} orders over {} parts", shape.parts())?;
        let cores: usize = self.hosts.values().sum();
        writeln!(f, "seed {}; hosts: {}; cores in all: {cores}\n", shape.seed, self.hosts.len())?;

        writeln!(f, "{:<54}{:>12}{:>12}{:>12}{:>12}", "", "measured", "floor", "must reach", "goal")?;
        for figure in &self.figures {
            let show = |value: Option<f64>| value.map(|value| quantity(value, figure.unit)).unwrap_or_default();
            let Target { floor, must, goal } = figure.target;
            let mark = if must.is_some_and(|must| !figure.reaches(must)) { "  missed" } else { "" };
            let cells = [Some(figure.value), floor, must, goal].map(|cell| format!("{:>12}", show(cell))).concat();
            writeln!(f, "{}", format!("{:<54}{cells}{mark}", figure.label).trim_end())?;
        }
        writeln!(f, "\n{}{}\n{}", self.tails, self.breakdown, self.costs)?;
        write!(f, "{}", self.tenths)?;
        if self.sound {
            writeln!(f, "Service was sound.")?;
        } else if !self.unsound.is_empty() {
            writeln!(f, "Service was not sound, by {}.", self.unsound.join(" and "))?;
        }
        list(f, "", &self.notes, NOTE_LINES_MAX)?;
        list(f, "WRONG: ", &self.wrong, WRONG_LINES_MAX)?;
        if let Some(hash) = self.history_hash.as_ref().filter(|_| self.wrong.is_empty()) {
            let patches = shape.shift_patches() * u64::from(shape.shifts);
            let orders: u64 = self.orders.values().flatten().sum();
            let share = if self.checked_one_in == 1 { "All" } else { "Those sampled of" };
            writeln!(
                f,
                "{share} {patches} acknowledged patches and {orders} orders were read back as they were submitted."
            )?;
            if shape.photos > 0 {
                writeln!(f, "So were the bytes of the photos among those patches.")?;
            }
            writeln!(f, "Every plant has the history hash {hash}.")?;
        }
        Ok(())
    }
}

/// Columns as wide as their cells, with the first to the left, and then an empty line.
pub fn table<'a>(
    f: &mut fmt::Formatter<'_>,
    heads: impl IntoIterator<Item = &'a str>,
    rows: impl Iterator<Item = Vec<String>>,
) -> fmt::Result {
    let rows = Vec::from_iter([Vec::from_iter(heads.into_iter().map(String::from))].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in &rows {
        write!(f, "{:<1$}", row[0], width(0))?;
        (1..row.len()).try_for_each(|column| write!(f, "{:>1$}", row[column], width(column) + 2))?;
        writeln!(f)?;
    }
    writeln!(f)
}

fn list(f: &mut fmt::Formatter<'_>, prefix: &str, lines: &[String], most: usize) -> fmt::Result {
    lines.iter().take(most).try_for_each(|line| writeln!(f, "{prefix}{line}"))?;
    if lines.len() > most {
        writeln!(f, "{prefix}and {} more, which --json lists", lines.len() - most)?;
    }
    Ok(())
}

/// A value with three significant digits, in the largest fitting multiple of its unit.
pub fn quantity(value: f64, unit: Unit) -> String {
    let multiples: &[(f64, &str)] = match unit {
        // Rounded down, so that 99.87% never reads as a target of 99.9%.
        Unit::Share => return format!("{}%", (value * 10_000.0 + 1e-6).floor() / 100.0),
        Unit::Seconds => &[(1e-3, "ms"), (1.0, "s")],
        Unit::Bytes => &[(1.0, "B"), (1_048_576.0, "MiB"), (1_073_741_824.0, "GiB")],
        Unit::Ratio => return format!("{value:.2}"),
        Unit::Count => return format!("{value:.0}"),
        Unit::PerSecond => return format!("{value:.0} /s"),
    };
    let (size, name) = multiples.iter().rfind(|(size, _)| value >= *size).unwrap_or(&multiples[0]);
    let scaled = value / size;
    let scale = if scaled < 10.0 {
        100.0
    } else if scaled < 100.0 {
        10.0
    } else {
        1.0
    };
    format!("{} {name}", (scaled * scale).round() / scale)
}
