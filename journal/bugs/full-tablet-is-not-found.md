# The commands could not find a tablet that had filled up under 0.1.0

**Found by** a tester of the operator's tools, a model.

**How it showed.** After the upgrade, `sync` and `send` said that no node was running.

**Cause.** That release frees one block as it stops. The next start gave it to files that it can do without, and had none left for `node.json`.

**Fix.** A start writes the draft of that file before it opens the store.

**Test.** `cases/upgrade/full_tablet_is_not_found.py`.

**Cost.** None. If another program takes that block first, the tablet still delivers only through the API or a `--peer`.
