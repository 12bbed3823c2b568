# Taps keep their records until the seal

**The problem.** If most replicas' disks went back within the open epoch, confirmed records were lost. A tap could say
so, but had nothing to send.

**What was chosen.** A tap appends each signed batch, and its lane's claim, to the file `unsealed`. It drops them once it
has checked a published seal that covers them. Each reminder lists what is kept. A replica that lacks some answers with
what it wants, and the next reminder brings up to 2 MB. The records go in as a copy from another replica would, so they
commit nothing, and a fenced lane can take them. After a cold start, no seal closes a lane before its tap is heard.

| Option | Why not |
|---|---|
| Keep them in the sender's memory | A restore usually follows a power cut, which takes the tap's memory too. The sender also cannot write a fenced lane, or an earlier one. |
| Stop the replicas, as an earlier release did | One tap's key could then end an accord, and the records would still be lost. |
| Sync the file before each release | Every answer would wait for the tap's disk, and a hung one would stop the link. |

**What a cheat gains.** A tampered tap could release an answer unrecorded, and record it only after a complaint. So a
lane that is fenced or complained of takes nothing, unless there was a cold start or a seal has kept it open. In those
two cases a complaint convicted nobody before either.

**A trap.** A lane that has grown since a cold start used to prove that its end was whole. Records that are sent again
prove no such thing, so they count as having been there. Otherwise a receipt from the tap's last second would convict it.

**What a check of the fix found.** A replica that had missed the cold start closed the lane all the same, so a proposer
now asks a majority for its notes before it closes any. And true receipts read `missing` until the tap returned, so such
a lookup now fails instead.

**What is left.** A power cut at the tap could cost the file its last second, until [each batch was synced](bugs/taps-last-second-is-lost.md).

**If the taps' disks go back too.** We restored every replica's and every tap's disk by 1.5 s. All 40 answers of that time were lost, in each run. No node can bring them back: only those disks had the signed records.
The vaults have the text, but they are the operator's, who could leave out what it liked. One more copy before each release would only add one more disk to restore.

Nobody was accused. If a probe's receipt was among the lost, or once a client complained, there was a `receipt-unproven`, and the standing was unconfirmed.
**With neither, coverage held,** with a brief outage on each link. Those disks are just what a power cut at the moment of the copies would have left, so only a receipt showed the loss, until there were [bookmarks](bookmarks.md).
