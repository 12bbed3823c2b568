# One oversized schema cost a gateway a gigabyte

**Found by** an independent test of the guards.

**How it showed.** Four requests of 8 MB took a gateway over 2 GiB before they were refused.

**Cause.** The guard decoded all the schemas, and counted their objects afterwards.

**Fix.** It decodes one at a time, and stops at the limit.

**Cost.** None.

**Test.** `TestAnOversizedSchemaIsRefusedBeforeItIsDecoded`.
