//! Whether each feature of an item was measured. A plan has one line for them all, so it cannot tell.

use std::collections::{BTreeMap, BTreeSet};

use super::components::Piece;
use super::document::Element;
use super::requirement::Requirement;
use crate::report::quoted;
use crate::sheet::{NOT_MEASURED, Origin, Sheet};
use crate::{Error, Options};

type Identity<'a> = (&'a str, usize);

struct Pattern<'a> {
    origin: Origin<'a>,
    characteristic: String,
    feature_count: usize,
    measured: BTreeSet<Identity<'a>>,
    /// A measurement named no feature, and so is of the item as a whole.
    is_whole: bool,
}

/// By part and item.
#[derive(Default)]
pub(super) struct Coverage<'a>(BTreeMap<(Piece<'a>, Identity<'a>), Pattern<'a>>);

impl<'a> Coverage<'a> {
    pub fn add(
        &mut self,
        item: Element<'a>,
        required: &Requirement,
        measurement: Element<'a>,
        origin: Origin<'a>,
    ) -> Result<(), Error> {
        // One distance or angle takes several features.
        if required.feature_count < 2 || required.kind.ends_with("Between") || required.kind.ends_with("From") {
            return Ok(());
        }
        let pattern = self.0.entry(((origin.serial, origin.number), item.identity())).or_insert_with(|| Pattern {
            origin,
            characteristic: required.characteristic.clone(),
            feature_count: required.feature_count,
            measured: BTreeSet::new(),
            is_whole: false,
        });
        pattern.is_whole |= measurement.list("FeatureMeasurementIds").next().is_none();
        for id in measurement.list("FeatureMeasurementIds") {
            let measured = id.target()?;
            let feature = measured.at("FeatureItemId").map_or(Ok(measured), Element::target)?;
            pattern.measured.insert(feature.identity());
        }
        Ok(())
    }

    pub fn flag_gaps(self, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
        for Pattern { origin, characteristic, feature_count, measured, is_whole } in self.0.into_values() {
            if !is_whole && measured.len() < feature_count && !options.ignores(&characteristic) {
                let (name, count) = (quoted(&characteristic), measured.len());
                let text = format!("{name} was measured on {count} of its {feature_count} features");
                sheet.flag(origin, NOT_MEASURED, Some(&characteristic), &text)?;
            }
        }
        Ok(())
    }
}
