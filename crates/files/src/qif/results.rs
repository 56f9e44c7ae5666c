//! The inspections in a QIF document, and what they say of each part as a whole.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use super::components::{self, Components, Piece};
use super::coverage::Coverage;
use super::document::Element;
use super::measurement::Measurement;
use super::requirement::Requirement;
use super::status::{self, Status};
use super::tracing::{Inspection, Trace};
use super::{asides, belonging, schema};
use crate::kept::Kept;
use crate::report::quoted;
use crate::sheet::{NOT_MEASURED, Origin, PART_FAILED, Sheet, UNCLEAR_STATUS};
use crate::words::Verdict;
use crate::{Error, Options};

struct Reader<'a, 's, 'o> {
    sheet: &'s mut Sheet<'o>,
    options: &'a Options,
    requirements: HashMap<(&'a str, usize), Requirement<'a>>,
    components: Components<'a>,
    said: Said<'a>,
    measured: HashSet<Piece<'a>>,
    coverage: Coverage<'a>,
    root: Element<'a>,
    /// What the document says that all its values belong to.
    kept: Vec<Kept>,
    of_designs: Vec<Kept>,
    only_model: Option<String>,
}

/// What has been said of each part as a whole. QIF says it twice: of the results and of the component. A further
/// inspection says it anew.
#[derive(Default)]
struct Said<'a> {
    /// With the inspection that last said it.
    things: HashMap<(Piece<'a>, &'a str), usize>,
    inspection: usize,
    /// What is being read is that inspection's alone.
    is_its_own: bool,
}

impl<'a> Said<'a> {
    /// Returns whether it is news.
    fn add(&mut self, origin: Origin<'a>, what: &'a str) -> bool {
        let last = self.things.insert(((origin.serial, origin.number), what), self.inspection);
        last.is_none_or(|last| self.is_its_own && last != self.inspection)
    }
}

pub(super) fn read(root: Element, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    schema::DOCUMENT.check(root, options)?;
    root.at("Results").map(|results| schema::ALL_RESULTS.check(results, options)).transpose()?;
    // QIF 2.0 has the members of these lists directly in `Results`.
    let members = |list, tag| root.list(list).chain(root.list("Results").filter(move |it| it.tag() == tag));
    let (requirements, components, said, measured, coverage) = Default::default();
    root.documents().for_each(|root| sheet.parts.designs.extend(components::numbers(root)));
    let (kept, designs) = (belonging::of_document(root, options), &sheet.parts.designs);
    let only_model = designs.first().filter(|first| designs.iter().all(|it| it.1 == first.1)).map(|it| it.1.clone());
    let mut reader = Reader {
        sheet,
        options,
        requirements,
        components,
        said,
        measured,
        coverage,
        root,
        kept,
        of_designs: belonging::of_designs(root, options),
        only_model,
    };
    let components: Vec<_> =
        members("Results/ActualComponentSets", "ActualComponentSet").flat_map(Element::children).collect();
    let only_component = if let [only] = components[..] { Some(only) } else { None };
    for results in members("Results/MeasurementResultsSet", "MeasurementResults") {
        reader.inspection(results, only_component, root.at("Results/InspectionTraceability"))?;
    }
    for component in components {
        let fields = reader.sheet.keep(component.line(), reader.kept(Some(component), &[]))?;
        let origin = Origin { fields, ..components::origin(reader.components.piece(component, options)?) };
        reader.part_status(component.at("Status"), origin)?;
        reader.part_remarks(component, origin)?;
        if let Some(trace) = component.at("Traceability") {
            schema::TRACEABILITY.check(trace, options)?;
            reader.part_remarks(trace, origin)?;
        }
    }
    reader.coverage.flag_gaps(options, reader.sheet)?;
    asides::check(root, options)
}

impl<'a> Reader<'a, '_, '_> {
    /// What a component and its inspection belong to.
    fn kept(&self, component: Option<Element>, inspection: &[Kept]) -> Vec<Kept> {
        let own = belonging::of_component(component, (&self.of_designs, self.only_model.as_deref()), self.options);
        [&own, inspection, &self.kept].concat()
    }

    fn inspection(
        &mut self,
        results: Element<'a>,
        only_component: Option<Element<'a>>,
        shared: Option<Element<'a>>,
    ) -> Result<(), Error> {
        schema::RESULTS.check(results, self.options)?;
        results
            .at("MeasuredCharacteristics")
            .map(|measured| schema::MEASURED.check(measured, self.options))
            .transpose()?;
        let measurements = || results.list("MeasuredCharacteristics/CharacteristicMeasurements");
        let mut named: Vec<_> = results.list("ActualComponentIds").collect();
        if named.is_empty() && measurements().all(|measurement| measurement.at("ActualComponentId").is_some()) {
            named.extend(measurements().filter_map(|measurement| measurement.at("ActualComponentId")));
        }
        let mut own = named.into_iter().map(Element::target).collect::<Result<Vec<_>, _>>()?;
        if own.is_empty() {
            own.extend(only_component);
        }
        let (mut pieces, mut named_pieces) = (Vec::new(), HashSet::new());
        for component in own {
            let piece = self.components.piece(component, self.options)?;
            if named_pieces.insert(piece) {
                pieces.push((piece, Some(component)));
            }
        }
        if pieces.is_empty() {
            pieces.push((self.components.unnamed(results, self.options)?, None));
        }
        let traces = [results.at("InspectionTraceability"), shared];
        let by = traces.iter().find_map(|trace| trace.as_ref()?.text_at("InspectionOperator/Name"));
        for trace in traces.into_iter().flatten() {
            schema::TRACEABILITY.check(trace, self.options)?;
        }
        let inspection = Inspection::of(self.root, results, traces, self.options)?;
        let owners = [Some(results)].into_iter().chain(traces).flatten();
        let of_inspection = Vec::from_iter(
            owners.flat_map(|it| belonging::of(it, self.options)).chain(belonging::within(results, self.options)),
        );
        let (mut previous, mut of_components) = (None, HashMap::new());
        self.said.inspection += 1;
        for measurement in measurements() {
            let (piece, component) = match (measurement.at("ActualComponentId"), &pieces[..]) {
                (Some(id), _) => (self.components.piece(id.target()?, self.options)?, Some(id.target()?)),
                (None, &[piece]) => piece,
                (None, _) => {
                    let mut fix = "give it an ActualComponentId, or its results only one component".to_owned();
                    if let [((Some(serial), _), _), ((None, _), _)] | [((None, _), _), ((Some(serial), _), _)] =
                        pieces[..]
                    {
                        let serial = quoted(serial);
                        fix +=
                            &format!("; if both are the piece {serial}, give --missing-serial {serial} --same-piece");
                    }
                    return Err(
                        measurement.error(format_args!("the measurement does not say which component it is of; {fix}"))
                    );
                }
            };
            let trace = inspection.trace(measurement, component, &mut self.sheet.times)?;
            let origin = Origin { by, when: trace.when, ..components::origin(piece) };
            let kept = of_components.entry(component.map(Element::identity));
            let kept = kept.or_insert_with(|| self.kept(component, &of_inspection));
            self.measurement(measurement, origin, &trace, kept, &mut previous)?;
        }
        for (piece, component) in pieces {
            let when = inspection.when(results.line(), &[], component, &mut self.sheet.times)?;
            let fields = self.sheet.keep(results.line(), self.kept(component, &of_inspection))?;
            let origin = Origin { by, when, fields, ..components::origin(piece) };
            self.said.is_its_own = true;
            self.part_status(results.at("InspectionStatus"), origin)?;
            for group in results.list("MeasuredCharacteristics/CharacteristicGroupStatuses") {
                schema::GROUP_STATUS.check(group, self.options)?;
                self.part_status(group.at("Status"), origin)?;
            }
            [Some(results), traces[0]].into_iter().flatten().try_for_each(|it| self.part_remarks(it, origin))?;
            self.said.is_its_own = false;
            shared.map(|shared| self.part_remarks(shared, origin)).transpose()?;
        }
        Ok(())
    }

    fn part_status(&mut self, status: Option<Element<'a>>, origin: Origin<'a>) -> Result<(), Error> {
        let (origin, piece) =
            (Origin { line: status.map_or(1, Element::line), ..origin }, (origin.serial, origin.number));
        let is_measured = self.measured.contains(&piece);
        let (what, code, text) = match Status::of(status) {
            Status::Judged(Verdict::Fail) => (PART_FAILED, Some(PART_FAILED), "the part failed inspection".into()),
            Status::Unclear(word) => {
                (UNCLEAR_STATUS, Some(UNCLEAR_STATUS), format!("the inspection's status is {}", quoted(word)))
            }
            Status::NotMeasured if is_measured => {
                (NOT_MEASURED, Some(UNCLEAR_STATUS), "the part has measurements, but its status is NOT_MEASURED".into())
            }
            Status::Judged(Verdict::Pass) if !is_measured => {
                ("passed", None, "the part passed inspection; the file gives no measurements".into())
            }
            _ => return Ok(()),
        };
        match code {
            _ if !self.said.add(origin, what) => Ok(()),
            Some(code) => self.sheet.flag(origin, code, None, &text),
            None => self.sheet.note(origin, &text),
        }
    }

    /// Takes an element's first error and its remarks, unless they have been said of the part already.
    fn part_remarks(&mut self, element: Element<'a>, origin: Origin<'a>) -> Result<(), Error> {
        let origin = Origin { line: element.line(), ..origin };
        if let Some(error) = element.list("Errors").find_map(Element::text).filter(|text| self.said.add(origin, text)) {
            self.sheet.flag(
                origin,
                UNCLEAR_STATUS,
                None,
                &format!("the inspection had the error {}", quoted(error)),
            )?;
        }
        let mut news =
            status::remarks(element, self.options).into_iter().filter(|(_, text)| self.said.add(origin, text));
        news.try_for_each(|(kind, text)| self.sheet.remark(origin, kind, text))
    }

    /// `previous` is the part and item of the measurement before, if that had a value.
    fn measurement(
        &mut self,
        element: Element<'a>,
        origin: Origin<'a>,
        trace: &Trace<'a>,
        of_component: &[Kept],
        previous: &mut Option<(Piece<'a>, (&'a str, usize))>,
    ) -> Result<(), Error> {
        let origin = Origin { line: element.line(), ..origin };
        let piece = (origin.serial, origin.number);
        self.measured.insert(piece);
        let item = element.follow("CharacteristicItemId", "CharacteristicItem")?;
        let required = match self.requirements.entry(item.identity()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                asides::check_item(item, self.options)?;
                new.insert(Requirement::of(item, self.options)?)
            }
        };
        // By the standard, a file with no units is in metres and radians. Many programs just leave them out.
        let is_in_doubt = |value: Element| value.unit(required.quantity).is_some() != required.unit.is_some();
        if (element.has_other_units_than(item, required.quantity)
            || required.unit.or(item.unit(required.quantity)).is_none())
            && !required.limits.is_open()
            && !matches!(Status::of(element.at("Status")), Status::Judged(_))
            && element.at("Value").is_some_and(is_in_doubt)
            && !self.options.ignores("FileUnits")
        {
            let fix = "give both the same FileUnits, or --ignore FileUnits if they have one unit";
            return Err(element.error(format_args!("only one of the results and their plan has a unit; {fix}")));
        }
        let kept = [&belonging::of(element, self.options), &required.kept, of_component].concat();
        let origin = Origin { fields: self.sheet.keep(origin.line, kept)?, ..origin };
        Measurement { element, required, origin, trace, options: self.options }.record(self.sheet)?;
        self.coverage.add(item, required, element, origin)?;

        // Some machines follow each deviation with a second measurement of 0, which must not be the one shown.
        let text = element.text_at("Value");
        let this = text.map(|_| (piece, item.identity()));
        if std::mem::replace(previous, this) == this && text == Some("0") {
            self.sheet.swap_last_two();
        }
        Ok(())
    }
}
