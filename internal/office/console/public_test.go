package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// publicConsole returns a console that has a token, and whose rate limits never refill. It has no replicas to ask.
func publicConsole(t *testing.T) *console {
	c, now := newWorld(0).console(t, Options{Token: "0123456789abcdef"}), time.Now()
	c.public.now = func() time.Time { return now }
	return c
}

func fromStranger(address string) func(*http.Request) {
	return func(r *http.Request) {
		r.RemoteAddr = address
		r.Header.Set("Origin", "https://chat.example")
		r.Header.Set("Sec-Fetch-Site", "cross-site")
	}
}

func TestAPageOfAnyOriginMayUseThePublicRoutesAndNoOthers(t *testing.T) {
	c, stranger := publicConsole(t), fromStranger("192.0.2.1:9")
	for request, want := range map[string]int{
		"GET /receipt": 200, "GET /js/index.js": 200, "GET /accord.toml": 200, "GET /api/v1/accord": 200,
		"OPTIONS /api/v1/receipts": 204, "OPTIONS /api/v1/complaints": 204, "POST /api/v1/receipts": 400, "POST /api/v1/complaints": 400,
	} {
		method, path, _ := strings.Cut(request, " ")
		w := c.do(method, path, "", stranger)
		if w.Code != want || w.Header().Get("Access-Control-Allow-Origin") != "*" || w.Header().Get("Access-Control-Allow-Credentials") != "" {
			t.Errorf("%s: status %d, with %v", request, w.Code, w.Header())
		}
	}
	for _, path := range []string{"/api/v1/overview", "/api/v1/receipts", "/findings", "/js/../findings"} {
		if w := c.do("GET", path, "", stranger); w.Code == http.StatusOK || w.Header().Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s: status %d, with %v", path, w.Code, w.Header())
		}
	}
}

// lookupOf returns the body of a lookup of n releases, which no tap has signed.
func lookupOf(n int, prove bool) string {
	release := wire.Marshal(&wire.Release{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Signed: wire.Signed{Signer: "tap-0"}})
	body, _ := json.Marshal(map[string]any{"releases": slices.Repeat([][]byte{release}, n), "prove": prove})
	return string(body)
}

func TestALookupMustBeSmallAndSignedAndHoldOnlyReleases(t *testing.T) {
	for body, want := range map[string]string{
		lookupOf(maxLookups, false):                             "No tap of this accord signed",
		lookupOf(maxLookups+1, false):                           "from 1 to 256",
		lookupOf(maxProofs+1, true):                             "from 1 to 256",
		lookupOf(0, false):                                      "from 1 to 256",
		`{"releases":["c2VjcmV0"]}`:                             "Send only the release",
		`{"request":"secret",` + lookupOf(1, false)[1:]:         "from 1 to 256",
		strings.Repeat(" ", maxPublicBody) + lookupOf(1, false): "from 1 to 256",
	} {
		if w := publicConsole(t).do("POST", apiPrefix+"/receipts", body); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%.60s: status %d, and %s", body, w.Code, w.Body)
		}
	}
}

func TestOneCallerCannotUseUpThePublicRoutesAndManyCannotStopComplaints(t *testing.T) {
	c := publicConsole(t)
	// admitted sends large lookups, each from the next address, and returns how many were not refused for their rate.
	admitted := func(tries int, address func(int) string) (n int) {
		for i := range tries {
			if c.do("POST", apiPrefix+"/receipts", lookupOf(maxLookups, false), fromStranger(address(i))).Code != http.StatusTooManyRequests {
				n++
			}
		}
		return n
	}
	// unshared returns addresses that each have a bucket of their own.
	used := map[any]bool{c.public.bucket("[2001:db8::1]:9"): true}
	unshared := func(int) string {
		for i := 0; ; i++ {
			if address := fmt.Sprintf("10.0.%d.%d:9", i/256, i%256); !used[c.public.bucket(address)] {
				used[c.public.bucket(address)] = true
				return address
			}
		}
	}
	one := admitted(20, func(i int) string { return fmt.Sprintf("[2001:db8::%x]:%d", i+1, i+1) })
	many := admitted(20, unshared)
	if one != 2*callerRate/(maxLookups+requestCost) || one+many != 2*totalRate/maxLookups {
		t.Errorf("%d lookups were admitted from one network, and then %d from many", one, many)
	}
	for admitted := 0; c.do("GET", "/accord.toml", "", fromStranger(unshared(0))).Code == http.StatusOK; admitted++ {
		if admitted > maxLookups/accordCost {
			t.Fatal("downloads of the accord are not limited")
		}
	}
	if w := c.do("POST", apiPrefix+"/complaints", "{}", fromStranger(unshared(0))); w.Code != http.StatusBadRequest || !c.public.complaints.Allow() {
		t.Errorf("a complaint is not looked at: status %d", w.Code)
	}
}

func TestOnlyAFewLookupsAreAtTheReplicasAtOnce(t *testing.T) {
	limits := newPublicLimits()
	var done func()
	for range replicaCalls {
		done, _ = limits.takeTurn(t.Context())
	}
	gone, leave := context.WithCancel(t.Context())
	leave()
	if _, err := limits.takeTurn(gone); !errors.Is(err, errBusy) {
		t.Errorf("one more lookup got %v", err)
	}
	done()
	if _, err := limits.takeTurn(t.Context()); err != nil {
		t.Errorf("after one had finished, the next got %v", err)
	}
}
