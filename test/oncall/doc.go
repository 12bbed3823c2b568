// Package oncall tests what the operator is told of its own requests and standing, inside its site.
package oncall
