use twinlaw_history::{Formats, PLAIN_SCHEMA, Run};

/// A number of the laws. Within one, the reading at a basis never changes by a byte.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Laws {
    One = 1,
    Two = 2,
    Three = 3,
    Four = 4,
    #[default]
    Five = 5,
    Six = 6,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this build knows laws 1 to 6")]
pub struct UnknownLaws;

impl Laws {
    pub const ALL: [Laws; 6] = [Laws::One, Laws::Two, Laws::Three, Laws::Four, Laws::Five, Laws::Six];
    pub const NEWEST: Laws = Laws::Six;
    /// The last laws that changed the status of what an unfinalised fleet writes. What a node has worked out by these holds
    /// under the later ones too, so finalising a fleet rebuilds no catalogue and restarts no feed.
    pub const OF_STATUSES: Laws = Laws::Five;

    /// What a node reads and judges by, if its decrees allow these formats.
    pub fn allowed_by(formats: Formats) -> Laws {
        Laws::from_number(formats.schema()).expect("each schema that this build writes has its laws")
    }

    pub fn number(self) -> u64 {
        self as u64
    }

    pub fn from_number(number: u64) -> Result<Laws, UnknownLaws> {
        Laws::ALL.into_iter().find(|laws| laws.number() == number).ok_or(UnknownLaws)
    }

    /// The schema in which the release with these laws wrote plain patches.
    pub fn schema_of_patches(self) -> u64 {
        if self >= Laws::Four { self.number().min(PLAIN_SCHEMA) } else { 1 }
    }

    /// The laws that the receipt in an order's run was made under.
    pub fn of(run: &Run) -> Laws {
        Laws::from_number(run.schema()).expect("each schema that parses has its laws")
    }
}

impl std::str::FromStr for Laws {
    type Err = UnknownLaws;

    fn from_str(text: &str) -> Result<Laws, UnknownLaws> {
        Laws::from_number(text.parse().map_err(|_| UnknownLaws)?)
    }
}

impl std::fmt::Display for Laws {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.number().fmt(f)
    }
}
