# One retried order closed two findings, or lifted two holds

**Found by** the tester `t-record`, a model.

**How it showed.** Each side of a split had a flag and a hold with the same `ref`. One `dispose` and one `lift` were sent to both sides under their
keys. Both flags and both holds were closed, and the parts were released.

**Cause.** Each plant resolves the `ref` for itself, and the merge law took every copy's outcome.

**Fix.** Under laws 3 a step whose copies resolved to different things closes none of them. The holds are open again, and the findings are open and
disputed, until orders name them by their ids. A `scrap` stays, on both.

**Test.** `a_retried_order_whose_ref_meant_two_things_closes_neither`, in the laws' `orders.rs`.

**Cost.** A lane's state keeps its lifted holds.
