# A call that was repeated from an earlier release's backup made an escape

**Found by** a tester, a model.

**How it showed.** A tablet was backed up before the upgrade. A keyed call later answered a rework. The backup was restored, and the call's repeat made the sound part an escape.

**Cause.** Only a backup raised [the generation](repeat-reopens-an-answered-rework.md), and the earlier releases had none.

**Fix.** A restore gives a tablet with no generation that of a first backup.

**Test.** `a_tablet_that_is_restored_from_an_earlier_releases_backup_is_a_later_generation_too`. `cases/upgrade/earlier_backup_makes_an_escape.py` uses both earlier releases.

**Cost.** None. Two such restores have one generation, like two restores of one backup.
