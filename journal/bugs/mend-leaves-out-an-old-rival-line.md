# `mend` left out a rival line that an earlier release had written

**Found by** a model, as a tester.

**How it showed.** `b026280d` had made eras on both sides of a split. `mend` filled new archives and exited with 0, but they lacked one side's objects. A plant or a backup that rested on that side could not read its old parts.

**Cause.** `mend` copied what certificates lead to, and that release kept none for a rival line.

**Fix.** Before a new archive becomes a copy, it gets every object that another lists.

**Test.** `cases/archive/mend_leaves_out_an_earlier_releases_rival_line.py`.

**Cost.** That `mend` lists all objects, and also copies those of eras that were never attested. Such a line still has no certificate, so only a plant that rests on it brings its history back.

**Later.** `verify` and `export` now [find such a line](../accounting-for-an-archive.md), and `archive rescue` brings its history back.
