// Package console tests the office's console against a running cluster. browser_test.go drives its
// pages in headless Chromium, and api_test.go uses its API as a program would.
//
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package console
