# One schema could keep a gateway's check of answers busy for ever

**Found by** an independent test of clients.

**How it showed.** A request of 5 KB kept every thread of a gateway busy after its client had left. One of 12 KB cost 3.2 GB. And one keyword of an older draft switched off the check of a whole schema.

**Cause.** [The check](schema-is-ignored-in-part.md) counted its steps in a hook that the library does not always call. It charged a pattern by its text, though Go writes out each repeat. And the library compiles a schema under one draft, or not at all.

| Option | Why not |
|---|---|
| Refuse at admission whatever the engine may ignore | That refuses every schema with a bound on a number, which models mostly obey |
| Count paths before the library runs | It repeats the library's walk, and leaves its compiler unbounded |
| Check in a process that can be killed | A process for each structured answer |

**Fix.** One recursive function applies the schema, and pays for each step as it enters. It remembers each reference's result for each value, so the first request is decided at once. Each keyword is read by its own form. We first gave every pattern to the backtracking matcher, since it writes out nothing, but it was still compiling one of 20 KB after ten minutes. It now gets only short ones that Go's cannot take.

**Cost.** About 450 lines in place of a library. Past a limit, a strict answer gets 400, and any other passes. Schemas of over 1 MiB, `$dynamicRef` and the `unevaluated` keywords are not checked.

**Test.** `TestNoSchemaMakesTheCheckOfAnAnswerDear`, `TestAnAnswerIsJudgedByWhatItsSchemaMeans`, and `TestTheCheckOfAnswersAgreesWithALibrary`, on 20,000 random pairs.
