use super::PackHead;
use crate::cbor::Reader;
use crate::compact::Care;
use crate::item::{leaves_and_ids, own_run};
use crate::merkle::{Node, TREE_NODE_BYTES, Tree};
use crate::{EntryId, FleetId, Invalid, Item, PlanId, Proof, Refusal, Run, WriterId, entry};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::OnceLock;

/// One decompressed frame, from which single items are taken. Only those are decoded, and nothing is checked against
/// the frame's hash, so this is for a pack that has been verified or is about to be.
#[derive(Debug, Clone, Default)]
pub struct Frame {
    pub(super) index: usize,
    pub(super) first_item: u32,
    sealer: Option<WriterId>,
    raw: Vec<u8>,
    /// Where each item starts, and then where the last one ends.
    starts: Vec<u32>,
    /// With the last id of each of the sealer's own runs, so that none is hashed again when it is taken out.
    tree: OnceLock<Option<(Tree, Vec<Option<EntryId>>)>>,
    /// In place of all that, if its pack is [as it was sent](super::AsSent).
    items: Vec<Item>,
    /// If its pack is a slice, the path from this frame to the seal, with the index that its first item has under that.
    above: Option<Box<Proof>>,
}

impl Frame {
    pub(super) fn new(
        index: usize,
        node: &Node,
        sealer: Option<WriterId>,
        raw: Vec<u8>,
        above: Option<Box<Proof>>,
    ) -> Result<Frame, Invalid> {
        let (mut r, mut starts) = (Reader::new(&raw), Vec::with_capacity(node.leaves.len() + 1));
        starts.push(0);
        for _ in node.leaves.clone() {
            r.skip()?;
            starts.push(r.offset() as u32);
        }
        r.finish()?;
        Ok(Frame { index, first_item: node.leaves.start, sealer, raw, starts, above, ..Frame::default() })
    }

    pub(super) fn as_sent(head: &PackHead, stored: &[u8]) -> Result<Frame, Refusal> {
        let mut items = Vec::with_capacity(head.spans()[0].node.leaves.len());
        head.visit_as_sent::<Refusal>(stored, Care::Trusting, |_, item| {
            items.push(item);
            Ok(())
        })?;
        Ok(Frame { items, starts: vec![0], ..Frame::default() })
    }

    pub(super) fn decoded(&self, index: u32) -> Option<&Item> {
        self.items.get(index as usize)
    }

    /// The one frame of a whole bare pack. Parsing its head would hash every item.
    pub fn of_bare(pack: Vec<u8>, fleet: FleetId) -> Result<Frame, Invalid> {
        let (seal, mut r) = super::bare::split(&pack, fleet)?;
        let mut starts = Vec::with_capacity(8);
        while !r.is_done() {
            starts.push((pack.len() - r.rest().len()) as u32);
            r.skip()?;
        }
        starts.push(pack.len() as u32);
        Ok(Frame { index: 0, first_item: 0, sealer: Some(seal.writer), raw: pack, starts, ..Frame::default() })
    }

    /// The proof of one of the sealer's own runs, if this frame is [of a bare pack](Frame::of_bare).
    pub fn proof_in_bare(&self, index: u32, fleet: FleetId) -> Option<Proof> {
        // Any other frame starts with an item.
        let is_own_run =
            self.raw.first() == Some(&super::BARE_MARK) && self.has(index) && own_run(self.encoded(index)).is_some();
        let ((mut seal, _), mut path) = (is_own_run.then(|| super::bare::split(&self.raw, fleet).ok())??, Vec::new());
        let tree = self.tree()?;
        (seal.count, seal.root) = (self.starts.len() as u32 - 1, tree.root());
        tree.path(index as usize, &mut path);
        Some(Proof { seal, index, path })
    }

    pub(super) fn proof_in_slice(&self, index: u32) -> Option<Proof> {
        let (above, place, mut path) = (self.above.as_ref()?, index - self.first_item, Vec::new());
        self.tree()?.path(place as usize, &mut path);
        path.extend_from_slice(&above.path);
        Some(Proof { seal: above.seal.clone(), index: above.index + place, path })
    }

    /// The plans that a verified frame cites. None unless it has only its sealer's own runs.
    pub fn plans_of_own_runs(&self) -> Option<BTreeSet<PlanId>> {
        let mut plans = BTreeSet::new();
        for index in self.first_item..self.first_item + self.starts.len() as u32 - 1 {
            let mut run = Reader::new(own_run(self.encoded(index))?);
            run.skip().ok()?;
            match entry::usual_order_plan(run.rest()) {
                Some(plan) => plans.extend(plan),
                None => plans.extend(&self.item(index).ok()?.run()?.summary().plans),
            }
        }
        Some(plans)
    }

    /// Whether the item with this index in the pack is in this frame.
    pub fn has(&self, index: u32) -> bool {
        index
            .checked_sub(self.first_item)
            .is_some_and(|place| (place as usize) < self.starts.len() - 1 + self.items.len())
    }

    pub(super) fn encoded(&self, index: u32) -> &[u8] {
        let place = (index - self.first_item) as usize;
        &self.raw[self.starts[place] as usize..self.starts[place + 1] as usize]
    }

    /// The item with this index in the pack. It must be in this frame.
    pub fn item(&self, index: u32) -> Result<Item, Invalid> {
        let decode = || Item::decode(&mut Reader::new(self.encoded(index)), self.sealer);
        let Some(proof) = self.proof_in_slice(index) else {
            return self.decoded(index).cloned().map_or_else(decode, Ok);
        };
        let bytes = Bytes::copy_from_slice(own_run(self.encoded(index)).ok_or(super::slice::NOT_OWN_RUNS)?);
        let run = Run::parse_hashed(proof.seal.writer, bytes, self.known_id(index))?;
        Ok(Item::Foreign { run, proof: Some(proof.into()) })
    }

    /// The last id of one of the sealer's own runs, if it has been hashed.
    fn known_id(&self, index: u32) -> Option<EntryId> {
        self.tree.get()?.as_ref()?.1[(index - self.first_item) as usize]
    }

    /// One of the sealer's own runs in a verified pack, which is known to have `count` entries. It is for passing the run
    /// on, so its entries are not read, and it is not hashed again if a proof has been made from this frame.
    pub fn own_run(&self, index: u32, count: u32) -> Option<Run> {
        let sealer = self.sealer.filter(|_| self.has(index))?;
        let bytes = Bytes::copy_from_slice(own_run(self.encoded(index))?);
        Run::verified_earlier(sealer, bytes, count, self.known_id(index)).ok()
    }

    /// Hashed when the first proof is asked for.
    pub(super) fn tree(&self) -> Option<&Tree> {
        let hash = |sealer| {
            let indexes = self.first_item..self.first_item + self.starts.len() as u32 - 1;
            let items = Vec::from_iter(indexes.clone().map(|index| self.encoded(index)));
            let (leaves, ids) = leaves_and_ids(Some(sealer), &items);
            let nodes = indexes.zip(leaves).map(|(index, hash)| Node { leaves: index..index + 1, hash });
            let mut ids = ids.into_iter();
            (Tree::new(nodes.collect()), items.iter().map(|item| own_run(item).and_then(|_| ids.next())).collect())
        };
        self.tree.get_or_init(|| self.sealer.map(hash)).as_ref().map(|(tree, _)| tree)
    }

    /// About how much memory it holds, with its tree.
    pub fn size_bytes(&self) -> usize {
        let runs = self.items.iter().filter_map(Item::run).map(|run| run.bytes().len() + 2 * run.header_bytes().len());
        let tables = self.starts.len() * (4 + TREE_NODE_BYTES + size_of::<Option<EntryId>>());
        self.raw.len() + tables + size_of::<Frame>() + size_of_val(&self.items[..]) + runs.sum::<usize>()
    }
}
