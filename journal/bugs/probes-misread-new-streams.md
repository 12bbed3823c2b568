# Probes misread streams with several choices or log-probabilities

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**How it showed.** Built-in probes never asked for either, so a router could have sent such requests around the tap. A probe from a file could ask. If an honest tap was killed during it, the response counted as odd, and a long one seemed to stall. In completions and messages, a broken stream could have members, events and lines that no tap writes, and still pass for a fault.

**Cause.** The reader of chats knows one choice and no log-probabilities. The reader of the other two APIs checked how each event begins, and took the end of the first choice for the end of the answer.

**Fix.** `internal/checker/events.go` decodes those streams into types that have only a tap's members, and checks their order. About one in five made-up chats and completions has `n` or `logprobs`. Other settings, such as tools or `logit_bias`, still need probes from a file.

**Tests.** Those in `internal/checker/events_test.go`.
