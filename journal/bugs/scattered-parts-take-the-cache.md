# A list of scattered parts took the cache from all recent lots

`cases/archive/slow_or_dead_archive.py` showed it: after a restart beside a hanging archive, a recent lot was slow or got `archive-stalled`. A model traced it as a developer.

**Cause.** The cache keeps whole pages, and kept those of the latest parts first. The case has a shift on every 20th part of 20 lots, whose pages are those of all 8,000 parts.
After the first restart, the plant kept 739 of 19,301 recent parts, where it had kept about 7,200. Before that restart it had forgotten the scattered parts, since they did not fit at once.
The earlier guess, that the cache lets go of what it must keep, was not the cause.

**Fix.** If not all recent parts fit, they are ranked by their age times their share of their pages. A part that comes back and does not fit at once is now ranked with the others at the next drop.

A second fault was found by reading. After a restart, a block that two files had was taken from the newer one, even if only the older one was kept. It was then lost with the newer file.

**Tests.** The simulator's `scattered_parts_do_not_take_the_room_of_a_recent_lot_in_the_cache`, and the store's `a_kept_block_stays_after_a_restart_though_a_newer_file_has_it_too`.

**Cost.** When the cache lacks room, each drop looks its recent parts up three times instead of once.
