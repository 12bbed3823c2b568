# A blob that was gone from every replica was never reported

**Found by** an independent test of the known limits.

**How it showed.** Bundles, or openings that awaited verdicts, were deleted on all replicas. `tapseal status` said that all nodes were well, and `export` asked whether the cluster was running.

**Cause.** Replicas compare their blobs with each other's. Nothing compared them with what the ledger names.

**Fix.** Each replica goes round the archived bundles, and looks at the openings of an epoch that holds up the archiving. If every replica lacks one, it logs that, and `status` and an alert say so.

**Cost.** Each replica decodes up to 256 certificates a second.

**Test.** `TestABlobThatIsGoneFromEveryReplicaIsReported`, in `test/replicas`.
