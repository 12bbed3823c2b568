package model

import "strings"

// A Token is one word of the vocabulary. Its high four bits are the word's
// class, and its low four the word's index in that class.
type Token uint8

const (
	// Choices is how many classes there are, and how many words each has.
	Choices = 16

	// endOfText ends an answer, unless the request says to ignore it.
	endOfText Token = 255
)

// Text returns the token as it appears in an answer: four bytes on average.
func (t Token) Text() string { return vocabulary[t] }

var vocabulary = func() (v [Choices * Choices]string) {
	for i, word := range strings.Fields(words) {
		v[i] = " " + word
	}
	v[253], v[254], v[endOfText] = ",", ".", ".\n"
	return v
}()

const words = `
a I an the this that each all any some no one two few my our
he she it we you they me him her us who his its your what how
of to in on at by for with from up out off as into over near
and or but so if yet nor when then now not too also just once why
is am are was be has had do did can may will must go got let
see say ask get put run set sit try use win add buy cut dig eat
fly fix hit lay mix nod owe pay rub sew tap tie wait walk make keep
man boy girl kid son aunt king cook crew fan foe guy pal spy vet ally
cat dog fox hen cow pig owl bee ant elk ape bat eel ram ox yak
sun moon sky sea air ice fog rain wind bay hill oak elm mud ash dew
box bag cup jar key map net pen pot rug bed cap hat mug pin log
egg tea jam pie nut fig ham oat rye bun rice soup pea oil yam corn
day eve age era end way job law art war aim act fee tax sum idea
arm ear eye leg lip toe rib jaw car bus van inn hut road town door
old new big low hot dry wet red shy sad odd raw fit far ill icy
good long calm kind dim apt bad due fun oh ago via per
`
