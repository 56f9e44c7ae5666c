# A lost trusted seal could not be given up

**Found by** a tester, a model. It came with the wait for a revoked device's last trusted seal.

**How it showed.** A plant that lacked that seal refused releases, and advised `revoke --last-seal`. That command refused every seal that the plant held.

**Cause.** It wanted the log to show that the new seal comes before the lost one.

**Fix.** Where the plant lacks the earlier revocation's seal, a lower number is enough. If that seal comes after all, both revocations hold.

**Test.** `cases/revoking/lost_trusted_seal_cannot_be_given_up.py`.

**Cost.** None.
