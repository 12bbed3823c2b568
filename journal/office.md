# A first screen that answers three questions, and a smaller office

**The problem.** Four consoles were judged at a first glance. An operator that trained under the default accord got a large green tick.
One that was over its compute budget got the same amber as maintenance. A cheat's headline was an honest operator's, the first link to an action was 1,711 px down on a telephone,
and one cause made 18 findings in five minutes. The printed report had better words than the console, and the command line had a third set.

## What we chose

**One function words a standing,** `Summarise` in `internal/office/console`, for the overview, the report, the webhook and `tapseal standing`.
It says what is known, how sure that is and what to do. There are five banners for the three standings, so programs see no change.

| For compute that is over budget | Why not |
|---|---|
| Red, as a violation | A dead accelerator looks the same, so it would accuse an honest operator |
| Amber whenever the period also has an outage | An operator could stop one link to hide its training among maintenance |
| **Purple, with "a sign, not proof"** | Chosen. The price is that an outage which idles the accelerators is purple too |

**Names are in the accord.** A file of names at the office would have changed no signed format. But then a report made elsewhere has none, and the other party never agrees to them.
They are printable ASCII, like the accord's other names.

**A proxy signs people in.** It sends the console's token and `X-Forwarded-User`, and the name is believed only together with the token. We did not trust the header by the proxy's address,
since anything else on that host could then send it. Whoever holds the token can still claim any name.

**A flag's help says which roles use it,** and the node checks its command line against that. A second list would drift from the help.

## What went

The office had 7,698 lines of Go without tests.

| Removed | Lines | Why nobody needs it |
|---|---|---|
| OpenID Connect, with guests | 500 | An organisation that has a provider has a proxy for it |
| Charts of history, and the drawn assurance curve | 520 | They answered none of the three questions. The curve's figures are a table |
| Search | 266 | With one entry for each cause, every list is short or numbered |
| Views by link and by model | 252, and 85 in `audit` | The bound is for all traffic together, and each challenge names its link and model |
| CSV of every list | 175 | `jq` does it |
| The S3 client | 170, and minio-go | It had never met AWS or Object Lock. The folder never changes a file, so any copier will do |
| Signatures and Merkle paths in JSON and on pages | 130 | Nobody checks one by eye. They are in the bundle |
| Quotas, versions and readers of notes | 110 | The replicas' one limit bounds them |
| Checkers' statistics, and matching findings to gaps | 100 | The findings say the same |

We kept outside witnesses, since nothing else shows a third party that the replicas and the office did not rewrite history together. We have not run the rclone command, nor any proxy but Go's own.

## A wrong guess

We first gave the bound as "54 of 1,569 requests", which reads best. An existing test forbids that, because a few huge answers can be a small share of the requests and most of the output. The banner states the worse share.

`go test ./test/console -run FiveSituations -screens DIR` runs five clusters, checks that each banner fits a screen of 390 by 780 px, and takes the pictures.
