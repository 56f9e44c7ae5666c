# The commands could not find a tablet that had filled up under 0.1.0

**Found by** a tester of the operator's tools, a model.

**How it showed.** After the upgrade, `sync` and `send` said that no node was running.

**Cause.** That release frees one block as it stops. The next start gave it to files that it can do without, and had none left for `node.json`.

**Fix.** A start writes the draft of that file before it opens the store. If another program has taken that block too, it gives the enrolment a second name with the API's address in it, and locks that.
The commands and the Python client look for both.

**Test.** `full_tablet_is_not_found` and `tablet_that_filled_after_its_stop_is_not_found`, in `cases/upgrade/`.

**Cost.** None.
