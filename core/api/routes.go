package api

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file answers the requests that ask no model.

// lookUp returns the JSON, or the error, for such a request.
func (s *server) lookUp(method, path string) ([]byte, *openai.Error) {
	under := func(root string) bool { return strings.HasPrefix(path+"/", root+"/") }
	name, oneModel := strings.CutPrefix(path, "/v1/models/")
	isHealth := path == "/health" || path == haproxyPath
	switch {
	case openai.DialectAt(path, "") != nil:
		return nil, wrongMethod("POST")
	case under(openai.ResponsesPath), under("/v1/conversations"), under("/v1/chat/completions"):
		return nil, errNotStored
	case under("/v1/batches"), under("/v1/messages/batches"), under("/v1/files"), under("/v1/uploads"):
		return nil, errNoBatches
	case !under("/v1/models") && !isHealth:
		return nil, errNotFound
	case method != http.MethodGet && method != http.MethodHead:
		return nil, wrongMethod("GET, HEAD")
	case isHealth:
		return s.health(path == haproxyPath)
	case !oneModel:
		return s.appendModels(nil, s.backend.Models()), nil
	}
	if m := s.model(name); m != nil {
		return s.appendModel(nil, m), nil
	}
	return nil, openai.ErrUnknownModel
}

// haproxyPath is /health for HAProxy, which must cut the connections to a server that has frozen, and not to one that is
// finishing its answers. It takes 503 for silence, and only 404 for "send me no more".
const haproxyPath = "/health/haproxy"

var errNotAccepting = &openai.Error{Status: http.StatusNotFound, Code: errNotFound.Code, Message: "This server takes no new clients now."}

// health fails while the server is draining, or its backend would refuse every request.
func (s *server) health(forHAProxy bool) ([]byte, *openai.Error) {
	failure := openai.ErrUnavailable
	s.lastHealth.Store(new(time.Now()))
	if forHAProxy {
		failure = errNotAccepting
		s.lastHAProxy.Store(new(time.Now()))
	}
	if s.draining.Load() || !s.serves() {
		return nil, failure
	}
	return []byte(`{"status":"ok"}`), nil
}

// appendModels appends one list that has the members of both OpenAI's and Anthropic's. No name needs escaping.
func (s *server) appendModels(b []byte, models []*wire.Model) []byte {
	b = append(b, `{"object":"list","data":[`...)
	for i, m := range models {
		if i > 0 {
			b = append(b, ',')
		}
		b = s.appendModel(b, m)
	}
	b = append(b, `],"has_more":false`...)
	if len(models) > 0 {
		b = fmt.Appendf(b, `,"first_id":"%s","last_id":"%s"`, models[0].Name, models[len(models)-1].Name)
	}
	return append(b, '}')
}

// appendModel also gives the context under vLLM's name, from which agents learn when to shorten a conversation.
func (s *server) appendModel(b []byte, m *wire.Model) []byte {
	return fmt.Appendf(b, `{"id":"%s","object":"model","created":0,"owned_by":"operator","type":"model",`+
		`"display_name":"%[1]s","created_at":"1970-01-01T00:00:00Z","lifecycle":"active",`+
		`"max_model_len":%d,"max_input_tokens":%[2]d,"max_tokens":%d}`,
		m.Name, m.Context, min(m.Context, uint32(s.MaxTokens)))
}
