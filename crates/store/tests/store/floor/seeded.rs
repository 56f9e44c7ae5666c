//! Random histories with forks and twins. One plant writes tiny eras, and another, whose log has another order, drops what
//! they have, among bad objects, crashes, damage and wipes. Its twin is offered the same and drops nothing.

use super::compare::{Subjects, compare, compare_in_memory};
use super::*;
use fastrand::Rng;
use std::collections::BTreeMap;
use twinlaw_archive::{Eras, Fault, Format, PackAt};
use twinlaw_history::entry::{Attachment, Body, Entry, Patch, Time};

fn photo(number: u8) -> bytes::Bytes {
    vec![number; 40].into()
}

/// What a pack may have besides the model's runs.
pub fn extras(rng: &mut Rng, author: &mut Author, runs: &[Run], earlier: &[Vec<Pack>]) -> Vec<Item> {
    let old = rng.choice(runs).cloned();
    let seal = rng.choice(earlier).map(|suffix| suffix[0].seal().unwrap().clone());
    match (rng.u8(..8), author.identity.role(), old, seal) {
        (0, _, _, Some(seal)) => {
            vec![Item::Witness(Witness::Suffix { writer: seal.writer, tip: seal.tip(), at_ms: 1 })]
        }
        (1 | 2, Role::Plant, ..) => vec![Item::Keepers(Keepers::new(vec![WriterId([rng.u8(..); 32])]))],
        (3, Role::Plant, ..) => {
            let own = earlier.iter().flatten().filter(|pack| pack.seal().unwrap().writer != author.id());
            let Some(pack) = rng.choice(Vec::from_iter(own)) else { return Vec::new() };
            let (frame, index) = (pack.frame(0).unwrap(), rng.u32(..pack.seal().unwrap().count));
            let proof = pack.head().proof(&frame, index).map(Box::new);
            Vec::from_iter(frame.item(index).unwrap().into_run().map(|run| Item::Foreign { run, proof }))
        }
        // One order in two lanes, of which one is new.
        (4 | 5, Role::Plant, Some(old), _) => {
            let (key, part) = (format!("both-{}", runs.len()), format!("SN-{}", runs.len()));
            let lanes = [(old.part(), &[old.last()][..]), (&part, &[])];
            lanes.map(|(part, parents)| Item::Run(author.order(&key, part, parents, None, Vec::new()))).into()
        }
        (1 | 2, Role::Tablet, Some(old), _) => vec![Item::Run(author.patches(old.part(), &[old.last()], 2))],
        (3 | 4, Role::Tablet, ..) => {
            let mut run = author.begin(&format!("SN-{}", runs.len()), &[]);
            let id = PhotoId(Domain::Photo.hash(&photo(rng.u8(..6))));
            let attachment = Some(Attachment { name: "a.png", media_type: "image/png", photo: id, length_bytes: 40 });
            let body = Body::Note { text: "see the photo", attachment };
            run.push(&Entry::Patch(Patch::new(Time::saturating_from_unix_ms(0), body)));
            vec![Item::Run(run.finish().unwrap())]
        }
        _ => Vec::new(),
    }
}

/// A suffix near the first that a store lacks. None once it has all.
fn next<'a>(held: &Snapshot, suffixes: &'a [Vec<Pack>], rng: &mut Rng) -> Option<&'a Vec<Pack>> {
    let seal = |suffix: &Vec<Pack>| suffix[suffix.len() - 1].seal().cloned();
    let lacks = |suffix| seal(suffix).is_some_and(|seal| held.holds_seal(seal.writer, seal.tip()).is_no());
    let first = suffixes.iter().position(lacks)?;
    let lowest = if rng.u8(..10) == 0 { 0 } else { first };
    Some(&suffixes[rng.usize(lowest..suffixes.len().min(first + 5))])
}

fn holds_all(held: &Snapshot, other: &Snapshot) -> bool {
    other.all_tips().all(|(writer, tips)| tips.iter().all(|tip| held.holds_seal(writer, *tip).is_yes()))
}

struct World {
    rng: Rng,
    options: Options,
    subjects: Subjects,
    places: [Arc<MemoryPlace>; 2],
    archive: Archive,
    writer: Store,
    /// Each with the writer's history as of its end.
    eras: Vec<(EraManifest, Snapshot)>,
    disk: MemoryDisk,
    store: Option<Store>,
    twin: Store,
    seen: BTreeMap<&'static str, u64>,
}

impl World {
    fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    fn see(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    /// Goes on past each fault of the archive, with what has been fetched.
    fn warm<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let mut pins = Default::default();
        loop {
            match attempt() {
                Err(Error::Cold(cold)) => _ = self.store().fetch(&cold, &self.archive, &mut pins),
                outcome => return outcome,
            }
        }
    }

    fn compare_with(&mut self, theirs: &Snapshot) {
        let (ours, mut rng) = (self.store().snapshot(), self.rng.fork());
        compare(&ours, theirs, &self.subjects, &mut rng, &|ask| self.warm(ask).unwrap());
    }

    fn set_faults(&self, share: f64) {
        self.places.iter().for_each(|place| place.set_faults(&Fault::ALL, share));
    }

    fn offer(&mut self, suffix: &[Pack]) {
        let (ours, theirs) = (self.warm(|| try_offer(self.store(), suffix)).unwrap(), offer(&self.twin, suffix));
        // A photo that is only below the floor is logged again.
        assert!(ours == theirs || (suffix[0].seal().is_none() && ours == Outcome::Ready), "{ours:?}, not {theirs:?}");
    }

    fn write_era(&mut self) {
        let (held, last) = (self.writer.snapshot(), self.eras.last());
        // Sometimes from further back, as a plant must that has not written the last era.
        let from = self.eras.iter().rev().nth(self.rng.usize(..2)).map_or(START, |(_, held)| held.position());
        let format = if self.eras.len() >= 2 { Format::Third } else { Format::Second };
        let write = || {
            let era = NewEra { format, held: Some(&held), ..new_era(&self.archive, last.map(|(era, _)| era)) };
            era.write(held.packs_between(from..held.position()).map(|pack| Ok(pack?.1)))
        };
        self.set_faults(0.02);
        let spoilt = write();
        self.set_faults(0.0);
        match write() {
            Err(Error::Archive(twinlaw_archive::Error::NotAnEra(_))) => assert!(spoilt.is_err()),
            era => {
                let era = era.unwrap();
                assert!(spoilt.is_err() || spoilt.unwrap().id() == era.id());
                self.write_again(&era);
                self.eras.push((era, held));
            }
        }
    }

    /// As an attester does, from the volume, with another salt and with every signature checked.
    fn write_again(&self, era: &EraManifest) {
        let blocks = Arc::new(twinlaw_archive::Blocks::new(era.fleet(), 0, 1 << 20));
        let (eras, before) = (Eras::new(era.clone(), blocks.clone()), self.places[0].objects());
        let packs = (0..blocks.warm(&self.archive, || eras.packs_in(era.era())).unwrap())
            .map(|index| Ok(blocks.warm(&self.archive, || eras.pack(PackAt { era: era.era(), index }))?));
        let previous = self.eras.last().map(|(era, _)| era);
        let again = || NewEra { source: Source::Peer, options: options(), ..new_era(&self.archive, previous) };
        assert_eq!(NewEra { format: era.format(), ..again() }.write(packs).unwrap().id(), era.id());
        // Its log has another order, and may have dropped the causes.
        let held = self.store().snapshot();
        assert_eq!(NewEra { held: Some(&held), ..again() }.write_again(era).unwrap().id(), era.id());
        assert!(self.places[0].objects() == before);
    }

    fn raise(&mut self) {
        let (stretches, count) = (self.store().closed(), [1, 3, usize::MAX][self.rng.usize(..3)]);
        let recent = self.eras.iter().rev().nth(self.rng.usize(..2));
        let (Some((era, archived)), Some(stretch)) = (recent.cloned(), self.rng.choice(stretches.iter().take(count)))
        else {
            return;
        };
        // The store would gain these with the era, and its twin would not.
        let gained = self.subjects.photos.iter().filter(|id| self.twin.snapshot().holds_photo(**id).is_no());
        for photo in Vec::from_iter(gained.filter_map(|id| archived.photo(*id).unwrap())) {
            self.offer(&[unsealed([Item::Photo(photo)])]);
        }
        settle(self.store());
        let (before, has_crashed) = (self.store().snapshot(), self.rng.u8(..3) == 0);
        let going = before.floor_position()..stretch.end;
        let is_archived = |pack: Pack| match pack.seal() {
            Some(seal) => archived.holds_seal(seal.writer, seal.tip()).is_yes(),
            None => Subjects::of([&pack].into_iter()).photos.iter().all(|id| archived.holds_photo(*id).is_yes()),
        };
        let may_rise = before.floor().is_none_or(|(floor, present)| present.era() <= era.era() && floor <= stretch.end)
            && holds_all(&self.twin.snapshot(), &archived)
            && before.packs_between(going).all(|pack| is_archived(Pack::parse(pack.unwrap().1, era.fleet()).unwrap()));
        if has_crashed {
            self.disk.fail_after(self.rng.u64(..45));
        }
        match self.warm(|| self.store().raise_floor(stretch.end, &era)) {
            Ok(has_risen) => {
                let floor = |held: &Snapshot| held.floor().map(|(floor, _)| floor);
                assert!(
                    may_rise || floor(&self.store().snapshot()) == floor(&before),
                    "history was dropped that the era lacks"
                );
                self.see(if has_risen { "drops" } else { "waits" });
            }
            Err(Error::Twins { .. }) => self.see("waits for a twin"),
            Err(Error::Floor(why)) => {
                assert!(!may_rise, "{why}");
                self.see("refusals");
            }
            Err(error) => {
                assert!(has_crashed, "{error}");
                self.see("crashes in a drop");
            }
        }
        if has_crashed && self.rng.bool() {
            self.restart(true);
        }
        self.disk.heal();
    }

    fn restart(&mut self, loses_power: bool) {
        self.store = None;
        if loses_power {
            self.disk.power_loss();
        }
        self.disk.heal();
        if self.rng.u8(..3) == 0 {
            names(&self.disk, "index.").iter().for_each(|name| self.disk.remove(name).unwrap());
        }
        self.store = Some(Store::open(Arc::new(self.disk.clone()), self.options.clone()).unwrap());
    }

    fn wipe(&mut self) {
        let Some((era, archived)) = self.eras.last().cloned() else { return };
        (self.store, self.disk) = (None, MemoryDisk::new(self.rng.u64(..)));
        let era = self.archive.manifest(era.id()).unwrap_or(era);
        let begin = |world: &World| Store::begin(Arc::new(world.disk.clone()), world.options.clone(), &era);
        self.disk.fail_after(self.rng.u64(..120));
        drop(begin(self));
        self.restart(true);
        if self.store().snapshot().floor().is_none() {
            assert_eq!(self.store.take().unwrap().snapshot().entries(), 0);
            self.store = Some(begin(self).unwrap());
            self.see("crashes in a beginning");
        }
        self.compare_with(&archived);
        self.mirror();
        self.see("wipes");
    }

    /// Damage past repair, which is found because the index is gone.
    fn damage(&mut self) {
        let held = self.store().snapshot();
        let Some((floor, _)) = held.floor() else { return };
        let packs = Vec::from_iter(held.packs_between(floor..held.position()));
        let Some(pack) = self.rng.choice(packs) else { return };
        self.store = None;
        scribble(&self.disk, "log", pack.unwrap().0.0 + 8);
        names(&self.disk, "index.").iter().for_each(|name| self.disk.remove(name).unwrap());
        self.restart(false);
        let cut_at = self.store().recovery().cut_at.unwrap();
        self.see(if cut_at == floor { "cuts to the floor" } else { "cuts above it" });
        self.mirror();
        // The floor may have been rising, and be the old one again.
        if let Some((_, era)) = self.store().snapshot().floor() {
            assert!(holds_all(&self.twin.snapshot(), &self.eras[era.era() as usize - 1].1));
        }
    }

    /// Makes a new twin of all that the store would send an empty peer, which must be in a causal order.
    fn mirror(&mut self) {
        let (held, twin) = (self.store().snapshot(), fresh().1);
        let packs = self.warm(|| held.missing(&all_chains(&held)).collect::<Result<Vec<_>>>()).unwrap();
        for shift in packs.split_inclusive(|pack| !pack.more) {
            let shift = Vec::from_iter(shift.iter().map(|pack| Pack::parse(pack.bytes.clone(), held.fleet()).unwrap()));
            assert_eq!(twin.admit(&twin.verify_packs(&shift, Source::Own).unwrap()).unwrap().0, Outcome::Ready);
        }
        for photo in self.subjects.photos.iter().filter_map(|id| self.warm(|| held.photo(*id)).unwrap()) {
            offer(&twin, [&unsealed([Item::Photo(photo)])]);
        }
        self.twin = twin;
    }

    fn step(&mut self) {
        match self.rng.u8(..100) {
            0..12 => self.write_era(),
            12..30 => _ = self.store().close().unwrap(),
            30..60 => self.raise(),
            60..68 => {
                let loses_power = self.rng.bool();
                self.restart(loses_power);
                compare_in_memory(&self.store().snapshot(), &self.twin.snapshot());
            }
            68 => self.wipe(),
            69 => self.damage(),
            70..72 => {
                settle(self.store());
                self.disk.flip_random_bit("index.");
                self.restart(false);
                if self.store().snapshot().check_index().is_err() {
                    settle(self.store());
                    self.see("rebuilds");
                }
            }
            72..74 => {
                let copy = MemoryDisk::new(self.rng.u64(..));
                self.store().snapshot().copy_to(&copy).unwrap();
                self.disk = copy;
                self.restart(true);
            }
            74..76 => self.compare_with(&self.twin.snapshot()),
            _ => {}
        }
    }
}

fn run(seed: u64, seen: BTreeMap<&'static str, u64>) -> BTreeMap<&'static str, u64> {
    let mut rng = Rng::with_seed(seed);
    let mut suffixes = crate::model::history_with(&mut rng, 50, extras);
    for number in 0..5 {
        suffixes.insert(rng.usize(..suffixes.len()), vec![unsealed([Item::Photo(photo(number))])]);
    }
    let [name_cache_bytes, archive_cache_bytes] = [(); 2].map(|()| [0, 20_000, 1 << 24][rng.usize(..3)]);
    let (checkpoint_bytes, first_dictionary_packs) = ([512, 2048, 8192][rng.usize(..3)], rng.usize(2..20));
    let options =
        Options { name_cache_bytes, archive_cache_bytes, checkpoint_bytes, first_dictionary_packs, ..options() };
    // With the second, the oldest ends of dropped runs go.
    let options = Options { archive_disk_bytes: [0, 4_000, 1 << 24][seed as usize % 3], ..options };
    let (places, disk) = ([seed, !seed].map(|seed| Arc::new(MemoryPlace::new(seed))), MemoryDisk::new(seed));
    let mut world = World {
        store: Some(Store::open(Arc::new(disk.clone()), options.clone()).unwrap()),
        archive: Archive::new(vec![places[0].clone(), places[1].clone()]),
        subjects: Subjects::of(suffixes.iter().flatten()),
        writer: fresh().1,
        twin: fresh().1,
        eras: Vec::new(),
        rng,
        options,
        places,
        disk,
        seen,
    };
    while let Some(suffix) = next(&world.twin.snapshot(), &suffixes, &mut world.rng) {
        world.set_faults(0.3);
        world.offer(suffix);
        next(&world.writer.snapshot(), &suffixes, &mut world.rng).map(|suffix| offer(&world.writer, suffix));
        world.step();
    }
    world.restart(true);
    world.compare_with(&world.twin.snapshot());
    *world.seen.entry("eras").or_default() += world.eras.len() as u64;
    world.seen
}

#[test]
fn a_store_with_a_floor_agrees_with_one_that_drops_nothing() {
    let seed = |name, default| std::env::var(name).map_or(default, |seed| seed.parse().unwrap());
    let seeds = seed("TWINLAW_FIRST_SEED", 0)..=seed("TWINLAW_LAST_SEED", 23);
    let seen = seeds.clone().fold(BTreeMap::new(), |seen, seed| {
        println!("seed {seed}");
        run(seed, seen)
    });
    println!("{seen:?}");
    for what in ["drops", "refusals", "crashes in a drop", "wipes", "cuts to the floor", "rebuilds"] {
        assert!(seen.contains_key(what) || seeds.start() == seeds.end(), "these seeds have no {what}");
    }
}
