// Package fixedrounds is the loser of journal/batching.md: a gateway that cuts its frames at a
// fixed interval. It replaces one file of the product. From the repository's root:
//
//	go build -overlay experiments/fixedrounds/overlay.json -o fixed ./cmd/tapseal
//	TAPSEAL_ROUND=12ms ./fixed bench --rate 23000
package fixedrounds
