# JavaScript could not read a proof from a lane that had shed a request

**Found by** reading, while another of a head's rare counters was added.

**Cause.** The reader skipped two of the three optional counters, and not `shed`.

**Fix.** It skips that too.

**Test.** `TestJavaScriptReadsAnEntryWithAnyOptionalFields`, in `test/clients`.
