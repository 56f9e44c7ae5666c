use super::*;
use crate::wiring::bench::Bench;
use std::sync::mpsc;

#[test]
fn a_photo_is_asked_of_a_plant_before_a_tablet_and_its_caller_always_hears() {
    let (mut bench, mut photos, (sender, answers)) = (Bench::new(Role::Tablet), Photos::default(), mpsc::channel());
    let ask = |bench: &mut Bench| {
        let sender = sender.clone();
        Photos::one(bench.node(), PhotoId::default(), Box::new(move |answer| sender.send(answer).unwrap()))
    };
    assert!(ask(&mut bench).is_none() && matches!(answers.try_recv(), Ok(Err(Problem::Unreachable(_)))));
    let [_, plant] = [Role::Tablet, Role::Plant].map(|role| bench.link(role));
    photos.on_began(1, ask(&mut bench).unwrap());
    assert!(photos.is_fetching_on(plant) && answers.try_recv().is_err());
    photos.on_fetched(bench.node(), 1, None);
    assert_eq!((answers.try_recv(), photos.is_fetching_on(plant)), (Ok(Ok(())), false));
}

#[test]
fn each_question_in_a_row_that_brings_no_photo_puts_the_next_off_for_longer() {
    let (mut bench, mut photos) = (Bench::new(Role::Plant), Photos::default());
    let link = bench.link(Role::Plant);
    let rests_ms = Vec::from_iter((0..100).map(|transfer| {
        photos.on_began(transfer, Fetch { link, ids: vec![PhotoId::default()], writer: None, reply: None });
        assert!(photos.on_fetched(bench.node(), transfer, None).is_none());
        photos.rest_until_ms
    }));
    assert_eq!((&rests_ms[..3], rests_ms[99]), (&[100, 200, 300][..], 5_000));
}
