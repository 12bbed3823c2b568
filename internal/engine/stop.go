package engine

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
)

// This file looks for a request's stop strings, for an engine that would lose text if it did so itself. See
// [dialect.dropsHeldText]. As in OpenAI's API, they apply to the content, and not to reasoning or calls.

// findStops returns a prompt's stop strings, and the range of bytes that the member takes up with the comma after it. In a
// canonical prompt the messages come after it.
func findStops(prompt []byte) (words []string, from, to int) {
	if !hasOption(prompt, `"stop":[`) {
		return nil, 0, 0
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(prompt), lenient)
	for _, err := d.ReadToken(); err == nil; err = d.SkipValue() {
		var name jsontext.Value
		if name, err = d.ReadValue(); err != nil {
			break
		}
		if string(name) == `"stop"` {
			from = int(d.InputOffset()) - len(name)
			if json.UnmarshalDecode(d, &words) != nil || !bytes.HasPrefix(prompt[d.InputOffset():], []byte(",")) {
				break
			}
			return slices.DeleteFunc(words, func(word string) bool { return word == "" }), from, int(d.InputOffset()) + 1
		}
	}
	return nil, 0, 0
}

func stopsOf(prompt []byte) []string {
	words, _, _ := findStops(prompt)
	return words
}

// withoutStops returns a prompt as the server gets it. In place of the stop strings, it asks for the counts of tokens in every
// event, since the answer may now end at any of them.
func withoutStops(prompt []byte) []byte {
	_, from, to := findStops(prompt)
	if from == to {
		return prompt
	}
	return slices.Concat(prompt[:from], []byte(`"timings_per_token":true,`), prompt[to:])
}

// stops looks for stop strings in one answer's content.
type stops struct {
	words []string
	held  string // the end of the content so far, which may be the start of one
	found bool
	which int  // the index of the word that was found
	echo  bool // the server has yet to repeat the message that it continues, which is not searched
}

// continues reports whether a prompt's last message is the assistant's. Within a string, the quotes would be escaped.
func continues(prompt []byte) bool {
	last := bytes.LastIndex(prompt, []byte(`{"role":"`))
	return last >= 0 && bytes.HasPrefix(prompt[last:], []byte(`{"role":"assistant"`))
}

// continuesOne is like continues, but is false if the message before is the assistant's too. llama.cpp refuses that.
func continuesOne(prompt []byte) bool {
	_, messages := split(prompt)
	return continues(messages) && !continues(messages[:bytes.LastIndex(messages, []byte(`{"role":"`))])
}

// cutEcho divides an event's content into what repeats the continued message, and what is new. The server repeats the message
// along with its first token.
func (s *stops) cutEcho(content string, tokens []token) (echo, rest string) {
	if !s.echo {
		return "", content
	}
	if len(tokens) > 0 {
		s.echo = false
		if before, ok := strings.CutSuffix(content, tokens[0].Text); ok {
			return before, tokens[0].Text
		}
	}
	return content, ""
}

// pass takes in more content, and returns what is now known to come before any stop string.
func (s *stops) pass(content string) string {
	if len(s.words) == 0 || content == "" {
		return content
	}
	text := s.release() + content
	end := len(text)
	for i, word := range s.words {
		if at := strings.Index(text, word); 0 <= at && at < end {
			end, s.found, s.which = at, true, i
		}
	}
	if s.found {
		return text[:end]
	}
	for _, word := range s.words {
		for at := max(len(text)-len(word), 0); at < end; at++ {
			if strings.HasPrefix(word, text[at:]) {
				end = at
			}
		}
	}
	s.held = text[end:]
	return text[:end]
}

// release returns the content that has been held back. Call it when something other than content follows, or nothing does.
func (s *stops) release() (held string) {
	held, s.held = s.held, ""
	return held
}

// errStopUnknown ends an answer that might not match its replay, whose engine does say where it stopped.
var errStopUnknown = errors.New("the engine's stream lacks stop_reason or matched_stop; have any proxy pass those on")

// noteStop writes the note of the stop string that has ended the answer, if there is one and the task wants it.
func (a *answer) noteStop() error {
	if a.task == nil || !a.task.NotesStop {
		return nil
	}
	which, word := -1, ""
	switch {
	case a.stops.found:
		which = a.stops.which
	case len(a.stops.words) > 0 || a.stoppedAt == nil:
	case len(*a.stoppedAt) == 0:
		return errStopUnknown
	case json.Unmarshal(*a.stoppedAt, &word) == nil:
		which = slices.Index(stopsOf(a.task.Rest), word)
	}
	if which >= 0 {
		a.next.Text = link.AppendNote(a.next.Text, link.StopNote(which))
	}
	return nil
}
