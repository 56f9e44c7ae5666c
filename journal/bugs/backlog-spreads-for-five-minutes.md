# The shifts of a backlog counted as spreading for five minutes

**Found by** a model, which judged the record of `buckets` 919310 in `promises/`.

**How it showed.** A plant caught up from far behind, and the fleet then fell quiet. For 300 s the plant kept 187 MB on a budget of 32 MiB, and its status named no reason but `spreading: 10`.

**Cause.** A plant does not announce the shifts that come in a backlog. The others had settled them long before, and say so only in answer to an announcement. No floor passes a shift that is spreading.

**Fix.** The plant announces those that still spread after 15 s, once it has caught up.

**Test.** The simulator's `the_shifts_of_a_backlog_soon_stop_spreading_in_a_quiet_fleet`.

**Cost.** One announcement of each such shift to each neighbour.
