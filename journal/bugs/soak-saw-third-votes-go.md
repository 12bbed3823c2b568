# A soak saw third votes go, and its check was wrong

**How it showed.** In one soak with banded idle work, 37 votes of one checker on one epoch were in an earlier reading, and missing from two later ones. No verdict changed. The disks were not kept.

**Cause.** `sawBundle` held `export` to every vote that `challenges` had listed. But `export` gives the archived bundle, [byte for byte](report-hash-after-late-vote.md), and a vote that comes between that bundle's proposal and its certificate is only beside it.
In that run, the checker's finding of absence counted 45 of the 82 challenges, which leaves just those 37.

**Reproduction.** `TestVotesThatMissTheirBundleAreKeptForGood` holds a checker's votes, on the fake clock, until the bundle is proposed, or archived, or in a chapter. The old check then reported the vanished votes, while `challenges` still had them.
The test goes on to cut every replica's power, restore an old disk, and wipe each replica in turn, with that checker dead, both before and after the chapter is written. No vote is lost.
It fails if the archive is made to delete late votes. It does not fail if they are listed before their certificate, probably because an empty replica gets them from its second source.

**Fix.** A vote that a bundle lacks puts its epoch in doubt, and in the next calm `challenges` must list it. Such a bundle must be the archived one, so its votes may never change again. `TestAVoteThatItsBundleLacksMustStillBeListed` shows both checks fail.

**Cost.** The soak no longer demands that an export has a third vote which came too late for it. Nothing had promised that.
