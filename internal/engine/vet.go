package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/inference"
)

// This file has the check that a server must pass before a gateway or a replayer begins to use it. A server that is not set
// up as in the recipe can give every known answer while it is idle, and still differ once clients keep it busy.

// doubtedRounds is how often a server must give all the known answers at once, if it has ever been right about some and wrong
// about others. One round could pass by luck, and a server that fails is soon tried again.
const doubtedRounds = 32

// Vet implements [inference.Vetter].
func (r replayer) Vet(ctx context.Context) error {
	if len(r.model.KnownAnswers) == 0 {
		return nil
	}
	if err := inference.CheckKnownAnswer(ctx, r, r.model, 0); err != nil { // That is all that other weights need be asked.
		return err
	}
	if err := r.checkGrammarLibrary(ctx); err != nil {
		return err
	}
	rounds := 1
	if _, doubted := r.doubted.Load(r.digest); doubted {
		rounds = doubtedRounds
	}
	for range rounds {
		err := r.checkTogether(ctx)
		if errors.Is(err, inference.ErrWrongAnswer) {
			r.doubted.Store(r.digest, true)
			return fmt.Errorf("%w; it was right about another, so it may not be batch-invariant: see docs/engines.md", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkTogether asks for all the known answers at once, so that they share batches.
func (r replayer) checkTogether(ctx context.Context) error {
	errs := make([]error, len(r.model.KnownAnswers))
	var asking sync.WaitGroup
	for i := range errs {
		asking.Go(func() { errs[i] = inference.CheckKnownAnswer(ctx, r, r.model, i) })
	}
	asking.Wait()
	for _, err := range errs {
		if errors.Is(err, inference.ErrWrongAnswer) {
			return err
		}
	}
	for i, err := range errs {
		if err == nil {
			continue
		}
		// The server, or a proxy in front of it, may have no room for so many.
		if err := inference.CheckKnownAnswer(ctx, r, r.model, i); err != nil {
			return err
		}
	}
	return nil
}

var errAnyGrammarLibrary = fmt.Errorf(`%w: it chooses its grammar library by the first schema that it gets, so a client can make it differ from other servers; `+
	`restart it with --structured-outputs-config '{"backend":"xgrammar"}'`, inference.ErrWrongAnswer)

// checkGrammarLibrary returns an error if the server is a vLLM that was not told which grammar library to use. It asks for
// a library that does not exist. vLLM refuses that before its model sees the request, and names its own setting.
func (r replayer) checkGrammarLibrary(ctx context.Context) error {
	if !dialects[r.model.Engine].choosesGrammarLibrary {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	st, err := r.status(ctx, r.model.Name)
	if err != nil {
		return err
	}
	body, _ := jsontext.AppendQuote([]byte(`{"model":`), st.modelID) // it came from JSON, so it is UTF-8
	body = append(body, `,"max_tokens":1,"structured_outputs":{"choice":["a"],"_backend":"none-such"},"messages":[{"role":"user","content":"Which library?"}]}`...)
	response, err := r.send(ctx, http.MethodPost, "/v1/chat/completions", r.ownHeader(), body)
	if err != nil {
		return withoutResponse(err)
	}
	defer response.Body.Close()
	message, err := io.ReadAll(io.LimitReader(response.Body, maxMessage))
	switch status := response.StatusCode; {
	case err != nil:
		return withoutResponse(err)
	case bytes.Contains(message, []byte("initialised with 'auto'")):
		return errAnyGrammarLibrary
	case status == http.StatusTooManyRequests || status > http.StatusInternalServerError: // The question may not have reached it.
		return dialects[r.model.Engine].classify(status, response.Header.Get("Retry-After"), message)
	}
	return nil
}
