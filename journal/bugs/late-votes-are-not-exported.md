# No export had a checker's late vote

**Found by** reading [why a soak's check was changed](soak-saw-third-votes-go.md).

**Cause.** `export --epoch` gives the archived bundle byte for byte, since reports name its hash. A third vote that came after it, even a dissent, stayed with the replicas.

**Fix.** If there are such votes, the command also writes `FILE.late`: the same bundle with them, which `verify` takes.

**Cost.** A second download, for bundles that lack a vote.

**Test.** `TestVotesThatMissTheirBundleCanBeExported`.
