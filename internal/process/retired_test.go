package process_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestARetiredNodeThatMustNotExitIsReadyUntilItsAccordChanges(t *testing.T) {
	c, dir := nodetest.New(t, nil), t.TempDir()
	var f process.Flags
	f.Accord, f.Key, f.Data = filepath.Join(dir, "accord.toml"), filepath.Join(dir, "key"), filepath.Join(dir, "data")
	ports, err := cluster.FreePorts(1)
	if err := errors.Join(err, config.UpdateAccord(f.Accord, c.Accord), accord.CreateFile(f.Key, c.Secrets["gateway-0"], 0o600), os.Mkdir(f.Data, 0o700)); err != nil {
		t.Fatal(err)
	}
	retire := func(context.Context, *node.Self) error { return node.ErrRetired }
	if err := f.Run(t.Context(), retire); !errors.Is(err, node.ErrRetired) {
		t.Fatalf("without the flag: %v", err)
	}

	f.IdleIfRetired, f.Monitor = true, fmt.Sprint("127.0.0.1:", ports[0])
	ended := make(chan error, 1)
	go func() { ended <- f.Run(t.Context(), retire) }()
	nodetest.Eventually(t, "the node to be ready", func() bool {
		if len(ended) > 0 {
			t.Fatalf("it has exited: %v", <-ended)
		}
		response, err := http.Get("http://" + f.Monitor + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		return response.StatusCode == http.StatusOK && strings.Contains(string(page), "retired")
	})
	if err := config.UpdateAccord(f.Accord, c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })); err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "the node to exit", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, node.ErrRetired) {
		t.Errorf("it exits with %v", err)
	}
}
