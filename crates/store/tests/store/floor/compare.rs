//! Asking two stores that hold the same history every question, and checking each order that must be causal.

use super::all_chains;
use crate::fixtures::*;
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

/// What there is to ask about, held or not.
#[derive(Default)]
pub struct Subjects {
    runs: Vec<Run>,
    seals: Vec<(WriterId, Tip)>,
    plans: Vec<PlanId>,
    pub photos: Vec<PhotoId>,
}

impl Subjects {
    pub fn of<'a>(packs: impl Iterator<Item = &'a Pack>) -> Subjects {
        let mut all = Subjects::default();
        for pack in packs {
            all.seals.extend(pack.seal().map(|seal| (seal.writer, seal.tip())));
            for item in pack.items().unwrap() {
                match item {
                    Item::Plan(bytes) => all.plans.push(PlanId(Domain::Plan.hash(&bytes))),
                    Item::Photo(bytes) => all.photos.push(PhotoId(Domain::Photo.hash(&bytes))),
                    item => all.runs.extend(item.into_run()),
                }
            }
        }
        all
    }
}

/// Each store has an order of its own.
fn sorted<T: Debug>(found: impl IntoIterator<Item = T>) -> Vec<String> {
    let mut found = Vec::from_iter(found.into_iter().map(|it| format!("{it:?}")));
    found.sort_unstable();
    found
}

fn whole_lane(held: &Snapshot, part: &str) -> Result<impl PartialEq + Debug + use<>> {
    let (places, mut entries, mut reader) = (held.lane(part, START)?, BTreeSet::new(), held.run_reader());
    assert!(places.is_sorted());
    let (mut found, seals) = (Vec::new(), twinlaw_archive::gather(places.iter().map(|it| held.seal_at(it.position)))?);
    for ((place, seal), (run, proof)) in places.iter().zip(seals).zip(held.load_proven(part, &places)?) {
        assert!(run.parents().iter().all(|parent| entries.contains(parent)), "a lane is in a causal order");
        entries.extend(run.entries().map(|(position, _)| position));
        assert_eq!(reader.run_to_send(part, place)?.unwrap().bytes(), run.bytes());
        assert_eq!(
            (place.last_height, place.entries, &reader.proof(run.part(), place)?),
            (run.last().height, run.count(), &proof)
        );
        found.push((run.last(), proof, seal.map(|seal| seal.tip())));
    }
    assert_eq!(found.len(), places.len());
    if let Some(middle) = places.get(places.len() / 2).filter(|place| place.position != START) {
        let later = places.iter().filter(|place| place.position >= middle.position);
        assert!(held.lane(part, middle.position)?.iter().eq(later));
    }
    let distinct = Vec::from_iter(held.distinct_lane(part, LogPosition(0))?.into_iter().map(|(place, _)| place));
    Ok((sorted(found), sorted(held.load(part, &distinct)?.iter().map(Run::last))))
}

/// All that a start works out with no archive.
pub fn compare_in_memory(ours: &Snapshot, theirs: &Snapshot) {
    let facts = |held: &Snapshot| {
        let declarations = Vec::from_iter(held.all_tips().map(|(writer, _)| sorted(held.declarations(writer))));
        let (tips, enrolments) = (BTreeMap::from_iter(held.all_tips()), Vec::from_iter(held.enrolments().cloned()));
        (held.entries(), tips, declarations, sorted(held.decrees()), enrolments)
    };
    assert_eq!(facts(ours), facts(theirs));
    let wanted = |held: &Snapshot| Vec::from_iter(held.wanted_photos(PhotoId::default()));
    assert!(wanted(ours).into_iter().filter(|photo| theirs.holds_photo(*photo).is_no()).eq(wanted(theirs)));
}

/// Asks a question until it is not cold.
type Warm<'a> = &'a dyn Fn(&mut dyn FnMut() -> Result<()>);

/// `ours` may be cold, and `warm` then fetches. `theirs` has dropped nothing.
pub fn compare(ours: &Snapshot, theirs: &Snapshot, subjects: &Subjects, rng: &mut Rng, warm: Warm<'_>) {
    macro_rules! same {
        (|$held:ident| $question:expr) => {{
            let ask = |$held: &Snapshot| -> Result<_> { Ok($question) };
            let expected = ask(theirs).unwrap();
            warm(&mut || ask(ours).map(|answer| assert_eq!(answer, expected, "{}", stringify!($question))));
        }};
    }
    compare_in_memory(ours, theirs);
    for part in BTreeSet::from_iter(subjects.runs.iter().map(Run::part).chain(["new"])) {
        same!(|held| whole_lane(held, part)?);
    }
    for run in rng.choose_multiple(&subjects.runs, 6) {
        let (part, real) = (run.part(), run.entries().nth(rng.usize(..run.count() as usize)).unwrap().0);
        for position in [real, run.last(), Position { id: EntryId([1; 32]), ..real }] {
            let entry = Missing::Entry { part: part.to_owned(), position };
            same!(|held| (held.holds(&entry).known()?, held.holder(&entry)?.is_some()));
            same!(|held| held.run_ending_with(part, position)?.map(|place| place.last_height));
            same!(|held| !held.log_alone().holds(&entry).known()? || held.may_hold(&entry).known()?);
            same!(|held| sorted(held.load(part, &held.lane_beyond(part, &[position])?)?.iter().map(Run::last)));
        }
        if let Some(key) = run.summary().key {
            same!(|held| held
                .holds(&Missing::Entry { part: part.to_owned(), position: run.last() })
                .known()?
                .then(|| {
                    let orders = held.orders(key, [part])?;
                    let may_have = held.may_have_order(key, [part], START).known()?;
                    Result::<_>::Ok((may_have, sorted(orders.iter().map(|(run, proof)| (run.last(), proof)))))
                })
                .transpose()?);
        }
    }
    for &(writer, tip) in rng.choose_multiple(&subjects.seals, 6) {
        let own = Vec::from_iter(subjects.seals.iter().filter(|seal| seal.0 == writer).map(|seal| seal.1));
        let (other, number) = (own[rng.usize(..own.len())], SealNumber(rng.u64(1..=tip.number.0)));
        for tip in [tip, Tip { id: SealId([9; 32]), ..tip }] {
            same!(|held| (held.holds_seal(writer, tip).known()?, held.holder(&Missing::Seal { writer, tip })?));
            same!(|held| (held.descends(writer, tip, other).known()?, held.ancestor(writer, tip, number)?));
            same!(|held| held.pack(writer, tip)?.map(|pack| (pack.bytes, pack.more)));
        }
        let lacked = |held: &Snapshot| held.missing(&[(writer, vec![tip, other])]).map(|pack| pack?.tip());
        same!(|held| sorted(lacked(held).collect::<Result<Vec<_>>>()?));
    }
    for (writer, _) in all_chains(theirs) {
        same!(|held| held.open_tips(writer)?);
        same!(|held| held.holder(&Missing::Enrolment(writer))?.map(|(writer, tip)| (writer, tip.number)));
        same!(|held| sorted(held.adopted(writer)?.iter().map(|(run, proof)| (run.last(), proof))));
        let (from, limit) = (SealNumber(rng.u64(1..6)), rng.usize(..4));
        same!(|held| sorted(held.witnesses(writer, from, 1000)?.iter().map(|it| (&it.witness, &it.seal, it.item))));
        same!(|held| held.witnesses(writer, from, limit)?.len());
        let locator = ours.locator(writer).expect("a locator is never cold");
        assert!(ours.tips(writer).iter().all(|tip| locator.contains(tip)));
        assert!(locator.iter().all(|tip| theirs.holds_seal(writer, *tip).is_yes()));
    }
    for plan in &subjects.plans {
        same!(|held| (held.plan(*plan)?, held.holds(&Missing::Plan(*plan)).known()?));
    }
    for photo in &subjects.photos {
        same!(|held| (held.photo(*photo)?, held.holds_photo(*photo).known()?));
    }
}
