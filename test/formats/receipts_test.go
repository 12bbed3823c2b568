package formats

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// A receipt knows no API. So the example's responses are in a form of their own, which no change to an API alters.

// encoded returns what the response to an exchange has for some text.
func encoded(x *link.Exchange, text []byte) string {
	if x.Stream {
		return fmt.Sprintf("data: {\"text\":\"%x\"}\n\n", text)
	}
	return fmt.Sprintf(`{"text":"%x"}`, text)
}

const exampleFailure = "data: {\"error\":{\"code\":\"unavailable\"}}\n\n"

// closing returns what follows the last receipt of an exchange.
func closing(o *link.Opening) string {
	switch {
	case !o.Exchange.Stream:
		return ""
	case o.Answer.Finish.Complete():
		return "data: [DONE]\n\n"
	}
	return exampleFailure
}

// unreleased returns the receipt for a response to an exchange, without its release or its path, and its leaf.
func unreleased(a *wire.Accord, o *link.Opening, response string, blind wire.Hash) (wire.Receipt, wire.Hash) {
	request := []byte(exampleExchanges[o.Exchange.Number-1].body)
	sent := link.NewSent(request)
	sent.Add([]byte(response))
	r := wire.Receipt{
		Preamble: wire.Preamble{Salt: o.Exchange.TextSalt, Endpoint: openaiclient.PathOf(request)},
		Coverage: wire.Coverage{Blind: blind, Finish: o.Answer.Finish, Usage: o.Answer.Usage, Length: sent.Length},
	}
	if o.Exchange.Stream {
		r.Failures = []wire.Failure{wire.FailureOf([]byte(exampleFailure))}
	}
	if r.Finish != wire.Open {
		r.Closing = sha256.Sum256([]byte(closing(o)))
	}
	return r, sent.Leaf(new(r.Digest(a)), &r.Coverage)
}

// respond adds a frame's pieces to their responses, makes their receipts, and returns the nonce of the frame's record.
func (e *epoch) respond(f *link.Frame, index uint64) wire.Nonce {
	leaves := make([]wire.Hash, len(f.Pieces))
	for i, p := range f.Pieces {
		n := p.Exchange - 1
		o := link.Opening{Exchange: e.served[n].Exchange, Answer: p}
		e.responses[n] += encoded(&o.Exchange, p.Text)
		e.receipts[n], leaves[i] = unreleased(e.accord, &o, e.responses[n], fixed(fmt.Sprint("frame ", f.Number)))
	}
	tree := wire.NewTree(leaves)
	release := wire.Release{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Index: index, Pieces: uint32(len(leaves)),
		Root: tree.Root()}
	e.sign(&release, "tap-0")
	for i, p := range f.Pieces {
		r := &e.receipts[p.Exchange-1]
		r.Release, r.Leaf, r.Path = release, uint32(i), tree.AppendPath(nil, i)
	}
	return release.Nonce()
}

// checkReceipt checks a receipt against one of the example's exchanges.
func (e *epoch) checkReceipt(exchange int, receipt string) error {
	request, response := exampleExchanges[exchange].body, e.responses[exchange]
	_, err := bodies.NewVerifier(e.accord).CheckBodies([]byte(request), []byte(response), receipt)
	return err
}

// FuzzAResponseAgainstItsReceipt holds that only the true response passes, with or without the tap's comments and
// its end.
func FuzzAResponseAgainstItsReceipt(f *testing.F) {
	const exchange = 2
	e := workedExample()
	receipt, want, end := string(e.receipts[exchange].Append(nil)), e.responses[exchange], closing(&e.served[exchange])
	comment := openai.ReceiptComment + receipt + "\n\n"
	request := []byte(exampleExchanges[exchange].body)
	anyReceipt := regexp.MustCompile("^" + openai.ReceiptComment + `ts2\.[\w-]+\n\n$`)
	f.Add(openai.KeepAlive + want + comment + end)
	f.Fuzz(func(t *testing.T, response string) {
		bare := strings.NewReplacer(openai.KeepAlive, "", comment, "").Replace(response)
		_, err := bodies.NewVerifier(e.accord).CheckBodies(request, []byte(response), receipt)
		if err == nil && bare != want && bare != want+end {
			t.Fatalf("the receipt verifies with %q", response)
		}
		// Covers does not care who signed, so a receipt's comment may differ. Nothing else may.
		bare = ""
		for event := range strings.SplitAfterSeq(response, "\n\n") {
			if event != openai.KeepAlive && !anyReceipt.MatchString(event) {
				bare += event
			}
		}
		if bodies.Covers(e.accord, request, []byte(response), receipt) && bare != want && bare != want+end {
			t.Fatalf("the receipt covers %q", response)
		}
	})
}
