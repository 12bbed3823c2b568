# The soak took an empty `input` for two bytes of an answer

**Seen.** Seed 11, at 40 requests a second, in the scenario `lost-racks`: an opening had 13 bytes, and its client of `/v1/messages` seemed to have got 15.

**Cause.** The check was wrong. The answer ended just after a tool's name. An unstreamed `tool_use` block must have an object as its `input`, so the tap wrote `{}`, and the second verifier counted that as the model's text. The manual did not mention the case.

**Fix.** The verifier reads `{}` as no arguments if the tool's schema requires a member, as the soak's does. Text and sizes are still compared exactly.

**Test.** `TestEachAPIsResponseGivesItsText`.
