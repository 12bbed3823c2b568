// Package levels tests upgrades under load: one party at a time, back again, and on to the next level. The later release is
// this source with the build tag nextlevel. It also holds each level's formats fixed, in frozen_test.go.
package levels
