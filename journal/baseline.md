# The baseline

`v0.1.0` is commit `a4a48459c8cb69b6c41bbd5ea609c471a4112878`: the first version that did the main job from end to end, written to be plain and not yet measured.
One command measures any commit, and prints the highest audited rate last:

    go run ./cmd/tapseal bench

With `--rate N` it compares audited and bare at that rate, and prints CPU for each request. On a 32-core AMD EPYC VM with one virtual disk, `v0.1.0` gave:

| Requests a second | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 |
|---|---|---|---|---|---|---|
| p99 to the whole answer, ms | 92 | 163 | 346 | 1,068 | 2,243 | 4,008 |
| µs of CPU a request | 4,030 | 2,348 | 1,711 | 1,288 | 1,089 | 858 |

Three searches for its highest rate were cut off unfinished. Their best short trials were 456 and 2,887 a second on a busy host, and 6,345 on a quiet one,
where a full trial then failed at 5,979. [docs/performance.md](../docs/performance.md#against-v010) sets them beside the present version's.

[speed.md](speed.md) says what was wrong with it.
