package main

import (
	"log"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// This file has just enough of io_uring to send a burst in one system call. See io_uring(7).

const (
	sysSetup, sysEnter = 425, 426
	opSend             = 26
	getEvents          = 1
	noSubmissionArray  = 1 << 16 // needs Linux 6.6
	submissionsOffset  = 0x10000000
)

type params struct {
	sqEntries, cqEntries, flags uint32
	_                           [7]uint32
	sq, cq                      struct {
		head, tail uint32
		_          [3]uint32
		entries    uint32 // of cq only: where its completions are
		_          [4]uint32
	}
}

type submission struct {
	op      uint8
	_       [3]uint8
	fd      int32
	_, addr uint64
	length  uint32
	_       [9]uint32
}

type completion struct {
	_      uint64
	result int32
	_      uint32
}

type ring struct {
	fd             uintptr
	sqTail, cqHead *atomic.Uint32
	submissions    []submission
	completions    []completion
}

func newRing(size int) *ring {
	p := params{flags: noSubmissionArray}
	fd, _, errno := syscall.Syscall(sysSetup, uintptr(size), uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		log.Fatal("io_uring_setup: ", errno)
	}
	mmap := func(offset int64, size uint32) []byte {
		b, err := syscall.Mmap(int(fd), offset, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		check(err)
		return b
	}
	rings, submissions := mmap(0, p.cq.entries+16*p.cqEntries), mmap(submissionsOffset, 64*p.sqEntries)
	return &ring{
		fd:          fd,
		sqTail:      (*atomic.Uint32)(unsafe.Pointer(&rings[p.sq.tail])),
		cqHead:      (*atomic.Uint32)(unsafe.Pointer(&rings[p.cq.head])),
		submissions: unsafe.Slice((*submission)(unsafe.Pointer(&submissions[0])), p.sqEntries),
		completions: unsafe.Slice((*completion)(unsafe.Pointer(&rings[p.cq.entries])), p.cqEntries),
	}
}

func (r *ring) send(sockets []int) {
	first, n := int(r.sqTail.Load()), len(sockets)
	for i, fd := range sockets {
		r.submissions[(first+i)%len(r.submissions)] = submission{
			op: opSend, fd: int32(fd), addr: uint64(uintptr(unsafe.Pointer(&token[0]))), length: uint32(len(token)),
		}
	}
	r.sqTail.Add(uint32(n))
	for toSubmit := n; ; toSubmit = 0 {
		if _, _, errno := syscall.Syscall6(sysEnter, r.fd, uintptr(toSubmit), uintptr(n), getEvents, 0, 0); errno == 0 {
			break
		} else if errno != syscall.EINTR {
			log.Fatal("io_uring_enter: ", errno)
		}
	}
	for i := range n {
		if result := r.completions[(first+i)%len(r.completions)].result; int(result) != len(token) {
			log.Fatal("a send returned ", result)
		}
	}
	r.cqHead.Add(uint32(n))
}
