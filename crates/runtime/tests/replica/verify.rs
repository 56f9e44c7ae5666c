use crate::site::*;
use std::sync::Arc;
use twinlaw_history::entry::Entry;
use twinlaw_history::{Header, Item, Pack, Role, RunBuilder, seal_suffix};
use twinlaw_store::Source;

#[test]
fn a_sound_history_is_counted_and_progress_reaches_its_end() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("A"), install("A", "top")]);
    record(&tablet, &[count("A"), count("A"), count("B")]);
    send(&tablet, &plant);
    let mut progress = Vec::new();
    let report = plant.verify(&mut |step| progress.push((step.done, step.total))).unwrap();
    assert!(report.is_sound() && progress.is_sorted() && progress.last().is_some_and(|(done, total)| done == total));
    assert_eq!([report.packs, report.runs, report.entries, report.lanes, report.receipts], [2, 4, 7, 3, 2]);
    assert_eq!(report.unchecked_receipt_count, 0);
}

#[test]
fn a_receipt_that_names_a_lane_that_is_not_held_is_unchecked() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("top")]);
    site.accept(&plant, &[install("A", "top")]);
    fetch(&tablet, &plant, &["A"]);
    let report = assert_sound(&tablet);
    assert!(matches!(&report.unchecked_receipts[..], [one] if one.contains("\"top\"")), "{report:?}");
}

#[test]
fn a_false_receipt_is_admitted_and_then_reported() {
    let site = Site::new();
    let (plant, liar) = (site.plant(), site.identity(Role::Plant));
    site.accept(&plant, &[hold("A", "H")]);
    site.accept(&plant, &[lift("A", "H")]);
    // The lift's entries again, in a lane that has no such hold.
    let snapshot = plant.store().snapshot();
    let honest = snapshot.load("A", &snapshot.lane("A", Default::default()).unwrap()).unwrap().remove(1);
    let header = Header { part: "B".into(), parents: Default::default(), ..honest.header().clone() };
    let mut run = RunBuilder::new(liar.id(), &header);
    honest.decoded().map(|(entry, _)| entry).for_each(|entry: Entry<'_>| _ = run.push(&entry));
    let packs = seal_suffix(&liar, None, [Item::Run(run.finish().unwrap())], false).unwrap();
    admit(&plant, Arc::new(plant.store().verify_packs(&packs, Source::Peer).unwrap()));

    let report = plant.verify(&mut |_| {}).unwrap();
    assert_eq!((report.is_sound(), report.fault_count, report.false_receipt_count), (false, 0, 1));
    assert!(report.false_receipts[0].contains("part \"B\""), "{report:?}");
}

#[test]
fn a_bad_signature_in_the_log_is_a_fault() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.identity(Role::Plant));
    let pack = seal_suffix(&other, None, [], false).unwrap().remove(0);
    let mut bytes = pack.bytes().to_vec();
    let signature = bytes.windows(64).position(|window| window == pack.seal().unwrap().signature).unwrap();
    bytes[signature] ^= 1;
    // A node does not check the signatures on what it takes for its own.
    let forged = Pack::parse(bytes.into(), other.fleet()).unwrap();
    admit(&plant, Arc::new(plant.store().verify_packs([&forged], Source::Own).unwrap()));
    let report = plant.verify(&mut |_| {}).unwrap();
    assert!(matches!(&report.faults[..], [one] if one.contains("signature")), "{report:?}");
}

#[test]
fn damage_is_found_though_the_caches_still_answer() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[hold("A", "H")]);
    let reading = read(&plant, "A");
    plant.disk.scribble("log", 200..202);
    assert_eq!(read(&plant, "A"), reading);
    let report = plant.verify(&mut |_| {}).unwrap();
    assert!(matches!(&report.faults[..], [one] if one.contains("damaged")), "{report:?}");
}

#[test]
fn a_release_that_is_checked_last_is_still_checked() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("A"), revise("top"), install("A", "top")]);
    fetch(&tablet, &plant, &["A", "top"]);
    record(&tablet, &[vec![measure("A", "1.5"); 100], vec![measure("top", "1.5")]].concat());
    send(&tablet, &plant);
    site.accept(&plant, &[release("A")]);
    site.accept(&plant, &[release("top")]);
    let partial = site.tablet();
    fetch(&partial, &plant, &["top"]);
    let [whole, partial] = [&plant, &partial].map(|node| assert_sound(node));
    assert_eq!((whole.receipts, whole.unchecked_receipt_count), (4, 0));
    assert_eq!((partial.receipts, partial.unchecked_receipt_count), (2, 2));
}
