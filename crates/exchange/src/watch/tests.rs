use super::*;
use std::sync::Arc;
use twinlaw_store::{MemoryDisk, Options, Store};

pub(super) fn empty_snapshot() -> Snapshot {
    Store::open(Arc::new(MemoryDisk::new(1)), Options::plant(Default::default(), 1)).unwrap().snapshot()
}

fn page(change: Change, parts: &[&str]) -> Question {
    Question::State(Page(
        parts.iter().map(|part| Stated { part: (*part).to_owned(), change, held: Vec::new() }).collect(),
    ))
}

fn asker<'a>(link: u64, view: &'a Snapshot, deferred: &'a Deferred) -> Asker<'a> {
    let (link, owner, source) = (LinkId(link), Owner::default(), Source::Plant);
    Asker { link, owner, listens: false, is_old: false, view, source, deferred, now_ms: 0 }
}

/// How the request ended, if it did so with no job.
fn ask(watches: &mut Watches, link: u64, questions: &[Question]) -> Result<Option<Ending>, &'static str> {
    let (view, deferred) = (empty_snapshot(), Deferred::default());
    let asker = asker(link, &view, &deferred);
    questions.iter().try_for_each(|question| watches.on_question(&asker, question.clone()))?;
    Ok(watches.actions.drain(..).find_map(|action| match action {
        Action::Send(_, Response::End(ending)) => Some(ending),
        _ => None,
    }))
}

#[test]
fn a_token_is_good_only_for_its_list_and_this_start() {
    let (mut watches, since) = (Watches::new(1), |token| Question::Ask(Ask { since: Some(token), ..Ask::default() }));
    let Ok(Some(Ending::Level(token))) = ask(&mut watches, 0, &[Question::Ask(Ask::default())]) else { panic!() };
    assert_eq!(ask(&mut watches, 0, &[since(token)]), Ok(Some(Ending::Level(token))));
    assert_eq!(ask(&mut Watches::new(2), 0, &[since(token)]), Ok(Some(Ending::Forgotten)));
    assert_eq!(ask(&mut watches, 0, &[page(Change::Added, &["A"]), since(token)]), Ok(None));
    assert_eq!(ask(&mut watches, 2, &[since(token)]), Ok(Some(Ending::Forgotten)));
}

#[test]
fn requests_out_of_turn_or_past_a_limit_are_refused() {
    let (mut watches, whole) = (Watches::new(1), [page(Change::Added, &["A"]), Question::Ask(Ask::default())]);
    assert!(ask(&mut watches, 0, &[Question::Restated]).is_err());
    assert!(ask(&mut watches, 0, &[page(Change::Summed, &["A"]), Question::Ask(Ask::default())]).is_err());
    (0..PER_TABLET_MAX as u64).for_each(|link| assert_eq!(ask(&mut watches, link, &whole), Ok(None)));
    assert!(ask(&mut watches, 0, &whole).is_err());
    assert!(matches!(ask(&mut watches, 9, &whole), Ok(Some(Ending::Failed(_)))));
    watches.forget_link(LinkId(0));
    assert_eq!(ask(&mut watches, 9, &whole), Ok(None));
}

#[test]
fn a_long_statement_is_applied_in_slices_unless_a_later_one_replaces_its_list() {
    let names = Vec::from_iter((0..2 * SLICE_PARTS + 1).map(|number| format!("{number:05}")));
    let long = [page(Change::Added, &Vec::from_iter(names.iter().map(String::as_str))), Question::Ask(Ask::default())];
    let (mut watches, view, deferred) = (Watches::new(1), empty_snapshot(), Deferred::default());
    let listed = |watches: &Watches| watches.lists.of(Owner::default()).map(|watch| watch.parts().count());
    let go_on = |watches: &mut Watches, link| {
        let opening = watches.openings.remove(&LinkId(link)).unwrap();
        watches.open(&asker(link, &view, &deferred), opening);
        ask(watches, link, &[])
    };
    assert_eq!((ask(&mut watches, 0, &long), listed(&watches)), (Ok(None), Some(SLICE_PARTS)));
    assert!(watches.is_working_for(LinkId(0)) && ask(&mut watches, 0, &long[1..]).is_err());
    assert_eq!(ask(&mut watches, 1, &long), Ok(None));
    assert_eq!(go_on(&mut watches, 0), Ok(Some(Ending::Forgotten)));
    assert_eq!((go_on(&mut watches, 1), watches.answers.is_serving(LinkId(1))), (Ok(None), false));
    assert_eq!((go_on(&mut watches, 1), watches.answers.is_serving(LinkId(1))), (Ok(None), true));
    assert_eq!(listed(&watches), Some(names.len()));
    assert_eq!(ask(&mut watches, 2, &long), Ok(None));
    assert!(matches!(ask(&mut watches, 2, &[Question::Cancel]), Ok(Some(Ending::Failed(_)))));
}
