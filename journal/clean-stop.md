# Trusting a disk after a clean stop

**The problem.** A starting replica assumes that its disk is an old copy, and catches up from a majority that does not include itself.
With three replicas and one dead, there is no such majority. A review stopped one survivor with SIGTERM and started it again, as any upgrade
or reboot would, and nothing was served until the dead one returned. Its disk was perfectly good, but it could not prove that.

## The options

| Option | What goes wrong |
|---|---|
| A "stopped cleanly" mark on the disk | A backup of a stopped replica has the mark too, and that is how careful people take backups |
| A token left with every running peer, and redeemed at any | It resumes through one, acknowledges writes, is restored, and redeems the same token at another |
| A token left with one peer | Right for three replicas. Of five, it can catch up from the three others, and the holder never hears. The simulation finds that |
| Tokens that peers keep on disk | Two replicas could then stop together. But two restored backups would vouch for each other, and publish a second root while the third is cut off |
| A flag by which a person vouches for the disk | Service waits for a person, who cannot tell either |
| A counter in trusted hardware | Not on the hosts that we can assume |
| **Tokens in the memory of exactly (n−1)/2 peers, all of which must redeem them** | Chosen |

After its last acknowledgement, a stopping replica asks the others for tokens. It writes its state to disk once more from memory, and then a
note with a digest of that state and the first (n−1)/2 tokens. A later start resumes if the digest still matches and every holder confirms that
no other start came between. To the rest of the cluster that is a pause: the ledger keeps its term and vote, and the lanes keep their boot id.

Every other way of starting needs answers from n/2+1 of the n−1 others, so it cannot avoid (n−1)/2 holders (both rounded down). That is one holder of three or
four replicas, and two of five or six. A bare majority always has that many. `internal/replica/handover` has the rules, and the ledger and the lanes each use them with
tokens of their own, because each can catch up without the other.

Four details matter.

- **The holder chooses the token.** If the stopping replica chose it, a deposit that was delayed in the network could arrive after a later start,
  and make an old note good again. It also lets a replica ask everybody and keep the first answers, so a dead peer costs the stop nothing.
- **The digest comes from memory.** One taken by reading the disk back would certify whatever had rotted there while the replica ran.
- **Catching up is tried first.** A replica that has caught up can acknowledge at once, and one that resumed must first be sent what it
  missed. A healthy cluster therefore restarts as it did before, and that code is never cold. The ledger also resumes if a running majority
  fails to commit its barrier. At first it did not, and with one of five replicas dead and one full, a clean restart of a third stopped the ledger.
- **A start that is stopped hands over too.** Its first question voids the tokens for every later start. Our first version was therefore stuck after two
  quick restarts, although nothing had crashed. Such a start now redeems its tokens on the way out, and gets new ones.

## What was measured

On a 32-core machine shared with other jobs, under load, with `TAPSEAL_LONG=1 go test -v -run 'BareMajorityResumes|Interrupted' ./test/replicas`:
before the change, the restarted replica was still waiting after two minutes. Now every restart resumes, with three replicas and with five. Links served
again within 0.3 s of its `/readyz` turning green. If the dead replica's host is silent, and does not refuse connections, the attempt to catch up must
time out first, and service resumed 3.2 s after the start.

`go test -v -run 'TestCleanStops$' ./internal/replica/lanes -schedules 120` stops, kills, restores, splices and damages replicas, and starts them out of reach of
some peers. In 120 schedules 801 starts resumed, 1,168 disks were tampered with, and no replica resumed from anything but its very last state. The long
tests plant seven faults there, and five under the ledger's directed tests, and each is caught. At first, one holder among five replicas was found only by luck,
because the background copying soon told the holder of the boot id that it had missed. Most schedules now run without it, and aim their partitions at the holders.

## What still waits for the dead replica

With a bare majority left, these wait until one of the dead runs again, with or without its disk. The waiting replica's `/readyz` says which it is.

- A SIGKILL, a crash or a power loss, and a stop on a disk too full for the note. To make the last one rare, a running replica sets aside a 64th of its disk,
  up to 64 MiB, and gives it back when it stops. Before that, restarting a replica whose disk another program had filled ended service.
- Two survivors down at once, since a holder that restarts forgets its tokens.
- A holder that dies while the replica is stopped. The others cannot know that it did not resume through that holder.
- A survivor whose key is replaced: the others refuse its old key before it can ask for tokens.

Restoring a virtual machine together with its memory would bring spent tokens back. It would equally bring back a running replica that has forgotten
its promises, so it was never safe. Bundles beyond the first 256 MiB are checked by name at any start, and rehashed later by the scrubber.
