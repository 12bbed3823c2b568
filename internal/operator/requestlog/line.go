package requestlog

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

// A Stage is a part of a request's time.
type Stage int

// The stages are in the order in which a request meets them. Queue, Retain and Commit are met once for each frame of an
// answer. They have the times of its slowest frame.
const (
	Tap        Stage = iota // from the end of the upload to the admission, and with no release schedule the last write
	Network                 // between the tap and the gateway, both ways, until the tap has hashed the last frame
	Queue                   // in the gateway: for its turn at the engine, and for its frame to be flushed
	Engine                  // until the first output
	Generation              // until the last
	Retain                  // until the vaults had the frame
	Commit                  // until a majority of the replicas had its records
	Schedule                // under a release schedule, until the tap had written the last byte
	Client                  // for the client to make room for that byte
	Stages
)

func (s Stage) String() string {
	return [...]string{"tap", "network", "queue", "engine", "generation", "retain", "commit", "schedule", "client"}[s]
}

// IsAudit reports whether a site with no audit would not have the stage.
func (s Stage) IsAudit() bool { return s != Engine && s != Generation && s != Client }

// A Line is a line of the log, as it is read. [encoder.append] writes it, and docs/operate/requests.md explains it.
type Line struct {
	Time             time.Time          `json:"time"`
	ID               string             `json:"id"`
	Tap              string             `json:"link"`
	Gateway          string             `json:"gateway"`
	Model            string             `json:"model"`
	Profile          string             `json:"profile,omitempty"`
	Server           string             `json:"server,omitempty"`
	Tenant           string             `json:"tenant,omitempty"`
	Outcome          string             `json:"outcome"`
	PromptTokens     uint32             `json:"prompt_tokens"`
	CompletionTokens uint32             `json:"completion_tokens"`
	Moved            bool               `json:"moved,omitempty"`
	LateVaults       []string           `json:"late_vaults,omitempty"`
	LateReplicas     []string           `json:"late_replicas,omitempty"`
	Ms               map[string]float64 `json:"ms"` // by stage, and "total"
}

// A request is what the log knows of one exchange. It has no text.
type request struct {
	salt     wire.Salt
	tenant   tenant.Tag
	parent   string // the client's header "traceparent", if there are spans
	streamed bool
	route
	usage  wire.Usage
	finish wire.FinishReason
	moved  bool

	// These count from Log.began.
	arrived, started time.Duration
	first, last      output

	// These are known once it has ended.
	began, total             time.Duration
	stages                   [Stages]time.Duration
	lateVaults, lateReplicas []string
}

// A route is where a request was served. Many requests share each.
type route struct {
	tap, model string
	origin
}

// An encoder writes lines. It belongs to the log's goroutine.
type encoder struct {
	gateway string
	began   time.Time
	routes  map[route][]byte // their members of a line

	// Most lines have the same second and route as the one before.
	second         int64
	start, members []byte
	route          route
}

// append appends a [Line]. The library for JSON would take ten times as long.
func (e *encoder) append(b []byte, r *request) []byte {
	id := openai.IDOf(r.salt)
	ms := (e.began.UnixNano() + int64(r.began)) / 1e6
	if ms/1000 != e.second {
		e.second, e.start = ms/1000, time.UnixMilli(ms).UTC().AppendFormat(e.start[:0], `{"time":"2006-01-02T15:04:05.`)
	}
	if r.route != e.route {
		e.route, e.members = r.route, e.membersOf(r.route)
	}
	b = append(append(b, e.start...), '0'+byte(ms/100%10), '0'+byte(ms/10%10), '0'+byte(ms%10))
	b = append(append(append(append(b, `Z","id":"req_`...), id[:]...), '"'), e.members...)
	if r.tenant != (tenant.Tag{}) {
		b = append(hex.AppendEncode(append(b, `,"tenant":"`...), r.tenant[:]), '"')
	}
	b = append(append(b, `,"outcome":"`...), r.finish.String()...)
	b = strconv.AppendUint(append(b, `","prompt_tokens":`...), uint64(r.usage.Prompt), 10)
	b = strconv.AppendUint(append(b, `,"completion_tokens":`...), uint64(r.usage.Completion), 10)
	if r.moved {
		b = append(b, `,"moved":true`...)
	}
	b = appendNames(appendNames(b, `,"late_vaults":[`, r.lateVaults), `,"late_replicas":[`, r.lateReplicas)
	b = appendMs(append(b, `,"ms":{"total":`...), r.total)
	for stage := range Stages {
		b = appendMs(append(append(append(b, `,"`...), stage.String()...), `":`...), r.stages[stage])
	}
	return append(b, "}}\n"...)
}

func (e *encoder) membersOf(r route) (b []byte) {
	const most = 4096 // Servers come and go.
	b = e.routes[r]
	if b != nil {
		return b
	} else if len(e.routes) >= most {
		clear(e.routes)
	}
	for _, member := range [][2]string{{"link", r.tap}, {"gateway", e.gateway}, {"model", r.model}, {"profile", r.profileName()}, {"server", r.server}} {
		if member[1] != "" {
			b, _ = jsontext.AppendQuote(append(b, `,"`+member[0]+`":`...), member[1]) // It replaces what is not UTF-8.
		}
	}
	e.routes[r] = b
	return b
}

// profileName returns the start of the profile's digest, or "" if the request had no output.
func (r *route) profileName() string {
	if r.profile == (wire.Hash{}) {
		return ""
	}
	return hex.EncodeToString(r.profile[:6])
}

func appendNames(b []byte, start string, names []string) []byte {
	if len(names) == 0 {
		return b
	}
	b = append(b, start...)
	for _, name := range names {
		b, _ = jsontext.AppendQuote(b, name)
		b = append(b, ',')
	}
	b[len(b)-1] = ']'
	return b
}

func appendMs(b []byte, d time.Duration) []byte {
	tenths := uint64(link.DelayOf(d))
	b = strconv.AppendUint(b, tenths/10, 10)
	if tenths%10 > 0 {
		b = append(b, '.', '0'+byte(tenths%10))
	}
	return b
}
