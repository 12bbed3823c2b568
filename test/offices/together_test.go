//go:build linux

package offices

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/bubble"
)

func start(t *testing.T, flags ...string) *bubble.Cluster {
	return bubble.Start(t, append([]string{
		"--offices=2", "--taps=1", "--gateways=1", "--vaults=3", "--epoch=2s", "--samples=4", "--policy=probe=1000h",
	}, flags...)...)
}

// atOnce runs a step as each office, side by side.
func atOnce(t *testing.T, c *bubble.Cluster, step func(*ledger.Client) error) {
	var clients []*ledger.Client
	for _, name := range c.Names("office") {
		clients = append(clients, ledger.New(c.As(name)))
	}
	var steps sync.WaitGroup
	for _, client := range clients {
		steps.Go(func() {
			if err := step(client); err != nil {
				t.Errorf("%s: %v", client.Self.Name, err)
			}
		})
	}
	steps.Wait()
}

// proposal returns the first amendment, as the operator signs it.
func proposal(a *wire.Accord, operator ed25519.PrivateKey, change bubble.Change) wire.Amendment {
	m := wire.Amendment{Number: 1, From: 8, Terms: *a.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	change(&m.Terms)
	m.Agree(a, operator)
	return m
}

func TestTwoOfficesThatEnactOneProposalMakeOneAmendment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		agreed := proposal(c.Accord(), c.Secrets(accord.OperatorName).SigningKey(), c.SetPolicy("samples=6"))
		atOnce(t, c, func(client *ledger.Client) error {
			m := agreed
			client.Self.Sign(&m)
			err := client.Amend(t.Context(), &m)
			_, mergeErr := c.Accord().Merge([]wire.Amendment{m})
			m.Signature[0]++
			if _, err := c.Accord().Merge([]wire.Amendment{m}); err == nil {
				t.Error("a copy with a false signature passes")
			}
			return errors.Join(err, mergeErr)
		})
		c.WaitSealed(8)
		c.Chat(4)
		c.WantClean()
		if n := c.Accord().AmendmentCount(); n != 1 {
			t.Errorf("there are %d amendments", n)
		}
	})
}

func TestTwoOfficesThatOrderOneReserveOpenItOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--policy=hold=3")
		stop := c.StartLoad(bubble.Load{Rate: 5})
		c.WaitSealed(4)
		atOnce(t, c, func(client *ledger.Client) error {
			_, err := followup.NewDesk(client).Open(t.Context(), "tap-0", 3)
			return err
		})
		c.WaitSealed(7)
		stop()
		c.WantClean()
		orders := 0
		for epoch := uint64(5); epoch <= 7; epoch++ {
			orders += len(c.Bundle(epoch).Published.Seal.Orders)
		}
		if orders != 1 {
			t.Errorf("the seals have %d orders", orders)
		}
	})
}

// Otherwise the office's party alone could vouch for old copies of the replicas' disks.
func TestTwoOfficesAreOneWordAfterAColdStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		c.WaitSealed(3)
		c.Kill("checker", "replica")
		c.Restart("replica")
		time.Sleep(15 * time.Second)
		if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), "checker") {
			t.Fatalf("with no checker, a replica says %v", err)
		}
		c.Restart("checker-0")
		bubble.Eventually(t, "the replicas to answer", func() bool {
			_, err := c.Ledger().Status(t.Context())
			return err == nil
		})
		if sealed := c.Progress().Sealed; bubble.Within(5*time.Second, func() bool { return c.Progress().Sealed > sealed }) {
			t.Error("an epoch is sealed, although only the offices have kept running")
		}
		c.Restart("checker-1", "checker-2")
		c.WaitSealed(5)
	})
}

func TestAnOfficeAdoptsNoHintThatTheReplicasDoNotHold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		refused := proposal(c.Accord(), c.Secrets(accord.OperatorName).SigningKey(), c.Move("replica-0"))
		unsigned := refused
		c.As("office-0").Sign(&refused)
		c.Partition([]string{"office-1"}, []string{"replica"})
		time.Sleep(10 * time.Second)
		for want, lists := range map[int][][]wire.Amendment{200: {{refused}}, 400: {{unsigned}, {refused, refused}}} {
			for _, list := range lists {
				time.Sleep(time.Second)
				var body strings.Builder
				rpc.WriteAmendments(&body, list)
				url := fmt.Sprint(c.Node("office-1").Public, "/api/v1/amendments?count=", len(list))
				response, err := c.HTTP.Post(url, "", strings.NewReader(body.String()))
				if err != nil {
					t.Fatal(err)
				}
				response.Body.Close()
				if held := c.Self("office-1").Accord().AmendmentCount(); response.StatusCode != want || held != 0 {
					t.Errorf("got %s, want %s; the office has %d amendments", response.Status, http.StatusText(want), held)
				}
			}
		}
	})
}
