//! The rows that a part has from files, by any writer and in any state.

use super::logs::log_of;
use super::memory::{Log, Memory, name};
use super::row::{Gatherer, Row, measure};
use foldhash::{HashMap, HashSet};
use twinlaw_files::Source;
use twinlaw_history::entry::{Body, Correction, Decimal, Entry, Patch, Tie, Time, Verdict};
use twinlaw_history::{EntryId, Lane, Nonce, Run, WriterId};
use twinlaw_laws::{REPLACED, State, is_of_a_load, place_in_call};
use twinlaw_replica::Result;

/// The first schema whose runs say whether they are of a load, and which values are one result.
pub(super) const STATING_SCHEMA: u64 = 4;

pub(super) type Value = (Option<Decimal>, Option<Verdict>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It may be corrected or voided.
    Stands,
    Withdrawn,
    /// Withdrawn by a corrected file.
    Replaced,
}

pub(super) struct Held<'a> {
    pub row: Row<'a, (EntryId, &'a Run)>,
    pub content: Vec<u8>,
    /// None if nothing shows which file it is from, or that it is from one.
    pub log: Option<Log>,
    /// The other logs in which this tablet has a copy of it, by loads that it does not remember.
    pub further_logs: Vec<Log>,
    /// By this tablet's clock, if this tablet remembers the load.
    pub loaded_at: Option<Time>,
    pub standing: Standing,
    /// An order has voided it by its id.
    pub is_voided: bool,
    /// Its values, and those that corrections gave them.
    pub values: Vec<Value>,
}

impl<'a> Held<'a> {
    pub fn run(&self) -> &'a Run {
        self.row.head.0.1
    }

    pub fn at(&self) -> Time {
        self.row.head.1.at
    }

    /// Whether an earlier release may have read less of its file than is read now.
    pub fn is_of_an_earlier_reader(&self) -> bool {
        !is_of_a_load(self.run())
    }

    /// Whether someone has voided, withdrawn or corrected it by its id.
    pub fn is_taken_back(&self) -> bool {
        let is_corrected = self.standing == Standing::Stands && self.values.len() > self.row.patches().count();
        self.is_voided || self.standing == Standing::Withdrawn || is_corrected
    }

    /// What must be withdrawn to take it back. Only a stated tie is sure to take a further value along.
    pub fn targets(&self) -> Vec<EntryId> {
        let untied = self.row.patches().filter(|(_, patch)| measure(patch).is_some_and(|it| it.tie.is_none()));
        untied.map(|((id, _), _)| *id).collect()
    }

    /// Where it is from, for a message.
    pub fn origin(&self) -> String {
        self.row.head.1.source.map_or_else(|| format!("entry {}", self.row.head.0.0), str::to_owned)
    }
}

/// Which patches with no sign of a file count as from one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Unmarked {
    None,
    /// Those releases left no sign on the patches of JSON Lines.
    OfEarlierReleases,
    All,
}

/// Earlier releases told further values by the names of their samples.
pub(super) fn tie_by_name(sample: &str) -> Option<Tie> {
    match sample.rsplit('/').next()? {
        "min" | "max" | "to" | "overall" => Some(Tie::Value { back: 1 }),
        last => last.strip_prefix("gauge ")?.parse::<usize>().ok().map(|_| Tie::Gauge { ahead: 1 }),
    }
}

pub(super) fn file_of<'a>(patch: &Patch<'a>) -> Option<&'a str> {
    Some(Source::parse(patch.source?)?.file)
}

/// Copies count once. A row is of the log of the first of its copies that this tablet remembers loading, or else has written.
pub(super) fn rows<'a>(
    lane: &'a Lane,
    state: &State,
    me: WriterId,
    unmarked: Unmarked,
    memory: &Memory<'_>,
) -> Result<Vec<Held<'a>>> {
    let (mut rows, mut corrections) = (Vec::new(), Vec::new());
    let mut gatherers = HashMap::<(WriterId, Nonce), _>::default();
    let (mut firsts, mut copies) = (HashMap::default(), HashMap::default());
    let mut later_loads = HashMap::<EntryId, Vec<Nonce>>::default();
    for (run, held) in lane.runs().iter().map(|it| (&*it.run, it.held as usize)).filter(|(run, _)| !run.is_order()) {
        let (is_loaded, is_earlier, nonce) = (is_of_a_load(run), run.schema() < STATING_SCHEMA, run.header().nonce);
        let counts_all =
            is_loaded || unmarked == Unmarked::All || (unmarked == Unmarked::OfEarlierReleases && is_earlier);
        let (call, first_place) = (((!is_loaded).then(|| run.writer()), nonce), place_in_call(run));
        for (index, (position, entry)) in (0..).zip(run.entries()).skip(held) {
            let Entry::Patch(patch) = entry else { continue };
            if let Body::Correct(correction) = patch.body {
                corrections.push(correction);
            }
            if !counts_all && file_of(&patch).is_none() {
                continue;
            }
            let in_call = first_place.map(|first| (Some(call), first + index, None));
            let by_mark = (patch.row_mark != 0).then(|| (None, patch.row_mark, patch.marked_value()));
            let first = by_mark.and_then(|_| state.first_reading(&position.id));
            let first = first.or_else(|| Some(*firsts.entry(by_mark.or(in_call)?).or_insert(position.id)));
            if let Some(first) = first.filter(|first| *first != position.id) {
                copies.insert(position.id, first);
                later_loads.entry(first).or_default().push(nonce);
                continue;
            }
            let by_name =
                |sample: Option<&str>| tie_by_name(sample.filter(|_| is_earlier && file_of(&patch).is_some())?);
            let tie = measure(&patch).and_then(|it| it.tie.or_else(|| by_name(it.sample)));
            let gatherer = gatherers.entry((run.writer(), nonce)).or_insert_with(Gatherer::new);
            gatherer.add(&mut rows, ((position.id, run), patch), tie);
        }
    }
    let mut corrected = HashMap::<_, Vec<_>>::default();
    corrections
        .into_iter()
        .for_each(|it| corrected.entry(*copies.get(&it.target).unwrap_or(&it.target)).or_default().push(it));
    let nonces = HashSet::from_iter(
        gatherers.into_keys().map(|(_, nonce)| nonce).chain(later_loads.values().flatten().copied()),
    );
    let loads = nonces.into_iter().map(|nonce| Ok((nonce, memory.load(&nonce)?))).collect::<Result<HashMap<_, _>>>()?;
    let own = lane.runs().iter().map(|it| &*it.run).filter(|run| run.writer() == me);
    let mut own_logs = HashMap::<_, Vec<_>>::default();
    for run in own.filter(|run| is_of_a_load(run)) {
        let logs = own_logs.entry(run.header().nonce).or_default();
        logs.extend(Some(log_of(run)).filter(|log| !logs.contains(log)));
    }
    let held = |row: Row<'a, (EntryId, &'a Run)>| {
        let of = |id: &EntryId| corrected.get(id).into_iter().flatten();
        let ((id, run), patch) = &row.head;
        let withdrawals = of(id).filter(|it| it.is_withdrawal());
        let standing = withdrawals.map(|it| if it.text == REPLACED { Standing::Replaced } else { Standing::Withdrawn });
        let fixes = row.patches().flat_map(|((id, _), _)| of(id)).filter(|it| !it.is_withdrawal());
        let values = row.patches().filter_map(|(_, patch)| measure(patch)).map(|it| (it.value, it.verdict));
        let nonce = run.header().nonce;
        let of_copies = [&nonce].into_iter().chain(later_loads.get(id).into_iter().flatten());
        let loaded = of_copies.clone().find_map(|nonce| *loads.get(nonce)?);
        let is_forgotten = |nonce, log: &Log| loads.get(nonce).copied().flatten().is_none_or(|it| it.log != *log);
        let forgotten = |nonce| own_logs.get(nonce).into_iter().flatten().filter(move |log| is_forgotten(nonce, log));
        let mut logs = loaded.map(|it| it.log).into_iter().chain(of_copies.flat_map(forgotten).copied());
        let log = logs.next();
        let is_voided = row.patches().any(|((id, _), _)| state.is_voided_by_id(id));
        let by_name = |file: &str| nonce_of(name("earlier", &[&run.writer().0, &nonce, file.as_bytes()]));
        Held {
            content: row.content(),
            log: if is_of_a_load(run) { Some(log.unwrap_or(nonce)) } else { file_of(patch).map(by_name) },
            further_logs: logs.filter(|it| Some(*it) != log).collect(),
            loaded_at: loaded.map(|it| it.at),
            standing: standing.min().unwrap_or(Standing::Stands),
            is_voided,
            values: values.chain(fixes.map(|&Correction { value, verdict, .. }| (value, verdict))).collect(),
            row,
        }
    };
    Ok(rows.into_iter().map(held).collect())
}

pub(super) fn nonce_of(name: twinlaw_history::KeyId) -> Nonce {
    *name.0.first_chunk().expect("8 of 32 bytes")
}
