//! Loads that are repeated by a tablet which has lost its memos to a restore.

use super::*;

fn with_key(key: &str, mode: Mode) -> Load {
    Load { mode, key: Some(key.to_owned()), ..Load::default() }
}

impl Shop {
    fn count_at_plant(&self, part: &str) -> Value {
        self.sync();
        read(&self.plant, part)["measurements"]["C1"]["count"].clone()
    }
}

#[test]
fn a_keyed_load_counts_once_and_has_its_concern_in_every_mode_before_and_after_a_sync() {
    for (mode, are_events) in [Mode::Plain, Mode::OnlyNew, Mode::Again, Mode::Replace]
        .map(|it| (it, false))
        .into_iter()
        .chain([(Mode::Plain, true)])
    {
        for (is_timed, syncs) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut shop = Shop::with_plans(&["A", "B"]);
            let timed = text(TIMED_VALUES, &format!("A,C1,10.01,{0};B,C1,10.30,{0}", shop.now()));
            let sheet = if is_timed { timed } else { text(VALUES, "A,C1,10.01;B,C1,10.30") };
            let (load, backup) = (Load { are_events, ..with_key("k", mode) }, shop.site.copy(&shop.tablet));
            let first = shop.load_as("a.csv", &sheet, &load).unwrap().recorded;
            assert_eq!(first.concerns.len(), 1);
            shop.sync();
            shop.tablet = backup;
            syncs.then(|| shop.sync());
            for written_at_ns in [Some(7), None] {
                let load = Load { written_at_ns, ..load.clone() };
                let again = shop.load_as("a.csv", &sheet, &load).unwrap().recorded;
                assert_eq!([shop.count_at_plant("A"), shop.count_at_plant("B")], [1, 1], "{load:?} {is_timed} {syncs}");
                assert_eq!((&again.concerns, &again.warnings), (&first.concerns, &first.warnings));
            }
        }
    }
}

#[test]
fn a_repeated_replacement_undoes_no_later_one_even_if_it_only_withdrew() {
    for second in ["A,C1,10.02;B,C1,10.00", "A,C1,;B,C1,10.00"] {
        let mut shop = Shop::with_plans(&["A", "B"]);
        let replace =
            |shop: &Shop, key, rows| shop.load_as("a.csv", &text(VALUES, rows), &with_key(key, Mode::Replace));
        shop.load("a.csv", &text(VALUES, "A,C1,10.01;B,C1,10.00"));
        shop.sync();
        let backup = shop.site.copy(&shop.tablet);
        assert_eq!(replace(&shop, "second", second).unwrap().withdrawn.len(), 1);
        replace(&shop, "third", "A,C1,10.03;B,C1,10.00").unwrap();
        shop.sync();
        shop.tablet = backup;
        shop.sync();
        assert_eq!(replace(&shop, "second", "A,C1,10.04").unwrap_err().kind(), Code::KeyReused);
        assert!(replace(&shop, "second", second).unwrap().recorded.repeated);
        assert_eq!(shop.counting("A", "C1"), (1, "10.03".to_owned()));
    }
}

#[test]
fn an_unwritten_sheet_counts_once_though_the_backup_lacks_its_plan() {
    let mut shop = Shop::new();
    let (backup, load) = (shop.site.copy(&shop.tablet), Load { written_at_ns: Some(7), ..Load::default() });
    shop.accept(revise("A"));
    shop.load_as("a.csv", &text(VALUES, "A,C1,1.5"), &load).unwrap();
    shop.sync();
    shop.tablet = backup;
    shop.load_as("a.csv", &text(VALUES, "A,C1,1.5"), &load).unwrap();
    assert_eq!(shop.count_at_plant("A"), 1);
}
