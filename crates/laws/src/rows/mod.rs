//! A lane's measurements, findings, dispositions, releases and stamps as rows, each with what the laws make of it.

mod dispositions;
mod findings;
mod measurements;
mod releases;
mod stamps;

pub use dispositions::Disposed;
pub use findings::{About, Finding};
pub use measurements::Measurement;
pub use releases::Released;
pub use stamps::Stamped;

use crate::State;
use crate::state::{Examiner, Subject};
use twinlaw_history::entry::{Decimal, Fields, FieldsRef, Time, is_same_gauge};
use twinlaw_history::{Lane, LaneRun, Run, WriterId};

/// A lane with the state that its runs give in their order.
pub struct Replayed<'a> {
    part: &'a str,
    lane: &'a Lane,
    state: State,
    name_of: &'a dyn Fn(WriterId) -> Option<&'a str>,
}

/// No row that these checked entries give to any table is dated later.
pub fn latest_date(mut entries: &[u8]) -> Time {
    use twinlaw_history::cbor::{Codec, Reader};
    use twinlaw_history::entry::{Action, Body, Entry, Labels};
    let (mut latest, mut labels) = (Time::saturating_from_unix_ms(i64::MIN), Labels::default());
    while !entries.is_empty() {
        let mut r = Reader::new(entries);
        if let Some(next) = Labels::take(&mut entries, &labels) {
            let at = r.array().and_then(|_| r.uint()).and_then(|_| Time::decode(&mut r));
            (latest, labels) = (latest.max(at.expect("the entry was checked")), next);
            continue;
        }
        let mut note = |at: Time| latest = latest.max(at);
        match Entry::decode(&mut r).expect("the entry was checked") {
            Entry::Patch(patch) => {
                note(patch.at);
                if let Body::Stamp(stamp) = &patch.body {
                    note(stamp.says.at);
                }
            }
            Entry::Submission(order) => {
                for step in &order.steps {
                    if let Action::Stamp(stamp) = &step.action {
                        note(stamp.says.at);
                    }
                }
            }
            Entry::Receipt(receipt) => note(receipt.at),
            Entry::Join => {}
        }
        entries = r.rest();
    }
    latest
}

/// A row must meet all that is given. A disposition has the characteristic, the gauge and the fields of its finding.
#[derive(Debug, Clone, Default)]
pub struct Selection {
    pub characteristic: Option<String>,
    pub gauge: Option<String>,
    /// A row that lacks one of these names goes by its part's [fields](State::fields).
    pub fields: Fields,
    /// Says of a field's name that only the part must have the field, as for a recall. All of that part's rows then meet it.
    pub goes_by_part: Option<fn(&str) -> bool>,
    pub since: Option<Time>,
    /// Rows are from before this.
    pub until: Option<Time>,
    /// Only open findings, and their dispositions.
    pub open: bool,
}

/// The narrowest limits among a measurement's own and those of the plans that can fail it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tolerance {
    pub lower: Option<Decimal>,
    pub upper: Option<Decimal>,
    /// None if those plans differ in it.
    pub nominal: Option<Decimal>,
}

/// A selection, for a part that has its fields.
struct Mesh<'a>(&'a Selection);

impl<'a> Replayed<'a> {
    /// `fold` calls [`State::fold_next`].
    pub fn new<E>(
        part: &'a str,
        lane: &'a Lane,
        name_of: &'a dyn Fn(WriterId) -> Option<&'a str>,
        fold: impl Fn(&mut State, &LaneRun) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut state = State::default();
        state.reserve(lane.runs());
        lane.runs().iter().try_for_each(|held| fold(&mut state, held))?;
        Ok(Replayed { part, lane, state, name_of })
    }

    /// By position.
    fn orders(&self) -> Vec<&Run> {
        let mut runs = Vec::from_iter(self.lane.runs().iter().map(|held| &*held.run).filter(|run| run.is_order()));
        runs.sort_unstable_by_key(|run| run.last());
        runs
    }
}

impl<'a> Mesh<'a> {
    /// None if no row of the part can match. The state may be a sifted one.
    fn new(selection: &'a Selection, state: &State) -> Option<Mesh<'a>> {
        selection.fields.iter().all(|field| state.states(field)).then_some(Mesh(selection))
    }

    fn passes(&self, characteristic: Option<&[u8]>, gauge: Option<&[u8]>, fields: FieldsRef<'_>, at: Time) -> bool {
        let Mesh(selection) = self;
        let is_wanted = |wanted: &Option<String>, own: Option<&[u8]>| {
            wanted.as_ref().is_none_or(|wanted| Some(wanted.as_bytes()) == own)
        };
        let is_by = |wanted: &String| gauge.is_some_and(|own| is_same_gauge(wanted, &String::from_utf8_lossy(own)));
        let goes_by_part = |name| selection.goes_by_part.is_some_and(|test| test(name));
        is_wanted(&selection.characteristic, characteristic)
            && selection.gauge.as_ref().is_none_or(is_by)
            && selection.since.is_none_or(|since| at >= since)
            && selection.until.is_none_or(|until| at < until)
            && (fields.is_empty()
                || selection.fields.iter().all(|it| fields.states(it) || !fields.names(it.0) || goes_by_part(it.0)))
    }
}

impl Tolerance {
    fn of(examiner: &mut Examiner<'_>, subject: Subject) -> Tolerance {
        let evidence = examiner.evidence;
        let Some(row) = evidence.measurement(subject) else { return Tolerance::default() };
        let ((mut lower, mut upper), mut nominal) = (evidence.limits_of(row), None);
        for line in examiner.lines_for(row, evidence.origin(subject).1) {
            lower = lower.max(line.lower);
            upper = upper.into_iter().chain(line.upper).min();
            nominal = Some(line.nominal.filter(|_| nominal.is_none_or(|known| known == line.nominal)));
        }
        Tolerance { lower, upper, nominal: nominal.flatten() }
    }
}
