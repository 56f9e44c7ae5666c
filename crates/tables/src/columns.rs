//! Each table's columns, for both formats.

use twinlaw_history::entry::{Body, Decimal, FieldsRef, Flag, Meaning, Time, Verdict};
use twinlaw_laws::rows::{Disposed, Finding, Measurement, Released, Stamped};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Users' text.
    Text,
    /// One of twinlaw's own.
    Word,
    /// One that is in no other row.
    Id,
    /// It is written as text, since no one scale fits all.
    Exact,
    /// The nearest double.
    Number,
    Truth,
    Time,
    Fields,
}

pub(crate) enum Cell<'a> {
    Text(Option<&'a str>),
    Word(Option<&'a str>),
    Id(&'a [u8; 32]),
    Exact(Option<Decimal>),
    Number(Option<Decimal>),
    Truth(bool),
    Time(Time),
    Fields(FieldsRef<'a>),
}

pub(crate) trait Cells {
    fn put(&mut self, column: usize, cell: Cell<'_>);

    fn end_row(&mut self);
}

/// Defines a table's headings, and a function that writes one row under them.
macro_rules! table {
    ($headings:ident, $write:ident($row:ident: $type:ty) { $($name:literal $kind:ident: $cell:expr,)* }) => {
        pub(crate) const $headings: &[(&str, Kind)] = &[$(($name, Kind::$kind)),*];

        pub(crate) fn $write($row: &$type, cells: &mut impl Cells) {
            let mut columns = 0..;
            $(cells.put(columns.next().unwrap_or_default(), Cell::$kind($cell));)*
            cells.end_row();
        }
    };
}

table!(MEASUREMENTS, measurement(row: Measurement<'_>) {
    "part" Text: Some(row.part),
    "characteristic" Text: Some(row.measure.characteristic),
    "sample" Text: row.measure.sample,
    "value" Exact: row.value,
    "number" Number: row.value,
    "unit" Text: row.measure.unit,
    "lower" Exact: row.tolerance.lower,
    "upper" Exact: row.tolerance.upper,
    "nominal" Exact: row.tolerance.nominal,
    "verdict" Word: row.verdict.map(Verdict::name),
    "result" Word: Some(row.result),
    "counts" Truth: row.struck.is_none(),
    "struck" Word: row.struck,
    "corrected" Truth: (row.value, row.verdict) != (row.measure.value, row.measure.verdict),
    "recorded_value" Exact: row.measure.value.filter(|own| Some(*own) != row.value),
    "companion" Truth: row.is_companion,
    "gauge" Text: row.measure.gauge,
    "fields" Fields: row.patch.fields,
    "time" Time: row.patch.at,
    "person" Text: row.patch.by,
    "source" Text: row.patch.source,
    "writer" Text: row.writer,
    "id" Id: &row.id.0,
});

table!(FINDINGS, finding(row: Finding<'_>) {
    "part" Text: Some(row.part),
    "kind" Word: Some(row.patch.body.kind()),
    "open" Truth: row.is_open,
    "disposition" Word: Some(&*Vec::from_iter(row.verdicts.iter().map(|it| it.name())).join(",")).filter(|it| !it.is_empty()),
    "characteristic" Text: row.about.characteristic,
    "sample" Text: row.about.sample,
    "value" Exact: row.about.value,
    "number" Number: row.about.value,
    "unit" Text: row.about.unit,
    "lower" Exact: row.tolerance.lower,
    "upper" Exact: row.tolerance.upper,
    "code" Text: row.about.code,
    "severity" Text: flag(row).and_then(|flag| flag.severity),
    "ref" Text: flag(row).and_then(|flag| flag.reference),
    "text" Text: if let Body::Correct(fix) = &row.patch.body { Some(fix.text) } else { flag(row).map(|it| it.text) },
    "gauge" Text: row.about.gauge,
    "fields" Fields: row.about.fields,
    "time" Time: row.patch.at,
    "person" Text: row.patch.by,
    "source" Text: row.patch.source,
    "writer" Text: row.writer,
    "id" Id: &row.id.0,
});

table!(DISPOSITIONS, disposition(row: Disposed<'_>) {
    "part" Text: Some(row.part),
    "verdict" Word: Some(row.verdict.name()),
    "text" Text: row.text,
    "stands" Truth: row.stands,
    "finding" Id: &row.finding.0,
    "open" Truth: row.is_finding_open,
    "characteristic" Text: row.about.characteristic,
    "value" Exact: row.about.value,
    "code" Text: row.about.code,
    "gauge" Text: row.about.gauge,
    "fields" Fields: row.about.fields,
    "time" Time: row.at,
    "person" Text: Some(row.by),
    "key" Text: Some(row.key),
    "writer" Text: row.writer,
    "id" Id: &row.id.0,
});

table!(RELEASES, release(row: Released<'_>) {
    "part" Text: Some(row.part),
    "certificate" Text: row.certificate,
    "revision" Text: Some(&row.revisions.join(", ")),
    "in_force" Truth: row.is_in_force,
    "status" Word: Some(row.status.name()),
    "stamps" Text: Some(&*Vec::from_iter(row.stamps.iter().map(|(person, role)| format!("{person} as {role}"))).join("; ")).filter(|it| !it.is_empty()),
    "fields" Fields: row.fields,
    "time" Time: row.at,
    "person" Text: Some(row.by),
    "token" Text: Some(row.token),
    "key" Text: Some(row.key),
    "writer" Text: row.writer,
    "id" Id: &row.id.0,
});

table!(STAMPS, stamp(row: Stamped<'_>) {
    "part" Text: Some(row.part),
    "means" Word: Some(row.stamp.says.meaning.kind()),
    "role" Text: Some(&row.stamp.says.role),
    "person" Text: Some(&row.stamp.says.credential.holder().person),
    "time" Time: row.stamp.says.at,
    "withdrawn" Truth: row.is_withdrawn,
    "operation" Text: if let Meaning::Release { operation } = &row.stamp.says.meaning { operation.as_deref() } else { None },
    "finding" Word: disposed(row).map(|(finding, _)| finding).as_deref(),
    "verdict" Word: disposed(row).map(|(_, verdict)| verdict),
    "revision" Text: if let Meaning::Revise { revision, .. } = &row.stamp.says.meaning { Some(revision) } else { None },
    "key" Word: Some(&row.stamp.says.credential.holder().key_text()),
    "warranted_from" Time: row.stamp.says.credential.holder().from,
    "warranted_until" Time: row.stamp.says.credential.until(),
    "id" Id: &row.stamp.id().0,
});

fn disposed(row: &Stamped<'_>) -> Option<(String, &'static str)> {
    match row.stamp.says.meaning {
        Meaning::Dispose { finding, verdict } => Some((finding.to_string(), verdict.name())),
        _ => None,
    }
}

fn flag<'a>(row: &Finding<'a>) -> Option<&'a Flag<'a>> {
    if let Body::Flag(flag) = &row.patch.body { Some(flag) } else { None }
}

pub(crate) fn in_hex(id: &[u8; 32]) -> [u8; 64] {
    // With no table to look in, the compiler does many digits at once.
    let digit = |half: u8| half + if half < 10 { b'0' } else { b'a' - 10 };
    let mut text = [0; 64];
    for (pair, byte) in text.as_chunks_mut().0.iter_mut().zip(id) {
        *pair = [digit(byte >> 4), digit(byte & 15)];
    }
    text
}

pub(crate) fn nearest_double(value: Decimal) -> f64 {
    // Both numbers are then exact, so the quotient is rounded once.
    match (i32::try_from(value.integer()), 10_u32.checked_pow(value.scale().into())) {
        (Ok(integer), Some(divisor)) => f64::from(integer) / f64::from(divisor),
        _ => value.text(&mut [0; _]).parse().expect("a decimal is a number"),
    }
}
