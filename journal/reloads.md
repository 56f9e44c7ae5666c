# Reloads

**Built and undone.** The rule below ended five bugs in which a row counted twice or a later value was withdrawn. Its first tester found seven ways in which it lost a value or a
failure. Those were mended, and a second tester found six more, of which two came from the mends and four released a failed part. That is worse than the old bugs, and a law
cannot be taken back once it is released. The thirteen cases are in `cases/reloads/`, and any further try must pass them.
The rule for a revoked tablet's copies went with it, and could be tried alone. [A refusal](forgotten-loads.md) has since taken its place.

A tablet decides which of a file's rows are old by what it holds. After a wipe or a restore it holds less, so the same call saves other patches.

| option | why not |
| --- | --- |
| Refuse such a load until a sync | An inspector must always be able to record. |
| Ignore whatever a key's later birth saved | It does nothing for a load with no key. And a log mostly has one row for each part, so the first call left nothing on the parts whose rows it skipped. |
| Leave a key's mark on every part of the file | A log that is loaded after each new part would cost the square of its length. It is done only for replacements, which are rare and can withdraw from any part. |
| Give untimed rows a row mark | A retest that fails with the same value would be the old, disposed finding. |
| **State what the load would have left out** | Chosen. The laws apply that to the same tablet's loads under earlier births. |

Each test rests on a fact or on the user's word: the same key, a harmless text that this one starts with, or `only-new` and `replace`. A plain load never restates a row that did not pass.

A restating patch leaves the copies that its marks gave it. Uniting both sets was my first plan. But take a plain load and a keyed `again` of one dated sheet, which count twice.
The wiped tablet's repeat has the plain load's row marks and the other's key, and would have made all three one.

## What stays

- A part's lane shows only that two files agree up to its first row, and in its own rows. A passing retest that agrees so far, and differs only on later parts, counts once on this part.
- A replacement that is repeated with no key looks like a new one, and withdraws what its tablet holds.
- A tablet pairs equal rows whatever their sample numbers, but a run does not say that its samples are only numbers. So a row that was left out for one with another number counts when its call is repeated.
  That was 2 of 300 random histories with four values. It is open, and a further bit in the text mark could end it.
- A plain load of a corrected sheet does not start with the first text, whose load has the unchanged rows. They count twice. It is open.
- A timed row keeps its row mark unless the tablet holds that row. So after a wipe, `replace` and `again` make it a copy of the old one, withdrawn or not. It is open.
- An earlier release's loads have no text mark. A plain load of such a log that has grown counts its old rows twice. It is open.
- A keyed replacement whose first saving found nothing to replace can still withdraw a later value when it is repeated.
- Until it syncs, the tablet takes a repeat's withdrawals for true. A further replacement in that time does not withdraw those values, which then count again.
- A snapshot of a whole disk takes no new birth, so none of this applies to it.
