//! What a replay trusted, what it checked, and what it cannot show.

use super::why::tell_a_components_finding;
use super::{Report, counted, entry_count, time};
use crate::contents::Doubt;
use crate::{Dossier, View};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_laws::{Laws, order_of};

impl View<'_> {
    /// What an auditor must know beside this view's reading.
    pub fn summary(&self) -> String {
        let (dossier, mut report) = (self.dossier, Report::default());
        let (exporter, at) = (&dossier.exporter, time(dossier.claim.at_ms));
        report.line(match dossier.is_fleet_pinned {
            true => format!("Trusted fleet {}, as asked.", exporter.fleet()),
            false => format!(
                "Trusted fleet {}, on the file's own word. Anyone can found a fleet: give --fleet with the id that \
                 you expect.",
                exporter.fleet()
            ),
        });
        report.line(format_args!("Exported by {} {} at {at}.", exporter.role(), exporter.name().escape_debug()));
        report.line(format_args!(
            "Checked every hash and signature of {} in {}, and judged {} true.",
            entry_count(dossier.lanes.values().map(|proven| proven.lane.entries()).sum()),
            counted(dossier.lanes.len() as u64, "lane", "lanes"),
            counted(dossier.true_receipts, "receipt", "receipts"),
        ));
        report.line(format_args!(
            "Part {:?} reads {}. The file is complete only up to its basis: other nodes may hold entries that it lacks.",
            self.part,
            self.status()
        ));
        if dossier.claim.is_as_held {
            report.line("The export was made as held. It may lack a void or a hold that the part is owed, and read better than the part is.");
        }
        let beyond = self.whole.lane.entries() - self.lane.entries();
        if beyond > 0 {
            let (beyond, status) = (entry_count(beyond), dossier.whole_state(self.whole).status());
            report.line(format_args!(
                "The exporter held {beyond} beyond this basis. With those, the part reads {status}."
            ));
        }
        let deep = self.deep(self.state.laws());
        let components = deep.worst_first(self.part);
        if let Some((status, part)) = components.first() {
            let status = status.map_or("is not in the file".into(), |status| format!("reads {status}"));
            report.line(format_args!("Its worst component, {part:?}, {status}."));
        }
        tell_a_components_finding(&mut report, &components, &deep);
        self.tell_newer_laws(&mut report);
        let pieces = self.state.pieces().count() as u64;
        if pieces > 0 {
            report.line(format_args!(
                "It holds a piece of a lost shift or order, in {}. What else was written with it is gone.",
                counted(pieces, "run", "runs")
            ));
        }
        let cited: BTreeSet<_> =
            self.lane.runs().iter().flat_map(|held| &held.run.summary().photos).map(|it| it.0).collect();
        if !cited.is_empty() {
            let carried = cited.iter().filter(|photo| dossier.photos().contains_key(photo)).count();
            report.line(format_args!(
                "It cites {}, and the file has {carried}.",
                counted(cited.len() as u64, "photo", "photos")
            ));
        }
        dossier.tell_revocations(&mut report);
        self.tell_stampers(&mut report);
        self.tell_unchecked(&mut report, components.iter().map(|(_, part)| part.as_str()).collect());
        report.0
    }

    fn tell_newer_laws(&self, report: &mut Report) {
        let (laws, newest) = (self.state.laws(), Laws::OF_STATUSES);
        if laws >= newest {
            return;
        }
        let status = self.state.clone().under(newest).status();
        if status < self.status() {
            report.line(format_args!(
                "This reading is by laws {laws}. By laws {newest}, the part reads worse: {status}."
            ));
        }
        let (then, now) = (self.deep(laws).parts, self.deep(newest).parts);
        let worse = now.iter().filter(|(part, status)| *part != self.part && **status < then[*part]);
        if let Some((status, part)) = worse.filter_map(|(part, status)| Some(((*status)?, part))).min() {
            report.line(format_args!("By laws {newest}, its component {part:?} reads worse: {status}."));
        }
    }

    fn tell_unchecked(&self, report: &mut Report, components: BTreeSet<&str>) {
        let all = self.dossier.unchecked.iter();
        let (mut own, others): (Vec<_>, Vec<_>) =
            all.partition(|it| it.part == self.part || components.contains(&*it.part));
        if !others.is_empty() {
            let others = counted(others.len() as u64, "receipt", "receipts");
            report.line(format_args!(
                "In lanes that are neither this part's nor a component's, {others} could not be judged."
            ));
        }
        own.sort_by_key(|unchecked| unchecked.part != self.part);
        let told = own.iter().map(|it| format!("{:.12} in part {:?}: {}", it.receipt.id, it.part, it.lacks));
        report.list("Receipts left unchecked, for lack of another lane", own.len() as u64, told);
    }
}

impl Dossier {
    fn tell_revocations(&self, report: &mut Report) {
        if self.contents.revoked.contains_key(&self.exporter.id()) {
            report.line("The exporter has been revoked, so its statement of the heads may be a thief's.");
        }
        let all = self.lanes.par_iter().flat_map(|(_, proven)| proven.lane.runs());
        let known = all.filter_map(|held| order_of(&held.run)?.1.root).max();
        let carried: u64 = self.contents.roots.values().sum();
        if let Some(known) = known.filter(|known| known.0 > carried) {
            report.line(format_args!(
                "A receipt knew of {known} of the roots' seals, and the file has {carried}. It may lack a revocation."
            ));
        }
        let mut untrusted = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for (part, lane) in &self.lanes {
            for (doubt, writer) in self.untrusted_entries(lane).into_values() {
                *untrusted.entry(doubt).or_default().entry((self.name_of(writer), part)).or_default() += 1;
            }
        }
        for (doubt, counts) in untrusted.into_iter().rev() {
            let told = counts.iter().map(|((writer, part), count)| {
                format!("{} in part {part:?}, by {}", entry_count(*count), writer.escape_debug())
            });
            let title = match doubt {
                Doubt::Later => "Sealed after a revoked writer's last trusted seal",
                Doubt::Unproven => "By a revoked writer, and the file cannot show when they were sealed",
            };
            report.list(title, counts.len() as u64, told);
        }
    }
}
