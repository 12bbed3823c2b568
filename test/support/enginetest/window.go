package enginetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These are GGUF's numbers for the types of its metadata.
const (
	ggufUint32, ggufFloat32, ggufString, ggufArray uint32 = 4, 6, 8, 9
)

// A gguf is a part of a model's file that is being read or written.
type gguf struct{ bytes.Buffer }

func (g *gguf) u32() uint32  { return binary.LittleEndian.Uint32(g.Next(4)) }
func (g *gguf) u64() uint64  { return binary.LittleEndian.Uint64(g.Next(8)) }
func (g *gguf) text() string { return string(g.Next(int(g.u64()))) }

func (g *gguf) skipValue(kind uint32) {
	switch kind {
	case ggufString:
		g.text()
	case ggufArray:
		item := g.u32()
		for range g.u64() {
			g.skipValue(item)
		}
	default:
		g.Next([]int{1, 1, 2, 2, 4, 4, 4, 1, 10: 8, 8, 8}[kind])
	}
}

// passed returns the bytes that read consumes.
func (g *gguf) passed(read func()) []byte {
	before := g.Bytes()
	read()
	return before[:len(before)-g.Len()]
}

func (g *gguf) put(values ...any) {
	for _, value := range values {
		if text, ok := value.(string); ok {
			g.put(uint64(len(text)), []byte(text))
		} else {
			binary.Write(g, binary.LittleEndian, value) // a buffer takes anything
		}
	}
}

func (g *gguf) align() { g.put(make([]byte, -g.Len()&31)) }

// Windowed returns the path of a copy of the test model in which two of the three layers have a sliding window.
// llama.cpp has an architecture that differs from Llama's only in that, and in attention sinks.
func Windowed(t testing.TB, window uint32) string {
	t.Helper()
	const architecture, layers, heads = "granite_swa", 3, 4
	file, err := os.ReadFile(Weights())
	if err != nil {
		t.Fatal(err)
	}
	var in, head, data gguf
	in.put(file)
	head.put(in.Next(8))
	tensors, keys := in.u64(), in.u64()
	head.put(tensors+layers, keys+3,
		architecture+".logit_scale", ggufFloat32, float32(1),
		architecture+".attention.sliding_window", ggufUint32, window,
		architecture+".attention.sliding_window_pattern", ggufArray, ggufUint32, uint64(layers), []uint32{1, 1, 0})
	for range keys {
		name, value := in.text(), in.passed(func() { in.skipValue(in.u32()) })
		if name == "general.architecture" {
			head.put(name, ggufString, architecture)
		} else {
			head.put(strings.Replace(name, "llama.", architecture+".", 1), value)
		}
	}
	for range tensors {
		head.put(in.text(), in.passed(func() { in.Next(8*int(in.u32()) + 4 + 8) }))
	}
	in.Next((in.Len() - len(file)) & 31)
	data.put(in.Bytes())
	for layer := range layers {
		data.align()
		head.put(fmt.Sprintf("blk.%d.attn_sinks.weight", layer), uint32(1), uint64(heads), uint32(0), uint64(data.Len()))
		data.put([heads]float32{-1000, -1000, -1000, -1000}) // so they draw no attention
	}
	head.align()
	data.align()
	path := filepath.Join(t.TempDir(), "windowed.gguf")
	if err := os.WriteFile(path, append(head.Bytes(), data.Bytes()...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
