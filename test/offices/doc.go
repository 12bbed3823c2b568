// Package offices tests clusters with several offices: that any one can do the work alone, and that two which act at
// once do no harm.
package offices
