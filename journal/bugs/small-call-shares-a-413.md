# Calls within the limits got 413 for sharing a write

The tester `t-operator`, a model, sent two bodies of 205 MB and a small flag at once. They shared a write, passed the journal's limit together, and each got 413.

Calls now share a write only while they are together within the limits of one call, and a full journal is sealed between writes. The test is
`calls_share_a_write_only_within_the_limits_of_one_call`. Very large calls take one more fsync each.
