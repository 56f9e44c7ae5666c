# A running tablet kept its earlier time zone

**Who found it.** A model that tested the clients.

**How it showed.** After the machine's zone was put right, the API still read a file's times in the old one. A value from before its gauge's recall ended was dated after the end, and counted.

**Cause.** jiff keeps the system's zone for five minutes.

**Fix.** Each load clears that cache.

**Test.** `cases/files/tablet_follows_a_change_of_its_zone.py`.

**Cost.** One look at the zone's file for each load.
