use super::message::{End, Staged, Want};
use super::upload::PER_TABLET_MAX;
use super::*;
use crate::message::{Message, TransferId};
use crate::wiring::bench::Bench;
use crate::{LinkId, Node, Problem};
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_store::Spool;

fn serve(bench: &mut Bench, link: LinkId, transfer: TransferId, bytes: &[u8], staged: Option<Staged>) {
    let spool = Arc::new(Spool::from(bytes.to_vec()));
    bench.with(|uploads: &mut Uploads, node| {
        assert_eq!(uploads.accept(node, link, transfer, &Want::Photos(Vec::new())), Ok(true));
        uploads.serve(link, transfer, Box::new(move || source::spool(spool.clone())), staged);
    });
}

/// All that the uploads send until they are over or have no room.
fn pump(bench: &mut Bench) -> Vec<Message> {
    bench.with(Uploads::advance);
    while bench.run_jobs() > 0 {
        bench.with(Uploads::advance);
    }
    bench.sent().into_iter().map(|(_, message)| message).collect()
}

fn data_bytes(messages: &[Message]) -> u64 {
    let pieces = messages.iter().flat_map(|it| if let Message::Data { pieces, .. } = it { &pieces[..] } else { &[] });
    pieces.map(|(bytes, _)| bytes.len() as u64).sum()
}

/// Returns the suffixes that became whole.
fn stage(downloads: &mut Downloads, node: &Node, link: LinkId, transfer: TransferId, message: Message) -> Vec<Spool> {
    match message {
        Message::Resumed(_) => downloads.on_resumed(link, transfer),
        Message::Data { pieces, .. } => assert_eq!(downloads.on_data(link, transfer, pieces, node.now_ms()), Ok(true)),
        Message::End { end, .. } => assert!(downloads.on_end(link, transfer, end)),
        other => panic!("{other:?} is no part of a transfer"),
    }
    let mut whole = Vec::new();
    while let Some(addition) = downloads.next_addition(node, transfer) {
        whole.extend(downloads.on_added(transfer, addition.run()).unwrap());
    }
    whole
}

fn ask(bench: &mut Bench, downloads: &mut Downloads, link: LinkId) -> (TransferId, Option<Staged>) {
    downloads.open(bench.node(), link, Want::Photos(Vec::new()), Purpose::Photos);
    let [(_, Message::Want { transfer, staged, .. })] = bench.sent()[..] else { panic!("one want is sent") };
    (transfer, staged)
}

#[test]
fn a_sender_stops_at_its_window_and_goes_on_with_credit() {
    let mut bench = Bench::new(Role::Plant);
    let (link, size_bytes) = (bench.link(Role::Plant), 3 * WINDOW_BYTES / 2);
    serve(&mut bench, link, 1, &vec![7; size_bytes as usize], None);
    let first = data_bytes(&pump(&mut bench));
    assert!(first.abs_diff(WINDOW_BYTES) <= reader::BATCH_BYTES, "{first}");
    bench.with(|uploads: &mut Uploads, _| uploads.on_credit(link, 1, u64::MAX));
    let rest = pump(&mut bench);
    assert_eq!(first + data_bytes(&rest), size_bytes);
    assert!(matches!(rest.last(), Some(Message::End { end: End::Done, .. })));
}

#[test]
fn a_carrier_with_many_shifts_keeps_within_its_links_queue() {
    let mut bench = Bench::new(Role::Tablet);
    let link = bench.link(Role::Plant);
    (0..16).for_each(|transfer| serve(&mut bench, link, transfer, &vec![7; WINDOW_BYTES as usize], None));
    let sent_bytes = data_bytes(&pump(&mut bench));
    assert!((16 << 20..=32 << 20).contains(&sent_bytes), "{sent_bytes}");
}

#[test]
fn a_tablet_that_wants_too_much_at_once_is_told_to_try_later() {
    let mut bench = Bench::new(Role::Plant);
    let link = bench.link(Role::Tablet);
    let mut accept = |id| bench.with(|it: &mut Uploads, node| it.accept(node, link, id, &Want::Photos(Vec::new())));
    (0..PER_TABLET_MAX as u64).for_each(|transfer| assert_eq!(accept(transfer), Ok(true)));
    assert!(accept(0).is_err());
    assert_eq!(accept(99), Ok(false));
    assert!(matches!(bench.sent()[..], [(_, Message::End { transfer: 99, end: End::Failed(Problem::Deferred(_)) })]));
}

#[test]
fn a_broken_download_resumes_only_if_the_sender_has_the_same_bytes() {
    for (second_byte, resumes) in [(7, true), (8, false)] {
        let (mut bench, mut downloads) = (Bench::new(Role::Plant), Downloads::default());
        let (link, second) = (bench.link(Role::Plant), vec![second_byte; 100_000]);
        let (transfer, _) = ask(&mut bench, &mut downloads, link);
        let start = Message::Data { transfer, pieces: vec![(vec![7; 60_000].into(), false)] };
        stage(&mut downloads, bench.node(), link, transfer, start);
        assert!(downloads.cancel(bench.node(), transfer, Problem::Unreachable(String::new())));
        assert!(downloads.advance(bench.node(), transfer, None).unwrap().trial.is_none());
        bench.sent();

        let (transfer, staged) = ask(&mut bench, &mut downloads, link);
        serve(&mut bench, link, transfer, &second, staged);
        let messages = pump(&mut bench);
        assert_eq!(data_bytes(&messages), if resumes { 40_000 } else { 100_000 });
        let mut whole = messages.into_iter().flat_map(|it| stage(&mut downloads, bench.node(), link, transfer, it));
        assert_eq!(whole.next().unwrap().read(0, usize::MAX >> 1).unwrap(), second);
        assert!(whole.next().is_none());
        assert_eq!(downloads.advance(bench.node(), transfer, None).unwrap().problem, None);
    }
}

#[test]
fn a_receiver_gives_no_credit_and_does_not_conclude_while_suffixes_wait_to_be_admitted() {
    let (mut bench, mut downloads) = (Bench::new(Role::Plant), Downloads::default());
    let link = bench.link(Role::Plant);
    let (transfer, _) = ask(&mut bench, &mut downloads, link);
    let data = Message::Data { transfer, pieces: vec![(vec![7; 300_000].into(), true)] };
    stage(&mut downloads, bench.node(), link, transfer, data);
    downloads.advance(bench.node(), transfer, Some(WINDOW_BYTES));
    bench.pass(60_000);
    assert!(bench.sent().is_empty() && downloads.stalled(bench.node()).is_empty());
    downloads.advance(bench.node(), transfer, Some(1));
    assert!(matches!(bench.sent()[..], [(_, Message::Credit { bytes: 300_016, .. })]));
    bench.pass(60_000);
    assert_eq!(downloads.stalled(bench.node()), [transfer]);
    assert!(downloads.on_end(link, transfer, End::Done));
    assert!(downloads.advance(bench.node(), transfer, Some(1)).is_none());
    assert!(downloads.advance(bench.node(), transfer, None).is_some());
}
