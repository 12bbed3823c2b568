# No fence on one replica's word

A fence loses no records, so replicas and taps believed anybody who asked for one or reported one. But a lane that ends is an outage and a restart, and both count against the operator.
So one replica could frame it, by its answer to the tap, a survey, its inventory, or a gap, a complaint or a closed lane that it wrote to the ledger.

    go test ./internal/replica/lanes -run 'ThatFences'
    TAPSEAL_LONG=1 go test ./internal/replica/lanes -run TheLiarFences

The second command takes away each of six defences in turn. The simulated liar then ends a lane within 1.6 simulated seconds.

## Options

They were weighed on paper, and only the last was built. Nothing changes among three or five replicas.

| Option | What goes wrong |
|---|---|
| The tap signs why it changed lanes, and only some reasons count | The seal counts a lane when it ends, which may be before there is a next one. And the answers in flight are still cut off, which weakens the bound |
| A fence carries a majority's signed consent | It is the cleanest, since anybody can then check a single replica's word. But it needs a new statement, stored with each lane, and so a new format on disk |
| Each replica fences only what it has itself stopped hearing | The liar can fence one replica whenever that is cut off from the tap. Fences are for ever, so it can collect them |
| **Each replica polls the others before it fences, and the tap needs two replicas' word** | Chosen. It costs one more round of questions for each fence, and nothing while lanes are healthy |

## A fence that reaches one replica

If the tap comes back just as its lane is being fenced, one honest replica may have fenced it and no other will. To the tap that looks like a lie, and the lane would go on with no replica to spare.
But an honest fence needs a majority that did not hear the tap, and the tap can tell that for itself. So a tap that has been out of touch believes one replica.
If it missed that, it gives up the lane once a further replica has not answered for three seconds. The price is that a liar and one dead replica of four can end a lane.

## What we got wrong

- **A stalled tap falls silent.** It signs no more batches, so the replicas that hold everything hear nothing. A liar that stalled commits could get a true majority for silence. The tap now repeats its head,
  but only while a majority answers it. Otherwise an operator could cut a tap off from two replicas of four, and get no gap. Our first version began to repeat after 1.3 s, and seed 113 of the simulation got through.
- **Catching up must copy fences,** and with two lost disks a single source has the last copy. So one source is believed if another is starting too. But a liar could end the others' incarnations whenever it liked.
  We had each process carry its fences from one incarnation to the next, and removed that once [the liar no longer could](old-disks.md#a-liars-numbers).
- **A lane that is not open yet is silent too,** so a liar could have fenced a tap's next lanes in advance. Silence now counts only from the tap's signed claim.
- **A tap took one replica's word for its lane's number.** We found this while looking for other ways to end a lane, and it was the worst. A test erased a claim from the ledger, and the restarted tap got its old lane again.
  It would have signed a second history of it, which is concealment. Now a majority must sync the claim to its own disks first.

## What is left

A liar can still hold up a tap that is opening a lane, and have it sign claims that it never uses. Not counting empty lanes would cure the second, but would also hide a tap that dies at each start.
The [threat model](../docs/inspect/threat-model.md#a-lying-replica) lists all that is left.
