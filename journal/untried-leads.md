# Leads that nobody has tried

Two independent readings of the fixes after 5fffa98d gave these, worst first. None has been run, so none is known to be a bug.

