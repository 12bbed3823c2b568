# A liar and a crash could leave a sound file with another verdict

**Found by** reading what [an earlier fix](one-liar-shows-two-verdicts.md) had left, before any release.

**How it showed.** On the fake clock, in two ways. A checker's vote reached only a lying replica. The checker crashed, came back with a worse engine, and gave up. The ledger said `not-replayable`, and the liar's file a match.
And a replica that alone had a lying checker's vote restarted with no majority, and exported the verdict that the vote completed.

**Cause.** Both safeguards were in memory: a checker's record of votes that no majority had, and a replica's of what a majority had confirmed.

**First fix, since removed.** A checker syncs votes to its outbox before it sends them. After a start it sends them again, and stands by them.
A replica saves which verdicts of only two votes a majority has confirmed. Without a majority it leaves out one vote of any other such pair. Three judgements need no note, since two of them are honest.

| Other option, weighed on paper | Why not |
|---|---|
| A majority saves a pledge before each vote | Twice the writes at every replica, and it does not mend the second way |
| A checker with an empty disk never gives up older challenges | They might never end, and an old disk looks whole |
| Every verdict needs a certificate, and a flag in the vote says so | It closes every way, even through a bundle of version 3. But every verdict then waits for a slot, and for a liar that stalls one. It became the second fix |

**Its cost.** One synced write on the checker's own disk for each batch. A replica that loses its majority within about two seconds of a second vote shows that challenge as pending until it has one again.

The first way still worked if the checker's disk was also lost, old or unwritable, or its key was replaced.

**Fix.** Every verdict needs the certificate of a slot of endings, so there is only one, whatever checkers sign or forget. The outbox and the notes of confirmed pairs are deleted.
Bundles of format 3 have no certificates, and must still open. So each new vote has a signed flag that asks for one, and any two votes include an honest checker's.

| Other option, weighed on paper | Why not |
|---|---|
| The timesheet marks a new epoch | The liar leaves it out. Old epochs get one too |
| The seal does | Its header has no version, and the tap and three verifiers hash it. An epoch can be sealed before an upgrade, and judged after it |
| Three equal votes need no certificate | Two lost disks, or one and a lying checker, bring the bug back |

**Cost.** A verdict comes a tick and a slot after its second vote, or a second or two later if the proposer is down. A reader waits up to 2 s for that. Each slot adds about 270 bytes to the bundle, and 5 for each verdict. Two votes that were cast before the upgrade remain a verdict by themselves.

**Test.** `TestNoFileOfEitherFormatHasAVerdictThatTheReplicasHaveNotCertified`, and `TestACheckerThatLostItsDiskStandsByAVoteThatOnlyALiarGot`, `TestACheckerThatCrashedStandsByAVoteThatOnlyALiarGot`, `TestAReplicaThatIsCutOffShowsNoVerdictFromAVoteThatOnlyItHas` and `TestTheLastReplicaStillShowsAMismatchThatOnlyTwoCheckersFound`, in `test/checkers`.
