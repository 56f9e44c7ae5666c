use super::object::{Object, Value, quoted};
use super::ties::{UNPLACED, tie_results};
use super::timing::{Recalled, Taken, Until};
use super::{BadInput, Fault, Heard, Place, without_byte_order_mark};
use crate::state::CallMark;
use crate::{Laws, State};
use base64::{Engine, engine::general_purpose::STANDARD_PAD_INDIFFERENT};
use std::sync::Arc;
use twinlaw_history::cbor::{Reader, Writer};
use twinlaw_history::entry::limits::{MAX_DELTA, MAX_IDS, MAX_PHOTO_BYTES};
use twinlaw_history::entry::{Attachment, Body, Correction, Entry, Flag, Measure, Patch, Stamp, Tie, Time, Verdict};
use twinlaw_history::{Domain, PLAIN_SCHEMA, PhotoId};

const COMMON: &[&str] = &["kind", "part", "by", "at", "source", "fields"];
const KINDS: &[(&str, &[&str])] = &[
    (
        "measure",
        &["characteristic", "value", "verdict", "sample", "unit", "gauge", "lower", "upper", "further", "until"],
    ),
    ("flag", &["code", "text", "ref", "severity", "characteristic", "attachment"]),
    ("note", &["text", "attachment"]),
    ("tag", &["tag"]),
    ("untag", &["tag"]),
    ("count", &["counter", "delta"]),
    ("correct", &["target", "text", "value", "verdict"]),
    ("stamp", &["stamp", "signature"]),
];

/// A well-formed patch that is not yet in a run.
#[derive(Debug, Clone)]
pub struct Draft {
    /// Its line in the input, counted from 1.
    pub line: usize,
    pub part: String,
    /// Its attachment's bytes, to be saved as a blob with it.
    pub photo: Option<(PhotoId, Vec<u8>)>,
    /// As an entry, but for a default time, an `untag`'s adds and a fix's number.
    pub(super) encoded: Vec<u8>,
    pub(super) taken: Taken,
    /// It may have been taken at any time from its date until this.
    pub(super) until: Option<Until>,
    /// Its date has not come. [`meet_recalls`](crate::meet_recalls) finds this and the next three.
    pub(super) is_ahead: bool,
    /// The tablet's time, if that will date it.
    pub(super) clock: Option<Time>,
    pub(super) is_clock_slow: bool,
    pub(super) recalled: Option<Arc<Recalled>>,
    /// Of its own lane. With none, only the times of receipts are held against its date.
    pub heard: Option<Heard>,
    /// The mark of a run that starts with it, if it is of a keyed call or a load.
    pub(super) call: Option<CallMark>,
    /// The one in which its time was read, if it has a row mark.
    pub zone: crate::Zone,
    /// How its file was loaded, if it is from one.
    pub loading: Option<crate::Loading>,
    is_further: bool,
    reads_state: bool,
    is_a_stamp: bool,
}

/// Parses JSON Lines. A byte-order mark, Windows line ends and blank lines make no difference.
pub fn parse_patches(json_lines: &[u8]) -> Result<Vec<Draft>, BadInput> {
    let lines = without_byte_order_mark(json_lines).split(|byte| *byte == b'\n').zip(1..);
    let filled = lines.filter(|(json, _)| !json.trim_ascii().is_empty());
    let drafts = filled.map(|(json, line)| Draft::parse(json, line).map_err(|fault| fault.at(Place::Line(line))));
    let mut drafts = drafts.collect::<Result<Vec<_>, _>>()?;
    if drafts.iter().any(|draft| draft.is_further) {
        tie_results(&mut drafts)?;
    }
    Ok(drafts)
}

impl Draft {
    fn parse(json: &[u8], line: usize) -> Result<Draft, Fault> {
        let value = Value::parse(json).map_err(|error| {
            format!("malformed JSON: {}", error.to_string().replace("at line 1 column", "at column"))
        })?;
        let o = value.object()?;
        let kind = o.kind(KINDS, COMMON)?;
        let part = o.required("part", Value::part)?.to_owned();
        let (attachment, bytes) = o.optional("attachment", attachment)?.unzip();
        let (sample, severity) =
            (o.optional("sample", Value::label_or_integer)?, o.optional("severity", Value::label_or_integer)?);
        let body = match kind {
            "measure" => Body::Measure(measure(o, sample.as_deref())?),
            "flag" => Body::Flag(Flag {
                code: o.required("code", Value::name)?,
                text: o.required("text", Value::text)?,
                reference: o.optional("ref", Value::name)?,
                severity: severity.as_deref(),
                characteristic: o.optional("characteristic", Value::name)?,
                attachment,
            }),
            "note" => Body::Note { text: o.required("text", Value::text)?, attachment },
            "tag" => Body::Tag { tag: o.required("tag", Value::name)? },
            "untag" => Body::Untag { tag: o.required("tag", Value::name)?, adds: Vec::new() },
            "count" => Body::Count { counter: o.required("counter", Value::name)?, delta: o.required("delta", delta)? },
            "stamp" => Body::Stamp(super::stamp::stamp(o)?),
            _ => Body::Correct(Correction {
                target: o.required("target", |value| value.parsed("id", str::parse))?,
                text: o.required("text", Value::text)?,
                value: o.optional("value", Value::decimal)?,
                verdict: o.optional("verdict", verdict)?,
                number: 0,
            }),
        };
        let taken = o.optional("at", |value| value.parsed("time", time))?.unwrap_or(Taken::Now);
        let at = if let Taken::At(at) = taken { at } else { Time::default() };
        let until = match (o.optional("until", |value| value.parsed("time", time))?, taken) {
            (None, _) => None,
            (Some(Taken::At(until)), Taken::At(at)) if at <= until => Some(Until::Time(until)),
            (Some(Taken::Unknown), Taken::At(_)) => Some(Until::Saving),
            _ => return Err("\"until\" needs a time in \"at\", and must be \"unknown\" or no earlier than that".into()),
        };
        let (by, source) = (o.optional("by", Value::label)?, o.optional("source", Value::label)?);
        let reads_state = matches!(body, Body::Untag { .. } | Body::Correct(_));
        let is_a_stamp = kind == "stamp";
        let is_further = matches!(body, Body::Measure(Measure { tie: Some(_), .. }));
        let mut encoded = Vec::with_capacity((json.len() * 2 / 3).min(512));
        Patch { at, by, source, fields: o.fields("fields")?.borrowed(), row_mark: 0, body }
            .encode(&mut Writer::new(&mut encoded));
        let photo = attachment.map(|attachment| attachment.photo).zip(bytes);
        Ok(Draft {
            line,
            part,
            photo,
            encoded,
            taken,
            until,
            is_ahead: false,
            clock: None,
            is_clock_slow: false,
            recalled: None,
            heard: None,
            call: None,
            zone: crate::Zone::default(),
            loading: None,
            is_further,
            reads_state,
            is_a_stamp,
        })
    }

    /// Whether the lane's earlier patches, those of the same request too, must be folded before [`Draft::patch`].
    pub fn reads_state(&self) -> bool {
        self.reads_state
    }

    pub fn stamp(&self) -> Option<Box<Stamp>> {
        match self.is_a_stamp.then(|| self.decoded().body)? {
            Body::Stamp(stamp) => Some(stamp),
            _ => None,
        }
    }

    /// The schema of the run that a tablet writes it in: the lowest that can state it, from the plain one on.
    pub fn schema(&self) -> u64 {
        if self.is_a_stamp { self.decoded().schema() } else { PLAIN_SCHEMA }
    }

    /// Whether checking or writing it looks at the lane's patches. If not, a state with only the orders will do.
    pub fn reads_patches(&self, state: &State) -> bool {
        self.reads_state || state.has_long_list() || self.reads_dates(state)
    }

    /// The patch as a writer whose lane is in `state` makes it at `now`.
    pub fn patch(&self, state: &State, now: Time) -> Patch<'_> {
        let mut patch = self.decoded();
        patch.at = match (&patch.body, self.taken) {
            (Body::Measure(measure), _) => self.date(measure, state, now),
            (_, Taken::At(at)) => at,
            _ => now,
        };
        if let Body::Untag { tag, adds } = &mut patch.body {
            adds.extend(state.evidence.tags_by(state.laws()).to_list(tag).into_iter().take(MAX_IDS));
        }
        if let Body::Correct(fix) = &mut patch.body
            && !fix.is_withdrawal()
            && state.laws() >= Laws::Four
        {
            fix.number = state.evidence.next_number(&fix.target);
        }
        patch
    }

    /// Whether a tablet could have saved it as this patch, at any time and on any state.
    pub fn gave(&self, saved: &Patch<'_>) -> bool {
        let mut saved = saved.clone();
        if !matches!(self.taken, Taken::At(_)) {
            saved.at = Time::default();
        }
        match &mut saved.body {
            Body::Untag { adds, .. } => adds.clear(),
            Body::Correct(fix) => fix.number = 0,
            _ => {}
        }
        self.decoded() == saved
    }

    /// [`Draft::patch`], as an entry.
    pub fn entry(&self, state: &State, now: Time) -> Entry<'_> {
        Entry::Patch(self.patch(state, now))
    }

    /// It does nothing to a patch of another kind.
    pub(super) fn change_measure(&mut self, change: impl FnOnce(&mut Measure<'_>)) {
        let (mut patch, mut encoded) = (self.decoded(), Vec::new());
        if let Body::Measure(measure) = &mut patch.body {
            change(measure);
        }
        patch.encode(&mut Writer::new(&mut encoded));
        self.encoded = encoded;
    }

    pub(super) fn decoded(&self) -> Patch<'_> {
        match Entry::decode(&mut Reader::new(&self.encoded)) {
            Ok(Entry::Patch(patch)) => patch,
            other => unreachable!("a draft keeps to the format's limits: {other:?}"),
        }
    }
}

fn measure<'a>(o: Object<'a>, sample: Option<&'a str>) -> Result<Measure<'a>, Fault> {
    let measure = Measure {
        characteristic: o.required("characteristic", Value::name)?,
        value: o.optional("value", Value::decimal)?,
        gauge: o.optional("gauge", Value::label)?,
        unit: o.optional("unit", Value::label)?,
        verdict: o.optional("verdict", verdict)?,
        sample,
        lower: o.optional("lower", Value::decimal)?,
        upper: o.optional("upper", Value::decimal)?,
        tie: o.optional("further", |value| value.word(&UNPLACED, Tie::name))?,
        further_count: 0,
    };
    match measure {
        Measure { value: None, verdict: None, .. } => Err("a measure needs a \"value\", a \"verdict\" or both".into()),
        Measure { lower: Some(lower), upper: Some(upper), .. } if lower.compare(upper).is_gt() => {
            Err(format!("\"lower\" ({lower}) is above \"upper\" ({upper})").into())
        }
        _ => Ok(measure),
    }
}

fn verdict(value: &Value<'_>) -> Result<Verdict, Fault> {
    value.word(Verdict::ALL, Verdict::name)
}

fn delta(value: &Value<'_>) -> Result<i64, Fault> {
    match value.integer()? {
        delta if (-MAX_DELTA..=MAX_DELTA).contains(&delta) => Ok(delta),
        delta => Err(format!("{delta} is not less than 2^53 in size").into()),
    }
}

/// Keeps the instant, to the millisecond below.
fn time(text: &str) -> Result<Taken, &'static str> {
    match text {
        "unknown" => Ok(Taken::Unknown),
        "after-rework" => Ok(Taken::AfterRework),
        _ => instant(text).map(Taken::At),
    }
}

/// Reads RFC 3339.
pub fn instant(text: &str) -> Result<Time, &'static str> {
    let instant: jiff::Timestamp = text.parse().map_err(|_| "expected RFC 3339, such as \"2027-01-05T14:30:00Z\"")?;
    let ms = instant.as_nanosecond().div_euclid(1_000_000).try_into().ok();
    ms.and_then(Time::from_unix_ms).ok_or("expected a year from 1 to 9998")
}

fn attachment<'a>(value: &'a Value<'a>) -> Result<(Attachment<'a>, Vec<u8>), Fault> {
    let o = value.object()?;
    o.allow(&["name", "type", "base64"], &[])?;
    let (name, media_type) = (o.required("name", Value::label)?, o.required("type", Value::label)?);
    let bytes = STANDARD_PAD_INDIFFERENT.decode(o.required("base64", Value::string)?);
    let bytes = bytes.map_err(|error| format!("bad base64 in {}: {error}", quoted(name)))?;
    let length_bytes = bytes.len() as u64;
    if length_bytes > MAX_PHOTO_BYTES {
        return Err(Fault::too_large(format!("too long: {length_bytes} bytes, and the limit is {MAX_PHOTO_BYTES}")));
    }
    Ok((Attachment { name, media_type, photo: PhotoId(Domain::Photo.hash(&bytes)), length_bytes }, bytes))
}
