//! Which columns and labels say what a row's values belong to, and so are kept as fields.

use foldhash::HashMap;

use super::fields::{Field, Heading};
use super::row::Row;
use crate::kept::{self, Kept, Usual};
use crate::report::{or_ignore, quoted};
use crate::text_map::{TextNumber, TextNumbers};
use crate::{Error, Options, mentions, words};

/// Each usual name, the field that `--column` makes of it, and its headings as [`Heading`] leaves them. Those after a `>`
/// get the name only if none before it is there.
const USUAL: [(&str, Field, &str); 7] = [
    (kept::OPERATION, Field::Detail, "operation op > operationname"),
    (kept::REVISION, Field::Piece, "partrevision partrev > revision rev revisionlevel > drawingrevision drawingrev"),
    (kept::LOT, Field::Piece, "lot > batch"),
    (kept::HEAT, Field::Piece, "heat"),
    (kept::WORK_ORDER, Field::Piece, "workorder wo > order > job"),
    (kept::CAVITY, Field::Piece, "cavity > nest"),
    (kept::MACHINE, Field::Other, "machine"),
];
/// Of the headings and labels that do not matter, these are about the values. The rest are about the report.
const ABOUT_VALUES: &str = "shift program programname routine plant site customer supplier suppliercode po \
    purchaseorder method inspectionmethod project department station material materialspec";

/// The columns whose names may state a field.
const NAMES: [Field; 4] = [Field::Description, Field::Detail, Field::Piece, Field::Other];

/// The usual name that `--column` calls so, and what its column then is.
pub(crate) fn given_as(name: &str) -> Option<(&'static str, Field)> {
    USUAL.iter().find(|it| it.0 == name.replace('-', "_")).map(|it| (it.0, it.1))
}

pub(super) fn names() -> impl Iterator<Item = String> {
    USUAL.iter().map(|it| it.0.replace('_', "-"))
}

pub(super) fn usual(heading: &Heading) -> Option<Usual> {
    let rank = |headings: &str, name| headings.split('>').position(|tier| words::listed(tier, name));
    heading.stems().find_map(|name| USUAL.iter().find_map(|it| Some((it.0, 1 + rank(it.2, name)?))))
}

pub(crate) fn usual_of(heading: &str) -> Option<Usual> {
    usual(&Heading::of(heading))
}

/// Whether the text of a column or label is kept, and under which usual name.
pub(super) fn kept_as(heading: &Heading, field: Field, options: &Options) -> Option<Option<Usual>> {
    let given = options.columns.iter().find(|it| it.kept_as.is_some() && Heading::of(&it.heading).name == heading.name);
    match (field, given.and_then(|it| it.kept_as).map(|name| (name, 0)).or_else(|| usual(heading))) {
        (Field::Ignored, _) => None,
        (_, Some(usual)) => Some(Some(usual)),
        (Field::Description, _) => Some(Some((kept::DESCRIPTION, 0))),
        (Field::Piece, _) => Some(None),
        (Field::Detail, _) => (!heading.name.starts_with("featurepos")).then_some(None),
        (Field::Other, _) => heading.stems().any(|name| words::listed(ABOUT_VALUES, name)).then_some(None),
        _ => None,
    }
}

/// For a field whose label the shop has chosen, in any format.
pub(crate) fn of_label(label: &str, text: &str, options: &Options) -> Option<Kept> {
    let field = super::field_of_label(label).filter(|it| matches!(it, Field::Piece | Field::Other))?;
    Some(Kept::new(label, kept_as(&Heading::of(label), field, options)?, text))
}

/// What the row's own cells give, each with the field of its column.
pub(super) fn cells(row: &Row) -> impl Iterator<Item = (Field, Kept)> {
    row.headings.kept.iter().filter_map(|&(at, field, usual)| {
        let text = row.cells.get(at)?.trim();
        (!text.is_empty()).then(|| (field, Kept::new(row.headings.title(at), usual, text)))
    })
}

/// Beside a serial, a label `Part` with a code such as `PN-2` is the part number, as that column is.
fn is_a_part_number(kept: &Kept, serial: &str) -> bool {
    let is_a_code = kept.text.contains(char::is_numeric) && !kept.text.contains(char::is_whitespace);
    kept.usual.is_none() && is_a_code && !kept.text.ends_with(serial) && Heading::of(&kept.title).name == "part"
}

pub(super) struct Belonging {
    /// The labels below the last row. They are for all rows.
    closing: Vec<Kept>,
    /// What the rows so far say of each part. That holds for all of its rows, and a merged cell gives it only once.
    pieces: HashMap<[Option<TextNumber>; 2], Vec<Kept>>,
    /// What each name states, by its heading and its text. Names that mention nothing are not here.
    in_names: HashMap<[TextNumber; 2], Vec<Kept>>,
    texts: TextNumbers,
}

impl Belonging {
    pub fn below(closing: Vec<Kept>) -> Self {
        Self { closing, pieces: HashMap::default(), in_names: HashMap::default(), texts: TextNumbers::default() }
    }

    /// Takes the next row, with its serial number and its part number.
    pub fn next(&mut self, row: &Row, part: [Option<&str>; 2], options: &Options) -> Result<Vec<Kept>, Error> {
        let mut all = Vec::with_capacity(row.headings.kept.len() + 4);
        all.extend(part[1].map(|number| Kept::new("Part Number", Some((kept::PART_NUMBER, 0)), number)));
        let (pieces, others): (Vec<_>, Vec<_>) = cells(row).partition(|(field, _)| *field == Field::Piece);
        if row.headings.has(Field::Piece) || !self.pieces.is_empty() {
            let known = self.pieces.entry(part.map(|it| self.texts.of_any(it))).or_default();
            for (_, kept) in pieces.into_iter().filter(|(_, it)| !words::is_nothing(&it.text)) {
                known.retain(|other| other.title != kept.title);
                known.push(kept);
            }
            all.extend(known.iter().cloned());
        }
        all.extend(others.into_iter().map(|(_, kept)| kept).chain(row.labels.kept().cloned()));
        let lots = row.headings.kept.iter().filter(|it| matches!(it.2, Some((kept::LOT, _))));
        all.extend(lots.map(|it| Kept::new("", it.2, "")));
        all.extend(row.all(Field::Remark).flat_map(|(_, text)| mentions::in_remark(text, options)));
        for (at, text) in NAMES.into_iter().flat_map(|field| row.all(field)).filter(|it| mentions::may_be_in(it.1)) {
            let heading = &row.headings.cells[at];
            let stated = self.in_names.entry([heading, text].map(|it| self.texts.of(it)));
            all.extend_from_slice(stated.or_insert_with(|| mentions::in_name(heading, text, options)));
        }
        let others = [Field::Characteristic, Field::Feature, Field::Sample, Field::Requirement];
        all.extend(others.into_iter().flat_map(|it| row.all(it)).flat_map(|it| mentions::lots_in(it.1, options)));
        all.extend(row.labels.in_names().cloned());
        for below in &self.closing {
            match row.labels.kept().find(|above| above.has_the_name_of(below)) {
                Some(above) if above.is_mentioned || below.is_mentioned => all.push(below.clone()),
                Some(above) if above.text != below.text && below.usual.is_some() => {
                    let cause = format!("each {} may be for the rows above it or below it", quoted(&below.title));
                    return Err(row.error(format_args!("{cause}; put it above its table; {}", or_ignore(&below.title))));
                }
                Some(_) => {}
                None => all.push(below.clone()),
            }
        }
        if let [Some(serial), None] = part {
            all.iter_mut()
                .filter(|it| is_a_part_number(it, serial))
                .for_each(|it| it.usual = Some((kept::PART_NUMBER, 1)));
        }
        Ok(all)
    }
}
