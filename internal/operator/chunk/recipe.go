package chunk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// PackSize is the size at which a pack takes no more chunks.
const PackSize = 256 << 10

// maxPrompt bounds what a recipe may add up to. No tap admits a prompt that comes near it.
const maxPrompt = 256 << 20

var errMalformed = errors.New("malformed recipe")

// A Recipe says how to put a prompt together. It names only packs, and never other recipes, so there are no chains.
type Recipe struct {
	Packs []shard.Segment
	runs  []run
}

// A run is some consecutive bytes of one of a recipe's packs.
type run struct{ pack, offset, size uint64 }

// A Plan is how to store a prompt.
type Plan struct {
	Recipe
	Sources []*Pack   // the packs that it uses, and that are stored already
	New     []NewPack // those to store; there is at least one
}

// A NewPack is a pack with its text.
type NewPack struct {
	Segment shard.Segment
	Chunks  []Chunk
	Text    []byte
}

// NewPlan plans to store a prompt, given its chunks and their places. The new packs get consecutive blocks, which end
// with that of last. There is at most one for each [PackSize] of the prompt, rounded up.
func NewPlan(prompt []byte, chunks []Chunk, places []Place, last shard.Segment) *Plan {
	p := &Plan{Sources: chooseSources(len(prompt), chunks, places), New: make([]NewPack, 1)}
	numbers := make(map[*Pack]int, len(p.Sources))
	for i, source := range p.Sources {
		numbers[source], p.Packs = i, append(p.Packs, source.Segment)
	}
	unstored := 0
	for i, c := range chunks {
		if places[i].Pack == nil {
			unstored += int(c.Size)
		}
	}
	p.New[0].Text = make([]byte, 0, min(unstored, PackSize+maxSize))
	for i, c := range chunks {
		if number, ok := numbers[places[i].Pack]; ok {
			p.add(number, places[i].Offset, c.Size)
		} else {
			if len(p.New[len(p.New)-1].Text) >= PackSize {
				p.New = append(p.New, NewPack{Text: make([]byte, 0, min(len(prompt), PackSize+maxSize))})
			}
			own := &p.New[len(p.New)-1]
			p.add(len(p.Sources)+len(p.New)-1, len(own.Text), c.Size)
			own.Chunks, own.Text = append(own.Chunks, c), append(own.Text, prompt[:c.Size]...)
		}
		prompt = prompt[c.Size:]
	}
	for i := range p.New {
		p.New[i].Segment = shard.Segment{Stream: last.Stream, Start: last.Start - uint64(len(p.New)-1-i)}
		p.Packs = append(p.Packs, p.New[i].Segment)
	}
	return p
}

// MaxSources returns the most sources that a prompt of some size has, and the most text that they have together. An
// opening reads each of them whole, and a client could otherwise take every chunk from another large pack.
func MaxSources(prompt int) (packs, size int) { return 64 + prompt/(4<<10), 4*PackSize + 4*prompt }

// chooseSources returns the packs that supply most of a prompt, within [MaxSources], in the order of their segments.
func chooseSources(prompt int, chunks []Chunk, places []Place) []*Pack {
	supplies := map[*Pack]int{}
	for i, at := range places {
		if at.Pack != nil {
			supplies[at.Pack] += int(chunks[i].Size)
		}
	}
	sources := slices.SortedFunc(maps.Keys(supplies), func(a, b *Pack) int {
		return cmp.Or(cmp.Compare(supplies[b], supplies[a]), cmp.Compare(b.number, a.number))
	})
	const worthNaming = 64
	packs, size := MaxSources(prompt)
	sources = slices.DeleteFunc(sources, func(p *Pack) bool {
		if packs == 0 || p.size > size || supplies[p] < worthNaming {
			return true
		}
		packs, size = packs-1, size-p.size
		return false
	})
	slices.SortFunc(sources, func(a, b *Pack) int { return a.Segment.Compare(b.Segment) })
	return sources
}

func (r *Recipe) add(pack, offset int, size uint16) {
	next := run{uint64(pack), uint64(offset), uint64(size)}
	if n := len(r.runs) - 1; n >= 0 && r.runs[n].pack == next.pack && r.runs[n].offset+r.runs[n].size == next.offset {
		r.runs[n].size += next.size
	} else {
		r.runs = append(r.runs, next)
	}
}

// Append appends the recipe's encoding: its packs as one field, and then three varints for each run.
func (r *Recipe) Append(b []byte) []byte {
	b = shard.AppendField(b, shard.AppendSources(nil, r.Packs))
	for _, run := range r.runs {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, run.pack), run.offset), run.size)
	}
	return b
}

// ParseRecipe is the inverse of [Recipe.Append].
func ParseRecipe(b []byte) (r Recipe, err error) {
	c := shard.Cursor{Rest: b}
	r.Packs, err = shard.ParseSources(c.Field())
	for len(c.Rest) > 0 {
		r.runs = append(r.runs, run{c.Number(), c.Number(), c.Number()})
	}
	if err != nil || c.Failed {
		return Recipe{}, errMalformed
	}
	return r, nil
}

// Join returns the prompt, given the text of each of r.Packs.
func (r *Recipe) Join(texts [][]byte) ([]byte, error) {
	parts, total := make([][]byte, len(r.runs)), uint64(0)
	for i, run := range r.runs {
		if run.pack >= uint64(len(texts)) {
			return nil, errMalformed
		}
		size := uint64(len(texts[run.pack]))
		if run.offset > size || run.size > size-run.offset || total+run.size > maxPrompt {
			return nil, errMalformed
		}
		parts[i], total = texts[run.pack][run.offset:][:run.size], total+run.size
	}
	return slices.Concat(parts...), nil
}
