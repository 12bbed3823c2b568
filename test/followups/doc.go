// Package followups tests, on whole clusters, that the office's orders catch cheats and never harm an honest operator.
package followups
