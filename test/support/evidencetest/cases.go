package evidencetest

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// ExplainedCase returns a question about some items, the reply, one checker's opinion, and a closure that accepts the
// reply, in that order.
func (p *Parties) ExplainedCase(items ...evidence.CaseItem) []wire.Fact {
	slices.SortFunc(items, evidence.CaseItem.Compare)
	remark := evidence.Remark{Time: time.UnixMilli(1e12).UTC(), Author: "Ada", Text: "Why?"}
	question := &evidence.Question{Epoch: items[len(items)-1].Number, Items: items, Due: remark.Time, Remark: remark}
	p.Sign(question, "office-0")
	reply := &evidence.Reply{Case: question.CaseID(), Number: 1, Cause: 1, Day: evidence.DayOf(remark.Time)}
	p.Sign(reply, evidence.Operator)
	opinion := &evidence.Opinion{Case: reply.Case, Reply: evidence.HashOf(reply), Supports: true}
	p.Sign(opinion, "checker-0")
	closure := &evidence.Closure{Case: reply.Case, Reply: opinion.Reply, Explained: true, Remark: remark}
	p.Sign(closure, "office-0")
	return []wire.Fact{question, reply, opinion, closure}
}
