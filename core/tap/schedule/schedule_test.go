package schedule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
)

var (
	terms = wire.Schedule{
		Tick: wire.Duration{Duration: 100 * time.Millisecond}, Bytes: 20, WaitBits: 2, StallBits: 6, ErrorBits: 8, Pace: 45, Streams: 100,
	}
	profile = &wire.Profile{MetadataPerToken: 1, SteeringBits: 2}
)

// A script is what an operator does: the pieces that it sends after each tick, from that of the request.
type script map[uint64][]link.Piece

func (s script) send(after uint64, text string, finish wire.FinishReason) script {
	s[after] = append(s[after], link.Piece{Text: []byte(text), Metadata: []byte{0}, Finish: finish})
	return s
}

// play returns what the client sees, as "tick:text" for each release and then the finish reason, and what the tap counts.
func (s script) play(terms wire.Schedule, stream bool, crowded uint64) (view string, counted wire.Choices) {
	return s.playFor(&link.Request{Stream: stream, Prompt: link.UserPrompt("hi")}, terms, crowded)
}

func (s script) playFor(r *link.Request, terms wire.Schedule, crowded uint64) (view string, counted wire.Choices) {
	clock := &Clock{Schedule: terms, Choices: &counted, Crowded: crowded}
	a := clock.NewAnswer(r, profile)
	for {
		for _, p := range s[clock.Now] {
			a.Add(&p)
		}
		clock.Now++
		p, ok := a.Tick()
		if ok {
			view += fmt.Sprintf("%d:%s ", clock.Now, p.Text)
		}
		if p.Finish != wire.Open {
			return view + p.Finish.String(), counted
		}
	}
}

func TestWhatAClientSeesAndWhatIsCounted(t *testing.T) {
	short := terms
	short.Bytes, short.Pace = 2, 1
	for name, c := range map[string]struct {
		stream bool
		script script
		view   string
		count  wire.Choices
	}{
		"on time":                  {true, script{}.send(0, "abcde", wire.Stop), "2:ab 3:cd 4:e stop", wire.Choices{Begins: 1, OnTime: 2}},
		"a late start":             {true, script{}.send(4, "abc", wire.Stop), "8:ab 9:c stop", wire.Choices{Begins: 1, Waits: 2, OnTime: 1}},
		"a release that is filled": {true, script{}.send(0, "abcd", wire.Open).send(3, "", wire.Stop), "2:ab 5:cd stop", wire.Choices{Begins: 1, Stalls: 1, OnTime: 1}},
		"a long stall":             {true, script{}.send(0, "abc", wire.Open).send(17, "", wire.Length), "2:ab 25:c length", wire.Choices{Begins: 1, Stalls: 4, OnTime: 1, OwnBits: 6}},
		"a refusal":                {true, script{}.send(0, "", wire.Overloaded), "10: overloaded", wire.Choices{Errors: 1}},
		"a cut":                    {true, script{}.send(0, "abcdefg", wire.Open).send(2, "h", wire.Aborted), "2:ab 11: aborted", wire.Choices{Begins: 1, Errors: 1, OwnBits: 12}},
		"unstreamed and early":     {false, script{}.send(0, "abcdefg", wire.Stop), "5:abcdefg stop", wire.Choices{Begins: 1}},
		"unstreamed and late":      {false, script{}.send(5, "abcdefg", wire.Stop), "8:abcdefg stop", wire.Choices{Begins: 1, Waits: 2}},
		"unstreamed, just in time": {false, script{}.send(4, "abcdefg", wire.Stop), "5:abcdefg stop", wire.Choices{Begins: 1, Waits: 2}},
	} {
		view, count := c.script.play(short, c.stream, 0)
		count.SteeringBits = 0
		if view != c.view || count != c.count {
			t.Errorf("%s: got %q and %+v, want %q and %+v", name, view, count, c.view, c.count)
		}
	}
}

// However the operator divides an answer, and whenever it sends each piece, the client sees the same if none is late.
func TestAClientCannotSeeThePieces(t *testing.T) {
	text := []byte("\xf9Let me think about Ōsaka…\xf8One moment 🙂\xfaget_the_weather_in_a_city\xfb{\"city\":\"Ōsaka\"}\xfaf\xfb\xf8Done.")
	short := terms
	short.Bytes = 5
	want, _ := script{}.send(0, string(text), wire.Stop).play(short, true, 0)
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		s := script{}
		for sent, after := 0, uint64(0); sent < len(text); {
			n, finish := link.Boundary(text[sent:], 1+random.IntN(12)), wire.Open
			// Release k is at tick k+1, and may reach 27 bytes further for the long name.
			after = min(after+random.Uint64N(2), uint64(max(0, sent-30)/12))
			if sent+n == len(text) {
				finish = wire.Stop
			}
			s.send(after, string(text[sent:sent+n]), finish)
			sent += n
		}
		if view, _ := s.play(short, true, 0); view != want {
			t.Fatalf("the client saw %q, and with one piece %q", view, want)
		}
	}
}

// The bound rests on Kraft's inequality. This tries all that an operator can do with a short answer in 26 ticks, and gives
// each view the lowest price at which any of that produces it.
func TestNoCodeCarriesMoreBitsThanItIsCharged(t *testing.T) {
	const horizon, kinds = 26, 1 << wire.ErrorKindBits
	for _, prices := range [][3]uint8{{2, 6, 8}, {1, 1, 2}, {8, 2, 2}} {
		// The unstreamed answers' lengths call for ticks in the middle of a hold.
		for text, stream := range map[string]bool{"abc": true, "ab": false, "abcde": false} {
			tiny := terms
			tiny.Bytes, tiny.WaitBits, tiny.StallBits, tiny.ErrorBits = 1, prices[0], prices[1], prices[2]
			chance := map[string]float64{}
			end := func(times []uint64, finish wire.FinishReason, weight float64) {
				s, last := script{}, len(times)-1
				for i, after := range times[:last] {
					s.send(after, text[i:i+1], wire.Open)
				}
				if rest := text[last:]; finish.Complete() {
					s.send(times[last], rest, finish)
				} else {
					s.send(times[last], "", finish)
				}
				view, counted := s.play(tiny, stream, 0)
				chance[view] = max(chance[view], weight*math.Exp2(-standing.ChoiceBits(tiny, counted)))
			}
			var try func(times []uint64)
			try = func(times []uint64) {
				for after := slices.Max(append(times, 0)); after < horizon; after++ {
					next := append(slices.Clone(times), after)
					end(next, wire.Stop, 1)
					end(next, wire.Aborted, kinds) // it stands for every kind of error
					if stream && len(next) <= len(text) {
						try(next)
					}
				}
			}
			try(nil)
			sum := 0.0
			for _, p := range chance {
				sum += p
			}
			// For a stream, the sum falls short of 1 only by what happens after the horizon.
			if sum > 1+1e-9 || stream && sum < 0.7 {
				t.Errorf("prices %v, streamed %t: the probabilities of %d views add up to %v", prices, stream, len(chance), sum)
			}
		}
	}
}

// No client may cause a finding (P7), so what a client can cause must not be counted as the operator's own.
func TestOnlyBreakingThePaceIsTheOperatorsOwn(t *testing.T) {
	paced := func(first, perTick uint64, token string, finish wire.FinishReason) script {
		s := script{}
		for i := range uint64(200) {
			s.send(first+i/perTick, token, wire.Open)
		}
		return s.send(first+200/perTick, "", finish)
	}
	for name, c := range map[string]struct {
		script  script
		crowded uint64
		own     bool
	}{
		"a slow operator":            {paced(0, 2, "word", wire.Stop), 0, true},
		"an operator that cuts":      {paced(0, 5, "word", wire.Aborted), 0, true},
		"an operator that is cut":    {paced(0, 5, "word", wire.Disconnected), 0, true},
		"tokens of one byte":         {paced(0, 5, "a", wire.Stop), 0, false},
		"a long prompt":              {paced(300, 5, "a", wire.Stop), 0, false},
		"a crowded link":             {paced(0, 2, "word", wire.Aborted), 1, false},
		"input that fails part way":  {paced(0, 5, "word", wire.Rejected), 0, false},
		"an answer that is too long": {paced(0, 5, "word", wire.OverAge), 0, false},
		"a refusal":                  {script{}.send(30, "", wire.Unavailable), 0, false},
	} {
		_, counted := c.script.play(terms, true, c.crowded)
		if counted.Stalls+counted.Errors == 0 || (counted.OwnBits > 0) != c.own {
			t.Errorf("%s: %+v", name, counted)
		}
	}
}

func TestSteeringIsCountedBeforeItsTextIsReleased(t *testing.T) {
	var counted wire.Choices
	a := (&Clock{Schedule: terms, Choices: &counted}).NewAnswer(&link.Request{Stream: true}, profile)
	a.Add(&link.Piece{Text: []byte(strings.Repeat("word", 10)), Metadata: make([]byte, 10)})
	if counted.SteeringBits != 20 {
		t.Errorf("ten tokens were charged %d bits", counted.SteeringBits)
	}
	a.Add(&link.Piece{Text: []byte("."), Metadata: make([]byte, 1+32), Finish: wire.Stop, Usage: wire.Usage{Completion: 11}})
	if counted.SteeringBits != 22 {
		t.Errorf("eleven tokens and the final hash were charged %d bits", counted.SteeringBits)
	}
}

// A client that has seen the answer to a seed can ask again with 255 bytes of it, and one more, as a stop string. An honest
// engine that keeps its pace must then hold those 64 tokens back.
func TestTextThatAStopStringHoldsBackIsNotTheOperatorsOwnStall(t *testing.T) {
	s := script{}
	for i := range uint64(100) {
		after := i / 5
		if 10 <= i && i < 10+64 {
			after = (10 + 64) / 5
		}
		s.send(after, "word", wire.Open)
	}
	s.send(20, "", wire.Stop)
	for prompt, own := range map[string]bool{`{"messages":[]}`: true, `{"stop":["wordword"],"messages":[]}`: false} {
		_, counted := s.playFor(&link.Request{Stream: true, Prompt: []byte(prompt)}, terms, 0)
		if counted.Stalls == 0 || (counted.OwnBits > 0) != own {
			t.Errorf("%s: %+v", prompt, counted)
		}
	}
}

func TestAStallIsExcusedByWordThatComesWithTheLatePiece(t *testing.T) {
	for _, excused := range []bool{false, true} {
		var counted wire.Choices
		clock := &Clock{Schedule: terms, Choices: &counted}
		a := clock.NewAnswer(&link.Request{Stream: true, Prompt: link.UserPrompt("hi")}, profile)
		a.Add(&link.Piece{Text: []byte(strings.Repeat("word", 10)), Metadata: make([]byte, 10)})
		for range 50 {
			clock.Now++
			a.Tick()
		}
		if excused {
			clock.Crowded = clock.Now + 1
		}
		a.Add(&link.Piece{Finish: wire.ClientGone})
		if counted.Stalls == 0 || (counted.OwnBits == 0) != excused {
			t.Errorf("excused %t: %+v", excused, counted)
		}
	}
}

// Embeddings may come in pieces, into which a gateway could put text.
func TestAnUnstreamedAnswerInPiecesIsShownAndCountedAsIfItCameWithTheLast(t *testing.T) {
	text := strings.Repeat("x", 90)
	for last := range uint64(20) {
		want, wantCounted := script{}.send(last, text+text, wire.Stop).play(terms, false, 0)
		for first := range last {
			got, counted := script{}.send(first, text, wire.Open).send(last, text, wire.Stop).play(terms, false, 0)
			counted.SteeringBits = 0 // The script gives each piece metadata.
			if got != want || counted != wantCounted {
				t.Fatalf("pieces after %d and %d give %q and %+v, want %q", first, last, got, counted, want)
			}
		}
	}
}

func TestAReleaseStatesJustThePromptsWhoseAnswersHaveBegun(t *testing.T) {
	clock := &Clock{Schedule: terms, Choices: new(wire.Choices)}
	clock.Bytes = 2
	a := clock.NewAnswer(&link.Request{Stream: true}, profile)
	a.Add(&link.Piece{Text: []byte("aaaa"), PromptTokens: 3})
	a.Add(&link.Piece{Text: []byte("bbb"), PromptTokens: 40})
	a.Add(&link.Piece{Text: []byte("ccccc"), Finish: wire.Stop, Usage: wire.Usage{Prompt: 500}})
	var stated []uint32
	for ; len(stated) < 5; clock.Now++ {
		if p, ok := a.Tick(); ok {
			stated = append(stated, p.PromptTokens)
		}
	}
	if fmt.Sprint(stated) != "[3 3 40 500 500]" {
		t.Errorf("the releases state %v", stated)
	}
}
