//! The rows outside a table: titles, and labels with values, such as `Serial Number: SN-2`.

use csv::StringRecord;

use super::fields::Field::{self, *};
use super::fields::Heading;
use super::{belonging, verdicts};
use crate::free_text::Text;
use crate::gauges::GAUGES_MAX;
use crate::kept::{self, Kept};
use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::words::{self, Verdict::Fail};
use crate::{Column, Options, asides, mentions, parts, phrases, skim, trouble};

/// The fields that a label can give, in the order in which a heading is tried as each.
const LABELS: [Field; 12] = [Part, PartNumber, Unit, Gauge, By, At, Verdict, Conforms, Failed, Remark, Piece, Other];
/// Beside the headings of [`Other`], these labels are about the report or the shop, and not about what was found.
const HARMLESS: &str = "sep page sheet form form1 form2 form3 file filename source version software softwareversion \
    programname routine inspectionplan measurementplan project company organization organizationname department \
    station material materialspec purchaseorder purchaseorderno purchaseordernumber suppliercode fairidentifier fai \
    faino fainumber fairreportnumber reporttype inspectiontype author user contact address phone statscount quantity \
    qty operation exported exportdate generated created printed printdate preparedby approvedby reviewedby signedby \
    checkedby verifiedby createdby generatedby exportedby";
/// The values of these are titles.
const TITLES: &str = "title inspection inspectionreport";
/// The values of these name a design, and so may have its codes.
const DESIGNS: &str = "description name partdescription";
/// A bare date near a word that starts so may be that of a signature, and much later than the values.
const SIGNING: &str = "signat signed signoff approv review releas authori prepar creat generat export print checked \
    verified accepted witness stamp unterschrift freigabe freigegeben";
/// Results are approved only after they are taken. So an earlier date of approval is that of the blank form.
const APPROVING: [&str; 6] = ["approv", "review", "releas", "authori", "freigabe", "freigegeben"];
/// A label, and also a value of others, as in `Equipment,CMM`.
const CMM: &str = "cmm";
/// The field that keeps the titles above the first row.
const TITLE: &str = "title";
/// Each patch repeats them, so those past this length are left out.
const TITLES_MAX_BYTES: usize = 512;
const MAX_PIECE_LABELS: usize = 100;

/// A label that gives a field.
#[derive(Clone)]
pub(super) struct Label {
    field: Field,
    pub name: String,
    pub value: String,
    /// It has come since the last row of results.
    is_fresh: bool,
    /// It only says again what was in force, as on a second page.
    is_repeat: bool,
    /// It is a time that does not say of what, such as `Date`.
    pub is_bare: bool,
    /// It is bare, and comes straight after the label of an approval.
    pub is_of_an_approval: bool,
}

/// What the labels so far say of the rows below them.
#[derive(Default, Clone)]
pub(super) struct Labels {
    /// Those in force. Only gauges and times may be several.
    values: Vec<Label>,
    /// The bare times that may be a signature's. They can only make a value's time earlier.
    pub signed: Vec<Label>,
    /// The labels that name a piece, such as its lot, with their values.
    pub pieces: Vec<(String, String)>,
    /// Those in force that are kept as fields, each with whether it has come since the last row of results.
    kept: Vec<(Kept, bool)>,
    /// What the values of labels state, as `Material: Ti, heat H-9` does, each with its label and the same.
    in_names: Vec<(String, Kept, bool)>,
    /// The line of the first label that was left empty where an earlier one is in force, and why that refuses the next row.
    pub blank: Option<(usize, String)>,
    /// A time has been given between rows of results.
    has_time_within: bool,
    pub has_rows: bool,
    /// Something since the last row of results tells of [`SIGNING`].
    is_signing: bool,
    /// The last label tells of [`APPROVING`].
    is_approving: bool,
    /// The labels that `--column` names, as they have come.
    named: Vec<String>,
    /// The lines that give the part a fail.
    pub fails: Vec<(usize, String)>,
    pub remarks: Vec<(usize, Text, String)>,
    /// A serial number was left empty below another.
    pub has_an_empty_part: bool,
    /// A label that is not understood is passed over.
    is_skimmed: bool,
}

pub(super) fn is_signing(label: &str) -> bool {
    remembered!(label, bool, {
        let (words, whole) = (words::split(label), words::split(label).concat());
        words.iter().chain([&whole]).any(|word| SIGNING.split(' ').any(|start| word.starts_with(start)))
    })
}

/// Whether a heading or label gives a time, does not say of what, and is not named by `--column`.
pub(super) fn is_a_bare_time(heading: &Heading, options: &Options) -> bool {
    words::listed("at date time datetime date/time timestamp", &heading.name)
        && options.columns.iter().all(|column| Heading::of(&column.heading).name != heading.name)
}

/// The field that a label gives by its exact name.
pub(crate) fn field_of_label(label: &str) -> Option<Field> {
    remembered!(label, Option<Field>, {
        let heading = Heading::of(label);
        // A bare `Part` above a table is the name of a design more often than that of a piece.
        let is_own = |&field: &Field| {
            heading.rank(field).is_some() && (field != Part && field != PartNumber || heading.name != "part")
        };
        LABELS
            .into_iter()
            .find(is_own)
            .or_else(|| (is_only_a_label(label) || belonging::usual(&heading).is_some()).then_some(Other))
    })
}

/// Whether it is one of the harmless labels, which are no headings of columns.
fn is_only_a_label(label: &str) -> bool {
    let name = Heading::of(label).name;
    [HARMLESS, TITLES, DESIGNS].iter().any(|list| words::listed(list, &name))
}

/// None if only a column can have the field that `--column` names.
fn field_as_a_label(column: &Column) -> Option<Field> {
    let field = if column.kept_as == Some(kept::OPERATION) { Other } else { column.field };
    Some(field).filter(|field| LABELS.contains(field) || *field == Ignored)
}

fn field_of(label: &str, options: &Options) -> Option<Field> {
    if options.ignores(label) {
        return Some(Ignored);
    }
    let name = Heading::of(label).name;
    let given = options.columns.iter().find(|column| Heading::of(&column.heading).name == name && !name.is_empty());
    let field = given.and_then(field_as_a_label);
    // Each piece of a joined name is kept under its own label.
    let field = field.map(|field| if field == Part && parts::is_joined(options) { Piece } else { field });
    let field = field.or_else(|| field_of_label(label))?;
    let is_declined = options.columns.iter().any(|column| column.field == field && column.heading.is_empty());
    Some(if is_declined { Ignored } else { field })
}

/// Splits `Serial: SN-2` in one cell. A colon between digits is that of a time.
pub(super) fn split(cell: &str) -> Option<(&str, Option<&str>)> {
    let (label, value) = cell.split_once([':', '='])?;
    let is_time = label.ends_with(|c: char| c.is_ascii_digit()) && value.starts_with(|c: char| c.is_ascii_digit());
    // Programs start their comments with a `#`.
    (!is_time).then(|| (label.trim_start_matches("# ").trim(), filled(value)))
}

/// The field of the label that the row starts with.
pub(super) fn first_label(cells: &StringRecord, options: &Options) -> Option<Field> {
    let first = cells.iter().find_map(filled).unwrap_or_default();
    field_of(split(first).map_or(first, |(label, _)| label), options)
}

/// Whether the row is several labels, whose values stand in the row below.
pub(super) fn is_row_of_labels(cells: &StringRecord, options: &Options) -> bool {
    let mut labels = cells.iter().filter_map(filled);
    labels.clone().filter(|cell| !cell.eq_ignore_ascii_case(CMM)).count() > 1
        && labels.clone().any(|cell| field_of(cell, options).is_some_and(|field| !matches!(field, Other | Ignored)))
        && labels.all(|cell| !cell.contains(':') && words::verdict(cell).is_none() && field_of(cell, options).is_some())
}

/// A title such as `Final inspection, line 4`, which the comma has split into cells that are no labels or answers.
fn title_with_a_comma(cells: &StringRecord, options: &Options) -> Option<String> {
    let pieces: Vec<_> = cells.iter().filter(|cell| filled(cell).is_some()).collect();
    let is_prose = |piece: &&str| {
        words::split(piece).len() > 1
            && !piece.contains([':', '='])
            && field_of(piece.trim(), options).is_none()
            && asides::check_title(piece.trim(), false).is_ok()
    };
    let is_split = pieces.len() > 1 && pieces[1..].iter().all(|piece| piece.starts_with(' '));
    (is_split && pieces.iter().all(is_prose))
        .then(|| pieces.join(","))
        .filter(|title| asides::check_title(title, false).is_ok())
}

impl Labels {
    pub fn skimmed() -> Self {
        Labels { is_skimmed: true, ..Labels::default() }
    }

    /// Whether a new serial number has come since the last row.
    pub fn ends_with_a_part(&self) -> bool {
        self.all(Part).any(|label| label.is_fresh)
    }

    pub fn all(&self, field: Field) -> impl Iterator<Item = &Label> {
        self.values.iter().filter(move |label| label.field == field)
    }

    pub fn get(&self, field: Field) -> Option<&str> {
        self.all(field).next().map(|label| &*label.value)
    }

    pub fn kept(&self) -> impl Iterator<Item = &Kept> {
        self.kept.iter().map(|(kept, _)| kept)
    }

    /// At the end of a file, those of [`Labels::kept`] that stand below its last row.
    pub fn closing_kept(&self) -> Vec<Kept> {
        let in_names = self.in_names.iter().filter(|it| it.2).map(|it| &it.1);
        self.kept.iter().filter(|it| it.1).map(|it| &it.0).chain(in_names).cloned().collect()
    }

    pub fn in_names(&self) -> impl Iterator<Item = &Kept> {
        self.in_names.iter().map(|it| &it.1)
    }

    /// A label ends those of its name that stand above the last row. An empty one gives nothing in their place.
    fn keep(&mut self, kept: Kept) -> Result<(), String> {
        // Free text may speak of a further lot, so it ends no label of one.
        let is_further = kept.is_mentioned && kept.usual.is_some_and(|it| kept::RECALLED.contains(&it.0));
        self.kept.retain(|(other, is_fresh)| {
            !other.has_the_name_of(&kept) || *is_fresh && other.text != kept.text || is_further && !other.is_mentioned
        });
        self.kept.extend((!kept.text.is_empty()).then_some((kept, true)));
        if self.kept.len() > MAX_PIECE_LABELS { Err("there are too many labels".into()) } else { Ok(()) }
    }

    /// Whether this is an empty operation, lot or the like, and the one above holds on. If nothing says so, rows below are refused.
    fn leaves_in_force(&mut self, line: usize, kept: &Kept, options: &Options) -> bool {
        let is_in_doubt = kept.text.is_empty() && kept.usual.is_some_and(|it| kept::decides(it.0));
        let is_above =
            |(it, is_fresh): &&(Kept, bool)| !is_fresh && it.has_the_name_of(kept) && !words::is_nothing(&it.text);
        let Some((above, _)) = self.kept.iter().find(is_above).filter(|_| is_in_doubt) else { return false };
        options.blank_field(&kept.title, &above.text).unwrap_or_else(|cause| {
            self.blank.get_or_insert((line, cause));
            false
        })
    }

    pub fn has_seen(&self, label: &str) -> bool {
        self.named.contains(&Heading::of(label).name)
    }

    /// Whether a label that changes the meaning of rows has come since the last row.
    pub fn is_waiting_for_a_table(&self) -> bool {
        let is_waiting = |field| self.all(field).any(|label| label.is_fresh && !label.is_repeat);
        [Part, PartNumber, Unit, Gauge].into_iter().any(is_waiting)
    }

    /// At the end of a file, the times below its last row. They are for all of its rows.
    pub fn closing_times(&self) -> Result<Vec<Label>, String> {
        let mut closing: Vec<_> = self.all(At).filter(|label| label.is_fresh).cloned().collect();
        match closing.first().filter(|_| self.has_time_within) {
            Some(Label { name, .. }) => {
                Err(format!("each {} may be for the rows above it or below it; {}", quoted(name), or_ignore(name)))
            }
            None => {
                closing.extend(self.signed.iter().filter(|label| label.is_fresh).cloned());
                Ok(closing)
            }
        }
    }

    pub fn a_row_follows(&mut self) {
        self.has_time_within |= self.has_rows && self.all(At).any(|label| label.is_fresh);
        (self.has_rows, self.is_signing, self.is_approving) = (true, false, false);
        self.values.iter_mut().chain(&mut self.signed).for_each(|label| label.is_fresh = false);
        self.kept.iter_mut().for_each(|(_, is_fresh)| *is_fresh = false);
        self.in_names.iter_mut().for_each(|(.., is_fresh)| *is_fresh = false);
    }

    /// Reads a row as labels and values in turn. A text alone in a table may also name a characteristic.
    pub fn read(
        &mut self,
        line: usize,
        cells: &StringRecord,
        may_be_a_name: bool,
        options: &Options,
    ) -> Result<(), String> {
        if let Some(title) = title_with_a_comma(cells, options) {
            return self.heading_of_rows(line, &title, false, options);
        }
        let last = (0..cells.len()).rfind(|&at| filled(&cells[at]).is_some());
        let mut cells = cells.iter().enumerate().filter_map(|(at, cell)| Some((at, filled(cell)?))).peekable();
        while let Some((at, cell)) = cells.next() {
            let (label, value) = split(cell).unwrap_or((cell, None));
            let is_label = |next: &str| split(next).is_some_and(|(label, _)| field_of(label, options).is_some());
            let is_value = |&(next_at, next): &(usize, &str)| match field_of(next, options) {
                _ if is_label(next) => false,
                // In `Serial,,Customer,Aerolux` the serial is empty.
                Some(Other | Ignored) => {
                    next_at == at + 1 || Some(next_at) == last || verdicts::yes_or_no(next).is_some()
                }
                Some(Gauge) => next.eq_ignore_ascii_case(CMM) && (next_at == at + 1 || Some(next_at) == last),
                field => field.is_none_or(|field| matches!(field, Conforms | Failed)),
            };
            self.see(label);
            let is_an_answer = words::verdict(label).is_some()
                || verdicts::yes_or_no(label).is_some()
                || split(cell).is_none() && matches!(field_of(label, options), Some(Conforms | Failed));
            match value.or_else(|| cells.next_if(is_value).map(|next| next.1)) {
                Some(value) => self.set(line, label, Some(value), options)?,
                None if options.ignores(label) => {}
                None if field_of(label, options).is_some() && !is_an_answer => self.set(line, label, None, options)?,
                None => self.heading_of_rows(line, label, may_be_a_name, options)?,
            }
        }
        Ok(())
    }

    pub fn set(&mut self, line: usize, label: &str, value: Option<&str>, options: &Options) -> Result<(), String> {
        let read = self.take(line, label, value, options);
        if self.is_skimmed {
            // No refusal bounds these, and nothing reads them.
            (self.kept, self.in_names, self.signed) = Default::default();
            let says_no = |value| label.eq_ignore_ascii_case("no") && verdicts::is_a_tick(value);
            let fails = read.is_err() && value.is_some_and(|it| says_no(it) || skim::tells_of_trouble(it, options));
            self.fails.extend(fails.then(|| (line, label.to_owned())));
            return Ok(());
        }
        read
    }

    fn take(&mut self, line: usize, label: &str, value: Option<&str>, options: &Options) -> Result<(), String> {
        let heading = Heading::of(label);
        let mut given = options.columns.iter().filter(|it| Heading::of(&it.heading).name == heading.name).peekable();
        let is_given = given.peek().is_some() && given.all(|column| field_as_a_label(column).is_some());
        if is_given && !self.has_seen(label) {
            self.named.push(heading.name.clone());
        }
        let field = field_of(label, options);
        self.see(label);
        let usual = match field {
            Some(Other) if words::listed(DESIGNS, &heading.name) => Some(Some((kept::PART_DESCRIPTION, 0))),
            field => field.and_then(|field| belonging::kept_as(&heading, field, options)),
        };
        let kept = usual.map(|usual| Kept::new(label, usual, value.unwrap_or_default()));
        kept.filter(|kept| !self.leaves_in_force(line, kept, options)).map(|kept| self.keep(kept)).transpose()?;
        if matches!(field, Some(Other | Piece)) && !words::listed(TITLES, &heading.name) {
            self.in_names.retain(|(name, _, is_fresh)| *is_fresh || *name != heading.name);
            let stated = mentions::in_name(label, value.unwrap_or_default(), options);
            self.in_names.extend(stated.into_iter().map(|it| (heading.name.clone(), it, true)));
            if self.in_names.len() > MAX_PIECE_LABELS {
                return Err("there are too many labels".into());
            }
        }
        let is_approving = words::split(label).iter().any(|word| APPROVING.iter().any(|it| word.starts_with(it)));
        let follows_an_approval = std::mem::replace(&mut self.is_approving, is_approving);
        let is_bare = field == Some(At) && is_a_bare_time(&heading, options);
        // A form has a line, such as `__/__/____`, where nobody has written its date.
        let is_a_line = |value: &str| field == Some(At) && value.chars().all(|c| "_./-: ".contains(c));
        let Some(value) = value.filter(|value| !words::is_nothing(value) && !is_a_line(value)) else {
            if is_bare && self.is_signing {
                self.set_aside(|other| other.is_bare);
                return Ok(());
            }
            let field = field.filter(|&field| field != By);
            if field.is_some_and(|field| self.all(field).next().is_some() && self.all(field).all(|it| !it.is_fresh)) {
                self.has_an_empty_part |= field == Some(Part);
                let cause = "is empty here, and the one above may not be for these rows; fill it in";
                self.blank.get_or_insert((line, format!("{} {cause}; {}", quoted(label), or_ignore(label))));
            }
            return Ok(());
        };
        match field {
            Some(Ignored) => {}
            Some(Other) if options.ignores(value) => {}
            Some(Other) if words::listed(TITLES, &heading.name) => self.heading_of_rows(line, value, false, options)?,
            Some(Other) if words::listed(DESIGNS, &heading.name) => self.title(line, value, Text::Name, true)?,
            Some(Other) => heading.check_harmless(label, value)?,
            Some(field @ (Verdict | Conforms | Failed)) => {
                let verdict = verdicts::read(field, value).map_err(|cause| format!("{cause}; {}", or_ignore(label)))?;
                self.fails.extend((verdict == Some(Fail)).then(|| (line, heading.name.clone())));
            }
            Some(Remark) => {
                if !options.ignores(value) {
                    asides::check_general_remark(value)?;
                }
                mentions::in_remark(value, options).into_iter().try_for_each(|it| self.keep(it))?;
                self.remarks.push((line, Text::Remark, value.to_owned()));
            }
            Some(Piece) if self.pieces.len() > MAX_PIECE_LABELS => return Err("there are too many labels".into()),
            Some(Piece) => {
                asides::check_harmless(label, value)?;
                self.pieces.retain(|entry| entry.0 != label);
                self.pieces.push((label.to_owned(), value.to_owned()));
            }
            Some(field) => {
                if matches!(field, Unit | Gauge | By) {
                    asides::check_name(label, value)?;
                }
                let label = Label {
                    field,
                    name: label.to_owned(),
                    value: value.to_owned(),
                    is_fresh: true,
                    is_repeat: false,
                    is_bare,
                    is_of_an_approval: is_bare && follows_an_approval,
                };
                if is_bare && self.is_signing {
                    asides::check_name(&label.name, value)?;
                    // It may as well head the next page, which the date above is then not for.
                    self.values.push(label);
                    self.set_aside(|other| other.is_bare);
                    if self.signed.len() > GAUGES_MAX {
                        return Err("there are too many labels".into());
                    }
                } else {
                    self.give(label)?;
                }
            }
            None => {
                let fix = "if it is the serial number or another field, give --column FIELD=LABEL";
                return Err(format!("the label {} is not known; {fix}; {}", quoted(label), or_ignore(label)));
            }
        }
        Ok(())
    }

    fn give(&mut self, label: Label) -> Result<(), String> {
        let field = label.field;
        let rival = self.all(field).find(|other| other.is_fresh && other.value != label.value);
        match field {
            Part | PartNumber | Unit if rival.is_some() => {
                return Err(format!(
                    "a second {} is given for the same rows; {}",
                    field.name(),
                    or_ignore(&label.name)
                ));
            }
            Gauge | At if self.all(field).count() >= GAUGES_MAX => return Err("there are too many labels".into()),
            // A signature's `Date` does not end the `Inspection Date`, nor one table's `Gauge` the report's `Equipment`.
            Gauge | At => {
                let is_same = |other: &Label| other.field == field && other.name.eq_ignore_ascii_case(&label.name);
                let is_repeat = self.values.iter().any(|it| is_same(it) && it.value == label.value && !it.is_fresh);
                self.values.retain(|other| other.is_fresh || !is_same(other));
                self.values.push(Label { is_repeat, ..label });
            }
            _ => keep_first(&mut self.values, &label),
        }
        Ok(())
    }

    /// Once a label tells of signing, no bare date between the same two rows is a value's.
    fn see(&mut self, label: &str) {
        if is_signing(label) {
            self.is_signing = true;
            self.set_aside(|other| other.is_bare && other.is_fresh);
        }
    }

    /// Takes times for a signature's. They replace those that were so taken above the last row.
    fn set_aside(&mut self, is_signed: impl Fn(&Label) -> bool) {
        let signed = Vec::from_iter(self.values.extract_if(.., |label| is_signed(label)));
        if signed.iter().any(|label| label.is_fresh) {
            self.signed.retain(|label| label.is_fresh);
        }
        self.signed.extend(signed);
    }

    /// A title such as `Operation 20` or `Final inspection, lot 7` states that field, as a label does.
    fn heading_of_rows(
        &mut self,
        line: usize,
        text: &str,
        may_be_a_name: bool,
        options: &Options,
    ) -> Result<(), String> {
        if self.is_skimmed {
            let fails = skim::tells_of_trouble(text, options) && trouble::condemns(text);
            self.fails.extend(fails.then(|| (line, TITLE.to_owned())));
            return Ok(());
        }
        mentions::in_remark(text, options).into_iter().try_for_each(|it| self.keep(it))?;
        self.title(line, text, Text::Title, may_be_a_name)
    }

    fn title(&mut self, line: usize, text: &str, kind: Text, may_be_a_name: bool) -> Result<(), String> {
        asides::check_title(text, may_be_a_name)?;
        // A characteristic with no result has a name such as `C17` or `Bore 10 ±0.05`.
        let is_a_name = may_be_a_name && phrases::is_a_callout(text);
        if kind == Text::Title && !self.has_rows && !may_be_a_name && text.contains(char::is_alphabetic) {
            match self.kept.iter_mut().find(|(it, _)| &*it.title == TITLE) {
                Some((title, _)) if title.text.len() + text.len() < TITLES_MAX_BYTES => {
                    title.text = format!("{}; {text}", title.text).into();
                }
                None if text.len() < TITLES_MAX_BYTES => self.keep(Kept::new(TITLE, None, text))?,
                _ => {}
            }
        }
        self.remarks.push((line, if is_a_name { Text::Name } else { kind }, text.to_owned()));
        Ok(())
    }
}

/// Of the labels for one field between two rows, the first stands. One that repeats what is in force changes nothing.
fn keep_first(labels: &mut Vec<Label>, label: &Label) {
    if !labels.iter().any(|other| other.field == label.field && (other.is_fresh || other.value == label.value)) {
        labels.retain(|other| other.field != label.field);
        labels.push(label.clone());
    }
}
