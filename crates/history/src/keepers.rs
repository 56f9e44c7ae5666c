//! What a plant declares of where its ticks are kept.

use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{WriterId, cbor_struct, limits};
use std::collections::BTreeSet;

/// The plants that hold a plant's ticks before it acknowledges them, from the tick that declares them on.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Keepers {
    pub plants: Vec<WriterId>,
    /// How many of them must have each tick.
    pub quorum: usize,
    /// Where the declaring plant stands. A tick says that with its last list.
    pub site: Option<Box<Site>>,
}

/// What a plant knows of its own site.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    /// As its operator gave it.
    pub name: Option<String>,
    /// The plants that have ever answered it as quickly as those of one site do, and those that never have.
    pub near: BTreeSet<WriterId>,
    pub far: BTreeSet<WriterId>,
}
cbor_struct!(Site { name, near, far });

impl Keepers {
    /// With the usual quorum, which is two, or one of fewer than three.
    pub fn new(plants: Vec<WriterId>) -> Keepers {
        Keepers { quorum: if plants.len() < 3 { 1 } else { 2 }, plants, site: None }
    }

    /// Whether the plants alone say all of it.
    pub(crate) fn is_plain(&self) -> bool {
        *self == Keepers::new(self.plants.clone())
    }

    /// What a pack or a checkpoint takes in memory for it.
    pub fn size_bytes(&self) -> usize {
        let measured = self.site.as_ref().map_or(0, |site| site.near.len() + site.far.len());
        (self.plants.len() + 2 * measured) * size_of::<WriterId>()
    }
}

impl Default for Keepers {
    fn default() -> Self {
        Keepers::new(Vec::new())
    }
}

/// A plain list is just its plants, as every release has written it.
impl Codec for Keepers {
    fn encode(&self, w: &mut Writer<'_>) {
        match self.is_plain() {
            true => w.put(&self.plants),
            false => w.array(3).uint(self.quorum as u64).put(&self.plants).put(&self.site),
        };
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut ahead = r.clone();
        let (Ok(3), Ok(quorum)) = (ahead.array(), ahead.uint()) else { return Codec::decode(r).map(Keepers::new) };
        *r = ahead;
        let quorum = usize::try_from(quorum).unwrap_or(usize::MAX);
        let keepers = Keepers { quorum, plants: Codec::decode(r)?, site: Codec::decode(r)? };
        let name = keepers.site.as_ref().and_then(|site| site.name.as_ref());
        match &keepers {
            _ if !(1..=keepers.plants.len()).contains(&quorum) => Err(r.expected("a quorum that its keepers can make")),
            _ if name.is_some_and(|it| !(1..=limits::NAME_BYTES).contains(&it.len())) => {
                Err(r.expected("a site's name"))
            }
            keepers if keepers.is_plain() => Err(r.expected("a plain list of keepers in its short form")),
            _ => Ok(keepers),
        }
    }
}
