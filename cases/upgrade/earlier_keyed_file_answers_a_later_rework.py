"""The fourth release loads a sheet with `mode: again` and a key. After an upgrade, a restore and a sync, the call is repeated.

Right: the value counts once. A second would answer any rework that was ordered meanwhile.
"""

# needs: earlier releases

from _reload import count_after_a_repeat

from outcome import verdict

count = count_after_a_repeat({"mode": "again"}, {"Idempotency-Key": "key"}, syncs_first=True)
verdict(count == 1, f"the value's count is {count}")
