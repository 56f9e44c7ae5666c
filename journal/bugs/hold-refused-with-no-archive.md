# A hold is refused while no archive answers

**Open.** The outside checker found it in seed 82111 of the theme `years`, at `cc0b3381`.

A plant had been wiped 45 s before. It was cut off, and both archives were gone. Four plain holds got 503 `archive-stalled` within 2 s, each for a page of a book. The manual says that such a hold is written without its history.
Nothing was written, and no reading was wrong.

Three of them were on busy parts with runs both in the log and in the archive. The cause is not traced. Either the second try, which should need no history, still reads such a lane, or a hold inherits the refusal that makes way for a hold behind it.
