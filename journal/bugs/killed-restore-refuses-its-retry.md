# A killed restore refused its retry, and a backup took a lost API key

**Found by** models, by reading. A tester of the operator's tools then showed the second.

**How it showed.** A restore that ended among its last renames left `key` or `store/` with no enrolment, and the retry refused the folder. Apart from that, `backup` copied an `api-key.pem`
that read as zeros, and neither that node nor the restored one would start with an API beyond loopback.

**Fix.** The draft gets a fixed name once it has passed its checks. A retry that finds it there with its enrolment takes the moved files back first, unless the folder has another key.
`backup` fails on a certificate or key whose bytes the disk has lost. A start takes both from `spare/`, or else makes a new pair. An `enrol` or `init` that failed after it wrote `key`, as on a full disk, refused its
retry too. It now removes what it wrote.

**Test.** `cases/disk/damaged_certificate_stops_a_node.py`, and the last three in the runtime's `folder/tests.rs`. That of the restore builds each state by hand, since the renames are microseconds apart.

**Cost.** None. A flipped bit in the API's key is found only by the next start, which makes a new pair: `a_node_makes_a_new_certificate_only_if_its_own_is_unusable`.
