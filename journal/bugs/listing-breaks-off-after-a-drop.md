# A listing's next page got 409 after a drop

A model found it as a developer, by reading. A page's `next` named its frontier by a position in the log, which meant nothing once the plant had dropped that position.

**Fix.** A plant with an archive keeps the chains of its 64 latest unfinished listings, each in a file. At first they were in memory, so a drop and a restart together still gave 409. After a drop it judges each candidate on its lane at those chains.
The chains would make `next` itself hundreds of kilobytes long.

**Test.** `floor::a_listing_keeps_its_frontier_when_the_log_there_is_dropped`, and `a_listing_keeps_its_frontier_across_a_drop_and_a_restart_in_either_order`.

**Cost.** A first page writes and syncs about 150 bytes for each writer. After a drop, each page checks that those tips are still held.
