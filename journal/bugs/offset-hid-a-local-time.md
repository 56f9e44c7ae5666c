# A log under another offset revived a withdrawn value

**Found by** a tester, a model.

**How it showed.** A log had grown, and was loaded with another `--utc-offset`. Its old rows were saved again, and a part whose only value was withdrawn was released. With one offset, a log that had lost its seconds was refused.

**Cause.** With that option a `source` left out the time as written. So nothing showed that the time was local, or how exact it was.

**Fix.** A `source` keeps each time that has no offset of its own. Keys do not change.

**Test.** `a_local_time_is_known_again_with_another_offset_or_without_its_seconds` in `crates/files`. `a_local_time_needs_an_offset` now expects the longer source.

**Cost.** Such sources are longer. Values that an earlier release loaded with an offset are known again only at their own instant. Rounded times are still taken for new ones.
