package evidence

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the four signed statements of a case: the office's [Question], the operator's [Reply], each checker's
// [Opinion] of that, and the office's [Closure]. None changes a verdict. cases.go puts them together.
// With a fifth, the [Filing], offices that act at the same moment keep out of each other's way.
//
// Each names the one before it by its hash, and is never changed. So they need no order, and the union of all copies,
// from any number of offices, is the whole truth.

// Limits on the statements of cases.
const (
	MaxText           = 1000   // characters that an inspector writes at once
	MaxAuthor         = 100    // characters in an inspector's name
	MaxCaseItems      = 500    // in one question
	MaxCaseChallenges = 10_000 // likewise
	MaxCaseFacts      = 50_000 // under one accord

	// ExplanationSize is the length of every encrypted explanation, so that it says nothing about the text.
	ExplanationSize = 8<<10 + 48
)

// Operator is the signer of a [Reply], and the subject of the findings that come from verdicts.
const Operator = "operator"

// A CaseID names a case by its question.
type CaseID struct {
	Epoch uint64    // the question's; no key that was retired before it can sign anything in the case
	Hash  wire.Hash // of the signed question, and so different under every accord
}

// String returns the short name by which people know the case.
func (id CaseID) String() string { return fmt.Sprintf("%d-%x", id.Epoch, id.Hash[:4]) }

func (id *CaseID) code(c *canon.Coder) {
	c.U64(&id.Epoch)
	id.Hash.Code(c)
}

// A CaseFact is any statement of a case.
type CaseFact interface {
	wire.Fact
	CaseID() CaseID
}

// HashOf returns the hash by which later statements of a case name one.
func HashOf(f CaseFact) wire.Hash { return sha256.Sum256(wire.Marshal(f)) }

func caseKey(f CaseFact) string { return "case/" + HashOf(f).String() }

// A CaseItem is one finding that a case is about.
type CaseItem struct {
	Cause   string // a [Cause]'s name, "mismatch", "reveal-missed", "not-replayable" or "unexplained-compute"
	Subject string
	Number  uint64 // as in [Topic]: for the last four causes, the epoch

	// Challenges are the indexes, in rising order, that the case covers of a finding that comes from verdicts. Any other
	// challenge of that epoch is outside the case, whenever it fails.
	Challenges []uint32
}

// Finding returns the finding's ID, as the console has it.
func (i CaseItem) Finding() string { return fmt.Sprintf("%s/%s/%d", i.Cause, i.Subject, i.Number) }

// Compare gives the order of the items in a question.
func (i CaseItem) Compare(j CaseItem) int {
	return cmp.Or(cmp.Compare(i.Number, j.Number), cmp.Compare(i.Cause, j.Cause), cmp.Compare(i.Subject, j.Subject))
}

func (i *CaseItem) code(c *canon.Coder) {
	c.Name(&i.Cause)
	c.Name(&i.Subject)
	c.U64(&i.Number)
	canon.List(c, &i.Challenges, func(index *uint32, c *canon.Coder) { c.U32(index) })
	c.Require(isRising(i.Challenges, cmp.Compare), "the challenges are repeated or out of order")
}

func isRising[T any](list []T, compare func(T, T) int) bool {
	for i := 1; i < len(list); i++ {
		if compare(list[i-1], list[i]) >= 0 {
			return false
		}
	}
	return true
}

// A Remark is what an inspector wrote. The office signs it, and not the inspector.
type Remark struct {
	Time     time.Time `json:"time"` // by the office's clock
	Author   string    `json:"author"`
	Verified bool      `json:"verified"` // a proxy authenticated the author, who otherwise only typed a name
	Text     string    `json:"text"`
}

func (r *Remark) code(c *canon.Coder) {
	codeTime(c, &r.Time)
	codeText(c, &r.Author, MaxAuthor)
	c.Bool(&r.Verified)
	codeText(c, &r.Text, MaxText)
}

func codeText(c *canon.Coder, text *string, most int) {
	data := []byte(*text)
	c.Bytes(&data)
	c.Require(utf8.Valid(data) && utf8.RuneCount(data) <= most, "a text is too long, or is not UTF-8")
	if c.Reading() {
		*text = string(data)
	}
}

// A Question opens a case. In it the office asks the operator to explain some findings.
type Question struct {
	Epoch uint64 // the last that was sealed
	Items []CaseItem
	Due   time.Time // when the reply is due
	Remark
	wire.Signed
}

func (*Question) Kind() string       { return "question" }
func (q *Question) KeyEpoch() uint64 { return q.Epoch }
func (q *Question) Key() string      { return caseKey(q) }
func (q *Question) CaseID() CaseID   { return CaseID{q.Epoch, HashOf(q)} }

func (q *Question) Body(c *canon.Coder) {
	c.U64(&q.Epoch)
	canon.ListUpTo(c, MaxCaseItems, &q.Items, (*CaseItem).code)
	c.Require(len(q.Items) > 0 && isRising(q.Items, CaseItem.Compare), "the items are missing, repeated or out of order")
	c.Require(q.Challenges() <= MaxCaseChallenges, "the question lists too many challenges")
	codeTime(c, &q.Due)
	q.Remark.code(c)
}

// Challenges counts those that the question lists.
func (q *Question) Challenges() (n int) {
	for _, item := range q.Items {
		n += len(item.Challenges)
	}
	return n
}

// Verify also refuses a question about an epoch that was not yet sealed, which would be a pardon in advance.
func (q *Question) Verify(a *wire.Accord) error {
	ahead := func(i CaseItem) bool { return (i.Subject == Operator || len(i.Challenges) > 0) && i.Number > q.Epoch }
	if slices.ContainsFunc(q.Items, ahead) {
		return errors.New("the question lists an epoch that is later than its own")
	}
	return a.CheckSigned(q)
}

// A ReplyCause is what the operator says was behind a case's findings. It is a code and not free text, so that a reply
// cannot bring a user's text to the office.
type ReplyCause uint8

var replyCauses = [...]struct{ name, meaning string }{
	{"unknown", "The cause has not been found"},
	{"wrong-model", "A server ran other weights, or another precision, than was declared"},
	{"wrong-engine", "A server ran another version of its software, or other settings, than was declared"},
	{"hardware-fault", "An accelerator or another machine was faulty"},
	{"software-fault", "The operator's software had a bug"},
	{"storage-lost", "The stored answers were lost, or out of reach"},
	{"outage", "Power or the network failed, or there was maintenance"},
	{"overload", "There was more traffic than the site could serve"},
	{"intrusion", "Somebody acted without the operator's authority"},
	{"undeclared-work", "The operator ran work that it had not declared"},
	{"disputed", "The operator denies that the fault is its own"},
	{"other", "Another cause, which only the explanation gives"},
}

// ReplyCauses returns every cause.
func ReplyCauses() (all []ReplyCause) {
	for i := range replyCauses {
		all = append(all, ReplyCause(i))
	}
	return all
}

func (c ReplyCause) String() string { return replyCauses[c].name }

// Meaning returns the cause as a sentence, without its full stop.
func (c ReplyCause) Meaning() string { return replyCauses[c].meaning }

// A Reply is the operator's answer to a question. It is signed with the key that agrees to amendments, which no node
// holds, and it never passes through a tap. The operator may reply again as it learns more.
type Reply struct {
	Case        CaseID
	Number      uint8 // from 1; a higher one is later
	Cause       ReplyCause
	Day         uint16 // on which the operator says that it replied, counted from 1970 in UTC
	Explanation []byte // free text, encrypted to the checkers; it has ExplanationSize bytes, or none
	wire.Signed
}

func (*Reply) Kind() string       { return "reply" }
func (r *Reply) KeyEpoch() uint64 { return r.Case.Epoch }
func (r *Reply) Key() string      { return caseKey(r) }
func (r *Reply) CaseID() CaseID   { return r.Case }

const secondsInDay = 24 * 60 * 60

// DayOf returns the [Reply.Day] of a time.
func DayOf(t time.Time) uint16 { return uint16(t.Unix() / secondsInDay) }

// Date returns the start of the reply's day.
func (r *Reply) Date() time.Time { return time.Unix(int64(r.Day)*secondsInDay, 0).UTC() }

func (r *Reply) Body(c *canon.Coder) {
	r.Case.code(c)
	c.U8(&r.Number)
	canon.Enum(c, &r.Cause, ReplyCause(len(replyCauses)-1))
	codeU16(c, &r.Day)
	c.Bytes(&r.Explanation)
	c.Require(len(r.Explanation) == 0 || len(r.Explanation) == ExplanationSize, "the explanation has another length")
}

func (r *Reply) Verify(a *wire.Accord) error { return a.CheckSigned(r) }

// An Opinion says whether a checker's staff, who may read a reply's explanation, find that it supports its cause.
type Opinion struct {
	Case     CaseID
	Reply    wire.Hash
	Supports bool
	wire.Signed
}

func (*Opinion) Kind() string       { return "opinion" }
func (o *Opinion) KeyEpoch() uint64 { return o.Case.Epoch }
func (o *Opinion) Key() string      { return caseKey(o) }
func (o *Opinion) CaseID() CaseID   { return o.Case }

func (o *Opinion) Verify(a *wire.Accord) error { return a.CheckSigned(o) }

func (o *Opinion) Body(c *canon.Coder) {
	o.Case.code(c)
	o.Reply.Code(c)
	c.Bool(&o.Supports)
}

// A Closure ends a case.
type Closure struct {
	Case      CaseID
	Reply     wire.Hash // the one that the office judged, or zero if there was none
	Explained bool      // the office accepts that reply

	// Doubts are the hashes of the opinions that did not support a reply, so that no file of the case can lack them.
	Doubts []wire.Hash
	Remark
	wire.Signed
}

func (*Closure) Kind() string        { return "closure" }
func (cl *Closure) KeyEpoch() uint64 { return cl.Case.Epoch }
func (cl *Closure) Key() string      { return caseKey(cl) }
func (cl *Closure) CaseID() CaseID   { return cl.Case }

func (cl *Closure) Verify(a *wire.Accord) error { return a.CheckSigned(cl) }

func (cl *Closure) Body(c *canon.Coder) {
	cl.Case.code(c)
	cl.Reply.Code(c)
	const explained, hasDoubts = 1, 2
	flags := hasDoubts * uint8(min(len(cl.Doubts), 1))
	if cl.Explained {
		flags |= explained
	}
	canon.Enum(c, &flags, explained|hasDoubts)
	if c.Reading() {
		cl.Explained, cl.Doubts = flags&explained != 0, nil
	}
	if flags&hasDoubts != 0 {
		canon.List(c, &cl.Doubts, (*wire.Hash).Code)
		c.Require(len(cl.Doubts) > 0, "an empty list of doubts is not left out")
	}
	cl.Remark.code(c)
}

// A Filing is the office's entry for another statement. Of two offices that each save something at a majority of the
// replicas, and then read from a majority, at least one sees what the other saved. So:
//
//   - A closure is saved first, and filed only if no other is then seen. At most one is ever filed, and it is final.
//   - A reply is filed first, and saved only if the case then has room for all that are filed. Of replies that meet,
//     those with the lowest hashes wait, and the others' filings are withdrawn.
type Filing struct {
	Case      CaseID
	Statement wire.Hash
	Attempt   uint64 // random for a reply, which two offices may file at once
	Withdrawn bool   // it undoes the filing that is otherwise the same
	wire.Signed
}

func (*Filing) Kind() string       { return "filing" }
func (f *Filing) KeyEpoch() uint64 { return f.Case.Epoch }
func (f *Filing) Key() string      { return caseKey(f) }
func (f *Filing) CaseID() CaseID   { return f.Case }

func (f *Filing) Verify(a *wire.Accord) error { return a.CheckSigned(f) }

func (f *Filing) Body(c *canon.Coder) {
	f.Case.code(c)
	f.Statement.Code(c)
	c.U64(&f.Attempt)
	c.Bool(&f.Withdrawn)
}
