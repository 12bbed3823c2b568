# A short request that waited behind a long prefill got 429

**Cause.** Each client's request had a timeout of its own, which grew only with [its own size](long-prefill-gets-429.md). So did the check that followed the failure.

**Fix.** All of a gateway's requests to a server are timed in one queue, where each waits for earlier prompts that are still being read. Of other gateways' requests, a gateway knows only the number and the bytes. All beyond 1 KiB each counts as unread.

**Cost.** Some of those bytes have been read. So beside other gateways' long prompts, a full or hung server holds a new request for up to 16 timeouts.

**Streams that have begun** were cut too, by an engine that reads a prompt in one step. They now wait while long prompts are unread. The full allowance would have hidden a hung server for 16 minutes under agents' traffic, so it is four times what that server has ever taken for so many bytes, if that is less.

**Test.** `TestAShortRequestWaitsWhileALongPromptIsReadButNotForItsAnswer` and `TestABegunStreamWaitsWhileALongPromptIsReadAtTheServersSpeed`, in `internal/engine`.
