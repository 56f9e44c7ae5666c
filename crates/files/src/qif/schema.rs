//! The children that QIF gives each element that bears on a result. Any other child refuses the file.

use std::collections::HashSet;

use super::document::Element;
use crate::report::or_ignore;
use crate::{Error, Options, words};

pub(super) struct Children {
    read: &'static str,
    /// These say how or where to measure, or serve only statistics and drawings.
    harmless: &'static str,
    /// These bear on conformance, and only the machine can judge them. Its PASS or FAIL is then needed.
    for_the_machine: &'static str,
}

/// Each of these is read, however many there are.
const REPEATED: &str = "MeasurementResults ActualComponentSet";

/// The types of characteristic that a value and limits can judge.
const MEASURED_KINDS: &str = "Angle AngleBetween AngleFrom AngularCoordinate Angularity Chord CircularRunout \
    Circularity Coaxiality Concentricity ConicalTaper Conicity CurveLength Cylindricity Depth Diameter \
    DistanceBetween DistanceFrom Ellipticity FlatTaper Flatness Height Length LineProfile LinearCoordinate OtherForm \
    Parallelism Perpendicularity PointProfile Position Radius SphericalDiameter SphericalRadius Sphericity Square \
    Straightness SurfaceProfile SurfaceProfileNonUniform SurfaceTexture Symmetry Thickness Toroidicity TotalRunout \
    Width UserDefinedAngular UserDefinedArea UserDefinedAttribute UserDefinedForce UserDefinedLinear UserDefinedMass \
    UserDefinedPressure UserDefinedSpeed UserDefinedTemperature UserDefinedTime UserDefinedUnit";
const MACHINE_KINDS: &str = "Thread WeldBevel WeldCompound WeldEdge WeldFillet WeldFlareBevel WeldFlareV WeldJ \
    WeldPlug WeldScarf WeldSeam WeldSlot WeldSpot WeldSquare WeldStud WeldSurfacing WeldU WeldV";

pub(super) const DOCUMENT: Children = Children {
    read: "QPId ExternalQIFReferences FileUnits MeasurementResources Product Features Characteristics Results",
    harmless: "Attributes VersionHistory Version Header ValidationCounts ProductDataQuality StandardsDefinitions \
        SoftwareDefinitions AlgorithmDefinitions PreInspectionTraceability DatumDefinitions DatumTargetDefinitions \
        Transforms CoordinateSystems DatumReferenceFrames ThreadSpecifications FeatureZones Plan Statistics \
        ManufacturingProcessTraceabilities Rules Signature",
    for_the_machine: "",
};

/// Also for a further segment of a composite tolerance.
pub(super) const DEFINITION: Children = Children {
    read: "Tolerance NonTolerance DimensionType LimitsAndFitsSpecification ToleranceValue MaterialCondition \
        MaximumToleranceValue OuterDisposition UnequallyDisposedZone OffsetZone RoughnessAverage \
        ToleranceZonePerUnitLength ToleranceZonePerUnitArea ToleranceZonePerUnitAngle ToleranceZonePerUnitArcLength \
        ToleranceZonePerUnitPolarArea SecondCompositeSegmentPositionDefinition ThirdCompositeSegmentPositionDefinition \
        FourthCompositeSegmentPositionDefinition SecondCompositeSegmentProfileDefinition \
        ThirdCompositeSegmentProfileDefinition FourthCompositeSegmentProfileDefinition \
        SecondCompositeSegmentSymmetryDefinition ThirdCompositeSegmentSymmetryDefinition",
    harmless: "Attributes Description Name CharacteristicDesignator FreeState StatisticalCharacteristic CommonZone \
        CommonTolerance MedianFeature Independency UnitedOrContinuousFeature SeparateZone WhatToMeasure \
        DimensionModifiers AssociatedTolerancedFeatureSpecificationElement \
        ReferenceFeatureAssociationSpecificationElement DirectionFeature CollectionPlane IntersectionPlane \
        OrientationPlane ToleranceDualValue DatumReferenceFrameId SizeCharacteristicDefinitionId ZoneShape \
        TangentPlane ProjectedToleranceZoneValue ProjectedToleranceZone EachRadialElement EachElement \
        OrientationOnly VariableAngle Extent",
    for_the_machine: "EnvelopeRequirement NotConvex ControlledRadius ToPointToleranceValue ToPointOuterDisposition \
        ToPointUnequallyDisposedZone ThreadSpecificationId WeldCharacteristicDefinitionIds",
};

pub(super) const TOLERANCE: Children = Children {
    read: "MaxValue MinValue DefinitionId DefinedAsLimit",
    harmless: "Attributes MaxDualValue MinDualValue",
    for_the_machine: "",
};

pub(super) const NOMINAL: Children = Children {
    read: "CharacteristicDefinitionId TargetValue MaxValue MinValue DefinedAsLimit PassValues FailValues",
    harmless: "Attributes Description Name CharacteristicDesignator FeatureNominalIds FeatureNominalPairs \
        SubstituteFeatureAlgorithm FeatureZoneIds EntityInternalIds EntityExternalIds TargetDualValue Obtention \
        Applicability MinimumMaterialRemoval ProductionMethod Cutoff Angle DirectionCurveId ProfileCurveId \
        CoordinateMethod OriginReference AnalysisVector AnalysisMode CoordinateSystemId MeasurementDirective Vertex \
        Direction Distance ZoneDirection Vector ZoneLimit RectangularZoneLimit DirectionalZoneLimit CircularZoneLimit",
    for_the_machine: "SecondaryRoughnessParameter DirectionOfLay OtherSurfaceParameter AllAround Field Specification \
        WeldingProcess NonDestructiveTesting OneSide BothSides WeldCharacteristicNominalIds LocationSignificance \
        SideParameters Projection ArrowSideParameters",
};

pub(super) const ITEM: Children = Children {
    read: "Name CharacteristicDesignator CharacteristicNominalId FeatureItemIds MeasurementDeviceIds",
    harmless: "Attributes Description QPId SubstituteFeatureAlgorithm NotableEventIds LocationOnDrawing VirtualMeasurement",
    for_the_machine: "WeldCharacteristicItemIds",
};

/// Also for a further segment of a composite tolerance.
pub(super) const MEASUREMENT: Children = Children {
    read: "Attributes Description Status CharacteristicItemId TimeStamp FeatureMeasurementIds ActualComponentId \
        MeasurementDeviceIds NonConformanceDesignator NotedEventIds Value MaxValue MinValue RoughnessAverageValue DatumsOk Bonus \
        MaxStraightness MaxFlatness MaxCircularity MaxCylindricity WorstPositiveDeviation WorstNegativeDeviation \
        SecondCompositeSegmentPositionMeasurement ThirdCompositeSegmentPositionMeasurement \
        FourthCompositeSegmentPositionMeasurement SecondCompositeSegmentProfileMeasurement \
        ThirdCompositeSegmentProfileMeasurement FourthCompositeSegmentProfileMeasurement \
        SecondCompositeSegmentSymmetryMeasurement ThirdCompositeSegmentSymmetryMeasurement",
    harmless: "SubstituteFeatureAlgorithm ManufacturingProcessId ReferenceLength DRFTransformActualId \
        ZoneOrientation ZoneLine ZonePlane ZoneRadii ZoneAxis ZonePoint ZoneDataSet AnalysisVector Vertex \
        TypeOfCoordinates Distance",
    for_the_machine: "PointDeviations PitchDiameter FunctionalSize LocationSignificance BothSides OneSide \
        SideParameters Projection ArrowSideParameters WeldCharacteristicMeasurementIds",
};

pub(super) const ALL_RESULTS: Children = Children {
    read: "MeasurementResultsSet MeasurementResults ActualComponentSets ActualComponentSet InspectionTraceability",
    harmless: "Version",
    for_the_machine: "",
};

pub(super) const RESULTS: Children = Children {
    read: "Attributes InspectionTraceability MeasuredFeatures MeasuredCharacteristics InspectionStatus ActualComponentIds",
    harmless: "ThisResultsInstanceQPId ExternalFileReference ExternalFileReferences MeasuredPointSets ActualTransforms \
        CoordinateSystemActualTransformAssociations CoordinateSystemActualTransforms",
    for_the_machine: "",
};

pub(super) const MEASURED: Children =
    Children { read: "CharacteristicMeasurements CharacteristicGroupStatuses", harmless: "", for_the_machine: "" };

pub(super) const COMPONENT: Children = Children {
    read: "Attributes SerialNumber Status AsmPathId AdditionalChanges Traceability",
    harmless: "",
    for_the_machine: "",
};

/// Of an inspection or of a component.
pub(super) const TRACEABILITY: Children = Children {
    read: "Attributes Errors NotedEvents NotedEventIds InspectionStart InspectionEnd \
        InspectionOperator MeasurementDeviceIds",
    harmless: "InspectingOrganization CustomerOrganization SupplierCode PurchaseOrderNumber OrderNumber ReportNumber \
        InspectionScope InspectionMode PartialInspection NotableEvents NotableEventIds InspectionSoftwareItems \
        InspectionProgram ReportPreparer ReportPreparationDate ReportType SecurityClassification PlantLocation ReferencedQIFPlanInstance \
        ReferencedQIFPlan SampleNumber LotNumber ManufacturingProcessId FixtureId ProductEnvironments",
    for_the_machine: "",
};

/// A feature's geometry is judged only through the characteristics that are measured on it.
pub(super) const FEATURE: Children = Children {
    read: "Attributes FeatureItemId FeatureName TimeStamp ActualComponentId MeasurementDeviceIds NotedEventIds",
    harmless: "ActualTransformId ManufacturingProcessId PointList ProxyMeasurementId SubstituteFeatureAlgorithm \
        AdjacentNormal Axis AxisVector CenterLine CenterPlane Checked DefiningPoints Depth DepthMax DepthMin DepthVector \
        Diameter DiameterMax DiameterMin Direction DraftAngle EndRadius1 EndRadius2 Form FullAngle FunctionalSize \
        HalfAngle LargeEndDistance LatitudeLongitudeSweepFull LatitudeLongitudeSweepMeasurementRange Length LengthMax \
        LengthMin LengthVector Location MajorDiameter MinorDiameter Normal PitchDiameter Plane PolyLine Radius RadiusMax \
        RadiusMin Set SmallEndDistance SweepFull SweepMeasurementRange TaperAngle Text Width WidthMax WidthMin",
    for_the_machine: "",
};

pub(super) const GROUP_STATUS: Children = Children { read: "Status GroupId", harmless: "", for_the_machine: "" };

impl Children {
    pub fn is_harmless(&self, tag: &str) -> bool {
        words::listed(self.harmless, tag)
    }

    /// Refuses a child that is unknown or repeated, and returns the first that only the machine can judge.
    pub fn check<'a>(&self, parent: Element<'a>, options: &Options) -> Result<Option<&'a str>, Error> {
        let (mut seen, mut for_the_machine) = (HashSet::new(), None);
        for child in parent.children().filter(|child| !options.ignores(child.tag())) {
            let tag = child.tag();
            if words::listed(self.read, tag) {
                if !seen.insert(tag) && !words::listed(REPEATED, tag) {
                    return Err(child.error(format_args!("{} has a second {tag}", parent.tag())));
                }
            } else if words::listed(self.for_the_machine, tag) {
                for_the_machine = for_the_machine.or((!child.is_false()).then_some(tag));
            } else if !words::listed(self.harmless, tag) {
                let parent = parent.tag();
                return Err(child.error(format_args!("{tag} in {parent} is not known; {}", or_ignore(tag))));
            }
        }
        Ok(for_the_machine)
    }
}

/// Whether only the machine can judge this type of characteristic.
pub(super) fn is_for_the_machine(item: Element, kind: &str, options: &Options) -> Result<bool, Error> {
    if words::listed(MEASURED_KINDS, kind) || words::listed(MACHINE_KINDS, kind) || options.ignores(kind) {
        return Ok(!words::listed(MEASURED_KINDS, kind));
    }
    Err(item
        .error(format_args!("{kind} is no type of characteristic in QIF; to go by its status, give --ignore {kind}")))
}
