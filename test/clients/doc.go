// Package clients tests a running cluster with the clients that people really use: the quick-starts of the
// common libraries, curl, and a browser. It also tests our own packages that check receipts, in Go, JavaScript and Python.
//
// The JavaScript quick-starts are in testdata, with pinned versions. They need npm and its registry, so they
// are long tests. Those in Python are in testdata/python, and need the environment that "bash .ci/run python" installs,
// with TAPSEAL_PYTHON naming its folder. To see the count of those that work, run
//
//	TAPSEAL_LONG=1 go test -v -run QuickStarts ./test/clients
//
// Codex, Claude Code, guidellm and LiteLLM's router are run as whole programs, in long tests. guidellm needs TAPSEAL_VLLM, for
// torch. "bash .ci/long agents" takes the first two through each of their tools, with the scripted engine of engine_test.go.
package clients
