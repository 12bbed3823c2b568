# Idle anonymous connections stopped the draws

**Found by** an independent test of the system's answers.

**How it showed.** With all of the office's descriptors held by idle visitors, it could not save a seal, and made no draw for 13 epochs.

**Cause.** The console, which is in the same process, had no limit on connections.

**Fix.** It holds at most 512, or a quarter of the descriptors. For each further one it closes the longest idle connection of the address that has the most, so a stranger cannot keep the inspectors out either.

**Cost.** Under a flood, a connection from the flood's own address may be closed early.

**Test.** `TestStrangersHoldABoundedShareOfTheOfficeAndKeepNobodyOut`.
