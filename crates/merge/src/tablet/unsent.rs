//! How much would be lost with the tablet.

use crate::Tablet;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{Delivered, Reached, uncited_photos};
use twinlaw_history::{Domain, Hash, Item, Pack, PhotoId, Role, Run, Tip, WriterId};
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot, Spool, Store};

/// The sealed entries and photos that no plant is known to have saved. It is kept, so that a status reads only the packs
/// that are new since the last.
#[derive(Default)]
pub(super) struct Backlog {
    chains: BTreeMap<WriterId, Chain>,
    shelf: BTreeMap<Hash, Suffix>,
    citations: Citations,
}

/// What the log's runs cite. It is kept only while a repeated call's photo is unsent, since no pack of this life cites that.
#[derive(Default)]
struct Citations {
    through: LogPosition,
    cited: BTreeSet<Cited>,
}

impl Citations {
    /// Adds the parts of those photos that have none.
    fn complete(&mut self, photos: &mut BTreeSet<Cited>, log: &Snapshot) -> Result<()> {
        let placed = BTreeSet::from_iter(photos.iter().filter(|(_, part)| part.is_some()).map(|(id, _)| *id));
        let sought = BTreeSet::from_iter(photos.iter().map(|(id, _)| *id).filter(|id| !placed.contains(id)));
        if sought.is_empty() {
            *self = Citations::default();
            return Ok(());
        }
        for pack in log.packs_between(self.through.max(log.floor_position())..log.position()) {
            self.cited.extend(cited_in(&Pack::parse(pack?.1, log.fleet())?.items()?));
        }
        self.through = log.position();
        photos.extend(self.cited.iter().filter(|(id, _)| sought.contains(id)).cloned());
        Ok(())
    }
}

type ByPart = BTreeMap<String, u64>;

/// A photo, and the part of the patch that cites it.
type Cited = (PhotoId, Option<String>);

/// Of a chain in the log.
#[derive(Default)]
struct Chain {
    reached: Reached,
    /// It is counted through these.
    counted: Vec<Tip>,
    entries: ByPart,
    /// Those that are cited, whether or not they are here.
    photos: BTreeSet<Cited>,
}

/// The tablets' packs in a suffix on the shelf, and the photos that it brings.
#[derive(Default)]
struct Suffix {
    packs: BTreeMap<(WriterId, Tip), ShelvedPack>,
    photos: BTreeSet<PhotoId>,
}

struct ShelvedPack {
    previous: Option<Tip>,
    entries: ByPart,
    photos: Vec<Cited>,
}

fn add_entries(mut entries: ByPart, items: &[Item]) -> ByPart {
    for run in items.iter().filter_map(Item::run) {
        *entries.entry(run.part().to_owned()).or_default() += u64::from(run.count());
    }
    entries
}

fn cited_by(run: &Run) -> impl Iterator<Item = Cited> {
    run.summary().photos.iter().map(|(id, _)| (*id, Some(run.part().to_owned())))
}

fn cited_in(items: &[Item]) -> impl Iterator<Item = Cited> {
    items.iter().filter_map(Item::run).flat_map(cited_by)
}

fn brought_in(items: &[Item]) -> impl Iterator<Item = PhotoId> {
    items
        .iter()
        .filter_map(|item| if let Item::Photo(bytes) = item { Some(PhotoId(Domain::Photo.hash(bytes))) } else { None })
}

impl Chain {
    fn follow(mut self, writer: WriterId, snapshot: &Snapshot) -> Result<Chain> {
        // A plant gets photos after their packs, so what is beyond their marks includes the packs that it lacks.
        for pack in snapshot.missing(&[(writer, [&self.reached.photos[..], &self.counted].concat())]) {
            let (pack, mut is_saved) = (pack?, false);
            for saved in &self.reached.packs {
                is_saved |= snapshot.descends(writer, *saved, pack.tip()?).known()?;
            }
            let items = Pack::parse(pack.bytes.clone(), snapshot.fleet())?.items()?;
            self.photos.extend(uncited_photos(&pack, snapshot)?.into_iter().map(|id| (id, None)));
            self.entries = add_entries(self.entries, if is_saved { &[] } else { &items });
            self.photos.extend(cited_in(&items));
        }
        Ok(Chain { counted: snapshot.tips(writer), ..self })
    }
}

impl Suffix {
    fn read(spool: &Spool, snapshot: &Snapshot) -> Result<Suffix> {
        let (mut suffix, mut roles) = (Suffix::default(), BTreeMap::new());
        for pack in spool.packs() {
            let pack = Pack::parse(pack?, snapshot.fleet())?;
            let items = pack.items()?;
            suffix.photos.extend(brought_in(&items));
            for item in &items {
                if let Item::Enrolment(enrolment) = item {
                    roles.insert(enrolment.id(), enrolment.role());
                }
            }
            let role = |writer| roles.get(&writer).copied().or(snapshot.enrolment(writer).map(|it| it.role()));
            if let Some(seal) = pack.seal().filter(|seal| role(seal.writer).is_none_or(|role| role == Role::Tablet)) {
                let (previous, entries, photos) =
                    (seal.previous_tip(), add_entries(ByPart::new(), &items), cited_in(&items).collect());
                suffix.packs.insert((seal.writer, seal.tip()), ShelvedPack { previous, entries, photos });
            }
        }
        // One from a repeated call is cited by none of them.
        let cited = BTreeSet::from_iter(suffix.packs.values().flat_map(|pack| &pack.photos).map(|(id, _)| *id));
        suffix
            .packs
            .values_mut()
            .last()
            .into_iter()
            .for_each(|last| last.photos.extend(suffix.photos.difference(&cited).map(|id| (*id, None))));
        Ok(suffix)
    }
}

impl Backlog {
    fn follow(&mut self, delivered: &Delivered, store: &Store, shelved: &[Hash], snapshot: &Snapshot) -> Result<()> {
        let mut earlier = std::mem::take(self);
        self.citations = earlier.citations;
        for (writer, reached) in &delivered.logged {
            let known = earlier.chains.remove(writer).filter(|known| known.reached == *reached);
            let known = known.unwrap_or_else(|| Chain { reached: reached.clone(), ..Chain::default() });
            self.chains.insert(*writer, known.follow(*writer, snapshot)?);
        }
        // One that is damaged leaves the shelf, and the store reports that. Any other is read again next time.
        let read = |id| Suffix::read(&store.shelf().load(id).ok()??, snapshot).ok();
        self.shelf.extend(shelved.iter().filter_map(|id| Some((*id, earlier.shelf.remove(id).or_else(|| read(*id))?))));
        Ok(())
    }

    /// The entries, and the photos.
    fn count(&self, delivered: &Delivered, snapshot: &Snapshot) -> Result<(Vec<&ByPart>, BTreeSet<Cited>)> {
        let packs = BTreeMap::from_iter(self.shelf.values().flat_map(|suffix| &suffix.packs));
        // True for those whose photos are saved too.
        let mut saved = BTreeMap::<_, bool>::new();
        for (writer, mark) in delivered.shelved.iter().flat_map(|(writer, marks)| marks.iter().map(|it| (*writer, it)))
        {
            let stretch = std::iter::successors(Some(mark.tip), |tip| packs.get(&(writer, *tip))?.previous);
            for tip in stretch.take_while(|tip| Some(tip.number) > mark.floor) {
                *saved.entry((writer, tip)).or_default() |= mark.has_photos;
            }
        }
        let mut entries = Vec::from_iter(self.chains.values().map(|chain| &chain.entries));
        let mut cited = BTreeSet::from_iter(self.chains.values().flat_map(|chain| &chain.photos));
        let brought = BTreeSet::from_iter(self.shelf.values().flat_map(|it| &it.photos));
        for (name @ (writer, tip), pack) in packs {
            if saved.get(name) != Some(&true) {
                // A pack in the log is counted there, but without the photos that only the shelf has.
                let is_logged = snapshot.holds_seal(*writer, *tip).known()?;
                entries.extend((!is_logged && !saved.contains_key(name)).then_some(&pack.entries));
                cited.extend(pack.photos.iter().filter(|(id, _)| !is_logged || brought.contains(id)));
            }
        }
        let mut photos = BTreeSet::new();
        for (id, part) in cited {
            // A pack may cite a photo whose bytes were never here.
            photos.extend((brought.contains(id) || snapshot.holds_photo(*id).known()?).then(|| (*id, part.clone())));
        }
        Ok((entries, photos))
    }
}

impl Tablet {
    /// When the oldest of that many unsent entries was saved. None if that was before this start.
    pub fn unsent_since_ms(&self, unsent: u64) -> Option<i64> {
        self.state().ages.lock().of_last(unsent)
    }

    /// How many of the entries and photos that a tablet has recorded or carries no plant is known to have saved. A
    /// suffix that cannot be read just now counts as one.
    pub fn unsent(&self, delivered: &Delivered) -> Result<u64> {
        self.count_unsent(delivered, false, |_, _| {})
    }

    /// The same, which also tells `add` of each part's share, in pieces. A photo counts for each part that cites it.
    pub fn unsent_by_part(&self, delivered: &Delivered, add: impl FnMut(&str, u64)) -> Result<u64> {
        self.count_unsent(delivered, true, add)
    }

    fn count_unsent(&self, delivered: &Delivered, is_by_part: bool, mut add: impl FnMut(&str, u64)) -> Result<u64> {
        let tablet = self.state();
        // Taken first, so that each caller has a later snapshot than the last.
        let mut backlog = tablet.backlog.lock();
        let shelved = Vec::from_iter(self.store().shelf().list().iter().map(|shelved| shelved.id));
        let journal = tablet.journal.lock();
        let (unsealed, unsealed_photos) = (journal.entries(), Vec::from_iter(journal.unsealed.photos.keys().copied()));
        let (snapshot, mut cited) = (self.store().snapshot(), BTreeSet::new());
        for (part, lane) in &journal.unsealed.lanes {
            add(part, lane.entries());
            for run in if unsealed_photos.is_empty() { Vec::new() } else { lane.runs()? } {
                cited.extend(cited_by(&run));
            }
        }
        drop(journal);
        backlog.follow(delivered, self.store(), &shelved, &snapshot)?;
        let (entries, mut photos) = backlog.count(delivered, &snapshot)?;
        let entries = entries.into_iter().flatten().inspect(|(part, count)| add(part, **count));
        let entries: u64 = entries.map(|(_, count)| count).sum();
        photos.append(&mut cited);
        photos.extend(unsealed_photos.into_iter().map(|id| (id, None)));
        if is_by_part {
            backlog.citations.complete(&mut photos, &snapshot.for_one_pass())?;
        }
        photos.iter().filter_map(|(_, part)| part.as_deref()).for_each(|part| add(part, 1));
        let photos = BTreeSet::from_iter(photos.into_iter().map(|(id, _)| id));
        let unread =
            shelved.iter().filter(|id| !backlog.shelf.contains_key(*id) && self.store().shelf().contains(**id));
        Ok(unsealed + entries + (photos.len() + unread.count()) as u64)
    }
}
