// Package age tests that reading a period costs that period, however old the inspection is.
//
// Real replicas would take a year to make a year of hourly epochs. So history_test.go signs such a history, and plays replicas
// that serve it to the real reader and the real console. To time a reader with no cache on a year of 64 links and 3,000 samples:
//
//	TAPSEAL_LONG=1 go test ./test/age -run Year -v
package age
