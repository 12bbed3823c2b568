# With Mistral's templates, an agent's second turn got 400

**Found by** an independent test of the APIs.

**How it showed.** The template wants ids of nine characters, and a tap gives 33.

**Cause.** The profile's test had an id of nine.

**Fix.** It has a tap's. If the server refuses that, and takes a short one, the profile gets `short_call_ids`, and the adapter hashes each id to nine characters.

**Cost.** Such a model must be declared again.

**Test.** `TestATemplateThatWantsShortIDsTakesBackThoseOfATap`.
