"""A QIF file's gauges, errors and times are kept, wherever QIF 3 lets it give them.

Each file has one good diameter. One names gauge G-7 in its component's Traceability, and one in its measured feature, and
G-7 is recalled after their release. One has an error of the inspection in that Traceability. Two have values from G-3
that are dated 2015, by that Traceability or by their report, and are loaded after a recall of G-3 has ended.

Right, for each file: it is refused, or its part does not end up released. With CONTROL=1 the same facts stand in the
measurement and in the results' InspectionTraceability.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

QIF = """<?xml version="1.0" encoding="UTF-8"?>
<QIFDocument xmlns="http://qifstandards.org/xsd/qif3" idMax="99" versionQIF="3.0.0">
<QPId>3f0c6a52-8f0e-4c0b-9a57-0d5a1b7c2e11</QPId>
<FileUnits><PrimaryUnits><LinearUnit><UnitName>mm</UnitName></LinearUnit></PrimaryUnits></FileUnits>
<MeasurementResources><MeasurementDevices n="2">
<MeasurementDevice id="3"><Name>G-3</Name></MeasurementDevice><MeasurementDevice id="7"><Name>G-7</Name></MeasurementDevice>
</MeasurementDevices></MeasurementResources>
<Characteristics>
<CharacteristicDefinitions n="1"><DiameterCharacteristicDefinition id="10">
<Tolerance><MaxValue>10.1</MaxValue><MinValue>9.9</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance>
</DiameterCharacteristicDefinition></CharacteristicDefinitions>
<CharacteristicNominals n="1"><DiameterCharacteristicNominal id="20"><CharacteristicDefinitionId>10</CharacteristicDefinitionId>
</DiameterCharacteristicNominal></CharacteristicNominals>
<CharacteristicItems n="1"><DiameterCharacteristicItem id="30"><Name>C1</Name><CharacteristicNominalId>20</CharacteristicNominalId>
</DiameterCharacteristicItem></CharacteristicItems>
</Characteristics>
<Results><MeasurementResultsSet n="1"><MeasurementResults id="40">
<InspectionTraceability>{inspection}</InspectionTraceability>
<MeasuredFeatures n="1"><CircleFeatureMeasurement id="45"><FeatureName>bore</FeatureName>{feature}<Diameter>10.02</Diameter>
</CircleFeatureMeasurement></MeasuredFeatures>
<MeasuredCharacteristics><CharacteristicMeasurements n="1"><DiameterCharacteristicMeasurement id="50">
<Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status><CharacteristicItemId>30</CharacteristicItemId>
<FeatureMeasurementIds n="1"><Id>45</Id></FeatureMeasurementIds>{measurement}<Value>10.02</Value>
</DiameterCharacteristicMeasurement></CharacteristicMeasurements></MeasuredCharacteristics>
<InspectionStatus><InspectionStatusEnum>PASS</InspectionStatusEnum></InspectionStatus>
<ActualComponentIds n="1"><Id>60</Id></ActualComponentIds></MeasurementResults></MeasurementResultsSet>
<ActualComponentSets n="1"><ActualComponentSet n="1"><ActualComponent id="60"><SerialNumber>{serial}</SerialNumber>
<Status><InspectionStatusEnum>PASS</InspectionStatusEnum></Status><Traceability>{component}</Traceability>
</ActualComponent></ActualComponentSet></ActualComponentSets></Results></QIFDocument>
"""
G3, G7 = (f'<MeasurementDeviceIds n="1"><Id>{device}</Id></MeasurementDeviceIds>' for device in (3, 7))
ERROR = '<Errors n="1"><Error>probe collision</Error></Errors>'
END = "<InspectionEnd>2015-10-23T05:36:11Z</InspectionEnd>"
REPORT = "<ReportPreparationDate>2015-10-23T05:36:11Z</ReportPreparationDate>"
# Each with the trigger, and without.
FILES = {
    "the component's gauge": ({"component": G7}, {"measurement": G7}),
    "the feature's gauge": ({"feature": G7}, {"measurement": G7}),
    "the component's error": ({"component": ERROR}, {"inspection": ERROR}),
    "the component's time": ({"component": END, "measurement": G3}, {"inspection": END, "measurement": G3}),
    "the report's date": ({"inspection": REPORT, "measurement": G3}, {"inspection": END, "measurement": G3}),
}


def case(shop: sheets.Shop) -> None:
    _shop.recall(shop, "G-3")
    _shop.recall(shop, "G-3", "--end")
    released = {}
    for number, (fact, places) in enumerate(FILES.items()):
        fields = dict.fromkeys(["inspection", "feature", "measurement", "component"], "") | places[_shop.CONTROL]
        part, file = f"S{number}", _shop.file(shop, QIF.format(serial=f"S{number}", **fields), "qif")
        if not shop.plan(part, file) and not shop.record(file) and _shop.is_released(shop, part):
            released[part] = fact
    _shop.recall(shop, "G-7")
    dropped = [fact for part, fact in released.items() if shop.status(part) == "released"]
    sheets.expect(not dropped, f"parts stay released, since these were dropped: {', '.join(dropped)}")


sheets.run(case)
