package evidence

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A probe is a request that a checker sends to a link as an ordinary client, to test whether the link's
// traffic really passes through its tap. If it does, the answer comes with a receipt. Model output
// without a receipt is a bypass, and a probe that gets no model output at all is called dark.

// A ProbeOutcome says how a checker's request to a link failed to get an answer with a valid receipt. A
// probe that does get one has no outcome of its own, and is only counted in a [ProbeReport].
type ProbeOutcome uint8

const (
	ProbeDark     ProbeOutcome = iota // no model output: no connection, no answer, or an error
	ProbeBypass                       // model output without a valid receipt from any of the accord's taps
	ProbeUnproven                     // like ProbeBypass, but over plain HTTP, or under a certificate that no tap is known to serve
	ProbeOdd                          // a response that no tap writes and that may hold output, such as a redirect or a stream with no end
)

func (o ProbeOutcome) String() string { return [...]string{"dark", "bypass", "unproven", "odd"}[o] }

// A Probe is a checker's signed report of one request that it sent to a link as an ordinary client, and
// that got no valid receipt.
type Probe struct {
	Lane     wire.LaneID // the link's tap and its latest lane at the time; the number is 0 if it had none
	Outcome  ProbeOutcome
	Nonce    wire.Hash // random, so that each dark probe counts once
	Request  wire.Hash // of the body sent
	Response wire.Hash // of the body received, if any
	wire.Signed
}

func (*Probe) Kind() string { return "probe" }

// Key returns the probe's key. For each lane and checker, replicas keep one probe with each outcome, as
// evidence. Dark probes are only counted.
func (p *Probe) Key() string {
	return fmt.Sprintf("%s/%s/%010d/%s", p.Outcome, p.Lane.Tap, p.Lane.Number, p.Signer)
}

func (p *Probe) Body(c *canon.Coder) {
	p.Lane.Code(c)
	canon.Enum(c, &p.Outcome, ProbeOdd)
	p.Nonce.Code(c)
	p.Request.Code(c)
	p.Response.Code(c)
}

// Verify checks that a checker signed the probe, and that it names a present or former tap.
func (p *Probe) Verify(a *wire.Accord) error {
	for terms := a; terms != nil; terms = terms.Previous() {
		if n, ok := terms.Own().Node(p.Lane.Tap); ok && n.Role == wire.Tap {
			return a.CheckSigned(p)
		}
	}
	return errors.New("the probe names no tap of the accord")
}

// checkBypass verifies that two different checkers each signed a probe of the lane's tap with the given
// outcome. One of them must name the lane, or a liar could fill the keys of later findings with old probes.
func checkBypass(a *wire.Accord, lane wire.LaneID, probes []Probe, outcome ProbeOutcome) error {
	if len(probes) != 2 || probes[0].Signer == probes[1].Signer {
		return errors.New("a bypass needs the probes of two checkers")
	}
	for _, p := range probes {
		if p.Lane.Tap != lane.Tap || p.Outcome != outcome {
			return fmt.Errorf("%s saw no bypass of %s", p.Signer, lane.Tap)
		}
		if err := p.Verify(a); err != nil {
			return err
		}
	}
	if probes[0].Lane != lane && probes[1].Lane != lane {
		return fmt.Errorf("neither probe names lane %s", lane)
	}
	return nil
}
