//! The rules, written to be obvious and not to be fast.
//!
//! The kernel learns what a writer saw from its bytes: `seen`, `adds`, `replaces`, `ends` and `changes`. The model
//! ignores those and asks the graph whether one entry is an ancestor of another, so it tests the writers too. From a
//! receipt it takes only the verdict, the finding or hold that a `ref` resolved to, and the moves that a move replaced.
//! The history's maker tells it what `at` a patch was sent with, and what its tablet held of the recalls.

use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::entry::*;
use twinlaw_history::{Basis, EffectId, EntryId, Lane, Position, WriterId};
use twinlaw_laws::testing::{History, Site};
use twinlaw_laws::{Archive, Laws, RECALLS, Since};

/// A patch, a join, a submission, a rejected receipt, or one step of an accepted receipt.
struct Event<'a> {
    position: Position,
    writer: WriterId,
    /// Of a receipt.
    at: Time,
    patch: Option<Patch<'a>>,
    /// What a patch was sent with for its `at`: a date from years before any order, `unknown` or `after-rework`.
    sent_at: Option<&'a str>,
    /// The recalls that a patch's tablet knew from their own lane to have an end that must be seen.
    heard: BTreeSet<EffectId>,
    step: Option<(EffectId, Step, Outcome)>,
    /// The indexes of all the events before it.
    past: View,
}

type View = BTreeSet<usize>;

pub struct Model<'a> {
    laws: Laws,
    part: &'a str,
    whole: &'a Site,
    events: Vec<Event<'a>>,
}

impl<'a> Model<'a> {
    pub fn new(laws: Laws, lane: &'a Lane, history: &'a History) -> Self {
        let whole = &history.whole;
        let mut model = Model { laws, part: lane.runs()[0].run.part(), whole, events: Vec::new() };
        for run in lane.runs().iter().map(|held| &held.run) {
            let (mut past, mut submitted) = (model.under(&run.header().parents), None);
            for (position, entry) in run.entries() {
                let (mut patch, mut steps, mut at) = (None, vec![None], Time::default());
                match entry {
                    Entry::Patch(entry) => patch = Some(entry),
                    Entry::Submission(submission) => submitted = Some(submission),
                    Entry::Receipt(receipt) if receipt.rejection.is_none() => {
                        let submission = submitted.take().unwrap();
                        at = receipt.at;
                        let order = submission.order_id(model.part);
                        let all = submission.indexed_steps().zip(receipt.outcomes);
                        steps = all
                            .map(|((index, step), outcome)| Some((effect_id(&order, index), step.clone(), outcome)))
                            .collect();
                    }
                    _ => {}
                }
                if let Some(twin) = model.events.iter().position(|event| event.position == position) {
                    past.insert(twin);
                    continue;
                }
                if let Some(Patch { body: Body::Correct(fix), .. }) = patch.as_ref().filter(|_| run.schema() >= 4) {
                    let seen = model.patches(&past).into_iter().map(|(_, body)| match body {
                        Body::Correct(it) if it.target == fix.target => it.number,
                        _ => 0,
                    });
                    assert_eq!(fix.number, if fix.is_withdrawal() { 0 } else { seen.max().unwrap_or(0) + 1 });
                }
                let given = history.circumstances.get(&position.id);
                for step in steps {
                    model.events.push(Event {
                        position,
                        writer: run.writer(),
                        at,
                        patch: patch.clone(),
                        sent_at: given.and_then(|given| given.at.as_deref()),
                        heard: given.map(|given| ends_to_see(whole, &given.recalls)).unwrap_or_default(),
                        step,
                        past: past.clone(),
                    });
                    past.insert(model.events.len() - 1);
                }
            }
        }
        model
    }

    fn under(&self, basis: &Basis) -> View {
        let mut view = View::new();
        for top in basis.positions() {
            let mut last = self.events.iter().rposition(|event| event.position == *top).unwrap();
            let is_submission =
                self.whole.log.iter().any(|run| run.summary().key.is_some() && run.entries().next().unwrap().0 == *top);
            if is_submission {
                last = self.events.iter().rposition(|event| event.position == self.events[last + 1].position).unwrap();
            }
            view.extend(self.events[last].past.iter().chain([&last]));
        }
        view
    }

    pub fn since(&self, heads: &Basis, expect: &Basis) -> Since {
        let (heads, expect) = (self.under(heads), self.under(expect));
        match heads
            .difference(&expect)
            .any(|index| self.events[*index].patch.is_some() || self.events[*index].step.is_some())
        {
            true => Since::Changed,
            false if expect.is_subset(&heads) => Since::Unchanged,
            false => Since::NotHeld,
        }
    }

    /// By position.
    fn patches(&self, view: &View) -> Vec<(&Event<'a>, &Body<'a>)> {
        let events = view.iter().map(|index| &self.events[*index]);
        let mut patches: Vec<_> = events.filter_map(|event| Some((event, &event.patch.as_ref()?.body))).collect();
        patches.sort_by_key(|(event, _)| event.position);
        patches
    }

    /// Every copy of each step that `wanted` picks.
    fn copies(
        &self,
        view: &View,
        wanted: &impl Fn(&Step, &Outcome) -> bool,
    ) -> Vec<(EffectId, &Step, &Outcome, &View)> {
        let events = view.iter().map(|index| &self.events[*index]);
        let steps =
            events.filter_map(|event| event.step.as_ref().map(|(id, step, outcome)| (*id, step, outcome, &event.past)));
        steps.filter(|(_, step, outcome, _)| wanted(step, outcome)).collect()
    }

    fn ids(&self, view: &View, wanted: &impl Fn(&Step, &Outcome) -> bool) -> BTreeSet<EffectId> {
        self.copies(view, wanted).iter().map(|copy| copy.0).collect()
    }

    /// For each effect in force, its action and whether it is in a cycle with one of another action.
    fn in_force(&self, view: &View, wanted: impl Fn(&Step, &Outcome) -> bool) -> BTreeMap<EffectId, (&Action, bool)> {
        let copies = self.copies(view, &wanted);
        let mut replaces = BTreeMap::<EffectId, BTreeSet<EffectId>>::new();
        for (id, _, outcome, past) in &copies {
            replaces.entry(*id).or_default().extend(match outcome {
                Outcome::Moved { replaces, .. } => replaces.iter().copied().collect(),
                _ => self.ids(past, &wanted),
            });
        }
        for through in self.ids(view, &wanted) {
            let further = replaces[&through].clone();
            replaces
                .values_mut()
                .filter(|replaced| replaced.contains(&through))
                .for_each(|replaced| replaced.extend(&further));
        }
        let replacers =
            |id: EffectId| copies.iter().filter(|other| replaces[&other.0].contains(&id)).collect::<Vec<_>>();
        let into = |action: &Action| action.assembly().filter(|_| action.kind() == "install").map(str::to_owned);
        let standing =
            copies.iter().filter(|copy| replacers(copy.0).iter().all(|other| replaces[&copy.0].contains(&other.0)));
        let clashes = |id, action| replacers(id).iter().any(|other| into(&other.1.action) != into(action));
        standing.map(|(id, step, ..)| (*id, (&step.action, clashes(*id, &step.action)))).collect()
    }

    fn revisions(&self, view: &View) -> BTreeMap<EffectId, Arc<Plan>> {
        let plan = |action: &Action| {
            if let Action::Revise { plan, .. } = action { self.whole.plan(plan).unwrap() } else { panic!() }
        };
        self.in_force(view, is_kind("revise")).into_iter().map(|(id, (action, _))| (id, plan(action))).collect()
    }

    fn lines(&self, views: &[&View], name: &str) -> Vec<Characteristic> {
        views
            .iter()
            .flat_map(|view| self.revisions(view).into_values())
            .filter_map(|plan| plan.get(name).cloned())
            .collect()
    }

    fn is_companion(&self, m: &Measure<'_>) -> bool {
        self.laws >= Laws::Three && m.sample == Some("gauge 2")
    }

    fn is_judged(&self, m: &Measure<'_>, views: &[&View]) -> bool {
        judges_itself(m) || self.lines(views, m.characteristic).iter().any(|line| line.lower.or(line.upper).is_some())
    }

    /// The plans in force are those of the last of `views`.
    fn is_unjudged(&self, m: &Measure<'_>, views: &[&View]) -> bool {
        let lines = self.lines(views, m.characteristic);
        let is_required = self.lines(&views[views.len() - 1..], m.characteristic).iter().any(|line| line.required);
        let is_excused = !lines.is_empty() && (self.laws == Laws::One || !is_required);
        !self.is_judged(m, views) && !is_excused
    }

    /// A fix goes by its target. Before laws 3 its writer must have held that.
    fn follows_end(&self, event: &Event<'_>, release: EffectId, now: &View) -> bool {
        let target = |view: &View, fix: &Correction<'_>| {
            let mut patches = self.patches(view).into_iter();
            patches.find(|(it, body)| it.position.id == fix.target && matches!(body, Body::Measure(_))).map(|it| it.0)
        };
        if let Some(Body::Correct(fix)) = event.patch.as_ref().map(|patch| &patch.body)
            && let Some(target) = target(now, fix).filter(|_| self.laws >= Laws::Three)
        {
            return self.follows_end(target, release, now);
        }
        self.releases(&event.past).get(&release) == Some(&true)
            && match event.patch.as_ref().map(|patch| &patch.body) {
                Some(Body::Measure(_)) => event.sent_at.is_none(),
                Some(Body::Correct(fix)) => {
                    target(&event.past, fix).is_some_and(|it| self.follows_end(it, release, now))
                }
                _ => true,
            }
    }

    /// By the plans that it names, those in force, and those of each standing release that it did not see end.
    fn fails(&self, m: &Measure<'_>, event: &Event<'_>, now: &View) -> bool {
        let binds = |id| self.releases(now).contains_key(&id) && !self.follows_end(event, id, now);
        self.breaks(m, &[&event.past, now])
            || (self.laws >= Laws::Three
                && self.copies(now, &is_kind("release")).iter().any(|copy| self.breaks(m, &[copy.3]) && binds(copy.0)))
    }

    fn breaks(&self, m: &Measure<'_>, views: &[&View]) -> bool {
        let outside = |lower: Option<Decimal>, upper: Option<Decimal>| {
            [(m.value, lower), (upper, m.value)]
                .iter()
                .any(|(high, low)| high.zip(*low).is_some_and(|(high, low)| high.compare(low).is_lt()))
        };
        let other_unit =
            |line: &Characteristic| m.unit.is_some() && line.unit.is_some() && m.unit != line.unit.as_deref();
        m.verdict == Some(Verdict::Fail)
            || outside(m.lower, m.upper)
            || self
                .lines(views, m.characteristic)
                .iter()
                .any(|line| other_unit(line) || outside(line.lower, line.upper))
    }

    /// The counting measurements by position, with their corrections applied.
    fn counting(&self, view: &View) -> Vec<(&Event<'a>, Measure<'a>)> {
        self.measurements(view).into_iter().filter(|it| it.2 == [false; 2]).map(|(event, m, _)| (event, m)).collect()
    }

    /// Whether a void or a recall of a measurement's gauge strikes it by its date, or by an end that it had not seen.
    fn is_too_early(&self, view: &View, gauge: Option<&str>, event: &Event<'_>) -> bool {
        let at = event.patch.as_ref().unwrap().at;
        let events = view.iter().map(|index| &self.events[*index]);
        let first_at = |id: EffectId| {
            let copies = events.clone().filter(|copy| copy.step.as_ref().is_some_and(|step| step.0 == id));
            copies.map(|copy| copy.at).min().filter(|_| self.laws >= Laws::Three)
        };
        let voids = events.clone().filter_map(|event| match event.step.as_ref()? {
            (id, Step { action: Action::Void { what, .. }, .. }, _) => Some((what, first_at(*id).unwrap_or(event.at))),
            _ => None,
        });
        voids.clone().any(|(what, voided_at)| match what {
            Voided::Gauge(name) => self.laws > Laws::One && Some(&**name) == gauge && at < voided_at,
            Voided::Recalled { gauge: name, recall, end: Some(end), .. } => {
                let tells_of_it = |step: &Step, _: &Outcome| end_in_void(step) == Some(*recall);
                let was_heard = event.heard.contains(recall)
                    || (event.sent_at.is_none() && !self.ids(&event.past, &tells_of_it).is_empty());
                let missed_it = self.laws >= Laws::Three && (end.must_be_seen && !was_heard || is_undated(event));
                let gives_way = |other: &Voided| match other {
                    Voided::Recalled { recall: it, end: Some(other), .. } if it == recall && other.must_be_seen => {
                        !end.must_be_seen || other.at < end.at
                    }
                    _ => false,
                };
                Some(&**name) == gauge && (missed_it || (at < end.at && !voids.clone().any(|it| gives_way(it.0))))
            }
            Voided::Recalled { gauge: name, recall, .. } => {
                let ends_it =
                    |other: &Voided| matches!(other, Voided::Recalled { recall: it, end: Some(_), .. } if it == recall);
                Some(&**name) == gauge && !voids.clone().any(|(other, _)| ends_it(other))
            }
            Voided::Measurements(_) => false,
        })
    }

    /// The measurement that a companion is tied to.
    fn value_of(&self, companion: &Event<'a>, view: &View) -> Option<EntryId> {
        let Body::Measure(m) = companion.patch.as_ref()?.body else { return None };
        let (next, it) = self.patches(view).into_iter().find_map(|(event, body)| match body {
            Body::Measure(it)
                if (event.writer, event.position.height.0) == (companion.writer, companion.position.height.0 + 1)
                    && (it.characteristic, it.value, it.verdict) == (m.characteristic, m.value, m.verdict)
                    && (it.sample.is_none() || self.is_companion(it))
                    && self.is_companion(&m) =>
            {
                Some((event, it))
            }
            _ => None,
        })?;
        if self.is_companion(it) { self.value_of(next, view) } else { Some(next.position.id) }
    }

    fn companions_of(&self, value: &Event<'a>, view: &View) -> Vec<EntryId> {
        let Some(Body::Measure(m @ Measure { sample: None, .. })) = value.patch.as_ref().map(|it| &it.body) else {
            return Vec::new();
        };
        let below = |step: u64| {
            let alike = self.patches(view).into_iter().filter(|(event, body)| {
                (event.writer, event.position.height.0 + step) == (value.writer, value.position.height.0)
                    && matches!(body, Body::Measure(it) if self.is_companion(it)
                        && (it.characteristic, it.value, it.verdict) == (m.characteristic, m.value, m.verdict))
            });
            Vec::from_iter(alike.map(|(event, _)| event.position.id))
        };
        (1..).map(below).take_while(|ids| !ids.is_empty()).flatten().collect()
    }

    /// Those that count or are voided, each with whether it is voided by its id, and by its gauge.
    fn measurements(&self, view: &View) -> Vec<(&Event<'a>, Measure<'a>, [bool; 2])> {
        let untied = self.untied_measurements(view);
        let is_companion = |it: &(_, Measure<'a>, _)| self.is_companion(&it.1);
        let voids = |(event, _, own): &(&Event<'a>, _, [bool; 2])| {
            let companions = self.companions_of(event, view);
            let companions = untied.iter().filter(|it| companions.contains(&it.0.position.id));
            companions.fold(*own, |all, it| [all[0] || it.2[0], all[1] || it.2[1]])
        };
        let tied = untied.iter().filter_map(|it @ &(event, m, own)| {
            let Some(id) = is_companion(it).then(|| self.value_of(event, view)).flatten() else {
                let is_incomplete = self.laws >= Laws::Four && m.tie.is_some();
                return Some((event, m, [voids(it)[0], voids(it)[1] || is_incomplete]));
            };
            let (_, value, _) = untied.iter().find(|it| it.0.position.id == id && voids(it) == [false; 2])?;
            let fixes_it =
                |(_, body): &(_, &Body<'_>)| matches!(body, Body::Correct(c) if c.target == event.position.id);
            let of = if self.patches(view).iter().any(fixes_it) { &m } else { value };
            Some((event, Measure { value: of.value, verdict: of.verdict, ..m }, own))
        });
        tied.collect()
    }

    /// Those that are not withdrawn, as if none were a companion.
    fn untied_measurements(&self, view: &View) -> Vec<(&Event<'a>, Measure<'a>, [bool; 2])> {
        self.corrected(view, false)
    }

    fn corrected(&self, view: &View, are_withdrawn: bool) -> Vec<(&Event<'a>, Measure<'a>, [bool; 2])> {
        let patches = self.patches(view);
        let mut by_number = patches.clone();
        by_number.sort_by_key(|(_, body)| match body {
            Body::Correct(c) if self.laws >= Laws::Four => c.number,
            _ => 0,
        });
        let counting = patches.iter().filter_map(|(event, body)| {
            let Body::Measure(mut m) = **body else { return None };
            let mut is_withdrawn = false;
            for (_, body) in &by_number {
                match body {
                    Body::Correct(c) if c.target != event.position.id => {}
                    Body::Correct(c) if c.value.is_none() && c.verdict.is_none() => is_withdrawn = true,
                    Body::Correct(c) => {
                        (m.value, m.verdict) = (c.value.or(m.value), c.verdict);
                    }
                    _ => {}
                }
            }
            (is_withdrawn == are_withdrawn).then_some(())?;
            let by_id = |step: &Step, _: &Outcome| matches!(&step.action, Action::Void { what: Voided::Measurements(ids), .. } if ids.contains(&event.position.id));
            let by_gauge = |step: &Step, _: &Outcome| matches!(&step.action, Action::Void { what: Voided::Gauge(gauge), .. } if Some(&**gauge) == m.gauge);
            let followed = if is_undated(event) { BTreeSet::new() } else { self.ids(&event.past, &by_gauge) };
            let missed_a_void = self.ids(view, &by_gauge) != followed;
            let is_too_early = self.is_too_early(view, m.gauge, event);
            Some((*event, m, [!self.ids(view, &by_id).is_empty(), missed_a_void || is_too_early]))
        });
        counting.collect()
    }

    fn verdicts(&self, view: &View, id: EntryId) -> BTreeMap<EffectId, Disposition> {
        let verdict = |action: &Action| if let Action::Dispose { verdict, .. } = action { *verdict } else { panic!() };
        let standing =
            self.in_force(view, |_, outcome| matches!(outcome, Outcome::Disposed { finding, .. } if *finding == id));
        standing.into_iter().map(|(id, (action, _))| (id, verdict(action))).collect()
    }

    fn scrapped(&self, view: &View) -> BTreeSet<EntryId> {
        let scraps =
            self.copies(view, &|step, _| matches!(step.action, Action::Dispose { verdict: Disposition::Scrap, .. }));
        scraps
            .iter()
            .map(|copy| if let Outcome::Disposed { finding, .. } = copy.2 { *finding } else { panic!() })
            .collect()
    }

    /// Each with whether its verdicts differ.
    fn open_findings(&self, view: &View) -> Vec<(&Event<'a>, bool)> {
        let (patches, counting, scrapped) = (self.patches(view), self.counting(view), self.scrapped(view));
        let measurement = |id| {
            patches.iter().find_map(|(event, body)| {
                if let (true, Body::Measure(m)) = (event.position.id == id, body) { Some(*m) } else { None }
            })
        };
        let open =
            patches.iter().filter(|(event, _)| !scrapped.contains(&event.position.id)).filter_map(|(event, body)| {
                let (fails, name, sample) = match body {
                    Body::Measure(m) => (self.fails(m, event, view), Some(m.characteristic), Some(m.sample)),
                    Body::Flag(flag) => (true, flag.characteristic, None),
                    Body::Correct(c) if c.value.is_some() || c.verdict.is_some() => match measurement(c.target) {
                        Some(m) => (
                            self.fails(&Measure { value: c.value, verdict: c.verdict, ..m }, event, view),
                            Some(m.characteristic),
                            Some(m.sample),
                        ),
                        None => (c.verdict == Some(Verdict::Fail), None, None),
                    },
                    _ => return None,
                };
                let target = if let Body::Correct(c) = body { c.target } else { event.position.id };
                let is_tied =
                    patches.iter().any(|(it, _)| it.position.id == target && self.value_of(it, view).is_some());
                let sample = if is_tied { Some(None) } else { sample };
                let is_answered = |rework: &EffectId| {
                    counting.iter().any(|(answer, m)| {
                        Some(m.characteristic) == name
                            && sample.map_or(!self.is_companion(m), |sample| sample == m.sample)
                            && self.ids(&answer.past, &is_kind("dispose")).contains(rework)
                            && matches!(answer.sent_at, None | Some("after-rework"))
                            && !self.fails(m, answer, view)
                            && (self.laws == Laws::One || self.is_judged(m, &[&answer.past, view]))
                            && (m.value.is_some()
                                || self
                                    .lines(&[&answer.past, view], m.characteristic)
                                    .iter()
                                    .all(|line| line.lower.is_none() && line.upper.is_none()))
                    })
                };
                let verdicts = self.verdicts(view, event.position.id);
                let differ = verdicts.values().collect::<BTreeSet<_>>().len() > 1
                    || verdicts.keys().any(|id| self.is_split(view, *id));
                let waits = verdicts.iter().any(|(id, verdict)| verdict.is_rework() && !is_answered(id));
                (differ || waits || (fails && verdicts.is_empty())).then_some((*event, differ))
            });
        open.collect()
    }

    /// Whether the copies of a lift or a disposition were about different things, by laws that look for that.
    fn is_split(&self, view: &View, id: EffectId) -> bool {
        let targets = self.copies(view, &|_, _| true).into_iter().filter_map(|copy| match copy.2 {
            Outcome::Lifted { hold } if copy.0 == id => Some(hold.0),
            Outcome::Disposed { finding, .. } if copy.0 == id => Some(finding.0),
            _ => None,
        });
        self.laws >= Laws::Three && targets.collect::<BTreeSet<_>>().len() > 1
    }

    /// Each copy of each open hold.
    fn holds(&self, view: &View) -> Vec<(EffectId, &Step, &Outcome, &View)> {
        let lifts = |hold| self.ids(view, &|_, outcome| *outcome == Outcome::Lifted { hold });
        let is_lifted = |hold| lifts(hold).into_iter().any(|lift| !self.is_split(view, lift));
        self.copies(view, &is_kind("hold")).into_iter().filter(|copy| !is_lifted(copy.0)).collect()
    }

    /// The standing releases, each with whether it has ended.
    fn releases(&self, view: &View) -> BTreeMap<EffectId, bool> {
        let changes = self.copies(view, &is_change);
        let ended: BTreeSet<_> =
            changes.iter().flat_map(|change| self.in_force(change.3, is_kind("release")).into_keys()).collect();
        self.in_force(view, is_kind("release")).into_keys().map(|id| (id, ended.contains(&id))).collect()
    }

    fn unmeasured(&self, view: &View, plans_of: &View) -> bool {
        let counting = self.counting(view);
        let is_met = |name: &str, sample: Option<Option<&str>>, needs_value: bool| {
            counting.iter().any(|(_, m)| {
                m.characteristic == name
                    && sample.map_or(!self.is_companion(m), |sample| m.sample == sample)
                    && (m.value.is_some() || !needs_value)
            })
        };
        let meets = |line: &Characteristic, sample: Option<Option<&str>>| {
            is_met(&line.name, sample, line.lower.or(line.upper).is_some())
        };
        // Before laws 3, any sample replaces a measurement that had none.
        let same = |sample| (self.laws >= Laws::Three || Option::is_some(&sample)).then_some(sample);
        let is_lost = |(_, m, voided): &(_, Measure<'a>, [bool; 2])| match &self.lines(&[plans_of], m.characteristic)[..]
        {
            [] => *voided == [false, true] && judges_itself(m) && !is_met(m.characteristic, same(m.sample), false),
            lines => *voided != [false; 2] && lines.iter().any(|line| line.required && !meets(line, same(m.sample))),
        };
        let plans = self.revisions(plans_of);
        let is_unrefuted = |(event, m, _): &(&Event<'a>, Measure<'a>, [bool; 2])| {
            let left = counting.iter().filter(|(_, it)| (it.characteristic, it.sample) == (m.characteristic, m.sample));
            let is_dismissed = |(event, it): &(&Event<'a>, Measure<'a>)| {
                let own = event.position.id;
                self.fails(it, event, view)
                    && self.patches(view).iter().any(|(patch, body)| {
                        (patch.position.id == own || matches!(body, Body::Correct(fix) if fix.target == own))
                            && self.verdicts(view, patch.position.id).values().any(|it| *it == Disposition::NoDefect)
                    })
            };
            !self.fails(m, event, view)
                && left.clone().any(is_dismissed)
                && plans.values().map(|plan| plan.get(m.characteristic)).any(|line| {
                    let needs_value = line.is_some_and(|line| line.lower.or(line.upper).is_some());
                    line.is_none_or(|line| line.required)
                        && left.clone().all(|it| is_dismissed(it) || (needs_value && it.1.value.is_none()))
                })
        };
        plans.values().flat_map(|plan| plan.characteristics()).any(|line| line.required && !meets(line, None))
            || (self.laws >= Laws::Five
                && self
                    .measurements(view)
                    .iter()
                    .filter(|it| it.2 != [false; 2])
                    .chain(&self.corrected(view, true))
                    .any(is_unrefuted))
            || (self.laws > Laws::One && self.measurements(view).iter().any(is_lost))
    }

    fn installed_in(&self, view: &View, part: Option<&str>) -> (BTreeSet<&str>, bool) {
        let moves = self.in_force(view, is_move_of(part));
        let installs = moves.values().filter(|(action, _)| action.kind() == "install");
        let assemblies: BTreeSet<_> = installs.map(|(action, _)| action.assembly().unwrap()).collect();
        let contested = assemblies.len() > 1 || moves.values().any(|(_, clashes)| *clashes);
        (assemblies, contested || !self.installs(view, part, true).is_empty())
    }

    /// The assemblies of the installs in force that some move has replaced, or of the others. Only laws 3 tell them apart.
    fn installs(&self, view: &View, part: Option<&str>, replaced: bool) -> BTreeSet<&str> {
        let replaces = |id| {
            let lists_it =
                |copy: &(_, _, &Outcome, _)| matches!(copy.2, Outcome::Moved { replaces, .. } if replaces.contains(id));
            self.laws >= Laws::Three && self.copies(view, &is_move_of(part)).iter().any(lists_it)
        };
        let moves = self.in_force(view, is_move_of(part));
        let installs = moves.iter().filter(|(id, (action, _))| action.kind() == "install" && replaces(id) == replaced);
        installs.map(|(_, (action, _))| action.assembly().unwrap()).collect()
    }

    fn contests(&self, view: &View) -> BTreeSet<&'static str> {
        let releases = self.copies(view, &is_kind("release"));
        let saw_all =
            |id| releases.iter().any(|copy| copy.0 == id && self.ids(copy.3, &is_change) == self.ids(view, &is_change));
        let kinds = [
            ("revision", self.revisions(view).values().map(|plan| plan.id()).collect::<BTreeSet<_>>().len() > 1),
            ("installation", self.installed_in(view, None).1),
            (
                "component",
                (self.copies(view, &|step, _| step.part.is_some()).iter())
                    .any(|copy| self.installs(view, copy.1.part.as_deref(), true).contains(self.part)),
            ),
            (
                "cycle",
                self.laws > Laws::One
                    && self
                        .installed_in(view, None)
                        .0
                        .iter()
                        .any(|above| self.installed_in(view, Some(above)).0.contains(self.part)),
            ),
            (
                "release",
                self.releases(view).into_iter().any(|(id, ended)| if ended { saw_all(id) } else { !saw_all(id) }),
            ),
            ("disposition", self.open_findings(view).iter().any(|(_, differ)| *differ)),
        ];
        kinds.into_iter().filter_map(|(kind, applies)| applies.then_some(kind)).collect()
    }

    fn status(&self, view: &View) -> &'static str {
        let (findings, holds, releases) = (self.open_findings(view), self.holds(view), self.releases(view));
        let scrapped = !self.scrapped(view).is_empty();
        let escape =
            self.copies(view, &is_kind("release")).iter().filter(|copy| releases.contains_key(&copy.0)).any(|copy| {
                scrapped
                    || self.unmeasured(view, copy.3)
                    || (self.laws > Laws::One
                        && self.counting(view).iter().any(|(event, m)| {
                            self.is_unjudged(m, &[&event.past, view])
                                && (self.is_unjudged(m, &[copy.3]) || self.breaks(m, &[copy.3]))
                                && !self.follows_end(event, copy.0, view)
                        }))
                    || findings.iter().any(|(event, _)| !self.follows_end(event, copy.0, view))
                    || holds.iter().any(|hold| self.releases(hold.3).get(&copy.0) != Some(&true))
            });
        let statuses = [
            ("escape", escape),
            ("scrapped", scrapped),
            ("contested", !self.contests(view).is_empty()),
            ("held", !holds.is_empty()),
            ("nonconforming", !findings.is_empty()),
            ("released", releases.values().any(|ended| !ended)),
        ];
        statuses.into_iter().find(|(_, applies)| *applies).map_or("in-work", |(status, _)| status)
    }

    /// Why a release at `parents` is rejected, apart from the components.
    pub fn release(&self, parents: &Basis) -> Option<Reason> {
        let view = &self.under(parents);
        let is_unjudged = |(event, m): &(&Event<'_>, Measure<'_>)| self.is_unjudged(m, &[&event.past, view]);
        let reasons = [
            (Reason::Scrapped, !self.scrapped(view).is_empty()),
            (Reason::Contested, !self.contests(view).is_empty()),
            (Reason::OpenHold, !self.holds(view).is_empty()),
            (Reason::OpenFinding, !self.open_findings(view).is_empty()),
            (Reason::NoRevision, self.revisions(view).is_empty()),
            (Reason::MissingMeasurement, self.unmeasured(view, view)),
            (Reason::UnjudgedValue, self.counting(view).iter().any(is_unjudged)),
        ];
        reasons.into_iter().find_map(|(reason, applies)| applies.then_some(reason))
    }

    pub fn read(&self, basis: &Basis) -> Value {
        let view = &self.under(basis);
        let (patches, counting) = (self.patches(view), self.counting(view));
        let measurements = counting.iter().map(|(event, last)| {
            let same: Vec<_> = counting.iter().filter(|(_, m)| m.characteristic == last.characteristic).map(|(_, m)| m.value).collect();
            let [value, min, max] = [last.value, same.iter().flatten().min().copied(), same.iter().flatten().max().copied()].map(|value| value.map(|value| value.to_string()));
            let (id, verdict) = (event.position.id, last.verdict.map(Verdict::name));
            (last.characteristic, json!({"count": same.len(), "id": id, "value": value, "min": min, "max": max, "unit": last.unit, "verdict": verdict}))
        });
        let (mut tags, mut counters) = (BTreeSet::new(), BTreeMap::<_, i64>::new());
        for (add, body) in &patches {
            let saw_add =
                |event: &Event<'_>| event.past.iter().any(|index| self.events[*index].position == add.position);
            match body {
                Body::Tag { tag }
                    if !patches.iter().any(|(event, body)| {
                        matches!(body, Body::Untag { tag: removed, .. } if removed == tag) && saw_add(event)
                    }) =>
                {
                    tags.insert(tag);
                }
                Body::Count { counter, delta } => *counters.entry(counter).or_default() += delta,
                _ => {}
            }
        }
        let moved = self.copies(view, &|_, _| true).into_iter().filter_map(|copy| copy.1.part.as_deref());
        json!({
            "entries": view.iter().map(|index| self.events[*index].position).collect::<BTreeSet<_>>().len(),
            "status": self.status(view),
            "revisions": self.revisions(view).into_keys().collect::<Vec<_>>(),
            "releases": self.releases(view).into_keys().collect::<Vec<_>>(),
            "measurements": measurements.collect::<BTreeMap<_, _>>(),
            "open_findings": self.open_findings(view).iter().map(|(event, _)| event.position.id).collect::<Vec<_>>(),
            "scrapped": self.scrapped(view),
            "holds": self.holds(view).iter().map(|hold| hold.0).collect::<BTreeSet<_>>(),
            "contests": self.contests(view),
            "tags": tags,
            "counters": counters.into_iter().map(|(name, total)| (name, total.to_string())).collect::<BTreeMap<_, _>>(),
            "installed_in": self.installs(view, None, false),
            "components": moved.filter(|part| self.installed_in(view, Some(part)).0.contains(self.part)).collect::<BTreeSet<_>>(),
        })
    }

    /// What [`Model::read`] covers of a reading.
    pub fn project(reading: &Value) -> Value {
        let mut fields = reading.as_object().unwrap().clone();
        fields.retain(|key, _| !["laws", "part", "basis", "history_hash"].contains(&key.as_str()));
        let grounds = ["cleared", "pieces", "recalls", "scrapped_findings", "unjudged", "voided", "voided_gauges"];
        fields.retain(|key, _| !grounds.contains(&key.as_str()));
        for shown in fields["measurements"].as_object_mut().unwrap().values_mut() {
            let grounds = ["failing", "incomplete", "lower", "result", "sample", "upper"];
            shown.as_object_mut().unwrap().retain(|key, _| !grounds.contains(&key.as_str()));
        }
        let each = |list: &str, key: &'static str| {
            reading[list].as_array().unwrap().iter().map(move |item| item[key].as_str().unwrap())
        };
        for list in ["revisions", "releases", "open_findings", "holds"] {
            fields[list] = each(list, "id").collect();
        }
        fields["contests"] = json!(each("contests", "kind").collect::<BTreeSet<_>>());
        fields.into()
    }
}

fn is_undated(event: &Event<'_>) -> bool {
    matches!(event.sent_at, Some("unknown" | "after-rework"))
}

/// The recall to which a void gives an end that must be seen.
fn end_in_void(step: &Step) -> Option<EffectId> {
    let Action::Void { what: Voided::Recalled { recall, end, .. }, .. } = &step.action else { return None };
    end.is_some_and(|end| end.must_be_seen).then_some(*recall)
}

/// The recalls that have such an end at a basis of their lane.
fn ends_to_see(whole: &Site, basis: &Basis) -> BTreeSet<EffectId> {
    let (lane, mut ended) =
        (whole.lane(RECALLS).unwrap_or_default().at(basis).unwrap().runs().to_vec(), BTreeSet::new());
    for run in lane.iter().map(|held| &held.run).filter(|run| Laws::of(run) >= Laws::Three) {
        let Some((submission, receipt)) = twinlaw_laws::order_of(run) else { continue };
        for (step, outcome) in submission.steps.iter().zip(receipt.outcomes) {
            match outcome {
                Outcome::RecallEnded { recalls } => ended.extend(recalls),
                _ => ended.extend(end_in_void(step)),
            }
        }
    }
    ended
}

fn judges_itself(m: &Measure<'_>) -> bool {
    (m.verdict, m.lower, m.upper) != (None, None, None)
}

fn is_kind(kind: &str) -> impl Fn(&Step, &Outcome) -> bool {
    move |step, _| step.action.kind() == kind
}

fn is_move_of(part: Option<&str>) -> impl Fn(&Step, &Outcome) -> bool {
    move |step, _| step.action.assembly().is_some() && step.part.as_deref() == part
}

fn is_change(step: &Step, _: &Outcome) -> bool {
    step.part.is_some()
        || matches!(
            step.action,
            Action::Revise { .. } | Action::Dispose { verdict: Disposition::Rework | Disposition::Repair, .. }
        )
}
