// Package standing tests, on running clusters, that the office shows no green that was not earned.
package standing
