package verify

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type exchangeVector struct {
	Path, Request, Response, Exchange, Text, Finish, Receipt string
	Events                                                   []struct{ Kind, Text string }
	Usage                                                    [3]uint32
}

type answerVectors struct {
	Profile, Attestation string
	Padding              []struct{ Size, Padded uint32 }
	Frames               []struct {
		Frame, Nonce, Root string
		Size               uint32
		Leaves             []struct {
			Piece, Size uint32
			Digest      string
		}
	}
	InvalidReceipts []invalidVector `json:"invalid_receipts"`
	InvalidOpenings []invalidVector `json:"invalid_openings"`
	InvalidTexts    []invalidVector `json:"invalid_texts"`
}

type invalidVector struct {
	Why, Fails, Receipt, Opening, Text string
	Exchange, Sample                   int
}

// client returns the canonical request and the text of an exchange, from what its client sent and got.
func (x exchangeVector) client(t *testing.T, a *Accord) (request, text []byte) {
	request, err := a.Request(x.Path, []byte(x.Request))
	if err != nil {
		t.Fatal(err)
	}
	var got Text
	for _, e := range x.Events {
		map[string]func(string){"content": got.Content, "reasoning": got.Reasoning, "tool-call": got.Call, "arguments": got.Arguments}[e.Kind](e.Text)
	}
	return request, got.Bytes
}

func TestTheDocumentIsEnoughToCheckReceipts(t *testing.T) {
	v, a := load(t)
	for i, x := range v.Exchanges {
		request, text := x.client(t, a)
		if !bytes.HasSuffix(unhex(x.Exchange), request) || !bytes.Equal(text, unhex(x.Text)) || !wellFormed(text) {
			t.Errorf("exchange %d has the request %q and the text %q", i, request, text)
		}
		r, err := a.Receipt(x.Receipt, x.Path, []byte(x.Request), []byte(x.Response))
		finish := strings.Fields("open stop length cancelled aborted overloaded")[r.Finish]
		if err != nil || finish != x.Finish || r.Usage != (Usage{x.Usage[0], x.Usage[1], x.Usage[2]}) {
			t.Errorf("receipt %d: %+v, %v", i, r, err)
		}
		if _, err := a.Receipt(x.Receipt, x.Path, []byte(x.Request), []byte(x.Response+".")); err == nil {
			t.Errorf("receipt %d covers another text", i)
		}
		for at := range x.Receipt {
			changed := []byte(x.Receipt)
			changed[at] ^= 1
			if _, err := a.Receipt(string(changed), x.Path, []byte(x.Request), []byte(x.Response)); err == nil {
				t.Errorf("receipt %d is good with byte %d changed", i, at)
			}
		}
	}
}

func TestTheDocumentIsEnoughToBuildAFramesTree(t *testing.T) {
	v, a := load(t)
	if got := fmt.Sprintf("%x", a.at(0).models["nano"][0]); got != v.Profile {
		t.Errorf("the profile's digest is %s", got)
	}
	for _, p := range v.Padding {
		if Pad(p.Size) != p.Padded {
			t.Errorf("%d is padded to %d", p.Size, Pad(p.Size))
		}
	}
	for _, f := range v.Frames {
		var p prefix
		var order []uint32
		var total uint32
		r := &reader{data: unhex(f.Frame)}
		r.u64()
		r.each(func() {
			r.u64()
			if r.bool() {
				r.hash()
			}
			text, _ := r.bytes(), r.bytes()
			size := r.ending().Size(len(text))
			order, p.sizes, total = append(order, uint32(len(order))), append(p.sizes, size), total+size
		})
		random := rand.NewChaCha8(sum(unhex(f.Nonce)))
		for i := len(order) - 1; i > 0; i-- {
			j := random.Uint64() % uint64(i+1)
			order[i], order[j], p.sizes[i], p.sizes[j] = order[j], order[i], p.sizes[j], p.sizes[i]
		}
		for i, size := range slices.Backward(p.sizes) {
			if size > 0 {
				p.sizes[i] += Pad(total) - total
				break
			}
		}
		for i, leaf := range f.Leaves {
			p.digests = append(p.digests, Hash(unhex(leaf.Digest)))
			if leaf.Piece != order[i] || leaf.Size != p.sizes[i] {
				t.Errorf("leaf %d is of piece %d, with size %d", i, order[i], p.sizes[i])
			}
		}
		if root := p.root([16]byte(unhex(f.Nonce))); r.end() != nil || Pad(total) != f.Size || fmt.Sprintf("%x", root) != f.Root {
			t.Errorf("a frame has the size %d and the root %x: %v", Pad(total), root, r.err)
		}
	}
	if len(v.Padding) == 0 || len(v.Frames) == 0 {
		t.Error("the vectors have no padding, or no frames")
	}
}

func TestEachInvalidVectorFailsTheCheckThatItNames(t *testing.T) {
	v, a := load(t)
	if len(v.InvalidReceipts) == 0 || len(v.InvalidTexts) == 0 {
		t.Fatal("vectors are missing")
	}
	want := func(bad invalidVector, err error) {
		if err == nil || !strings.Contains(err.Error(), bad.Fails) {
			t.Errorf("%s: got %v, want an error with %q", bad.Why, err, bad.Fails)
		}
	}
	for _, bad := range v.InvalidReceipts {
		x := v.Exchanges[bad.Exchange]
		_, err := a.Receipt(bad.Receipt, x.Path, []byte(x.Request), []byte(x.Response))
		want(bad, err)
	}
	for _, v := range []*vectors{&v, v.Current} {
		b, err := a.Bundle(unhex(v.Bundle))
		if err != nil || len(v.InvalidOpenings) == 0 {
			t.Fatalf("vectors are missing, or: %v", err)
		}
		for _, bad := range v.InvalidOpenings {
			_, err := a.opens(b, bad.Sample, unhex(bad.Opening))
			want(bad, err)
		}
	}
	for _, bad := range v.InvalidTexts {
		if wellFormed(unhex(bad.Text)) {
			t.Errorf("accepted a text with %s", bad.Why)
		}
	}
	_, err := ParseAccord([]byte(strings.Replace(v.AccordTOML, "version = 3", "version = 1", 1)))
	want(invalidVector{Why: "an accord of version 1", Fails: "format version 1"}, err)
}

func TestTheDocumentIsEnoughToCheckNotes(t *testing.T) {
	for text, valid := range map[string]bool{
		"\xfczczMPQAAAMA=\n": true, "\xfcAADAfw==\n": false, "\xfcAAAA\n": false, "\xfcAAAAAA==": false,
		"\xfdAAAAAQAAAAFhvwAAAA==\na": true, "\xfdAAAAAgAAAAFhvwAAAA==\na": false,
		"\xf9a\xfe\x01\nb\xf9c": true, "\xf9a\xfe\x01\n\xf8b": false, "\xfe\x03\n": false, "\xff\x01\n": false,
	} {
		if wellFormed([]byte(text)) != valid {
			t.Errorf("%q is valid: %t", text, valid)
		}
	}
}

func TestTheDocumentIsEnoughToCheckAnAttestation(t *testing.T) {
	v, a := load(t)
	data := unhex(v.Attestation)
	if profile, able, err := a.Attestation(data); err != nil || !able || profile != Hash(unhex(v.Profile)) {
		t.Errorf("profile %x, able %t, %v", profile, able, err)
	}
	for at := range data {
		changed := slices.Clone(data)
		changed[at] ^= 1
		if _, _, err := a.Attestation(changed); err == nil {
			t.Errorf("it is good with byte %d changed", at)
		}
	}
}

func TestAResponseMustAgreeWithItsReceipt(t *testing.T) {
	const usage = `"usage":{"prompt_tokens":2,"completion_tokens":3,"total_tokens":5}`
	stop := Ending{Stop, Usage{2, 3, 0}}
	for body, good := range map[string]bool{
		`{"choices":[{"message":{"content":"a"},"finish_reason":"stop"}],` + usage + `}`:                             true,
		`{"choices":[{"message":{"content":"a"},"finish_reason":"length"}]}`:                                         false,
		`{"choices":[{"message":{"content":"a"},"finish_reason":"tool_calls"}]}`:                                     false,
		`{"choices":[{"message":{"content":"a","refusal":"b"}}]}`:                                                    false,
		`{"choices":[{"delta":{"tool_calls":[{"index":1,"function":{"name":"f"}}]}}]}`:                               false,
		`{"usage":{"prompt_tokens":3,"completion_tokens":2,"total_tokens":5}}`:                                       false,
		`{"error":{"code":"rejected_by_engine"}}`:                                                                    false,
		`{"status":"completed","usage":{"input_tokens":2,"output_tokens":3,"total_tokens":5}}`:                       true,
		`{"status":"completed","usage":{"input_tokens":2,"output_tokens":4,"total_tokens":6}}`:                       false,
		`{"type":"response.created","sequence_number":1}`:                                                            false,
		`{"type":"response.completed","response":{"status":"completed","output":[{"content":[{"text":"unsent"}]}]}}`: false,
	} {
		var r Response
		if strings.HasPrefix(body, `{"status"`) || strings.HasPrefix(body, `{"type"`) {
			r.path = ResponsesPath
		}
		if err := errors.Join(r.Read([]byte(body)), r.Agrees(stop)); (err == nil) != good {
			t.Errorf("%s: %v", body, err)
		}
	}
}
