// Package e2e tests the whole job from outside, on clusters of real processes:
// serving, committing, sealing, drawing, revealing, replaying and judging.
package e2e
