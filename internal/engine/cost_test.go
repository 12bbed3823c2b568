package engine

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// recordings are streams of real engines, as a gateway asks for them, with some tokens cut from the middle.
var recordings = map[string]string{LlamaCpp: "testdata/llama.sse", VLLM: "testdata/vllm.sse"}

const (
	replayedTokens = 211 // the reference load's mean
	tokenInterval  = 20 * time.Millisecond
	engineBatch    = 32 // so many streams get their tokens at once
)

// replayedEvents returns the events of a recording, with its tokens repeated to make a usual answer.
func replayedEvents(engine string) [][]byte {
	recorded, _ := os.ReadFile(recordings[engine])
	events := bytes.SplitAfter(bytes.TrimSpace(recorded), []byte("\n\n"))
	first, tokens, last := events[:1], events[1:len(events)-3], events[len(events)-3:]
	return slices.Concat(first, slices.Repeat(tokens, replayedTokens)[:replayedTokens], [][]byte{append(bytes.Join(last, nil), "\n\n"...)})
}

// serveRecording prints its URL, and then replays a recording at a real pace to whoever asks, until its input ends.
func serveRecording(engine string, streams int) {
	events, batches := replayedEvents(engine), int64(max(streams/engineBatch, 1))
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"data":[{"id":"m","owned_by":%q,"max_model_len":2048}]}`, dialects[engine].owner)
			return
		}
		phase := tokenInterval * time.Duration(requests.Add(1)%batches) / time.Duration(batches)
		for _, event := range events {
			time.Sleep(tokenInterval - (time.Duration(time.Now().UnixNano())+phase)%tokenInterval)
			w.Write(event)
			w.(http.Flusher).Flush()
		}
	}))
	fmt.Println(server.URL)
	io.Copy(io.Discard, os.Stdin)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPacedStreams reports all the processor time that the adapter takes for a token, with the kernel's. The server is
// another process. Run it with -benchtime 2x.
func BenchmarkPacedStreams(b *testing.B) {
	const variable = "TAPSEAL_TEST_RECORDING"
	var engine string
	var streams int
	if _, err := fmt.Sscan(os.Getenv(variable), &engine, &streams); err == nil {
		serveRecording(engine, streams)
		os.Exit(0)
	}
	for _, engine := range []string{LlamaCpp, VLLM} {
		for _, streams := range []int{engineBatch, 16 * engineBatch} {
			b.Run(fmt.Sprint(dialects[engine].owner, "/", streams), func(b *testing.B) {
				server := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=PacedStreams")
				server.Env = append(os.Environ(), fmt.Sprint(variable, "=", engine, " ", streams))
				in, _ := server.StdinPipe()
				out, _ := server.StdoutPipe()
				if err := server.Start(); err != nil {
					b.Fatal(err)
				}
				defer server.Wait()
				defer in.Close()
				url, _ := bufio.NewReader(out).ReadString('\n')
				timeStreams(b, engine, strings.TrimSpace(url), streams)
			})
		}
	}
}

func timeStreams(b *testing.B, engine, url string, streams int) {
	s, err := NewServer(url, Options{})
	if err != nil {
		b.Fatal(err)
	}
	m := declared(engine)
	m.Context = 2048
	pool := NewPool(b.Context(), PoolConfig{Servers: []*Server{s}, Model: m, Log: slog.New(slog.DiscardHandler)})
	began := processorTime()
	for b.Loop() {
		var answers sync.WaitGroup
		for i := range streams {
			x := exchange(true)
			x.MaxTokens, x.Prompt = 2*replayedTokens, link.UserPrompt(strings.Repeat(fmt.Sprint("Tell me about river ", i, ". "), 180))
			answers.Add(1)
			pool.Start(x, func(p *link.Piece) {
				if p.Finish != wire.Open {
					if p.Finish != wire.Length {
						b.Errorf("an answer ended as %v", p.Finish)
					}
					answers.Done()
				}
			})
			time.Sleep(time.Second / time.Duration(streams))
		}
		answers.Wait()
	}
	b.ReportMetric(1e6*(processorTime()-began).Seconds()/float64(b.N*streams*replayedTokens), "µs/token")
}

// BenchmarkReadingEvents is the part of that which needs no kernel.
func BenchmarkReadingEvents(b *testing.B) {
	for _, engine := range []string{LlamaCpp, VLLM} {
		b.Run(dialects[engine].owner, func(b *testing.B) {
			stream, x := bytes.Join(replayedEvents(engine), nil), exchange(true)
			x.MaxTokens = 2 * replayedTokens
			for b.Loop() {
				a := newAnswer(x, declared(engine), wire.Hash{1}, func(*link.Piece) bool { return true })
				if err := readStream(bytes.NewReader(stream), dialects[engine], a, func() {}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(1e6*b.Elapsed().Seconds()/float64(b.N*replayedTokens), "µs/token")
		})
	}
}
