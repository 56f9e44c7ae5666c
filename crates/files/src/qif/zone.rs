//! The zones of a geometric tolerance. A composite one, or one that is also given per unit, has several.

use super::document::Element;
use super::requirement::Requirement;
use crate::Error;
use crate::number::{self, Decimal, Limits};

pub(super) const OVERALL: &str = "overall";
/// How each further segment's tag starts, and what its characteristic's name ends with.
pub(super) const SEGMENTS: [(&str, &str); 3] = [
    ("SecondCompositeSegment", "segment 2"),
    ("ThirdCompositeSegment", "segment 3"),
    ("FourthCompositeSegment", "segment 4"),
];

#[derive(Clone, Copy)]
pub(super) struct Zone<'a> {
    /// Empty for the zone that a measurement's own `Value` is about.
    pub role: &'static str,
    pub width: Decimal,
    /// The limits of the `Value`.
    pub limits: Limits,
    /// For a profile, where the surface may lie, as signed distances from its nominal.
    pub band: Option<Limits>,
    /// The band is not centred, so a `Value` that is narrow enough does not show that the surface is in it.
    pub is_off_centre: bool,
    /// `MAXIMUM` or `LEAST`, if the zone grows as the feature's size departs from that material condition.
    pub bonus_at: Option<&'a str>,
    pub cap: Option<Decimal>,
}

impl<'a> Zone<'a> {
    pub fn of(
        required: &mut Requirement<'a>,
        definition: Element<'a>,
        width: Decimal,
        role: &'static str,
    ) -> Result<Self, Error> {
        let mut take = |tag| required.take(definition.at(tag));
        let (outer, centre) = (take("OuterDisposition")?, take("UnequallyDisposedZone")?);
        let (cap, far_width) = (take("MaximumToleranceValue")?, take("ToPointToleranceValue")?);
        // A zone that tapers is nowhere wider than at its wide end.
        let width = far_width.filter(|&far| number::less(width, far)).unwrap_or(width);
        let is_profile = required.kind.contains("Profile");
        let is_fixed = definition.at("OffsetZone").is_none_or(Element::is_false)
            && !definition.children().any(|child| child.tag().starts_with("ToPoint"));
        let band = || {
            let upper =
                outer.map_or_else(|| number::add(centre.unwrap_or_else(number::zero), number::half(width)?), Ok)?;
            Limits { lower: Some(number::add(upper, number::negate(width))?), upper: Some(upper) }.checked()
        };
        let band = is_profile.then(band).transpose().map_err(|cause: String| definition.error(cause))?;
        // A point's value is its signed distance. Any other is the width of the narrowest zone that fits: if a
        // machine writes a signed deviation for a profile instead, the lower limit keeps a negative one from passing.
        let narrowest = Limits { lower: is_profile.then(number::zero), upper: Some(width) };
        let limits = band.filter(|_| required.kind == "PointProfile").unwrap_or(narrowest);
        let is_centred =
            |band: Limits| band.upper.is_some_and(|upper| band.agreed(Limits::either_way(upper)).is_some());
        let condition = definition.text_at("MaterialCondition").map(|text| text.trim_end_matches("_RPR"));
        Ok(Self {
            role,
            width,
            limits,
            band: band.filter(|_| is_fixed),
            is_off_centre: required.kind != "PointProfile" && band.is_some_and(|band| !is_centred(band)),
            bonus_at: condition.filter(|condition| matches!(*condition, "MAXIMUM" | "LEAST")),
            cap,
        })
    }

    /// The limits, widened by the bonus that a measurement reports.
    pub fn limits_with(&self, bonus: Decimal) -> Result<Limits, String> {
        let widened = number::add(self.width, bonus)?;
        Ok(Limits { upper: Some(self.cap.filter(|&cap| number::less(cap, widened)).unwrap_or(widened)), ..self.limits })
    }

    pub fn words(&self, kind: &str) -> String {
        let condition = self.bonus_at.map(|condition| format!(" at {} material condition", condition.to_lowercase()));
        format!("{kind} {}{}", self.width, condition.unwrap_or_default())
    }
}
