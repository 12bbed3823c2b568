# Probes for what a tap refuses

**The problem.** Three fronts treated everybody alike, kept no secret, and passed. One sold a model that it added to the link's list. One served only requests with a field that the accord drops. One served only those who obeyed `Retry-After`.
The common cause was that a probe is counted: one that gets no receipt is a failure. So probes could only be requests that an honest site surely answers, and everything else was free.

## The rule

A probe has two jobs: to show that the link is recorded, and to catch a bypass. A **stray** has only the second. It can therefore be anything, and a refusal costs an honest site nothing.

| Option, on paper | Why not, or why |
|---|---|
| Count a tap's 404 as the right answer | An error has no receipt, so anybody can give it. It would pass for a test of the link |
| Call a list with an undeclared name odd | A list is no output, and a link that has failed over to another site has another list |
| Put the rare fields in ordinary probes | An honest engine refuses some, and each would be a failure |
| **Strays, in no count, judged as any probe if they get output** | Chosen. It needs no new statement, so it works at level 1 |

## Strays can give a checker away

Our first draft sent made-up strays from every checker. But a key that asks for pictures from a chat model is plainly a checker's, and a front would then pass that key to the tap. A made-up key would still show the address.
So a checker with a `--probes` file makes up nothing. It sends the file's own lines, and lists the models, as many clients do. A checker without a file can be recognised by its text anyway.
Our second draft had it ask for each listed model too, and took that for a mere hint. It was [a sure trap](bugs/list-of-models-was-a-trap.md).

| Option, on paper | Why not, or why |
|---|---|
| Ask under a made-up key | A name that is new in each list leads back to the key that fetched it |
| Ask, and doubt a link that then refuses | The operator pays with one period, and keeps the keys |
| Ask only for declared models | One that no customer wants is the same trap, and the gateways see who asks |
| **Ask for none, and call a list with an undeclared name odd** | Chosen, for a checker with a file |

That checker now leaves a model that is sold by name unconfirmed, where it proved it, until the file has a line for it. It sees no bypass of a declared model that the file lacks, and logs those at its start.
A proxy that fails over to a site with other models, while its own tap still records, also leaves the period unconfirmed.
What stays is a statistical hint: such a key lists the models once in fifteen requests.

## Keeping up with the tap

A test reads the tap's source for its paths, headers, clients and members of a request, and fails unless some stray has each. Exporting the tap's tables would have added to the sealed box, and a table gives no value that a tap takes.
Of the objects within a request it covers the members that the tap's tables call known, and not each type of part or item. Chunked uploads and HTTP/1.0 are not sent. A front that serves only those serves few real clients.

## What it costs

One probe in five brings a stray, and a third of those fetch the list. Many never reach an engine. With the default `probe` of a minute, each checker fetches a link's list every quarter of an hour, so a model that is sold by name is found in about that time.
The rarest made-up requests come about once in a day or two on each link, from all three checkers together. A front that serves only those passes for that long, so the file should have whatever customers really send.
These figures are counted from the odds, and not measured.

The wait before a retry is not counted in a report's `waiting`. Each try is dated by itself, and a front's `Retry-After` could otherwise hold up an honest period for as long as it liked.
