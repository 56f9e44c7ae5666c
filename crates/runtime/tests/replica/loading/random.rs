//! A sheet that is sorted, cut, edited and added to at random, against a count of its rows.

use super::*;
use std::collections::BTreeMap;

const PARTS: [&str; 2] = ["P", "Q"];

/// How often each row comes.
fn counts(rows: impl IntoIterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    rows.into_iter().for_each(|row| *counts.entry(row).or_default() += 1);
    counts
}

impl Shop {
    /// The recorded values that are not withdrawn, or all of them, as the sheet has them.
    fn rows(&self, is_timed: bool, with_withdrawn: bool) -> BTreeMap<String, usize> {
        let of_part = |part: &'static str| {
            let withdrawn = Vec::from_iter(self.entries(part, "correct").into_iter().map(|it| it["target"].clone()));
            let values = self
                .entries(part, "measure")
                .into_iter()
                .filter(move |it| with_withdrawn || !withdrawn.contains(&it["id"]));
            values.map(move |it| {
                let [name, value, at] = ["characteristic", "value", "at"].map(|field| it[field].as_str().unwrap());
                format!("{part},{name},{value},{}", if is_timed { at } else { "" })
            })
        };
        counts(PARTS.into_iter().flat_map(of_part))
    }
}

fn edit(random: &mut fastrand::Rng, rows: &mut Vec<String>, minute: Option<usize>) {
    let (part, value) = (random.choice(PARTS).unwrap(), random.choice(["10.01", "10.02", "10.03", "11.5"]).unwrap());
    let time = minute.map_or(String::new(), |minute| format!("2026-03-02T08:{minute:02}:09Z"));
    let (row, at) = (format!("{part},C{},{value},{time}", random.u8(1..3)), random.usize(..=rows.len()));
    match random.u8(..7) {
        0 if !rows.is_empty() => random.shuffle(rows),
        1 if at < rows.len() && rows.len() > 1 => drop(rows.remove(at)),
        2 if at < rows.len() => rows[at] = row,
        3 => rows.insert(at, row),
        _ => rows.push(row),
    }
}

#[test]
fn no_change_to_a_sheet_doubles_or_drops_a_row_in_silence() {
    let (mut refused, mut loaded) = (0, 0);
    for seed in 0..40 {
        let (random, is_timed) = (&mut fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let (shop, mut rows) = (Shop::with_plans(&PARTS), Vec::new());
        for step in 0..16 {
            edit(random, &mut rows, is_timed.then_some(step));
            if random.u8(..5) == 0 {
                shop.withdraw(random.choice(PARTS).unwrap(), "10.02");
            }
            let (name, sheet) = (format!("{}.csv", random.u8(..3)), text(TIMED_VALUES, &rows.join(";")));
            let mut expected = shop.rows(is_timed, true);
            for (row, count) in counts(rows.clone()) {
                expected.entry(row).and_modify(|had| *had = count.max(*had)).or_insert(count);
            }
            if shop.try_load(&name, &sheet, Mode::Plain).is_ok() {
                loaded += 1;
            } else {
                refused += 1;
                shop.load_with(&name, &sheet, Mode::OnlyNew);
            }
            assert_eq!(shop.rows(is_timed, true), expected, "seed {seed}, step {step}\n{sheet}");
        }
    }
    assert!(refused > 100 && loaded > 100, "{refused} were refused and {loaded} loaded");
}

#[test]
fn after_each_replace_the_parts_have_just_the_sheets_rows() {
    for seed in 0..40 {
        let (random, is_timed) = (&mut fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let (shop, mut rows) = (Shop::with_plans(&PARTS), Vec::new());
        // With these, the sheet always names both parts.
        let kept = PARTS.map(|part| format!("{part},C3,1,{}", if is_timed { "2026-03-02T07:00:09Z" } else { "" }));
        for step in 0..16 {
            edit(random, &mut rows, is_timed.then_some(step / 8));
            let all = [&kept[..], &rows].concat();
            shop.load_with("sheet.csv", &text(TIMED_VALUES, &all.join(";")), Mode::Replace);
            assert_eq!(shop.rows(is_timed, false), counts(all.clone()), "seed {seed}, step {step}");
            let counting = PARTS.iter().flat_map(|part| ["C1", "C2", "C3"].map(|name| shop.counting(part, name).0));
            assert_eq!(counting.sum::<u64>(), all.len() as u64, "seed {seed}, step {step}");
        }
    }
}
