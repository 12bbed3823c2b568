package soak

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

// Send posts the case to the tap at a URL. It reads the answer to its end, or hangs
// up where the case says so. It reports whether there was an answer, and returns an error for any ending that the
// case does not explain.
func (c *Case) Send(ctx context.Context, client *http.Client, url string) (answered bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/chat/completions", bytes.NewReader(c.Body()))
	if err != nil {
		return false, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !c.Stream {
		body, err := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusOK || c.explains(body) {
			return response.StatusCode == http.StatusOK, err
		}
		return false, fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 1<<20)
	for events := 0; lines.Scan(); {
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: "))
		if !ok {
			continue
		}
		events++
		switch failed := bytes.HasPrefix(data, []byte(`{"error"`)); {
		case failed && !c.explains(data):
			return true, fmt.Errorf("the stream was cut: %s", data)
		case failed, events == c.CutAfter, string(data) == "[DONE]":
			return true, nil
		}
	}
	return true, fmt.Errorf("the stream broke off: %v", lines.Err())
}

// explains reports whether the request itself can be the cause of a tap's error.
func (c *Case) explains(message []byte) bool {
	return bytes.Contains(message, []byte(`"rejected_by_engine"`)) || c.MayNotFit && bytes.Contains(message, []byte(`"context_length_exceeded"`))
}
