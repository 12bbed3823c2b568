# Do the guides work as written?

A model did this, as a newcomer with only the documents. No person has tried them. It began from a fresh clone at
d0168216, on four cores of a shared machine whose load average was 130 to 730 on 32 cores. So no time here is a
measurement. Folders and ports were changed, and the deployment had addresses on loopback.

## The guides

| Guide | What was run | As written? | Mended |
|---|---|---|---|
| README | The demo | Yes | |
| start | Every command, and the cheat that trains | Yes, once the cluster serves | It says to wait. A compliant standing [advised "Ask the operator why"](bugs/advice-without-its-warning.md), about nothing that it named |
| clients | All seven APIs, three languages, the `curl` recipe, proofs, `complain`, a roster | Not Go: `go mod edit` alone does not build | It adds `go get`, and says where a trial's identity is |
| console | A case from `where` to closing, by commands; the report; the pages load | Yes | The operator's reply was missing from the table |
| follow-ups | Every command | One reserve, ordered at once, caught nothing, as 28% do at 1% | It says to order them after a minute |
| dossier | `export`, and `verify` with the right and a wrong accord | Yes | |
| tap | The `grep`, the test and the build | Yes | `merkle` and `tap/schedule` were not listed |
| deploy | All seven steps, with a folder for each party, the release's programs and llama.cpp. Epochs were 10 s, and the accelerator a core. Then `rehearse` | No: step 3 declares accelerators, and step 6 started no idle worker. `status` said that all was well; only the gateway's log and a gauge did not | Step 6 names the worker |
| running, runbook | Restarts, `/readyz`, `status`, `fsck`; the metrics that documents and alerts name, but the witnesses' | Yes | |
| amend, offices | One amendment that added a tap, a vault and an office, replaced a checker's key and lowered `hold`; `retention add` and `use` | No: the checker was [told to fetch an accord that it could not](bugs/replaced-key-told-to-fetch.md). "Restart it with both" named no two things | The messages and the page |
| replicas | One disk wiped, three replicas killed, three disks lost and a successor signed | Yes | |
| racks | `up --racks 3` and `status` | Yes | |
| models | An update under load; `--beside` and `withdraw` in a file of terms | Its `load` asks only the stand-in. A second update stops at the first one's files. "Several epochs" were 728, since `max_age` comes first | The page says each |
| mismatch | `explain`, `erase` and a reply, on the stand-in | For a match that a vault still had, [the last line was empty](bugs/explain-silent-on-a-kept-match.md) | The program. The page says that `load` does not ask `wordnet` |
| fleet, api-gateway | A weighted list with one wrong server; the test that runs the second page's code | Yes | |
| sites | The example; a roster by hand, a site leaving, a dossier, an amendment | No: see below | The example. The operator must keep `roster.toml` |
| engines | `engine check` passing and failing, `engine profile`, llama.cpp's demo, and a cluster on two vLLM servers | Yes | |
| compute | `idle measure`, `idle serve` in the deployment, and a short `drill-cores` | It said that replayers need a worker. They have one built in | The page |

The defaults in policy.md were compared with an assembled accord. Most constants in limits.md, compute.md and
replicas.md were compared with the code's, and a few sums done again. None was wrong. Their claims about what an
attacker can do, and compute.md's measurements, were not tried.

## The example of many sites

It left both honest sites unconfirmed. Its 78 processes drew 600 samples in ten seconds, filled the four cores, and fell
behind. With 20 samples, one run of five was right. One of the others started beside the last cluster's processes, and
in one the cluster took longer to start than the guide's `sleep 20`. So three guides now wait for `cluster.json`.

With one tap and three vaults a site, two runs of three were right. In the other, at a load average of 730, the register
could read no site, and said so. No run accused an honest site. The example was never run on idle cores.

## From socket to verdict

CONTRIBUTING.md's first step led to `routes.go`, which only answers requests that ask no model. The table also left out
where a gateway takes a request, where vaults and replicas write, and the checkers' half of the draw. Those are in it now,
and the map has six more folders.

## Outside the checkout

| | Built package | Git URL | Run against |
|---|---|---|---|
| Programs | `deploy/build.sh` | `go install` | The deployment; the rehearsal |
| Go | `replace` | `go get` | A cluster with HTTPS; three sites |
| Python | A wheel, from its source archive | With `#subdirectory` | A cluster with HTTPS. The wheel also ran on 3.10 and 3.14 |
| JavaScript | `npm pack` | Failed | A cluster with HTTPS |
| vLLM's plugin | A wheel | With `#subdirectory` | One served and the other replayed: 309 samples matched, and none differed |

npm looks for a manifest only in a repository's root, and npm 11's `#trunk::path:js` failed too. Moving the manifest
would break `npm install ./js`, so the root has a second one, and a test installs both.

## Not tried

- The engines' `install.sh`, since both engines were installed already.
- Images, Kubernetes, the systemd unit, GoReleaser, witnesses and rclone. The chart was rendered, and the rules for
  nftables and HAProxy passed their programs' checks of syntax.
- The console's forms, losing a rack, moving or retiring a node, a lying replica, and full disks.
- The end of `retention drop`. It was still refusing, as it should, when the replicas' disks were wiped. amend.md's
  wait now includes the `hold`, by reasoning alone.
