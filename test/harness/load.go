package harness

import (
	"context"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/lab/load"
)

// Load runs "tapseal load" to its end. A wrong answer fails the test.
func (c *Cluster) Load(flags ...string) *load.Result {
	c.t.Helper()
	return c.loadResult(c.Run(append([]string{"load", "--json", "--quiet"}, flags...)...))
}

// StartLoad runs "tapseal load" until stop is called. The result leaves out
// requests that were under way then.
func (c *Cluster) StartLoad(flags ...string) (stop func() *load.Result) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	var result Result
	var running sync.WaitGroup
	running.Go(func() {
		result = run(ctx, c.t, Binary(c.t), append([]string{"load", "--json", "--quiet", "--duration=30m", "--dir", c.Dir}, flags...))
	})
	c.t.Cleanup(running.Wait)
	return func() *load.Result {
		c.t.Helper()
		interrupt()
		running.Wait()
		return c.loadResult(result)
	}
}

func (c *Cluster) loadResult(ran Result) *load.Result {
	c.t.Helper()
	if ran.Exit != 0 && !strings.Contains(ran.Stderr, "nothing was answered") { // the caller judges that, by the counts
		c.t.Fatalf("tapseal load: exit status %d\n%s", ran.Exit, ran.Stderr)
	}
	result, err := load.Merged(strings.NewReader(ran.Stdout))
	c.check(err)
	return result
}
