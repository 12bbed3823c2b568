# An adapter that was declared under another name served the base model

**Found by** an independent test of engines and fleets.

**How it showed.** vLLM had the adapter `tuned`. Clients of `acme/tuned` got the base model's text, and every sample matched.

**Cause.** An unknown name meant the server's first model.

**Fix.** No profile is made under an unknown name if the server has several models. The error lists them.

**Cost.** A base model beside adapters must be declared under the name that its server gives it. Earlier profiles serve what they did.

**Test.** `TestAServerOfSeveralModelsMustKnowTheNameThatIsDeclared`.
