# An epoch that is audited late cannot be followed up

**Found by** an independent test of the standing.

**How it showed.** The office was away for longer than `hold`. An epoch of that time had mismatches, and its reserve could not be opened.

**Cause.** `hold` counts seals, and seals go on while the audit is late.

**Fix.** None yet. These were worked out on paper.

| Option | What stops it |
|---|---|
| Count from the last closed epoch | The backlog closes in seconds, before any seal could take an order |
| Count seals from the epoch's own audit | Sound, but a vault must have proof of that moment before it prunes, or an honest one would miss the reveal. Only a seal can carry it, and seals are at the taps' level, so every sealed box needs a visit. Vaults would also keep a day's text while verdicts are late |
| Let each vault guess, and keep more | Its guess is lost with its disk, and a wrong one is a false accusation |
| Hold the seals back | That stretches an epoch |

**Test.** `TestAnEpochThatIsAuditedLateCanBeFollowedUp`, which is expected to fail.
