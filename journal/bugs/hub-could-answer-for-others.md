# A hub could answer for other plants

**Found by** a model that tested b026280d.

**How it showed.** The manual admitted it: a plant that relays could feign a keeper's answer or an echo.

**Cause.** A letter named its sender, and nothing proved that.

**Fix.** Each plant gives each other a key in its hello, and a letter bears a SipHash under that key. Reports of who has a shift still travel without one.

**Test.** `a_hub_cannot_answer_for_another_plant`

**Cost.** Nine bytes and two short hashes for each letter. This was not timed.
