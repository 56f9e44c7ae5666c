use super::json::{Fields, Json, fields, list, sparse};
use crate::Laws;
use crate::state::order_of;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use twinlaw_history::entry::{
    Action, Body, Entry, Outcome, Patch, Receipt, Resolved, Step, Submission, Tie, Voided, effect_id,
};
use twinlaw_history::{EntryId, Lane, LaneRun, Position, Run};

/// Every entry of a lane by position, as JSON Lines. For a trail at a basis, give [`Lane::at`].
pub fn trail(lane: &Lane) -> Vec<u8> {
    trail_lines(lane).fold(Vec::new(), |mut out, line| {
        out.extend_from_slice(&line);
        out
    })
}

/// The lines of [`trail`], each with its line feed. It holds only the runs that cross the height it has come to.
pub fn trail_lines(lane: &Lane) -> impl Iterator<Item = Vec<u8>> + Send {
    trail_after(lane, None)
}

/// Those of [`trail_lines`] that are past `after`, which need not be an entry's position.
pub fn trail_after(lane: &Lane, after: Option<Position>) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut waiting: Vec<_> = lane.runs().iter().filter(|held| Some(held.run.last()) > after).collect();
    waiting.sort_by_key(|held| Reverse(held.run.first_height()));
    let mut begun = BTreeMap::<Position, _>::new();
    std::iter::from_fn(move || {
        loop {
            let height = begun.first_key_value().map(|(position, _)| position.height);
            let Some(held) = waiting.pop_if(|held| height.is_none_or(|height| held.run.first_height() <= height))
            else {
                break;
            };
            let mut rest = Box::new(lines_of(held, after));
            if let Some((position, line)) = rest.next() {
                begun.insert(position, (line, rest));
            }
        }
        let (_, (line, mut rest)) = begun.pop_first()?;
        if let Some((position, next)) = rest.next() {
            begun.insert(position, (next, rest));
        }
        Some(line)
    })
}

fn lines_of(held: &LaneRun, after: Option<Position>) -> impl Iterator<Item = (Position, Vec<u8>)> {
    let entries = new_entries(held).skip_while(move |(position, ..)| Some(*position) <= after);
    entries.map(|(position, previous, entry)| {
        let mut out = Vec::with_capacity(512);
        line(&held.run, position, previous, &entry).write(&mut out);
        out.push(b'\n');
        (position, out)
    })
}

/// The entries that no earlier run has, each with the id of the one before it in its run.
pub(super) fn new_entries(held: &LaneRun) -> impl Iterator<Item = (Position, Option<EntryId>, Entry<'_>)> {
    let mut previous = None;
    let entries = held.run.entries().map(move |(position, entry)| (position, previous.replace(position.id), entry));
    entries.skip(held.held as usize)
}

pub(super) fn line<'a>(run: &'a Run, position: Position, previous: Option<EntryId>, entry: &'a Entry<'a>) -> Json<'a> {
    let submission =
        matches!(entry, Entry::Receipt(_)).then(|| order_of(run).expect("a receipt is in an order's run").0);
    let mut line = match (entry, &submission) {
        (Entry::Patch(patch), _) => patch_fields(patch, run.schema()),
        (Entry::Submission(submission), _) => submission_fields(run.part(), submission),
        (Entry::Receipt(receipt), Some(submission)) => receipt_fields(run, submission, receipt),
        _ => fields! { "kind": "join" },
    };
    line.extend(fields! {
        "height": position.height,
        "id": position.id,
        "parents": previous.map_or_else(|| list(run.parents().iter().map(|parent| parent.id)), |previous| list([previous])),
        "part": run.part(),
        "seen": Some(&run.header().seen).filter(|seen| previous.is_none() && !seen.is_empty()),
        "writer": run.writer(),
    });
    sparse(line)
}

fn patch_fields<'a>(patch: &'a Patch<'a>, schema: u64) -> Fields<'a> {
    let mut line = match &patch.body {
        Body::Measure(m) => fields! {
            "characteristic": m.characteristic,
            "further": m.tie.map(Tie::name),
            "further_count": Some(m.further_count).filter(|count| *count > 0),
            "gauge": m.gauge,
            "lower": m.lower,
            "sample": m.sample,
            "tie": m.tie.map(Tie::distance),
            "unit": m.unit,
            "upper": m.upper,
            "value": m.value,
            "verdict": m.verdict,
        },
        Body::Flag(f) => {
            fields! { "characteristic": f.characteristic, "code": f.code, "ref": f.reference, "severity": f.severity, "text": f.text }
        }
        Body::Note { text, .. } => fields! { "text": *text },
        Body::Tag { tag } => fields! { "tag": *tag },
        Body::Untag { tag, adds } => fields! { "adds": adds, "tag": *tag },
        Body::Count { counter, delta } => fields! { "counter": *counter, "delta": *delta },
        Body::Correct(c) => fields! {
            "number": Some(c.number).filter(|number| *number > 0),
            "target": c.target,
            "text": c.text,
            "value": c.value,
            "verdict": c.verdict,
        },
    };
    let attachment = patch.body.attachment();
    let attachment = attachment
        .map(|a| fields! { "length": a.length_bytes, "name": a.name, "photo": a.photo, "type": a.media_type });
    line.extend(fields! {
        "at": patch.at,
        "attachment": attachment,
        "by": patch.by,
        "fields": patch.fields,
        "kind": patch.body.kind(),
        "schema": Some(schema).filter(|schema| *schema > 1),
        "source": patch.source,
    });
    line
}

fn submission_fields<'a>(lane: &'a str, submission: &'a Submission) -> Fields<'a> {
    let order = submission.order_id(lane);
    let steps = submission.indexed_steps().map(|(index, step)| {
        let mut fields = step_fields(step);
        fields.extend(fields! {
            "expect": step.expect.as_ref(),
            "fields": &step.fields,
            "id": effect_id(&order, index),
            "index": index,
            "kind": step.action.kind(),
            "part": step.part_in(lane),
        });
        sparse(fields)
    });
    fields! { "by": &submission.by, "key": &submission.key, "kind": "submission", "order": order, "steps": list(steps) }
}

fn step_fields(step: &Step) -> Fields<'_> {
    match &step.action {
        Action::Revise { revision, plan } => fields! { "plan": *plan, "revision": revision },
        Action::Hold { reference, text } => fields! { "ref": reference, "text": text },
        Action::Lift { hold } => fields! { "hold": hold },
        Action::Dispose { finding, verdict, text } => {
            fields! { "finding": finding, "text": text.as_ref(), "verdict": *verdict }
        }
        Action::Void { what: Voided::Measurements(ids), text } => fields! { "measurements": ids, "text": text },
        Action::Void { what: Voided::Gauge(gauge), text } => fields! { "gauge": gauge, "text": text },
        Action::Release { certificate } => fields! { "certificate": certificate.as_ref() },
        Action::Install { assembly } | Action::Remove { assembly } => fields! { "assembly": assembly },
        Action::Piece { writer, runs, text } => fields! { "runs": runs, "text": text, "writer": *writer },
        Action::Clear { suffix, text } => fields! { "suffix": *suffix, "text": text },
        Action::Recall { of, since, text } => {
            fields! { "gauge": of.gauge(), "having": of.lot(), "since": *since, "text": text }
        }
        Action::EndRecall { of, text } => fields! { "gauge": of.gauge(), "having": of.lot(), "text": text },
        Action::HoldLot { lot, recall, ended, text } => {
            fields! { "ended": *ended, "having": lot, "recall": *recall, "text": text }
        }
        Action::Void { what: Voided::Recalled { gauge, recall, since, end }, text } => fields! {
            "before": end.map(|end| end.at),
            "gauge": gauge,
            "must_be_seen": end.and_then(|end| end.must_be_seen.then_some(true)),
            "recall": *recall,
            "round": end.map(|end| end.round).filter(|round| *round > 0),
            "since": *since,
            "text": text,
        },
        Action::Resolve { what: Resolved::Patches { taken, entries }, text } => {
            fields! { "entries": Some(entries).filter(|ids| !ids.is_empty()), "taken": taken.name(), "text": text }
        }
        Action::Resolve { what: Resolved::End { recall, ended }, text } => {
            fields! { "ended": *ended, "recall": *recall, "text": text }
        }
    }
}

fn receipt_fields<'a>(run: &Run, submission: &Submission, receipt: &'a Receipt) -> Fields<'a> {
    let named = receipt
        .named
        .iter()
        .map(|named| fields! { "basis": &named.basis, "part": &named.part, "written": named.written });
    let mut line = fields! {
        "allow_stale": receipt.allow_stale.then_some(true),
        "at": receipt.at,
        "key": submission.key.clone(),
        "kind": "receipt",
        "laws": Some(Laws::of(run)).filter(|laws| *laws != Laws::One).map(Laws::number),
        "named": list(named),
        "order": submission.order_id(run.part()),
        "outcomes": list(receipt.outcomes.iter().map(outcome)),
        "root": receipt.root.map(|number| number.0),
        "token": &receipt.token,
    };
    line.extend(match &receipt.rejection {
        None => fields! { "verdict": "accepted" },
        Some(rejection) => fields! {
            "blocked_by": list(rejection.blocked_by.iter().map(ToString::to_string)),
            "blocked_count": rejection.count,
            "reason": rejection.reason,
            "step": rejection.step,
            "verdict": "rejected",
        },
    });
    line
}

fn outcome(outcome: &Outcome) -> Json<'_> {
    Json::Object(match outcome {
        Outcome::Revised { replaces, ends } | Outcome::Moved { replaces, ends } => {
            fields! { "ends": ends, "replaces": replaces }
        }
        Outcome::Held { ended } => fields! { "ended": ended },
        Outcome::Lifted { hold } => fields! { "hold": *hold },
        Outcome::Disposed { finding, replaces, ends } => {
            fields! { "ends": ends, "finding": *finding, "replaces": replaces }
        }
        Outcome::Voided | Outcome::Noted => Vec::new(),
        Outcome::RecallEnded { recalls } => fields! { "recalls": recalls },
        Outcome::Resolved { doubts } => {
            fields! { "doubts": list(doubts.iter().map(|(entry, side)| fields! { "entry": *entry, "side": *side })) }
        }
        Outcome::EndResolved { gauge, ended, round } => fields! { "ended": *ended, "gauge": gauge, "round": *round },
        Outcome::Released { replaces, revisions, covers, changes } => {
            fields! { "changes": *changes, "covers": covers, "replaces": replaces, "revisions": revisions }
        }
    })
}
