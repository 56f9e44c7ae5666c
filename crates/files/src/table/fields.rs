//! What a column can hold, and the headings that say so.

use std::collections::HashMap;
use std::str::FromStr;
use std::sync::LazyLock;

use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::{asides, kept, words};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Field {
    Part,
    PartNumber,
    Characteristic,
    Sample,
    Value,
    Unit,
    Nominal,
    MinusTolerance,
    PlusTolerance,
    Tolerance,
    /// A tolerance whose cells say which way it goes, such as `+0.1/-0.05`.
    ToleranceText,
    Lower,
    Upper,
    /// The least value that was measured.
    Min,
    Max,
    Deviation,
    Bonus,
    By,
    Requirement,
    Description,
    Required,
    // Each field from here on may have several columns.
    Gauge,
    At,
    Verdict,
    /// A verdict as yes or no.
    Conforms,
    /// Anything but nothing here is a fail: an amount out of tolerance, a tick, or a nonconformance's number.
    Failed,
    /// Becomes part of the characteristic's name.
    Axis,
    /// Becomes part of the sample.
    Feature,
    /// Says more of a characteristic, and so must be the same wherever that is repeated.
    Detail,
    /// Says more of a part, and so must be the same in all its rows.
    Piece,
    Remark,
    /// Known not to bear on conformance, identity, gauge or time.
    Other,
    /// The user has said so.
    Ignored,
}
use Field::*;

/// Each field, its name for `--column`, and its headings as [`Heading`] leaves them.
///
/// Headings after a `>` are taken only if none before it is there, and no field above has taken the column.
pub(super) const FIELDS: [(Field, &str, &str); 33] = [
    (
        Part,
        "part",
        "serial serialnumber serialno serialnr serialnum sn s/n partserial partserialnumber partserialno \
        sernumber serno seriennummer > part partid",
    ),
    (PartNumber, "part-number", "partnumber partno partnr partnum pn p/n > part"),
    (
        Characteristic,
        "characteristic",
        "characteristicid characteristicno characteristicnumber charid charno charnumber \
        > characteristic char > balloon balloonno balloonnumber bubble bubbleno bubblenumber \
        > characteristicname dimension dim dimensionname dimno dimid > feature featurename featureno \
        > element elementname > id > item itemno > name",
    ),
    (Sample, "sample", "sample sampleno samplenumber > point pointno repeat"),
    (Value, "value", "value measured measuredvalue meas actual actualvalue act > measurement reading > result results"),
    (Unit, "unit", "unit units uom unitofmeasure unitofmeasurement"),
    (Nominal, "nominal", "nominal nominalvalue nom > target"),
    (
        MinusTolerance,
        "minus-tolerance",
        "-tol tol- -tolerance tolerance- minustol tolminus minustolerance lowertol \
        lowertolerance lowtol lotol lwtol ltol",
    ),
    (
        PlusTolerance,
        "plus-tolerance",
        "+tol tol+ +tolerance tolerance+ plustol tolplus plustolerance uppertol \
        uppertolerance uptol utol",
    ),
    (Tolerance, "tolerance", "± +/- ±tol tol± +/-tol tol+/- ±tolerance tolerance± +/-tolerance tolerance+/-"),
    (ToleranceText, "tolerance-text", "tolerance tol"),
    (Lower, "lower", "lower lowerlimit lowlimit lsl lowerspec lowerspeclimit minlimit specmin minspec"),
    (Upper, "upper", "upper upperlimit highlimit usl upperspec upperspeclimit maxlimit specmax maxspec"),
    (Min, "min", "measuredmin minmeasured measmin minmeas actualmin minactual minreading minresult > min minimum"),
    (Max, "max", "measuredmax maxmeasured measmax maxmeas actualmax maxactual maxreading maxresult > max maximum"),
    (Deviation, "deviation", "dev deviation"),
    (Bonus, "bonus", "bonus bonustol bonustolerance"),
    (By, "by", "by inspector operator > inspectedby measuredby"),
    (Requirement, "requirement", "requirement specification > spec requirements drawingrequirement callout"),
    (Description, "description", "description > desc characteristicdescription"),
    (Required, "required", "required"),
    (
        Gauge,
        "gauge",
        "gauge gage gaugeid gageid gaugeno gageno > instrument > designedtooling \
        designed/qualifiedtooling > equipment equipmentid tool toolid \
        > gauges gages gaugeserial gageserial gaugesn gagesn gauges/n gages/n gaugeused gageused inspectiongauge \
        inspectiongage measuringequipment inspectionequipment testequipment cmm",
    ),
    (
        At,
        "at",
        "at timestamp datetime date/time > date > time \
        > inspectiondate inspectiontime dateinspected dateofinspection measurementdate measurementtime datemeasured \
        measuredat testdate starttime endtime startdate enddate",
    ),
    (
        Verdict,
        "verdict",
        "verdict pass/fail passfail p/f ok/nok ok/ng go/nogo accept/reject acceptreject acc/rej a/r \
        judgement judgment status result results disposition decision evaluation outcome conformance test \
        overall overallresult overallstatus partresult partstatus finalresult inspectionresult inspectionstatus",
    ),
    (
        Conforms,
        "conforms",
        "conforms conforming conform accept accepted acceptable pass passed ok intol intolerance \
        inspec valid",
    ),
    (
        Failed,
        "failed",
        "outtol outoftol outoftolerance outofspec oot exceed exceeds excess reject rejected fail \
        failed nok defects nonconformance ncr nc",
    ),
    (Axis, "axis", "axis ax control"),
    (
        Feature,
        "feature",
        "feature feature1 feature2 feature3 element hole location position side face section \
        tooth blade slot instance point repeat",
    ),
    (
        Detail,
        "detail",
        "balloon bubble characteristic char dimension dim id item name type featuretype characteristictype \
        dimensiontype idsymbol symbol referencelocation reflocation zone sheet drawingzone \
        characteristicdesignator designator class classification criticality key operation op group group1 group2 \
        group3 group4 group5 group6 group7 group8 group9 group10 groupname2 datum datuma datumb datumc \
        featureposx featureposy featureposz",
    ),
    (
        Piece,
        "piece",
        "part partnb piece cavity nest lot batch heat workorder wo order job revision rev partrevision \
        partrev revisionlevel drawing drawingrevision drawingrev planid subgroup",
    ),
    (Remark, "remark", "comment comments note notes remark remarks additionaldata/comments"),
    (
        Other,
        "other",
        "no row line index shift machine program plant site customer supplier po report reportdate \
        fair method inspectionmethod inspector operator signature temperature temp \
        humidity frequency decimals decimalplaces graphic cp cpk pp ppk lcl ucl stddev sigma featuresigma \
        warninglimitcf link linkmode mmc useruppertol userlowertol fftphi fftphiunit zoneroundnessangle \
        natuppertolid natlowertolid",
    ),
    (Ignored, "ignored", ""),
];

pub(super) const TOLERANCES: [Field; 3] = [MinusTolerance, PlusTolerance, Tolerance];
/// The numbers that say what a row requires.
pub(super) const REQUIRING: [Field; 6] =
    [Field::Nominal, Field::Lower, Field::Upper, Field::Tolerance, Field::PlusTolerance, Field::MinusTolerance];
pub(super) const NUMBERS: [Field; 10] =
    [Value, Nominal, Lower, Upper, MinusTolerance, PlusTolerance, Tolerance, Min, Max, Bonus];

/// Each heading's fields, and its rank among the headings of each.
static RANKS: LazyLock<HashMap<&str, Vec<(Field, usize)>>> = LazyLock::new(|| {
    let mut ranks: HashMap<_, Vec<_>> = HashMap::new();
    for (field, _, headings) in FIELDS {
        for (rank, tier) in headings.split('>').enumerate() {
            tier.split_whitespace().for_each(|name| ranks.entry(name).or_default().push((field, rank)));
        }
    }
    ranks
});

impl Field {
    pub fn name(self) -> &'static str {
        FIELDS[self as usize].1
    }

    /// Whether all the columns that `--column` gives it are read: as further readings, or as the pieces of one name.
    pub fn may_be_given_twice(self) -> bool {
        self.has_many_columns() || matches!(self, Value | Part)
    }

    pub fn has_many_columns(self) -> bool {
        self as usize >= Gauge as usize
    }

    /// Whether a row may end before this column: nothing that judges or names a value is lost with it.
    pub fn may_be_left_off(self) -> bool {
        matches!(self, Unit | Gauge | By | At | Detail | Piece | Remark | Other | Ignored)
    }
}

impl FromStr for Field {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let field = FIELDS.iter().find(|entry| entry.1 == name).map(|entry| entry.0);
        let field = field.map(|field| if field == Other { Ignored } else { field });
        let names = || Vec::from_iter(FIELDS.iter().map(|it| it.1.to_owned()).chain(super::belonging::names()));
        field.ok_or_else(|| format!("the fields are {}", names().join(", ")))
    }
}

#[derive(Clone)]
pub(super) struct Heading {
    /// Without its case, spacing, punctuation and unit, and without the number that a form gives its field.
    pub name: String,
    pub unit: Option<&'static str>,
}

impl Heading {
    pub fn of(heading: &str) -> Self {
        remembered!(heading, Heading, Self::read(heading))
    }

    fn read(heading: &str) -> Self {
        if kept::is_an_error(heading.trim()) {
            return Self { name: heading.trim().to_owned(), unit: None };
        }
        let text = heading.trim().to_lowercase().replace('−', "-").replace('#', "no");
        let is_form_number = |number: &str| number.len() <= 3 && number.starts_with(|c: char| c.is_ascii_digit());
        let mut text = text.split_once(". ").filter(|(number, _)| is_form_number(number)).map_or(&*text, |cut| cut.1);
        let bracketed = text.strip_suffix([')', ']']).and_then(|text| text.rsplit_once(['(', '[']));
        let mut unit = text.contains('%').then_some("%");
        if let Some((name, inside)) = bracketed.or_else(|| text.rsplit_once([' ', '_']))
            && let Some(known) = words::unit_as_spelled(inside.trim())
        {
            (text, unit) = (name, Some(known));
        }
        let text = without_punctuation(text);
        // A hyphen between words is punctuation. At either end it is a sign.
        let is_sign = |at: usize| at == 0 || at + 1 == text.len() || text[..at].ends_with('/');
        Self { name: text.char_indices().filter(|&(at, c)| c != '-' || is_sign(at)).map(|(_, c)| c).collect(), unit }
    }

    /// How well this names the field, with 0 as the best. `Lot No.` is as good as `Lot` for a field of many columns.
    pub fn rank(&self, field: Field) -> Option<usize> {
        let rank = |name| exact_rank(name, field);
        let mut stems = self.stems();
        let takes_stems = field as usize >= Failed as usize || field == Gauge;
        let numbered = || self.reading().filter(|_| field == Value).and_then(|(stem, _)| rank(stem));
        rank(&self.name).or_else(|| stems.find_map(rank).filter(|_| takes_stems)).or_else(numbered)
    }

    /// Its name, and then that without an ending such as `No.`
    pub fn stems(&self) -> impl Iterator<Item = &str> {
        let ends = ["", "no", "nr", "number", "id", "name"];
        ends.into_iter().filter_map(|end| self.name.strip_suffix(end)).filter(|stem| !stem.is_empty())
    }

    /// The word and the number of a heading such as `Measured 2` or `Reading #2`.
    pub fn reading(&self) -> Option<(&str, u16)> {
        let stem = self.name.trim_end_matches(|c: char| c.is_ascii_digit());
        let number = self.name[stem.len()..].parse().ok()?;
        Some((stem.strip_suffix("no").or(stem.strip_suffix("nr")).unwrap_or(stem), number))
    }

    /// For a text under one of the headings of [`Other`]. A method or a machine may be a gauge.
    pub fn check_harmless(&self, title: &str, text: &str) -> Result<(), String> {
        let is_measuring = || words::split(text).iter().any(|word| words::listed("cmm gauge gage g", word));
        if (self.name.contains("method") || self.name.starts_with("machine") && is_measuring())
            && asides::has_a_code(text)
        {
            let fix = format!("if it does, give --column gauge={}; {}", quoted(title), or_ignore(title));
            return Err(format!("{} may name a gauge; {fix}", quoted(text)));
        }
        let is_a_letter =
            text.len() <= 4 && text.bytes().all(|it| it.is_ascii_alphabetic()) && !super::verdicts::is_a_tick(text);
        let is_a_number = text.contains(char::is_numeric) || is_a_letter && !title.eq_ignore_ascii_case("no");
        if self.name == "no" && !is_a_number {
            let fix = format!("if it is one, give --column failed={}; {}", quoted(title), or_ignore(title));
            return Err(format!("{} is no number, and may be a tick for the answer no; {fix}", quoted(text)));
        }
        asides::check_harmless(title, text)
    }
}

/// Beside a number, a sign may make that a limit or a scale, as in `Actual (≤0.5)`. So it stays, and the heading is not known.
fn without_punctuation(text: &str) -> String {
    let has_a_number = text.contains(|c: char| c.is_ascii_digit());
    let stays = |&(at, c): &(usize, char)| match c {
        _ if c.is_alphanumeric() || "+-±/".contains(c) => true,
        '.' if text[..at].ends_with(char::is_alphabetic) => false,
        '.' | ',' | '*' => text[at + 1..].trim_start().starts_with(|c: char| c.is_ascii_digit()),
        _ => has_a_number && !c.is_whitespace() && !"_()[]:'\"%".contains(c),
    };
    text.char_indices().filter(stays).map(|it| it.1).collect()
}

fn exact_rank(name: &str, field: Field) -> Option<usize> {
    RANKS.get(name)?.iter().find(|entry| entry.0 == field).map(|entry| entry.1)
}

#[test]
fn fields_are_listed_in_their_own_order() {
    assert!(FIELDS.iter().enumerate().all(|(index, entry)| entry.0 as usize == index));
}
