use std::fmt;
use twinlaw_history::{FleetId, Invalid, PlanId, Position, WriterId};

/// Why a file is not a valid export.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("this is not a twinlaw export: it does not start with \"twinlaw export\"")]
    NotAnExport,
    #[error("the export is of an unknown version: this build reads only 1 to 6")]
    UnknownVersion,
    #[error("{what} is past an export's limit of {limit}")]
    TooLarge { what: &'static str, limit: u64 },
    #[error("the export is from fleet {found}, not from fleet {expected}")]
    OtherFleet { found: FleetId, expected: FleetId },
    #[error("{place}: {reason}")]
    Invalid { place: Place, reason: Invalid },
    #[error("{place}: the file has no enrolment for writer {writer}")]
    NoEnrolment { place: Place, writer: WriterId },
    #[error("{place}: the file lacks plan {plan}, which this run cites")]
    NoPlan { place: Place, plan: PlanId },
    #[error(
        "{place}: its parent {} at height {} is not an earlier entry in the file: that entry, or one before it in its \
         run, was changed, dropped or moved",
        parent.id,
        parent.height
    )]
    NoParent { place: Place, parent: Position },
    #[error(
        "part {part:?}: the statement names entry {} at height {}, which the file lacks: it was changed or dropped",
        position.id,
        position.height
    )]
    NotCarried { part: String, position: Position },
    #[error("part {part:?}: the heads of its entries are not those in the exporter's statement")]
    OtherHeads { part: String },
    #[error("part {part:?}: receipt {} at height {} by {plant:?} is false: {why}", receipt.id, receipt.height)]
    FalseReceipt { part: String, receipt: Position, plant: String, why: String },
    #[error("the file was changed after it was signed: its hash is not the one in the exporter's statement")]
    Changed,
}

/// Where in a file a fault is. Packs, items and sightings count from 0.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Place {
    Statement,
    Sightings,
    Sighting(usize),
    Pack { pack: usize, item: Option<u32> },
    Run { pack: usize, item: u32, part: String, last: Position },
}

impl Fault {
    pub(crate) fn unless_within(what: &'static str, size: u64, limit: u64) -> Result<(), Fault> {
        if size <= limit { Ok(()) } else { Err(Fault::TooLarge { what, limit }) }
    }
}

impl Place {
    pub(crate) fn invalid(self, reason: impl Into<Invalid>) -> Fault {
        Fault::Invalid { place: self, reason: reason.into() }
    }

    /// It is well formed, and breaks this rule.
    pub(crate) fn breaks(self, rule: &'static str) -> Fault {
        self.invalid(Invalid::Misplaced(rule))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Statement => f.write_str("the statement"),
            Place::Sightings => f.write_str("the sightings"),
            Place::Sighting(index) => write!(f, "sighting {index}"),
            Place::Pack { pack, item: None } => write!(f, "pack {pack}"),
            Place::Pack { pack, item: Some(item) } => write!(f, "pack {pack}, item {item}"),
            Place::Run { pack, item, part, last } => {
                write!(f, "pack {pack}, item {item} (the run of part {part:?} that ends at height {})", last.height)
            }
        }
    }
}
