# One dead plant of four stopped a wiped replacement

- **Found by:** A model that ran random changes of members.
- **How it showed:** A plant that had once replaced another was wiped, and waited for the one dead plant.
- **Cause:** The note that closes the forerunner's last list of keepers was lost with the disk. That list named a plant that had been retired since, so it had no keeper to spare.
- **Fix:** A revocation says where the forerunner's chain ends. Once the disk has the chain to just there, and a list of the replacement's own, the old list has nothing left to lead to.
- **Test:** `cases/members/forerunners_list_stops_a_start.py`.
- **Cost:** None. A forerunner that was never revoked has no known end, so its list still counts until it is.
