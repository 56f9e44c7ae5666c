use crate::state::order_of;
use twinlaw_history::entry::{Reason, Rejection};
use twinlaw_history::{OrderId, Run};

/// What a client is told of its order. As JSON it is `order`, `verdict`, `reason`, `detail`, `step`, `blocked_by` and
/// `blocked_count`, to which a node adds what only it knows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Answer {
    pub order: OrderId,
    /// `None` if it was accepted.
    pub rejection: Option<Rejection>,
}

impl Answer {
    /// The answer that a stored run gave, in whichever of the order's lanes. `None` if the run is not an order's.
    pub fn of(run: &Run) -> Option<Answer> {
        let (submission, receipt) = order_of(run)?;
        Some(Answer { order: submission.order_id(run.part()), rejection: receipt.rejection })
    }

    pub fn is_accepted(&self) -> bool {
        self.rejection.is_none()
    }

    pub fn verdict(&self) -> &'static str {
        if self.is_accepted() { "accepted" } else { "rejected" }
    }

    pub fn reason(&self) -> Option<Reason> {
        self.rejection.as_ref().map(|rejection| rejection.reason)
    }

    /// The first few blockers: ids in hexadecimal, or names.
    pub fn blocked_by(&self) -> Vec<String> {
        self.rejection.iter().flat_map(|rejection| &rejection.blocked_by).map(ToString::to_string).collect()
    }

    pub fn detail(&self) -> Option<&'static str> {
        self.reason().map(explain)
    }
}

/// A reason in words, for people.
pub fn explain(reason: Reason) -> &'static str {
    match reason {
        Reason::Changed => "the part has changed since the expected basis",
        Reason::NoSuchHold => "no open hold has this id or ref",
        Reason::NoSuchFinding => "no finding has this id or ref",
        Reason::NoSuchMeasurement => "the part has no measurement with this id",
        Reason::AmbiguousRef => "the ref is ambiguous: give one of these ids",
        Reason::Scrapped => "the part is scrapped, and scrap is final",
        Reason::Contested => {
            "the part is contested: settle it with an order of the kind that clashed, with a revise if a release did, or with \
                 a resolve if it is in doubt when a value was taken"
        }
        Reason::OpenHold => "the part has an open hold",
        Reason::OpenFinding => "the part has an open finding",
        Reason::NoRevision => "the part has no revision",
        Reason::MissingMeasurement => {
            "a required characteristic, or a sample whose measurement was voided, has no counting measurement"
        }
        Reason::UnjudgedValue => {
            "a value has no verdict, and neither it nor the plan has limits for it: correct it with a verdict, or void it"
        }
        Reason::ComponentNotReleased => "a component is not released",
        Reason::AlreadyInstalled => "the part is already installed: remove it first",
        Reason::NotInstalled => "the part is not installed in this assembly",
        Reason::Cycle => "the install would make a cycle: the part would contain itself",
        Reason::NothingInDoubt => "there is no such doubt to resolve",
        Reason::RecallInDoubt => {
            "a value counts only by the date on which a release with laws 2 ended this recall of its gauge, and that plant's clock may \
                 have been slow: confirm or correct the time with `twinlaw resolve --recall ID`, or sync a tablet and measure again"
        }
        Reason::MissingStamp => {
            "the plan needs a stamp in each of these roles, and the part has none that is sound, in date and not withdrawn"
        }
        Reason::StaleStamp => "the part has changed since these stamps were given: sync, look again and stamp again",
        Reason::SamePerson => "different roles need different people, and one person has stamped in several",
        Reason::NothingToVerify => {
            "rework-verified closes only a flag with no characteristic, after its rework or repair: measure any other finding again"
        }
        Reason::NoSuchRecall => "this gauge or lot has no open recall",
        Reason::MismatchedField => {
            "a value states another operation, part number, revision or other field than the plan demands: measure it again"
        }
    }
}

impl serde::Serialize for Answer {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeStruct;
        let rejection = self.rejection.as_ref();
        let mut fields = serializer.serialize_struct("Answer", 7)?;
        fields.serialize_field("order", &self.order)?;
        fields.serialize_field("verdict", self.verdict())?;
        fields.serialize_field("reason", &self.reason().map(Reason::name))?;
        fields.serialize_field("detail", &self.detail())?;
        fields.serialize_field("step", &rejection.map(|rejection| rejection.step))?;
        fields.serialize_field("blocked_by", &self.blocked_by())?;
        fields.serialize_field("blocked_count", &rejection.map_or(0, |rejection| rejection.count))?;
        fields.end()
    }
}
