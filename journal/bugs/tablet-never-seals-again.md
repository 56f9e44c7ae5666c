# A tablet went on acknowledging and could never seal

**Found by** the tester `disk`, a model.

**How it showed.** After a sector in an open shift, each `sync` got 503 "this node's own pack lacks a cause", for good.

**Cause.** A memo named the open seal. The cut kept the memo and lost the seal, and each new seal was chained to it.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). The memo is gone: the open seal is read from the
tips in the log.

**Test.** The sweeps in the runtime's `sectors.rs`, and `a_damaged_photo_costs_only_itself` in `wide_damage.rs`, which records and delivers
afterwards.

**Cost.** That of parity.
