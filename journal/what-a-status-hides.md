# What a status hides

**Problem.** A part has one status, and a list named one component. With a cracked vane in a held disk in a held engine, all three were escapes, and the lists named only the disk,
which came first by name. An earlier fix had looked behind `held` and `contested` alone. A row also hid its own part's crack, and gave no reason for a recall's escape.

**Rule.** No view picks the statuses behind which it looks. Every status that outranks `nonconforming` is shown with its open finding, and of components with equal statuses, one with a finding
is the worse. `Status::rank_of_component` gives that order to the lists, `read`, `form3` and `why`.

**Where a row's grounds come from.** Folding each listed lane would do, but the catalogue exists so that a recall's 100,000 held parts are listed with no fold. A new field in the catalogue's rows
would be a new stored format, which `cb3e7c20` must read after a rollback. So the grounds are bits in one more term of a fold's tags, which that release takes for a tag that nobody seeks.
A fold of that release lacks the term, and is made again if its status may have grounds. That was not timed.

**Deep readings keep their bytes.** Marking escapes there was one line. But two builds run side by side for weeks, and an auditor compares their bytes. A new field in the request would get 400 from an old node, which a new
command meets during an upgrade. So the pages and the commands ask with the header `Twinlaw-Findings: all`, which an old node passes over.

**Exports and work lists.** At first the remarks of `replay` named only the worst component, and `work` had no grounds. A second model added both. It also found that the
verifier still broke a tie between components by name, so that the two programs named different ones.

**Tests.** `views::a_crack_shows_in_every_view_of_the_assemblies_above_it`, the seeded comparison of listings with readings in `replica::recalls`, and the pages' tests.
