# An order that read very many parts held up every hold

**Found by** a model, as developer, from a lead about a long chain of assemblies.

**How it showed.** One order released 1,400 nested assemblies, and a hold on another part waited over 4 s. So it did beside a release of 200,000 components.

**Cause.** A trial loaded the order's lanes apart from the ticks, but the tick then judged the order again while it held the log. Afterwards the core freed those lanes on its own thread.
A hold that needed loading could also share a job with such an order, or find all five jobs taken.

**Fix.** An order that reads some 30,000 lanes or more is judged by its trial alone, which makes its runs too. The tick takes them if none of those lanes has a new or deferred run, and
the floor, the root's seal and the revocations are as they were. Otherwise the order is tried again. After three such trials it gets 503 and no receipt.
An order that neither releases nor walks through assemblies costs no more than its size, and is judged by the tick instead of being refused. A job frees large sets of lanes, and holds have jobs of their own.

| order | longest wait of a hold, before | after |
| --- | --- | --- |
| 1,400 nested releases | 4.7 s | 1.1 s |
| 10 releases of 20,000 components each | 4.7 s | 1.1 s |
| One assembly of 10,000, released 100 times | 2.4 s | 0.04 s |

Each is one run on a busy machine, of a release build before and a debug build after. What is left is the writing of the receipts, which a hold's tick must follow in its chain.
A release build gave 0.9 to 1.1 s in three runs. The case allows 1 s, so it stays marked.

A tester, a model, then saw that a trial cannot give the end of a release its [chain mark](fast-clock-hides-a-blind-holds-escape.md). So the tick still judges an order that ends a release, and holds wait for that.

**Other ways.** A lower limit would have refused orders that work today. A tick that gives way to each hold would never finish among many holds.

**Cost.** Such a release can be refused while tablets keep writing to its components. Its receipt has the time at which its trial began.

**Tests.** `trials.rs` among the replica's tests, `a_cold_hold_shares_its_job_with_no_other_kind_of_order`, and `cases/limits/deep_releases_hold_up_a_hold.py`.
