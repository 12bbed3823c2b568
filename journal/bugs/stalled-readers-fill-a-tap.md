# Clients that read nothing could keep a tap nearly full for an hour

**Cause.** They were waited for while even one place was free, so nine short requests a second held nearly all. They could also hold up to three quarters of the memory for answers, and beyond a half, any client that is 32 KiB behind is cut.

**Fix.** They are waited for only while half of the places are free, and for only a minute while memory is short.

**Test.** `TestClientsThatDoNotReadKeepOnlyHalfOfThePlaces` and `TestSlowReadersCannotKeepMemoryShortForLong`.
