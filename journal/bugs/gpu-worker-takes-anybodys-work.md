# The worker for GPUs took anybody's work

**Found by** a reading of the documents, and shown by an independent test of keys and access.

**How it showed.** One large unit from a stranger kept the card from a gateway's units, which cost the operator its credit.

**Cause.** `tapseal-gpu serve` had no authentication.

**Fix.** It wants the key that gateways already send to engines. Given none, it makes one up and keeps it in the user's home. Inside vLLM the worker has the engine's own key, so whoever can give it work can already occupy the engine.

**Test.** `test_a_stranger_gets_no_work_done` in `idle/gpu/test_interpreted.py`, and `TestTheWorkerServesAGatewayButUsesTheInterpreterOnlyIfTold` in `test/gpu`.
