//! QIF 2 and 3: results and plans.

mod asides;
mod belonging;
mod components;
mod coverage;
mod document;
mod measurement;
mod requirement;
mod results;
mod schema;
mod skim;
mod status;
mod tracing;
mod version_2;
mod zone;

use std::collections::HashSet;

use document::Element;
use requirement::Requirement;
pub(crate) use skim::skim;

use crate::kept;
use crate::number::Limits;
use crate::plan::{self, Stated};
use crate::report::{Warnings, or_ignore, quoted};
use crate::sheet::Sheet;
use crate::{Beside, Characteristic, Error, Options};

pub(crate) fn results(text: &str, options: &Options, beside: Beside, sheet: &mut Sheet) -> Result<(), Error> {
    document::open(text, options, beside, |root| results::read(root, options, sheet))
}

pub(crate) fn plan(text: &str, options: &Options, beside: Beside, warnings: &mut Warnings) -> Result<Stated, Error> {
    document::open(text, options, beside, |root| {
        check_nominals(root, options)?;
        let of_document = [belonging::of_designs(root, options), belonging::of_document(root, options)].concat();
        let (mut rows, mut revisions, mut marks) = (Vec::new(), Vec::new(), plan::Marks::default());
        for item in root.list("Characteristics/CharacteristicItems") {
            let required = Requirement::of(item, options)?;
            let name = quoted(&required.characteristic);
            // A plan has no verdicts to fall back on.
            if required.lacks_nominal {
                return Err(item.error(format_args!("{name} has a tolerance, but no TargetValue to apply it to")));
            }
            required.check_words_for_a_plan(options).map_err(|cause| item.error(cause))?;
            let zones = || required.zone.iter().chain(&required.further);
            if zones().any(|zone| zone.bonus_at.is_some()) {
                warnings
                    .at(item.line(), format_args!("{name} has no bonus in a plan: a value that needs one will fail"));
            }
            let all = [&required.kept[..], &of_document].concat();
            revisions.extend(plan::revision_in(&all).map(|it| (item.line(), it.clone())));
            marks.add(item.line(), None, &all, options)?;
            let demands = plan::demands_of_a_line(all).map_err(|cause| item.error(cause))?;
            let fields = kept::fields(required.kept.clone()).map_err(|cause| item.error(cause))?;
            let line = |characteristic, nominal, limits: Limits, words| Characteristic {
                characteristic,
                nominal,
                limits,
                unit: required.unit.map(str::to_owned),
                requirement: Some(words),
                required: !required.untoleranced,
                fields: fields.clone(),
                demands: demands.clone(),
            };
            let words =
                required.zone.as_ref().map_or_else(|| required.kind.to_owned(), |zone| zone.words(required.kind));
            rows.push((item.line(), line(required.characteristic.clone(), required.nominal, required.limits, words)));
            for zone in &required.further {
                rows.push((item.line(), line(required.name_of(zone), None, zone.limits, zone.words(required.kind))));
            }
        }
        let numbers = if options.ignores(belonging::MODEL) { Vec::new() } else { components::numbers(root) };
        Ok(Stated { rows, numbers, revisions, marks })
    })
}

/// A plan has a line for each item, so it would not require a nominal that has none.
fn check_nominals(root: Element, options: &Options) -> Result<(), Error> {
    const NOMINALS: &str = "CharacteristicNominals";
    let items = root.list("Characteristics/CharacteristicItems");
    let used = items.map(|item| Ok(item.follow("CharacteristicNominalId", "CharacteristicNominal")?.identity()));
    let used = used.collect::<Result<HashSet<_>, Error>>()?;
    let mut nominals = root.list("Characteristics/CharacteristicNominals").filter(|_| !options.ignores(NOMINALS));
    nominals.find(|it| !used.contains(&it.identity())).map_or(Ok(()), |nominal| {
        Err(nominal.error(format_args!("this nominal has no item, so the plan would lack it; {}", or_ignore(NOMINALS))))
    })
}
