# A removed token kept every place for tables

**Found by** a model that tested `b026280d`.

**How it showed.** Four stalled downloads made all tables get 503, also after their token was removed.

**Cause.** The token was checked only when the socket took more.

**Fix.** A large answer to a named token is also checked each second, and is dropped once the token is gone.

**Test.** `access::removing_a_token_frees_the_places_of_its_stalled_tables`.

**Cost.** One look at a file each second for each such answer.
