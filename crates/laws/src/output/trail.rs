use super::json::{Fields, Json, fields, list, sparse, write_object};
use super::stamps;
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
        let mut out = line(&held.run, position, previous, &entry);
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

pub(super) fn line(run: &Run, position: Position, previous: Option<EntryId>, entry: &Entry<'_>) -> Vec<u8> {
    let place = Place {
        run,
        position,
        parents: previous.map_or_else(|| list(run.parents().iter().map(|parent| parent.id)), |id| list([id])),
        seen: Some(&run.header().seen).filter(|seen| previous.is_none() && !seen.is_empty()).into(),
    };
    let mut out = Vec::with_capacity(512);
    match entry {
        Entry::Patch(patch) => place.write_patch(patch, &mut out),
        Entry::Submission(submission) => place.write(submission_fields(run.part(), submission), &mut out),
        Entry::Receipt(receipt) => {
            let submission = order_of(run).expect("a receipt is in an order's run").0;
            place.write(receipt_fields(run, &submission, receipt), &mut out);
        }
        Entry::Join => place.write(fields! { "kind": "join" }, &mut out),
    }
    out
}

/// What every line says of where its entry is.
struct Place<'a> {
    run: &'a Run,
    position: Position,
    parents: Json<'a>,
    seen: Json<'a>,
}

impl<'a> Place<'a> {
    fn write(self, mut line: Fields<'a>, out: &mut Vec<u8>) {
        line.extend(fields! {
            "height": self.position.height,
            "id": self.position.id,
            "parents": self.parents,
            "part": self.run.part(),
            "seen": self.seen,
            "writer": self.run.writer(),
        });
        sparse(line).write(out);
    }

    fn write_patch(self, patch: &Patch<'_>, out: &mut Vec<u8>) {
        /// A value that only these kinds of patch have.
        macro_rules! of {
            ($($kind:pat => $value:expr),+) => {
                match &patch.body {
                    $($kind => Json::from($value),)+
                    _ => Json::Null,
                }
            };
        }
        let attachment = patch.body.attachment();
        let attachment = attachment
            .map(|a| fields! { "length": a.length_bytes, "name": a.name, "photo": a.photo, "type": a.media_type });
        write_object!(out, sparse: true, {
            "adds": of!(Body::Untag { adds, .. } => adds),
            "at": patch.at,
            "attachment": attachment,
            "by": patch.by,
            "characteristic": of!(Body::Measure(m) => m.characteristic, Body::Flag(f) => f.characteristic),
            "code": of!(Body::Flag(f) => f.code),
            "counter": of!(Body::Count { counter, .. } => *counter),
            "delta": of!(Body::Count { delta, .. } => *delta),
            "fields": patch.fields,
            "further": of!(Body::Measure(m) => m.tie.map(Tie::name)),
            "further_count": of!(Body::Measure(m) => Some(m.further_count).filter(|count| *count > 0)),
            "gauge": of!(Body::Measure(m) => m.gauge),
            "height": self.position.height,
            "id": self.position.id,
            "kind": patch.body.kind(),
            "lower": of!(Body::Measure(m) => m.lower),
            "number": of!(Body::Correct(c) => Some(c.number).filter(|number| *number > 0)),
            "parents": self.parents,
            "part": self.run.part(),
            "ref": of!(Body::Flag(f) => f.reference),
            "sample": of!(Body::Measure(m) => m.sample),
            "schema": Some(self.run.schema()).filter(|schema| *schema > 1),
            "seen": self.seen,
            "severity": of!(Body::Flag(f) => f.severity),
            "source": patch.source,
            "stamp": of!(Body::Stamp(stamp) => stamps::stamp(stamp)),
            "tag": of!(Body::Tag { tag } | Body::Untag { tag, .. } => *tag),
            "target": of!(Body::Correct(c) => c.target),
            "text": of!(Body::Flag(f) => f.text, Body::Note { text, .. } => *text, Body::Correct(c) => c.text),
            "tie": of!(Body::Measure(m) => m.tie.map(Tie::distance)),
            "unit": of!(Body::Measure(m) => m.unit),
            "upper": of!(Body::Measure(m) => m.upper),
            "value": of!(Body::Measure(m) => m.value, Body::Correct(c) => c.value),
            "verdict": of!(Body::Measure(m) => m.verdict, Body::Correct(c) => c.verdict),
            "writer": self.run.writer(),
        });
    }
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
        Action::Revise { revision, plan, needs } => {
            fields! { "needs": needs.as_deref().map(stamps::needs), "plan": *plan, "revision": revision }
        }
        Action::Stamp(stamp) => fields! { "stamp": stamps::stamp(stamp) },
        Action::Grant(credential) => fields! { "warrants": stamps::warrants(credential) },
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
    let listed = receipt.stamps.iter().map(|(step, id)| fields! { "stamp": *id, "step": *step });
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
        "stamps": (!receipt.stamps.is_empty()).then(|| list(listed)),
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
