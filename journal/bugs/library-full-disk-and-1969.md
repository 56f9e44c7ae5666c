# The library hid a full disk, and moved a time by a second

**Found by** a model that tested `b026280d`.

**How it showed.** After `DiskFull`, the status had no problem. 1969-12-31T23:59:59.5Z was saved as 1970-01-01T00:00:00.5Z.

**Cause.** Only a plant's status looked at the disk's room. UniFFI passes a time as signed seconds and unsigned nanoseconds, so the two times arrive as the same bytes.

**Fix.** A tablet reports a refused write until another succeeds or the disk gains room. The library refuses both times. Another type for times would have broken every app, for the sake of two seconds.

**Test.** `a_tablets_status_tells_of_a_full_disk_until_there_is_room`, and `a_time_whose_sign_the_bindings_lose_is_refused`.

**Cost.** None.
