package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

const spare = 10

// elsewhere returns the stage as a client at another address sees it.
func (s *stage) elsewhere() *stage {
	other, transport := *s, s.client.Transport.(*http.Transport).Clone()
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext
	other.client = &http.Client{Transport: transport}
	return &other
}

// wantStatus sends a request with a key, and answers it if it is admitted.
func (s *stage) wantStatus(key string, status int) {
	s.Helper()
	for responses := s.post(unstreamed, "Authorization", key); ; {
		select {
		case call := <-s.calls:
			openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
		case <-time.After(30 * time.Second):
			s.Fatalf("%s got no response", key)
		case r := <-responses:
			if r == nil || r.StatusCode != status {
				s.Fatalf("%s got %v, want the status %d", key, r, status)
			}
			s.body(r)
			return
		}
	}
}

// Each of the flood's clients has an ordinary request under way, and a key of its own.
func TestAFloodOfClientsThatStayLeavesRoomForAnother(t *testing.T) {
	for name, o := range map[string]api.Options{"connections": {MaxConns: spare}, "calls": {MaxCalls: spare}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, o)
			var newest <-chan *http.Response
			for i := range spare {
				newest = s.post(unstreamed, "Authorization", fmt.Sprint(i))
				await(t, s.calls)
			}
			s.elsewhere().wantStatus("newcomer", http.StatusOK)
			if r := await(t, newest); r == nil || r.StatusCode != http.StatusTooManyRequests {
				t.Errorf("the flood's newest call got %v", r)
			}
			if why := await(t, s.cancels); why != wire.Uncommitted || len(s.cancels) > 0 {
				t.Errorf("a call was cancelled as %v, and %d more", why, len(s.cancels))
			}
		})
	}
}

func TestBehindAProxyTheKeyThatHoldsMostLosesAPlaceAndGetsItsReceipt(t *testing.T) {
	overEachProtocol(t, api.Options{MaxCalls: spare}, func(s *stage) {
		var newest *http.Response
		for range spare {
			response := s.post(streamed, "Authorization", "flood")
			call := await(s.T, s.calls)
			openaitest.To(call).Receipts = openaitest.SoFar("so-far")
			openaitest.To(call).Release(&link.Piece{Text: []byte("text")}, nil)
			newest = await(s.T, response)
		}
		s.wantStatus("flood", http.StatusTooManyRequests)
		if len(s.cancels) > 0 {
			s.Error("a client took a place from itself")
		}
		s.wantStatus("newcomer", http.StatusOK)
		body, _ := io.ReadAll(newest.Body)
		if _, rest, _ := strings.Cut(string(body), "so-far"); !strings.Contains(rest, `"error"`) {
			s.Errorf("the stream that lost its place got %q", body)
		}
	})
}

func TestAFloodOfMadeUpKeysEndsNoOrdinaryClientsCall(t *testing.T) {
	s := newStage(t, api.Options{MaxCalls: 3 * spare})
	for i := range 3 * spare {
		s.post(unstreamed, "Authorization", fmt.Sprint(i%spare))
		await(t, s.calls)
	}
	s.wantStatus("made up", http.StatusTooManyRequests)
}

func TestAnIdleConnectionLosesItsPlaceBeforeABusyOne(t *testing.T) {
	s := newStage(t, api.Options{MaxConns: spare})
	_, idle := s.dial(listModels)
	s.body(s.read(idle))
	for range spare - 1 {
		s.post(unstreamed)
		await(t, s.calls)
	}
	s.elsewhere().wantStatus("newcomer", http.StatusOK)
	if _, err := idle.ReadByte(); err != io.EOF || len(s.cancels) > 0 {
		t.Errorf("the idle connection got %v, and %d calls were cancelled", err, len(s.cancels))
	}
}

func TestUploadsThatStallLeaveRoomForAnother(t *testing.T) {
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{MaxCalls: spare, Metrics: registry})
	for range spare {
		s.dial("POST " + path + " HTTP/1.1\r\nHost: tap\r\nContent-Length: 1000\r\n\r\n")
	}
	awaitMetric(t, registry, "tapseal_http_calls", spare)
	s.wantStatus("newcomer", http.StatusOK)
	awaitMetric(t, registry, "tapseal_http_calls", spare-1)
}
