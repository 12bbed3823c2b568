package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// ErrNotReady is wrapped by Ready for a node that is running but cannot work.
var ErrNotReady = errors.New("not ready")

// monitors is the client for the nodes' monitor ports. It ignores any proxy that the environment names.
var monitors = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Ready returns nil if the node with the given monitor URL is ready for work.
func Ready(ctx context.Context, monitor string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, monitor+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := monitors.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	return fmt.Errorf("%w: %s", ErrNotReady, strings.TrimSpace(string(why)))
}
