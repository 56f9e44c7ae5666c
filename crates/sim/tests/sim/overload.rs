//! Past its capacity a plant slows down and does not collapse.

use crate::keepers::{fleet, hold};
use twinlaw_runtime::Code;

#[test]
fn at_twice_its_capacity_a_plant_refuses_early_and_answers_the_rest_and_every_hold_in_time() {
    let (mut world, plant, _) = fleet::<2>();
    // A tick of 128 orders now takes about 30 ms, and ticks overlap by half.
    (world.timing.job_ms, world.timing.stall_ms) = (30, 30);
    let (mut pending, mut served, mut refused, mut slowest_ms) = (Vec::new(), 0, 0, [0, 0]);
    for step in 0..400 {
        for index in 0..170 {
            let (key, is_hold) = (format!("{step}-{index}"), index == 0);
            let release = format!(r#"{{"key":"{key}","by":"q","steps":[{{"kind":"release","part":"{key}"}}]}}"#);
            pending.push((
                world.now_ms(),
                is_hold,
                step >= 200,
                world.begin_order(plant, &if is_hold { hold(&key) } else { release }),
            ));
        }
        world.run_for(10);
        pending.retain(|(sent_ms, is_hold, is_settled, answer)| {
            let (Some(answer), took_ms) = (answer.poll(), world.now_ms() - sent_ms) else { return true };
            match answer {
                Ok(_) if *is_settled || *is_hold => {
                    served += usize::from(*is_settled);
                    slowest_ms[usize::from(*is_hold)] = slowest_ms[usize::from(*is_hold)].max(took_ms);
                }
                Ok(_) => {}
                Err(error) => {
                    assert!(error.kind() == Code::Busy && !is_hold && took_ms <= 10, "{error}");
                    refused += 1;
                }
            }
            false
        });
    }
    assert!(served > 12_000 && refused > 15_000, "{served} served, {refused} refused");
    assert!(slowest_ms[0] < 500 && slowest_ms[1] < 350, "{slowest_ms:?}");
}

/// Until they have been silent for a second, dead keepers look like slow ones.
#[test]
fn a_burst_whose_keepers_die_makes_a_plant_busy_only_until_it_knows_them_silent() {
    let (mut world, plant, keepers) = fleet::<2>();
    keepers.into_iter().for_each(|keeper| world.crash(keeper));
    let _burst = Vec::from_iter((0..260).map(|index| world.begin_order(plant, &hold(&format!("burst-{index}")))));
    let (mut asked, start_ms) = (Vec::new(), world.now_ms());
    for step in 0..40 {
        let step = format!(r#"{{"key":"{step}","by":"q","steps":[{{"kind":"lift","part":"P","hold":"H"}}]}}"#);
        asked.push((world.now_ms() - start_ms, world.begin_order(plant, &step)));
        world.run_for(100);
    }
    asked.retain(|(_, answer)| matches!(answer.poll(), Some(Err(error)) if error.kind() == Code::Busy));
    let refused_ms = Vec::from_iter(asked.iter().map(|(sent_ms, _)| *sent_ms));
    assert!(!refused_ms.is_empty() && refused_ms.iter().all(|ms| (500..2_000).contains(ms)), "{refused_ms:?}");
}
