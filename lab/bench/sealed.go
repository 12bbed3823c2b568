package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// historyPrefix begins the name of each file in which a generator has kept its exchanges: see [Plan.History].
func (c *Cluster) historyPrefix() string { return filepath.Join(string(c.Dir), "history-") }

// CheckSealed looks up every receipt that the generators have kept, and then deletes them. It returns how many there
// were, or an error unless each is sealed. Call it after [Cluster.Audit].
func (c *Cluster) CheckSealed(ctx context.Context) (sealed int64, _ error) {
	files, err := os.ReadDir(string(c.Dir))
	if err != nil {
		return 0, err
	}
	for _, file := range files {
		path := filepath.Join(string(c.Dir), file.Name())
		if !strings.HasPrefix(path, c.historyPrefix()) {
			continue
		}
		var stderr bytes.Buffer
		verify := exec.CommandContext(ctx, c.binary, "receipt", "verify", "--json", "--dir", string(c.Dir), path)
		verify.Stderr = &stderr
		out, errVerify := verify.Output()
		for line := range bytes.Lines(out) {
			var receipt struct{ Status string }
			if err := json.Unmarshal(line, &receipt); err != nil || receipt.Status != "sealed" {
				return 0, fmt.Errorf("%w: a receipt is not sealed: %s", ErrUnsound, line)
			}
			sealed++
		}
		if errVerify != nil {
			return 0, fmt.Errorf("tapseal receipt verify: %w: %s", errVerify, &stderr)
		}
		if err := os.Remove(path); err != nil {
			return 0, err
		}
	}
	return sealed, nil
}
