//! A directory's row for some runs of one lane, which follow each other in the archive's order. It names every block that they
//! need, so reading them takes one round trip.

use crate::ItemAt;
use crate::block::BlockRef;
use crate::cold::{ColdBlock, Use};
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::{Hash, Height, PlanId, cbor_enum};

/// Whether a read needs the runs' proofs. They cost more than the runs do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Proofs {
    With,
    /// Each run's proof may then be missing.
    Without,
}

/// Which runs of its block a row of format 3 stands for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Pick {
    /// The block is a [plain page](crate::page).
    Copied { first: u32, count: u32 },
    /// The block is a frame of a [shift](crate::shift), and these are indexes in its pack.
    InShift { head: BlockRef, items: Vec<u32> },
}
cbor_enum!(Pick, "a kind of lane's row" { 0 => Copied { first, count }, 1 => InShift { head, items } });

pub(crate) struct PageRow {
    /// The heights of the lane's entries in it lie between these.
    pub lowest: Height,
    pub highest: Height,
    pub page: BlockRef,
    /// Those that the lane's runs in it cite, so that they can be fetched with it.
    pub plans: Vec<PlanId>,
    /// None before format 3, where the row stands for all of the lane's runs in a compact page.
    pub pick: Option<Pick>,
}

impl Codec for PageRow {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(4 + usize::from(self.pick.is_some()));
        w.put(&self.lowest).put(&self.highest).put(&self.page).put(&self.plans);
        self.pick.iter().for_each(|pick| pick.encode(w));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let fields = Some(r.array()?).filter(|count| (4..=5).contains(count));
        let fields = fields.ok_or_else(|| r.expected("a lane's row of 4 or 5 fields"))?;
        Ok(PageRow {
            lowest: Codec::decode(r)?,
            highest: Codec::decode(r)?,
            page: Codec::decode(r)?,
            plans: Codec::decode(r)?,
            pick: (fields == 5).then(|| Codec::decode(r)).transpose()?,
        })
    }
}

impl PageRow {
    /// All that a read of its runs needs.
    pub fn blocks(&self) -> impl Iterator<Item = ColdBlock> + use<> {
        let head = if let Some(Pick::InShift { head, .. }) = self.pick { Some(head) } else { None };
        [self.page].into_iter().chain(head).map(|block| ColdBlock(block, Use::Other))
    }

    /// Names its runs, of which the last is at `last`. Rival eras may have equal blocks at equal places, but only a shift's head
    /// says whose runs its frame has.
    pub fn key(&self, last: ItemAt) -> (Hash, ItemAt) {
        (self.blocks().last().expect("a row has a block").hash(), last)
    }
}
