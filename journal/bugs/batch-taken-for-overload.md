# A batch whose workers started one by one was refused on an idle server

**Found by** a reading of [the rule for an engine's overload](../engine-overload.md), and then a simulation.

**How it showed.** 64 workers started over 10 to 60 s, on a server with four slots and answers of a second. Each tried three times. Of 1,000 items, 704 to 789 failed. If they started within a second, or over four minutes, none did.

**Cause.** The line grew while it moved, so it was cut to 16. The other workers' retries then kept it so.

**Fix.** Up to 64 requests of one client do not count towards overload.

**Cost.** Under overload from one key, 80 requests wait, and not 16. A larger batch that starts slowly is still refused: until it stops growing it is the very load that must be refused at once, so no rule can serve every such batch.

**Test.** `TestABatchWhoseWorkersStartOneByOneIsServed`.
