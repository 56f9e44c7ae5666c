//! Holds the published vectors. They are compiled in, so this runs on targets with no file system too.

use bytes::Bytes;
use include_dir::{Dir, include_dir};
use twinlaw_audit::{Dossier, Fault};
use twinlaw_history::FleetId;
use twinlaw_laws::Laws;

static VALID: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/valid");
static INVALID: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/invalid");
static VALID_2: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-2/valid");
static INVALID_2: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-2/invalid");
static VALID_3: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-3/valid");
static INVALID_3: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-3/invalid");
static VALID_4: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-4/valid");
static INVALID_4: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-4/invalid");
static VALID_6: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-6/valid");
static INVALID_6: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-6/invalid");
static OF_VERSION_1: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../vectors/laws-2/of-version-1");

fn names(folder: &'static Dir<'_>) -> Vec<&'static str> {
    folder.files().filter_map(|file| file.path().to_str()?.strip_suffix(".export")).collect()
}

/// A file that is absent stands for an empty one.
fn contents(folder: &'static Dir<'_>, name: &str, extension: &str) -> Bytes {
    folder.get_file(format!("{name}.{extension}")).map_or(&[][..], |file| file.contents()).into()
}

#[test]
fn each_valid_export_gives_its_published_bytes() {
    for (folder, other_readings, least) in [
        (&VALID, &OF_VERSION_1, 16),
        (&VALID_2, &VALID_2, 13),
        (&VALID_3, &VALID_3, 6),
        (&VALID_4, &VALID_4, 7),
        (&VALID_6, &VALID_6, 10),
    ] {
        assert!(names(folder).len() >= least);
        for name in names(folder) {
            let dossier =
                Dossier::open(contents(folder, name, "export"), None).unwrap_or_else(|why| panic!("{name}: {why}"));
            let view = dossier.as_exported();
            let unchecked: String = dossier.unchecked().iter().map(|it| format!("{}\n", it.receipt.id)).collect();
            assert_eq!(Bytes::from(view.reading()), contents(folder, name, "reading.json"), "{name}");
            assert_eq!(Bytes::from_iter(view.trail().flatten()), contents(folder, name, "trail.jsonl"), "{name}");
            assert_eq!(Bytes::from(unchecked), contents(folder, name, "unchecked.txt"), "{name}");
            for other in Laws::ALL.into_iter().filter(|laws| *laws != dossier.claim().laws) {
                let dossier = Dossier::open(contents(folder, name, "export"), None).unwrap().read_by(Some(other));
                let published = contents(other_readings, name, &format!("laws-{other}.json"));
                assert_eq!(Bytes::from(dossier.as_exported().reading()), published, "{name}");
            }
        }
    }
}

#[test]
fn a_replay_remarks_on_what_the_newest_laws_read_worse_and_on_a_piece() {
    let open = |name, laws| Dossier::open(contents(&VALID_2, name, "export"), None).unwrap().read_by(laws);
    let summary = |name, laws| open(name, laws).as_exported().summary();
    assert!(summary("bare-value-before-the-upgrade", None).contains("By laws 5, the part reads worse: escape."));
    assert!(
        summary("longer-cycle", Some(Laws::One)).contains("By laws 5, its component \"B\" reads worse: contested.")
    );
    assert!(!summary("released", Some(Laws::One)).contains("worse"));
    assert!(summary("grounds", None).contains("a piece of a lost shift or order, in 1 run"));
    for (name, said) in
        [("grounds", "Pieces of a lost"), ("voided-samples", "sample \"2\""), ("late-value", "nothing judges")]
    {
        assert!(open(name, None).as_exported().why().contains(said), "{name}");
    }
}

#[test]
fn each_invalid_export_is_refused_for_its_published_reason() {
    let unproven = |height: u32| {
        let run = format!("the run of part \"PN-48213/SN-0012345\" that ends at height {height}");
        format!("pack 1, item 0 ({run}): a run has no proof, and no proven run by its writer descends from it\n").into()
    };
    for (folder, least) in [(&INVALID, 50), (&INVALID_2, 5), (&INVALID_3, 4), (&INVALID_4, 4), (&INVALID_6, 17)] {
        assert!(names(folder).len() >= least);
        for name in names(folder) {
            let Err(fault) = Dossier::open(contents(folder, name, "export"), None) else { panic!("{name} passed") };
            let published = contents(folder, name, "fault.txt");
            let reason = match str::from_utf8(&published).unwrap() {
                // These have a number that was unknown when they were published. Their exporters did not sign it.
                said if said.starts_with("the export is of an unknown version") && !said.ends_with("to 6\n") => {
                    "the statement: the signature on the statement is not valid in this fleet\n".into()
                }
                "pack 1, item 0: unknown schema 3: this build reads only 1 and 2\n" => unproven(16),
                "pack 1, item 0: unknown schema 4: this build reads only 1 to 3\n" => unproven(11),
                "pack 1, item 0: unknown schema 5: this build reads only 1 to 4\n" => unproven(10),
                _ => published.clone(),
            };
            assert_eq!(Bytes::from(format!("{fault}\n")), reason, "{name}");
        }
    }
}

#[test]
fn the_order_in_which_twin_receipts_came_changes_no_reading() {
    let [first, second] = ["twin-receipts", "twin-receipts-swapped"].map(|name| contents(&VALID, name, "reading.json"));
    assert!(!first.is_empty() && first == second);
}

#[test]
fn only_the_named_fleet_is_trusted() {
    let file = contents(&VALID, "released", "export");
    let found = Dossier::open(file.clone(), None).unwrap().exporter().fleet();
    assert!(Dossier::open(file.clone(), Some(found)).is_ok());
    let expected = FleetId([7; 32]);
    assert_eq!(Dossier::open(file, Some(expected)).unwrap_err(), Fault::OtherFleet { found, expected });
}

#[test]
fn an_export_that_was_made_as_held_says_so_and_confirms_nothing() {
    for (name, is_as_held) in [("plain-hold", false), ("plain-hold-as-held", true)] {
        let dossier = Dossier::open(contents(&VALID_6, name, "export"), None).unwrap();
        assert_eq!(dossier.as_exported().summary().contains("was made as held"), is_as_held);
        assert_eq!(dossier.confirm(&[], 1).unwrap().is_confirmed, !is_as_held);
    }
}
