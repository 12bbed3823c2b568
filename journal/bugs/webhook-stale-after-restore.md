# After a power cut at the office, the webhook's last word stayed compliant

**Found by** an independent test of what inspectors are told.

**How it showed.** The receiver had heard "unconfirmed" and then "compliant". The office came back with an older folder while a tap was down. Its console said unconfirmed, and nothing was posted.

**Cause.** The office took what the receiver had heard last from a file that is never synced.

**Fix.** It posts the standing after every start.

**Cost.** One more post for each start.

**Test.** `TestTheWebhookHearsTheStandingAgainAfterTheOfficeLosesItsLastWord`, in `internal/office/console`.
