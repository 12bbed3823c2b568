# A starved tap kept to one thread

**Found by** an overload on a busy machine, in which a tap fell to 308 answers a second with 2,443 steps held back.

**Cause.** A tap that uses under half a core runs one thread. If other programs leave that thread less than half a core,
the tap looks idle, and never gets a second.

**Fix.** While it holds steps back, it runs at least two, as every tap used to. How much of the rate that restores was
not measured.

**Test.** `TestATapThatIsBehindItsClientsGetsMoreThreads`.
