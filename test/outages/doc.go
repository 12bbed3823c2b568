// Package outages tests that answers wait while there is no majority of replicas, or too few vaults.
package outages
