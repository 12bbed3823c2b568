# Two lost disks turned past time into an outage

**Found by** reading the fix for one lost disk in an upgrade from data format 3.

**How it showed.** Epochs that were served read as wholly down, if two replicas lost their disks before those had timesheets. At that upgrade no epoch has one.

**Cause.** A timesheet needs three watches, so both emptied replicas signed one that said "down". The proposer used all four, and two that are down make an outage.

**Fix.** A replica marks a watch of which it has no record, by the greatest doubt. The proposer uses only as many of those as a majority needs.

**Cost.** None. Any majority's watches were valid already, so a liar gains nothing.

**What is left.** Time in which one of the two survivors was down still reads as an outage. Only one replica then remembers it, and that may be the liar.

**Test.** `TestTwoReplicasThatHaveLostTheirWatchesMakeNoOutage`.
