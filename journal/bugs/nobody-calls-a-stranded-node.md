# An office or a replayer that knew no current address waited for a person

**Found by** the explorer (seeds 587 and 2185).

**How it showed.** The office came back with its first accord, after every replica, checker and tap had moved. It never found them. The same went for a replayer that was down while its checker moved.

**Cause.** Such a node had no address left to call, and nobody called it.

**Fix.** Once a replica has ever moved, replicas post the amendments to the console of an office that has been silent for ten seconds. A signed amendment may have been refused, so the office uses only its addresses, and adopts what enough replicas there hold. A replayer reads samples, so it still listens nowhere and trusts only its checker. `--checker` gives it a name that outlasts a move.

**Cost.** A new public route, and a new way out for the replicas. If a firewall closes that, or a replayer lacks the flag, a person must still bring the accord.

**Test.** `TestAnOfficeWhosePeersHaveAllMovedFindsThem` now restarts the real office, since its stand-in had no console. The fake clock's administrator no longer helps a stranded office, in the explorer either. Also `TestAReplayerThatMissedItsCheckersMoveFindsItByItsLastingName` and `TestAnOfficeAdoptsNoHintThatTheReplicasDoNotHold`. `TestAReplayerThatMissedItsCheckersMoveFindsItUnaided` is expected to fail.
