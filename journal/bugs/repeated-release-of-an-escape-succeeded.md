# A repeated release of an escape succeeded

**Found by** a tester, a model.

**How it showed.** `twinlaw order release.json && ship` was run again after the part had become an escape. The command exited with 0, and the script shipped.

**Cause.** A repeat gets its first receipt, and nothing in the answer said that the receipt was old. The API and the Python client were as silent, and so were a
repeated hold that had been lifted, and a repeated recall with `--no-wait`.

**Fix.** For a repeat of an accepted order, the plant reads the parts and adds `undone` to the answer. The commands then exit with 3, and the Python client raises `Undone`.

A tester of the fix found two faults. A failure that was still on the shelf went unseen, so any deferred history of a released part now counts. And a step that its own order had
undone was reported, so those are now passed over.

**Test.** `end_to_end::repeats`, `cases/orders/repeated_release_heeds_a_deferred_failure.py`, and the Python client's `test_a_repeated_release_of_an_escape_raises`.

**Cost.** A repeat reads its parts, and a release's components too. A repeated hold waits up to 5 s for a failing archive, and then says that the plant cannot tell.
A program that calls the API itself must look at `undone`. [A later change](../a-repeat-answers-for-now.md) made the plant hear the others first, and ended the passing over of own steps.
