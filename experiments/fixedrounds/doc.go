// Package fixedrounds is the design that journal/batching.md rejects: a gateway that flushes its
// frames at a fixed interval. It replaces one file of the product. From the repository's root:
//
//	go build -overlay experiments/fixedrounds/overlay.json -o fixed ./cmd/tapseal
//	TAPSEAL_ROUND=12ms ./fixed bench --rate 23000
package fixedrounds
