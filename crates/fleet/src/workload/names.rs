//! The names of parts and nodes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Part numbers, each with an inspection plan of its own.
pub const FAMILIES: u32 = 50;
/// Serial numbers of one part number come in lots of this size.
const LOT: u32 = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// A part with earlier history.
    Serial(u32),
    /// What `install` orders put parts into.
    Assembly(u32),
    /// The one assembly that many tablets measure.
    SharedAssembly,
    /// What a connected tablet measures.
    Bench(u32),
    /// A new part that one tablet measures last. Once a plant can read it, the plant has that tablet's shift.
    FirstArticle { shift: u32, tablet: u32 },
    /// A new part with one hold, which every plant is watched for.
    HoldProbe { shift: u32, number: u32 },
    /// Held by this plant once it has every shift and has answered every order.
    End(u32),
    /// Held by the first surviving plant once it has seen every `End`, and then nothing new for a while.
    Quiet,
    /// Noted by this tablet once its host has checked its tablets, and needs no plant any more.
    Checked(u32),
}

impl Part {
    pub fn family(self) -> u32 {
        match self {
            Part::Serial(serial) => serial / LOT % FAMILIES,
            _ => 0,
        }
    }

    /// Parts are dealt into as many slices as there are plants, so that plants can share the checking.
    pub fn slice(self, slices: u32) -> u32 {
        let number = match self {
            Part::Serial(n) | Part::Assembly(n) | Part::Bench(n) | Part::End(n) => n,
            Part::FirstArticle { tablet: n, .. } | Part::HoldProbe { number: n, .. } => n,
            Part::SharedAssembly | Part::Quiet | Part::Checked(_) => 0,
        };
        number % slices
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Part::Serial(serial) => write!(f, "PN-{}/SN-{serial:07}", 48_200 + self.family()),
            Part::Assembly(serial) => write!(f, "ASM-7100/SN-{serial:07}"),
            Part::SharedAssembly => write!(f, "ASM-9000/SN-0000001"),
            Part::Bench(tablet) => write!(f, "BENCH/{tablet:04}"),
            Part::FirstArticle { shift, tablet } => write!(f, "FAI-{shift}/SN-{tablet:07}"),
            Part::HoldProbe { shift, number } => write!(f, "LOT-{shift}/{number:06}"),
            Part::End(plant) => write!(f, "END/{plant:02}"),
            Part::Quiet => write!(f, "QUIET"),
            Part::Checked(tablet) => write!(f, "CHECKED/{tablet:04}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Node {
    Plant(u32),
    Tablet(u32),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Node::Plant(number) => write!(f, "plant-{number:02}"),
            Node::Tablet(number) => write!(f, "tablet-{number:04}"),
        }
    }
}

impl From<Node> for String {
    fn from(node: Node) -> String {
        node.to_string()
    }
}

impl TryFrom<String> for Node {
    type Error = String;

    fn try_from(name: String) -> Result<Node, String> {
        let node = match name.split_once('-') {
            Some(("plant", number)) => number.parse().ok().map(Node::Plant),
            Some(("tablet", number)) => number.parse().ok().map(Node::Tablet),
            _ => None,
        };
        node.ok_or_else(|| format!("{name:?} is not the name of a plant or a tablet"))
    }
}
