# Plants from release 0.1.0 could not retire the dead plant that they waited for

- **Found by:** A model that followed the changelog's steps.
- **How it showed:** Three upgraded plants of four waited for the fourth, and `retire` answered `no-majority`.
- **Cause:** That release kept no list of plants, and only a ready plant founded one.
- **Fix:** `retire` founds the list at a plant that may do so, if that plant has ticks and is linked to a majority of the plants that it knows.
- **Test:** `cases/upgrade/first_release_cannot_retire_a_dead_plant.py`.
- **Cost:** None.
