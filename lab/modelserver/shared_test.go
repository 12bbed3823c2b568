package modelserver

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/engine/streams"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestASharedConnectionCarriesAnswersRefusalsAndCancels(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		s, address := serve(t, Options{Pace: 50})
		conn, err := sim.NetworkOf(t).Add("gateway", "").NewProcess().Dial(t.Context(), address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n%s: %s\r\n\r\n", streams.Path, streams.From, conn.LocalAddr())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatal(response, err)
		}
		open := func(id uint32, run string, tokens int) {
			request := fmt.Appendf(nil, "%s\n%s:%s\n\n"+`{"stream":true,"ignore_eos":true,"max_tokens":%d,%s`, chatPath, runHeader, run, tokens, hello)
			conn.Write(appendChunk(nil, streams.Append(nil, streams.Open, id, request)))
		}
		open(1, s.run, 10)
		open(2, "another", 10)
		open(3, s.run, 10_000)

		var splitter streams.Splitter
		got := map[uint32]string{}
		for buffer := make([]byte, 4096); !strings.HasSuffix(got[1], "E:"); {
			n, errRead := response.Body.Read(buffer)
			frames, errSplit := splitter.Split(nil, buffer[:n])
			if errRead != nil || errSplit != nil {
				t.Fatal(errRead, errSplit)
			}
			for _, f := range frames {
				got[f.Stream] += fmt.Sprintf("%c:%s", f.Kind, f.Data)
			}
		}
		if !strings.HasPrefix(got[1], "H:200\n") || strings.Count(got[1], "data: [") != 9+1 || !strings.Contains(got[1], `"completion_tokens":10`) {
			t.Errorf("the answer, of which all tokens but the last should be compact, is %q", got[1])
		}
		if !strings.HasPrefix(got[2], "H:412\n") || !strings.HasSuffix(got[2], "E:") {
			t.Errorf("a request for another run got %q", got[2])
		}
		for _, want := range []int{1, 0} {
			time.Sleep(time.Second)
			if running, _ := s.batch.count(); running != want {
				t.Errorf("%d streams are running, and not %d", running, want)
			}
			conn.Write(appendChunk(nil, streams.Append(nil, streams.Cancel, 3)))
		}
	})
}
