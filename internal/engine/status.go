package engine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine/streams"
)

// This file compares what a server says about itself with a profile. Known answers are a few short requests, so they miss a
// difference that only other requests bring out, such as a template that writes a rare kind of message in another way.

// A status is what a server says about itself.
type status struct {
	engine  string // its key in dialects
	modelID string // its own name for the model
	context uint32 // for one request

	routed   bool      // the rest is what a router's worker says; see smg.go
	run      string    // see run.go
	shares   bool      // that run offers a shared connection; see sharing.go
	loaded   string    // the model's checksum, if each response has it; see readRun
	checksum string    // the same, even if only a router's worker gives it
	size     uint64    // of the weights; only llama.cpp gives it
	weights  wire.Hash // of what it has loaded; only the plugin for vLLM gives it
	parent   string    // the base model's name, if the model is a LoRA adapter

	build       string
	template    string // only llama.cpp gives it
	weightsPath string

	// Only SGLang gives these.
	flags string // those that change an answer
	flaw  error  // why its flags rule it out; one of a few fixed values, so that statuses can be compared
}

// status asks the server about the model of the given name, or about its first model if it has no such name. It leaves the
// rest to [Server.addBuild].
func (s *Server) status(ctx context.Context, name string) (status, error) {
	st, err := s.ownStatus(ctx, name)
	if err != nil || !st.routed {
		return st, err
	}
	worker, err := s.worker(ctx, st.modelID)
	if err != nil {
		return status{}, err
	}
	behind, err := worker.ownStatus(ctx, st.modelID)
	behind.modelID, behind.routed, behind.run, behind.loaded, behind.shares = st.modelID, true, "", "", false
	return behind, err
}

// A listedModel is an entry of a server's /v1/models.
type listedModel struct {
	ID          string `json:"id"`
	OwnedBy     string `json:"owned_by"`
	MaxModelLen uint32 `json:"max_model_len"` // vLLM and SGLang
	Meta        struct {
		Context uint32 `json:"n_ctx"`
		Size    uint64 `json:"size"`
	} `json:"meta"` // llama.cpp
	Root    string    `json:"root"` // where its weights came from
	Parent  string    `json:"parent"`
	Weights wire.Hash `json:"tapseal_weights"`

	loaded string // see status
	shares bool
}

// list returns the server's models, of which there is at least one.
func (s *Server) list(ctx context.Context) ([]listedModel, error) {
	var list struct {
		Data []listedModel `json:"data"`
	}
	began := time.Now()
	header, err := s.getWithHeader(ctx, "/v1/models", &list)
	if ctx.Err() == nil {
		s.queue.notePoll(began, errors.Is(err, context.DeadlineExceeded))
	}
	if err != nil {
		if ctx.Err() == nil {
			s.joinsTokens.Store(false) // It may be restarting, with other flags.
			s.doubted.Clear()
		}
		return nil, err
	}
	if len(list.Data) == 0 {
		return nil, fmt.Errorf("the engine at %s has no model", s)
	}
	if _, checksums := readRun(header); len(checksums) == len(list.Data) {
		for i, checksum := range checksums {
			list.Data[i].loaded = checksum
		}
	}
	for i := range list.Data {
		list.Data[i].shares = header.Get(streams.Offer) == "1"
	}
	return list.Data, nil
}

// Models returns one name for each of the server's models, such as a base model and its adapters. Given a name, it returns
// just that, unless the server has several models and does not know it.
func (s *Server) Models(ctx context.Context, only string) ([]string, error) {
	list, err := s.list(ctx)
	if err != nil {
		return nil, fmt.Errorf("is an engine running at %s? %w", s, err)
	}
	var names []string
	for i, m := range list {
		same := func(other listedModel) bool { return m.Root != "" && other.Root == m.Root }
		if m.ID == only {
			return []string{only}, nil
		} else if m.Parent != "" || !slices.ContainsFunc(list[:i], same) {
			names = append(names, m.ID)
		}
	}
	switch {
	case only == "":
		return names, nil
	case len(names) > 1:
		return nil, fmt.Errorf("the engine at %s has the models %q, and none is called %q; "+
			"use one of those names, or restart it with this one", s, names, only)
	}
	return []string{only}, nil
}

// ownStatus is like status, but does not look behind a router.
func (s *Server) ownStatus(ctx context.Context, name string) (status, error) {
	list, err := s.list(ctx)
	if err != nil {
		return status{}, err
	}
	m := list[0]
	for _, other := range list {
		if other.ID == cmp.Or(s.model, name) {
			m = other
		}
	}
	st := status{engine: engineOwnedBy(m.OwnedBy), modelID: m.ID, context: max(m.MaxModelLen, m.Meta.Context)}
	st.weights, st.parent, st.run, st.loaded, st.size = m.Weights, m.Parent, s.runs.only(), m.loaded, m.Meta.Size
	st.checksum, st.shares = m.loaded, m.shares && st.run != ""
	st.routed = st.context == 0 && slices.Contains(smgOwners, m.OwnedBy)
	for _, other := range list {
		if other.ID == m.Parent {
			st.context = cmp.Or(st.context, other.MaxModelLen)
		}
	}
	return st, nil
}

// addBuild asks the server about its build, its flags, its chat template and its weights.
func (s *Server) addBuild(ctx context.Context, st *status, d *dialect) error {
	if st.routed {
		worker, err := s.worker(ctx, st.modelID)
		if err != nil {
			return err
		}
		s = worker
	}
	var about map[string]any
	if err := s.get(ctx, d.aboutPath, &about); err != nil {
		return err
	}
	text := func(name string) string { value, _ := about[name].(string); return value }
	st.build, st.weightsPath = text("version")+text("build_info"), text("model_path") // each engine has one of the two
	switch st.engine {
	case LlamaCpp:
		st.template = text("chat_template")
	case SGLang: // It gives only the template's name.
		st.flags, st.flaw = sglangSettings(about).flags(d), sglangSettings(about).flaw(d)
	}
	return nil
}

// checkedStatus returns the server's status, or an [inference.ErrWrongAnswer] if that differs from a profile.
func (s *Server) checkedStatus(ctx context.Context, m *wire.Model) (status, error) {
	st, err := s.status(ctx, m.Name)
	if d := dialects[m.Engine]; err == nil && d != nil && (m.Build != "" || m.Template != wire.Hash{}) {
		err = s.addBuild(ctx, &st, d)
	}
	differs := func(format string, args ...any) error {
		return fmt.Errorf("%w: "+format, append([]any{inference.ErrWrongAnswer}, args...)...)
	}
	var hint string
	if firstVersions[m.Engine] != nil {
		hint = "; if the profile was made from this very server, declare the model again under a new name"
	}
	switch {
	case err != nil:
		return st, err
	case s.JoinsTokens() && dialects[m.Engine].errorOfJoin() == errJoins:
		return st, errJoins
	case st.context != m.Context:
		return st, differs("its context is %d tokens, and that of %s is %d; long answers would end elsewhere", st.context, m.Name, m.Context)
	case differ(st.weights, m.Weights):
		return st, differs("the hash of its weights is %s, and that of %s is %s", st.weights, m.Name, m.Weights)
	case st.flaw != nil:
		return st, differs("%w", st.flaw)
	case st.flags != "" && DescribeBuild(statedFlags(m.Engine, st.flags), m.Flags) != m.Flags:
		return st, differs("its flags are %q, and those of %s are %q", st.flags, m.Name, m.Flags)
	case st.build != "" && namesVersion(&m.Profile) && !namesBuild(&m.Profile, st.build):
		return st, differs("its build is %q, and that of %s is %q%s", st.build, m.Name, m.Build, hint)
	case st.template != "" && m.Template != wire.Hash{} && !isTemplate(m.Template, st.template):
		return st, differs("its chat template is not that of %s%s", m.Name, hint)
	case differ(st.checksum, statedChecksum(&m.Profile)):
		return st, differs("the checksum of its weights and chat template is %s, and that of %s is %s", st.checksum, m.Name, statedChecksum(&m.Profile))
	}
	return st, nil
}

// checksumStart comes before the checksum in a profile's build. A known answer reads only some of the weights, and takes only
// some of a template's branches. The checksum covers them all.
const checksumStart = ", loaded="

var checksumInBuild = regexp.MustCompile(checksumStart + `\w+`)

// HidesWeights reports whether the server answers, and its responses lack the checksum of a model.
func (s *Server) HidesWeights(ctx context.Context, name string) bool {
	st, err := s.status(ctx, name)
	return err == nil && st.loaded == ""
}

// statedChecksum returns the checksum that a profile's server gave, or "" if it gave none.
func statedChecksum(p *wire.Profile) string {
	return strings.TrimPrefix(checksumInBuild.FindString(p.Build), checksumStart)
}

// firstVersions matches the start of a build that is a version as each engine reports it.
var firstVersions = map[string]*regexp.Regexp{
	firstLlamaCpp: regexp.MustCompile(`^b\d+-\w+(,|$)`),
	firstVLLM:     regexp.MustCompile(`^\d+\.\d+\.\d+[\w.+]*(,|$)`),
	firstSGLang:   regexp.MustCompile(`^\d+\.\d+\.\d+[\w.+]*(,|$)`),
}

// namesVersion reports whether a profile has its server's version. One of a first dialect may have a person's words in its place.
// No server would have that profile if they were compared, and its samples would never get a verdict.
func namesVersion(p *wire.Profile) bool {
	version := firstVersions[p.Engine]
	return p.Build != "" && (version == nil || version.MatchString(p.Build))
}

// namesBuild reports whether a profile's build has the words that a server gives as its version. In one of a first dialect
// a person may have left out a suffix, such as +cpu.
func namesBuild(p *wire.Profile, reported string) bool {
	words := func(text string) []string {
		return strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" ,;()", r) })
	}
	return !slices.ContainsFunc(words(reported), func(word string) bool {
		release, _, _ := strings.Cut(word, "+")
		return !slices.Contains(words(p.Build), word) && (firstVersions[p.Engine] == nil || !slices.Contains(words(p.Build), release))
	})
}

// isTemplate reports whether a profile's hash is that of a template, or of its file. llama.cpp leaves out a file's last line break,
// and turns CRLF into LF.
func isTemplate(declared wire.Hash, reported string) bool {
	return slices.ContainsFunc([]string{reported, reported + "\n"}, func(text string) bool {
		return declared == sha256.Sum256([]byte(text)) || declared == sha256.Sum256([]byte(strings.ReplaceAll(text, "\n", "\r\n")))
	})
}

// DescribeBuild returns a profile's build or its flags, given what its server reports and what a person says.
func DescribeBuild(reported, said string) string {
	if said == "" || reported == "" || said == reported || strings.HasPrefix(said, reported+",") {
		return cmp.Or(said, reported)
	}
	return reported + ", " + said
}

// CheckProfilesDiffer returns an error if an amendment that declares the models would have nodes take one server for another.
// They look for a profile on the servers of every name that has ever stood for it (see [Servers.For]).
func CheckProfilesDiffer(a *wire.Accord, models []wire.Model) error {
	named := map[string][]*wire.Model{}
	for i, m := range models {
		rivals := slices.Clone(named[m.Name])
		named[m.Name] = append(named[m.Name], &models[i])
		if !a.Declares(m.Name, m.Digest()) {
			for terms := range a.Since(0) {
				for _, old := range terms.ProfilesOf(m.Name) {
					rivals = append(rivals, old)
				}
			}
		}
		if slices.ContainsFunc(rivals, func(old *wire.Model) bool { return confusable(&old.Profile, &m.Profile) }) {
			return fmt.Errorf("the new profile of %s describes another server than an earlier one did, but has the same "+
				"known answers, and its server reports the same. Nodes would take each server for the other, and honest "+
				"answers could be mismatches. Declare it under a new name, with servers of its own", m.Name)
		}
	}
	return nil
}

// confusable reports whether two profiles describe different servers, and yet nothing that a node checks tells the two apart.
// A gateway would then serve each profile from both servers, and a replayer would replay both on one.
func confusable(p, q *wire.Profile) bool {
	if !Serves(p) || !Serves(q) || dialects[p.Engine].owner != dialects[q.Engine].owner || p.Context != q.Context {
		return false
	}
	for _, k := range p.KnownAnswers {
		if slices.ContainsFunc(q.KnownAnswers, func(other wire.KnownAnswer) bool { return sameRequest(k, other) && k.Answer != other.Answer }) {
			return false
		}
	}
	version := func(build string) string { v, _, _ := strings.Cut(build, ","); return v }
	builds := namesVersion(p) && namesVersion(q) && !namesBuild(p, version(q.Build)) && !namesBuild(q, version(p.Build))
	// A profile of the first dialect may have the hash of the template's file, and so two hashes may stand for one template.
	unsure := p.Engine == firstLlamaCpp || q.Engine == firstLlamaCpp
	flags := p.Engine == q.Engine && statesFlags(p) && statesFlags(q) && differ(version(p.Flags), version(q.Flags))
	if builds || flags || dialects[p.Engine].owner == "llamacpp" && !unsure && differ(p.Template, q.Template) {
		return false
	}
	// What only one of them states may differ too.
	templates := p.Template != q.Template && (!unsure || !differ(p.Template, q.Template))
	return templates || p.Weights != q.Weights || p.Tokenizer != q.Tokenizer || otherFlags(p, q) || p.Hardware != q.Hardware ||
		checksumInBuild.ReplaceAllString(p.Build, "") != checksumInBuild.ReplaceAllString(q.Build, "")
}

// statesFlags reports whether a profile's flags begin with what its server reports, which nodes compare.
func statesFlags(p *wire.Profile) bool {
	return dialects[p.Engine].settings != nil || (p.Engine == VLLM || p.Engine == fourthVLLM) && statedSizes.MatchString(p.Flags)
}

// otherFlags reports whether two profiles may describe servers with different flags. A later dialect reads more of a server's flags
// than an earlier one, so a profile that is made again from the same server has more. Then a person's words must be the same.
func otherFlags(p, q *wire.Profile) bool {
	if p.Engine == q.Engine || p.Flags == q.Flags {
		return p.Flags != q.Flags
	}
	words := func(p *wire.Profile) string {
		if !statesFlags(p) {
			return p.Flags
		}
		_, said, _ := strings.Cut(p.Flags, ", ")
		return said
	}
	return words(p) != words(q)
}

// differ reports whether two profiles both state something, and state it differently.
func differ[T comparable](a, b T) bool {
	var unstated T
	return a != b && a != unstated && b != unstated
}

func sameRequest(k, other wire.KnownAnswer) bool {
	return k.Prompt == other.Prompt && k.MaxTokens == other.MaxTokens && k.Temperature == other.Temperature && k.Seed == other.Seed && !k.Salted && !other.Salted
}
