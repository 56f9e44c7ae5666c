# The record's checker passed six planted faults

A model that tested `b026280d` planted losses and wrong answers in a clean record. `promises/check.py` reported none of them.
It also crashed if a part with a file's rows had any other entry.

Its excuses were wider than the promises, and no planted violation came near one. [Each is now narrower](../checks-that-can-fail.md).
The check of files counts only patches, and demands that each is a row that was sent.

`promises/planted_excuses.py` plants the six faults, and fifteen more. The fix costs the product nothing.
