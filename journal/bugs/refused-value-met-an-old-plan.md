# A refused file's value met an old plan

- **Found by** the model that fixed [the same for a tablet with no plan](refused-value-met-no-plan.md).
- **How it showed.** A plan was tightened. Before its next sync, a tablet refused a file with a value that failed only the new plan. The part was released.
- **Cause.** The tablet trusted any plan that it had, though it cannot know that its plan is the latest.
- **Fix.** Each value of a refused file that does not fail at the tablet gets a `refused-value` flag, whatever plan the tablet has.
- **Test.** `cases/files/refused_value_outside_a_newer_plan_stops_its_part.py`, and `a_value_that_fails_only_a_later_plan_stops_its_part_once_until_its_file_is_loaded`.
- **Cost.** Every refusal adds a flag for each new value, and the load a withdrawal. So a file that is refused once takes three entries for each value, and its refusal spoils an `expect` as its load would.
  The lane's later orders are assessed afresh, which is slower for a large part.
- **Changed tests.** The runtime's `refuses` allows these flags at a part with a plan too, and still demands that none is a finding. Three tests in `refused.rs` count them, and check the findings beside them.
