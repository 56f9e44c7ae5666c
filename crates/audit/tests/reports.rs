//! What a person is told of the published vectors, and what becomes of damaged copies of them.

use std::fs;
use std::path::PathBuf;
use twinlaw_audit::{Claim, Dossier, NotInExport, write_export};
use twinlaw_history::{Basis, Identity, Role, SecretKey};

fn path(within_crate: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(within_crate)
}

fn file(name: &str) -> Vec<u8> {
    fs::read(path(&format!("../../vectors/valid/{name}.export"))).unwrap()
}

fn open(name: &str) -> Dossier {
    Dossier::open(file(name).into(), None).unwrap()
}

/// Compares with `tests/expected/NAME.txt`. With `TWINLAW_WRITE_EXPECTED` set, it writes that file and fails.
fn assert_reads(name: &str, report: &str) {
    let path = path(&format!("tests/expected/{name}.txt"));
    let expected = fs::read_to_string(&path).unwrap_or_default();
    if std::env::var_os("TWINLAW_WRITE_EXPECTED").is_some() {
        fs::write(path, report).unwrap();
    }
    assert!(report == expected, "{name} now reads:\n{report}");
}

#[test]
fn each_status_is_explained_down_to_its_entries() {
    let names = ["escape", "voided", "contested", "scrapped", "revoked", "assembly", "awkward-text"];
    assert_reads("why", &names.map(|name| format!("=== {name}\n{}", open(name).as_exported().why())).join("\n"));
}

#[test]
fn a_release_is_told_by_its_own_laws_and_a_finding_by_the_limits_that_it_broke() {
    let why = |name: &str, laws| {
        let file = fs::read(path(&format!("../../vectors/{name}.export"))).unwrap();
        Dossier::open(file.into(), None).unwrap().read_by(laws).as_exported().why()
    };
    let upgraded = why("laws-2/valid/bare-value-after-the-upgrade", None);
    assert!(upgraded.contains("reads escape") && upgraded.contains("and read released by laws 1,"), "{upgraded}");
    for laws in twinlaw_laws::Laws::ALL {
        let report = why("laws-3/valid/revised-after-an-escape", Some(laws));
        assert!(report.contains("since replaced, asked for at least 12.690 at most 12.710 mm"), "{report}");
        assert!(!report.contains("13.000"), "{report}");
    }
}

#[test]
fn the_summary_says_what_the_file_cannot_show() {
    let names = ["escape-at-the-release", "revoked", "assembly-without-its-component"];
    assert_reads("summary", &names.map(|name| open(name).as_exported().summary()).join("\n"));
}

#[test]
fn two_bases_are_told_apart() {
    let dossier = open("escape-inside-a-run");
    let (early, latest) = (dossier.as_exported(), dossier.view(&dossier.claim().part, None).unwrap());
    assert_reads("difference", &latest.difference_from(&early));
    assert!(early.difference_from(&early).ends_with("The same patches and orders are under both.\n"));
}

#[test]
fn a_second_export_shows_the_failure_that_the_first_left_out() {
    let comparison = open("released").compare(&open("escape-at-the-release")).unwrap();
    assert_reads("comparison", &comparison.report);
    assert_eq!(comparison.left_out, [1, 0]);
    assert_eq!(open("escape").compare(&open("escape-inside-a-run")).unwrap().left_out, [0, 0]);
    assert!(open("assembly").compare(&open("escape")).is_err());
}

#[test]
fn a_whole_lane_that_is_left_out_counts() {
    let (lacking, whole) = (open("assembly-without-its-component"), open("assembly"));
    let comparison = lacking.compare(&whole).unwrap();
    let [left_out, 0] = comparison.left_out else { panic!("{}", comparison.report) };
    assert!(left_out > 0 && comparison.report.contains("is not in the first export"), "{}", comparison.report);
    assert_eq!(whole.compare(&lacking).unwrap().left_out, [0, left_out]);
}

#[test]
fn a_part_or_basis_that_the_file_lacks_is_named() {
    let (dossier, other) = (open("escape"), open("restored").claim().basis.clone());
    assert_eq!(dossier.view("SN-2", None).err(), Some(NotInExport::Part("SN-2".into())));
    assert_eq!(dossier.view(&dossier.claim().part, Some(&other)).err(), Some(NotInExport::Entry(other.positions()[0])));
}

#[test]
fn no_entry_puts_a_control_character_in_a_report() {
    let dossier = open("awkward-text");
    let (view, empty) = (dossier.as_exported(), dossier.view(&dossier.claim().part, Some(&Basis::default())).unwrap());
    let reports = [view.why(), view.summary(), view.difference_from(&empty)].concat();
    assert!(reports.contains("\\u{1b}[2J\\n"));
    assert!(reports.chars().all(|c| c == '\n' || !c.is_control()));
}

#[test]
fn a_flipped_bit_in_any_byte_and_a_cut_anywhere_are_refused() {
    let file = file("revoked");
    for at in 0..file.len() {
        let mut flipped = file.clone();
        flipped[at] ^= 1 << (at % 8);
        assert!(Dossier::open(flipped.into(), None).is_err(), "flipped at {at}");
        assert!(Dossier::open(file[..at].to_vec().into(), None).is_err(), "cut at {at}");
    }
}

#[test]
fn a_small_file_that_declares_too_much_is_refused_before_it_is_decompressed() {
    let root = Identity::found(SecretKey::from_seed([1; 32]));
    let plant = root.enrol_with_secret(SecretKey::from_seed([2; 32]), "plant", Role::Plant).unwrap();
    // An unsealed pack whose one stored byte claims to be 64 MiB.
    let head = [&[0x83, 1, 0xf6, 0x81, 0x84, 1, 0x1a, 4, 0, 0, 0, 1, 0x58, 32][..], &[0; 32]].concat();
    let pack = [&[0, 0, 0, 49, 0x18, 46][..], &head, &[0]].concat();
    let claim: Claim = open("escape").claim().clone();
    let fault = |packs| {
        let file = write_export(&plant, claim.clone(), &[], &pack.repeat(packs)).unwrap();
        Dossier::open(file.into(), None).unwrap_err().to_string()
    };
    assert!(fault(16).contains("cannot be decompressed"));
    assert_eq!(fault(17), "the size of the items in bytes is past an export's limit of 1073741824");
}
