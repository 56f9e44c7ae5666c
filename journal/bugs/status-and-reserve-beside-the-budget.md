# Two sizes that did not fit the budget

**The status gave 1,094 MB as used, beside a log of 2,986 MB.** The figure was measured as a round of the archive began, and was shown only once that round had ended. A round took in the
whole drop, and at full size that lasted minutes. The status now measures the folder when it is asked. The simulator's `the_status_gives_the_stores_present_size_while_an_archive_hangs` tests that.

**With a budget of 32 MiB, a folder stayed at 45 MB, where that of `b026280d` stayed at 29 MB.** The difference is the 16 MiB that `cb3e7c20` began to keep for a drop on a full disk. That reserve was limited to a 32nd of a small disk,
but not of a small budget, and a store does not list its reserve among its files. It is now at most a 32nd of the budget too.
