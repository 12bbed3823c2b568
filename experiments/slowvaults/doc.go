// Package slowvaults measures how long frames wait when two neighbouring vaults are slow. It runs 64 of the product's
// writers and 18 of its vaults on the fake clock, with a queue before each vault that stands for its machine.
//
//	TAPSEAL_LONG=1 go test -v ./slowvaults
//
// For placement at random, set choices to 1 in internal/operator/retention/prefer.go. The results are in
// journal/retaining-a-frame.md.
package slowvaults
