use super::*;

fn id(byte: u8) -> WriterId {
    WriterId([byte; 32])
}

fn names(roster: &Roster) -> Vec<&str> {
    roster.counted().values().map(String::as_str).collect()
}

fn fleet() -> Roster {
    let mut roster = Roster::new("own", Listing::default());
    ["own", "a", "b", "c"].into_iter().zip(0..).for_each(|(name, byte)| roster.on_linked(id(byte), name, false, id(0)));
    roster
}

#[test]
fn a_plant_counts_until_it_is_revoked_or_retired_and_never_counts_itself() {
    let mut roster = fleet();
    assert_eq!(names(&roster), ["a", "b", "c"]);
    roster.on_revoked(id(1));
    roster.retire(&[id(2)], |_| false);
    roster.hear(fleet().listing(id(0)), id(0), id(1));
    roster.on_linked(id(2), "b", true, id(0));
    assert_eq!(names(&roster), ["c"]);
    assert_eq!([1, 2, 3].map(|byte| roster.is_gone(id(byte))), [true, true, false]);
}

#[test]
fn a_retired_plant_counts_again_everywhere_once_any_plant_is_linked_to_it() {
    let (mut here, mut there) = (fleet(), fleet());
    here.retire(&[id(2)], |_| false);
    here.retire(&[id(3)], |_| false);
    there.hear(here.listing(id(0)), id(2), id(1));
    here.hear(there.listing(id(2)), id(0), id(1));
    assert_eq!([names(&here), names(&there)], [["a", "b"]; 2]);
}

#[test]
fn a_change_is_told_once_and_saved_until_that_works() {
    let mut roster = fleet();
    assert_eq!(roster.take_news(0, id(0)).unwrap().members.len(), 4);
    roster.hear(fleet().listing(id(0)), id(0), id(1));
    assert_eq!(roster.take_news(TELL_MS, id(0)), None);
    roster.take_unsaved(0).unwrap();
    roster.on_saved(false, 0);
    assert!(!roster.is_durable() && roster.take_unsaved(1).is_none());
    let saved = roster.take_unsaved(SAVE_RETRY_MS).unwrap();
    roster.on_saved(true, SAVE_RETRY_MS);
    assert!(roster.is_durable());
    assert_eq!(names(&Roster::new("own", saved)), ["a", "b", "c"]);
}
