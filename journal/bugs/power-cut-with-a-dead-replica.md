# After a power cut, one dead replica kept every link down

**Found by** a stress test that restarted every node but one.

**How it showed.** Three replicas had sound disks, and never served. They also waited after a cut from all other nodes, since their stamps were then too old.

**Cause.** Three started without the fourth only if every tap, office and checker had kept running. One rule guarded both the service and the decisions, though only the decisions cannot be undone.

**Fix.** They [serve, and decide no slot](../bookmarks.md#three-without-the-fourth) until a rollback is ruled out.

**Test.** `TestThreeSoundReplicasNeitherServeNorDecideAfterAPowerCutWithoutTheFourth` failed without it. `TestThreeRestoredReplicasTakeBackTheSealsOfALateFourth` and "A lane that a restored tap opens again is no fork" (a test that has since gone) have the disks that only look sound.
