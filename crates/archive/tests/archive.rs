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
    format: Format,
}

impl Line {
    fn new(shape: Shape) -> Line {
        Line { tablet: Author::new(Role::Tablet, 1), busy: Vec::new(), manifest: None, shape, format: Format::Third }
    }

    /// Writes an era of one shift.
    fn add(&mut self, archive: &Archive) -> Manifest {
        let busy = self.tablet.patches("busy", self.busy.last().map_or(&[], std::slice::from_ref), 3);
        self.busy.push(busy.last());
        let own = self.tablet.patches(&format!("SN-{}", self.busy.len()), &[], 2);
        let mut era = EraWriter::new(archive, root().fleet(), self.manifest.as_ref(), self.shape, self.format);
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
    blocks.warm(archive, || Ok(eras.lane(part, ALL_HEIGHTS)?.iter().map(|it| it.run.last()).collect()))
}

fn write_again(archive: &Archive, manifest: &Manifest, packs: &[Pack]) -> Result<Manifest> {
    let previous = manifest.previous().map(|id| archive.manifest(id)).transpose()?;
    let mut era = EraWriter::again(archive, previous.as_ref(), manifest)?;
    packs.iter().try_for_each(|pack| era.push(pack, 0))?;
    era.finish(manifest.standing().clone())
}

fn volume(archive: &Archive, manifest: &Manifest) -> Vec<Pack> {
    archive.volume(manifest).map(|bytes| Pack::parse(bytes.unwrap(), manifest.fleet()).unwrap()).collect()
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
    let blocks = Arc::new(Blocks::new(manifest.fleet(), 1 << 20, 128 << 20));
    let (eras, at) =
        (Eras::new(manifest.clone(), blocks.clone()), ItemAt { pack: PackAt { era: 5, index: 0 }, item: 0 });
    blocks.warm(&archive, || eras.lane("busy", ALL_HEIGHTS)).unwrap();
    let row = eras.open_row("busy", at).unwrap().unwrap();
    assert_eq!(row.run(at, Proofs::Without).unwrap().unwrap().run.part(), "busy");
    assert!(row.listed(ItemAt { item: 1, ..at }).is_none(), "a long lane keeps no other's runs");
    let (blocks, eras) = reader(&manifest);
    assert_eq!(blocks.warm(&archive, || eras.heads("busy")).unwrap().unwrap().ends().last(), line.busy.last());
    for era in [1, 8, 9, 4096, 4097, 10_000] {
        let (tip, at) = blocks.warm(&archive, || eras.seal(line.tablet.id(), 0, SealNumber(era.into()))).unwrap();
        let pack = Pack::parse(blocks.warm(&archive, || eras.pack(at)).unwrap(), manifest.fleet()).unwrap();
        assert_eq!((pack.tip(), at.era), (Some(tip), era));
        assert_eq!(blocks.warm(&archive, || eras.manifest_of(era)).unwrap(), Some(ids[era as usize - 1]));
    }
}

/// Ten eras go on from the last certified one, and another is a rival of an early one.
fn search_with_few_requests(format: Format) {
    let (place, mut line) = (Arc::new(MemoryPlace::new(1)), Line::new(Shape { object_bytes: 1, ..Shape::default() }));
    line.format = format;
    let archive = Archive::new(vec![place.clone()]);
    let mut rival =
        Line { manifest: Some(line.add(&archive)), tablet: line.tablet.clone(), busy: line.busy.clone(), ..line };
    rival.tablet.noise = 7;
    let [certified, last] = [1_200, 10].map(|eras| EraId::from(&(0..eras).map(|_| line.add(&archive)).last().unwrap()));
    let (rival, before) = (EraId::from(&rival.add(&archive)), place.reads());
    assert_eq!(archive.stray_tips(root().fleet(), &[certified], |_, _| ()).unwrap(), [rival, last]);
    let (requests, objects) = (place.reads() - before, place.objects().len() as u64);
    assert!(10 * requests < objects, "a search makes far fewer requests than there are objects: {requests}, {objects}");

    // With the directories lost, it reads what it must.
    place.edit(|all| all.retain(|_, bytes| !b"li".contains(&bytes[0])));
    let tips = archive.stray_tips(root().fleet(), &[certified], |_, _| ()).unwrap();
    assert!(tips.contains(&rival) && tips.contains(&last));
}

#[test]
fn a_search_for_stray_eras_makes_no_request_for_each_object() {
    search_with_few_requests(Format::Third);
}

/// An open bug. At a bucket with years of such eras, the search takes minutes or hours.
#[test]
#[should_panic(expected = "far fewer requests than there are objects")]
fn a_search_makes_no_request_for_each_object_from_before_the_fleet_was_finalised() {
    search_with_few_requests(Format::Second);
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
fn a_place_that_has_failed_is_asked_last() {
    let [dead, good] = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let (archive, mut line) = (Archive::new(vec![dead.clone(), good]), Line::new(Shape::default()));
    let manifest = line.add(&archive);
    dead.set_faults(&[Fault::Failure], 1.0);
    let before = dead.round_trips();
    (0..10).for_each(|_| assert_eq!(lane(&archive, &manifest, "busy").unwrap(), line.busy));
    assert_eq!(dead.round_trips() - before, 1);
}

#[test]
fn plants_that_share_a_folder_agree_on_its_id_under_any_name() {
    let (folder, fleet) = (tempfile::tempdir().unwrap(), root().fleet());
    let archive = |path: &Path| Archive::new(vec![Arc::new(Folder::new(path))]);
    assert_eq!(archive(folder.path()).place_id(0, fleet, None).unwrap(), None);
    let name = |plant| archive(folder.path()).place_id(0, fleet, Some(Hash([plant; 32]))).unwrap();
    let ids = std::thread::scope(|scope| {
        let plants = Vec::from_iter((0..8).map(|plant| scope.spawn(move || name(plant))));
        Vec::from_iter(plants.into_iter().map(|it| it.join().unwrap()))
    });
    let id = archive(&folder.path().join(".")).place_id(0, fleet, None).unwrap();
    assert!(id.is_some() && ids.iter().all(|it| *it == id));
    let refused = archive(folder.path()).place_id(0, FleetId([1; 32]), Some(Hash([9; 32])));
    assert!(matches!(refused, Err(Error::OtherFleet { .. })));

    let label = std::fs::read_to_string(folder.path().join("id")).unwrap();
    std::fs::write(folder.path().join("id"), label.replace("place 0", "place 1")).unwrap();
    assert_eq!(archive(folder.path()).place_id(0, fleet, None).unwrap(), None, "damage makes no other place of it");

    let unmounted = folder.path().join("share");
    assert!(archive(&unmounted).place_id(0, fleet, Some(Hash([9; 32]))).is_err() && !unmounted.exists());
}

#[test]
fn securing_an_era_mends_each_place_from_the_other_or_fails() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let both = Archive::new(vec![places[0].clone(), places[1].clone()]);
    let mut line = Line::new(Shape { node_bytes: 200, object_bytes: 500, ..Shape::default() });
    let eras = Vec::from_iter((0..10).map(|era| line.add(&both.among(&[0, 1][..1 + era % 2], 1))));
    places[1].set_faults(&[Fault::Failure], 1.0);
    assert!(both.secure(&eras[0], Depth::Size).is_err());
    assert!(!both.among(&[0, 1], 1).secure(&eras[0], Depth::Size).unwrap().failures.is_empty());
    places[1].set_faults(&[], 0.0);
    eras.iter().for_each(|era| _ = both.secure(era, Depth::Size).unwrap());
    assert!(places[0].objects() == places[1].objects(), "the eras' lists have every object");

    let (object, size_bytes) = eras[3].objects().next().unwrap();
    let rot = |place: &MemoryPlace| {
        place.edit(|all| _ = all.insert(format!("objects/{object:.2}/{object}"), vec![0; size_bytes as usize].into()));
    };
    rot(&places[0]);
    assert_eq!(both.secure(&eras[3], Depth::Bytes).unwrap().mended, 1);
    assert!(places[0].objects() == places[1].objects());
    places.iter().for_each(|place| rot(place));
    assert!(both.secure(&eras[3], Depth::Bytes).is_err());
}

fn certificate(era: &Manifest) -> Certificate {
    let era = EraId::from(era);
    Certificate { era, attestations: vec![Attestation::new(&Author::new(Role::Plant, 1).identity, era)] }
}

fn record(archive: &Archive, index: usize) -> Record {
    archive.survey(index, root().fleet(), Search::Quick).unwrap()
}

/// Gives the era that the place has reached.
fn publish(archive: &Archive, index: usize, era: &Manifest, eras_max: u32) -> twinlaw_archive::Result<u32> {
    archive.publish((&certificate(era), &archive.line(era)), &[(index, &record(archive, index))], eras_max).remove(0)
}

#[test]
fn the_latest_certificate_is_one_that_a_plant_of_the_fleet_has_signed() {
    let (place, mut line) = (Arc::new(MemoryPlace::new(1)), Line::new(Shape::default()));
    let archive = Archive::new(vec![place.clone()]);
    let [first, second, third] = [(); 3].map(|()| line.add(&archive));
    let era = EraId::from(&third);
    let signed = |root: &Identity, role| {
        let signer = root.enrol_with_secret(SecretKey::from_seed([7; 32]), "lyon", role).unwrap();
        Certificate { era, attestations: vec![Attestation::new(&signer, era)] }
    };
    assert_eq!(record(&archive, 0), Record::default());
    let stranger = Identity::found(SecretKey::from_seed([9; 32]));
    let moved = Certificate { era, ..certificate(&second) };
    for false_one in [signed(&root(), Role::Tablet), signed(&stranger, Role::Plant), moved] {
        [&second, &first].into_iter().for_each(|era| _ = publish(&archive, 0, era, 9).unwrap());
        for name in ["eras/0000000003", "eras/latest"] {
            archive.replace(0, name, &false_one).unwrap();
            let record = record(&archive, 0);
            assert!(record.latest() == Some(&certificate(&second)) && record.doubt.is_some());
        }
    }
    place.set_faults(&[Fault::Failure], 1.0);
    assert!(archive.survey(0, root().fleet(), Search::Quick).is_err());
}

#[test]
fn a_place_that_has_lost_its_latest_certificate_is_searched_past_gaps_in_few_requests() {
    let (place, mut line) = (Arc::new(MemoryPlace::new(1)), Line::new(Shape::default()));
    let archive = Archive::new(vec![place.clone()]);
    for gap in [20, 1, 2, 12, 40] {
        let era = (0..gap).map(|_| line.add(&archive)).last().unwrap();
        publish(&archive, 0, &era, u32::MAX).unwrap();
        place.edit(|all| all.insert("eras/latest".into(), "damaged".into()));
        let before = place.reads();
        assert_eq!(record(&archive, 0).eras(), era.era());
        assert!(place.reads() - before < 10);
    }
}

#[test]
fn a_place_gets_a_certificate_only_after_all_that_it_certifies() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let (both, mut line) = (Archive::new(vec![places[0].clone(), places[1].clone()]), Line::new(Shape::default()));
    let eras = [(); 7].map(|()| line.add(&both.among(&[0], 1)));
    eras.iter().for_each(|era| _ = publish(&both, 0, era, 9).unwrap());
    assert!(publish(&both.among(&[1], 1), 0, &eras[6], 3).is_err() && places[1].objects().is_empty());
    for reached in [3, 6, 7] {
        assert_eq!([publish(&both, 1, &eras[6], 3).unwrap(), record(&both, 1).eras()], [reached; 2]);
        assert!(eras[..reached as usize].iter().all(|era| both.faults(era).next().is_none()));
    }
}

#[test]
fn places_that_take_calls_at_once_get_the_same_eras_certificates_and_photos() {
    let photos = Vec::from_iter((0..9).map(|byte| bytes::Bytes::from(vec![byte; 9])));
    let ids = Vec::from_iter(photos.iter().map(|photo| PhotoId(Domain::Photo.hash(photo))));
    let fill = |is_at_once: bool| {
        let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
        places.iter().filter(|_| is_at_once).for_each(|place| place.take_calls_at_once());
        let archive = Archive::new(vec![places[0].clone(), places[1].clone()]);
        (0..2).for_each(|index| _ = archive.place_id(index, root().fleet(), Some(Hash([index as u8; 32]))).unwrap());
        let mut line =
            Line::new(Shape { node_bytes: 100, page_bytes: 100, volume_block_bytes: 100, object_bytes: 100 });
        for _ in 0..20 {
            let era = line.add(&archive);
            assert_eq!(write_again(&archive, &era, &volume(&archive, &era)).unwrap().id(), era.id());
            (0..2).for_each(|index| assert_eq!(publish(&archive, index, &era, 9).unwrap(), era.era()));
        }
        let source = |id| ids.iter().position(|it| *it == id).map(|at| photos[at].clone());
        assert_eq!(archive.secure_photos((root().fleet(), 2), &ids, source).secured, ids);
        let records = [0, 1].map(|index| record(&archive, index).certificates);
        places[1].set_full(true);
        let mut era = EraWriter::new(&archive, root().fleet(), line.manifest.as_ref(), line.shape, line.format);
        let pack = line.tablet.seal([]);
        assert!(era.push(&pack, 0).and_then(|()| era.finish(Standing::default())).is_err());
        (places[1].objects(), records)
    };
    assert!(fill(true) == fill(false));
}

#[test]
fn a_signer_reads_its_era_again_for_the_certificate_only_where_its_write_failed() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let (both, mut line) = (Archive::new(vec![places[0].clone(), places[1].clone()]), Line::new(Shape::default()));
    places[1].set_faults(&[Fault::Flip], 1.0);
    let era = line.add(&both.among(&[0, 1], 1));
    places[1].set_faults(&[], 0.0);
    assert_eq!(both.faults(&era).count(), era.objects().count());
    (0..2).for_each(|index| _ = publish(&both, index, &era, 9).unwrap());
    assert_eq!(both.faults(&era).count(), 0);

    let (era, stranger) = (line.add(&both), Archive::new(vec![places[1].clone()]));
    let trips = [(&both, 0), (&stranger, 1)].map(|(archive, index)| {
        let before = places[index].round_trips();
        publish(archive, 0, &era, 9).unwrap();
        places[index].round_trips() - before
    });
    assert_eq!(trips[1] - trips[0], era.objects().count() as u64 - 1, "one look at all the sizes is enough");
}

#[test]
fn a_place_that_is_put_back_after_its_survey_gets_no_certificate() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let (both, mut line) = (Archive::new(vec![places[0].clone(), places[1].clone()]), Line::new(Shape::default()));
    publish(&both, 0, &line.add(&both), 9).unwrap();
    let backup = places[0].objects();
    publish(&both, 0, &line.add(&both), 9).unwrap();
    let (era, surveyed) = (line.add(&both), record(&both, 0));
    places[0].edit(|all| *all = backup);
    assert!(both.publish((&certificate(&era), &both.line(&era)), &[(0, &surveyed)], 9)[0].is_err());
    assert_eq!(record(&both, 0).eras(), 1);
}

#[test]
fn the_tip_of_each_rival_line_is_found_in_whatever_order_their_eras_are_published() {
    for seed in 0..100 {
        let (archive, mut rng) = (Archive::new(vec![Arc::new(MemoryPlace::new(1))]), fastrand::Rng::with_seed(seed));
        let shared = Line::new(Shape::default()).add(&archive);
        let side = |seed| Line {
            tablet: Author::new(Role::Tablet, seed),
            manifest: Some(shared.clone()),
            ..Line::new(Shape::default())
        };
        let (mut lines, mut tips) = ([2, 3, 4].map(side), [None; 3]);
        for _ in 0..10 {
            let side = rng.usize(..3);
            let era = (0..rng.u8(1..3)).map(|_| lines[side].add(&archive)).last().unwrap();
            publish(&archive, 0, &era, u32::MAX).unwrap();
            tips[side] = Some(EraId::from(&era));
            let record = record(&archive, 0);
            assert!(tips.iter().flatten().all(|tip| record.tips().any(|it| it.era == *tip)), "{seed}");
            assert!(record.announced == tips.into_iter().flatten().max() && record.certificates.len() <= 4);
        }
    }
}

#[test]
fn an_object_whose_name_was_never_synced_is_no_copy() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let both = Archive::new(vec![places[0].clone(), places[1].clone()]);
    places[1].fail_syncs(true);
    let era = Line::new(Shape::default()).add(&both.among(&[0, 1], 1));
    assert!(both.faults(&era).next().is_none() && both.secure(&era, Depth::Bytes).is_err());
    places[1].fail_syncs(false);
    both.secure(&era, Depth::Bytes).unwrap();
    places[1].cut_power();
    assert!(both.faults(&era).next().is_none());
}

#[test]
fn bad_copies_that_a_read_or_a_spot_check_meets_are_mended_or_stay_counted() {
    let places = [1, 2].map(|seed| Arc::new(MemoryPlace::new(seed)));
    let both = Archive::new(vec![places[0].clone(), places[1].clone()]);
    let (manifest, whole) = (Line::new(Shape::default()).add(&both), places[0].objects());
    places[0].set_faults(&[Fault::Failure], 1.0);
    both.spot_check(&manifest, 0);
    assert_eq!(both.bad_copies(), 0);
    places[0].set_faults(&[], 0.0);
    places[1].edit(|all| all.clear());
    lane(&both, &manifest, "busy").unwrap();
    assert!(both.bad_copies() == 1 && both.mend_noted().len() == 1);
    (0..whole.len() as u64).for_each(|choice| both.spot_check(&manifest, choice));
    (0..2).for_each(|_| drop(both.mend_noted()));
    assert!(places[1].objects() == whole && (both.bad_copies(), both.mended_copies()) == (0, whole.len() as u64));

    places.iter().for_each(|place| place.edit(|all| all.clear()));
    both.spot_check(&manifest, 0);
    let before = places[0].reads();
    assert!((0..1_000).all(|_| both.mend_noted().is_empty()) && both.bad_copies() == 2);
    assert!(places[0].reads() - before < 50);
}

/// What is archived must read for ever, and every later build must be able to check an era. So a change that fails this needs a
/// new kind of block, or a new format of manifest. For a new format, `TWINLAW_WRITE_EXPECTED` adds the era to the sample from
/// `sample.cbor`, which has its shape, standing and packs. No released manifest ever leaves the sample.
#[test]
fn the_sample_era_reads_and_is_written_again_to_the_byte() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sample");
    let (sample, given) = (Archive::new(vec![Arc::new(Folder::new(&path))]), include_bytes!("sample.cbor"));
    let ((shape, standing), packs): ((Shape, Standing), Vec<bytes::Bytes>) = cbor::Codec::from_cbor(given).unwrap();
    let packs = Vec::from_iter(packs.into_iter().map(|bytes| Pack::parse(bytes, root().fleet()).unwrap()));
    let write = |archive: &Archive| {
        // With such pages, its patches are left in the volume.
        let mut era = EraWriter::new(archive, root().fleet(), None, Shape { page_bytes: 600, ..shape }, Format::Third);
        packs.iter().for_each(|pack| era.push(pack, 0).unwrap());
        era.finish(standing.clone()).unwrap().id()
    };
    if std::env::var_os("TWINLAW_WRITE_EXPECTED").is_some() {
        std::fs::write(path.join("manifest-of-format-3"), format!("{}\n", write(&sample))).unwrap();
        panic!("the sample has been written again");
    }
    (1..=3).for_each(|format| check_sample(&path, &format!("manifest-of-format-{format}"), &packs));
}

fn check_sample(path: &Path, name: &str, packs: &[Pack]) {
    let sample = Archive::new(vec![Arc::new(ReadOnly(Arc::new(Folder::new(path))))]);
    let id = std::fs::read_to_string(path.join(name)).unwrap().trim_end().parse().unwrap();
    let manifest = sample.manifest(id).unwrap();
    assert!(volume(&sample, &manifest).iter().map(Pack::bytes).eq(packs.iter().map(Pack::bytes)));
    let runs = Vec::from_iter(packs.iter().flat_map(|pack| pack.items().unwrap()).filter_map(Item::into_run));
    assert_eq!(runs.len(), 6);
    for part in runs.iter().map(Run::part) {
        let ends = Vec::from_iter(runs.iter().filter(|run| run.part() == part).map(Run::last));
        assert_eq!(lane(&sample, &manifest, part).unwrap(), ends);
    }
    assert_eq!(write_again(&sample, &manifest, packs).unwrap().id(), id);
}

fn parts_by_heat(archive: &Archive, manifest: &Manifest, heat: &str) -> Vec<String> {
    let (blocks, eras) = reader(manifest);
    Vec::from_iter(blocks.warm(archive, || eras.parts(&field_terms(("heat", heat)), "", 0, 100)).unwrap())
}

#[test]
fn a_search_by_a_field_takes_every_part_of_an_earlier_releases_eras_also_once_they_are_merged() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sample");
    let copy = tempfile::tempdir().unwrap();
    assert!(std::process::Command::new("cp").arg("-rT").args([&path, copy.path()]).status().unwrap().success());
    let archive = Archive::new(vec![Arc::new(Folder::new(copy.path()))]);
    let id = std::fs::read_to_string(path.join("manifest-of-format-1")).unwrap().trim_end().parse().unwrap();
    let old = archive.manifest(id).unwrap();
    let runs = volume(&archive, &old).into_iter().flat_map(|pack| pack.items().unwrap()).filter_map(Item::into_run);
    let parts = Vec::from_iter(std::collections::BTreeSet::from_iter(runs.map(|run| run.part().to_owned())));
    assert_eq!(parts_by_heat(&archive, &old, "H-9"), parts);
    let mut line = Line { manifest: Some(old), ..Line::new(Shape::default()) };
    (0..10).for_each(|_| assert_eq!(parts_by_heat(&archive, &line.add(&archive), "H-9"), parts));
    assert!(line.manifest.unwrap().directories() < 11);
}

#[test]
fn a_part_is_found_by_the_line_of_a_plan_in_an_earlier_era_and_by_any_field_if_that_is_lost() {
    let (place, mut plant) = (Arc::new(MemoryPlace::new(1)), Author::new(Role::Plant, 1));
    let fields = entry::Fields::new([("Heat", "h-9")]).unwrap();
    let plan = entry::Plan::new(vec![entry::Characteristic { name: "C1".into(), fields, ..<_>::default() }]).unwrap();
    let archive = Archive::new(vec![place.clone()]);
    let mut add = |previous: Option<&Manifest>, part: &str| {
        let bytes = previous.is_none().then(|| Item::Plan(cbor::Codec::to_cbor(&plan).into()));
        let run = Item::Run(plant.order(part, part, &[], Some(plan.id()), Vec::new()));
        let mut era = EraWriter::new(&archive, root().fleet(), previous, Shape::default(), Format::Third);
        era.push(&plant.seal_items(bytes.into_iter().chain([run]), false), 0).unwrap();
        era.finish(Standing::default()).unwrap()
    };
    let first = add(None, "A");
    let second = add(Some(&first), "B");
    let all = place.objects();
    place.edit(|all| all.clear());
    let third = add(Some(&second), "C");
    place.edit(|left| left.extend(all));
    assert_eq!(parts_by_heat(&archive, &third, "H-9"), ["A", "B", "C"]);
    assert_eq!(parts_by_heat(&archive, &third, "H-10"), ["C"]);
    for manifest in [second, third] {
        assert_eq!(write_again(&archive, &manifest, &volume(&archive, &manifest)).unwrap().id(), manifest.id());
    }
}

#[test]
fn the_search_for_stray_eras_fetches_no_object_but_a_manifest() {
    let ((shape, standing), packs): ((Shape, Standing), Vec<bytes::Bytes>) =
        cbor::Codec::from_cbor(include_bytes!("sample.cbor")).unwrap();
    let (place, fleet) = (Arc::new(MemoryPlace::new(0)), root().fleet());
    let archive = Archive::new(vec![place.clone()]);
    // With such small objects, each kind of block begins one.
    let shape = Shape { page_bytes: 600, object_bytes: 1, ..shape };
    let mut era = EraWriter::new(&archive, fleet, None, shape, Format::Third);
    packs.into_iter().for_each(|bytes| era.push(&Pack::parse(bytes, fleet).unwrap(), 0).unwrap());
    let (era, objects) = (era.finish(standing).unwrap(), place.objects());
    assert!(objects.values().any(|bytes| b"psh".contains(&bytes[0])));
    let before = place.reads();
    assert_eq!(archive.stray_tips(fleet, &[], |_, _| ()).unwrap(), [EraId::from(&era)]);
    // A listing of each folder, a byte of each object, and the manifest.
    assert_eq!(place.reads() - before, 256 + objects.len() as u64 + 1);
}
