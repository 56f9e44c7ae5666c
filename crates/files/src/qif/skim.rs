//! The results that can be made out of a refused QIF document.

use std::collections::{HashMap, HashSet};

use super::components;
use super::document::{self, Element};
use super::requirement::Requirement;
use super::status::{self, Status};
use super::tracing::Inspection;
use crate::sheet::Measure;
use crate::skim::Skim;
use crate::words::{self, Verdict};
use crate::{Beside, Options, number};

pub(crate) fn skim(text: &str, options: &Options, beside: Beside, skim: &mut Skim) {
    let read = document::open(text, options, beside, |root| {
        read(root, options, skim);
        Ok(())
    });
    // Broken XML does not show whose a status is.
    let fails = |rest: &str| rest.split('<').next().and_then(words::verdict) == Some(Verdict::Fail);
    for (line, _) in (1..).zip(text.lines()).filter(|it| read.is_err() && it.1.split("StatusEnum>").skip(1).any(fails))
    {
        skim.add((line, None), [None; 2], None, true);
    }
}

fn read<'a>(root: Element<'a>, options: &'a Options, skim: &mut Skim) {
    let all = |tag: &'static str| {
        root.at("Results").into_iter().flat_map(Element::descendants).filter(move |it| it.tag() == tag)
    };
    let fails = |it: Element, status| matches!(Status::of(it.at(status)), Status::Judged(Verdict::Fail));
    let remarks = |it| status::remarks(it, options).into_iter().filter(|it| it.0.is_a_remark()).map(|it| it.1);
    let piece_of = |id: Element<'a>| Some(components::names(id.target().ok()?, options));
    let pieces = Vec::from_iter(all("ActualComponent").map(|it| Some(components::names(it, options))));
    // QIF may say each thing twice: of the results and of the component.
    let mut said = HashSet::new();
    let mut of_the_part = |skim: &mut Skim, it: Element<'a>, status, piece| {
        let (place, when) = ((it.at(status).unwrap_or(it).line(), piece), skim.time());
        skim.add(place, [None; 2], None, fails(it, status) && said.insert((piece, when.clone(), None)));
        remarks(it)
            .filter(|text| said.insert((piece, when.clone(), Some(*text))))
            .for_each(|text| skim.remark(place, None, text, options));
    };
    let mut inspections = HashMap::new();
    let inspection = |results: Element<'a>| {
        let traces = [results.at("InspectionTraceability"), root.at("Results/InspectionTraceability")];
        Inspection::of(root, results, traces, options)
    };
    let by_piece = HashMap::<_, _>::from_iter(pieces.iter().copied().zip(all("ActualComponent")));
    for results in all("MeasurementResults") {
        let named = Vec::from_iter(results.list("ActualComponentIds").map(piece_of));
        let own = match (&named[..], &pieces[..]) {
            ([only], _) | ([], [only]) => *only,
            ([], []) => Some((None, None)),
            _ => None,
        };
        let inspection = inspection(results);
        let inspection = || inspection.as_ref().map_err(Clone::clone);
        inspections.extend(named.iter().chain([&own]).map(|piece| (*piece, results)));
        skim.date(|times| inspection()?.when(results.line(), &[], by_piece.get(&own).copied(), times));
        of_the_part(skim, results, "InspectionStatus", own);
        for it in results.list("MeasuredCharacteristics/CharacteristicMeasurements") {
            let item = it.follow("CharacteristicItemId", "CharacteristicItem").ok();
            let value = it.text_at("Value").and_then(number::parse);
            // A bonus may widen the limits, so a machine's pass is taken at its word where one is allowed.
            let is_judged = matches!(Status::of(it.at("Status")), Status::Judged(_));
            let is_vouched_for = |it: &Requirement| is_judged && it.zone.is_some_and(|zone| zone.bonus_at.is_some());
            let required = item.and_then(|item| Requirement::of(item, options).ok()).unwrap_or_default();
            let is_outside = it.at("Bonus").is_none()
                && value.is_some_and(|value| required.limits.exclude(value) && !is_vouched_for(&required));
            let has_failed = is_outside || fails(it, "Status");
            let place = (it.at("Status").unwrap_or(it).line(), it.at("ActualComponentId").map_or(own, piece_of));
            skim.date(|times| Ok(inspection()?.trace(it, by_piece.get(&place.1).copied(), times)?.when));
            let name = item.map(Element::characteristic);
            skim.add(place, [name.as_deref(), None], value, has_failed);
            let result = Measure {
                characteristic: name.as_deref().unwrap_or_default(),
                value,
                verdict: has_failed.then_some(Verdict::Fail),
                unit: required.unit,
                limits: required.limits,
                ..Measure::default()
            };
            remarks(it).for_each(|text| skim.remark(place, Some(result), text, options));
        }
    }
    for (component, piece) in
        all("ActualComponent").zip(pieces).filter(|it| fails(it.0, "Status") || remarks(it.0).next().is_some())
    {
        skim.date(|times| match inspections.get(&piece) {
            Some(&results) => inspection(results)?.when(results.line(), &[], Some(component), times),
            None => Ok(None),
        });
        of_the_part(skim, component, "Status", piece);
    }
}
