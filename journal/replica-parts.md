# How can a stranger see what depends on what in a replica?

**The problem.** One struct had over 40 fields and 27 background tasks, and its methods were in 30 files. Any of them could touch any field, so a file could not be understood alone.

Only the last option was built.

| Option | Judgement |
|---|---|
| A package for each job | Nearly every method would be exported, and the tests, which play a liar from inside a replica, would need a way in to each |
| Embed the parts in each other | No call would change, and so none would show where it goes |
| An interface for what each part needs | Each would have one user and one implementation |
| **Twenty types in one package. Each embeds the disk and the clocks, and has a field for each other part that it uses** | Chosen. The compiler keeps those lists true |

Only the edges hold the whole replica: the service, and the hooks by which the lanes call back.

**What it showed.** There were two cycles. Copying must know whether this disk may count, and deciding that needs copying. So the guard has only the answer, and another part hears the reminders. And mending a chapter restarts the copying, which is now the one callback between parts.
Three maps by peer became one, and three copies of the check before signing became one. The queue no longer carries a state that most callers did not use.

**The price.** The package grew from 6,117 lines to 6,501, by the types, their wiring and new files' imports. We had hoped to find a needless task or field, and found none.
