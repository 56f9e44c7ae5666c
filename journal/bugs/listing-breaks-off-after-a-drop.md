# A listing's next page got 409 after a drop

A model found it as a developer, by reading. A page's `next` named its frontier by a position in the log, which meant nothing once the plant had dropped that position.

**Fix.** A plant with an archive remembers the chains of its 64 latest unfinished listings. After a drop it judges each candidate on its lane at those chains.
The chains would make `next` itself hundreds of kilobytes long.

**Test.** `floor::a_listing_keeps_its_frontier_when_the_log_there_is_dropped`.

**Cost.** A copy of the tips for each such listing. A restart forgets them, so a drop together with a restart still gives 409.
