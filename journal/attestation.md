# Models that the checkers cannot replay

## The problem

A review declared a model that no replayer had, and sent it 40 requests. Each of their challenges failed, and was retried for ever in one of the checker's 2,048 places.
Two epochs filled them all. After that no challenge got a verdict, on any model, while the service went on.

A real engine makes this ordinary. It can be down, be restarted with other flags, or crash on one input.

## The options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Vote "mismatch" when a replay keeps failing | Any client that finds an input on which the replay engine crashes could have an honest operator accused (P7) |
| Stop the model when a replay keeps failing | The same client could then stop the service with one request |
| A larger window | It only takes a few more requests |
| **Attestations from known answers, and setting failures aside** | Chosen |

## What was built

- A replayer offers its checker slots **for each profile**, and only while its engine gives that profile's known answers. Jobs therefore reach a replayer that has
  the model, and a checker can have one replayer on a GPU and another for the stand-in.
- A checker attests a profile as soon as it has a slot for it. Taps wait for all three.
- A checker withdraws only when it *has* replayers, and they have lacked the profile for the policy's `overdue`. Without replayers it knows nothing about their engines, and an
  outage of the checkers must not stop the service. Taps stop the model while two have withdrawn.
- After a failed replay, the replayer runs the known answers again. If they pass, the input is at fault, and only its challenges are set aside. So no input can stop a model.
- A challenge that is set aside keeps only its reveal, not its opening or its place. Eight are retried at once, with a wait that doubles from 0.1 s to a minute.

## A difference needs a second look

Known answers at the start say nothing about an engine that was restarted with other weights an hour later. Checking them on a timer leaves a gap in which every
honest answer is a mismatch. Checking them around every replay would multiply the work.

But only a *difference* needs to be doubted, because a wrong engine does not produce the right hashes. So a checker that sees one asks for the replay again, with the known
answers just before and just after. If the second replay agrees with the operator, the vote is a match. If it agrees with neither, the engine is not deterministic, and the
challenge is set aside. An honest operator's samples cost nothing extra.

## What we got wrong

The first rule that we considered for a tap's readiness was "every declared model is attested". A load balancer would then have dropped every tap when one bad model was added,
which is the attack again in another form. A tap is now ready once the accord's *first* models have been attested, and stays ready while it admits any model.

Waiting jobs first woke twice a second to see whether their profile was still offered, and thereby lost their place in the queue. Against a cheating operator every sample
is replayed twice, and the demo's one replay engine could not keep up with the probes. With no order, some challenge of an old epoch was always left waiting, and the demo ran
for more than eleven minutes. Jobs are now taken in the order in which they came, and the demo gives each checker an engine.

The demo then hung once more, for another reason. The quantised engine had answered a request on which the declared engine fails, so that sample was set aside for good and its
epoch never closed. The demo now moves on from an epoch that ten later ones have overtaken, and says how many samples have no verdict.

## What it costs

A new cluster serves nothing until all three checkers and a replayer for each have run once. One checker can keep a new model from ever being served.
