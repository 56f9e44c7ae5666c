"""A value that rests on two gauges outlives the recall of the first.

Promises K14, L16, L17 and L24, rank 1. `record` saves such a value once for each gauge. The first copy has no sample, and
the second has the sample `gauge 2`. A recall of the first gauge voids only the first copy. Laws ask for a voided
measurement again only if it has a sample, so the second copy meets the plan alone. A QIF device with a name and a serial
number is two gauges, so a recall by its name changes nothing. The same holds for the first of several repeats.

Right: each released part becomes an escape, and no other is released. With CONTROL=1 the second gauge is recalled.
"""

from _bench import CONTROL, load

import sheets
import twin

QIF = """<QIFDocument xmlns="http://qifstandards.org/xsd/qif3"><QPId>ab-1</QPId>
<MeasurementResources><MeasurementDevices n="1">
<MeasurementDevice id="9"><Name>{first}</Name><SerialNumber>{second}</SerialNumber></MeasurementDevice>
</MeasurementDevices></MeasurementResources>
<Characteristics>
<CharacteristicDefinitions n="1"><DiameterCharacteristicDefinition id="1"><Tolerance><MaxValue>10.05</MaxValue>
<MinValue>9.95</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance></DiameterCharacteristicDefinition>
</CharacteristicDefinitions>
<CharacteristicNominals n="1"><DiameterCharacteristicNominal id="2">
<CharacteristicDefinitionId>1</CharacteristicDefinitionId></DiameterCharacteristicNominal></CharacteristicNominals>
<CharacteristicItems n="1"><DiameterCharacteristicItem id="3"><Name>C1</Name>
<CharacteristicNominalId>2</CharacteristicNominalId></DiameterCharacteristicItem></CharacteristicItems>
</Characteristics>
<Results><MeasurementResultsSet n="1">
<MeasurementResults id="4"><MeasuredCharacteristics><CharacteristicMeasurements n="1">
<DiameterCharacteristicMeasurement id="5"><Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status>
<CharacteristicItemId>3</CharacteristicItemId><Value>10.01</Value></DiameterCharacteristicMeasurement>
</CharacteristicMeasurements></MeasuredCharacteristics></MeasurementResults></MeasurementResultsSet></Results>
</QIFDocument>
"""
FILES = {
    "device.qif": QIF,
    "gauges.dfq": "K0100 1\nK2001/1 C1\nK2401/1 {first}\nK1201 {second}\nK0001/1 10.01\n",
    "list.csv": 'Char,Value,Gauge\nC1,10.01,"{first}, {second}"\n',
    "repeats.csv": "Char,Value,Gauge\nC1,10.01,{first}\nC1,10.02,{second}\n",
}


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (name, text) in enumerate(FILES.items()):
        first, second = f"G-{number}3", f"G-{number}7"
        shipped, waiting = f"shipped-{name}", f"waiting-{name}"
        for part in shipped, waiting:
            shop.order(twin.plan(part))
            load(shop, part, text.format(first=first, second=second), "--part", part)
        shop.release(shipped)
        gauge = second if CONTROL else first
        sheets.command("recall", "--data", shop.plant.data, "--gauge", gauge, "--key", name, "--by", "q", "--text", "t")
        shop.plant.order({"kind": "release", "part": waiting})
        wrong += [part for part in (shipped, waiting) if shop.status(part) == "released"]
    sheets.expect(not wrong, f"under an open recall of their gauge, these read released: {', '.join(wrong)}")


sheets.run(case)
