//! Loads by a tablet that was wiped or restored, and does not yet hold what it loaded before.

use super::*;

impl Shop {
    /// Delivers all, and goes on in `backup` as a restore does.
    fn go_back_to(&mut self, backup: Node) {
        self.sync();
        backup.set_note("generation", Some(&1u16.to_be_bytes())).unwrap();
        self.tablet = backup;
    }

    #[track_caller]
    fn call(&self, key: Option<&str>, mode: Mode, text: &str) {
        self.load_as("a.csv", text, &Load { mode, key: key.map(str::to_owned), ..Load::default() }).unwrap();
    }
}

#[test]
fn a_repeat_that_a_restored_tablet_has_refused_leaves_no_flag() {
    let mut shop = Shop::with_plans(&["A", "B"]);
    shop.load("a.csv", &text(VALUES, "A,C1,10.01;B,C1,10.02"));
    shop.sync();
    let (backup, grown) = (shop.site.copy(&shop.tablet), text(VALUES, "A,C1,10.03;B,C1,10.02;A,C1,10.30"));
    shop.call(None, Mode::Replace, &text(VALUES, "A,C1,10.03;B,C1,10.02"));
    shop.call(Some("k"), Mode::Plain, &grown);
    shop.go_back_to(backup);
    assert!(shop.load_as("a.csv", &grown, &Load { key: Some("k".into()), ..Load::default() }).is_err());
    shop.sync();
    assert_eq!(shop.open_findings("A"), 2);
    shop.call(Some("k"), Mode::Plain, &grown);
    assert_eq!(shop.open_findings("A"), 1);
}
