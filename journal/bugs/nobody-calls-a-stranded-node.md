# An office or a replayer that knew no current address waited for a person

**Found by** the explorer (seeds 587 and 2185).

**How it showed.** The office came back with its first accord, after every replica, checker and tap had moved. It never found them. The same went for a replayer that was down while its checker moved.

**Cause.** Such a node had no address left to call, and nobody called it.

**Fix.** Once a replica has ever moved, replicas post the amendments to the console of an office that has been silent for ten seconds. A signed amendment may have been refused, so the office uses only its addresses, and adopts what enough replicas there hold. A replayer reads samples, so it still listens nowhere and trusts only its checker. While that is silent, it asks one replica a second for the amendments, as a hint of where its checker is. A checker names its replayers' key in its TLS certificate, so a replica knows that key for as long as the checker is connected, and gives it a quota of its own. The replayer then dials the new address. It used to exit, as if it had moved itself, which the fake clock's supervisor hid and real processes showed.

Our first fix was a flag, `--checker HOST:PORT`. It left the default stranded, and is gone. We did not build three others: the console's public copy of the accord, since a console may serve only its own machine; a signed pass in the replayer's key file, which existing files lack; and amendments for any key, which would let strangers draw on a replica with no quota.

**Cost.** A new public route, and a new way out for the replicas. A stolen replayer's key can read the amendments, which are public. A person must still bring the accord if a firewall closes either way, or if every replica moved too while the replayer was down.

**Test.** `TestAnOfficeWhosePeersHaveAllMovedFindsThem` now restarts the real office, since its stand-in had no console. The fake clock's administrator no longer helps a stranded office, in the explorer either. Nor does it help a replayer that knows some replica's address. Also `TestAnOfficeAdoptsNoHintThatTheReplicasDoNotHold`, `TestAReplayerThatMissedItsCheckersMoveFindsItUnaided` and `TestAReplicaGivesHintsOnlyToTheReplayersOfAConnectedChecker`.
