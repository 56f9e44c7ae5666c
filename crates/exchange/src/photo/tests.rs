use super::*;
use crate::wiring::bench::Bench;
use std::sync::mpsc;

#[test]
fn a_photo_is_asked_of_a_plant_before_a_tablet_and_its_caller_always_hears() {
    let (mut bench, mut photos, (sender, answers)) = (Bench::new(Role::Tablet), Photos::default(), mpsc::channel());
    let ask = |bench: &mut Bench, photos: &mut Photos| {
        let sender = sender.clone();
        photos.one(bench.node(), PhotoId::default(), Box::new(move |answer| sender.send(answer).unwrap()))
    };
    assert!(ask(&mut bench, &mut photos).is_none() && matches!(answers.try_recv(), Ok(Err(Problem::Unreachable(_)))));
    let [_, plant] = [Role::Tablet, Role::Plant].map(|role| bench.link(role));
    let fetch = ask(&mut bench, &mut photos).unwrap();
    photos.on_began(1, fetch);
    assert!(photos.is_fetching_on(plant) && answers.try_recv().is_err());
    photos.on_fetched(bench.node(), 1, None);
    assert_eq!((answers.try_recv(), photos.is_fetching_on(plant)), (Ok(Ok(())), false));
}

#[test]
fn a_photo_that_a_waiting_plant_lacks_may_yet_come_and_a_ready_plant_is_asked_first() {
    let (mut bench, mut photos, (sender, answers)) = (Bench::new(Role::Tablet), Photos::default(), mpsc::channel());
    let waiting = bench.link(Role::Plant);
    bench.set_ready(waiting, false);
    let fetch = photos.one(bench.node(), PhotoId::default(), Box::new(move |answer| sender.send(answer).unwrap()));
    photos.on_began(1, fetch.unwrap());
    photos.on_fetched(bench.node(), 1, None);
    assert!(matches!(answers.try_recv(), Ok(Err(Problem::Deferred(_)))));
    let ready = bench.link(Role::Plant);
    assert_eq!(likeliest_holder(bench.node()), Some(ready));
}

#[test]
fn photos_that_are_asked_for_at_once_take_turns_and_a_failure_does_not_say_that_there_is_none() {
    let (mut bench, mut photos, (sender, answers)) = (Bench::new(Role::Tablet), Photos::default(), mpsc::channel());
    bench.link(Role::Plant);
    for transfer in 0..30 {
        let sender = sender.clone();
        let fetch = photos.one(bench.node(), PhotoId::default(), Box::new(move |answer| sender.send(answer).unwrap()));
        fetch.into_iter().for_each(|fetch| photos.on_began(transfer, fetch));
    }
    assert_eq!(photos.fetches.len(), SHOWN_FETCHES_MAX);
    while let Some(&transfer) = photos.fetches.keys().next() {
        let next = photos.on_fetched(bench.node(), transfer, Some(Problem::Unreachable("cut".to_owned())));
        next.into_iter().for_each(|fetch| photos.on_began(transfer, fetch));
    }
    assert_eq!(answers.try_iter().filter(|answer| matches!(answer, Err(Problem::Deferred(_)))).count(), 30);
}

#[test]
fn each_question_in_a_row_that_brings_no_photo_puts_the_next_off_for_longer() {
    let (mut bench, mut photos) = (Bench::new(Role::Plant), Photos::default());
    let link = bench.link(Role::Plant);
    let rests_ms = Vec::from_iter((0..100).map(|transfer| {
        photos.on_began(transfer, Fetch::new(link, vec![PhotoId::default()]));
        assert!(photos.on_fetched(bench.node(), transfer, None).is_none());
        photos.rest_until_ms
    }));
    assert_eq!((&rests_ms[..3], rests_ms[99]), (&[400, 800, 1_200][..], 20_000));
}
