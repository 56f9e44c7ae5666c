//! Reading the wanted runs of some lanes from the log, with the proofs that they need.
//!
//! All lanes are read together, in one pass backwards through the log. So each frame is decoded once however many of the
//! lanes it touches, and each writer's last run in a lane, which needs a proof, gets it while its frame is at hand.

use super::chunk::BODY_BYTES_MAX;
use super::wanted::Wanted;
use crate::Result;
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use twinlaw_history::compact::{self, Proven};
use twinlaw_history::{EntryId, Lane, Outline, Run, WriterId, vouch};
use twinlaw_store::{RunPlace, SLICE_RUNS_MIN, Slice, Snapshot};

/// Work is counted in runs read from small ticks. It takes this many entries to make another such unit.
const ENTRIES_A_UNIT: usize = 32;
/// What it takes to decode and hash a frame that holds this many items or more.
const LARGE_FRAME_UNITS: usize = 16;
const LARGE_FRAME_ITEMS: u32 = 32;

pub(super) type Loaded = Vec<(RunPlace, Proven)>;

pub(super) struct Loading {
    wanted: Vec<Wanted>,
    /// For each lane, from its end backwards.
    loaded: Vec<Loaded>,
    /// Each with its lane's index. They ascend, and are taken from the back.
    places: Vec<(RunPlace, usize)>,
    /// The writers of the runs so far, each with its lane's index.
    met: HashSet<(usize, WriterId)>,
    /// Runs that follow the first lane's in the same suffix.
    later: Vec<Run>,
    keeps_all_proofs: bool,
    size_bytes: usize,
}

impl Loading {
    pub fn new(wanted: Vec<Wanted>) -> Loading {
        let mut places = Vec::new();
        (0..).zip(&wanted).for_each(|(lane, it)| places.extend(it.places.iter().map(|place| (*place, lane))));
        places.sort_unstable();
        let loaded = wanted.iter().map(|it| Vec::with_capacity(it.places.len())).collect();
        Loading {
            wanted,
            loaded,
            places,
            met: HashSet::default(),
            later: Vec::new(),
            keeps_all_proofs: false,
            size_bytes: 0,
        }
    }

    /// For one lane, whose `later` runs will follow in the same suffix. Each of those vouches whether or not it has a
    /// proof itself, since whatever vouches for it also vouches for the runs below it.
    pub fn before(wanted: Wanted, later: Vec<Run>) -> Loading {
        let met = later.iter().map(|run| (0, run.writer())).collect();
        Loading { met, later, ..Loading::new(vec![wanted]) }
    }

    /// With `keeps_all_proofs`, a run keeps any proof that is held, even if it is vouched for.
    pub fn keeping(self, keeps_all_proofs: bool) -> Loading {
        Loading { keeps_all_proofs, ..self }
    }

    /// Finds the frames that have only wanted runs, and leaves those runs unread.
    pub fn take_slices(&mut self, snapshot: &Snapshot) -> Result<Vec<Slice>> {
        // Only reading a lower run would show whether the peer has it, or any below it.
        let tops = Vec::from_iter(self.wanted.iter().map(|it| it.request.theirs.iter().map(|held| held.height).max()));
        let is_lacked = |(place, lane): &&(RunPlace, usize)| {
            tops[*lane].is_none_or(|top| top.0.saturating_add(place.entries.into()) <= place.last_height.0)
        };
        let named = |(place, lane): &(RunPlace, usize)| (*place, self.wanted[*lane].request.part.as_str());
        let lacked = Vec::from_iter(self.places.iter().filter(is_lacked).map(named));
        let mut slices = Vec::new();
        for neighbours in lacked.chunk_by(|(a, _), (b, _)| (a.position, a.item + 1) == (b.position, b.item)) {
            if neighbours.len() >= SLICE_RUNS_MIN {
                slices.extend(snapshot.slices(neighbours, BODY_BYTES_MAX)?);
            }
        }
        let mut rest = slices.iter().peekable();
        self.places.retain(|(place, _)| {
            while rest.next_if(|slice| slice.last < *place).is_some() {}
            rest.peek().is_none_or(|slice| *place < slice.first)
        });
        Ok(slices)
    }

    pub fn lanes(&self) -> usize {
        self.wanted.len()
    }

    /// Of the runs and proofs so far.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn abandon(self) -> Vec<Wanted> {
        self.wanted
    }

    /// Reads until `units` are used up. Returns whether all has been read.
    pub fn read(&mut self, snapshot: &Snapshot, units: &mut usize) -> Result<bool> {
        let (mut reader, mut last) = (snapshot.run_reader(), RunPlace::default());
        while let Some((place, lane)) = self.places.pop_if(|_| *units > 0) {
            let is_near = last.position == place.position && last.item - place.item < LARGE_FRAME_ITEMS;
            let frame_units = if is_near || place.item < LARGE_FRAME_ITEMS { 0 } else { LARGE_FRAME_UNITS };
            *units = units.saturating_sub(1 + place.entries as usize / ENTRIES_A_UNIT + frame_units);
            last = place;
            let Some(run) = reader.run_to_send(&self.wanted[lane].request.part, &place)? else { continue };
            let proof = if self.met.insert((lane, run.writer())) {
                reader.proof(run.part(), &place)?.map(Box::new)
            } else {
                None
            };
            let proven = (run, proof);
            self.size_bytes += compact::size_bytes(&proven);
            self.loaded[lane].push((place, proven));
        }
        Ok(self.places.is_empty())
    }

    /// Each lane's runs in log order, or none if a proof that they need is not held. The runs that end in `proven` keep
    /// their proofs even if they are vouched for.
    pub fn finish(mut self, snapshot: &Snapshot, proven: &BTreeSet<EntryId>) -> Result<Vec<(Wanted, Option<Loaded>)>> {
        let mut unlimited = usize::MAX;
        self.read(snapshot, &mut unlimited)?;
        // Their runs keep any proof that is held, which shows on which side of the revocation each is.
        let revoked: BTreeSet<_> = snapshot.revoked().collect();
        let lane = |(wanted, mut loaded): (Wanted, Loaded)| {
            loaded.reverse();
            leave_out_held(&wanted, &mut loaded);
            let (mut reader, needs) = (snapshot.run_reader(), needs_proof(&loaded, &self.later, proven));
            for ((place, (run, proof)), is_needed) in loaded.iter_mut().zip(needs) {
                if !is_needed && !self.keeps_all_proofs && !revoked.contains(&run.writer()) {
                    *proof = None;
                } else if proof.is_none() {
                    *proof = reader.proof(run.part(), place)?.map(Box::new);
                }
                if is_needed && proof.is_none() {
                    return Ok((wanted, None));
                }
            }
            Ok((wanted, Some(loaded)))
        };
        self.wanted.into_iter().zip(self.loaded).map(lane).collect()
    }
}

fn leave_out_held(Wanted { request, .. }: &Wanted, loaded: &mut Loaded) {
    // A run lies in the log twice if two peers sent it at once, or a plant adopted it before its pack came.
    if loaded.len() > 1 {
        let mut ends = HashSet::with_capacity_and_hasher(loaded.len(), Default::default());
        loaded.retain(|(_, (run, _))| ends.insert(run.last().id));
    }
    let may_be_held = |run: &Run| request.theirs.iter().any(|held| run.count_through(*held).is_some());
    if loaded.iter().any(|(_, (run, _))| may_be_held(run)) {
        let lane: Lane = loaded.iter().map(|(_, (run, _))| Arc::new(run.clone())).collect();
        let lacked = lane.beyond(&request.theirs).into_iter().map(|index| lane.runs()[index].run.last().id);
        let lacked: HashSet<_> = lacked.collect();
        loaded.retain(|(_, (run, _))| lacked.contains(&run.last().id));
    }
}

fn needs_proof(loaded: &Loaded, later: &[Run], proven: &BTreeSet<EntryId>) -> Vec<bool> {
    let outlines: Vec<_> = loaded.iter().map(|(_, (run, _))| run).chain(later).map(Outline::from).collect();
    let mut needs = vec![true; outlines.len()];
    if outlines.len() > 1 {
        let Ok(()) = vouch(&outlines, |index, vouched| {
            needs[index] = !vouched || proven.contains(&outlines[index].last);
            Ok::<_, Infallible>(needs[index])
        });
    }
    needs
}
