# Leads that nobody has tried

Two independent readings of the fixes after 5fffa98d gave these, worst first. None has been run, so none is known to be a bug.

1. `oldestHeld`, in `core/tap/padding.go`, reads only the first held record. A renewal can raise that above a later one's, so vaults might prune text that a repeat needs. That would be a missed reveal with no fault, most likely with `hold = 0`.
3. Under a schedule, a tap's slow disk might count as the operator's stalls.
4. An engine that reports a shortage of memory in unlisted words might convict.
5. While draws are late, one link that takes no seeds might excuse every accelerator.
7. Two checkers that hear late of two seals in a row might leave an honest period unconfirmed.
8. After a cold start with a node gone for good, it may be impossible to retire that node and seal again.
9. With one checker lazy and another gone, verdicts wait, which might stop the links.
