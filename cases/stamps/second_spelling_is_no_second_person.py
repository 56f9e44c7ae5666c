"""One person has a badge as an inspector. Three more badges as an engineer have that name in other spellings.

Right: each release gets same-person, and both verifiers agree. With CONTROL=1 the engineers are other people.
"""

from _shop import CONTROL, Shop

import splits
from outcome import finish

SPELLINGS = {"CASE": "JOSÉ RUIZ", "ACCENT": "Jose\u0301 Ruiz", "SPACE": "José\u00a0Ruiz"}

with splits.fleet() as fleet:
    shop, faults = Shop(fleet, fleet.lone_plant()), []
    shop.measured(fleet.tablet(), list(SPELLINGS), "inspector", "engineer")
    shop.hire("first", "inspector", person="José Ruiz")
    shop.stamp(shop.plant, "first", "inspector", *SPELLINGS)
    for part, name in SPELLINGS.items():
        shop.hire(part, "engineer", person=name + " (2)" * CONTROL)
        shop.stamp(shop.plant, part, "engineer", part)
        if (said := shop.release(shop.plant, part)) != ("accepted" if CONTROL else "same-person"):
            faults.append(f"the release with a stamp by {name!a} gets {said}")
    faults += shop.audit(shop.plant, *SPELLINGS)
finish(faults, "a name's spelling makes no second person")
