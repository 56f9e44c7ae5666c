//! What plants knew of a part at a time, as `spec/dating.md` defines it.
//!
//! A date only shows that a plant held a run by then. So a run counts as learnt later only by a date of its own, or by a cause that was.

use crate::lanes::ProvenLane;
use crate::{Dossier, NotInExport, View};
use std::collections::BTreeMap;
use twinlaw_history::entry::{Law, Time};
use twinlaw_history::{Basis, Position, Run};
use twinlaw_laws::order_of;

/// One lane at a time. The lists have its patches and receipts that were not known, ascending.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Dating {
    /// It is empty if nothing was known.
    pub basis: Basis,
    pub later: Vec<Position>,
    /// The file cannot say whether a plant had these.
    pub undated: Vec<Position>,
}

/// A part and its components at a time.
pub struct KnownAt<'a> {
    pub(crate) dossier: &'a Dossier,
    pub(crate) part: &'a str,
    pub(crate) at: Time,
    /// None if nothing of the part was known.
    pub view: Option<View<'a>>,
    /// The part's, and each of its components' that the file has.
    pub lanes: BTreeMap<&'a str, Dating>,
}

impl KnownAt<'_> {
    pub fn later(&self) -> usize {
        self.lanes.values().map(|it| it.later.len()).sum()
    }

    pub fn undated(&self) -> usize {
        self.lanes.values().map(|it| it.undated.len()).sum()
    }

    pub fn is_sure(&self) -> bool {
        self.view.is_some() && self.undated() == 0
    }
}

impl Dossier {
    pub fn known_at(&self, part: &str, at: Time) -> Result<KnownAt<'_>, NotInExport> {
        let (part, whole) = self.lanes.get_key_value(part).ok_or_else(|| NotInExport::Part(part.to_owned()))?;
        let own = self.date(whole, at);
        let view = (!own.basis.positions().is_empty()).then(|| self.view(part, Some(&own.basis))).transpose()?;
        let view = view.map(|view| View { known_at: Some(at), ..view });
        let components = view.iter().flat_map(View::components).filter_map(|(_, it)| self.lanes.get_key_value(&it));
        let lanes = components.map(|(part, whole)| (&**part, self.date(whole, at))).chain([(&**part, own)]).collect();
        Ok(KnownAt { dossier: self, part, at, view, lanes })
    }

    /// Each time by which a plant held a run, and whether no plant is likely to have held it before.
    fn dates(&self, whole: &ProvenLane, index: usize) -> impl Iterator<Item = (i64, bool)> {
        let run = &whole.lane.runs()[index].run;
        let signed = order_of(run).filter(|_| self.contents.trusts_run(run, whole.seals[index]));
        self.sightings.dates(whole, index).chain(signed.map(|(_, receipt)| (receipt.at.unix_ms(), true)))
    }

    pub(crate) fn date(&self, whole: &ProvenLane, at: Time) -> Dating {
        let runs = whole.lane.runs();
        let is_dated = |index: &usize| self.dates(whole, *index).any(|(at_ms, _)| at_ms <= at.unix_ms());
        let dated = Basis::from_iter((0..runs.len()).filter(is_dated).map(|index| runs[index].run.last()));
        let known = whole.lane.at(&dated).expect("these are the lane's own runs");
        // Entries are a set by id, so a run may be known through its twin or in part.
        let ids = |run: &Run| Vec::from_iter(run.entries().map(|(position, _)| position));
        let (ends, has_twins) =
            (known.runs().iter().map(|held| held.run.last()), runs.iter().any(|held| held.held > 0));
        let ends = foldhash::HashSet::from_iter(ends);
        let is_known = |run: &Run| ends.contains(&run.last()) || (has_twins && known.find(run.last()).is_some());
        let mut others = Vec::from_iter((0..runs.len()).filter(|index| !is_known(&runs[*index].run)));
        others.sort_by_key(|index| runs[*index].run.last());
        let begun = known.runs().iter().map(|held| ((held.run.writer(), held.run.header_bytes()), &*held.run));
        let mut starts = foldhash::HashMap::<_, Vec<_>>::default();
        begun.for_each(|(header, run)| starts.entry(header).or_default().push(run));
        let (mut dating, mut later) =
            (Dating { basis: known.heads(), ..Dating::default() }, foldhash::HashSet::default());
        for (index, run) in others.into_iter().map(|index| (index, &*runs[index].run)) {
            let is_later =
                self.dates(whole, index).any(|(_, is_own)| is_own) || run.parents().iter().any(|it| later.contains(it));
            later.extend(is_later.then(|| run.last()));
            let shared = starts.get(&(run.writer(), run.header_bytes())).into_iter().flatten();
            let shared = shared.map(|start| start.shared_entries(run)).max().unwrap_or(0) as usize;
            let told = match run.law() {
                Law::Merge => ids(run).split_off(shared),
                _ => Vec::from_iter(order_of(run).map(|_| run.last())),
            };
            if is_later { &mut dating.later } else { &mut dating.undated }.extend(told);
        }
        for list in [&mut dating.later, &mut dating.undated] {
            list.sort_unstable();
            list.dedup();
        }
        dating
    }
}
