# A table at a tablet's frontier omits the parts that its node lacks

A model that tested the clients found this. A tablet flagged a crack on a new part. At its frontier, a plant's table of findings was empty, with exit 0.

A table takes its parts from the node's own catalogue, and only the frontier's chains were checked. Each lane that the frontier names under the prefix must now be
held and shown before the table begins. Cost: those lanes are loaded once more.

Test: `cases/files/table_at_a_tablets_frontier_omits_unheld_parts.py`.
