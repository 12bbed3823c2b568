# A withdrawn replica's key could read everything once another replica was down

**Found by** a reading of the limits, and shown by an independent test of keys and access.

**How it showed.** With one other replica killed, the withdrawn key exported a dossier, with the cases and the probes' counts.

**Cause.** It is let in again while there is no majority without it, so that an amendment can replace it. That gave it all of a replica's rights.

**Fix.** It now gets only the calls by which replicas decide, and copies no case, note, roster or recent probe. It still sees the lanes, the findings, and the probe reports of epochs that are filed in chapters, without which it could not catch up. [Keeping it out altogether](../dead-keys.md#a-withdrawn-replica) could end the accord.

One part is open. Offices and checkers do not know of the withdrawal, so a thief who also has the replica's address is still sent what they save (`TestAnOfficeSendsNoCaseToAWithdrawnReplica`).

**Test.** `TestAWithdrawnReplicaThatIsNeededReadsNoCasesOrProbes`, in `test/amendments`.
