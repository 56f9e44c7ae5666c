"""Two plants of one site have `--site İzmir` and `--site İZMİR`, which is that name in capitals.

Case does not matter (sites.md), so no receipt may say `sites: 2`. With CONTROL=1 both have the first spelling.
"""

from outcome import verdict
from splits import CONTROL, Net, fleet, hold

with fleet() as made:
    plants = Net(made).plants("İzmir", "İzmir" if CONTROL else "İZMİR")
    sites = max(plant.order(hold("SN-1"))["sites"] for plant in plants)
    verdict(sites == 1, f"receipts in a fleet of one site say sites: {sites}")
