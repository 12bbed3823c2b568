package api

import (
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

var errParser = &openai.Error{
	Status: 500, Code: openai.ErrUnavailable.Code, Header: [2]string{"X-Should-Retry", "false"},
	Message: "A bug in this server kept it from reading the request. Please report that, with the request if you can.",
}

// parse reads a request, and checks it against its model. The caller must discard it.
//
// A panic fails only this request, which would otherwise end each tap that it is tried on. That is safe because a parser
// changes nothing that is shared. The panic's value is dropped, since it may quote the request.
func (s *server) parse(d openai.Dialect, body []byte) (q *openai.Request, m *wire.Model, e *openai.Error) {
	defer func() {
		if recover() != nil {
			s.panics.Add(1)
			e = errParser
		} else if e != nil && q != nil {
			q.Discard()
		}
	}()
	q, err := openai.ParseUnder(s.FieldRules(), d, body, s.MaxTokens)
	if err != nil {
		return nil, nil, clientError(err)
	}
	m = s.model(q.Model)
	if m == nil {
		return q, nil, openai.ErrUnknownModel
	}
	if blind := q.Blind(d, m); blind != nil {
		if q, err = openai.ParseUnder(s.FieldRules(), blind, body, s.MaxTokens); err != nil {
			return nil, nil, clientError(err)
		}
	}
	return q, m, q.CheckFeatures(m)
}
