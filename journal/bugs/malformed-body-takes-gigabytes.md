# A malformed body took gigabytes

A model found it, as the tester `stress`. One line of 48 MB, of lists of small objects, took a tablet to 3.2 GiB before its 400.

**Cause.** Each list and each object had a limit, but their product had none, and every object kept room for eight fields.

**Fix.** One patch or order has at most 2,000,000 values at any depth, which is more than a valid order of 16 MiB can have. Large texts keep
no spare room. The lists of names for `uses`, `known` and work lists had the same fault, since their limit was applied after parsing: names
past it are no longer kept.

**Test.** `lists_of_lists_are_bounded_together_and_keep_no_spare_room` and `only_enough_names_are_kept_to_show_that_there_are_too_many`.

**Cost.** A `drop` of over 1,000,000 parts in one call gets 413.
