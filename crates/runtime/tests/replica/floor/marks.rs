//! A released part that rests on a struck value is held, though its lane is dropped and the plant stops before it writes the hold.

use super::*;
use twinlaw_archive::Format;

fn long_names(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("P{number:0999}")))
}

/// A plant that owes each of these parts the hold for struck values.
fn owing(site: &Site, archive: &Archive, parts: &[String]) -> Node {
    let plant = archiving(site, archive);
    plant.begin_watching_struck_values();
    let sheet = String::from_iter(parts.iter().map(|part| format!("{part},C1,1.5\n")));
    let load = || {
        let (tablet, alone) = (site.tablet(), |_: &str| Err(std::io::ErrorKind::NotFound.into()));
        let bytes = format!("Serial,Char,Value\n{sheet}").into_bytes();
        let file = RawFile { name: "a.csv", bytes: &bytes, options: &Default::default(), beside: &alone };
        let ids = tablet.as_tablet().load_file(&file, &Load::default(), NOW_MS).unwrap().recorded.ids;
        plant.admit(&[offer(&tablet, &plant)]).unwrap();
        ids
    };
    for (part, id) in parts.iter().zip(load()) {
        let void = json!({"kind": "void", "part": part, "measurements": [id], "text": "bad setup"});
        site.accept(&plant, &[revise(part), release(part), void]);
    }
    load();
    plant
}

fn prepare_drop(plant: &Replica, archive: &Archive, format: Format) -> Manifest {
    let era = next_era_in(plant, archive, format);
    plant.fold_before_dropping(plant.store().snapshot().position(), &era).unwrap();
    era
}

fn tend(plant: &Replica) {
    while twinlaw_archive::without_waiting(|| plant.tend_catalogue()).unwrap() == Upkeep::More {}
}

fn assert_no_export_passes(plant: &Replica, archive: &Archive, parts: &[String], case: &str) {
    for part in parts {
        let request = ExportRequest {
            part: part.clone(),
            at: At::Latest,
            photos: false,
            as_held: false,
            known_at: None,
            now_ms: NOW_MS,
        };
        assert!(warm(plant, archive, || plant.export_unless_owed(&request, &|_| Ok(None))).is_err(), "{case}");
    }
}

/// No export passes before the hold, and the sweep then writes it.
fn assert_all_get_held(plant: &Replica, archive: &Archive, parts: &[String], case: &str) {
    assert_no_export_passes(plant, archive, parts, case);
    tend(plant);
    assert!(plant.has_marked_parts().unwrap(), "{case}");
    let mut sweep = Sweep::default();
    while sweep_once(plant, archive, &mut sweep) {}
    for part in parts {
        let reading = warm(plant, archive, || plant.reading(part, &At::Latest));
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&reading).unwrap()["status"], "escape", "{case}");
    }
}

#[test]
fn any_number_of_a_drops_marks_outlast_a_restart_and_are_in_a_backup() {
    // Their names take 80 kB and 540 kB. The second is too long for the manifest.
    for count in [80, 540] {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let parts = long_names(count);
        let plant = owing(&site, &archive, &parts);
        assert!(drop_all(&plant, &archive, &prepare_drop(&plant, &archive, Format::Third)));
        let backup = MemoryDisk::new(1);
        plant.backup(Arc::new(backup.clone())).unwrap();
        let restored = site.open(backup, plant.identity().clone(), plant.options.clone());
        assert_all_get_held(&site.restart(plant), &archive, &parts, &format!("{count} after a restart"));
        assert_all_get_held(&restored, &archive, &parts, &format!("{count} in a backup"));
    }
}

#[test]
fn the_catalogues_mark_outlasts_a_drop_that_comes_before_the_hold() {
    for format in [Format::Second, Format::Third] {
        for stage in ["folded", "marked", "taken"] {
            let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
            let parts = ["P".to_owned()];
            let plant = owing(&site, &archive, &parts);
            tend(&plant);
            assert!(stage == "folded" || plant.has_marked_parts().unwrap());
            // The sweep's order is not decided, as when another plant is to write it.
            assert!(stage != "taken" || Sweep::default().step(plant.as_plant()).unwrap().order.is_some());
            assert!(drop_all(&plant, &archive, &prepare_drop(&plant, &archive, format)));
            assert_all_get_held(&site.restart(plant), &archive, &parts, stage);
        }
    }
}

#[test]
fn marks_that_the_disk_refused_before_a_drop_are_noted_after_it() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    // These are too long for the room that the manifest has.
    let parts = long_names(20);
    let plant = owing(&site, &archive, &parts);
    let era = next_era(&plant, &archive);
    plant.disk.set_capacity(Some(0));
    plant.fold_before_dropping(plant.store().snapshot().position(), &era).unwrap();
    assert!(plant.note("struck-dropped").is_none());
    plant.disk.set_capacity(None);
    assert!(drop_all(&plant, &archive, &era));
    assert_all_get_held(&site.restart(plant), &archive, &parts, "full");
}

/// So it is after a leap, or a drop by the last release.
#[test]
fn a_part_that_was_dropped_with_no_mark_is_not_exported_ahead_of_its_hold() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let parts = ["P".to_owned()];
    let plant = owing(&site, &archive, &parts);
    assert!(drop_all(&plant, &archive, &next_era(&plant, &archive)));
    assert!(plant.note("struck-dropped").is_none());
    assert_no_export_passes(&site.restart(plant), &archive, &parts, "no mark");
}
