package model

// This file has the sampling settings that most requests leave alone. The model chooses a token in two steps,
// a class and then a word, so they apply to each step's 16 choices and not to the vocabulary as a whole.

// penalties make the words that an answer has already used less likely, or more if they are negative.
type penalties struct {
	frequency, presence float32
	used                [Choices * Choices]uint32 // how often each token has been generated
}

// apply changes the logits of the words of one class.
func (p *penalties) apply(logits *[Choices]float32, class int) {
	for i, n := range p.used[class*Choices:][:Choices] {
		if n > 0 {
			logits[i] -= float32(float32(n)*p.frequency) + p.presence
		}
	}
}

// keepNucleus keeps the largest weights that together make up the share topP of the total, and sets the
// others to zero. It always keeps one.
func keepNucleus(weights *[Choices]float32, topP float32) {
	var (
		nucleus     [Choices]float32
		total, kept float32
	)
	for _, w := range weights {
		total += w
	}
	for range Choices {
		best := 0
		for i, w := range weights {
			if w > weights[best] {
				best = i
			}
		}
		nucleus[best] += weights[best]
		kept, weights[best] = kept+weights[best], 0
		if kept >= float32(topP*total) {
			break
		}
	}
	*weights = nucleus
}
