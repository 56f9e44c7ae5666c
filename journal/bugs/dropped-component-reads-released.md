# A tablet counted a dropped component as released

A model found it, as the tester `clients`. After a plant had put that component on hold and the tablet had synced, a deep read said
"released", and `form3` and `why` gave no warning.

**Cause.** A lane that is held was taken for current. Only plain `read` looked at the work list, and only for the part that it named.

**Fix.** In a latest deep read, a listing, `uses` and the feed, a component that reads released and is not followed counts as not held. One
that reads worse keeps its status. Every command that reads the latest at a tablet warns if the part or a component is not followed.

**Test.** `a_tablet_does_not_vouch_for_a_part_that_it_has_dropped`.

**Cost.** Such a deep read differs from one at the frontier that it names, which still gives what was held. Those commands make one more
call, or two at a tablet.
