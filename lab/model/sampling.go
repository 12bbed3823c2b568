package model

// This file has the sampling settings that most requests leave alone. The model chooses a token in two steps,
// a class and then a word, so they apply to each step's 16 choices and not to the vocabulary as a whole.

// penalties make the words that an answer has already used less likely, or more if they are negative.
type penalties struct {
	frequency, presence float32
	repetition          float32                   // 0 for none
	used                [Choices * Choices]uint32 // how often each token has been generated
}

// apply changes the logits of the words of one class.
func (p *penalties) apply(logits *[Choices]float32, class int) {
	for i, n := range p.used[class*Choices:][:Choices] {
		if n == 0 {
			continue
		}
		if p.repetition != 0 && logits[i] > 0 {
			logits[i] /= p.repetition
		} else if p.repetition != 0 {
			logits[i] = float32(logits[i] * p.repetition)
		}
		logits[i] -= float32(float32(n)*p.frequency) + p.presence
	}
}

// A cutoff limits a choice to the likeliest words.
type cutoff struct {
	topP, minP float32
	topK       uint32 // 0 for no limit
}

// apply keeps the largest weights, and sets the others to zero. It stops when it has the share topP of the total, or topK
// weights, or all that are at least minP. The largest weight is 1, and is always kept.
func (c cutoff) apply(weights *[Choices]float32) {
	var (
		nucleus     [Choices]float32
		total, kept float32
	)
	for _, w := range weights {
		total += w
	}
	for n := range uint32(Choices) {
		best := 0
		for i, w := range weights {
			if w > weights[best] {
				best = i
			}
		}
		if n > 0 && weights[best] < c.minP {
			break
		}
		nucleus[best] += weights[best]
		kept, weights[best] = kept+weights[best], 0
		if kept >= float32(c.topP*total) || n+1 == c.topK {
			break
		}
	}
	*weights = nucleus
}
