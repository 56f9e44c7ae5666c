//! What a tablet asks of a file's drafts, and changes in them, when it compares them with what it holds.

use super::timing::Taken;
use super::{BadInput, Draft, Fault, Place, Warning};
use crate::State;
use twinlaw_history::cbor::Writer;
use twinlaw_history::entry::limits::MAX_NAME_BYTES;
use twinlaw_history::entry::{Body, Measure, Patch, Time};

/// What a draft says of its part, as far as one state shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bearing {
    /// A value that passes or is for reference, a note or a tag.
    Harmless,
    /// A value that nothing here judges, a count or a correction.
    Unknown,
    /// It would be a finding.
    Fails,
}

impl Draft {
    /// The patch as it was given. Its `at` means nothing unless it has a [date](Draft::given_date).
    pub fn given(&self) -> Patch<'_> {
        self.decoded()
    }

    pub fn given_date(&self) -> Option<Time> {
        if let Taken::At(at) = self.taken { Some(at) } else { None }
    }

    /// Whether it has no `at`, which says that it was taken just now.
    pub fn is_taken_now(&self) -> bool {
        self.taken == Taken::Now
    }

    pub fn bearing(&self, state: &State) -> Result<Bearing, BadInput> {
        let fails = matches!(self.check(state)?, Some(Warning::Fails { .. }));
        Ok(match self.decoded().body {
            Body::Flag(_) => Bearing::Fails,
            _ if fails => Bearing::Fails,
            Body::Measure(measure) if state.trial_of(&measure).is_unjudged(state.laws()) => Bearing::Unknown,
            Body::Count { .. } | Body::Correct(_) | Body::Stamp(_) => Bearing::Unknown,
            Body::Measure(_) | Body::Note { .. } | Body::Tag { .. } | Body::Untag { .. } => Bearing::Harmless,
        })
    }

    /// Whether it is a value that, under this sample, lacks only a date to answer an open rework.
    pub fn may_answer_a_rework(&self, sample: Option<&str>, state: &State) -> bool {
        if !matches!(self.taken, Taken::Now | Taken::Unknown) || state.decisions.reworks.is_empty() {
            return false;
        }
        let Body::Measure(measure) = self.decoded().body else { return false };
        let measure = Measure { sample, ..measure };
        state.trial_of(&measure).can_answer(state.laws()) && state.reworks_awaiting(&measure).next().is_some()
    }

    /// Keeps a value with no `at` from counting as measured just now. Returns whether it was one.
    pub fn set_time_unknown(&mut self) -> bool {
        let has_none = self.is_taken_now();
        if has_none {
            self.taken = Taken::Unknown;
        }
        has_none
    }

    pub fn set_sample(&mut self, sample: &str) -> Result<(), BadInput> {
        if sample.len() > MAX_NAME_BYTES {
            let cause = format!("its new number makes its sample longer than {MAX_NAME_BYTES} bytes");
            return Err(Fault::too_large(cause).at(Place::Line(self.line)));
        }
        let (mut patch, mut encoded) = (self.decoded(), Vec::new());
        if let Body::Measure(measure) = &mut patch.body {
            measure.sample = Some(sample);
        }
        patch.encode(&mut Writer::new(&mut encoded));
        self.encoded = encoded;
        Ok(())
    }

    pub fn set_row_mark(&mut self, row_mark: u64) {
        let mut encoded = Vec::with_capacity(self.encoded.len() + 24);
        Patch { row_mark, ..self.decoded() }.encode(&mut Writer::new(&mut encoded));
        self.encoded = encoded;
    }

    /// Says of a value whose time is unknown that it was measured after its part's reworks.
    pub fn set_after_rework(&mut self) {
        if self.taken == Taken::Unknown {
            self.taken = Taken::AfterRework;
        }
    }
}
