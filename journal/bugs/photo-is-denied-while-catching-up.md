# A plant that was catching up said that there was no such photo

**Found by** the outside checker of promises, at seed 40003, and a model that traced it.

**How it showed.** After cutting its damaged log, a plant answered 404 for eight confirmed photos, while its listings said 503. It had them all a moment later.

**Cause.** The call did not ask whether the plant was ready.

**Fix.** A plant that is not ready, and neither has a photo nor can fetch it, answers `catching-up`.

**Test.** `a_plant_that_holds_its_own_revocation_passes_it_on_and_takes_no_more_orders`. The fault runs' checker now accepts that code for a photo, as it does for readings.

**Cost.** None.
