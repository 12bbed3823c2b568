# Fields that a tap does not know

**The problem.** A tap refuses every unknown field, since it might change the answer. Within weeks of a release, [two common clients sent three new ones](bugs/todays-clients-send-new-fields.md), and each needed a new program in every sealed box.

**The design.** The accord's policy names fields to drop, or to refuse with a given code, for each API. Both parties must agree, since a dropped field can change what a request means.

| Option | Against |
|---|---|
| Drop every unknown field | `thread` shows the harm: a later request has only the new messages, and would be answered without the rest |
| Pass unknown fields to the engine | The checkers' engines might treat them differently, and a field could fetch something |
| A flag of the tap's | Whoever sets up the box could change a request's meaning alone, and no client could look that up |
| A field's whole path, not its name | Codex's field is in every kind of item, and the list would need one entry for each |
| Arrays of tables in the policy | A policy would no longer be a value that can be copied and compared, and terms that sites share are merged key by key |
| **Two strings, whose entries are optional keys** | Chosen. Clients already skip optional keys that they do not know, so no verifier changes |

A refusal has a code but no words of its own. The libraries that we read recover by the code, and an error's text stays the tap's.

Codex's two fields are in the program, and not in a new accord's lists. So accords that exist gain them without an amendment.

The lists are read only when a request has an unknown field, and then once. So other requests pay nothing.
