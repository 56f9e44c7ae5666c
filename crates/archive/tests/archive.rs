//! Eras that are written and read with no store. The store's own tests put them under a floor.

#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../store/tests/store/writers.rs"]
mod writers;

use std::path::Path;
use std::sync::Arc;
use twinlaw_archive::*;
use twinlaw_history::*;
use writers::{Author, root};

const ALL_HEIGHTS: std::ops::RangeInclusive<Height> = Height(0)..=Height(u64::MAX);

/// One tablet, whose shifts each go on with the part `busy` and begin a part of their own.
struct Line {
    tablet: Author,
    busy: Vec<Position>,
    manifest: Option<Manifest>,
    shape: Shape,
}

impl Line {
    fn new(shape: Shape) -> Line {
        Line { tablet: Author::new(Role::Tablet, 1), busy: Vec::new(), manifest: None, shape }
    }

    /// Writes an era of one shift.
    fn add(&mut self, archive: &Archive) -> Manifest {
        let busy = self.tablet.patches("busy", self.busy.last().map_or(&[], std::slice::from_ref), 3);
        self.busy.push(busy.last());
        let own = self.tablet.patches(&format!("SN-{}", self.busy.len()), &[], 2);
        let mut era = EraWriter::new(archive, root().fleet(), self.manifest.as_ref(), self.shape);
        era.push(&self.tablet.seal([busy, own]), 0).unwrap();
        let branches = vec![Branch { parent: None, first: SealNumber(1), tip: self.tablet.tip.unwrap() }];
        let standing = Standing { chains: vec![(self.tablet.id(), Chain { branches })], ..Standing::default() };
        self.manifest.insert(era.finish(standing).unwrap()).clone()
    }
}

fn reader(manifest: &Manifest) -> (Arc<Blocks>, Eras) {
    let blocks = Arc::new(Blocks::new(manifest.fleet(), 1 << 20, 1 << 20));
    (blocks.clone(), Eras::new(manifest.clone(), blocks))
}

/// From an empty cache.
fn lane(archive: &Archive, manifest: &Manifest, part: &str) -> Result<Vec<Position>> {
    let (blocks, eras) = reader(manifest);
    blocks.warm(archive, || Ok(eras.lane(part, ALL_HEIGHTS)?.runs().map(|it| it.run.last()).collect()))
}

fn write_again(archive: &Archive, manifest: &Manifest, packs: &[Pack]) -> Result<Manifest> {
    let previous = manifest.previous().map(|id| archive.manifest(id)).transpose()?;
    let mut era = EraWriter::new(archive, manifest.fleet(), previous.as_ref(), manifest.shape());
    packs.iter().try_for_each(|pack| era.push(pack, 0))?;
    era.finish(manifest.standing().clone())
}

fn volume(archive: &Archive, manifest: &Manifest) -> Vec<Pack> {
    let ((blocks, eras), era) = (reader(manifest), manifest.era());
    let packs = blocks.warm(archive, || gather((0..eras.packs_in(era)?).map(|index| eras.pack(PackAt { era, index }))));
    packs.unwrap().into_iter().map(|bytes| Pack::parse(bytes, manifest.fleet()).unwrap()).collect()
}

#[test]
fn at_ten_thousand_eras_a_manifest_is_small_and_an_old_part_takes_a_few_round_trips() {
    let (place, mut line) = (Arc::new(MemoryPlace::new(1)), Line::new(Shape::default()));
    let (archive, mut ids) = (Archive::new(vec![place.clone()]), Vec::new());
    for _ in 0..10_000 {
        let manifest = line.add(&archive);
        assert!(manifest.directories() <= 8 * 4 + 2 && manifest.bytes().len() < 5000);
        ids.push(manifest.id());
    }
    let manifest = archive.manifest(ids[9_999]).unwrap();
    for part in ["SN-1", "SN-4096", "SN-9999", "SN-10000"] {
        let before = place.round_trips();
        assert_eq!(lane(&archive, &manifest, part).unwrap().len(), 1);
        assert!(place.round_trips() - before <= 4);
    }
    assert_eq!(lane(&archive, &manifest, "busy").unwrap(), line.busy);
    let (blocks, eras) = reader(&manifest);
    assert_eq!(blocks.warm(&archive, || eras.heads("busy")).unwrap().unwrap().ends().last(), line.busy.last());
    for era in [1, 8, 9, 4096, 4097, 10_000] {
        let (tip, at) = blocks.warm(&archive, || eras.seal(line.tablet.id(), 0, SealNumber(era.into()))).unwrap();
        let pack = Pack::parse(blocks.warm(&archive, || eras.pack(at)).unwrap(), manifest.fleet()).unwrap();
        assert_eq!((pack.tip(), at.era), (Some(tip), era));
        assert_eq!(blocks.warm(&archive, || eras.manifest_of(era)).unwrap(), Some(ids[era as usize - 1]));
    }
}

#[test]
fn a_bad_place_can_only_withhold_and_a_good_one_makes_up_for_it() {
    let [bad, good] = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let (alone, both) = (Archive::new(vec![bad.clone()]), Archive::new(vec![bad.clone(), good.clone()]));
    let mut line = Line::new(Shape { node_bytes: 200, object_bytes: 500, ..Shape::default() });
    let manifest = (0..12).map(|_| line.add(&both)).reduce(|_, last| last).unwrap();
    let packs = volume(&both, &manifest);
    for fault in Fault::ALL {
        bad.set_faults(&[fault], 0.03);
        let reads = Vec::from_iter((0..60).map(|_| lane(&alone, &manifest, "busy")));
        assert!(reads.iter().any(Result::is_err) && reads.iter().any(Result::is_ok));
        assert!(reads.iter().flatten().all(|ends| *ends == line.busy));

        bad.set_faults(&[fault], 1.0);
        assert_eq!(lane(&both, &manifest, "busy").unwrap(), line.busy);
        assert_eq!(both.manifest(manifest.id()).unwrap().id(), manifest.id());
        assert!(write_again(&both, &manifest, &packs).is_err(), "no era is written that a place does not give back");
        bad.set_faults(&[], 0.0);
        write_again(&both, &manifest, &packs).unwrap();
        assert!(bad.objects() == good.objects(), "writing an era again mends it");
    }
}

#[test]
fn of_plants_that_share_a_folder_one_claims_each_era() {
    let folder = tempfile::tempdir().unwrap();
    let archive = |path: &Path| Archive::new(vec![Arc::new(Folder::new(path))]);
    let claim = |node_bytes| {
        let (archive, mut line) = (archive(folder.path()), Line::new(Shape { node_bytes, ..Shape::default() }));
        let own = line.add(&archive);
        (own.id(), archive.claim(&own).unwrap(), line.busy)
    };
    let claims = std::thread::scope(|scope| {
        Vec::from_iter((0..8).map(|plant| scope.spawn(move || claim(plant))))
            .into_iter()
            .map(|it| it.join().unwrap())
            .collect::<Vec<_>>()
    });
    let (archive, (_, winner, busy)) = (archive(folder.path()), &claims[0]);
    assert!(claims.iter().all(|(_, claimed, _)| claimed == winner));
    assert_eq!(claims.iter().filter(|(own, ..)| own == winner).count(), 1);
    assert_eq!(lane(&archive, &archive.manifest(*winner).unwrap(), "busy").unwrap(), *busy);

    let unmounted = folder.path().join("share");
    assert!(Folder::new(&unmounted).put("objects/ab/abc", "bytes".into()).is_err() && !unmounted.exists());
}

/// What is archived must read for ever, and plants of different builds must agree on an era's bytes. So a change that fails
/// this needs a new kind of block, or a new format of manifest.
#[test]
fn the_sample_era_reads_and_is_written_again_to_the_byte() {
    let sample = Arc::new(Folder::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sample")));
    let id = std::str::from_utf8(&sample.get("eras/0000000001").unwrap()).unwrap().trim_end().parse().unwrap();
    let sample = Archive::new(vec![sample]);
    let manifest = sample.manifest(id).unwrap();
    let packs = volume(&sample, &manifest);
    let runs = Vec::from_iter(packs.iter().flat_map(|pack| pack.items().unwrap()).filter_map(Item::into_run));
    assert_eq!(runs.len(), 6);
    for part in runs.iter().map(Run::part) {
        let ends = Vec::from_iter(runs.iter().filter(|run| run.part() == part).map(Run::last));
        assert_eq!(lane(&sample, &manifest, part).unwrap(), ends);
    }
    let empty = Archive::new(vec![Arc::new(MemoryPlace::new(1))]);
    assert_eq!(write_again(&empty, &manifest, &packs).unwrap().id(), id);
}
