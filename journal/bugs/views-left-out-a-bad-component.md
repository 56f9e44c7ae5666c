# Views left out a bad component

**Found by** a model that used the pages.

**How it showed.** A held or flagged assembly did not name a cracked component in its heading, or in its notice of a change. In a table of components, the
sub-assembly with the crack was a green "released". In the list of parts, an in-work assembly with a crack inside was plain blue.

**Cause.** Each view had its own rule. The page, `read`, `why` and Form 3 wanted a component that was strictly worse than the part, and `held` ranks as worse than
`nonconforming`. The list and `uses` looked inside released parts only. The table of components never looked inside.

**Fix.** One rule, `Status::is_marked_by`: a bad component always marks its assembly, and one that is in work or not held marks a released assembly. The page has
the same rule in `badComponents`. A status names only the worst component, so the page also names the worst of each other status: a held seal hides no crack.
The table takes each row's mark from `/v1/uses`, which shares its code with the list.

**Not chosen.** To put each part's components into the deep reading would have saved that call, but earlier laws must give the same bytes.

**Tests.** `views::a_held_or_unfinished_assembly_is_never_shown_without_its_bad_component`, and two in `pages.test.js`.

**Cost.** A listing reads the components of every assembly on its page, and not only of the released ones. The feed of changes is as it was, since it would
have to read a whole assembly at each install.
