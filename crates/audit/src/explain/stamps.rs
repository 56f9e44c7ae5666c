//! Who stamped a part, and what its plan still needs.

use super::entries::quote;
use super::{Report, optional, time};
use crate::View;
use twinlaw_history::entry::{Credential, Meaning, Needs, Stamp, Time};
use twinlaw_laws::{Occasion, ShownNeed};

pub(super) fn stamp(Stamp { says, .. }: &Stamp) -> String {
    let meaning = match &says.meaning {
        Meaning::Release { operation } => format!("the release{}", optional(" of operation ", operation.as_ref())),
        Meaning::Dispose { finding, verdict } => format!("finding {finding:.12} as {verdict}"),
        Meaning::Revise { revision, .. } => format!("revision {}", quote(revision)),
    };
    let (person, role) = (quote(&says.credential.holder().person), says.role.escape_debug());
    format!("{person} as {role}, for {meaning}")
}

pub(super) fn grant(credential: &Credential) -> String {
    let holder = credential.holder();
    let (roles, until) = (holder.roles.join(", "), time(holder.until.unix_ms()));
    format!("to {} as {} until {until}", quote(&holder.person), roles.escape_debug())
}

pub(super) fn needs(needs: &Needs) -> String {
    format!(", with needs for stamps ({})", needs.to_string().escape_debug())
}

fn need(need: &ShownNeed) -> String {
    let subject = match need.finding.as_ref().zip(need.verdict.as_ref()) {
        Some((finding, verdict)) => format!("finding {finding:.12} as {verdict}"),
        None if need.means == "revise" => "the revision".to_owned(),
        None => "the release".to_owned(),
    };
    let stamps = need.stamps.iter().take(super::LISTED_MAX).map(|it| {
        let person = quote(&it.person);
        format!("\n{person} at {}, with key {:.12}, warranted from {} until {}", it.at, it.key, it.from, it.until)
    });
    format!("{} for {subject}: {}{}", need.need.escape_debug(), need.state.name(), String::from_iter(stamps))
}

impl View<'_> {
    /// As they stood when the export was made.
    pub(super) fn tell_needs(&self, report: &mut Report) {
        let (fleet, at) = (self.dossier.exporter.fleet(), Time::saturating_from_unix_ms(self.dossier.claim.at_ms));
        let needs = self.state.needs(Occasion { fleet, part: self.part, at });
        if needs.is_empty() && self.state.revision_names().next().is_some() {
            report.line("\nIts plan requires no stamp for a release.");
        }
        report.list("Stamps that its plan needs", needs.len() as u64, needs.iter().map(need));
    }

    /// Names the people whose stamps the plants went by. Judging the receipts again has checked each of those stamps.
    pub(super) fn tell_stampers(&self, report: &mut Report) {
        let stamps = self.state.stamps_relied_on();
        let told = stamps.iter().map(|(stamp, is_withdrawn)| {
            let (holder, withdrawn) =
                (stamp.says.credential.holder(), if *is_withdrawn { ", since withdrawn" } else { "" });
            let said = self::stamp(stamp);
            format!("{said}, at {}, with key {:.12}{withdrawn}", time(stamp.says.at.unix_ms()), holder.key_text())
        });
        report.list("Stamps that its accepted orders rest on", stamps.len() as u64, told);
    }
}
