package verify

import "slices"

// Watch checks a replica's watch, and returns the taps that it says were silent.
func (a *Accord) Watch(data []byte) (silent []string, _ error) {
	r := &reader{data: data}
	r.require(r.name() == "epoch-watch", "not a watch")
	body := r.at
	epoch, form := r.count(), r.u8()
	final := form == 1
	r.require(form <= 2, "the watch has an unknown form")
	if form == 2 {
		r.require(r.u64() > 0, "the watch names no boot")
		r.count()
	}
	r.require(epoch > 0, "the watch has no epoch")
	_, silent = r.gaps()
	_, _, _ = r.count(), r.count(), r.count() // slept, the date and the odometer
	earlier, _ := r.gaps()
	r.require(r.count() <= earlier, "the watch began after the previous one was closed")
	if final {
		r.gaps()
	} else {
		r.count()
	}
	r.count() // the doubt, or the second ledger time
	a.signed(r, body, epoch, "epoch-watch", "replica")
	return silent, r.end()
}

func (r *reader) gaps() (length uint64, silent []string) {
	length = r.count()
	set := func() {
		var least uint64
		r.each(func() {
			from, to := r.u64(), r.u64()
			r.require(least <= from && from < to && to <= length, "a set is out of order, or goes beyond its epoch")
			least = to + 1
		})
	}
	if r.bool() {
		set()
		r.each(func() {
			silent = append(silent, r.name())
			set()
			set()
		})
	}
	return length, silent
}

// timing reads the certificate of a slot of time, and returns the slot's epoch and a reader of its value.
func (a *Accord) timing(r *reader) (epoch uint64, value *reader) {
	epoch, _, value = a.certificate(r, 4)
	return epoch, value
}

// certificate reads the certificate of a slot of the wanted matter.
func (a *Accord) certificate(r *reader, wanted uint8) (epoch, number uint64, value *reader) {
	body := r.at
	matter, epoch, number := r.u8(), r.u64(), r.u64()
	slot := r.since(body)
	value = &reader{data: r.bytes()}
	r.require(matter == wanted && r.bool(), "the certificate decides no slot of that matter")
	hash, signers, last := sum(value.data), map[string]bool{}, ""
	signature := func() {
		signer := r.name()
		message := slices.Concat(a.domain("endorsement"), slot, hash[:], []byte{1}, name(signer))
		r.require(signer > last && a.signs(epoch, "replica", signer, message, r.take(64)), "a certificate's signature is wrong")
		signers[signer], last = true, signer
	}
	r.each(signature)
	signature()
	r.require(a.isMajority(signers), "no majority signed the certificate")
	return epoch, number, value
}

// ProbeReport checks a checker's report, and returns how many probes it sent and how many got receipts.
func (a *Accord) ProbeReport(data []byte) (sent, receipted int, _ error) {
	r := &reader{data: data}
	r.require(r.name() == "probe-report", "not a probe report")
	body := r.at
	epoch := r.u64()
	var doubted []string
	isSmall, hasExcused, excused := epoch >= 1<<64-2, epoch == 1<<64-2, 0
	if epoch == 0 || isSmall { // the second form
		epoch = r.count()
		var waiting uint64
		if epoch == 0 { // the third
			waiting, epoch = r.u64(), r.count()
			r.require(0 < waiting && waiting < 1<<63, "the wait is too long, or the report must have an earlier form")
		}
		length := r.u64()
		r.each(func() {
			doubted = append(doubted, r.name())
			r.take(3 * 2) // the counts
			r.require(r.u64() < 1<<63, "a duration is too long")
		})
		r.require(length < 1<<63 && (length > 0 || len(doubted) > 0 || waiting > 0), "the length is too long, or the report must have the first form")
	}
	r.require(epoch > 0, "the report has no epoch")
	rest := a.at(epoch).taps
	for _, tap := range doubted {
		i := slices.Index(rest, tap)
		r.require(i >= 0, "a doubt names no tap, or is out of order")
		rest = rest[i+1:]
	}
	r.take(8 + 4 + 4) // the run, the version and the probes delivered
	taps, links := a.at(epoch).taps, 0
	probes := func() int {
		if isSmall {
			n := r.u8()
			if n < 255 {
				return int(n)
			}
		}
		n := r.u16()
		r.require(n >= 255 || !isSmall, "a small count takes three bytes")
		return int(n)
	}
	r.each(func() {
		all, good := probes(), probes()
		r.require(good <= all, "more receipts than probes")
		if hasExcused {
			n := probes()
			r.require(good+n <= all, "more receipts and excuses than probes")
			excused += n
		}
		sent, receipted, links = sent+all, receipted+good, links+1
	})
	r.require(hasExcused == (excused > 0), "the report must have an earlier form")
	r.require(links == len(taps), "the report does not count each link")
	r.each(func() {
		tap := r.name()
		for len(taps) > 0 && taps[0] != tap {
			taps = taps[1:]
		}
		r.require(len(taps) > 0, "a failure names no tap, or is out of order")
		taps = taps[min(1, len(taps)):]
		r.require(r.u64() < 1<<63, "a duration is too long")
		r.bool()
	})
	a.signed(r, body, epoch, "probe-report", "checker")
	return sent, receipted, r.end()
}

// Attestation checks a checker's attestation, and returns its profile and whether the checker can replay that.
func (a *Accord) Attestation(data []byte) (profile Hash, able bool, _ error) {
	r := &reader{data: data}
	r.require(r.name() == "attestation", "not an attestation")
	body := r.at
	profile, version, able := r.hash(), r.u64(), r.bool()
	declared := false
	for _, t := range a.since(0) {
		for _, digests := range t.models {
			declared = declared || slices.Contains(digests, profile)
		}
	}
	r.require(declared && (version > 1 || version == 1 && able), "the profile was never declared, or the attestation cannot be the first")
	a.signed(r, body, anyEpoch, "attestation", "checker")
	return profile, able, r.end()
}
