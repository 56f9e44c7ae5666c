# The promises, checked from outside

[promises/](../promises) was written for laws 3 and log format 1. A model that wrote none of the product brought it up to laws 4, log format 2,
the rules for counting, and sites. It went by the manual and `/openapi.json`.
