// Package balancers tests two taps behind the real HAProxy, nginx and Traefik, as the guide configures each. Its tests
// are all long ones, and need root. test/deploy has those that need only HAProxy.
package balancers
