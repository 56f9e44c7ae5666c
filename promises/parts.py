"""The parts, plans and work lists that the load uses, and that the checker must know."""

from record import Json

BUSY = [f"BUSY/{n}" for n in range(3)]
SHARED = [f"SHARED/{n}" for n in range(120)]
SHOP = [f"SHOP/{n:02}" for n in range(40)]
FOLLOWED = BUSY + SHARED + SHOP
STREAMED = SHARED[-24:]  # Streams of orders are about these.
RECALLS, PEOPLE = "twinlaw/recalls", "twinlaw/people"
STAMPED = "STAMPED/"  # These need stamps for their release.
STAMP_FIELD = "twinlaw/stamp"
NEEDS = {"release": ["engineer", "inspector"], "dispose": [], "revise": ["engineer"]}
FILED = "FILED/"  # These parts get the rows of inspection files.
STRUCK = f"{FILED}struck/"  # These have a plan, and their first values are voided.
STRUCK_HOLD = "twinlaw/struck"
EQUAL = "EQUAL/"  # These get equal patches with no key and no source.
BUILT = "BUILT/"  # Assemblies and their components, which rest until plants have dropped them.
GAUGED = ("SHOP/", BUILT)  # Their values name gauges.
BACKLOG_TICKS = 4_000  # A plant that has missed more fetches them as one stream.
PATIENCE_S = 60  # No call may take so long, and no stop.
LAWS, UNFINALISED_LAWS = 6, 5  # Both have the same rules.
LINKED_TABLETS = ("tablet-0", "tablet-1", "tablet-2", "tablet-3")  # Each has a plant as its `--peer`.
CHANGING_LISTS = ("tablet-3", "tablet-5", "tablet-6")  # These keep dropping lanes. The others follow all of FOLLOWED.
CROWD = "tablet-crowd-"  # Each of these follows a few parts, and dials its plant past the proxies.
FOLLOWS_ALL = "tablet-4"
SELDOM_WATCHED = "tablet-8"  # With budgets, a part can leave its list and be let go of between two pages of its feed.
WATCHED_TABLETS = ("tablet-0", "tablet-4", "tablet-7", SELDOM_WATCHED)  # Their feeds are followed, as each plant's is.

PLANS: dict[str, list[Json]] = {
    "A": [{"characteristic": "C1", "lower": "9", "upper": "11", "required": False}],
    "B": [{"characteristic": "C1", "lower": "9", "upper": "11", "unit": "mm", "required": True}],
    "C": [
        {"characteristic": "C1", "lower": "9.2", "upper": "10.8", "required": True},
        {"characteristic": "C2", "required": False},
    ],
}
DEMANDS = {"C": {"operation": "60"}}


def revise(part: str, revision: str) -> Json:
    step: Json = {"kind": "revise", "part": part, "revision": revision, "characteristics": PLANS[revision]}
    return step | ({"demands": DEMANDS[revision]} if revision in DEMANDS else {})
