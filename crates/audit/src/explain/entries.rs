//! What one entry says, in a line.

use super::{optional, stamps};
use twinlaw_history::entry::{Action, Body, FieldsRef, Receipt, Resolved, Step, Submission, Suspect, Time, Voided};

pub(super) fn patch(body: &Body<'_>) -> String {
    let said = match body {
        Body::Measure(m) => [
            m.characteristic.escape_debug().to_string(),
            optional(" sample ", m.sample),
            optional(" = ", m.value),
            optional(" ", m.unit),
            optional(", verdict ", m.verdict),
            optional(", own lower limit ", m.lower),
            optional(", own upper limit ", m.upper),
            optional(", gauge ", m.gauge),
        ]
        .concat(),
        Body::Flag(f) => {
            let about = optional(" on ", f.characteristic) + &optional(", ref ", f.reference);
            format!("{}{about}: {}", f.code.escape_debug(), quote(f.text))
        }
        Body::Stamp(stamp) => format!("in the name of {}", stamps::stamp(stamp)),
        Body::Note { text, .. } => quote(text),
        Body::Tag { tag } | Body::Untag { tag, .. } => quote(tag),
        Body::Count { counter, delta } => format!("{} by {delta}", quote(counter)),
        Body::Correct(c) => {
            let new = optional(" to ", c.value) + &optional(" to verdict ", c.verdict);
            format!("{:.12}{}: {}", c.target, if new.is_empty() { " by withdrawing it" } else { &new }, quote(c.text))
        }
    };
    let attachment = body.attachment().map(|a| format!(", with {} (photo {:.12})", quote(a.name), a.photo));
    format!("{} {said}{}", body.kind(), attachment.unwrap_or_default())
}

pub(super) fn order(submission: &Submission, receipt: &Receipt) -> String {
    const STEPS_MAX: usize = 4;
    let mut steps: Vec<_> = submission.steps.iter().take(STEPS_MAX).map(step).collect();
    if submission.steps.len() > STEPS_MAX {
        steps.push(format!("and {} more steps", submission.steps.len() - STEPS_MAX));
    }
    let verdict = receipt.rejection.as_ref().map_or("accepted".into(), |no| format!("rejected ({})", no.reason));
    format!("order {}, {verdict}: {}", quote(&submission.key), steps.join("; "))
}

fn step(step: &Step) -> String {
    let suspect = |of: &Suspect| match of {
        Suspect::Gauge(gauge) => format!("gauge {}", gauge.escape_debug()),
        Suspect::Lot(lot) => format!("a lot{}", fields(lot.borrowed())),
    };
    let bound =
        |since: &Option<Time>| since.map_or(String::new(), |at| format!(" since {}", super::time(at.unix_ms())));
    let asked = match &step.action {
        Action::Revise { revision, needs, .. } => {
            format!(" to {}{}", quote(revision), needs.as_deref().map(stamps::needs).unwrap_or_default())
        }
        Action::Stamp(stamp) => format!(" in the name of {}", stamps::stamp(stamp)),
        Action::Grant(credential) => format!(" {}", stamps::grant(credential)),
        Action::Hold { reference, text } => format!(" {}: {}", reference.escape_debug(), quote(text)),
        Action::Lift { hold } => format!(" {}", hold.escape_debug()),
        Action::Dispose { finding, verdict, text } => {
            let reason = text.as_deref().map(|text| format!(": {}", quote(text))).unwrap_or_default();
            format!(" of {} as {verdict}{reason}", finding.escape_debug())
        }
        Action::Void { what: Voided::Gauge(gauge), text } => {
            format!(" gauge {}: {}", gauge.escape_debug(), quote(text))
        }
        Action::Void { what: Voided::Measurements(ids), text } => format!(" {} by id: {}", ids.len(), quote(text)),
        Action::Release { certificate } => optional(" with certificate ", certificate.as_ref()),
        Action::Install { assembly } => format!(" in {}", quote(assembly)),
        Action::Remove { assembly } => format!(" from {}", quote(assembly)),
        Action::Piece { writer, runs, text } => {
            format!(" of what writer {writer:.12} wrote, in {} runs; the rest is lost: {}", runs.len(), quote(text))
        }
        Action::Clear { suffix, text } => format!(" unreadable suffix {suffix:.12}: {}", quote(text)),
        Action::Recall { of, since, text } => format!(" of {}{}: {}", suspect(of), bound(since), quote(text)),
        Action::EndRecall { of, text } => format!(" of {}: {}", suspect(of), quote(text)),
        Action::HoldLot { lot, recall, ended, text } => {
            let ended = if ended.is_some() { ", which has ended" } else { "" };
            format!(" for recall {recall:.12} of its lot{}{ended}: {}", fields(lot.borrowed()), quote(text))
        }
        Action::Void { what: Voided::Recalled { gauge, recall, since, .. }, text } => {
            format!(" gauge {}{} for recall {recall:.12}: {}", gauge.escape_debug(), bound(since), quote(text))
        }
        Action::Resolve { what: Resolved::Patches { taken, .. }, text } => {
            format!(" what was in doubt, as taken {taken} the order: {}", quote(text))
        }
        Action::Resolve { what: Resolved::End { recall, ended }, text } => {
            let when = ended.map_or("confirmed".to_owned(), |at| format!("set to {}", super::time(at.unix_ms())));
            format!(" the end of recall {recall:.12}, {when}: {}", quote(text))
        }
    };
    format!("{}{}{asked}{}", step.action.kind(), optional(" ", step.part.as_ref()), fields(step.fields.borrowed()))
}

/// It is empty, or starts with a space.
pub(super) fn fields(fields: FieldsRef<'_>) -> String {
    let each = Vec::from_iter(fields.iter().map(|(name, text)| format!("{} {}", name.escape_debug(), quote(text))));
    if each.is_empty() { String::new() } else { format!(" ({})", each.join(", ")) }
}

/// Free text can be a megabyte long. The trail has all of it.
pub(super) fn quote(text: &str) -> String {
    const CHARS_MAX: usize = 120;
    match text.char_indices().nth(CHARS_MAX) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
