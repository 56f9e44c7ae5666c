# A refused file's value met no plan

- **Found by** the model that built the flags for refused files.
- **How it showed.** A tablet that did not follow a part refused a file with a value outside that part's plan. The part was released.
- **Cause.** The tablet flagged only what it could judge.
- **Fix.** If it has no plan for the part, each other value gets a flag with the code `refused-value`. Laws 5 take that for a finding only while a plan fails the value. A load withdraws it like any [stand-in](../stand-ins.md).
- **Test.** `a_value_whose_plan_the_tablet_lacks_stops_its_part_only_if_that_plan_fails_it`, and `cases/files/refused_value_outside_an_unheld_plan_stops_its_part.py`.
- **Cost.** At such a tablet, a refusal adds a flag for each value, and the load a withdrawal. With a wrong `--part`, those flags make stray parts. An old failure that is refused there makes an escape until its file is loaded.
- **Changed tests.** The runtime's `refuses` now allows one such flag for a row, if its part has no revision and the flag is no finding.
  `cases/upgrade/tablets_come_under_their_budget.py` demands exactly those flags after its refusal, and no other new entry.

A tablet with an older plan [was mended later](refused-value-met-an-old-plan.md).

A refused file of 200,000 rows, once loaded, took 9.8 MB to sync instead of 0.1 MB. The stray parts stay open, as `cases/files/refusal_makes_up_parts_for_good.py`:
the tablet cannot tell a wrong name from a part that it does not follow.
