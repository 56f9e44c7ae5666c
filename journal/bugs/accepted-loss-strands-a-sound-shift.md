# Accepting a loss stranded a sound shift

**Found by** a tester, a model.

**How it showed.** After an upgrade the operator removed `damaged-log-*` before the first start. A failing value on the shelf was never delivered.

**Cause.** A start rescued the tablet's shifts only while such a file was there.

**Fix.** Every start looks at the shelf.

**Test.** The same as for [a second cut](second-cut-stops-a-tablet.md), and the script in `cases/upgrade`.

**Cost.** A tablet's start reads its shelf once more.
