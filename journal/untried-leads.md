# Leads that nobody has tried

Two independent readings of the fixes after 5fffa98d gave these, worst first. None has been run, so none is known to be a bug.

4. An engine that reports a shortage of memory in unlisted words might convict.
8. After a cold start with a node gone for good, it may be impossible to retire that node and seal again.
9. With one checker lazy and another gone, verdicts wait, which might stop the links.
