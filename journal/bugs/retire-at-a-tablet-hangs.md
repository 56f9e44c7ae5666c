# `retire` at a tablet hung

The tester `operator`, a model, found it. The command never got an answer.

**Cause.** Only a plant answers retirements, and nothing checked the role.

**Fix.** A tablet refuses the call with `wrong-role`.

**Test.** `leaving::a_tablet_refuses_to_retire_a_plant`.

**Cost.** None.
