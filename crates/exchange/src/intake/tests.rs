use super::*;
use crate::wiring::bench::Bench;

fn push(intake: &mut Intake, transfer: TransferId, size_bytes: u64) {
    intake.push(Source::Transfer(transfer), Spool::from(vec![0; size_bytes as usize]), None);
}

fn take_work(intake: &mut Intake, bench: &mut Bench, tablet: Option<WriterId>) -> Vec<(Class, Work)> {
    let terms = Terms {
        origin: Origin { tablet, ..Origin::default() },
        shelve: true,
        class: Class::Saving,
        is_stream: true,
        is_shift: false,
    };
    intake.take_work(bench.node(), |_| tablet.is_some(), |_| false, |_| terms)
}

#[test]
fn small_suffixes_from_tablets_share_one_job_at_a_time() {
    let (mut bench, mut intake, tablet) = (Bench::new(Role::Plant), Intake::default(), Some(WriterId::default()));
    (0..3).for_each(|transfer| push(&mut intake, transfer, 500));
    let [(Class::Urgent, Work::Import(group))] = &take_work(&mut intake, &mut bench, tablet)[..] else { panic!() };
    assert_eq!((group.batches.len(), group.sharing), (3, Sharing::Small));
    push(&mut intake, 3, 500);
    assert!(take_work(&mut intake, &mut bench, tablet).is_empty() && intake.wake_ms().is_none());
    group.batches.iter().for_each(|batch| intake.on_imported(batch, 1 << 40));
    intake.on_job_ended(group.sharing);
    assert_eq!((intake.backlog_bytes(Source::Transfer(0)), intake.wake_ms()), (None, Some(GROUP_GAP_MS)));
    assert!(take_work(&mut intake, &mut bench, tablet).is_empty());
    bench.pass(GROUP_GAP_MS);
    assert_eq!(take_work(&mut intake, &mut bench, tablet).len(), 1);
}

#[test]
fn a_plants_stream_is_verified_before_its_commit_and_one_batch_ahead() {
    let (mut bench, mut intake) = (Bench::new(Role::Plant), Intake::default());
    (0..6).for_each(|_| push(&mut intake, 1, BATCH_BYTES / 2));
    let work = take_work(&mut intake, &mut bench, None);
    let [(Class::Saving, Work::Verify(first, Some(_))), (Class::Saving, Work::Verify(next, None))] = &work[..] else {
        panic!()
    };
    assert_eq!((first.0.len(), next.0.len()), (2, 2));
    assert!(take_work(&mut intake, &mut bench, None).is_empty());
}

#[test]
fn verified_shifts_share_two_commits_at_a_time() {
    let (mut bench, mut intake) = (Bench::new(Role::Plant), Intake::default());
    (0..10).for_each(|transfer| push(&mut intake, transfer, commits::COMMIT_BYTES / 4));
    for (_, work) in take_work(&mut intake, &mut bench, None) {
        let Work::Verify(_, Some(batch)) = work else { panic!() };
        intake.on_verified(batch, 0);
    }
    let count = |work| if let (Class::Commit, Work::Import(import)) = work { import.batches.len() } else { panic!() };
    for counts in [&[4, 4][..], &[2]] {
        assert_eq!(Vec::from_iter(take_work(&mut intake, &mut bench, None).into_iter().map(count)), counts);
        assert!(take_work(&mut intake, &mut bench, None).is_empty());
        intake.on_job_ended(Sharing::Large);
    }
}

#[test]
fn a_verified_shift_waits_a_little_only_while_more_are_being_verified() {
    let (mut bench, mut intake) = (Bench::new(Role::Plant), Intake::default());
    (0..5).for_each(|transfer| push(&mut intake, transfer, commits::COMMIT_BYTES / 8));
    let mut verifying = take_work(&mut intake, &mut bench, None);
    let mut verify = |intake: &mut Intake, bench: &mut Bench| {
        let Some((_, Work::Verify(_, Some(batch)))) = verifying.pop() else { panic!() };
        intake.on_verified(batch, bench.node().now_ms());
        take_work(intake, bench, None).len()
    };
    assert_eq!((verify(&mut intake, &mut bench), intake.wake_ms()), (0, Some(commits::GATHER_MS)));
    bench.pass(commits::GATHER_MS);
    assert_eq!(take_work(&mut intake, &mut bench, None).len(), 1);
    intake.on_job_ended(Sharing::Large);
    assert_eq!([(); 3].map(|()| verify(&mut intake, &mut bench)), [0, 1, 1]);
}
