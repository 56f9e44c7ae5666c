# A closed plant undid the retirements of release 0.2.0-dev

- **Found by:** A model that tested starts after an upgrade.
- **How it showed:** Three plants of five had been retired under that release. One was switched on again, the other two counted again, and releases stopped.
- **Cause:** That release did not note which retirements had a majority, so all were taken as forced. The returning plant then could not start without the other two.
- **Fix:** It still undoes them, since they may have been a minority's. If it then cannot start, none of the others has called within 3.5 s, and it has a majority in reach, it retires them again with the usual handover.
- **Test:** `cases/members/closed_plant_undoes_earlier_retirements.py`.
- **Cost:** Releases wait for those seconds.
