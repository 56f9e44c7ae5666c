//! Raising the floor, which drops history. Nothing goes that the era does not have.

use super::compare::Unsealed;
use super::{Floor, Footing};
use crate::index::{Keys, Row};
use crate::log::End;
use crate::{Error, LogPosition, Result, Snapshot, Store};
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use twinlaw_archive::{Branch, Chain, Manifest as EraManifest, Standing, gather};
use twinlaw_history::{PackHead, Refusal, SealNumber, WriterId};

/// The ends of dropped runs may take this share of [`Options::archive_disk_bytes`](crate::Options::archive_disk_bytes), on top of it.
const ENDS_SHARE: u64 = 4;
/// Far more than one drop's ends take.
const ENDS_FREE_BYTES: u64 = 64 << 20;
/// So many seals of a branch cost about as much to look up as one. A fleet has thousands of chains, and most are this short.
const SEALS_PER_LOOKUP: u64 = 128;

fn refused<T>(why: String) -> Result<T> {
    Err(Error::Floor(why))
}

impl Snapshot {
    /// A chain as it was at a position at or above the floor. Branches are numbered in log order, so it has the first ones.
    pub(crate) fn chain_before(&self, writer: WriterId, chain: &Chain, position: LogPosition) -> Result<Chain> {
        let mut before = Chain::default();
        for (index, branch) in chain.branches.iter().enumerate() {
            let dropped = self.dropped_tip(writer, index);
            let (mut low, mut high) = (dropped.map_or(branch.first.0, |tip| tip.number.0 + 1), branch.tip.number.0 + 1);
            while high - low > SEALS_PER_LOOKUP {
                let middle = low.midpoint(high);
                let is_before = self.branch_positions(writer, index, middle, middle)?[0] < position;
                (low, high) = if is_before { (middle + 1, high) } else { (low, middle) };
            }
            if low < high {
                low += self.branch_positions(writer, index, low, high - 1)?.partition_point(|it| *it < position) as u64;
            }
            if low == branch.first.0 {
                break;
            }
            let last = SealNumber(low - 1);
            let tip = match [Some(branch.tip), dropped].into_iter().flatten().find(|tip| tip.number == last) {
                None => self.seal_at(self.branch_positions(writer, index, last.0, last.0)?[0])?.map(|seal| seal.tip()),
                known => known,
            };
            before.branches.push(Branch { tip: self.watch(tip.ok_or(Error::IndexDamaged))?, ..branch.clone() });
        }
        Ok(before)
    }

    /// The branch here of each of an era's tips. All must be held, or a lane would show more than the frontier says.
    fn homes(&self, writer: WriterId, archived: &Chain) -> Result<Vec<u32>> {
        gather(archived.branches.iter().map(|Branch { tip, .. }| match self.branch_of(writer, *tip)? {
            Some(branch) => Ok(branch as u32),
            None => refused(format!("the era has pack {} of writer {writer:.12}, and this store does not", tip.number)),
        }))
    }

    /// The floor that an era would give at `end`, if it has every sealed pack before that.
    fn floor_at(&self, end: End, manifest: &EraManifest) -> Result<Floor> {
        let chains = manifest.standing().chains.iter();
        let mut homes = gather(chains.map(|(writer, chain)| Ok::<_, Error>((*writer, self.homes(*writer, chain)?))))?;
        homes.retain(|(writer, _)| self.chain(*writer).is_some_and(|chain| chain.branches.len() > 1));
        let mut base = Standing { enrolments: self.enrolments().cloned().collect(), ..Standing::default() };
        for (writer, chain) in self.state().chains.iter() {
            let before = self.chain_before(*writer, chain, LogPosition(end.position))?;
            base.chains.extend((!before.branches.is_empty()).then_some((*writer, before)));
        }
        let eras = self.eras(manifest);
        let floor = Floor { end, eras, footing: Footing { base, settled_at: u64::MAX, homes }, ends: OnceLock::new() };
        for (writer, dropped) in &floor.footing.base.chains {
            for (index, Branch { tip, .. }) in dropped.branches.iter().enumerate() {
                if self.archived_branch(&floor, *writer, index, tip.number).is_none() {
                    return refused(format!("the era lacks pack {} of writer {writer:.12}", tip.number));
                }
            }
        }
        Ok(floor)
    }

    /// Fails unless the new floor's era has all that came without a seal, from the present floor up to it.
    fn require_unsealed_in(&self, floor: &Floor) -> Result<()> {
        let (eras, start) = (&floor.eras, self.floor_position());
        let checks = self.packs_between(start..floor.position()).map(|pack| {
            let (position, bytes) = pack?;
            let is_sealed = PackHead::sealer(&bytes, self.fleet()).map_err(Refusal::from)?.is_some();
            if is_sealed || Unsealed::are_in(&Unsealed::all_in(bytes, self.fleet())?, eras)? {
                return Ok(());
            }
            refused(format!("the era lacks a photo, a plan or an enrolment in the pack at byte {}", position.0))
        });
        gather(checks).map(drop)
    }

    /// The packs above the floor that its era has too.
    fn overlap(&self, floor: &Floor) -> Result<BTreeSet<LogPosition>> {
        let mut staying = BTreeSet::new();
        for (writer, archived) in &floor.eras.manifest().standing().chains {
            for (index, branch) in self.chain(*writer).into_iter().flat_map(|chain| chain.branches.iter().enumerate()) {
                let dropped = floor.dropped(*writer).and_then(|chain| chain.branches.get(index));
                let first = dropped.map_or(branch.first.0, |dropped| dropped.tip.number.0 + 1);
                let numbers = first..=branch.tip.number.0.min(archived.tips().last().map_or(0, |tip| tip.number.0));
                let is_archived = |it: &u64| self.archived_branch(floor, *writer, index, SealNumber(*it)).is_some();
                if let Some(last) = numbers.take_while(is_archived).last() {
                    staying.extend(self.branch_positions(*writer, index, first, last)?);
                }
            }
        }
        Ok(staying)
    }

    /// A dropped run may build on an entry that two packs have. If the archive's first copy stayed in the log, the lane
    /// would have that run before both. Such a floor must wait until it can take the two together.
    fn require_twins_in_order(&self, floor: &Floor, going: &[Row]) -> Result<()> {
        let overlap = self.overlap(floor)?;
        let Some(last) = overlap.last() else { return Ok(()) };
        // Runs can share entries only if these are the same.
        let class = |row: &Row| (row.key(), row.first_height(), Keys::header_print(row.print()));
        let mut staying = self.run_rows(floor.position()..LogPosition(last.0 + 1))?;
        staying.retain(|row| overlap.contains(&row.position()));
        staying.sort_by_key(class);
        let mut pairs = BTreeSet::new();
        for row in going {
            let twins = staying[staying.partition_point(|it| class(it) < class(row))..].iter();
            pairs.extend(twins.take_while(|it| class(it) == class(row)).map(|twin| (row.position(), twin.position())));
        }
        let in_archive = |position| -> Result<_> {
            let seal = self.seal_at(position)?.expect("a run is in a sealed pack");
            Ok(floor.eras.find_seal(seal.writer, seal.tip())?.map(|(_, at)| at))
        };
        let checks = pairs.into_iter().map(|(going, twin)| match gather([going, twin].map(in_archive))?.is_sorted() {
            true => Ok(()),
            false => Err(Error::Twins { going, staying: twin }),
        });
        gather(checks).map(drop)
    }
}

/// A rise of the floor that has been checked.
pub struct Rise {
    from: Option<Arc<Floor>>,
    to: Floor,
    /// The index's rows for the runs that go.
    going: Vec<Row>,
}

impl Rise {
    /// What a snapshot would be after it.
    pub fn applied_to(&self, mut held: Snapshot) -> Snapshot {
        held.floor = Some(Arc::new(self.to.clone()));
        held
    }
}

impl Store {
    /// Drops the log and the index below the end of a [closed](Store::closed) stretch, and reads that from an era instead.
    /// The caller must know that the era is attested and safely kept, and should give the oldest that will do, since
    /// all that it has above the floor is read. Never call it while holding a [`Writer`](crate::Writer).
    ///
    /// It fails with [`Error::Floor`] unless the era has all that would go, and nothing that is not held. It is false, and
    /// may be called again, while the saved checkpoint does not cover the stretch. After a crash the store has either floor.
    pub fn raise_floor(&self, position: LogPosition, manifest: &EraManifest) -> Result<bool> {
        self.plan_rise(position, manifest)?.map_or(Ok(false), |rise| self.rise(rise))
    }

    /// The checks of [`Store::raise_floor`], which read all that would go. It changes nothing, and takes no lock for long.
    pub fn plan_rise(&self, position: LogPosition, manifest: &EraManifest) -> Result<Option<Rise>> {
        self.require_fit_for(manifest)?;
        let held = self.snapshot();
        let log = &*held.shared.packs.log;
        let end = log.extent().closed.into_iter().find(|end| end.position == position.0);
        let Some(end) = end.filter(|_| held.floor_position() <= position) else {
            return refused(format!("no closed stretch above the floor ends at byte {}", position.0));
        };
        // What came without a seal below the present floor is not looked at again.
        if let Some((_, present)) = held.floor()
            && held.eras(manifest).manifest_of(present.era())? != Some(present.id())
        {
            return refused(format!("era {} does not follow era {} of the floor", manifest.era(), present.era()));
        }
        if self.maintainer.lock().saved_position().is_none_or(|saved| saved < position.0) {
            return Ok(None);
        }
        let floor = held.floor_at(end, manifest)?;
        held.require_unsealed_in(&floor)?;
        let going = held.run_rows(held.floor_position()..position)?;
        held.require_twins_in_order(&floor, &going)?;
        Ok(Some(Rise { from: held.floor.clone(), to: floor, going }))
    }

    /// Saves the [ends](super::ends) of the runs that would go, which [`Store::rise`] otherwise does itself. It is never cold.
    pub fn save_ends(&self, rise: &Rise) {
        let mut held = self.snapshot();
        held.floor = rise.from.clone();
        let room_bytes = self.options().archive_disk_bytes / ENDS_SHARE;
        // History needs a disk's last room more than a cache does.
        let has_room =
            room_bytes > 0 && self.disk_free_bytes().is_none_or(|free| free > room_bytes.min(ENDS_FREE_BYTES));
        rise.to.ends.get_or_init(|| {
            let saved = has_room.then(|| held.ends_after_drop(&rise.to, &rise.going, room_bytes)).transpose();
            saved
                .inspect_err(|error| tracing::debug!(%error, "the ends of dropped runs are not saved"))
                .ok()
                .flatten()
                .unwrap_or_default()
        });
    }

    /// The rest of [`Store::raise_floor`], which is never cold. It is false too if the floor has moved since the plan.
    pub fn rise(&self, rise: Rise) -> Result<bool> {
        let _one_at_a_time = self.raising.lock();
        let (held, position, manifest) = (self.snapshot(), rise.to.position(), &rise.to.eras.manifest().clone());
        let log = &*held.shared.packs.log;
        if held.floor.as_ref().map(Arc::as_ptr) != rise.from.as_ref().map(Arc::as_ptr) {
            return Ok(false);
        }
        self.save_ends(&rise);
        let mut floor = rise.to;
        // Admissions go by the new floor from the amendment on. A start can do with either until the log has been dropped.
        let mut writer = self.writer();
        writer.amend()?;
        let mut amended = writer.commit()?.snapshot;
        floor.footing.settled_at = amended.position().0;
        let floor = amended.floor.insert(Arc::new(floor)).clone();
        self.publish(amended);
        drop(writer);
        if !self.drop_below(position, floor.footing.save(manifest, floor.end, &*log.disk)?)? {
            return Ok(false);
        }
        let locks = (self.maintainer.lock(), self.between_commits());
        let mut held = self.snapshot();
        held.state_mut().index.floor = position.0;
        self.publish(held);
        drop(locks);
        Floor::tidy_files(log)?;
        let ends = self.snapshot().ends_below(&floor).clone();
        log.disk.list()?.iter().filter(|name| ends.is_litter(name)).try_for_each(|name| log.disk.remove(name))?;
        Ok(true)
    }
}
