# Buckets, and places that hang

**Problem.** An archive could only be a folder, and few fleets can mount one share at eight sites. A share that hung also held a plant's whole round for ever, so the plant made no eras
even with a second, healthy archive.

## The client

`object_store` signs and retries. Its `aws` feature uses the rustls and aws-lc that the node already builds. The lighter `aws-core` does not compile in 0.14.3. The client has a crate of its own,
so the store, the simulator and an embedded tablet do not build it.

Five of the library's defaults were wrong for a plant:

| default | what a plant does instead |
| --- | --- |
| With no keys, ask the machine's metadata service | It refuses, unless `AWS_EC2_METADATA_DISABLED=false`. With keys, the service's address is set to one that cannot be dialled. |
| Follow redirects | It follows none. An untrusted archive could otherwise send a plant to any address inside its network. |
| Ten retries, for up to three minutes | Three, within five seconds. After that another place or plant is a better bet. |
| Errors carry times and request ids | Only the root cause is kept. A plant logs a problem whenever its text changes. |
| Read a body of any size | An object has a limit, and a transfer has a slowest rate. |

The environment has one set of `AWS_*` variables, and the two archives should be at different sites, often at different vendors. An endpoint in the place's name would have sent one vendor's key to the other.
So `?settings=NAME` picks a whole second set.

Only the file `id` needs put-if-absent. Some servers accept `If-None-Match` and ignore it, so the first plant writes a trial object twice. SeaweedFS 4.18 had one winner in each of 20 races among eight writers.
Each race took about 6 s on a busy machine, so nothing frequent should rest on that call. A fresh server once answered 500 under load.
The likely cause is that it takes requests before it has a volume, so the tests now wait for one.

## A place that hangs

A call into a dead share cannot be cancelled. The options that lost were reasoned about, and not built.

| option | outcome |
| --- | --- |
| A round for each place | Dropping needs all places at once, and every other caller would still hang. |
| A fixed time limit | It must allow 16 MiB on a slow link, and so is minutes long. |
| A limit since the last progress | An upload shows no progress. |
| A small probe beside each long call | Built. If the probe too is unanswered for 5 s, the place is down, and all calls fail at once until one is answered. |

So a hang becomes a failure, which the simulator already injects everywhere. One object that hangs at a place which answers others still takes its full limit, of up to five minutes.
Eras run at the lowest priority, and a thread inherits its parent's. So callers never start these threads, or a starved probe would pass for a dead archive.

Reads used to begin at the first place that was given, which for half of the fleet is the far one. They now begin at the one whose `id` came back soonest.

## Not tried

No request has gone to Amazon's own S3. Credentials from ECS and EKS are the library's, and untested here. The metadata service was a stand-in on loopback.
