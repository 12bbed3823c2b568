package verify

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// An Accord is the first terms of accord.toml, and the amendments that have been seen since.
// It is safe for concurrent use.
type Accord struct {
	ID Hash

	dimensions map[string]int64 // of the embeddings of each model in the first terms

	mu    sync.Mutex
	terms []terms // in order, and only ever appended to

	releases [1024]atomic.Pointer[string] // some good ones, since many receipts share one
}

// ParseAccord reads accord.toml, works out its identity, and applies its amendments.
func ParseAccord(text []byte) (*Accord, error) {
	var file struct {
		Version               *int
		Level                 uint64
		Name, Nonce, Operator string
		OpeningKey            string `toml:"opening_key"`
		DrawKey               string `toml:"draw_key"`
		CheckersDrawKey       string `toml:"checkers_draw_key"`
		Policy                map[string]any
		Model                 []modelTable
		Node                  []struct {
			Name, Role, Key, Addr, Public string
			Gateways                      []string
			Party, Rack                   string
		}
	}
	err := toml.Unmarshal(text, &file)
	if file.Version != nil && *file.Version != 3 {
		return nil, fmt.Errorf("an accord of format version %d", *file.Version)
	}
	key := func(s string) []byte {
		b, bad := hex.DecodeString(s)
		err = errors.Join(err, bad)
		return append(b, make([]byte, 32)...)[:32]
	}
	value := func(path string) (v any) {
		v = file.Policy
		for field := range strings.SplitSeq(path, ".") {
			table, _ := v.(map[string]any)
			v = table[field]
		}
		return v
	}
	number := func(field string) uint64 {
		if s, ok := value(field).(string); ok {
			d, bad := time.ParseDuration(s)
			err = errors.Join(err, bad)
			return uint64(d)
		}
		n, _ := value(field).(int64)
		return uint64(n)
	}
	terms := slices.Concat(name(file.Name), key(file.Nonce), key(file.Operator), key(file.OpeningKey), key(file.DrawKey), key(file.CheckersDrawKey))
	for _, field := range strings.Fields("epoch deadline overdue grace receipt_window silence probe max_age gap_budget") {
		terms = append(terms, u64(number(field))...)
	}
	for _, field := range strings.Fields("samples max_body max_tokens restart_budget") {
		n := number(field)
		if field == "max_body" && n == 32<<20 {
			n = 1
		}
		terms = append(terms, u32(uint32(n))...)
	}
	for _, field := range strings.Fields("unanswered_budget refusal_budget abort_budget volume_requests volume_bytes") {
		terms = append(terms, u64(number(field))...)
	}
	terms = slices.Concat(terms, u32(uint32(number("max_samples"))), u32(uint32(number("compute.accelerators"))), u64(number("compute.rate")))
	for _, field := range strings.Fields("rows width steps") {
		terms = append(terms, u32(uint32(number("compute.idle."+field)))...)
	}
	share := func(field string) []byte {
		x, isFloat := value(field).(float64)
		if !isFloat {
			x = float64(number(field))
		}
		return u64(math.Float64bits(x))
	}
	terms = slices.Concat(terms, u64(number("compute.expiry")), share("compute.budget"))
	if number("compute.accelerators") > 0 {
		var imitated byte
		if value("compute.imitated") == true {
			imitated = 1
		}
		terms = append(append(terms, share("compute.served_cap")...), imitated)
	}
	terms = append(terms, encodeSchedule(number, file.Level)...)
	terms = append(terms, u32(uint32(len(file.Model)))...)
	dimensions := map[string]int64{}
	for _, m := range file.Model {
		for _, feature := range m.Accepts {
			if size, ok := strings.CutPrefix(feature, "embeddings."); ok {
				dimensions[m.Name], _ = strconv.ParseInt(size, 10, 64)
			}
		}
		model, bad := m.encode()
		terms, err = append(terms, model...), errors.Join(err, bad)
	}
	terms = append(terms, u32(uint32(len(file.Node)))...)
	for _, n := range file.Node {
		if n.Rack != "" {
			n.Role += "/" + n.Rack
		}
		terms = slices.Concat(terms, name(n.Name), name(n.Role), key(n.Key), name(n.Addr), name(n.Public), u32(uint32(len(n.Gateways))))
		for _, gateway := range n.Gateways {
			terms = append(terms, name(gateway)...)
		}
		terms = append(terms, name(n.Party)...)
	}
	a, r := &Accord{ID: sum(tag("accord"), terms), dimensions: dimensions}, &reader{data: terms}
	a.terms = append(a.terms, r.terms())
	return a, errors.Join(err, r.end(), a.Amend(text))
}

func (a *Accord) domain(x string) []byte { return append(tag(x), a.ID[:]...) }

func (a *Accord) isMajority(signers map[string]bool) bool { return len(signers) > a.replicas()/2 }

func (a *Accord) replicas() (count int) {
	for n := range a.at(0).keys {
		if n.role == "replica" {
			count++
		}
	}
	return count
}

// anyEpoch stands for the epoch of a statement that is about none, and so is good under any key.
const anyEpoch = 0

// signs reports whether a signature is under the key that its signer had for an epoch, or a later one.
func (a *Accord) signs(epoch uint64, role, signer string, message, signature []byte) bool {
	var tried []byte
	for _, t := range slices.Backward(a.since(epoch)) {
		if key := t.keys[node{signer, role}]; key != nil && !bytes.Equal(key, tried) {
			tried = key
			if ed25519.Verify(key, message, signature) {
				return true
			}
		}
	}
	return false
}

// signed reads and checks the signature of the statement whose body began at from.
func (a *Accord) signed(r *reader, from int, epoch uint64, kind, role string) (signer string) {
	signer = r.name()
	message := append(a.domain(kind), r.since(from)...)
	r.require(a.signs(epoch, role, signer, message, r.take(64)), "a "+kind+" is not signed by a "+role)
	return signer
}

func (a *Accord) checkpointText(epoch uint64, root Hash) string {
	return fmt.Sprintf("tapseal/%x\n%d\n%s\n", a.ID, epoch, base64.StdEncoding.EncodeToString(root[:]))
}

// Checkpoint checks a signed note, and returns the epoch log's size and root that a majority of replicas signed.
func (a *Accord) Checkpoint(note string) (epoch uint64, root Hash, _ error) {
	text, signatures, _ := strings.Cut(note, "\n\n")
	if lines := strings.Split(text, "\n"); len(lines) == 3 {
		epoch, _ = strconv.ParseUint(lines[1], 10, 64)
		b, _ := base64.StdEncoding.DecodeString(lines[2])
		copy(root[:], b)
	}
	if text+"\n" != a.checkpointText(epoch, root) {
		return 0, root, errors.New("not a checkpoint of this accord")
	}
	signers := map[string]bool{}
	for line := range strings.Lines(signatures) {
		if words := strings.Fields(line); len(words) == 3 {
			if b, _ := base64.StdEncoding.DecodeString(words[2]); len(b) == 68 && a.signs(epoch, "replica", words[1], []byte(text+"\n"), b[4:]) {
				signers[words[1]] = true
			}
		}
	}
	if !a.isMajority(signers) {
		return 0, root, errors.New("no majority signed the checkpoint")
	}
	return epoch, root, nil
}
