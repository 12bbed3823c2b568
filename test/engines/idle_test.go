package engines

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestThePluginDoesIdleWorkBetweenItsSteps(t *testing.T) {
	longtest.Only(t)
	const tick, tokens, mostTasks = 100 * time.Millisecond, 20, 512
	t.Setenv("TAPSEAL_IDLE_TICK_MS", "100")
	server := enginetest.Start(t, enginetest.Config{VLLM: true, Context: contextSize, Threads: 2})
	worker := idle.Remote{URL: server.URL, Client: &http.Client{Timeout: 2 * time.Minute}}
	for _, body := range []string{"{", "\xff", `{"rows":1,"width":8192,"steps":1}`, strings.Repeat(" ", 2000)} {
		response, err := http.Post(server.URL+"/idle", "application/json", strings.NewReader(body))
		if err != nil || response.StatusCode/100 != 4 {
			t.Fatalf("%.40q: got %v, %v", body, response, err)
		}
		response.Body.Close()
	}

	// These would take hours. A chat must get past them, at the tick's pace, and so must tasks once they are dropped.
	ctx, drop := context.WithCancel(t.Context())
	ended := make(chan error, mostTasks+1)
	for range cap(ended) {
		go func() {
			_, err := worker.Work(ctx, idle.Task{IdleShape: wire.IdleShape{Rows: 4096, Width: 4096, Steps: 32768}})
			ended <- err
		}()
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "429") {
		t.Fatalf("one task too many got %v", err)
	}
	harness.Eventually(t, "a chat to keep to the tick", func() bool {
		began := time.Now()
		answer := harness.Post(server.URL, `{"messages":[{"role":"user","content":"Hi"}],"max_tokens":20,"ignore_eos":true}`)
		if answer.Status != http.StatusOK {
			t.Fatalf("status %d, %s", answer.Status, answer.Response)
		}
		return time.Since(began) >= (tokens-1)*tick
	})
	drop()
	harness.Eventually(t, "the dropped tasks to leave", func() bool { return idle.Check(t.Context(), worker) == nil })

	err := idle.CheckWithBands(t.Context(), worker)
	if err != nil {
		t.Fatal(err)
	}
	for _, shape := range []wire.IdleShape{
		{Rows: 290, Width: 1024, Steps: 3}, {Rows: 640, Width: 1088, Steps: 2, Bands: 128}, // in several slices
	} {
		want, _ := idle.CPU{}.Work(t.Context(), idle.Task{IdleShape: shape})
		if got, err := worker.Work(t.Context(), idle.Task{IdleShape: shape}); !bytes.Equal(got, want) {
			t.Errorf("%+v: got %x, %v", shape, got, err)
		}
	}
}
