# Files that real programs write

Ordinary files were refused: QIF 2, and DFQ that a statistics program had saved. Public files showed what they hold. None of them is in the project.

## QIF 2

To compare the two schemas, the children of each element of results were listed from the QIF 2.1 bindings and the QIF 3.0 schema in
QualityInformationFramework/qif-community. Nearly all differences are names: `Actual` became `Measurement`, and six more were renamed. `FeatureActuals` is a level
that QIF 3 lacks. QIF 2.0 has no lists around results and components. So the document gives the readers QIF 3's names, and there is no second reader. An element
that was missed is unknown, and refuses the file.

To rewrite the text before parsing would also have worked, but it parses twice and can touch what stands in CDATA.

That repository has the same samples in both versions. The sheet-metal files give the same counts in 2.1 as in 3.0: 231 patches, 14 fails and 3 flags for the six parts.

Of the six QIF 2.1 files in usnistgov/smstestbed, two load with no option (561 and 858 patches). Each of the other four has a component with no serial number. In three it is the last
piece, and in one the first results name two components. They are refused, since a name that we made up would take a failure away from the real part.

## DFQ

397 files were tried: the Q-DAS examples in zwq00000/AQDEF-Sharp, and one from successfactory/aqdef-reader. Each had `--part`, `--rename`, `--same-piece` and its encoding.

| | files that load |
| --- | --- |
| before | 0 |
| with the program's own fields listed as harmless | 303 |

All 397 have K2601, K2610, K2613 and K2631. The meaning of most fields from K2600 to K2746 is not public. They are taken for settings because the format has its limits
from K2100 and its results below K0100, and because most hold the same few defaults in every file. The program writes its 0 for none as `0.000` too, as in K2135,
which is a limit and so is still refused when it is not 0. K2211 names the standard to which a gauge was set. A recall may name that, so it is a gauge and not harmless.

The other 94 are refused for remarks about no one part (30), events (24), lists of gauges (12), the fields of an initial sample report, which hold decisions (6), and rarer causes.
