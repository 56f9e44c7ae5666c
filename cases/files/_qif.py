"""A small QIF file with one characteristic, C1, for the cases to vary."""

DIAMETER = (
    "<Tolerance><MaxValue>10.05</MaxValue><MinValue>9.95</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance>"
)


def document(*sections: str, qpid: str = "ab-1") -> str:
    start = f'<QIFDocument xmlns="http://qifstandards.org/xsd/qif3"><QPId>{qpid}</QPId>'
    return "\n".join([start, *sections, "</QIFDocument>\n"])


def device(children: str) -> str:
    devices = f'<MeasurementDevices n="1"><MeasurementDevice id="9">{children}</MeasurementDevice></MeasurementDevices>'
    return f"<MeasurementResources>{devices}</MeasurementResources>"


def characteristic(kind: str = "Diameter", definition: str = DIAMETER) -> str:
    tag = f"{kind}Characteristic"
    return f"""<Characteristics>
<CharacteristicDefinitions n="1"><{tag}Definition id="1">{definition}</{tag}Definition></CharacteristicDefinitions>
<CharacteristicNominals n="1"><{tag}Nominal id="2"><CharacteristicDefinitionId>1</CharacteristicDefinitionId>
</{tag}Nominal></CharacteristicNominals>
<CharacteristicItems n="1"><{tag}Item id="3"><Name>C1</Name><CharacteristicNominalId>2</CharacteristicNominalId>
</{tag}Item></CharacteristicItems></Characteristics>"""


def results(
    serial: str,
    value: str = "10.01",
    *,
    kind: str = "Diameter",
    status: str = "<CharacteristicStatusEnum>PASS</CharacteristicStatusEnum>",
    overall: str = "PASS",
    item: str = "<CharacteristicItemId>3</CharacteristicItemId>",
    component: str = "",
) -> str:
    tag, overall = f"{kind}CharacteristicMeasurement", f"<InspectionStatusEnum>{overall}</InspectionStatusEnum>"
    return f"""<Results><MeasurementResultsSet n="1"><MeasurementResults id="4">
<MeasuredCharacteristics><CharacteristicMeasurements n="1">
<{tag} id="5"><Status>{status}</Status>{item}<Value>{value}</Value></{tag}>
</CharacteristicMeasurements></MeasuredCharacteristics>
<InspectionStatus>{overall}</InspectionStatus><ActualComponentIds n="1"><Id>6</Id></ActualComponentIds>
</MeasurementResults></MeasurementResultsSet>
<ActualComponentSets n="1"><ActualComponentSet n="1"><ActualComponent id="6">
<SerialNumber>{serial}</SerialNumber><Status>{overall}</Status>{component}
</ActualComponent></ActualComponentSet></ActualComponentSets></Results>"""
