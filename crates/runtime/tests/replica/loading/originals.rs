//! The notes that tie values to their files.

use super::*;
use twinlaw_laws::Original;

fn kept(mode: Mode) -> Load {
    Load { mode, keep: true, ..Load::default() }
}

impl Shop {
    fn originals(&self, part: &str) -> Vec<Original> {
        self.sync();
        self.plant.originals(part, &At::Latest).unwrap()
    }
}

#[test]
fn each_value_leads_to_the_version_of_the_log_that_brought_it_and_older_parts_get_no_note() {
    let (shop, mut log, mut saved) = (Shop::new(), TIMED_VALUES.to_owned(), Vec::new());
    for rows in [&["A,C1", "B,C1"][..], &["A,C2", "A,C3"], &["C,C1"]] {
        rows.iter().for_each(|row| log += &format!("{row},10.01,{}\n", shop.now()));
        saved.push((shop.load_as("log.csv", &log, &kept(Mode::Plain)).unwrap().recorded.ids, log.clone()));
        shop.record(measure("A", "10.0"));
        let entries = shop.tablet.entries();
        assert!(!shop.load_as("log.csv", &log, &kept(Mode::Plain)).unwrap().kept && shop.tablet.entries() == entries);
    }
    for (part, expected) in [("A", &[(0, 0..1), (1, 0..2)][..]), ("B", &[(0, 1..2)]), ("C", &[(2, 0..1)])] {
        let found = shop.originals(part).into_iter().map(|it| (it.ids, shop.tablet.photo(it.photo.unwrap()).unwrap()));
        let expected =
            expected.iter().map(|(load, ids)| (saved[*load].0[ids.clone()].to_vec(), saved[*load].1.clone().into()));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{part}");
    }
}

#[test]
fn a_file_that_a_second_tablet_or_life_loads_counts_once_and_each_load_has_its_own_note() {
    for is_restored in [false, true] {
        let mut shop = Shop::with_plans(&["A"]);
        let (backup, load) = (shop.site.copy(&shop.tablet), Load { key: Some("k".into()), ..kept(Mode::Plain) });
        let file = text(TIMED_VALUES, &format!("A,C1,10.01,{}", shop.now()));
        shop.load_as("a.csv", &file, &load).unwrap();
        shop.sync();
        shop.tablet = if is_restored { backup } else { shop.site.tablet() };
        shop.load_as("b.csv", &file, &load).unwrap();
        let originals = shop.originals("A");
        assert_eq!(BTreeSet::from_iter(originals.iter().map(|it| &*it.name)), ["a.csv", "b.csv"].into());
        assert!(originals[0].sha256 == originals[1].sha256 && originals[0].photo == originals[1].photo);
        assert_eq!(shop.counting("A", "C1").0, 1);
        let entries = shop.tablet.entries();
        assert!(shop.load_as("b.csv", &file, &load).unwrap().recorded.repeated && shop.tablet.entries() == entries);
    }
}

#[test]
fn a_tablet_that_holds_another_tablets_kept_file_does_not_keep_it_again() {
    let (mut shop, file) = (Shop::new(), text(VALUES, "A,C1,10.01"));
    shop.load_as("a.csv", &file, &kept(Mode::Plain)).unwrap();
    shop.change_tablet();
    shop.sync();
    assert!(!shop.load_as("a.csv", &file, &kept(Mode::OnlyNew)).unwrap().kept);
    assert_eq!(shop.originals("A").len(), 1);
    // Other bytes with the same rows are another file.
    assert!(shop.load_as("a.csv", &file.replace('\n', "\r\n"), &kept(Mode::OnlyNew)).unwrap().kept);
    assert_eq!(Vec::from_iter(shop.originals("A").iter().map(|it| it.patches)), [1, 0]);
}

#[test]
fn a_correction_is_noted_on_the_parts_that_it_changes_even_by_a_withdrawal() {
    let shop = Shop::new();
    shop.load("a.csv", &text(VALUES, "A,C1,10.01;A,C2,5;B,C1,10.00"));
    shop.load_with("a.csv", &text(VALUES, "A,C1,10.01;A,C2,;B,C1,10.00"), Mode::Replace);
    let options = |part| Vec::from_iter(shop.originals(part).into_iter().map(|it| (it.options, it.photo)));
    let [first, second] = ["--utc-offset +00:00", "--replace --utc-offset +00:00"].map(|it| (it.to_owned(), None));
    assert_eq!([options("A"), options("B")], [vec![first.clone(), second], vec![first]]);
}

#[test]
fn json_lines_are_noted_only_if_they_are_kept_and_a_refused_file_never_is() {
    let (shop, file) = (Shop::with_plans(&["A", "B"]), json_lines(&[measure("A", "10.0")]));
    shop.load("a.jsonl", &file);
    assert!(shop.originals("A").is_empty());
    assert!(shop.load_as("a.jsonl", &file, &kept(Mode::Plain)).unwrap().kept && shop.originals("A").len() == 1);
    shop.load_as("b.csv", "Serial,Char,Value,Oddity\nB,C1,11.0,x y\n", &kept(Mode::Plain)).unwrap_err();
    assert!(shop.originals("B").is_empty() && shop.open_findings("B") == 1);
}

#[test]
fn a_finalised_fleets_tablet_seals_the_notes_that_end_long_lanes_after_all_rows() {
    for (is_finalised, expected) in [(false, "A a B b B b C c D d"), (true, "A B b B C c D a b d")] {
        let shop = Shop::new();
        is_finalised.then(|| shop.finalise());
        let parts = [("A", 400), ("B", 400), ("C", 2), ("D", 400)];
        let rows = parts.iter().flat_map(|(part, count)| (0..*count).map(move |it| format!("{part},C{it},10.01")));
        let loaded = shop.load_as("a.csv", &text(VALUES, &Vec::from_iter(rows).join(";")), &Load::default());
        let mut ids = loaded.unwrap().recorded.ids.into_iter();
        let later = shop.load_as("b.csv", &text(VALUES, "B,D1,5"), &Load::default()).unwrap().recorded.ids;
        let tip = shop.tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip;
        let held = shop.tablet.store().snapshot();
        let (writer, _) = held.all_tips().find(|(_, tips)| tips.contains(&tip)).unwrap();
        let pack = twinlaw_history::Pack::parse(held.pack(writer, tip).unwrap().unwrap().bytes, held.fleet());
        let items = pack.unwrap().items().unwrap();
        let runs = items.iter().filter_map(|item| item.run()).map(|run| {
            let is_a_note = run.header().seen.iter().any(twinlaw_laws::is_an_originals_mark);
            if is_a_note { run.part().to_lowercase() } else { run.part().to_owned() }
        });
        assert_eq!(Vec::from_iter(runs).join(" "), expected);
        for (part, count) in parts {
            let mut loads = vec![Vec::from_iter(ids.by_ref().take(count))];
            loads.extend((part == "B").then(|| later.clone()));
            assert_eq!(Vec::from_iter(shop.originals(part).into_iter().map(|it| it.ids)), loads);
        }
    }
}
