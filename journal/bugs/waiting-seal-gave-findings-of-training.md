# Vaults that filled while a seal waited gave findings of training

**Found by** a review of what else can fill the vaults while draws are on time.

**How it showed.** Every node restarted, but for one checker. The links went on, the vaults filled, and idle work stopped. An honest site on default terms got an `unexplained-compute` finding for that epoch, and for those in which it was held.

**Cause.** Two changes met. Links now [serve while a seal waits](../../docs/operate/policy.md#while-the-inspection-is-late), for up to a day, and nothing is pruned meanwhile. And [`engine_percent`](../engines-share.md) limits what time without seeds excuses. Taps [excused that time](vaults-with-no-room-look-like-training.md) only while a draw was late, and with no seal no draw is.

**Fix.** Taps also excuse it while a majority signs that the seal waits for an office, a checker or a replica. The excuse lasts for `hold` and two more epochs and a deadline, since all that was stored belongs to one epoch. A wait for the operator's own tap or vault excuses nothing.

**What stayed,** until [a later fix](full-disks-look-like-training.md). A disk that other files had filled still gave a finding.

| Option | Judgement |
|---|---|
| Excuse all time without seeds, or withhold its finding | A gateway need only say that its vaults are full. Any trainer would |
| Let idle work skip the vaults | A gateway's crash would end as reveal-missed, which is a violation |
| Set aside a file of room for idle work | It would put the finding off by as long as the room lasts, and a full disk's first failed write would come before it is freed |
| **Count it like a dead gateway** | Chosen. It is the operator's own outage, no client or inspector can cause it, and the finding says that a stalled node looks the same |

**Test.** "Full vaults are excused while a seal waits for the inspection" (a test that has since gone).
