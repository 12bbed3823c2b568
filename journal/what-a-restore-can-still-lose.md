# What a restore or a liar can still do

Each of these was tried again once the replicas [no longer served in a wait](no-service-in-a-wait.md).

**The last moment, in silence.** Most replicas and a tap go back by under a second. Their disks are then just what a power cut would have left, and a power cut must give no finding. Only a node that heard of the answer can tell the two apart, so each release would have to wait for an inspector. That puts a wide-area round trip on every first token, and makes one cut line stop every link. It would also only move the limit, to a restore that includes that inspector. Not built, and a known issue.

**A tap that answers without its disk.** If its copy is the only one outside the replicas, it must wait for it or refuse. We tried waiting. With a hung disk no answer came in two minutes, where it takes 2.5 ms, and `TestAnswersWaitForTheTapsDiskUnlessItHangs` failed. Refusing fails that test too, and cuts every open stream of the tap. So either way one slow disk stops a link, to guard against three faults at once.
A copy on another node would keep both promises, but it is a second commit path in the tap, and a new call at the taps' level. Not built. The loss needs a failing disk, a restart of that tap and a restored majority, and it is reported.

**A second root, after the only node that remembers is given up.** This is narrower now: a root is shown only once an office or a checker has it on its disk, and usually all four have. So the replicas and every such holder must go back, but for the one that is then retired or emptied. Nobody can then tell that state from a power cut in which that node died. Refusing would make every dead checker end the accord. Retiring it already takes both parties' signatures.

**Replicas restored with their memory.** A hypervisor's generation number would show that only on some hosts, and we had none to test on. Instead [the bookmarks show it](bugs/reverted-replicas-close-a-lane.md): an inspector hands back one that this very process has not made. No seal can be cosigned before some inspector's reminder, so that comes before a lane is closed. It is missed if that inspector was cut off during the lost time, or stays away for as long again.

**A liar and a second fault.** Two majorities of four or six share two replicas. One may lie and the other may have forgotten, and then nothing honest is left in common. Bearing both needs an overlap of three, which is five of six. That would bear only one dead replica of six, where the promise is two. No change was made.

**One absent node stops the audit.** A draw without the office would let [two nodes read a chosen user's text](office-stops-drawing.md). A second office is the remedy, and needs a host that only the office can supply. The wait after a cold start is now what keeps one history, and it stops the links too. A withdrawal that no inspector holds would not outlast a restore, so it is saved and obeyed, and not confirmed. No change was made.

**A liar stops the audit until it is turned off.** With four replicas, an emptied one must copy from all three others, since any may have the only copy. So a liar that withholds can keep it out. Its bounded share of the others' memory and processors is what lets an honest replica send a whole lane. No change was made, and no new design was tried.
