use super::*;
use crate::Roles;
use std::os::unix::fs::PermissionsExt;
use twinlaw_history::{Decree, Role, SealNumber, SecretKey};

fn key(byte: u8) -> SecretKey {
    SecretKey::from_seed([byte; 32])
}

fn founded() -> (tempfile::TempDir, FleetFolder) {
    let scratch = tempfile::tempdir().unwrap();
    let fleet = FleetFolder::create(&scratch.path().join("fleet"), key(0)).unwrap();
    (scratch, fleet)
}

#[test]
fn given_keys_give_the_same_enrolment() {
    let enrolled = || {
        let (scratch, fleet) = founded();
        let data = fleet.enrol_node(&scratch.path().join("a/b"), key(1), "lyon", Role::Plant).unwrap();
        DataFolder::open(data.path()).unwrap().identity().unwrap().enrolment().clone()
    };
    assert_eq!(enrolled(), enrolled());
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let (scratch, fleet) = founded();
    let path = scratch.path().join("data");
    let token = fleet.enrol_node(&path, key(1), "lyon", Role::Plant).unwrap().api_token().unwrap();
    for secret in ["fleet/key", "data/key", "data/api-token"] {
        assert_eq!(scratch.path().join(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(matches!(fleet.enrol_node(&path, key(2), "graz", Role::Plant), Err(FolderError::Exists(_))));
    assert!(matches!(FleetFolder::create(&path, key(2)), Err(FolderError::Exists(_))));
    assert_eq!(fleet.enrolled("graz").unwrap(), []);
    assert_eq!(DataFolder::open(&path).unwrap().api_token().unwrap(), token);
}

#[test]
fn one_kind_of_folder_does_not_open_as_the_other() {
    let (scratch, fleet) = founded();
    let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "lyon", Role::Plant).unwrap();
    assert!(matches!(FleetFolder::open(data.path()), Err(FolderError::NotAFleet(_))));
    assert!(matches!(DataFolder::open(&scratch.path().join("fleet")), Err(FolderError::NotEnrolled(_))));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let (scratch, fleet) = founded();
    let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "lyon", Role::Plant).unwrap();
    let lock = data.lock().unwrap();
    assert!(matches!(data.lock(), Err(FolderError::InUse(_))));
    drop(lock);
    assert!(data.lock().is_ok());
}

#[test]
fn a_start_waits_for_the_lock_of_a_process_that_is_ending() {
    let (scratch, fleet) = founded();
    let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "lyon", Role::Plant).unwrap();
    let lock = data.lock().unwrap();
    std::thread::scope(|scope| {
        let next = scope.spawn(|| data.lock());
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(lock);
        assert!(next.join().unwrap().is_ok());
    });
}

#[test]
fn a_plants_folder_vouches_after_a_restart_or_a_move_and_a_copy_of_it_does_not() {
    let (scratch, fleet) = founded();
    let [data, moved, copy] = ["data", "moved", "copy"].map(|name| scratch.path().join(name));
    let open = |path| DataFolder::open(path).unwrap().open_replica().unwrap();
    fleet.enrol_node(&data, key(1), "lyon", Role::Plant).unwrap();
    open(&data).set_note(twinlaw_exchange::STANDING_NOTE, Some(b"kept")).unwrap();
    std::fs::rename(&data, &moved).unwrap();
    // A file system's clock moves in steps.
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert!(std::process::Command::new("cp").arg("-pR").args([&moved, &copy]).status().unwrap().success());
    let has_standing = |path| open(path).note(twinlaw_exchange::STANDING_NOTE).is_some();
    let has_births = copy.metadata().unwrap().created().is_ok();
    assert_eq!((has_standing(&moved), has_standing(&copy)), (true, !has_births));
}

/// A plant that has been ready, and whether its next start still takes its disk for its own.
fn established_plant(data: &std::path::Path, fleet: &FleetFolder) -> impl Fn() -> bool + use<> {
    let folder = fleet.enrol_node(data, key(1), "lyon", Role::Plant).unwrap();
    folder.open_replica().unwrap().set_note(twinlaw_exchange::STANDING_NOTE, Some(b"kept")).unwrap();
    move || folder.open_replica().unwrap().note(twinlaw_exchange::STANDING_NOTE).is_some()
}

#[test]
fn neither_a_clock_that_was_set_back_nor_a_removed_lock_makes_a_plant_a_copy() {
    let (scratch, fleet) = founded();
    let store = scratch.path().join("data/store");
    let has_standing = established_plant(store.parent().unwrap(), &fleet);
    for file in super::files::list_folder(&store).unwrap() {
        let earlier = std::time::SystemTime::now() - std::time::Duration::from_secs(3_600);
        std::fs::File::open(file).unwrap().set_modified(earlier).unwrap();
    }
    assert!(has_standing());
    std::fs::remove_file(store.join(twinlaw_store::LOCK_FILE)).unwrap();
    assert!(has_standing() && has_standing());
}

#[test]
fn a_plant_notices_a_copy_from_while_it_ran_though_only_the_changed_files_are_put_back() {
    use std::os::unix::fs::MetadataExt;
    let (scratch, fleet) = founded();
    let [data, copy, draft] = ["data", "copy", "draft"].map(|name| scratch.path().join(name));
    let cp =
        |from, to| assert!(std::process::Command::new("cp").arg("-pR").args([from, to]).status().unwrap().success());
    let has_standing = established_plant(&data, &fleet);
    let replica = DataFolder::open(&data).unwrap().open_replica().unwrap();
    cp(data.join("store"), copy.clone());
    std::thread::sleep(std::time::Duration::from_millis(1_100));
    replica.set_note("later", Some(b"")).unwrap();
    drop(replica);
    // As `rsync -a` does.
    for file in super::files::list_folder(&copy).unwrap() {
        let live = data.join("store").join(file.file_name().unwrap());
        let looks = |path: &std::path::Path| path.metadata().ok().map(|it| (it.len(), it.mtime()));
        if looks(&file) != looks(&live) {
            cp(file, draft.clone());
            std::fs::rename(&draft, live).unwrap();
        }
    }
    assert_eq!(has_standing(), copy.metadata().unwrap().created().is_err());
}

#[test]
fn a_tablets_backup_stays_a_later_generation_than_its_folder_though_that_is_moved_by_copying() {
    let (scratch, fleet) = founded();
    let mut path = scratch.path().join("data");
    let open = |path: &std::path::PathBuf| DataFolder::open(path).unwrap().open_replica().unwrap();
    let backup = fleet.enrol_node(&path, key(1), "bay", Role::Tablet).map(|_| scratch.path().join("backup")).unwrap();
    let copy = |from: &std::path::PathBuf, to: &std::path::PathBuf| {
        // A file system's clock moves in steps.
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert!(std::process::Command::new("cp").arg("-pR").args([from, to]).status().unwrap().success());
    };
    copy(&path, &backup);
    std::fs::create_dir_all(backup.join("store")).unwrap();
    open(&path).backup(std::sync::Arc::new(twinlaw_store::RealDisk::open(&backup.join("store")).unwrap())).unwrap();
    let has_births = path.metadata().unwrap().created().is_ok();
    for moves in 1..=3 {
        let next = scratch.path().join(format!("disk-{moves}"));
        copy(&path, &next);
        path = next;
        assert_eq!(open(&path).generation(), if has_births { moves } else { 0 });
    }
    assert!(open(&backup).generation() > open(&path).generation());
}

#[test]
fn only_a_plants_first_store_in_the_folder_that_it_was_enrolled_in_is_new() {
    use twinlaw_exchange::Provenance::{Copied, Lost, New};
    let (scratch, fleet) = founded();
    let [data, copy, replacement] = ["data", "copy", "replacement"].map(|name| scratch.path().join(name));
    let provenance = |path: &std::path::PathBuf| DataFolder::open(path).unwrap().open_replica().unwrap().provenance();
    fleet.enrol_node(&data, key(1), "lyon", Role::Plant).unwrap();
    assert!(std::process::Command::new("cp").arg("-pR").args([&data, &copy]).status().unwrap().success());
    fleet.enrol_node(&replacement, key(2), "lyon", Role::Plant).unwrap();
    for _ in 0..2 {
        assert_eq!([&data, &copy, &replacement].map(provenance), [New, Copied, Lost]);
    }
    std::fs::remove_dir_all(data.join("store")).unwrap();
    assert_eq!([&data, &data].map(provenance), [Lost, Lost]);
}

#[test]
fn a_name_may_be_anything_and_may_be_enrolled_again() {
    let (_scratch, fleet) = founded();
    for byte in [1, 2, 2] {
        fleet.enrol(key(byte).public(), "../bay 4", Role::Tablet).unwrap();
    }
    assert_eq!(fleet.enrolled("../bay 4").unwrap().len(), 2);
    assert!(matches!(fleet.enrol(key(3).public(), "", Role::Tablet), Err(FolderError::Name)));
}

#[test]
fn a_device_takes_only_the_enrolment_of_its_own_key() {
    let (scratch, fleet) = founded();
    let path = scratch.path().join("data");
    DataFolder::begin(&path, &key(1)).unwrap();
    assert!(DataFolder::open(&path).is_err());
    assert!(DataFolder::finish(&path, &fleet.enrolment_file(key(2).public(), "t", Role::Tablet).unwrap()).is_err());
    let own = fleet.enrol(DataFolder::awaited_key(&path).unwrap().unwrap(), "t", Role::Tablet).unwrap();
    assert_eq!(
        DataFolder::finish(&path, &EnrolmentFile::first(own.clone())).unwrap().identity().unwrap().id(),
        own.id()
    );
}

#[test]
fn a_successor_knows_the_past_and_starts_a_chain_of_its_own() {
    let (scratch, fleet) = founded();
    let lost = fleet.enrol(key(1).public(), "t", Role::Tablet).unwrap();
    for schema in [2, 2, 3] {
        fleet.decree(Decree::Schema(schema)).unwrap();
    }
    fleet.create_successor(&scratch.path().join("next"), key(9)).unwrap();
    let next = FleetFolder::open(&scratch.path().join("next")).unwrap();
    next.decree(Decree::Revoke { writer: lost.id(), last: None }).unwrap();
    let numbers: Vec<_> = next.chain().unwrap().iter().map(|pack| pack.seal().unwrap().number).collect();
    assert_eq!(numbers, [1, 2, 3, 1].map(SealNumber));
    assert_eq!(next.enrolled("t").unwrap(), [lost]);
    next.enrol(key(2).public(), "t", Role::Tablet).unwrap().check(fleet.id()).unwrap();
}

#[test]
fn a_node_starts_though_the_sector_of_its_key_enrolment_or_token_is_lost() {
    for name in ["key", "enrolment", "api-token"] {
        let (scratch, fleet) = founded();
        let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "bay-1", Role::Tablet).unwrap();
        let (file, token) = (data.path().join(name), data.api_token().unwrap());
        let (sound, replica) = (std::fs::read(&file).unwrap(), data.open_replica().unwrap());
        assert_eq!(data.path().join("spare").join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
        std::fs::write(&file, vec![0; sound.len()]).unwrap();
        let backup = data.back_up(&replica, &scratch.path().join("backup"), &|_, _, _| {});
        let refusal = (name != "api-token").then_some(Code::Damaged);
        assert_eq!(backup.err().map(|error| error.kind()), refusal, "a restore needs all but the token");
        drop(replica);

        let data = DataFolder::open(data.path()).unwrap();
        assert_eq!(data.api_token().unwrap(), token);
        data.open_replica().unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), sound);
        std::fs::remove_file(&file).unwrap();
        assert!(data.identity().and(data.api_token()).is_err(), "a file that was removed stays so");
    }
}

#[test]
fn no_successor_is_made_that_could_enrol_nobody() {
    let (scratch, mut fleet) = founded();
    for turn in 1..=14 {
        fleet = fleet.create_successor(&scratch.path().join(format!("root-{turn}")), key(100 + turn)).unwrap();
    }
    let refused = fleet.create_successor(&scratch.path().join("last"), key(9)).unwrap_err();
    assert!(refused.to_string().contains("keep its key") && !scratch.path().join("last").exists(), "{refused}");
    fleet.enrol(key(2).public(), "t", Role::Tablet).unwrap().check(fleet.id()).unwrap();
}

/// Backs up a tablet whose API has this key.
fn to_back_up(api_key: &[u8]) -> (tempfile::TempDir, crate::Result<Manifest>) {
    let (scratch, fleet) = founded();
    let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "ana", Role::Tablet).unwrap();
    std::fs::write(data.path().join("api-key.pem"), api_key).unwrap();
    let manifest = data.back_up(&data.open_replica().unwrap(), &scratch.path().join("backup"), &|_, _, _| {});
    (scratch, manifest)
}

#[test]
fn a_backup_refuses_an_api_key_that_the_disk_has_lost() {
    assert!(to_back_up(&[0; 241]).1.unwrap_err().to_string().contains("api-key.pem"));
}

#[test]
fn a_tablet_that_is_restored_from_an_earlier_releases_backup_is_a_later_generation_too() {
    let (scratch, manifest) = to_back_up(b"key");
    let (backup, mut manifest) = (scratch.path().join("backup"), manifest.unwrap());
    let restored = |name: &str| {
        let path = scratch.path().join(name);
        DataFolder::restore(&backup, &path, &|_, _, _| {}).unwrap();
        DataFolder::open(&path).unwrap().open_replica().unwrap().generation()
    };
    // A start adds one if it sees that the folder is a copy.
    assert!(matches!(restored("new"), 64 | 65));
    // An earlier release noted none.
    manifest.files.retain(|name, _| !name.ends_with("manifest") && !name.ends_with("log.format.3"));
    std::fs::write(backup.join(Manifest::FILE), serde_json::to_vec(&manifest).unwrap()).unwrap();
    assert_eq!(restored("old"), 64);
}

#[test]
fn a_restore_that_was_killed_among_its_last_moves_can_be_repeated_and_takes_no_other_key() {
    let (scratch, _) = to_back_up(b"key");
    let names = ["api-key.pem", "api-token", "key", "store", "enrolment"];
    for (moved, has_other_key) in (0..names.len()).map(|moved| (moved, false)).chain([(3, true)]) {
        let path = scratch.path().join(format!("{moved}-{has_other_key}"));
        let restore = || DataFolder::restore(&scratch.path().join("backup"), &path, &|_, _, _| {});
        restore().unwrap();
        let draft = files::checked_draft_in(&path);
        std::fs::create_dir(&draft).unwrap();
        names[moved..].iter().for_each(|name| std::fs::rename(path.join(name), draft.join(name)).unwrap());
        has_other_key.then(|| std::fs::write(path.join("key"), "another").unwrap());
        assert_eq!((restore().is_err(), draft.exists()), (has_other_key, has_other_key));
        assert!(has_other_key || DataFolder::open(&path).unwrap().open_replica().is_ok());
    }
}

#[test]
fn a_folder_that_could_not_be_finished_can_be_made_again() {
    let (scratch, fleet) = founded();
    let (data, successor) = (scratch.path().join("data"), scratch.path().join("next"));
    let (no_folder, no_file) = (scratch.path().join("fleet/enrolments"), scratch.path().join("fleet/chain/0"));
    std::fs::write(&no_folder, "").unwrap();
    assert!(fleet.enrol_node(&data, key(1), "lyon", Role::Plant).is_err());
    std::fs::remove_file(no_folder).unwrap();
    fleet.enrol_node(&data, key(2), "lyon", Role::Plant).unwrap();
    assert!(fleet.is_first("lyon").unwrap());
    std::fs::create_dir_all(&no_file).unwrap();
    assert!(fleet.create_successor(&successor, key(3)).is_err());
    std::fs::remove_dir(no_file).unwrap();
    fleet.create_successor(&successor, key(4)).unwrap();
}

#[test]
fn a_folder_that_was_begun_no_further_than_its_key_gets_a_token() {
    let (scratch, fleet) = founded();
    let data = scratch.path().join("data");
    files::write_hex(&data.join(files::KEY), &key(1).seed()).unwrap();
    let enrolment = fleet.enrol(DataFolder::awaited_key(&data).unwrap().unwrap(), "lyon", Role::Plant).unwrap();
    assert_eq!(DataFolder::finish(&data, &EnrolmentFile::first(enrolment)).unwrap().api_token().unwrap().len(), 64);
}

#[test]
fn a_repeat_changes_no_reading_whatever_wipes_and_restores_came_before_it() {
    let (scratch, fleet) = founded();
    let at = |name: &str| scratch.path().join(name);
    let data = fleet.enrol_node(&at("data"), key(1), "bay", Role::Tablet).unwrap();
    let plant = fleet.enrol_node(&at("plant"), key(2), "lyon", Role::Plant).unwrap().open_replica().unwrap();
    plant.set_ready(true);
    let shown = |tablet: crate::Replica| {
        let mut file = Vec::new();
        crate::write_suffix(&std::sync::Arc::new(tablet), &crate::Contents::Everything, &mut file).unwrap();
        let suffix = plant.store().verify(twinlaw_store::Spool::from(file), twinlaw_store::Source::Peer).unwrap();
        plant.admit(&[suffix.into()]).unwrap();
        let reading: serde_json::Value =
            serde_json::from_slice(&plant.reading("A", &crate::At::Latest).unwrap()).unwrap();
        (reading["tags"].to_string(), reading["measurements"]["C"]["value"].to_string())
    };
    let measure = |value| {
        format!(r#"{{"kind":"measure","part":"A","characteristic":"C","value":"{value}","at":"1970-01-01T00:00:00Z"}}"#)
    };
    let tag = |kind| format!(r#"{{"kind":"{kind}","part":"A","tag":"t"}}"#);
    let (tablet, call) = (data.open_replica().unwrap(), [tag("untag"), measure(2)].join("\n"));
    tablet.make_later_than_its_folder().unwrap();
    tablet.as_tablet().record([tag("tag"), tag("tag"), measure(1)].join("\n").as_bytes(), None, 1).unwrap();
    tablet.as_tablet().record(call.as_bytes(), Some("key"), 2).unwrap();
    let first = shown(tablet);
    assert_eq!(first, ("[]".to_owned(), r#""2""#.to_owned()));
    for (now_ms, is_restored) in [(3, false), (4, true)] {
        std::fs::remove_dir_all(data.store_path()).unwrap();
        let tablet = data.open_replica().unwrap();
        is_restored.then(|| tablet.raise_generation(63).unwrap());
        tablet.as_tablet().record(call.as_bytes(), Some("key"), now_ms).unwrap();
        assert_eq!(shown(tablet), first);
    }
}

#[test]
fn a_tablet_that_has_lost_its_store_gives_no_empty_backup() {
    let (scratch, fleet) = founded();
    let data = fleet.enrol_node(&scratch.path().join("data"), key(1), "bay", Role::Tablet).unwrap();
    let backs_up = |name: &str| data.back_up_stopped(&scratch.path().join(name), &|_, _, _| {}).is_ok();
    drop(data.open_replica().unwrap());
    assert!(backs_up("unused"));
    std::fs::remove_dir_all(data.store_path()).unwrap();
    assert!(!backs_up("wiped"));
    drop(data.open_replica().unwrap());
    assert!(!backs_up("started"));
    data.open_replica().unwrap().as_tablet().record(br#"{"kind":"tag","part":"A","tag":"t"}"#, None, 0).unwrap();
    assert!(backs_up("used"));
    std::fs::remove_dir_all(data.store_path()).unwrap();
    // The first two releases kept no spare files.
    std::fs::remove_dir_all(scratch.path().join("data/spare")).unwrap();
    assert!(!backs_up("wiped under an early release"));
}

#[test]
fn each_part_is_stale_in_a_copy_of_a_tablets_folder() {
    let (scratch, fleet) = founded();
    let (path, copy) = (scratch.path().join("data"), scratch.path().join("copy"));
    fleet.enrol_node(&path, key(1), "bay", Role::Tablet).unwrap();
    let open = |path: &std::path::Path| DataFolder::open(path).unwrap().open_replica().unwrap();
    let tablet = open(&path);
    tablet.as_tablet().set_work_list(crate::WorkList::Parts(["A".to_owned()].into())).unwrap();
    tablet.as_tablet().on_served_by_plant(&tablet.work_list());
    tablet.as_tablet().set_work_list(crate::WorkList::Parts(["A", "B"].map(str::to_owned).into())).unwrap();
    drop(tablet);
    // A file system's clock moves in steps.
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert!(std::process::Command::new("cp").arg("-pR").args([&path, &copy]).status().unwrap().success());
    let is_stale = |tablet: crate::Replica| tablet.as_tablet().served().is_stale(&tablet.work_list(), "A");
    assert_eq!([is_stale(open(&path)), is_stale(open(&copy))], [false, true]);
}

#[test]
fn an_empty_tablet_has_forgotten_its_loads_only_if_it_has_run_before() {
    let (scratch, fleet) = founded();
    let path = scratch.path().join("data");
    fleet.enrol_node(&path, key(1), "bay", Role::Tablet).unwrap();
    // Earlier releases left no such file at a tablet.
    std::fs::remove_file(path.join("first-start")).unwrap();
    let has_forgotten =
        || DataFolder::open(&path).unwrap().open_replica().unwrap().as_tablet().forgot_until().is_some();
    assert_eq!([has_forgotten(), has_forgotten()], [false; 2]);
    std::fs::remove_dir_all(path.join("store")).unwrap();
    assert_eq!([has_forgotten(), has_forgotten()], [true; 2]);
}

#[test]
fn a_plant_that_takes_a_tablets_name_has_lost_nothing() {
    let (scratch, fleet) = founded();
    fleet.enrol_node(&scratch.path().join("mistake"), key(1), "lyon", Role::Tablet).unwrap();
    let plant = fleet.enrol_node(&scratch.path().join("lyon"), key(2), "lyon", Role::Plant).unwrap();
    assert_eq!(plant.open_replica().unwrap().provenance(), crate::Provenance::New);
}

#[test]
fn a_node_of_a_new_fleet_stays_finalised_through_a_wipe_even_after_a_restore() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name);
    let fleet = FleetFolder::create(&path("fleet"), key(0)).unwrap();
    let data = fleet.enrol_node(&path("data"), key(1), "bay", Role::Tablet).unwrap();
    data.back_up(&data.open_replica().unwrap(), &path("backup"), &|_, _, _| {}).unwrap();
    DataFolder::restore(&path("backup"), &path("restored"), &|_, _, _| {}).unwrap();
    for data in [data, DataFolder::open(&path("restored")).unwrap()] {
        std::fs::remove_dir_all(data.store_path()).unwrap();
        assert_eq!(data.open_replica().unwrap().laws(), twinlaw_laws::Laws::NEWEST);
    }
}
