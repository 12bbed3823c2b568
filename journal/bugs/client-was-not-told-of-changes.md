# No client was told that its request had been changed

**Found by** a reading of the clients' guide.

**How it showed.** Codex's `web_search`, a custom tool's grammar, a budget for thinking, some pictures and PDFs, and fields that the accord drops all got a plain 200.

**Cause.** Agents send those by default, so they are served, and only the guide said what was lost.

**Fix.** The answer lists each in the header `Tapseal-Changed`. A member of the body would reach more programs, and a receipt would cover it. But checkers hold a body to every byte, and their probes send dropped fields, so an upgraded tap would have looked like a bypass.

**Cost.** Nothing for a request that is unchanged. The grammar and the budget are still not enforced, and Codex shows its user no header.

**Test.** `TestARequestThatIsNotHonouredInFullSaysHow` and `TestAnAnswerSaysWhatWasLeftOutOfItsRequest`.
