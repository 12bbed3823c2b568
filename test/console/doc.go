// Package console tests the office's console against a running cluster: its pages in
// headless Chromium, and its API as a program would use it.
package console
