package lanes

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestOnASlowDiskABatchWaitsForTwoSyncsWhoeverElseSyncs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const each, count, apart = 300 * time.Millisecond, 100, 70 * time.Millisecond
		r := newRigOn(t, false, 3, Hooks{})
		stream, inc := r.dial("tap-0"), r.stores[0].current.Load()
		acks, batches := acksOf(stream), r.batches(count, 1)
		r.Machine("replica-0").(*sim.Process).SetSyncTime(each)
		began := time.Now()
		for i, batch := range batches {
			time.AfterFunc(time.Duration(i)*apart, func() {
				stream.Post(batch)
				time.Sleep(apart / 2)
				inc.logStore.Touch()
				_ = inc.logStore.Sync()
			})
		}
		for i := range count {
			ack := <-acks
			waited, settled := time.Since(began)-time.Duration(i)*apart, time.Duration(i)*apart > 2*each
			if ack.Status != pb.Ack_HELD || settled && waited > 2*each+apart {
				t.Fatalf("batch %d got %v after %v", i, ack, waited)
			}
		}
		time.Sleep(3 * each)
	})
}

func TestNoTapIsSilentWhileASlowDiskHangs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRigOn(t, false, 3, Hooks{})
		stream, machine, b := r.dial("tap-0"), r.Machine("replica-0").(*sim.Process), r.batches(2, 1)
		acks, inc := acksOf(stream), r.stores[0].current.Load()
		inc.silence(firstLane)
		machine.SetSyncTime(2 * slowSync)
		stream.Post(b[0])
		<-acks
		machine.SetHung(true)
		stream.Post(b[1])
		time.Sleep(time.Minute)
		if silence, _ := inc.silence(firstLane); silence > tick || len(acks) > 0 {
			t.Errorf("it finds the tap silent for %v, and has sent %d acknowledgements", silence, len(acks))
		}
		machine.SetHung(false)
		if ack := <-acks; ack.Status != pb.Ack_HELD {
			t.Errorf("the batch got %v", ack)
		}
	})
}

func TestTheReaderGoesOnDuringABusyPassesSyncAndAcknowledgementsKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = time.Millisecond
		var sent []uint64
		a := acker{sync: func(acks []queuedAck) int { time.Sleep(each); return len(acks) }, answer: func(acks []queuedAck) {
			for _, ack := range acks {
				sent = append(sent, ack.change)
			}
		}}
		var next uint64
		pass := func(batches int) (waited time.Duration) {
			began, acks := time.Now(), make([]queuedAck, batches)
			for i := range acks {
				next++
				acks[i] = queuedAck{since: began, change: next}
			}
			a.commit(acks)
			return time.Since(began)
		}
		if light, busy, during := pass(busyPass-1), pass(busyPass), pass(1); light != each || busy+during != 0 {
			t.Errorf("the reader waited %v after a light pass, %v after a busy one, and then %v", light, busy, during)
		}
		time.Sleep(3 * each)
		if waited := pass(1); waited != each || len(sent) != int(next) || !slices.IsSorted(sent) {
			t.Errorf("afterwards it waited %v, and these were sent: %v", waited, sent)
		}
	})
}

func TestASyncWaitsForNoAnswersAndNoAnswerOvertakesItsSyncOrAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, passes = time.Millisecond, 5
		var synced atomic.Uint64
		sent := make(chan uint64, passes*busyPass)
		a := acker{
			sync: func(acks []queuedAck) int {
				time.Sleep(each)
				synced.Store(acks[len(acks)-1].change)
				return len(acks)
			},
			answer: func(acks []queuedAck) {
				if last := acks[len(acks)-1].change; last > synced.Load() {
					t.Errorf("change %d is answered before its sync", last)
				}
				time.Sleep(time.Duration(2*len(acks)) * each)
				for _, ack := range acks {
					sent <- ack.change
				}
			},
		}
		var next uint64
		for _, size := range [passes]int{busyPass, 1, busyPass, 1, 1} {
			acks := make([]queuedAck, size)
			for i := range acks {
				next++
				acks[i] = queuedAck{since: time.Now(), change: next}
			}
			a.commit(acks)
			time.Sleep(each + each/2)
			if synced.Load() != next {
				t.Errorf("change %d is not synced", next)
			}
		}
		for want := range next {
			if got := <-sent; got != want+1 {
				t.Errorf("answer %d is for change %d", want+1, got)
			}
		}
	})
}
