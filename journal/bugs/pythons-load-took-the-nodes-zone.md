# Python's `load` read local times in the node's zone

**Who found it.** A model that tested the clients, as a lead.

**How it showed.** On one machine, `twinlaw record` and `Client.load` dated one file 9 hours apart.

**Cause.** The command converts a file itself, and the client leaves that to the node.

**Fix.** The client sends its offset. If the node has another, a time with no offset needs `utc_offset`.

**Test.** `test_local_times_need_their_offset_if_the_tablet_is_in_another_zone`.

**Cost.** A caller in another zone must now give that option.
