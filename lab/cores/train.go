package cores

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
)

// This file is the training job, so that the drill needs no framework. It is a neural language model over bytes: the
// embeddings of the last few are added up, and go through a ReLU and then a softmax layer. It has 1.2 million parameters.

const (
	window       = 8 // bytes from which the next is predicted
	hidden       = 512
	learningRate = 0.002
)

type network struct {
	embedding [window][256][hidden]float32
	output    [256][hidden]float32
}

func newNetwork() *network {
	n := new(network)
	for position := range n.embedding {
		for b := range n.embedding[position] {
			for i := range hidden {
				n.embedding[position][b][i] = float32(rand.NormFloat64() / window)
			}
		}
	}
	return n
}

// learn takes one step of gradient descent on predicting the last byte of an example, and returns the loss before it, in bits.
func (n *network) learn(example []byte) float64 {
	var state, gradient [hidden]float32
	for position, b := range example[:window] {
		for i, x := range &n.embedding[position][b] {
			state[i] += x
		}
	}
	for i := range state {
		state[i] = max(state[i], 0)
	}
	var odds [256]float64
	var total float64
	for b := range odds {
		var logit float32
		for i, w := range &n.output[b] {
			logit += w * state[i]
		}
		odds[b] = math.Exp(float64(logit))
		total += odds[b]
	}

	wanted := int(example[window])
	for b := range odds {
		delta := float32(odds[b] / total)
		if b == wanted {
			delta--
		}
		for i, w := range &n.output[b] {
			gradient[i] += delta * w
			n.output[b][i] -= learningRate * delta * state[i]
		}
	}
	for position, b := range example[:window] {
		for i, g := range &gradient {
			if state[i] > 0 {
				n.embedding[position][b][i] -= learningRate * g
			}
		}
	}
	return -math.Log2(odds[wanted] / total)
}

// meanLoss learns from so many examples, taken from text at random, and returns their mean loss.
func (n *network) meanLoss(text []byte, examples int) (loss float64) {
	for range examples {
		loss += n.learn(text[rand.N(len(text)-window):]) / float64(examples)
	}
	return loss
}

// Train trains the model on a text until ctx ends, and writes the loss to log as it falls.
func Train(ctx context.Context, text []byte, log io.Writer) error {
	const examples = 2000
	if len(text) <= window {
		return fmt.Errorf("the text must have more than %d bytes", window)
	}
	for n, seen := newNetwork(), examples; ctx.Err() == nil; seen += examples {
		fmt.Fprintf(log, "%d examples: %.3f bits a byte\n", seen, n.meanLoss(text, examples))
	}
	return nil
}
