//! QIF 2 has the elements of QIF 3, some under other names. The readers see only the names of QIF 3.

pub(super) const NAMESPACE: &str = "http://qifstandards.org/xsd/qif2";
/// QIF 3 has no such level: its members stand directly in `MeasuredFeatures`.
pub(super) const WRAPPER: &str = "FeatureActuals";

const RENAMED: [(&str, &str); 6] = [
    ("MeasurementsResults", "Results"),
    ("MeasurementPlan", "Plan"),
    ("KeyCharacteristic", "CharacteristicDesignator"),
    ("UnitedFeature", "UnitedOrContinuousFeature"),
    ("Sweep", "SweepFull"),
    ("LatitudeLongitudeSweep", "LatitudeLongitudeSweepFull"),
];

/// What QIF 3 calls the element, if it has another name there.
pub(super) fn renamed(tag: &str) -> Option<String> {
    if let Some((_, name)) = RENAMED.iter().find(|(old, _)| *old == tag) {
        return Some((*name).to_owned());
    }
    let is_measured = tag.contains("CharacteristicActual")
        || tag.contains("FeatureActual")
        || tag.contains("CompositeSegment") && tag.ends_with("Actual");
    is_measured.then(|| tag.replace("Actual", "Measurement"))
}
