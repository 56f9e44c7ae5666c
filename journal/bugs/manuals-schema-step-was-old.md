# The manual's schema step stops no plant of the last release

A model that followed the operator's guide found this. The page still said `schema FLEET 4`, which `b026280d` can read, so three old plants went on and
released a part that two upgraded ones held. The page now says 5.

Test: `cases/upgrade/manuals_schema_step_stops_old_plants.py`, which takes the number from that page.
