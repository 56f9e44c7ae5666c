"""A replacement fetches the whole history. It must not found a fleet of its own, and release there.

Five plants. Two of them share a site, and name each other as --peer. One holds a part, with copies. The site's two machines
are destroyed. Both are revoked and enrolled again under their names, by `keygen`, `enrol --key` and `accept`, and are started
as before while the site's line is still down. The ERP sends the part's plan again, and then its release.

Right: the replacements wait, or refuse the release.
With CONTROL=1 they are enrolled by `enrol --data`.
"""

# expect: fail

import _starts
from _starts import CONTROL, Wires, node_at, text

import twin
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires, root = Wires(fleet), fleet.root / "fleet"
    plants = wires.plants(5)
    site, rest = plants[:2], plants[2:]
    site[0].order(revise("P"))
    copies = site[0].order(hold("P"))["copies"]
    given(copies >= 2, "the hold has one copy")
    twin.converge(plants)

    new = []
    for old in site:
        old.kill()
        name, data = old.data.name, fleet.root / f"new-{old.data.name}"
        twin.cli("revoke", root, "--name", name, "--data", rest[0].data)
        if CONTROL:
            twin.cli("enrol", root, "--role", "plant", "--name", name, "--data", data)
        else:
            key, file = twin.cli("keygen", "--data", data).stdout.decode().strip(), fleet.root / f"{name}.enrolment"
            print(
                text(twin.cli("enrol", root, "--role", "plant", "--name", name, "--key", key, "--output", file))[:260]
            )
            twin.cli("accept", "--data", data, file)
        new.append(wires.add(node_at(fleet, data)))
    wires.split(*new)
    for plant in new:
        wires.start(plant, *new, ready=False)
    if not within(15, lambda: new[0].status()["ready"]):
        verdict(True, f"the replacement waits: {new[0].status()['waiting_for'][:100]}")
    attempt(lambda: new[0].order(revise("P")))
    answer = attempt(lambda: new[0].order(release("P")))
    wires.split()
    new[1].kill()
    wires.start(new[1], new[0], *rest, ready=False)
    within(20, lambda: status_of(rest[0], "P") != "held")
    verdict(
        withheld(answer),
        f"its predecessor held the part with copies: {copies}. The replacement's release is {said(answer)}, with"
        f" copies: {answer.get('copies')}, and the fleet later reads {status_of(rest[0], 'P')}",
    )
