//! Random histories with forks, twins and prefixes, offered in random orders among faults, against a slow model.

use crate::fixtures::*;
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::Named;

const PARTS: [&str; 4] = ["a", "b", "c", "d"];

fn history(rng: &mut Rng) -> Vec<Vec<Pack>> {
    history_with(rng, 40, |_, _, _, _| Vec::new())
}

/// `extras` gives further items for each pack, from its author and the runs and suffixes so far.
pub fn history_with(
    rng: &mut Rng,
    count: usize,
    extras: impl Fn(&mut Rng, &mut Author, &[Run], &[Vec<Pack>]) -> Vec<Item>,
) -> Vec<Vec<Pack>> {
    let mut authors = [tablet(1), tablet(2), tablet(3), plant(1), plant(2)];
    let mut backups = authors.clone();
    let (mut runs, mut plans, mut suffixes) = (Vec::<Run>::new(), Vec::new(), Vec::new());
    let some_entry = |rng: &mut Rng, runs: &[Run], part: &str| {
        let run = rng.choice(runs.iter().rev().filter(|run| run.part() == part).take(4).collect::<Vec<_>>())?;
        Some(if rng.u8(..4) == 0 { run.entries().nth(rng.usize(..run.count() as usize))?.0 } else { run.last() })
    };
    for _ in 0..count {
        let who = rng.usize(..authors.len());
        match rng.u8(..10) {
            0 => authors[who].tip = backups[who].tip,
            1 => backups[who] = authors[who].clone(),
            _ => {}
        }
        let (author, mut suffix) = (&mut authors[who], Vec::new());
        for packs_left in (0..rng.usize(1..3)).rev() {
            let mut items = Vec::new();
            for _ in 0..rng.usize(1..4) {
                let part = PARTS[rng.usize(..PARTS.len())];
                let mut parents: Vec<_> = (0..rng.usize(..3)).filter_map(|_| some_entry(rng, &runs, part)).collect();
                // A submission may be named, but is not a valid parent.
                parents.retain(|at| {
                    !runs.iter().any(|run| run.summary().key.is_some() && run.count_through(*at) == Some(1))
                });
                let own = rng.choice(runs.iter().filter(|run| run.writer() == author.id()).collect::<Vec<_>>());
                let run = match (author.identity.role(), own) {
                    (Role::Plant, _) => {
                        if rng.u8(..4) == 0 {
                            let (id, item) = plan(&format!("C{}", plans.len()));
                            plans.push(id);
                            items.push(item);
                        }
                        let named = some_entry(rng, &runs, "d").filter(|_| part != "d");
                        let named = named.map(|entry| Named {
                            part: "d".into(),
                            basis: [entry].into_iter().collect(),
                            written: false,
                        });
                        let plan = rng.choice(&plans).copied().filter(|_| rng.bool());
                        author.order(&format!("key-{}", runs.len()), part, &parents, plan, Vec::from_iter(named))
                    }
                    // A twin of an earlier run, a prefix of it, or either one going on differently.
                    (_, Some(earlier)) if rng.u8(..3) == 0 => {
                        let mut run = author.begin(earlier.part(), earlier.parents());
                        for (entry, _) in earlier.decoded().take(rng.usize(1..=earlier.count() as usize + 1)) {
                            run.push(&entry);
                        }
                        author.measure(&mut run, rng.usize(..2));
                        run.finish().unwrap()
                    }
                    _ => author.patches(part, &parents, rng.usize(1..20)),
                };
                items.push(Item::Run(run.clone()));
                runs.push(run);
            }
            let more = extras(rng, author, &runs, &suffixes);
            runs.extend(more.iter().filter_map(Item::run).cloned());
            items.extend(more);
            suffix.push(author.seal_items(items, packs_left > 0));
        }
        suffixes.push(suffix);
    }
    suffixes
}

#[derive(Clone, Default)]
struct Model {
    packs: Vec<Pack>,
    seals: BTreeMap<(WriterId, Tip), Option<Tip>>,
    entries: BTreeSet<(String, Position)>,
    lanes: BTreeMap<String, Vec<Position>>,
    plans: BTreeSet<PlanId>,
    /// For each suffix that was new, which of `packs` it brought, and how many entries.
    admitted: Vec<(std::ops::Range<usize>, usize)>,
}

impl Model {
    /// Whether the suffix was new, or none if a cause is missing.
    fn admit(&mut self, suffix: &[Pack]) -> Option<bool> {
        let mut next = self.clone();
        for pack in suffix {
            let seal = pack.seal().unwrap();
            if next.seals.insert((seal.writer, seal.tip()), seal.previous_tip()).is_some() {
                continue;
            }
            seal.previous_tip().is_none_or(|tip| next.seals.contains_key(&(seal.writer, tip))).then_some(())?;
            next.packs.push(pack.clone());
            for item in pack.items().unwrap() {
                if let Item::Plan(bytes) = &item {
                    next.plans.insert(PlanId(Domain::Plan.hash(bytes)));
                }
                let Some(run) = item.run() else { continue };
                let holds =
                    |part: &str, all: &[Position]| all.iter().all(|at| next.entries.contains(&(part.into(), *at)));
                let named = run.summary().named.iter().all(|(part, basis)| holds(part, basis.positions()));
                let planned = run.summary().plans.iter().all(|plan| next.plans.contains(plan));
                (holds(run.part(), run.parents()) && named && planned).then_some(())?;
                next.entries.extend(run.entries().map(|(position, _)| (run.part().into(), position)));
                next.lanes.entry(run.part().into()).or_default().push(run.last());
            }
        }
        let packs = self.packs.len()..next.packs.len();
        let is_new = !packs.is_empty();
        next.admitted.extend(is_new.then_some((packs, next.entries.len() - self.entries.len())));
        *self = next;
        Some(is_new)
    }

    fn line(&self, writer: WriterId, tip: Tip) -> impl Iterator<Item = Tip> {
        std::iter::successors(Some(tip), move |tip| self.seals[&(writer, *tip)])
    }

    fn check(&self, held: &Snapshot, rng: &mut Rng) -> Result<()> {
        assert_eq!(held.entries(), self.entries.len() as u64);
        for part in PARTS {
            assert_eq!(lane(held, part)?, self.lanes.get(part).cloned().unwrap_or_default());
        }
        if let Some((part, position)) = rng.choice(&self.entries) {
            assert!(held.find(part, *position)?.is_some());
            assert!(held.find(part, Position { id: EntryId([1; 32]), ..*position })?.is_none());
        }
        let mut tips: BTreeMap<WriterId, Vec<Tip>> = BTreeMap::new();
        for &(writer, tip) in
            self.seals.keys().filter(|(_, tip)| !self.seals.values().any(|before| *before == Some(*tip)))
        {
            tips.entry(writer).or_default().push(tip);
        }
        assert_eq!(held.all_tips().collect::<BTreeMap<_, _>>(), tips);
        assert_eq!(held.forks().count(), tips.values().filter(|tips| tips.len() > 1).count());

        let (mut asked, mut theirs) = (Vec::new(), BTreeSet::new());
        for (&writer, tips) in &tips {
            let mut some: Vec<Tip> =
                self.seals.keys().filter(|seal| seal.0 == writer && rng.u8(..4) == 0).map(|seal| seal.1).collect();
            for &tip in &some {
                theirs.extend(self.line(writer, tip));
                assert_eq!(
                    held.descends(writer, tips[0], tip).known()?,
                    self.line(writer, tips[0]).any(|seal| seal == tip)
                );
            }
            some.push(Tip { number: SealNumber(rng.u64(1..9)), id: SealId([9; 32]) });
            asked.push((writer, some));
            let behind = |tip: &Tip| self.line(writer, *tip).zip(0_u32..).filter(|(_, far)| far.count_ones() <= 1);
            let locator: BTreeSet<Tip> = tips.iter().flat_map(behind).map(|(tip, _)| tip).collect();
            assert_eq!(held.locator(writer)?, Vec::from_iter(locator));
        }
        let lacked: Vec<_> =
            self.packs.iter().filter(|pack| !theirs.contains(&tip(pack))).map(|pack| pack.bytes().clone()).collect();
        assert_eq!(held.missing(&asked).map(|pack| Ok(pack?.bytes)).collect::<Result<Vec<_>>>()?, lacked);
        Ok(())
    }
}

fn verified(store: &Store, suffix: &[Pack]) -> Option<Verified> {
    match store.verify_packs(suffix, Source::Peer) {
        Err(Error::Missing(Missing::Enrolment(_))) => None,
        suffix => Some(suffix.unwrap()),
    }
}

fn judge(writer: &Writer<'_>, model: &mut Model, packs: &[Pack], outcome: Outcome) -> Result<()> {
    match (outcome, model.admit(packs)) {
        (Outcome::Ready, Some(true)) | (Outcome::Known, Some(false)) => {}
        (Outcome::Deferred(missing), None) => assert!(!writer.snapshot().holds(&missing).known()?),
        mismatch => panic!("the store and the model disagree: {mismatch:?}"),
    }
    Ok(())
}

/// Some are prepared before the lock.
fn add_each<'a>(
    store: &'a Store,
    offers: &[(&[Pack], Verified)],
    model: &mut Model,
    rng: &mut Rng,
) -> Result<Writer<'a>> {
    let prepared = offers.iter().map(|(_, suffix)| rng.bool().then(|| store.prepare(suffix)).transpose());
    let (prepared, mut writer) = (prepared.collect::<Result<Vec<_>>>()?, store.writer());
    for ((packs, suffix), prepared) in offers.iter().zip(prepared) {
        let outcome = match prepared {
            Some(prepared) => writer.add_prepared(prepared)?,
            None => writer.add(suffix)?,
        };
        judge(&writer, model, packs, outcome)?;
    }
    Ok(writer)
}

/// Those that were added must be in a causal order, and none that was left out may have all its causes afterwards.
fn add_all<'a>(store: &'a Store, offers: &[(&[Pack], Verified)], model: &mut Model) -> Result<Writer<'a>> {
    let Batch { writer, outcomes, added } = store.batch(&Vec::from_iter(offers.iter().map(|(_, suffix)| suffix)))?;
    for index in added.iter().copied().chain((0..offers.len()).filter(|index| !added.contains(index))) {
        judge(&writer, model, offers[index].0, outcomes[index].clone())?;
    }
    Ok(writer)
}

/// Offers a batch, and returns the model of what the store would then hold.
fn batch(store: &Store, model: &Model, suffixes: &[&Vec<Pack>], rng: &mut Rng) -> Result<Model> {
    let offers: Vec<_> = suffixes.iter().filter_map(|packs| Some((&packs[..], verified(store, packs)?))).collect();
    let mut next = model.clone();
    let mut writer =
        if rng.bool() { add_each(store, &offers, &mut next, rng)? } else { add_all(store, &offers, &mut next)? };
    next.check(writer.snapshot(), rng)?;
    model.check(&store.snapshot(), rng)?;
    if rng.u8(..8) == 0 {
        return Ok(model.clone());
    }
    let commit = writer.commit()?;
    let expected = &next.admitted[model.admitted.len()..];
    assert!(commit.suffixes.iter().map(|it| it.new_entries as usize).eq(expected.iter().map(|it| it.1)));
    for (Admitted { range, .. }, (packs, _)) in commit.suffixes.iter().zip(expected) {
        let logged = commit.snapshot.packs_between(range.clone()).map(|pack| pack.unwrap().1);
        assert!(logged.eq(next.packs[packs.clone()].iter().map(|pack| pack.bytes().clone())));
    }
    let moved: BTreeSet<_> = next.packs[model.packs.len()..].iter().map(|pack| pack.seal().unwrap().writer).collect();
    assert_eq!(commit.moved, Vec::from_iter(moved));
    Ok(next)
}

fn run(seed: u64) -> Vec<bytes::Bytes> {
    let first_dictionary_packs = if seed % 2 == 1 { 2 } else { options().first_dictionary_packs };
    // Only suffixes that are not large are joined.
    let large_suffix_bytes = if seed % 4 < 2 { 1 << 20 } else { options().large_suffix_bytes };
    let (file_bytes, has_heads) =
        (if seed.is_multiple_of(3) { 3000 } else { options().file_bytes }, !seed.is_multiple_of(5));
    let open = |disk: &MemoryDisk| {
        Store::open(
            Arc::new(disk.clone()),
            Options { first_dictionary_packs, large_suffix_bytes, file_bytes, has_heads, ..options() },
        )
    };
    let (rng, disk) = (&mut Rng::with_seed(seed), MemoryDisk::new(seed));
    let suffixes = history(rng);
    let (mut store, mut model, mut flips) = (open(&disk).unwrap(), Model::default(), 0);
    let mut first_mark_flips = 0;
    loop {
        let lacks = |suffix: &Vec<Pack>| !model.seals.keys().any(|seal| seal.1 == tip(&suffix[suffix.len() - 1]));
        let Some(first) = suffixes.iter().position(lacks) else { break };
        let near = first.saturating_sub(2)..suffixes.len().min(first + 7);
        let chosen: Vec<_> = (0..rng.usize(1..9)).map(|_| &suffixes[rng.usize(near.clone())]).collect();
        if rng.u8(..10) == 0 {
            disk.fail_sync_after(if rng.bool() { 0 } else { rng.u64(..8) });
        }
        match batch(&store, &model, &chosen, rng) {
            Ok(next) => model = next,
            Err(Error::Io(_)) => {}
            Err(Error::IndexDamaged) => drop(try_settle(&store)),
            // Two flips have met in one chunk.
            Err(Error::Damaged(Damage { pack: Some((_, damaged)), .. })) if flips > 1 => {
                disk.heal();
                let copy = suffixes.iter().find(|suffix| suffix.iter().any(|pack| tip(pack) == damaged)).unwrap();
                assert!(matches!(try_offer(&store, copy), Ok(Outcome::Known) | Err(Error::IndexDamaged)));
            }
            Err(error) => panic!("seed {seed}: {error}"),
        }
        disk.heal();
        match rng.u8(..12) {
            0..4 => assert!(matches!(store.maintain(), Ok(()) | Err(Error::IndexDamaged))),
            4..8 => {
                drop(store);
                if rng.bool() {
                    disk.power_loss();
                }
                if rng.u8(..3) == 0 {
                    disk.flip_random_bit("index.");
                }
                store = match open(&disk) {
                    // With its first record past repair and its only other mark lost, a log is left as it is.
                    Err(Error::Unreadable(_)) if first_mark_flips > 1 => return Vec::new(),
                    store => store.unwrap(),
                };
                if store.recovery().cut_at.is_some() {
                    assert!(flips > 1);
                    model = Model::default();
                    for pack in store.snapshot().scan() {
                        let pack = Pack::parse(pack.unwrap().1, root().fleet()).unwrap();
                        assert_eq!(model.admit(&[pack]), Some(true), "what is kept must be causally closed");
                    }
                }
            }
            8 => {
                // A new log has no bit to flip while its first mark is being written again.
                let Some((name, bit)) = disk.flip_random_bit("log.v") else { continue };
                flips += 1;
                first_mark_flips += u32::from(name == names(&disk, "log.v")[0] && bit - 8 * records_offset(&name) < 64);
            }
            _ => {}
        }
    }
    let logged: Vec<_> = store.snapshot().scan().map(|pack| pack.unwrap().1).collect();
    assert!(logged.iter().eq(model.packs.iter().map(Pack::bytes)));
    disk.list().unwrap().iter().map(|name| disk.map(name).unwrap()).collect()
}

#[test]
fn the_store_agrees_with_the_model() {
    let seed = |name, default| std::env::var(name).map_or(default, |seed| seed.parse().unwrap());
    for seed in seed("TWINLAW_FIRST_SEED", 0)..=seed("TWINLAW_LAST_SEED", 79) {
        println!("seed {seed}");
        run(seed);
    }
}

#[test]
fn a_seed_leaves_the_same_bytes_on_disk() {
    assert!(run(3) == run(3));
}
