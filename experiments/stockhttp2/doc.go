// Package stockhttp2 is the design that journal/http2.md rejects: HTTP/2 from Go's stock server, with each connection's
// writes merged for a moment. It replaces two files of the server as it was at bab205ae, when each connection had a
// goroutine. From the root of a checkout of that commit:
//
//	go build -overlay experiments/stockhttp2/overlay.json -o stock ./cmd/tapseal
//	TAPSEAL_MERGE=1ms ./stock up --dir D --https
//	./stock load --dir D --http2 --rate 30000
//
// Without TAPSEAL_MERGE, nothing is merged.
package stockhttp2
