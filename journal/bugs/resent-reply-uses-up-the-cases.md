# Anybody could use up the office's cases by sending one reply again

**Found by** an independent test of keys and access.

**How it showed.** Each copy of a reply that was posted to `/api/v1/statements` stored another statement for ever, about ten a second. Replicas take 50,000.

**Cause.** Each attempt saved a filing with a new random number before it looked for the reply.

**Fix.** A reply that the case has is only saved again, which stores nothing. A caller that hangs up no longer leaves a filing without its reply, and a case takes no reply once it has 128 filings.

We read the other public routes for the same. Lookups, the docket, the accord and the log store nothing. A reminder stores nothing unless it proves a loss. Hints of amendments are adopted only from replicas. A complaint needs a tap's signature on a record that is missing, and gives one finding for each lane.

**Test.** `TestAReplyThatIsSentAgainOrRefusedUsesUpNothing`, in `internal/office/cases`.
