// Package deploy tests what the engineers who run a cluster do: making keys,
// assembling and amending the accord, watching nodes and restarting them.
package deploy
