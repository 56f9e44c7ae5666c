use twinlaw_history::Run;

/// A number of the laws. Within one, the reading at a basis never changes by a byte.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Laws {
    One = 1,
    Two = 2,
    Three = 3,
    Four = 4,
    #[default]
    Five = 5,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this build knows laws 1 to 5")]
pub struct UnknownLaws;

impl Laws {
    pub const ALL: [Laws; 5] = [Laws::One, Laws::Two, Laws::Three, Laws::Four, Laws::Five];
    /// What nodes read and judge by.
    pub const NEWEST: Laws = Laws::Five;

    pub fn number(self) -> u64 {
        self as u64
    }

    pub fn from_number(number: u64) -> Result<Laws, UnknownLaws> {
        Laws::ALL.into_iter().find(|laws| laws.number() == number).ok_or(UnknownLaws)
    }

    /// The schema in which the release with these laws wrote patches.
    pub fn schema_of_patches(self) -> u64 {
        if self >= Laws::Four { self.number() } else { 1 }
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
