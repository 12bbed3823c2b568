# Responses and Messages lacked members that their schemas require

**Found by** llm-comply 0.5.0, which checks answers against the schemas of Open Responses and of Anthropic's API.

**How it showed.** 3 of 12 cases passed for Responses, and 3 of 8 for Messages. The official libraries did not mind, but a client that is generated from either schema would.

**Cause.** The encoders were written against OpenAI's own schema and Anthropic's library, in which those members may be absent.

**Fix.** Both write every required member. A response repeats the request's penalties, effort, `prompt_cache_key` and `safety_identifier`. Its `completed_at` is null, since no byte of a response comes from a clock.
A text block has `"citations":[]`. The schema allows null too, but a client that declares an optional array would refuse that.
Receipts bind bytes, and legacy receipts have their own encoder, so no saved receipt is affected.

**Cost.** About 280 bytes in each response object, of which a stream has three, and 200 in a message.

**Test.** `TestAResponseHasEveryRequiredMember` and `TestAMessageHasEveryRequiredMember`.
Each failed with one member taken out again.
