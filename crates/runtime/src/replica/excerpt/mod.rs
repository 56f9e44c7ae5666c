//! Lanes as they travel to a work-list node: runs with proofs, in unsealed packs.

mod blocks;
mod proving;

pub(super) use blocks::Blocks;

use super::Replica;
use crate::{Error, LaneRequest, Result};
use blocks::{BLOCK_BYTES_MAX, BLOCK_RUNS, Block, Stretch};
use proving::Proving;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::Introduced;
use twinlaw_history::{EntryId, Item, Lane, PackBuilder, PlanId, Run, WriterId};
use twinlaw_store::{LogPosition, RunPlace, Snapshot, Spool};

/// The most that a tablet decompresses to read one ordinary lane. Neighbouring lanes share seals and paths, which
/// cost their bytes once a frame.
const FRAME_BYTES: usize = 64 << 10;
/// A tablet verifies each pack while the next arrives. This counts runs, before compression.
const PACK_RUN_BYTES: usize = 512 << 10;

pub struct Excerpt {
    pub spool: Spool,
    /// It is 0 only if the spool is empty.
    pub entries: u64,
    /// Lanes that were left out, since a proof that they need is not held here.
    pub unproven: Vec<String>,
}

impl Replica {
    /// The runs of these lanes in `snapshot` that the peer may lack, with their enrolments and plans. Each part is
    /// requested once. Lanes that lie together in the log are served fastest in the order of their names.
    pub fn excerpt(&self, snapshot: &Snapshot, requests: &[LaneRequest]) -> Result<Excerpt> {
        self.excerpt_after(snapshot, requests, &BTreeSet::new(), &mut Introduced::default())
    }

    /// As [`Replica::excerpt`], to follow what is `introduced` in one suffix. The runs that end in `proven`, whose proofs
    /// must be held, keep them even if vouched for.
    pub(crate) fn excerpt_after(
        &self,
        snapshot: &Snapshot,
        requests: &[LaneRequest],
        proven: &BTreeSet<EntryId>,
        introduced: &mut Introduced,
    ) -> Result<Excerpt> {
        let excerpt = Excerpt { spool: self.store.spool(), entries: 0, unproven: Vec::new() };
        let proving = Proving { proven, revoked: snapshot.revoked().collect() };
        let mut out = Output { replica: self, snapshot, proving, introduced, pack: None, pack_bytes: 0, excerpt };
        for request in requests {
            // Runs that lie in the log twice can put the news out of causal order, and then they vouch for too few.
            let from_start = || LaneRequest { after: LogPosition::default(), ..request.clone() };
            if !(out.lane(request)? || (request.after != LogPosition::default() && out.lane(&from_start())?)) {
                out.excerpt.unproven.push(request.part.clone());
            }
        }
        out.flush()?;
        Ok(out.excerpt)
    }
}

/// Some of a lane, ready to be written.
enum Piece {
    Items(Vec<Item>),
    Block(Arc<Block>),
}

type Loaded = Vec<(Arc<Run>, RunPlace)>;

struct Output<'a> {
    replica: &'a Replica,
    snapshot: &'a Snapshot,
    proving: Proving<'a>,
    introduced: &'a mut Introduced,
    pack: Option<PackBuilder>,
    pack_bytes: usize,
    excerpt: Excerpt,
}

impl Output<'_> {
    /// Writes one lane, unless a proof that it needs is not held.
    fn lane(&mut self, request: &LaneRequest) -> Result<bool> {
        let Some(pieces) = self.pieces(request)? else { return Ok(false) };
        for piece in &pieces {
            match piece {
                Piece::Items(items) => items
                    .iter()
                    .filter_map(Item::run)
                    .try_for_each(|run| self.introduce(&request.part, &[run.writer()], &run.summary().plans))?,
                Piece::Block(block) => self.introduce(&request.part, &block.writers, &block.plans)?,
            }
        }
        for piece in pieces {
            match piece {
                Piece::Items(items) => {
                    let counts = items.iter().filter_map(Item::run).map(|run| u64::from(run.count()));
                    self.excerpt.entries += counts.sum::<u64>();
                    items.iter().try_for_each(|item| self.push(item))?;
                }
                Piece::Block(block) => {
                    self.flush()?;
                    self.excerpt.entries += block.entries;
                    self.excerpt.spool.append_pack(&block.pack)?;
                }
            }
        }
        Ok(true)
    }

    fn pieces(&self, request: &LaneRequest) -> Result<Option<Vec<Piece>>> {
        let (part, wanted) = (&request.part, self.wanted(request)?);
        // Blocks know nothing of `proven`. And they may need a proof that the lane as a whole can do without.
        if wanted.len() >= 2 * BLOCK_RUNS
            && self.proving.proven.is_empty()
            && let Some(pieces) = self.in_blocks(part, &wanted)?
        {
            return Ok(Some(pieces));
        }
        let mut loaded = self.load(part, &wanted)?;
        if !request.theirs.is_empty() && !loaded.is_empty() {
            let lane: Lane = loaded.iter().map(|(run, _)| run.clone()).collect();
            let lacked = lane.beyond(&request.theirs).into_iter().map(|index| lane.runs()[index].run.last());
            let lacked: BTreeSet<_> = lacked.collect();
            loaded.retain(|(run, _)| lacked.contains(&run.last()));
        }
        Ok(self.prove(loaded, &[])?.map(|items| vec![Piece::Items(items)]))
    }

    /// The places of the runs that the peer may lack. Only a long lane of which it may have much is loaded for that.
    fn wanted(&self, LaneRequest { part, after, theirs }: &LaneRequest) -> Result<Vec<RunPlace>> {
        let places = match *after == LogPosition::default() && !theirs.is_empty() {
            true => self.snapshot.lane_beyond(part, theirs)?,
            false => self.snapshot.lane(part, *after)?,
        };
        let top = theirs.iter().map(|held| held.height).max();
        let may_be_held = places.iter().filter(|place| Some(place.last_height) <= top).count();
        if places.len() < 2 * BLOCK_RUNS || may_be_held <= places.len() / 4 {
            return Ok(places);
        }
        self.replica.with_lane(part, self.snapshot, |lane| {
            // The cached lane may be further than the snapshot.
            let beyond = lane.all.lane().beyond(theirs).into_iter().map(|index| lane.places[index]);
            Ok(beyond.filter(|place| (*after..self.snapshot.position()).contains(&place.position)).collect())
        })
    }

    /// Straight from the log. In the cache, thousands of lanes would push out the busy ones.
    fn load(&self, part: &str, places: &[RunPlace]) -> Result<Loaded> {
        // A run lies in the log twice if two peers sent it at once, or a plant adopted it before its pack came.
        let (mut loaded, mut sent) = (Vec::new(), BTreeSet::new());
        for place in places {
            let run = self.snapshot.load(part, &[*place])?.pop();
            let run = run.filter(|run| places.len() == 1 || sent.insert(run.last().id));
            loaded.extend(run.map(|run| (Arc::new(run), *place)));
        }
        Ok(loaded)
    }

    fn prove(&self, loaded: Loaded, later: &[(Arc<Run>, RunPlace)]) -> Result<Option<Vec<Item>>> {
        let (runs, places): (Vec<_>, Vec<_>) = loaded.into_iter().unzip();
        let later: Vec<_> = later.iter().map(|(run, _)| run.clone()).collect();
        self.proving.items(runs, &later, |index| Ok(self.snapshot.proof(&places[index])?.map(Box::new)))
    }

    fn in_blocks(&self, part: &str, wanted: &[RunPlace]) -> Result<Option<Vec<Piece>>> {
        let (cache, revocations) = (&self.replica.blocks, self.proving.revoked.len());
        let (handle, all) = (cache.handle(part), self.snapshot.distinct_lane(part)?);
        let wanted = blocks::rounded(&all, wanted);
        // The range after the last block that was made, which the next stretch starts with.
        let mut ahead = Loaded::new();
        let load_on = |ahead: Loaded, places: &[RunPlace]| {
            let is_start =
                ahead.len() <= places.len() && ahead.iter().zip(places).all(|((_, had), place)| had == place);
            let mut loaded = if is_start { ahead } else { Loaded::new() };
            loaded.extend(self.load(part, &places[loaded.len()..])?);
            Result::<_>::Ok(loaded)
        };
        let mut pieces = Vec::new();
        for stretch in blocks::stretches(&all, &wanted) {
            let (first, own, later) = match stretch {
                Stretch::Block { first, own, later } => (first, own, later),
                Stretch::Loose(places) => {
                    let loaded = load_on(std::mem::take(&mut ahead), places)?;
                    let Some(items) = self.prove(loaded, &[])? else { return Ok(None) };
                    pieces.push(Piece::Items(items));
                    continue;
                }
            };
            if let Some(block) = cache.with(part, &handle, |blocks| blocks.get(first, revocations)) {
                pieces.push(Piece::Block(block));
                continue;
            }
            let own = load_on(ahead, own)?;
            let fits = own.iter().map(|(run, _)| run.bytes().len()).sum::<usize>() <= BLOCK_BYTES_MAX;
            ahead = self.load(part, later)?;
            let Some(items) = self.prove(own, &ahead)? else { return Ok(None) };
            pieces.push(if fits && !items.is_empty() {
                let block = Arc::new(Block::new(self.snapshot.fleet(), &items, revocations)?);
                cache.with(part, &handle, |blocks| blocks.keep(first, block.clone()));
                Piece::Block(block)
            } else {
                Piece::Items(items)
            });
        }
        Ok(Some(pieces))
    }

    /// Writes what the peer must know before it can check runs by these writers that cite these plans.
    fn introduce(&mut self, part: &str, writers: &[WriterId], plans: &[PlanId]) -> Result<()> {
        let lost = |what| Error::unreadable(&format!("part {part:?}"), format_args!("{what} is not held"));
        for writer in writers {
            if self.introduced.writers.insert(*writer) {
                let enrolment = self.snapshot.enrolment(*writer).ok_or_else(|| lost("a writer's enrolment"))?;
                self.push(&Item::Enrolment(enrolment.clone()))?;
            }
        }
        for id in plans {
            if self.introduced.plans.insert(*id) {
                let (_, bytes) = self.replica.plan_with_bytes(*id)?.ok_or_else(|| lost("a plan"))?;
                self.push(&Item::Plan(bytes))?;
            }
        }
        Ok(())
    }

    fn push(&mut self, item: &Item) -> Result<()> {
        let pack = self.pack.get_or_insert_default();
        pack.push(item);
        self.pack_bytes += item.run().map_or(0, |run| run.bytes().len());
        if pack.is_full() || self.pack_bytes >= PACK_RUN_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let Some(pack) = self.pack.take() else { return Ok(()) };
        self.pack_bytes = 0;
        Ok(self.excerpt.spool.append_pack(pack.unsealed_in_frames(self.snapshot.fleet(), FRAME_BYTES)?.bytes())?)
    }
}
