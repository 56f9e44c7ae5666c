# The pages disagreed with the commands

**Found by** testers, who were models.

**How it showed.** The list found no part for the field `gauge`, where `parts --gauge` found 333. A tablet's table of components showed a stale one as plain `in-work`.
After `follow --all`, one withheld part failed the whole list.

**Cause.** A value's gauge is no field, though a part's page shows the two alike. Only a stale release was marked among components. And a listing named only the withheld parts with unsealed patches, and failed for any other.

**Fix.** The pages take `gauge`, `tag` and `writer` for those filters, and link to the parts that have a true field of that name. Components are marked as rows of the list are.
A listing names every withheld part. A table, which has no place for such names, still fails.

**Test.** `crates/node/web/tests/pages.test.js`, in a browser.

**Cost.** Each page of a listing has the names of all withheld parts with its prefix.
