# Two recorded runs broke checks

A model ran seven crossed themes of `promises/` at b0b53c93, on a busy machine. Five held. Neither of these was traced or repeated.

- Seed 941201 had three plants, budgets, lost causes, restores and a rollback. Only 17 of a shift's 27 patches were at the plants in the end. The fleet never came to rest, so they may only have been undelivered.
- Seed 941202 had clock jumps, repeats and a revocation. Nodes voided two more values than `laws.py` did, and a table differed on which copy counts. The checker may lack a rule of laws 5.
