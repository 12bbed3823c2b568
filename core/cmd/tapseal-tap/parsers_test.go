package main

import (
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/test/support/knownbug"
)

// Package tap signs the receipts and the lane. No flaw in the parsers is known, so this shows only what one would reach.
func TestWhatSignsForATapLinksNoParserOfRequests(t *testing.T) {
	var err error
	if slices.ContainsFunc(list(t, "-deps", core+"tap"), func(p goPackage) bool { return p.ImportPath == core+"openai" }) {
		err = errors.New("they share a process")
	}
	knownbug.Shows(t, err, "share a process")
}
