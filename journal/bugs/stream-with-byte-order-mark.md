# A stream that began with a byte order mark lost its first event

**How it showed.** An independent test gave a gateway odd but legal streams from a mock engine. If one began with a byte order mark, the client's answer lacked its first token, and the sample was a mismatch. No engine that we support sends one, but a proxy in front of it may.

**The cause.** The mark hid the line's `data:`, so the line was passed over like a comment.

**The fix.** The mark is cut off, as the standard for server-sent events says. It costs nothing measurable.

**The test.** `TestEveryResponseEndsAsAnAnswerOrAClearError/a_byte_order_mark`, in `internal/engine`. Without the fix it gets "!" in place of "Hello!".
