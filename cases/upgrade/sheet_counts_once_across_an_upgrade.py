"""The fourth release loads a passing sheet with no times. After an upgrade and a restore, it is loaded again before a sync.

Right: the value counts once.
"""

# needs: earlier releases

from _reload import count_after_a_repeat

from outcome import verdict

count = count_after_a_repeat({"written_at_ns": 7}, {}, syncs_first=False)
verdict(count == 1, f"the value's count is {count}")
