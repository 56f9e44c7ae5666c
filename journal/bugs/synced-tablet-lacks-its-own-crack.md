# After damage, a tablet did not read what it had just delivered

**Found by** a tester of disks, a model.

**How it showed.** Damage took one of a tablet's packs, so its next shift went to its shelf. A sync delivered that shift, with a crack in it, and succeeded. The tablet still read the part as released.

**Cause.** A tablet with nothing to hand over asks for its list at once. Only its log was looked at for that, so the answer was cut before the plant had the shift.

**Fix.** Its own packs on the shelf count too, until a plant is known to have them.

**Test.** `cases/disk/synced_tablet_lacks_its_own_crack.py`.

**Cost.** None.

**Also tried, or left.** Waiting whenever the shelf has anything cost a carrier that lacked nothing a second round trip, which the simulator's check of P7 refused.
