package engine

import (
	"math"

	"github.com/go-json-experiment/json/jsontext"
)

// A scanner reads JSON that has no white space, for event.go. Once it has quit it has no input left, so every loop over
// it ends, and its results mean nothing.
type scanner struct {
	data []byte
	at   int
	quit bool
}

// maxSkippedDepth is how deep a value may be that a scanner passes over.
const maxSkippedDepth = 8

// require quits unless ok.
func (s *scanner) require(ok bool) {
	if !ok {
		s.at, s.quit = len(s.data), true
	}
}

// take reads a byte, if that is next.
func (s *scanner) take(b byte) bool {
	if s.at < len(s.data) && s.data[s.at] == b {
		s.at++
		return true
	}
	return false
}

// word is like take, for several bytes.
func (s *scanner) word(w string) bool {
	if rest := s.data[s.at:]; len(rest) >= len(w) && string(rest[:len(w)]) == w {
		s.at += len(w)
		return true
	}
	return false
}

// open begins an object or an array, and reports whether it has anything.
func (s *scanner) open(bracket byte) bool {
	s.require(s.take(bracket))
	return !s.quit && !s.take(bracket+'}'-'{')
}

// more follows each member or element, and reports whether there is another.
func (s *scanner) more(closing byte) bool {
	if s.take(',') {
		return true
	}
	s.require(s.take(closing))
	return false
}

// plainBytes are those that stand for themselves in a string, whatever is around them.
var plainBytes = func() (plain [256]bool) {
	for b := ' '; b <= '~'; b++ {
		plain[b] = b != '"' && b != '\\'
	}
	return plain
}()

// plainStart begins a string, and returns its plain bytes up to the first other.
func (s *scanner) plainStart() []byte {
	s.require(s.take('"'))
	rest, n := s.data[s.at:], 0
	for n < len(rest) && plainBytes[rest[n]] {
		n++
	}
	s.at += n
	return rest[:n]
}

// name reads a member's name, and its colon.
func (s *scanner) name() []byte {
	name := s.plainStart()
	s.require(s.take('"') && s.take(':'))
	return name
}

// unquoted reads a string.
func (s *scanner) unquoted() []byte {
	start := s.at
	if text := s.plainStart(); s.take('"') {
		return text
	}
	for s.at < len(s.data) && !s.take('"') {
		s.take('\\')
		s.at = min(s.at+1, len(s.data))
	}
	text, err := jsontext.AppendUnquote(nil, s.data[start:s.at])
	s.require(err == nil)
	return text
}

// text reads a string or null.
func (s *scanner) text() string {
	if s.word("null") {
		return ""
	}
	return string(s.unquoted())
}

// digits reads at least one.
func (s *scanner) digits() {
	rest, n := s.data[s.at:], 0
	for n < len(rest) && rest[n]-'0' <= 9 {
		n++
	}
	s.at += n
	s.require(n > 0)
}

// number reads one.
func (s *scanner) number() []byte {
	start := s.at
	s.take('-')
	if !s.take('0') {
		s.digits()
	}
	if s.take('.') {
		s.digits()
	}
	if s.take('e') || s.take('E') {
		_ = s.take('+') || s.take('-')
		s.digits()
	}
	return s.data[start:s.at]
}

// count reads a whole number that is not negative.
func (s *scanner) count() uint32 {
	var n uint64
	for _, digit := range s.number() {
		n = 10*n + uint64(digit-'0')
		s.require(digit-'0' <= 9 && n <= math.MaxInt32)
	}
	return uint32(n)
}

// value checks any value, and returns it as it is written.
func (s *scanner) value(depth int) jsontext.Value {
	start := s.at
	s.require(start < len(s.data) && depth < maxSkippedDepth)
	if s.quit {
		return nil
	}
	switch s.data[start] {
	case '"':
		s.unquoted()
	case '{':
		for more := s.open('{'); more; more = s.more('}') {
			s.name()
			s.value(depth + 1)
		}
	case '[':
		for more := s.open('['); more; more = s.more(']') {
			s.value(depth + 1)
		}
	case 'n', 't', 'f':
		s.require(s.word("null") || s.word("true") || s.word("false"))
	default:
		s.number()
	}
	return s.data[start:s.at]
}
