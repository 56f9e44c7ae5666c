//! Seeds that show open bugs. See journal/seeds-that-still-fail.md.
//!
//! A seed is another run after most changes. If one passes though its bug is not fixed, sweep its theme for the message.

use twinlaw_sim::{Theme, run};

#[test]
#[ignore = "this seed shows its bug at cb3e7c20, and no seed for a later build is known yet"]
#[should_panic(expected = "lacks some of its log or shelf")]
fn a_backup_of_a_tablet_with_a_budget_has_all_its_shelf() {
    run(7_700_752, Some(Theme::Budgets));
}

#[test]
#[ignore = "this seed shows its bug at cb3e7c20, and no seed for a later build is known yet"]
#[should_panic(expected = "goes on carrying what every plant has")]
fn a_carrier_with_a_budget_drops_what_every_plant_has() {
    run(7_711_317, Some(Theme::Budgets));
}
