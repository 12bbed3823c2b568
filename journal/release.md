# Releases, images and the chart

**The problem.** The operator and the office must agree on what runs in a tap, and neither can trust the other's compiler. There was also no way to run a node
but by hand or from a systemd unit that had never been started.

## The same bytes for everybody

| Where the version comes from | Why or why not |
|---|---|
| Go's own stamp from Git | The bytes then depend on which tags were fetched, and on any stray file in the checkout. A source archive gives others again. |
| `-ldflags -X` from a tag | The same trouble, unless everybody types the same string. |
| **A constant in the source** | The source alone decides. The price is that two unreleased commits print the same version, so a plain `go build` still adds the commit. |

`deploy/build.sh` is the definition of a build, and needs only Go. It starts the compiler with an empty environment, since a list of settings to unset would go stale.
GoReleaser only packs. It could have been the definition, but then every party would have to trust and install it too. Its hook compares each program with the script's.

`.ci/reproduce` builds twice with empty caches. That took 41 s and 5 minutes of processor time, on a busy machine with 32 cores.

The images start from nothing, because a base image is more bytes for the parties to agree on. All that `tapseald` wanted from one was the public certificate authorities, which Go can build in.

## What a chart must not do

The usual way to write a chart is wrong for Tapseal in four places.

| Usual | What would happen | Instead |
|---|---|---|
| An init container makes the first state if the disk is empty | A replica that lost its disk would write a second genesis. | A job, in the first install only. No replica runs while it is asked for. |
| Services send traffic only to ready pods | Vaults, replicas and checkers become ready only after others have reached them. | Only a tap's clients go by readiness. |
| A StatefulSet starts each pod after the last is ready | The first vault would wait for ever. | They start together, and are upgraded one at a time. |
| A disruption budget allows one pod to go | Each party has one replica, so every party's budget would always say yes. | Replicas restart only when a person deletes the pod. |

Helm is built from its own module by `.ci/run`. As a library in the tests it would have put much of Kubernetes into `go.mod`.

## What was run

All on one Linux machine with no Kubernetes and no Grafana. [The guide](../docs/operate/running.md#with-kubernetes) says what that leaves untried.

- The unit ran 23 nodes under systemd 252 in `systemd-nspawn`. It answered 200 requests, restarted a killed vault, and all 461 samples of the closed epochs matched. We expected the
  system-call filter or `MemoryDenyWriteExecute` to stop something, and neither did.
- The chart's 17 pods ran from the real images, under Podman 4.3 and runc, with a read-only root and no capabilities. Building an image twice gave the same id.
- Everything that the chart renders, but for the PodMonitor, was decoded strictly with the types of client-go 0.37, once, and outside the tests.
- GoReleaser 2.17 made a snapshot for amd64 and arm64, and all six programs had the script's bytes.

The dashboard's test first declared an accelerator, to give one panel a number. Idle work made it the heaviest kind of cluster, and on a machine with a load of 450 it timed out once in five runs.
It now declares none, and expects NaN from that panel.

## Counters

Fourteen gauges were counts since the start, and three alerts took their `delta`, which a restart makes negative. They are counters now.
`tapseal_replica_findings` and `tapseal_console_failed_challenges` only rise too, but stay gauges. They are read from the ledger, so after a restart they return to their old value, and `increase` would report all of it as new.
