//! Judging stored receipts again.

use crate::*;
use std::sync::Arc;
use twinlaw_history::entry::{Entry, Outcome, Plan, Rejection};
use twinlaw_history::{EffectId, Lane, PlanId, Run};
use twinlaw_laws::testing::History;
use twinlaw_laws::{Archive, Check, LaneWrite, Rejudge};

/// An order's run, rewritten.
pub fn forge(run: &Run, change: impl FnOnce(&mut LaneWrite)) -> Option<Run> {
    let entries: Vec<_> = run.decoded().map(|(entry, _)| entry).collect();
    let [Entry::Submission(submission), Entry::Receipt(receipt)] = &entries[..] else { return None };
    let (part, parents) = (run.part().to_owned(), run.header().parents.clone());
    let mut write = LaneWrite {
        least_schema: twinlaw_history::PLAIN_SCHEMA,
        is_blind: false,
        part,
        parents,
        laws: twinlaw_laws::Laws::of(run),
        submission: (**submission).clone(),
        receipt: (**receipt).clone(),
    };
    change(&mut write);
    write.into_run(run.writer(), run.header().nonce).ok()
}

fn check_forged(site: &Site, run: &Run, change: impl FnOnce(&mut LaneWrite)) -> Check {
    Rejudge::default().check(&forge(run, change).unwrap(), site)
}

#[test]
fn every_honest_receipt_is_true_in_any_order_of_checking() {
    for seed in 0..150 {
        let whole = History::random(seed, 120).whole;
        let (mut runs, mut rejudge) = (whole.log.clone(), Rejudge::default());
        if seed % 2 == 0 {
            fastrand::Rng::with_seed(seed).shuffle(&mut runs);
        }
        runs.iter().for_each(|run| assert_eq!(rejudge.check(run, &whole), Check::True, "seed {seed}"));
    }
}

#[test]
fn a_release_over_a_failure_that_the_plant_held_is_false() {
    let mut site = revised();
    site.patch(measure("1.5"));
    let mut honest = site.clone();
    honest.accept(release());
    site.patch(measure("3"));
    let check = check_forged(&site, honest.log.last().unwrap(), |write| write.parents = site.heads(P));
    assert_eq!(check, Check::False("step 0 (release) passed, and the law rejects it: open-finding".into()));
}

#[test]
fn any_change_to_what_a_receipt_decided_is_false() {
    let changes: [fn(&mut LaneWrite); 4] = [
        |write| match write.receipt.outcomes.last_mut() {
            Some(
                Outcome::Revised { replaces, .. }
                | Outcome::Disposed { replaces, .. }
                | Outcome::Moved { replaces, .. },
            ) => {
                replaces.push(EffectId([0xff; 32]));
            }
            Some(Outcome::Released { changes, .. }) => *changes += 1,
            Some(Outcome::Lifted { hold }) => hold.0[0] ^= 1,
            _ => {}
        },
        |write| write.receipt.rejection.iter_mut().for_each(|rejection| rejection.count += 1),
        |write| {
            let step = write.submission.indexed_steps().next().unwrap().0;
            write.receipt.rejection =
                Some(Rejection { step, reason: Reason::Changed, count: 99, blocked_by: Vec::new() });
            write.receipt.outcomes.clear();
        },
        |write| write.receipt.named.clear(),
    ];
    let mut forged = [0; 4];
    for seed in 0..30 {
        let (whole, mut rejudge) = (History::random(seed, 100).whole, Rejudge::default());
        for (run, (index, change)) in
            whole.log.iter().flat_map(|run| changes.iter().enumerate().map(move |change| (run, change)))
        {
            // A rejected order names the lane of its failing step even where nothing else rests on it.
            let skip = index == 3 && Answer::of(run).is_some_and(|answer| !answer.is_accepted());
            if let Some(run) = forge(run, change).filter(|forged| !skip && forged.last() != run.last()) {
                assert!(matches!(rejudge.check(&run, &whole), Check::False(_)), "seed {seed}, change {index}");
                forged[index] += 1;
            }
        }
    }
    assert!(forged.iter().all(|count| *count > 50), "{forged:?}");
}

#[test]
fn a_receipt_that_rests_on_a_lane_not_held_is_unchecked() {
    struct Without<'a>(&'a Site);
    impl Archive for Without<'_> {
        fn fleet(&self) -> twinlaw_history::FleetId {
            self.0.fleet
        }

        fn lane(&self, part: &str) -> Option<Arc<Lane>> {
            self.0.lane(part).filter(|_| part != P)
        }

        fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
            self.0.plan(id)
        }
    }
    let mut site = released();
    site.accept(json!({"kind": "install", "assembly": "A"}));
    site.make("A");
    let runs = site.log.iter().filter(|run| run.part() == "A");
    let checks: Vec<_> = runs.map(|run| Rejudge::default().check(run, &Without(&site))).collect();
    assert!(matches!(checks[..], [Check::Unchecked(_), Check::True, Check::True, Check::Unchecked(_)]), "{checks:?}");
}

#[test]
fn a_receipt_that_names_only_its_own_lane_for_the_failing_step_is_false() {
    let mut site = site(1);
    site.submit([release(), with(hold("H"), "part", "Q")]);
    let run = site.log.iter().find(|run| run.part() == "Q").unwrap();
    let forged = check_forged(&site, run, |write| {
        (write.receipt.named[0].part, write.receipt.named[0].basis) = ("Q".into(), site.heads("Q"));
    });
    assert!(matches!(forged, Check::False(_)), "{forged:?}");
}
