# Archiving the evidence

**Its bucket was [removed](office.md).**

**The problem.** Bundles lived only on the replicas, and `tapseal export` fetched one at a time, by hand. An inspection's evidence must outlast its machines.

**What we built.** The office lists the archive, and writes what is missing. It has the key that may read bundles, and knows which roots it has accepted.

| Option | Why not |
|---|---|
| Remember the last epoch that was uploaded | One more file to lose or to restore from a backup, and it never notices an object that has gone. A year of hourly epochs is nine pages of a listing. |
| Compare an object's bytes with what we would write | Each replica signs its own bundle, so sound bundles of one epoch differ. We verify the object instead, and compare its root. |
| Take a name that exists as done | Whoever can write to the bucket could then hide an epoch by putting anything there first. So each object is read back once after a start, and the real one goes beside one that is unsound. |
| Upload as soon as every challenge has a verdict | The third votes may be still to come, and nothing may be overwritten. We wait until the epoch is frozen, which takes up to `grace` with a checker away. |

**The client** is minio-go, which brings eleven small modules, none of them into the tap. **The tests' server** is the Versity S3 Gateway: one `go install` of 137 s of processor time, which starts at once and honours `If-None-Match`.
Ceph's gateway would need 75 Debian packages and three daemons. We did not run it.

**What failed.** The test first deleted an object behind the server's back. The server then left the name out of its listings, and yet refused to create it. That was the test's mistake, but it showed one of ours: the one refused
name ended every pass, so no later epoch was archived. Now a name that is taken holds up no other.
