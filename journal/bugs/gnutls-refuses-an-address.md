# A client on GnuTLS refused a node that it called by address

**Found by** a model, as tester.

**How it showed.** Debian's `wget` trusted `api-cert.pem`, and still said "not trusted" at any address but 127.0.0.1. Python, curl, Java and Node accepted the node.

**Cause.** The certificate for an address had a common name and no DNS name. GnuTLS then checks the common name against the issuer's constraint, which allows no name.

**Fix.** Its subject is now an organization's name. `api-cert.pem` does not change.

**Test.** `the_only_common_name_in_a_certificate_for_an_address_is_its_issuers`. The tester's script with `wget` was run again too.
