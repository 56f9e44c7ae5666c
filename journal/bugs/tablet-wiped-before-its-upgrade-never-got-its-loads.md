# A tablet that was wiped before its upgrade never got its loads back

**Found by** a tester, a model.

**How it showed.** A tablet was wiped and started under the release with laws 3 or 4. After the upgrade and any number of syncs, a grown log's old rows were saved again.

**Cause.** Those releases left no sign of a wipe, and only a tablet with such a sign asked a plant for its earlier loads.

**Fix.** A tablet notes at its first start whether an earlier release made its store. If so, it asks until a plant has said that nothing is missing.

**Test.** `cases/upgrade/tablet_wiped_before_its_upgrade_regains_its_loads.py`.

**Cost.** One more note, and one question in an upgraded tablet's first sync.

**What stays.** Until that sync, the tablet loads files as it did before the upgrade. Nothing tells it from a tablet that was never wiped, so a refusal would stop every upgraded tablet that is offline.
